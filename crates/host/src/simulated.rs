//! What a simulator provides, and how a task keeps hold of it.

use std::{
    cell::RefCell,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, SystemTime},
};

use futures::future::BoxFuture;
use tokio::{
    io::{AsyncBufRead, AsyncWrite},
    task::{AbortHandle, JoinHandle},
};

/// One process's view of a simulated machine.
pub trait Simulated: Send + Sync {
    fn name(&self) -> &str;
    /// Takes note of a new task, so that it can be ended with its process.
    fn adopt(&self, task: AbortHandle);
    /// Asked before each poll of a task. One of a frozen process has to wait.
    fn poll_turn(&self, cx: &mut Context) -> Poll<()>;
    /// Lasts as long as the next piece of blocking work should.
    fn disk_delay(&self) -> BoxFuture<'static, ()>;
    /// Lasts as long as a message to or from the ledger's database, and fails if it is lost.
    fn ledger_delay(&self) -> BoxFuture<'static, io::Result<()>>;
    fn dial(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
    fn now(&self) -> SystemTime;
    fn uptime(&self) -> Duration;
    fn boot_time(&self) -> Duration;
    fn cores(&self) -> usize;
}

/// One end of a simulated TCP connection.
pub trait Stream: AsyncBufRead + AsyncWrite + Send + Sync + Unpin {}

thread_local! {
    static CURRENT: RefCell<Option<Arc<dyn Simulated>>> = const { RefCell::new(None) };
}

/// The host of the running task, or `None` on a real machine.
pub fn simulated() -> Option<Arc<dyn Simulated>> {
    CURRENT.with_borrow(Clone::clone)
}

/// Runs `work` as a part of the process that has this host.
pub fn enter<T>(host: Arc<dyn Simulated>, work: impl FnOnce() -> T) -> T {
    let outer = CURRENT.replace(Some(host));
    let done = work();
    CURRENT.set(outer);
    done
}

pub fn spawn<T: Send + 'static>(
    host: Arc<dyn Simulated>,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    let task = tokio::spawn(Task { host: host.clone(), work: Some(Box::pin(work)) });
    host.adopt(task.abort_handle());
    task
}

pub fn spawn_blocking<T: Send + 'static>(
    host: Arc<dyn Simulated>,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let delay = host.disk_delay();
    spawn(host, async move {
        delay.await;
        work()
    })
}

struct Task<T> {
    host: Arc<dyn Simulated>,
    work: Option<BoxFuture<'static, T>>,
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<T> {
        let Task { host, work } = self.get_mut();
        ready!(host.poll_turn(cx));
        let work = work.as_mut().expect("only dropping takes it");
        enter(host.clone(), || work.as_mut().poll(cx))
    }
}

/// What a task's destructors do is a part of its process too.
impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        enter(self.host.clone(), || self.work = None);
    }
}
