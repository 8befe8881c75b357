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
