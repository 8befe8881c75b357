//! What time it is, and whether this machine has been paused. No one machine's clock decides either.

mod date;
mod date_vote;
pub(crate) mod machines;
pub(crate) mod wall_clocks;

pub use date::Dates;
