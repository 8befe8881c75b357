//! Lines for standard error, which a thread writes. Whatever reads the log may stall, and would
//! otherwise hold every thread that logs.

use std::{
    io::{self, Write},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use tokio::sync::mpsc::{Sender, channel};

/// Several statements' whole bursts, in a few megabytes.
const QUEUED: usize = 8192;

const FLUSH_WITHIN: Duration = Duration::from_secs(2);

pub static LOG: Queue = Queue::new();

/// A gateway's access log, on its way through `fleet up`. In one queue it would crowd out errors.
pub static REQUESTS: Queue = Queue::new();

/// Like `eprintln!`, but it never waits.
macro_rules! log {
    ($($words:tt)*) => {
        $crate::log_queue::LOG.push((format!($($words)*) + "\n").into())
    };
}
pub(crate) use log;

/// The sender is dropped once the line has been written.
type Message = (Vec<u8>, Option<mpsc::Sender<()>>);

pub struct Queue {
    sender: OnceLock<Sender<Message>>,
    dropped: AtomicU64,
}

impl Queue {
    const fn new() -> Queue {
        Queue { sender: OnceLock::new(), dropped: AtomicU64::new(0) }
    }

    fn sender(&'static self) -> &'static Sender<Message> {
        self.sender.get_or_init(|| {
            let (sender, mut messages) = channel::<Message>(QUEUED);
            thread::spawn(move || {
                while let Some((line, _written)) = messages.blocking_recv() {
                    io::stderr().write_all(&line).ok();
                }
            });
            sender
        })
    }

    /// Drops the line if there is no room.
    pub fn push(&'static self, line: Vec<u8>) {
        if self.sender().try_send((line, None)).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        }
    }

    /// For one who can wait, and counts what it drops itself.
    pub async fn push_when_room(&'static self, line: Vec<u8>) {
        self.sender().send((line, None)).await.ok();
    }

    /// How many lines it has dropped since the last call, once there is room to say so.
    pub fn take_dropped(&self) -> u64 {
        let has_room = self.sender.get().is_some_and(|it| it.capacity() > QUEUED / 2);
        if has_room { self.dropped.swap(0, Relaxed) } else { 0 }
    }

    /// Says whether all has been written.
    fn flush(&self) -> bool {
        let (done, written) = mpsc::channel();
        self.sender.get().is_none_or(|sender| {
            sender.try_send((vec![], Some(done))).is_ok()
                && written.recv_timeout(FLUSH_WITHIN) != Err(mpsc::RecvTimeoutError::Timeout)
        })
    }
}

/// For a process that is ending. Says whether standard error still takes lines.
pub fn flush() -> bool {
    LOG.flush() && REQUESTS.flush()
}

impl Write for &'static Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
