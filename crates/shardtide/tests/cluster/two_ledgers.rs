//! A ledger that lacks confirmed edits undoes none of them.

use std::fs;

use protocol::catalog::Retention;

use crate::harness::*;

#[test]
fn a_restored_ledger_takes_no_change_of_the_least_grace() {
    choose_the_grid();
    let cluster = Cluster::up(SMALL);
    let (ledger, backup) = (cluster.path("cluster/ledger"), cluster.path("backup"));
    cluster.local("down").ok();
    Ran::of(std::process::Command::new("cp").arg("-a").args([&ledger, &backup])).ok();
    cluster.local("up --detach").ok();
    cluster.operate("retention --grace 90d --abandon-after 60d").ok();
    let (confirmed, coordinator) =
        (cluster.operate("retention").json::<Retention>(), cluster.coordinator());

    cluster.local("down").ok();
    fs::remove_dir_all(&ledger).unwrap();
    fs::rename(&backup, &ledger).unwrap();
    cluster.start(&["coordinator-0".into()]);
    let secret = format!("--secret-file cluster/secret --coordinators {coordinator}");
    cluster.run(&format!("settings least-grace 14d {secret}")).fails(1, "too few nodes can vouch");
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(cluster.operate("retention").json::<Retention>(), confirmed);
}
