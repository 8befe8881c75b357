//! The memory and time that `ledger rebuild` takes, as the archive grows.
//!
//! `cargo bench -p recovery -- [sqlite|postgres] [MILLIONS_OF_STRIPES]…`
//!
//! The nodes run in this process, and each rebuild in a process of its own, from an empty ledger. Ten
//! million stripes take a few gigabytes of memory for the nodes' disks, and two of disk.

#[path = "../tests/rebuild/archive.rs"]
mod archive;

use std::{env, fs, process::Command, time::Instant};

use ledger::testing::Scratch;
use protocol::PageSize;
use recovery::{Config, Status, recover};

use crate::archive::{Archive, SECRET, STRIPES_A_BLOB, distinct, settings};

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args = Vec::from_iter(env::args().skip(1).filter(|arg| arg != "--bench"));
    if let [command, ledger, nodes @ ..] = &args[..]
        && command == "rebuild"
    {
        return rebuild(ledger.clone(), nodes.into()).await;
    }
    let sizes = Vec::from_iter(args.iter().filter_map(|arg| arg.parse::<f64>().ok()));
    let (archive, mut blobs) = (Archive::start().await, 0);
    for millions in if sizes.is_empty() { vec![1.0, 3.0, 10.0] } else { sizes } {
        let wanted = (millions * 1e6) as u64 / STRIPES_A_BLOB;
        archive.add(std::mem::replace(&mut blobs, wanted)..wanted, distinct).await;
        let db =
            if args.contains(&"postgres".into()) { Scratch::postgres() } else { Scratch::sqlite() };
        println!("{millions} million stripes, in {blobs} blobs");
        let mut child = Command::new(env::current_exe().unwrap());
        assert!(
            child.args(["rebuild", &db.url()]).args(&archive.addresses).status().unwrap().success()
        );
    }
}

async fn rebuild(ledger: String, nodes: Vec<String>) {
    let config = Config {
        ledger,
        nodes,
        settings: settings(PageSize::default()),
        consent: recovery::Consent { record: true, ..Default::default() },
    };
    let (began, mut current) = (Instant::now(), None::<(Status, Instant)>);
    let time_stage = |status: Status| match current {
        Some((before, _)) if before.stage == status.stage => {}
        before => {
            if let Some((before, since)) = before {
                println!(
                    "  {:28}{:7.1} s {:>12}",
                    before.doing,
                    since.elapsed().as_secs_f64(),
                    peak_memory()
                );
            }
            current = Some((status, Instant::now()));
        }
    };
    let report = recover(config, &SECRET.into(), time_stage).await.unwrap();
    assert_eq!(report.spare_stripes, 0);
    let recovered = format!("{} blobs recovered", report.blobs);
    println!("  {recovered:28}{:7.1} s {:>12}", began.elapsed().as_secs_f64(), peak_memory());
}

/// The most that this process has had resident.
fn peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim().into()
}
