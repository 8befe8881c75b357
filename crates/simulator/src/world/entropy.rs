//! Replaces the C library's `getrandom`, which seeds `rand`, every `HashMap`, and `select!`.

#![allow(unsafe_code, reason = "it takes the place of a C function")]

use std::cell::Cell;

thread_local! {
    /// The seed, and the calls so far. SQLite's threads have their own, and so take nothing from
    /// the simulation's, whenever they run.
    static STATE: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
}

pub fn seed_this_thread(seed: u64) {
    STATE.set([seed, 0]);
}

/// # Safety
///
/// `to` must be valid for writes of `len` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(to: *mut u8, len: usize, _flags: u32) -> isize {
    let [seed, calls] = STATE.get();
    STATE.set([seed, calls + 1]);
    let mut bytes = vec![0; len];
    let key = [seed, calls].map(u64::to_le_bytes);
    blake3::Hasher::new().update(key.as_flattened()).finalize_xof().fill(&mut bytes);
    if len > 0 {
        // SAFETY: the caller vouches for `to`, and `bytes` is a fresh buffer of that length.
        unsafe { to.copy_from_nonoverlapping(bytes.as_ptr(), len) };
    }
    len as isize
}
