//! The packaged Patroni's choice of a primary, in virtual time.

use std::process::Command;

use crate::harness::Ran;

#[test]
fn no_ledger_server_that_may_lack_commits_takes_the_lead() {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/who_may_lead.py");
    Ran::of(Command::new("/usr/bin/python3").args(["-IB", tests])).ok();
}
