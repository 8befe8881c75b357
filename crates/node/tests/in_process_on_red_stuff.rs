//! Those tests of `in_process` that repair or read slivers, with the other code.

#![allow(dead_code, reason = "the tests that are left out use more of the rig")]

#[path = "in_process/abandoned.rs"]
mod abandoned;
#[path = "in_process/bound.rs"]
mod bound;
#[path = "in_process/duplicates.rs"]
mod duplicates;
#[path = "in_process/fsck.rs"]
mod fsck;
#[path = "in_process/hung_disk.rs"]
mod hung_disk;
#[path = "in_process/lookups.rs"]
mod lookups;
#[path = "in_process/previous_holders.rs"]
mod previous_holders;
#[path = "in_process/reports.rs"]
mod reports;
#[path = "in_process/rig.rs"]
mod rig;
#[path = "in_process/stalled.rs"]
mod stalled;
#[path = "in_process/strays.rs"]
mod strays;
#[path = "in_process/uncallable.rs"]
mod uncallable;
#[path = "in_process/unseen_losses.rs"]
mod unseen_losses;
