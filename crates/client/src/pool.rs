//! A bounded amount of something, such as memory or calls, that tokens share.
//!
//! One token may have all of it while no other wants any. When there is too little, the token that
//! holds least is served first, and each token's requests in their order.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use protocol::Cause;
use telemetry::RequestContext;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Error, Result,
    admission::{CROWD, Token},
};

/// How long work that hasn't begun waits in a queue.
const TIMEOUT: Duration = Duration::from_secs(20);

/// The same in a crowd, while the queue moves.
const BEHIND_AFTER: Duration = Duration::from_secs(2);

/// A transfer that has been let in waits until its queue has stood still for this long. That outlasts
/// a stripe that waits for both the nodes and the ledger, so it takes clients that hold the pool idle.
const STANDSTILL: Duration = Duration::from_secs(60);

pub struct Pool {
    size: usize,
    state: Arc<Mutex<State>>,
    users: Tally,
}

struct State {
    size: usize,
    free: usize,
    shares: BTreeMap<Token, Share>,
    /// The tokens that wait, by what they hold and then by their tickets.
    order: BTreeSet<(usize, u64, Token)>,
    waiting: usize,
    last_ticket: u64,
    /// When the queue last moved.
    served: Instant,
}

#[derive(Default)]
struct Share {
    held: usize,
    /// It gets a new one when it begins to wait, and whenever it is served.
    ticket: u64,
    line: BTreeMap<u64, Waiter>,
}

struct Waiter {
    bytes: usize,
    since: Instant,
    serve: oneshot::Sender<()>,
}

impl State {
    fn ticket(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }

    /// Every change of a share goes through here, which keeps the totals and the order right.
    fn update<T>(&mut self, token: Token, change: impl FnOnce(&mut Share) -> T) -> T {
        let share = self.shares.entry(token).or_default();
        let (held, waiting) = (share.held, share.line.len());
        self.order.remove(&(held, share.ticket, token));
        let outcome = change(share);
        self.free = self.free + held - share.held;
        self.waiting = self.waiting - waiting + share.line.len();
        if !share.line.is_empty() {
            self.order.insert((share.held, share.ticket, token));
        } else if share.held == 0 {
            self.shares.remove(&token);
        }
        outcome
    }

    /// Nobody passes those who wait.
    fn available(&self) -> usize {
        if self.waiting == 0 { self.free } else { 0 }
    }

    /// Whose turn it is, and what that token holds.
    fn next(&self) -> Option<(Token, usize, &Waiter)> {
        let &(held, _, token) = self.order.first()?;
        Some((token, held, self.shares[&token].line.values().next()?))
    }

    fn serve(&mut self) {
        while let Some((token, ..)) = self.next().filter(|(.., it)| it.bytes <= self.free) {
            let ticket = self.ticket();
            self.served = Instant::now();
            self.update(token, |share| {
                let (_, waiter) = share.line.pop_first().expect("it is next");
                (share.held, share.ticket) = (share.held + waiter.bytes, ticket);
                waiter.serve.send(()).ok();
            });
        }
    }

    /// Whether nothing moves, and this token holds more than the next would once it is served. If
    /// the two don't fit together, one that holds nothing is owed its turn too.
    fn is_hoarded_by(&self, token: Token) -> bool {
        let held = self.shares.get(&token).map_or(0, |share| share.held);
        self.next().is_some_and(|(next, theirs, waiter)| {
            next != token
                && self.served.max(waiter.since).elapsed() >= MemoryPermit::RECALL_AFTER
                && (held > theirs + waiter.bytes
                    || held > self.size / 2
                    || theirs == 0 && held + waiter.bytes > self.size)
        })
    }
}

/// Bytes of a pool, given back on drop.
pub struct MemoryPermit {
    pool: Arc<Mutex<State>>,
    token: Token,
    bytes: usize,
}

impl MemoryPermit {
    /// For how long one token's idle clients may keep another's waiting.
    pub const RECALL_AFTER: Duration = Duration::from_secs(5);

