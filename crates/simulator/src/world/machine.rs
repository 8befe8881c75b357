//! A machine, and the processes that run on it one after another.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, SystemTime},
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::{Mutex, MutexGuard};
use rand::{random, random_bool};
use store::memory::MemoryDisk;
use tokio::{
    task::{AbortHandle, JoinHandle, yield_now},
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use super::{World, trace};

/// The wall clock at the start, in 2027.
const START: Duration = Duration::from_secs(1_800_000_000);

/// What a clock that is right shows.
pub fn date() -> SystemTime {
    SystemTime::UNIX_EPOCH + START + super::elapsed()
}

pub struct Machine {
    pub name: String,
    pub disk: MemoryDisk,
    world: Arc<World>,
    condition: Mutex<Condition>,
}

/// What is wrong with a machine. It outlasts its processes.
#[derive(Default)]
pub struct Condition {
    /// Each piece of blocking work takes up to this much longer.
    pub disk_slowness: Duration,
    /// And each has the disk to itself for this long, so they queue.
    pub disk_turn: Duration,
    disk_free_at: Duration,
    pub disk_hangs: bool,
    /// In seconds.
    pub clock_error: i64,
    /// The process dies at this message to or from the ledger, counting from 0.
    pub ledger_messages_left: Option<u32>,
    /// Of the clock that times read leases.
    clock_stopped_at: Option<Duration>,
    time_lost: Duration,
    freezes: usize,
    frozen_tasks: Vec<Waker>,
}

impl Condition {
    /// Gives the time until it ends.
    fn take_disk_turn(&mut self) -> Duration {
        self.disk_free_at = self.disk_free_at.max(super::elapsed()) + self.disk_turn;
        self.disk_free_at - super::elapsed()
    }
}

impl Machine {
    pub fn new(world: &Arc<World>, name: &str) -> Arc<Machine> {
        let (disk, condition) = (MemoryDisk::drawn(random()), Mutex::default());
        Arc::new(Machine { name: name.into(), disk, world: world.clone(), condition })
    }

    pub fn condition(&self) -> MutexGuard<'_, Condition> {
        self.condition.lock()
    }

    /// No task runs until each freeze has had its thaw. The clock goes on, and packets arrive.
    pub fn freeze(&self) {
        self.condition().freezes += 1;
    }

    /// The same, but the machine doesn't notice, as when a hypervisor pauses it.
    pub fn freeze_with_its_clock(&self) {
        self.freeze();
        self.condition().clock_stopped_at.get_or_insert_with(super::elapsed);
    }

    pub fn thaw(&self) {
        let mut condition = self.condition();
        let stopped_at = condition.clock_stopped_at.take();
        condition.time_lost += stopped_at.map_or(Duration::ZERO, |at| super::elapsed() - at);
        condition.freezes -= 1;
        condition.frozen_tasks.drain(..).for_each(Waker::wake);
    }

    pub fn start_process(self: &Arc<Self>) -> Arc<Process> {
        static STARTED: AtomicU64 = AtomicU64::new(0);
        self.disk.state().halt_at = None;
        self.disk.state().fail_at = None;
        self.condition().ledger_messages_left = None;
        Arc::new(Process {
            machine: self.clone(),
            number: STARTED.fetch_add(1, Relaxed),
            tasks: Mutex::default(),
            dead: CancellationToken::new(),
        })
    }
}

pub struct Process {
    machine: Arc<Machine>,
    number: u64,
    /// With some that have finished.
    tasks: Mutex<Vec<AbortHandle>>,
    dead: CancellationToken,
}

impl Process {
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        host::enter(self.clone(), || host::spawn(work))
    }

    /// None of its tasks is polled again. Dropping them closes its sockets.
    pub fn kill(&self) {
        self.dead.cancel();
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.iter().for_each(AbortHandle::abort);
    }

    pub async fn died(&self) {
        self.dead.cancelled().await;
    }

    pub fn listen(&self, address: &str) -> wire::Listener {
        self.machine.world.network.listen(&self.machine, address)
    }
}

impl host::Simulated for Process {
    fn adopt(&self, task: AbortHandle) {
        if self.dead.is_cancelled() {
            return task.abort();
        }
        let mut tasks = self.tasks.lock();
        if tasks.len() == tasks.capacity() {
            tasks.retain(|task| !task.is_finished());
            let running = tasks.len();
            tasks.shrink_to(2 * running);
            tasks.reserve(running);
        }
        tasks.push(task);
    }

    fn poll_turn(&self, cx: &mut Context) -> Poll<()> {
        trace::note(self.number);
        if self.machine.disk.state().is_halted() {
            self.kill();
        }
        if self.dead.is_cancelled() {
            return Poll::Pending;
        }
        let mut condition = self.machine.condition();
        if condition.freezes > 0 {
            condition.frozen_tasks.push(cx.waker().clone());
            return Poll::Pending;
        }
        // Tokio's queue is first in, first out, which would hide most races.
        if random_bool(self.machine.world.timing.reordering) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    fn name(&self) -> &str {
        &self.machine.name
    }

    fn disk_delay(&self) -> BoxFuture<'static, ()> {
        let machine = self.machine.clone();
        let slowness = machine.condition().disk_slowness.mul_f64(random());
        let delay =
            machine.world.timing.disk.draw() + slowness + machine.condition().take_disk_turn();
        async move {
            pause(delay).await;
            while machine.condition().disk_hangs {
                sleep(Duration::from_millis(100)).await;
            }
        }
        .boxed()
    }

    fn ledger_delay(&self) -> BoxFuture<'static, io::Result<()>> {
        let left = self.machine.condition().ledger_messages_left;
        self.machine.condition().ledger_messages_left = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) {
            self.kill();
        }
        let world = self.machine.world.clone();
        async move {
            pause(world.timing.ledger.draw()).await;
            match world.ledger_is_away.load(Relaxed) {
                true => Err(io::ErrorKind::ConnectionReset.into()),
                false => Ok(()),
            }
        }
        .boxed()
    }

    fn dial(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn host::Stream>>> {
        self.machine.world.network.clone().dial(self.machine.clone(), address.into()).boxed()
    }

    fn now(&self) -> SystemTime {
        let error = self.machine.condition().clock_error;
        let start = Duration::from_secs(START.as_secs().saturating_add_signed(error));
        SystemTime::UNIX_EPOCH + start + super::elapsed()
    }

    /// Only coordinators ask, and those that share an SQLite ledger share its machine's uptime.
    fn uptime(&self) -> Duration {
        super::elapsed()
    }

    fn boot_time(&self) -> Duration {
        let condition = self.machine.condition();
        condition.clock_stopped_at.unwrap_or_else(super::elapsed) - condition.time_lost
    }

    fn cores(&self) -> usize {
        self.machine.world.timing.cores
    }
}

/// Lets other tasks run, even if it takes no time.
async fn pause(time: Duration) {
    if time.is_zero() { yield_now().await } else { sleep(time).await }
}
