//! One node's files are ruined, or can't be used, in a fleet that keeps garbage as a real one does.

use std::time::{Duration, SystemTime};

use protocol::{
    Axis,
    catalog::{Bucket, CreateBucket},
    fleet::Settings,
};
use store::{DiskKind, Limits, Store};
use tokio::time::{sleep, timeout};

use crate::rig::{InMemory, await_status, save, settings};

const HOUR: Duration = Duration::from_secs(3600);

async fn heals_though_three_quarters_full(kind: DiskKind, ruined: &[&str]) {
    let settings = Settings { delete_after: 72 * HOUR, ..settings(HOUR) };
    let mut fleet = InMemory::form(settings, Limits::tiny(kind)).await;
    for nth in 0..128 {
        save(&fleet.client, vec![nth; 300_000]).await;
    }
    let held = |store: &Store| -> u64 {
        let of = |slice| Axis::BOTH.map(|axis| store.held(slice, axis).len());
        store.slices().into_iter().flat_map(of).sum()
    };
    let is_whole = async |fleet: &InMemory| {
        while held(&fleet.nodes[0].store) < 2 * 128 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(HOUR / 30, is_whole(&fleet)).await.expect("it gets every sliver");

    let disk = fleet.stop(0);
    {
        let mut disk = disk.state();
        disk.room = disk.blocks_used() * 4 / 3;
        let files = disk.sizes().into_iter();
        for (name, size) in files.filter(|it| ruined.iter().any(|name| it.0.starts_with(name))) {
            disk.zero(&name, 0..size);
        }
    }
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
async fn so_does_flash_whose_log_is_ruined() {
    heals_though_three_quarters_full(DiskKind::Flash, &["log", "index"]).await;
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