    /// How often a holder should look whether it [is recalled](Self::is_recalled).
    pub const CHECK_EVERY: Duration = Duration::from_secs(1);

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Both must be of one pool.
    pub fn merge(&mut self, mut other: MemoryPermit) {
        let bytes = std::mem::take(&mut other.bytes);
        if other.token != self.token {
            let mut pool = self.pool.lock();
            pool.update(other.token, |share| share.held -= bytes);
            pool.update(self.token, |share| share.held += bytes);
            pool.serve();
        }
        self.bytes += bytes;
    }

    pub fn shrink_to(&mut self, most: usize) {
        if self.bytes > most {
            let mut pool = self.pool.lock();
            pool.update(self.token, |share| share.held -= self.bytes - most);
            pool.serve();
            self.bytes = most;
        }
    }

    /// If so, a holder that is waiting for its client should give up, for another token's sake.
    pub fn is_recalled(&self) -> bool {
        self.pool.lock().is_hoarded_by(self.token)
    }

    /// Waits for a client.
    pub async fn unless_recalled<T>(
        permit: Option<&MemoryPermit>,
        wait: impl Future<Output = T>,
    ) -> Result<T> {
        let Some(permit) = permit else { return Ok(wait.await) };
        let mut wait = pin!(wait);
        loop {
            match timeout(Self::CHECK_EVERY, &mut wait).await {
                Ok(outcome) => return Ok(outcome),
                Err(_) if permit.is_recalled() => return Err(overloaded()),
                Err(_) => {}
            }
        }
    }
}

impl fmt::Debug for MemoryPermit {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.debug_tuple("MemoryPermit").field(&self.bytes).finish()
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// Counts its clones.
#[derive(Clone, Default)]
pub struct Tally(Arc<()>);

impl Pool {
    pub fn new(size: usize) -> Pool {
        let (size, served) = (size.max(1), Instant::now());
        let (shares, order, waiting, last_ticket) = Default::default();
        let state = State { size, free: size, shares, order, waiting, last_ticket, served };
        Pool { size, state: Arc::new(state.into()), users: Tally::default() }
    }

    /// Counts a transfer among those that share the pool, until this is dropped.
    pub fn join(&self) -> Tally {
        self.users.clone()
    }

    pub fn users(&self) -> usize {
        Arc::strong_count(&self.users.0) - 1
    }

    /// What each transfer could hold without making the pool tight.
    pub fn share(&self) -> usize {
        self.size / 2 / self.users().max(1)
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.state.lock().available() >= bytes.min(self.size)
    }

    /// Whether over half of it is in use.
    pub fn is_tight(&self) -> bool {
        !self.has_room_for(self.size / 2)
    }

    /// What one transfer may gather before it has to pass it on: eight times its share of what is
    /// free, if a few more came. Transfers that gather up to this hold half of it on average, and so
    /// use four fifths of the pool. If they all stall just below it, a ninth is still free.
    pub fn allowance(&self) -> usize {
        8 * self.state.lock().available() / (self.users() + 8)
    }

    pub fn try_take(&self, bytes: usize) -> Option<MemoryPermit> {
        let (token, bytes) = (RequestContext::current_token(), bytes.min(self.size));
        let mut state = self.state.lock();
        (bytes <= state.available()).then(|| {
            state.update(token, |share| share.held += bytes);
            MemoryPermit { pool: self.state.clone(), token, bytes }
        })
    }

    /// Only if at most one part in so many is then in use.
    pub fn try_take_within(&self, bytes: usize, parts: usize) -> Option<MemoryPermit> {
        let left_free = self.size - self.size / parts;
        let fits = self.state.lock().available() >= left_free + bytes;
        fits.then(|| self.try_take(bytes))?
    }

    /// For work that loses nothing by being refused.
    pub async fn take(&self, bytes: usize) -> Result<MemoryPermit> {
        timeout(TIMEOUT, self.take_in_turn(bytes)).await.map_err(|_| overloaded())?
    }

