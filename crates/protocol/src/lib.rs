//! What every process of a cluster agrees on. Nothing here does I/O or reads a clock.

mod call;
mod names;
pub mod planner;
mod secret;
mod stripe;

pub use call::{Call, Purpose, Refusal};
pub use names::*;
pub use redstuff::{Axis, Code};
pub use secret::{Secret, Secrets};
pub use stripe::Stripe;
