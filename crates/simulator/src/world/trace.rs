//! A running hash of all that happens: each poll of a task, each packet and each recorded event.
//! Two runs that end with the same hash took the same steps at the same times.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static HASH: AtomicU64 = AtomicU64::new(0);
static MILLIS: AtomicU64 = AtomicU64::new(0);

pub fn note(what: u64) {
    let millis = super::elapsed().as_millis() as u64;
    let mix =
        |hash: u64, word: u64| (hash.rotate_left(5) ^ word).wrapping_mul(0x517c_c1b7_2722_0a95);
    HASH.store(mix(mix(hash(), millis), what), Relaxed);
    MILLIS.store(millis, Relaxed);
}

pub fn note_bytes(bytes: &[u8]) {
    note(u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes")));
}

pub fn hash() -> u64 {
    HASH.load(Relaxed)
}

/// The virtual time of the last step. Any thread may ask.
pub fn last_step() -> f64 {
    MILLIS.load(Relaxed) as f64 / 1000.0
}
