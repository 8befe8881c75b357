//! `demo`: the whole idea in a minute, on a real cluster that is thrown away afterwards.

use std::{io::Read, path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{
    ContentId,
    fleet::RepairRate,
    fsck::FsckScope,
    report::Forecast,
    to_coordinator::{Advance, Retire},
};
use reqwest::Method;
use tokio::time::{Instant, sleep};

use crate::{
    api::Api,
    epoch, fsck,
    local::{self, Shape},
    nodes,
    output::{size, table},
    parameters::{CodeName, SettingsArgs},
    process::interruptible,
    transfer::{self, Content, Meter, Remainder, SendWindow, Upload},
};

/// With the repair rate, these make a handoff of about ten seconds: long enough to watch.
const FIRST_BLOBS: usize = 60;
const BLOB_SIZES: std::ops::Range<u64> = 1_000_000..8_000_000;
const REPAIR_RATE: u64 = 4_000_000;

const LEAVING: [&str; 2] = ["node-0", "node-1"];

pub async fn run(code: Option<CodeName>) -> Result<()> {
    let dir = tempfile::Builder::new().prefix("shardtide-demo-").tempdir()?;
    let mut shape = Shape::default();
    shape.parameters.code = code;
    shape.parameters.settings = SettingsArgs {
        repair_rate: RepairRate(Some(REPAIR_RATE)),
        dead_after: Duration::from_secs(3),
        delete_after: None,
        least_grace: None,
        longest_lock: None,
        read_leases: None,
        read_back_turns: None,
        scale_model: false,
    };

    println!("1. Starting 20 storage nodes, a coordinator and a gateway, each its own process.");
    let (cluster_dir, status) = local::up(dir.path(), &shape).await?;
    let api = cluster_dir.api(&cluster_dir.gateways());
    drop(cluster_dir);
    println!(
        "   Each blob is coded over {} shards. Any {} of them may fail, or {} nodes.",
        status.shards, status.tolerate, status.nodes_can_fail
    );
    let outcome = interruptible(async { show(dir.path(), &api?).await }).await;
    local::down(dir.path()).await?;
    outcome
}

/// Nothing here is retried, so a single refusal would end the demonstration.
async fn show(dir: &Path, api: &Api) -> Result<()> {
    println!("\n2. Uploading {FIRST_BLOBS} blobs, and reading each one back.");
    let calm: Vec<_> = stream::iter(0..FIRST_BLOBS).then(|_| edit(api)).try_collect().await?;
    println!("   {} saved and certified.", size(api.status().await?.bytes));

    println!("\n3. Replacing two nodes. The plan:");
    let joining = local::add(dir, LEAVING.len()).await?;
    let retire = Retire { names: LEAVING.map(String::from).into(), undo: false };
    api.for_commands().await?.tell::<Retire>(Method::POST, "/v1/nodes/retire", &retire).await?;
    let forecast: Forecast = api.get("/v1/epoch/plan").await?;
    indent(&epoch::describe_forecast(&forecast));

    println!("\n4. Changing the epoch, while uploads and reads go on.");
    let began = Instant::now();
    let mut busy = vec![];
    let editing = async {
        loop {
            busy.push(edit(api).await?);
            sleep(Duration::from_millis(150)).await;
        }
    };
    let changing = async {
        let epoch = epoch::advance(api, Advance::default()).await?.epoch;
        sleep(Duration::from_secs(2)).await;
        local::crash(dir, LEAVING[0])?;
        println!(
            "   Killed {} mid-handoff. What it hadn't handed over must be rebuilt.",
            LEAVING[0]
        );
        epoch::finish(api, epoch).await
    };
    let status = tokio::select! {
        status = changing => status,
        failure = editing => failure,
    }?;
    let took = began.elapsed().as_secs_f64();
    println!("   Finished in {took:.1} s, against a bound of {:.0} s.", forecast.bound_seconds);
    let changed = status
        .nodes
        .iter()
        .filter(|node| joining.contains(&node.name) || retire.names.contains(&node.name));
    for node in changed {
        println!(
            "   {} is {}, with {} shards.",
            node.name,
            nodes::state_name(node.state),
            node.shards
        );
    }

    println!("\n5. Unplugging {} too, and reading everything back.", LEAVING[1]);
    local::crash(dir, LEAVING[1])?;
    let mut bytes = 0;
    for edit in calm.iter().chain(&busy) {
        bytes += read(api, edit.id).await?;
    }
    println!(
        "   {} blobs, {}: every one matches its content ID.",
        calm.len() + busy.len(),
        size(bytes)
    );
    let job = fsck::wait(api, fsck::start(api, FsckScope::Everything).await?.id).await?;
    println!("   {}", fsck::describe_result(&job));
    ensure!(job.found.unreadable == 0, "blobs were lost");

    println!("\nWhat editors saw. No request failed, and none was retried.");
    let head = ["", "uploads", "median", "slowest", "reads", "median", "slowest"].map(String::from);
    indent(&table(&[head, summary("calm", &calm), summary("changing", &busy)]));
    Ok(())
}

/// One upload, and the read that followed it.
struct Edit {
    id: ContentId,
    upload: Duration,
    read: Duration,
}

async fn edit(api: &Api) -> Result<Edit> {
    let mut noise = blake3::Hasher::new_keyed(&rand::random()).finalize_xof();
    let mut file = tempfile::tempfile()?;
    let (id, size) =
        transfer::copy_and_hash((&mut noise).take(rand::random_range(BLOB_SIZES)), &mut file)?;

    let began = Instant::now();
    let (window, content) = (&SendWindow::default(), Content::File(file.into()));
    Upload::new(api, window, Meter::hidden(), content, id, size).save().await?;
    let upload = began.elapsed();
    read(api, id).await?;
    Ok(Edit { id, upload, read: began.elapsed() - upload })
}

/// Returns the blob's size.
async fn read(api: &Api, id: ContentId) -> Result<u64> {
    let mut hasher = blake3::Hasher::new();
    let take = async |chunk: bytes::Bytes| {
        hasher.update(&chunk);
        Ok(())
    };
    Remainder { id, from: 0, to: None, meter: &Meter::hidden() }.receive(api, take).await?;
    ensure!(hasher.finalize() == id.0, "{id} came back with other bytes");
    Ok(hasher.count())
}

fn summary(phase: &str, edits: &[Edit]) -> [String; 7] {
    let figures = |of: fn(&Edit) -> Duration| {
        let mut times: Vec<_> = edits.iter().map(of).collect();
        times.sort_unstable();
        let ms = |time: Option<&Duration>| format!("{} ms", time.map_or(0, Duration::as_millis));
        [times.len().to_string(), ms(times.get(times.len() / 2)), ms(times.last())]
    };
    let ([a, b, c], [d, e, f]) = (figures(|edit| edit.upload), figures(|edit| edit.read));
    [phase.into(), a, b, c, d, e, f]
}

fn indent(text: &str) {
    text.lines().for_each(|line| println!("   {line}"));
}
