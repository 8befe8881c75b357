//! Real nodes and a real coordinator in one process, for faults that no signal can deal.

mod abandoned;
mod bad_files;
mod bound;
mod cut_off;
mod duplicates;
mod edits;
mod flood;
mod forgeries;
mod fsck;
mod hung_disk;
mod lookups;
mod lying_leaver;
mod many_sums;
mod previous_holders;
mod refused;
mod rig;
mod slow_marks;
mod stale_view;
mod stalled;
mod strays;
mod taken_address;
mod unannounced;
mod uncallable;
mod unseen_losses;
mod waiting_uploads;
mod wrong_sums;
