//! What runs the writer: a thread, or in a simulation a task that takes one turn at a time. While
//! the thread sleeps, a small upload to a quick disk is committed [inline](host::Inline).

use std::{
    future::poll_fn,
    io,
    sync::{Arc, Weak},
    thread,
};

use host::{Inline, Simulated};
use parking_lot::Mutex;

use crate::{Shared, Store, writer::Writer};

pub struct WriterThread {
    pub handle: thread::JoinHandle<()>,
    writer: Weak<Mutex<Writer>>,
    commits: Inline,
}

/// Gives the thread, if there is one. Either ends once the queue is closed.
pub fn start(writer: Writer) -> io::Result<Option<WriterThread>> {
    let (shared, writer) = (writer.shared.clone(), Arc::new(Mutex::new(writer)));
    let lent = Arc::downgrade(&writer);
    let Some(host) = host::simulated() else {
        #[allow(clippy::disallowed_methods, reason = "this is a real machine")]
        let handle =
            thread::Builder::new().name("store".into()).spawn(move || run(&shared, &writer))?;
        return Ok(Some(WriterThread { handle, writer: lent, commits: Inline::default() }));
    };
    shared.queue.lend_writer(lent);
    host::spawn(run_as_task(host, shared, writer));
    Ok(None)
}

fn run(shared: &Shared, writer: &Mutex<Writer>) {
    loop {
        let chores = writer.lock().chores();
        let Some(turn) = shared.queue.next_turn(chores) else { return };
        let mut writer = writer.lock();
        // An inline commit may have panicked meanwhile.
        if !shared.queue.is_closed() {
            scopeguard::defer_on_unwind! { shared.queue.close() }
            writer.do_turn(turn);
        }
    }
}

impl Store {
    /// Sees to it that the puts in the queue are committed.
    pub(crate) fn start_commit(&self) {
        let (queue, store) = (&self.0.shared.queue, self.clone());
        let commits_inline = |WriterThread { commits, .. }: &WriterThread| {
            queue.has_small_uploads()
                && (commits.is_queued() || commits.try_spawn(move || store.commit_inline()).is_ok())
        };
        if !self.0.writer.as_ref().is_some_and(commits_inline) {
            queue.wake();
        }
    }

    fn commit_inline(&self) {
        let queue = &self.0.shared.queue;
        let writer = self.0.writer.as_ref().and_then(|it| it.writer.upgrade());
        let mut writer = writer.as_ref().and_then(|it| it.try_lock());
        scopeguard::defer_on_unwind! { queue.close() }
        if !writer.as_mut().is_some_and(|it| it.commit_inline()) {
            queue.ask_for_turn();
        }
    }
}

async fn run_as_task(host: Arc<dyn Simulated>, shared: Arc<Shared>, writer: Arc<Mutex<Writer>>) {
    loop {
        poll_fn(|cx| shared.queue.poll_turn(cx, writer.lock().chores())).await;
        if let Some(until) = shared.queue.paused_until() {
            tokio::time::sleep_until(until).await;
        }
        let call = shared.data_dir.writes.begin();
        host.disk_delay().await;
        drop(call);
        // A reader may have taken the turn meanwhile, and then another would block.
        let mut writer = writer.lock();
        let is_due =
            shared.queue.has_turn(writer.chores()) && shared.queue.paused_until().is_none();
        if is_due && !writer.take_turn() {
            return;
        }
    }
}
