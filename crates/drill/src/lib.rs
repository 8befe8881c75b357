//! Checks a cluster's promises from outside: through its command line, its HTTP API and signals.
//!
//! `load` and `clerks` play the users and `conductor` the operator, who follows a seeded `schedule`
//! of changes and `faults`. None judges anything. They write what they did and saw to a
//! `history`, and `check` holds that against each promise afterwards.

pub mod bench;
mod check;
mod clerks;
mod cluster;
mod command;
mod conductor;
mod faults;
mod history;
mod latency;
mod load;
mod operator;
mod programs;
mod schedule;

use std::{ops::RangeInclusive, str::FromStr};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

pub use crate::command::{Args, run};

/// A named algorithm, so that a seed means the same on every machine.
type Dice = Xoshiro256PlusPlus;

/// Dice for one purpose, so that drawing more for one thing changes no other.
fn dice(seed: u64, purpose: &str, number: u64) -> Dice {
    Dice::from_seed(*blake3::hash(format!("{seed} {purpose} {number}").as_bytes()).as_bytes())
}

/// Parses `A..B`, with both ends included, or `A` alone.
fn interval<T: FromStr<Err: ToString> + Ord>(text: &str) -> Result<RangeInclusive<T>, String> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let parse = |end: &str| end.parse::<T>().map_err(|error| error.to_string());
    let interval = parse(first)?..=parse(last)?;
    if interval.is_empty() { Err("it ends before it starts".into()) } else { Ok(interval) }
}
