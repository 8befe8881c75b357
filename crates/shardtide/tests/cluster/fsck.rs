//! `fsck` as a job, and what `stat` and `fixity` say of when blobs were checked.

use std::time::SystemTime;

use protocol::{
    fixity::Date,
    fsck::{Finding, Fsck, FsckJob, FsckState},
};
use serde_json::Value;

use crate::harness::{Blob, Cluster, Ledger, SMALL, eventually, nodes, shell};

also_on_red_stuff!(it_names_what_is_damaged_and_dates_only_what_it_found_whole(Sqlite));

on_both_ledgers!(it_names_what_is_damaged_and_dates_only_what_it_found_whole);

fn last_checked(cluster: &Cluster, id: &str) -> Option<String> {
    let stat: Value = cluster.operate(&format!("stat {id}")).json();
    stat["last_checked"].as_str().map(String::from)
}

#[test]
fn a_list_of_names_that_is_cut_says_so() {
    let cluster = Cluster::up(SMALL);
    let save = r#"mkdir takes; for it in $(seq 100) z; do echo leader > takes/$it; done
        b3sum --no-names takes/z; aws s3 mb s3://reels >&2; aws s3 sync takes s3://reels >&2"#;
    let id = shell(&cluster, save).trim().to_owned();
    let stat = cluster.run(&format!("stat {id}")).ok();
    assert!(stat.contains("and more names") && !stat.contains("more holds"), "{stat}");

    cluster.kill(&nodes(0..1));
    cluster.operate("fsck s3://reels/z").fails(1, "--findings 1");
    let finding: Finding = cluster.operate("fsck --findings 1").json();
    assert_eq!((&*finding.names[0], finding.names.len(), finding.more_names), ("reels/z", 4, true));
}

fn it_names_what_is_damaged_and_dates_only_what_it_found_whole(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, SMALL);
    let save = r#"head -c 900000 /dev/urandom > take; b3sum --no-names take
        aws s3 mb s3://reels >&2; aws s3 cp take 's3://reels/a/"1", final' >&2"#;
    let (named, other) = (shell(&cluster, save).trim().to_owned(), Blob::random(900_000));
    cluster.put(&other);
    let dates = || [&named, &other.id].map(|id| last_checked(&cluster, id));
    assert_eq!(dates(), [None, None]);

    eventually("the bucket is whole", || cluster.operate("fsck s3://reels/a/").code == 0);
    let [first, unchecked] = dates();
    assert!(first.is_some() && unchecked.is_none());
    eventually("all is whole", || cluster.fsck().degraded == 0 && dates()[1].is_some());
    assert!(dates()[0] > first);
    let stat: Value = cluster.operate(&format!("stat {named}")).json();
    let dated = [&stat["certified"], &stat["last_checked"]].map(|it| it.as_str().unwrap());
    assert_eq!(
        cluster.run("fixity s3://reels").ok(),
        format!(
            "key,id,size,certified,last_checked\n\"a/\"\"1\"\", final\",{named},900000,{}\n",
            dated.join(",")
        )
    );

    cluster.operate("repair-rate 1B").ok();
    let rotted = Some(Date::from(SystemTime::now()).to_string());
    cluster.rot("node-2");
    let of_another_node: Fsck = cluster.operate("fsck --nodes node-1").json();
    assert_eq!(of_another_node, Fsck { blobs: 2, degraded: 0, unreadable: 0 });
    cluster.operate(&format!("fsck {}", other.id)).fails(1, "--findings");
    assert_eq!(cluster.fsck(), Fsck { blobs: 2, degraded: 2, unreadable: 0 });
    assert!(dates().iter().all(|date| date.is_some() && *date < rotted));

    cluster.kill(&nodes(0..2));
    assert_eq!(cluster.fsck().unreadable, 2);
    let jobs = cluster.operate("fsck --jobs").ok();
    let last: FsckJob = serde_json::from_str(jobs.lines().last().unwrap()).unwrap();
    assert_eq!((last.state, last.unchecked_nodes), (FsckState::Finished, nodes(0..2)));
    let found = |job: u32| {
        let lines = cluster.operate(&format!("fsck --findings {job}")).ok();
        let findings = lines.lines().map(|line| serde_json::from_str::<Finding>(line).unwrap());
        let mut it =
            Vec::from_iter(findings).into_iter().find(|it| it.id.to_string() == named).unwrap();
        it.nodes.sort();
        (it.unreadable, it.nodes, it.names)
    };
    let names = vec![r#"reels/a/"1", final"#.to_owned()];
    assert_eq!(found(last.id - 1), (false, nodes(2..3), names.clone()));
    assert_eq!(found(last.id), (true, nodes(0..3), names));
    cluster.operate("fsck --resume 999").fails(3, "no such fsck");
    cluster.operate("fsck s3://films").fails(3, "no such bucket");
}
