//! Admission control: taking on only the work that the cluster can finish soon.
//!
//! Every stripe that is saved, and every piece that is read, takes a [`Slot`]. A [limit](limit) that
//! follows their delay keeps the queues at the nodes and the ledger short, so the excess waits here,
//! where it costs nothing and goes when its client does. While that backlog is long, new transfers
//! wait at the [door](door), or are refused. Those that have been admitted are only ever slowed, and
//! take [turns](turns).

mod door;
mod guests;
mod limit;
#[cfg(test)]
mod multipart_tests;
mod multiparts;
mod queue;
#[cfg(test)]
mod slowness_tests;
#[cfg(test)]
mod tests;
mod turns;

use std::{
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use futures::future::OptionFuture;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use protocol::{Bottleneck, Cause, MultipartId, TokenHash};
use scopeguard::defer;
use telemetry::RequestContext;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

pub use self::door::CROWD;
use self::{
    guests::{Pass, Working},
    limit::TARGET,
    multiparts::{Multiparts, PartTry},
    queue::{Id, Knock, Queue, Refusal, Started},
    turns::{Place, Seniority, Turn},
};
use crate::{Error, Result};

/// Costs are in bytes. A call to each of a stripe's holders counts as this many.
pub const FIXED_COST: usize = 8 << 20;

/// How often a transfer at the door has its case looked at, if nothing else happens.
const RECONSIDER: Duration = Duration::from_millis(100);

/// While one kind of transfer floods the cluster, the other may have this part of its limit.
const SHARE: usize = 2;

/// A transfer of up to this many bytes takes about one turn. SDKs send longer ones in parts.
const SHORT: u64 = 16 << 20;

/// A client that gives up sooner has not timed out.
const LONG_WAIT: Duration = Duration::from_secs(3);

/// Whose work it is. The gateway's own has none.
pub type Token = Option<TokenHash>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transfer {
    Upload,
    Read,
}

impl Transfer {
    pub const ALL: [Transfer; 2] = [Transfer::Upload, Transfer::Read];

    pub fn label(self) -> &'static str {
        match self {
            Transfer::Upload => "upload",
            Transfer::Read => "read",
        }
    }
}

/// How admission stands for one kind of transfer.
pub struct Pressure {
    pub limit_bytes: usize,
    pub delay: Duration,
    /// Why it has lately refused transfers, if it has.
    pub shedding: Option<Bottleneck>,
}

#[derive(Clone, Default)]
pub struct Admission {
    queues: Arc<Mutex<[Queue; 2]>>,
    multiparts: Multiparts,
}

impl Admission {
    /// That of the request which this task is serving.
    pub fn account(&self, transfer: Transfer) -> Account {
        let id = self.queues.lock()[transfer as usize].next_id();
        Account {
            admission: self.clone(),
            transfer,
            token: RequestContext::current_token(),
            seniority: Seniority::Began(host::now(), id.into()),
            part: None,
            pass: Arc::default(),
        }
    }

    /// The same for a part of an upload.
    pub fn account_for_part(&self, id: MultipartId, began: SystemTime, number: u32) -> Account {
        let account = self.account(Transfer::Upload);
        let part = Some(Arc::new(PartTry::new(self, account.token, id, number)));
        Account { seniority: Seniority::Began(began, u128::from_be_bytes(id.0)), part, ..account }
    }

    /// And for its completion.
    pub fn account_for_completion(&self, id: MultipartId) -> Account {
        let seniority = Seniority::Completing(u128::from_be_bytes(id.0));
        Account { seniority, ..self.account(Transfer::Upload) }
    }

    /// For a request that has got no place at the coordinators.
    pub fn refuse_for_the_ledger(&self) -> Error {
        let account = self.account(Transfer::Read);
        let refusal = account.queue().refuse_for(Bottleneck::Ledger);
        RequestContext::current().inspect(|request| request.set_retry_after(refusal.retry_after));
        Error::unavailable(Cause::Overload, "there are too many requests for the ledger")
    }

    pub fn pressure(&self, transfer: Transfer) -> Pressure {
        let queue = &self.queues.lock()[transfer as usize];
        Pressure {
            limit_bytes: queue.limit.size,
            delay: queue.limit.delay,
            shedding: queue.shedding(),
        }
    }
}

/// One request's transfer.
#[derive(Clone)]
pub struct Account {
    admission: Admission,
    transfer: Transfer,
    token: Token,
    seniority: Seniority,
    part: Option<Arc<PartTry>>,
    pass: Arc<OnceLock<Pass>>,
}

