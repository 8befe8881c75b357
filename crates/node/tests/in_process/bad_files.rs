//! One node's files are ruined, or can't be used, in a fleet that keeps garbage as a real one does.

use std::time::{Duration, SystemTime};

use protocol::{
    Axis, Code, Scheme,
    catalog::{Bucket, CreateBucket},
    fleet::{Fault, Settings},
};
use store::{DiskKind, Limits, Store, memory::MemoryDisk};
use tokio::time::{sleep, timeout};

use crate::rig::{InMemory, await_status, save, settings};

const HOUR: Duration = Duration::from_secs(3600);

/// It is then so many percent full.
fn ruin(disk: &MemoryDisk, fill: usize, ruined: &[&str]) {
    let mut disk = disk.state();
    disk.room = disk.blocks_used() * 100 / fill;
    let files = disk.sizes().into_iter();
    for (name, size) in files.filter(|it| ruined.iter().any(|name| it.0.starts_with(name))) {
        disk.zero(&name, 0..size);
    }
}

async fn heals_though_three_quarters_full(kind: DiskKind, ruined: &[&str]) {
    heals(Code::red_stuff(4, 1).unwrap(), 72 * HOUR, 75, kind, ruined).await;
}

async fn heals(code: Code, delete_after: Duration, fill: usize, kind: DiskKind, ruined: &[&str]) {
    let settings = Settings { delete_after, ..settings(HOUR) };
    let mut fleet = InMemory::form_with(code, settings, Limits::tiny(kind)).await;
    let slivers = if code.scheme() == Scheme::RedStuff { 2 } else { 1 } * code.shards() as u64 / 4;
    for nth in 0..128 {
        save(&fleet.client, vec![nth; 300_000]).await;
    }
    let held = |store: &Store| -> u64 {
        let of = |slice| Axis::BOTH.map(|axis| store.held(slice, axis).len());
        store.slices().into_iter().flat_map(of).sum()
    };
    let is_whole = async |fleet: &InMemory| {
        while held(&fleet.nodes[0].store) < slivers * 128 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(HOUR / 30, is_whole(&fleet)).await.expect("it gets every sliver");

    let disk = fleet.stop(0);
    ruin(&disk, fill, ruined);
    fleet.start(0, disk).await;
    timeout(HOUR / 30, is_whole(&fleet)).await.expect("it heals");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hard_disk_heals_though_it_has_no_room_beside_its_ruined_files() {
    heals_though_three_quarters_full(DiskKind::Hdd, &["slice", "index"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn also_if_its_index_is_sound() {
    heals_though_three_quarters_full(DiskKind::Hdd, &["slice"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn also_on_the_grid_where_a_decode_sends_it_more_shards_than_fit() {
    heals(Code::grid(20, 5, 5).unwrap(), 72 * HOUR, 84, DiskKind::Hdd, &["slice"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_flash_whose_log_is_ruined() {
    heals_though_three_quarters_full(DiskKind::Flash, &["log", "index"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flash_whose_log_and_entries_are_both_ruined_heals_after_the_wait() {
    let (code, wait) = (Code::grid(20, 5, 5).unwrap(), Duration::from_secs(2));
    heals(code, wait, 75, DiskKind::Flash, &["log", "slice"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_give_up_no_doubted_sliver_of_a_stripe_that_lacks_over_f_shards() {
    let (code, limits) = (Code::grid(20, 5, 5).unwrap(), Limits::tiny(DiskKind::Flash));
    let mut fleet = InMemory::form_with(code, settings(HOUR), limits).await;
    for nth in 0..32 {
        save(&fleet.client, vec![nth; 300_000]).await;
    }
    let stored = |store: &Store| -> u64 {
        store.slices().into_iter().map(|it| store.stored(it, Axis::Primary).len()).sum()
    };
    let all_arrive = async {
        while fleet.nodes.iter().any(|it| stored(&it.store) < 5 * 32) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(HOUR / 30, all_arrive).await.expect("they get every sliver");
    let (disk, _away) = (fleet.stop(0), fleet.stop(1));
    ruin(&disk, 100, &["log", "slice"]);
    fleet.start(0, disk).await;
    await_status(&fleet.client, |status| status.nodes[0].fault == Some(Fault::Full)).await;
    // It makes a pass at least every 2 s.
    sleep(Duration::from_secs(5)).await;
    assert_eq!(fleet.nodes[0].store.removed().stripes, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_store_edits_or_marks_has_failed_until_it_can() {
    let fleet = InMemory::form(settings(HOUR), Limits::FLASH).await;
    for files in ["edits", "identity"] {
        fleet.nodes[0].disk.state().unwritable = Some(files);
        let bucket = Bucket { name: files.into(), created: SystemTime::UNIX_EPOCH };
        fleet.client.edit(CreateBucket(bucket)).await.unwrap();
        await_status(&fleet.client, |it| it.nodes[0].fault.is_some() && it.margin_shards == 0)
            .await;
        fleet.nodes[0].disk.state().unwritable = None;
        await_status(&fleet.client, |it| it.margin_shards == 1).await;
    }
}
