//! Scenarios whose clients are the drill's. All that they send and get goes before its judge, so
//! each checks every promise, and asserts here only what a history can't show.
//!
//! Unless a test says otherwise there are 40 shards on ten nodes, so two nodes hold exactly f.

mod changes;
mod disks;
mod losses;
mod races;
mod restores;
mod unattended;
mod upgrades;

use std::time::Duration;

use crate::harness::within;

/// Tells "never" from "not yet", sooner than the other cluster tests do.
const FOREVER: Duration = Duration::from_secs(90);

#[track_caller]
fn wait_for<T>(what: &str, look: impl FnMut() -> Option<T>) -> T {
    within(FOREVER, what, look)
}

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}
