//! The packaged Patroni's choice of a primary, in virtual time.

use std::process::Command;

use crate::harness::Ran;

fn pass(tests: &str) {
    let tests = format!("{}/tests/cluster/{tests}", env!("CARGO_MANIFEST_DIR"));
    Ran::of(Command::new("/usr/bin/python3").args(["-IB", &tests])).ok();
}

#[test]
fn no_ledger_server_that_may_lack_commits_takes_the_lead() {
    pass("who_may_lead.py");
}

#[test]
fn a_ledger_server_that_fails_gives_up_its_role() {
    pass("ledger_repairs.py");
}

#[test]
fn no_order_of_failovers_loses_a_confirmed_commit() {
    pass("lead_model.py");
}

#[test]
fn with_two_sound_machines_one_leads_after_any_crash() {
    pass("somebody_leads.py");
}
