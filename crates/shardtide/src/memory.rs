//! The allocator. A gateway churns through buffers of many megabytes, and thousands of nodes must
//! fit on one machine; `journal/allocator.md` has the figures.

use std::{
    cell::Cell,
    fs, io, thread,
    time::{Duration, Instant},
};

use crate::recycler::Recycler;

#[global_allocator]
static ALLOCATOR: Recycler<mimalloc::MiMalloc> = Recycler(mimalloc::MiMalloc);

/// The allocator asks for them. They cost an idle process 10 MB, and on a virtual machine they can
/// double a busy one's processor time (`journal/huge-pages.md`).
pub fn refuse_huge_pages() {
    nix::sys::prctl::set_thp_disable(true).ok();
}

/// Keeps freed memory through the pauses between uploads, which would otherwise fault it in anew.
/// But while the process is near `most`, what is freed goes back at once. It grows by tens of
/// megabytes between two looks, so at `most` that would be too late.
pub fn keep_freed_memory(most: usize) -> io::Result<()> {
    let watch = move || {
        loop {
            let is_over = resident_bytes().is_some_and(|bytes| bytes > most - most / 8);
            let milliseconds = if is_over { 0 } else { 10_000 };
            if is_over {
                mimalloc::collect(true);
            }
            mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, milliseconds);
            thread::sleep(Duration::from_millis(50));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn resident_bytes() -> Option<usize> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<usize>().ok()? << 10)
}

/// Returns memory that has long been free. Left alone, the allocator does so only while it is busy.
pub fn tidy_now_and_then() {
    thread_local!(static TIDIED: Cell<Instant> = Cell::new(Instant::now()));
    if TIDIED.get().elapsed() >= Duration::from_secs(1) {
        mimalloc::collect(false);
        TIDIED.set(Instant::now());
    }
}

/// What a gateway takes for stripes in transit, unless it is told.
pub fn gateways_share() -> nix::Result<u64> {
    Ok(nix::sys::sysinfo::sysinfo()?.ram_total() / 4)
}

/// How many of the threads that a gateway wants it can have, and the memory that leaves for blobs.
///
/// The allocator gives each thread pages of its own, where freed buffers wait for that thread to use
/// them again. So threads take memory that no pool counts, and more of them may have a quarter of it.
pub fn afford_threads(wanted: usize, memory: usize) -> (usize, usize) {
    /// It has these however little memory it has, and sets up to an eighth of that aside for them.
    const LEAST: usize = 4;
    /// Measured at 6 to 18 MB, for a worker and the two threads that compute beside it.
    const COST: usize = 20_000_000;
    let paid = wanted.saturating_sub(LEAST).min(memory / 4 / COST);
    (wanted.min(LEAST) + paid, memory - paid * COST - (LEAST * COST).min(memory / 8))
}
