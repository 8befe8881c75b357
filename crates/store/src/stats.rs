//! What a store counts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use protocol::Purpose;

const PURPOSES: usize = Purpose::ALL.len();

/// All but `stored_bytes` count from when the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The bytes of the slivers held or doubted. A slice that has lost entries is estimated, until it empties.
    pub stored_bytes: u64,
    /// Slivers found rotten or wrong.
    pub rotten: u64,
    /// Slivers that were doubted, set aside or without an entry, and have proved sound.
    pub recovered: u64,
    /// Reads that failed for another reason, which says nothing about the data.
    pub read_errors: u64,
    read: [u64; PURPOSES],
    written: [u64; PURPOSES],
}

impl Stats {
    /// Bytes of slivers and of their entries, cached or not. Reading ahead isn't counted.
    pub fn read_bytes(&self, purpose: Purpose) -> u64 {
        self.read[purpose as usize]
    }

    /// Bytes of slivers that were new.
    pub fn written_bytes(&self, purpose: Purpose) -> u64 {
        self.written[purpose as usize]
    }
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub rotten: Counter,
    pub recovered: Counter,
    pub read_errors: Counter,
    read: [Counter; PURPOSES],
    written: [Counter; PURPOSES],
}

impl Counters {
    pub fn read(&self, purpose: Purpose) -> &Counter {
        &self.read[purpose as usize]
    }

    pub fn written(&self, purpose: Purpose) -> &Counter {
        &self.written[purpose as usize]
    }

    pub fn stats(&self, stored_bytes: u64) -> Stats {
        Stats {
            stored_bytes,
            rotten: self.rotten.get(),
            recovered: self.recovered.get(),
            read_errors: self.read_errors.get(),
            read: self.read.each_ref().map(Counter::get),
            written: self.written.each_ref().map(Counter::get),
        }
    }
}
