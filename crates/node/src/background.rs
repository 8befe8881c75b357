//! Threads for repair. They are not the ones that serve editors, and they yield to those.

use std::{num::NonZero, sync::LazyLock};

use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinHandle,
};

/// About a third of the weight of an editor's thread, for the processor and the disk. Any less,
/// and a saturated machine would hold up a change.
const NICENESS: i32 = 5;

/// Only its pool of blocking threads is used, which start on demand and end when idle.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(threads().get())
        .thread_name("repair")
        .on_thread_start(|| _ = rustix::process::nice(NICENESS))
        .build()
        .expect("a runtime with no drivers")
});

pub fn threads() -> NonZero<usize> {
    NonZero::<usize>::MIN.saturating_add(Handle::current().metrics().num_workers())
}

pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    POOL.spawn_blocking(work)
}

pub async fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
