//! A file system that stalls holds every thread that touches it. So each role uses its disks on a
//! thread of its own, and none waits for another's.

use tokio::runtime::Handle;

/// The work goes on if this is dropped. A child that it starts must end before the work does, since
/// it is signalled when its thread ends.
pub async fn apart<T: Send + 'static>(work: impl AsyncFnOnce() -> T + Send + 'static) -> T {
    let done = tokio::task::spawn_blocking(|| Handle::current().block_on(work())).await;
    done.unwrap_or_else(|why| std::panic::resume_unwind(why.into_panic()))
}
