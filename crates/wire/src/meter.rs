//! The counters of a process's traffic.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use protocol::Purpose;

#[derive(Default)]
pub struct Meter {
    pub received: ByPurpose,
    pub sent: ByPurpose,
    /// By the name of their kind.
    pub calls_served: Mutex<BTreeMap<String, Arc<AtomicU64>>>,
    connections: AtomicUsize,
}

impl Meter {
    pub fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    /// Counts a connection until the result is dropped.
    pub fn open(&self) -> Open<'_> {
        self.connections.fetch_add(1, Relaxed);
        Open(self)
    }
}

pub struct Open<'a>(&'a Meter);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}

#[derive(Default)]
pub struct ByPurpose([AtomicU64; Purpose::ALL.len()]);

impl ByPurpose {
    pub fn add(&self, purpose: Purpose, bytes: u64) {
        self.0[purpose as usize].fetch_add(bytes, Relaxed);
    }

    pub fn get(&self, purpose: Purpose) -> u64 {
        self.0[purpose as usize].load(Relaxed)
    }
}
