//! Disk work that usually takes microseconds, done on the runtime's own thread.
//!
//! Handing it to another thread and back costs two wakings, which is more than the work
//! (`journal/cost-of-a-call.md`). So the thread of a one-thread runtime lets go of the runtime, and
//! does the work itself. If that stalls, a timer wakes a standby thread, which runs the tasks until
//! the work ends. Go's scheduler treats system calls in much the same way.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io,
    os::fd::OwnedFd,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use futures::{FutureExt, future::Either};
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::{
    runtime::{Runtime, RuntimeFlavor},
    task::{JoinError, JoinHandle},
};

/// The longest that inline work holds up the tasks. It is beyond the kernel's next tick, so setting
/// the timer reprograms no hardware.
const TAKE_OVER_AFTER: Duration = Duration::from_millis(5);

/// Beside work that takes this long, two wakings are not worth holding up the tasks for, unless
/// wakings are being [rationed](crate::moderation).
const SLOW: Duration = Duration::from_micros(500);

/// Work that is always slow is still tried inline once in this many times.
const MOST_SKIPPED: u32 = 1024;

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    /// Only on the thread that is in [`run_with_standby`].
    static STANDBY: RefCell<Option<Arc<Standby>>> = const { RefCell::new(None) };
}

/// One kind of blocking work, which is done inline for as long as it proves quick.
#[derive(Clone, Default)]
pub struct Inline(Arc<Mutex<Backoff>>);

#[derive(Default)]
struct Backoff {
    to_skip: u32,
    /// After the next slow run. A single one may only have lost the processor.
    penalty: u32,
}

impl Backoff {
    fn should_try(&mut self) -> bool {
        let fewer = self.to_skip.checked_sub(1);
        self.to_skip = fewer.unwrap_or(0);
        fewer.is_none()
    }

    fn note(&mut self, took: Duration) {
        let slow = if crate::moderation::is_on() { TAKE_OVER_AFTER } else { SLOW };
        (self.to_skip, self.penalty) = match took < slow {
            true => (0, 0),
            false => (self.penalty, (4 * self.penalty).clamp(1, MOST_SKIPPED)),
        };
    }
}

impl Inline {
    /// Whether this thread has been given work of this kind that it has yet to begin.
    pub fn is_queued(&self) -> bool {
        let is_ours = |(kind, _): &(Inline, Job)| Arc::ptr_eq(&kind.0, &self.0);
        STANDBY.with_borrow(|it| it.iter().any(|it| it.state.lock().jobs.iter().any(is_ours)))
    }

    /// Has the work done once the tasks that are ready have run, or gives it back for another thread.
    pub fn try_spawn<W: FnOnce() + Send + 'static>(&self, work: W) -> Result<(), W> {
        STANDBY.with_borrow(|standby| {
            let Some(standby) = standby.as_ref().filter(|_| self.0.lock().should_try()) else {
                return Err(work);
            };
            let backoff = self.0.clone();
            standby.push(
                self.clone(),
                Box::new(move || {
                    let began = Instant::now();
                    work();
                    backoff.lock().note(began.elapsed());
                }),
            );
            Ok(())
        })
    }

    /// Like [`spawn_blocking`](crate::spawn_blocking). `None` if the work has panicked.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, outcome) = futures::channel::oneshot::channel();
        if let Err(work) = self.try_spawn(move || _ = sender.send(work())) {
            crate::spawn_blocking(work).await.ok()?;
        }
        outcome.await.ok()
    }
}

struct Standby {
    timer: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<(Inline, Job)>,
    is_in_job: bool,
    has_ended: bool,
    /// Each thread's, while it is running the tasks.
    main: Option<Waker>,
    standby: Option<Waker>,
}

/// Runs `main` as a task, until it ends. Work is done inline only if the runtime has one thread.
pub fn run_with_standby<T: Send + 'static>(
    runtime: &Runtime,
    main: impl Future<Output = T> + Send + 'static,
) -> io::Result<T> {
    let main = runtime.spawn(main);
    let outcome = if runtime.handle().runtime_flavor() == RuntimeFlavor::CurrentThread {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let standby = Arc::new(Standby { timer, state: Mutex::default() });
        thread::scope(|scope| {
            let thread = thread::Builder::new().name("standby".into());
            thread.spawn_scoped(scope, || standby.stand_by(runtime))?;
            STANDBY.set(Some(standby.clone()));
            scopeguard::defer! {
                STANDBY.set(None);
                standby.state.lock().has_ended = true;
                standby.set_timer(Duration::from_nanos(1));
            }
            io::Result::Ok(standby.run_tasks_and_jobs(runtime, main))
        })?
    } else {
        runtime.block_on(main)
    };
    Ok(outcome.unwrap_or_else(|error| resume_unwind(error.into_panic())))
}