    /// The same, but it doesn't stay in a crowd that is being served too slowly. One that isn't being
    /// served at all is waiting for an outage to end, and may catch up at once.
    pub async fn take_unless_behind(&self, bytes: usize) -> Result<MemoryPermit> {
        let mut permit = pin!(self.take(bytes));
        loop {
            let began = Instant::now();
            if let Ok(permit) = timeout(BEHIND_AFTER, &mut permit).await {
                return permit;
            }
            let State { waiting, served, .. } = *self.state.lock();
            if waiting >= CROWD && served > began + BEHIND_AFTER / 2 {
                return Err(overloaded());
            }
        }
    }

    /// For a transfer that has begun. Its turn comes if the queue moves. It must hold nothing of this
    /// pool that only it can give back.
    pub async fn take_in_turn(&self, bytes: usize) -> Result<MemoryPermit> {
        let (token, bytes) = (RequestContext::current_token(), bytes.min(self.size));
        let ((serve, mut served), mut moved) = (oneshot::channel(), Instant::now());
        let ticket = {
            let mut state = self.state.lock();
            let ticket = state.ticket();
            state.update(token, |share| {
                if share.line.is_empty() {
                    share.ticket = ticket;
                }
                share.line.insert(ticket, Waiter { bytes, since: moved, serve });
            });
            state.serve();
            ticket
        };
        let gone = scopeguard::guard((), |()| {
            let mut state = self.state.lock();
            state.update(token, |share| {
                if share.line.remove(&ticket).is_none() {
                    share.held -= bytes;
                }
            });
            state.serve();
        });
        while timeout_at(moved + STANDSTILL, &mut served).await.is_err() {
            let last = self.state.lock().served;
            if last <= moved {
                return Err(overloaded());
            }
            moved = last;
        }
        scopeguard::ScopeGuard::into_inner(gone);
        Ok(MemoryPermit { pool: self.state.clone(), token, bytes })
    }