impl Account {
    fn queue(&self) -> MappedMutexGuard<'_, Queue> {
        MutexGuard::map(self.admission.queues.lock(), |queues| &mut queues[self.transfer as usize])
    }

    /// A part has its upload's pass, if that has come through the door.
    fn working(&self) -> Option<Working> {
        self.pass.get().or_else(|| self.part.as_ref()?.pass.get()).map(Pass::working)
    }

    pub fn screen(&self) -> Result<()> {
        let screened = self.queue().screen(self.token);
        screened.map_err(|refusal| self.refusal(refusal))
    }

    /// Gives `None` for a part that comes in with the rest of its upload.
    pub async fn admit_part(&self, has_begun: bool) -> Result<Option<Admitted>> {
        let mut admitted = None;
        let part = self.part.as_ref().expect("it is a part's account");
        if !has_begun {
            let enter = async || {
                admitted = Some(self.admit(None).await?);
                Ok::<_, Error>(self.pass.get().expect("it has been admitted").clone())
            };
            part.pass.get_or_try_init(enter).await?;
        }
        Ok(admitted)
    }

    /// Lets a new transfer of so many bytes begin, or refuses it.
    pub async fn admit(&self, len: Option<u64>) -> Result<Admitted> {
        let is_short = len.is_some_and(|len| len <= SHORT);
        let (answer, mut answered) = oneshot::channel();
        let (came, id) = (Instant::now(), self.queue().next_id());
        let (account, request) = (self.clone(), RequestContext::current());
        let mut admitted = Admitted { account, request, id: Some(id), came: Some(came) };
        self.queue().knock(self.token, id, Knock { came, is_short, answer });
        let answer = loop {
            match timeout(RECONSIDER, &mut answered).await {
                Ok(answer) => break answer.expect("the door answers all who wait"),
                Err(_) => self.queue().reconsider(self.token),
            }
        };
        admitted.came.take_if(|came| answer.is_err() || came.elapsed() <= TARGET);
        self.pass.set(answer.map_err(|refusal| self.refusal(refusal))?).ok();
        Ok(admitted)
    }

    fn refusal(&self, Refusal { bottleneck, retry_after }: Refusal) -> Error {
        RequestContext::current().inspect(|request| request.set_retry_after(retry_after));
        let why = format!("there are too many {}s for {bottleneck}", self.transfer.label());
        Error::unavailable(Cause::Overload, why)
    }

    /// For a stripe's wait for memory before it asks for its turn. The door would not see that line otherwise.
    pub async fn await_memory<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Some(done) = futures::FutureExt::now_or_never(tokio::task::unconstrained(&mut wait))
        {
            return done;
        }
        self.queue().begin_wait_for_memory(self.token);
        defer! { self.queue().end_wait_for_memory(self.token) }
        wait.await
    }

    /// For work that can be done without.
    pub fn try_slot(&self, cost: usize) -> Option<Slot> {
        let started = self.queue().try_start(self.token, cost)?;
        Some(self.slot_for(cost, started))
    }

    /// Waits for its turn, which comes however long the line is. If it is the first work of a transfer
    /// that was expected, it takes that one's place in the backlog.
    ///
    /// It fails only for a part that has to wait, and has been sent again.
    pub async fn slot(&self, first_of: Option<&mut Admitted>, cost: usize) -> Result<Slot> {
        let ((start, started), _working) = (oneshot::channel(), self.working());
        let expected = first_of.and_then(|it| it.id.take());
        let (part, since) =
            self.part.as_ref().map_or((0, Instant::now()), |it| (it.number, it.came));
        let place = {
            let mut queue = self.queue();
            let place = Place { transfer: self.seniority, part, id: queue.next_id() };
            let turn = Turn { cost, since, is_first: expected.is_some(), start };
            match queue.try_start(self.token, cost) {
                Some(started) => drop(turn.start.send(started)),
                None => queue.wait_for_turn(self.token, place, turn),
            }
            expected.into_iter().for_each(|it| queue.leave(self.token, it));
            place
        };
        let mut waiting = scopeguard::guard(started, |mut started| {
            let mut queue = self.queue();
            if !queue.stop_waiting(self.token, place) {
                queue.release(started.try_recv().expect("it has had its turn").payer, cost);
            } else if since.elapsed() >= LONG_WAIT {
                queue.note_giving_up(since.elapsed());
            }
        });
        let retried = OptionFuture::from(self.part.as_ref().map(|it| it.retried.cancelled()));
        // Or a task that has used up its budget could miss a turn that it has.
        let started = tokio::select! {
            biased;
            started = tokio::task::unconstrained(&mut *waiting) => {
                started.expect("all who wait get a turn")
            }
            Some(()) = retried => {
                return Err(Error::unavailable(Cause::Overload, "the part has been sent again"));
            }
        };
        drop(scopeguard::ScopeGuard::into_inner(waiting));
        let slot = self.slot_for(cost, started);
        slot.note(Bottleneck::GatewayProcessors, started.at.elapsed());
        Ok(slot)
    }

    fn slot_for(&self, cost: usize, started: Started) -> Slot {
        Slot {
            account: self.clone(),
            started,
            cost: Mutex::new(Some(cost)),
            delays: Mutex::default(),
            is_done: AtomicBool::new(false),
            _working: self.working(),
        }
    }
}