impl Standby {
    fn push(&self, kind: Inline, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back((kind, job));
        state.main.take().into_iter().for_each(Waker::wake);
    }

    /// Zero stops it.
    fn set_timer(&self, after: Duration) {
        let it_value = after.try_into().expect("it is short");
        let once = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is a timer");
    }

    fn run_tasks_and_jobs<T>(
        &self,
        runtime: &Runtime,
        mut main: JoinHandle<T>,
    ) -> Result<T, JoinError> {
        loop {
            // This waits for the standby to let go, if that has the runtime.
            let next = runtime.block_on(poll_fn(|cx| {
                let mut state = self.state.lock();
                if let Some((_, job)) = state.jobs.pop_front() {
                    state.is_in_job = true;
                    return Poll::Ready(Either::Left(job));
                }
                state.main = Some(cx.waker().clone());
                main.poll_unpin(cx).map(Either::Right)
            }));
            let job = match next {
                Either::Left(job) => job,
                Either::Right(outcome) => return outcome,
            };
            self.set_timer(TAKE_OVER_AFTER);
            // Whoever waits for it sees that it has been dropped.
            _ = catch_unwind(AssertUnwindSafe(job));
            self.set_timer(Duration::ZERO);
            let mut state = self.state.lock();
            state.is_in_job = false;
            state.standby.take().into_iter().for_each(Waker::wake);
        }
    }

    fn stand_by(&self, runtime: &Runtime) {
        while !self.state.lock().has_ended {
            // If a signal interrupts this, it finds no job, or takes over early.
            _ = rustix::io::read(&self.timer, &mut [0; 8]);
            runtime.block_on(poll_fn(|cx| {
                let mut state = self.state.lock();
                if !state.is_in_job {
                    return Poll::Ready(());
                }
                // They may be for a file that still answers.
                state.jobs.drain(..).for_each(|(_, job)| drop(runtime.spawn_blocking(job)));
                state.standby = Some(cx.waker().clone());
                Poll::Pending
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::UnixStream,
        runtime::Builder,
        time::sleep,
    };

    use super::*;

    /// Fails if it hangs.
    fn run(test: impl Future<Output = ()> + Send + 'static) {
        let (runtime, (ended, end)) =
            (Builder::new_current_thread().enable_all().build().unwrap(), mpsc::channel());
        thread::spawn(move || ended.send(run_with_standby(&runtime, test)));
        end.recv_timeout(Duration::from_secs(60)).expect("it ends").unwrap();
    }

    fn this_thread() -> thread::ThreadId {
        thread::current().id()
    }

    #[test]
    fn timers_sockets_and_other_work_go_on_while_inline_work_hangs() {
        run(async {
            let first = this_thread();
            for _ in 0..20 {
                let (release, released) = mpsc::channel::<()>();
                let [hung, other] = [(); 2].map(|()| Inline::default());
                let hang = hung.run(move || (released.recv(), this_thread()).1);
                let meanwhile = async {
                    assert_ne!(other.run(this_thread).await.unwrap(), first);
                    sleep(Duration::from_millis(1)).await;
                    let (mut near, mut far) = UnixStream::pair().unwrap();
                    let (read, _) = tokio::join!(far.read_u8(), near.write_u8(7));
                    assert_eq!(read.unwrap(), 7);
                    drop(release);
                };
                assert_eq!(futures::join!(hang, meanwhile).0, Some(first));
                while this_thread() != first {
                    sleep(Duration::from_millis(1)).await;
                }
            }
        });
    }

    #[test]
    fn work_that_ends_just_as_the_standby_takes_over_is_not_lost() {
        run(async {
            for step in 0..200 {
                let pause = TAKE_OVER_AFTER * (900 + step) / 1000;
                Inline::default().run(move || thread::sleep(pause)).await.unwrap();
            }
        });
    }

    #[test]
    fn a_panic_fails_only_its_own_work() {
        run(async {
            assert_eq!(Inline::default().run(|| panic!("as meant")).await, None::<()>);
            assert_eq!(Inline::default().run(|| 7).await, Some(7));
        });
    }

    #[test]
    fn slow_work_is_seldom_tried_inline_and_one_slow_run_is_forgiven() {
        let tries = |took: fn(u32) -> Duration| {
            let mut backoff = Backoff::default();
            (0..10_000)
                .filter(|&it| backoff.should_try().then(|| backoff.note(took(it))).is_some())
                .count()
        };
        assert_eq!(tries(|_| SLOW), 16);
        assert_eq!(tries(|nth| if nth % 10 == 0 { SLOW } else { SLOW / 10 }), 10_000);
    }
}
