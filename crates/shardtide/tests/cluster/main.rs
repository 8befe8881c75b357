//! The promises, checked from the outside: real processes, sockets and disks.
//!
//! Unless a test says otherwise there are 1,000 shards on 20 nodes, so two nodes hold exactly f.

#[macro_use]
mod harness;

mod bad_input;
mod blobs;
mod by_hand;
mod clients;
mod congestion;
mod console;
mod delayed_deletion;
mod deletion;
mod discovery;
mod editors_page;
mod events;
mod expect;
mod extents;
mod failover;
mod failures;
mod files;
mod fleet_ledger;
mod fleet_script;
mod floods;
mod fsck;
mod full_disk;
mod full_fleet;
mod grid;
mod handoff;
mod healing;
mod housekeeping;
mod joining;
mod judged;
mod late_edits;
mod ledger_settings;
mod logs;
mod lost_answers;
mod lost_bytes;
mod lost_edits;
mod lost_ledger;
mod margin;
mod mounts;
mod node_secrets;
mod openapi;
mod operating;
mod other_clusters;
mod overload;
mod package;
mod privileges;
mod processes;
mod proxies;
mod reading_back;
mod refusals;
mod repair_traffic;
mod resuming;
mod safe_defaults;
mod sdks;
mod security;
mod settings;
mod stored;
mod surroundings;
mod trouble;
mod undelete;
mod versioning;
mod watch;
mod wrong_slivers;