/// A transfer that has been let in. If its client hangs up before it [ends](Admitted::end), after a
/// long wait at the door, the door becomes less patient. No other failure counts.
pub struct Admitted {
    account: Account,
    request: Option<RequestContext>,
    /// Until it has brought work.
    id: Option<Id>,
    /// If it has waited long at the door, or is still waiting.
    came: Option<Instant>,
}

impl Admitted {
    /// Its work is on its way. A slow editor's isn't, so any number of those may come in at once.
    pub fn announce(&self) {
        self.id.into_iter().for_each(|id| self.account.queue().expect(self.account.token, id));
    }

    pub fn end(mut self) {
        self.came = None;
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        if self.came.is_some_and(|came| came.elapsed() > TARGET)
            && self.request.as_ref().is_some_and(RequestContext::has_hung_up)
        {
            self.account.queue().note_lost_client();
        }
        self.id.into_iter().for_each(|id| self.account.queue().leave(self.account.token, id));
    }
}

/// Where one piece of work has spent its time. Waits that no load causes, such as for a silent node
/// or for an editor, are left out.
#[derive(Clone, Copy, Default)]
pub struct Delays {
    at: [Duration; Bottleneck::ALL.len()],
    /// Storing the high-water mark takes the nodes and the ledger in turn, so it names neither.
    marks: Duration,
    /// The part of the wait for a quorum that came after the middle answer.
    for_slower_nodes: Duration,
}

impl Delays {
    fn total(&self) -> Duration {
        self.at.iter().sum::<Duration>() + self.marks
    }

    fn held_up(&self) -> Duration {
        let for_ledger = self.at[Bottleneck::Ledger as usize] + self.marks;
        self.total().min(self.for_slower_nodes + for_ledger)
    }

    fn longest<'a>(of: impl Iterator<Item = &'a Delays> + Clone) -> Option<Bottleneck> {
        let sum = |&at: &Bottleneck| of.clone().map(|it| it.at[at as usize]).sum::<Duration>();
        Bottleneck::ALL.into_iter().max_by_key(sum)
    }
}

/// Room for one piece of work. When it is dropped, the limit learns from the delays that it has noted.
pub struct Slot {
    account: Account,
    started: Started,
    /// Until the room has been given back.
    cost: Mutex<Option<usize>>,
    delays: Mutex<Delays>,
    is_done: AtomicBool,
    _working: Option<Working>,
}

impl Slot {
    pub fn note(&self, at: Bottleneck, delay: Duration) {
        self.delays.lock().at[at as usize] += delay;
    }

    /// So much of the delay that it notes was spent waiting for the slower half of the nodes.
    pub fn note_slower_nodes(&self, delay: Duration) {
        self.delays.lock().for_slower_nodes += delay;
    }

    /// Work that is dropped before this would have taken longer, so it counts only if it is late.
    pub fn done(&self) {
        self.is_done.store(true, Relaxed);
    }

    pub async fn time<T>(&self, at: Bottleneck, work: impl Future<Output = T>) -> T {
        let began = Instant::now();
        defer! { self.note(at, began.elapsed()) }
        work.await
    }

    /// Times a wait for the gateway's memory.
    pub async fn await_memory<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Some(done) = futures::FutureExt::now_or_never(tokio::task::unconstrained(&mut wait))
        {
            return done;
        }
        self.account.queue().awaiting_memory += 1;
        defer! { self.account.queue().awaiting_memory -= 1 }
        self.time(Bottleneck::GatewayMemory, wait).await
    }

    pub async fn await_ledger<T>(&self, call: impl Future<Output = T>) -> T {
        self.account.queue().awaiting_ledger += 1;
        defer! { self.account.queue().awaiting_ledger -= 1 }
        self.time(Bottleneck::Ledger, self.hold_unless_stalled(call)).await
    }

    pub async fn await_marks<T>(&self, rounds: impl Future<Output = T>) -> T {
        let began = Instant::now();
        defer! { self.delays.lock().marks += began.elapsed() }
        self.hold_unless_stalled(rounds).await
    }

    /// If this is far later than any queue of ours would make it, the ledger is away, and other
    /// uploads may as well get their stripes to the nodes meanwhile.
    async fn hold_unless_stalled<T>(&self, wait: impl Future<Output = T>) -> T {
        let (patience, mut wait) = (2 * self.account.queue().limit.target, pin!(wait));
        if let Ok(outcome) = timeout(patience, &mut wait).await {
            return outcome;
        }
        self.release();
        wait.await
    }

    /// Gives its room back early.
    pub fn release(&self) {
        if let Some(cost) = self.cost.lock().take() {
            self.account.queue().release(self.started.payer, cost);
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let delays = *self.delays.get_mut();
        let is_done = *self.is_done.get_mut();
        if is_done || delays.total() > self.account.queue().limit.target {
            let (queues, at) =
                (&mut *self.account.admission.queues.lock(), self.account.transfer as usize);
            let other = queues[1 - at].limit;
            let share = if other.is_congested() { other.size / SHARE } else { 0 };
            queues[at].note(self.started, delays, is_done, share);
        }
        self.release();
    }
}