    /// For a caller that has the bytes already, so that only a few may wait with them. As many again
    /// may be their tokens' first, so that one token's crowd keeps no other out.
    pub async fn take_unless_crowded(&self, bytes: usize) -> Result<MemoryPermit> {
        let is_crowded = {
            let state = self.state.lock();
            let own = state.shares.get(&RequestContext::current_token());
            let is_first = own.is_none_or(|share| share.line.is_empty());
            state.waiting >= if is_first { 2 * CROWD } else { CROWD }
        };
        if is_crowded {
            return Err(overloaded());
        }
        self.take(bytes).await
    }
}

pub fn overloaded() -> Error {
    Error::unavailable(Cause::Overload, "the gateway is overloaded")
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::time::sleep;

    use super::*;

    /// The mean size of the stripes of editors who all send slowly, once they are out of step.
    fn mean_stripe(pool: &Pool, editors: usize) -> usize {
        const STEP: usize = 250_000;
        let _sharing: Vec<_> = (0..editors).map(|_| pool.join()).collect();
        let mut held: Vec<_> = (0..editors).map(|_| pool.try_take(0).unwrap()).collect();
        let mut stripes = vec![];
        for step in 0..1000 {
            // One more editor begins at each step, or as many as it takes.
            for held in held.iter_mut().take(step * editors / 100) {
                held.merge(pool.try_take(STEP).expect("there is always room"));
                if held.bytes() >= pool.allowance().min(23_000_000) {
                    stripes.push(held.bytes());
                    held.shrink_to(0);
                }
            }
        }
        stripes.iter().sum::<usize>() / stripes.len()
    }

    #[test]
    fn slow_editors_fill_their_stripes_with_15_mb_each_and_share_what_there_is_otherwise() {
        assert!(mean_stripe(&Pool::new(375 * 15_000_000), 375) > 22_900_000);
        assert!(mean_stripe(&Pool::new(375 * 5_000_000), 375) > 7_000_000);
    }

    /// They are too few to be turned away, and each needs the whole pool for a long time.
    #[tokio::test(start_paused = true)]
    async fn a_transfer_that_has_begun_waits_for_as_long_as_the_queue_moves() {
        let pool = Pool::new(1);
        let transfer = async |seconds| {
            let _memory = pool.take_in_turn(1).await.unwrap();
            sleep(Duration::from_secs(seconds)).await;
        };
        for seconds in [1, 50] {
            join_all((1..CROWD).map(|_| transfer(seconds))).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_thinned_if_it_is_served_too_slowly_but_not_for_an_outage() {
        for (outage, each, expected) in [(0, 100, 21 + CROWD - 1), (5000, 1, 200)] {
            let pool = Pool::new(1);
            let call = async |nth| {
                let _place = pool.take_unless_behind(1).await.ok()?;
                sleep(Duration::from_millis(if nth == 0 { outage + 1 } else { each })).await;
                Some(())
            };
            assert_eq!(join_all((0..200).map(call)).await.iter().flatten().count(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_ever_in_a_queue_that_stands_still() {
        let (pool, began) = (Pool::new(2), Instant::now());
        let _idle = pool.take_in_turn(1).await.unwrap();
        let refused = |wait: Result<_>| wait.is_err().then(|| began.elapsed());
        let waits = tokio::join!(pool.take(2).map(refused), pool.take_in_turn(2).map(refused));
        assert_eq!(waits, (Some(TIMEOUT), Some(STANDSTILL)));
    }

    async fn with_token<T>(token: &str, work: impl Future<Output = T>) -> T {
        let request = RequestContext::new("GET", "/", None);
        request.set_token(protocol::TokenHash::of(token));
        request.scope(work).await
    }

    #[tokio::test(start_paused = true)]
    async fn floods_of_calls_delay_another_token_by_one_turn_each() {
        for tokens in [1, 40] {
            let (pool, second) = (&Pool::new(16), Duration::from_secs(1));
            let call = async || {
                let _place = pool.take(1).await?;
                sleep(second).await;
                Ok::<_, Error>(())
            };
            let flood = async |nth: u32| with_token(&(nth % tokens).to_string(), call()).await;
            let modest = sleep(second / 2).then(|()| timeout(4 * second, with_token("m", call())));
            let (flood, modest) = tokio::join!(join_all((0..5000).map(flood)), modest);
            assert!(matches!(modest, Ok(Ok(()))) && flood.iter().flatten().count() >= 16 * 20 - 1);
            let state = pool.state.lock();
            assert!(state.shares.is_empty() && state.order.is_empty() && state.available() == 16);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn idle_clients_give_up_memory_only_for_a_token_that_has_less() {
        for (why, holders, (token, bytes), recalled) in [
            ("a hoard", vec![("a", 10); 10], ("b", 20), 2),
            ("in one piece", vec![("a", 100)], ("b", 100), 1),
            ("a little, in the way", vec![("a", 30)], ("b", 80), 1),
            ("of two tokens", vec![("a", 50), ("c", 50)], ("b", 20), 1),
            ("one token for everybody", vec![("a", 10); 10], ("a", 20), 0),
            ("equals", vec![("a", 50), ("c", 50)], ("b", 50), 0),
        ] {
            let pool = Pool::new(100);
            let hold = async |(token, bytes)| {
                let permit = with_token(token, pool.take(bytes)).await.unwrap();
                MemoryPermit::unless_recalled(Some(&permit), sleep(2 * TIMEOUT)).await.err()
            };
            let want = sleep(TIMEOUT / 2).then(|()| with_token(token, pool.take(bytes)));
            let (held, got) = tokio::join!(join_all(holders.into_iter().map(hold)), want);
            assert_eq!(
                (held.iter().flatten().count(), got.is_ok()),
                (recalled, recalled > 0),
                "{why}"
            );
        }
    }

    #[tokio::test]
    async fn a_wait_that_is_dropped_just_as_it_is_served_gives_the_bytes_back() {
        let pool = Pool::new(2);
        let (all, mut wait) = (pool.try_take(2), pool.take(1).boxed());
        assert!((&mut wait).now_or_never().is_none());
        drop((all, wait));
        assert!(pool.has_room_for(2));
    }
}
