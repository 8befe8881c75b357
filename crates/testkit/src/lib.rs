//! What every test of a whole cluster shares: the kinds of [`fault`], the [`history`] of a run, and
//! the [`judge`] that holds a history against each promise.
//!
//! A driver runs a cluster, real or simulated, and records what it did and saw. It judges nothing.
//! This crate has no I/O, threads, clock or randomness.

pub mod fault;
pub mod history;
pub mod judge;
pub mod known_bug;
