//! What time it is, and whether this machine has been paused. No one machine's clock decides either.
//!
//! For the [`date`], clocks are compared with each other. For [`pauses`], each is compared with its own past.

mod date;
mod date_vote;
pub mod ledger_clock;
pub mod machines;
mod node_clock;
pub mod pause_vote;
pub mod pauses;
pub mod wall_clocks;

pub use date::Dates;
