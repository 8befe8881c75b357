//! Drives a real cluster from outside: through its command line, its HTTP API and signals.
//!
//! [`Cluster`] starts and stops processes, [`Faults`] does worse to them, and [`clients`] play the
//! users. A [`Run`] puts them together. None judges anything: they record what they did and saw,
//! and `testkit` holds that against each promise afterwards.
//!
//! The cluster tests script these by hand. `shardtide drill` has a `conductor` follow a seeded
//! `schedule`.

pub mod bench;
pub mod clients;
pub mod cluster;
mod command;
mod conductor;
pub mod faults;
mod latency;
mod operator;
mod programs;
mod recorder;
mod run;
mod schedule;

use std::{ops::RangeInclusive, str::FromStr};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

pub use crate::{
    cluster::Cluster,
    command::{Args, run},
    faults::Faults,
    operator::{Access, Operator},
    recorder::{Recorder, now},
    run::Run,
};

/// A named algorithm, so that a seed means the same on every machine.
pub type Dice = Xoshiro256PlusPlus;

/// Dice for one purpose, so that drawing more for one thing changes no other.
pub fn dice(seed: u64, purpose: &str, number: u64) -> Dice {
    Dice::from_seed(*blake3::hash(format!("{seed} {purpose} {number}").as_bytes()).as_bytes())
}

/// Parses `A..B`, with both ends included, or `A` alone.
fn interval<T: FromStr<Err: ToString> + Ord>(text: &str) -> Result<RangeInclusive<T>, String> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let parse = |end: &str| end.parse::<T>().map_err(|error| error.to_string());
    let interval = parse(first)?..=parse(last)?;
    if interval.is_empty() { Err("it ends before it starts".into()) } else { Ok(interval) }
}
