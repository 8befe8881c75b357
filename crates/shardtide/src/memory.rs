//! The allocator. A gateway churns through buffers of many megabytes, and thousands of nodes must
//! fit on one machine; `journal/allocator.md` has the figures.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The allocator asks for them. They cost an idle process 10 MB, and on a virtual machine they can
/// double a busy one's processor time (`journal/huge-pages.md`).
pub fn refuse_huge_pages() {
    nix::sys::prctl::set_thp_disable(true).ok();
}

/// Keeps freed memory through the pauses between uploads, which would otherwise fault it in anew.
pub fn keep_freed_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 10_000);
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
