//! What runs the writer: a thread, or in a simulation a task that takes one turn at a time.

use std::{future::poll_fn, io, sync::Arc, thread};

use host::Simulated;
use parking_lot::Mutex;

use crate::{Shared, writer::Writer};

/// Gives the thread, if there is one. Either ends once the queue is closed.
pub fn start(writer: Writer) -> io::Result<Option<thread::JoinHandle<()>>> {
    let Some(host) = host::simulated() else {
        #[allow(clippy::disallowed_methods, reason = "this is a real machine")]
        return thread::Builder::new().name("store".into()).spawn(|| writer.run()).map(Some);
    };
    let (shared, writer) = (writer.shared.clone(), Arc::new(Mutex::new(writer)));
    shared.queue.lend_writer(Arc::downgrade(&writer));
    host::spawn(run_as_task(host, shared, writer));
    Ok(None)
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
