//! The limits on connections that have not yet authenticated, which are the same on every port.
//!
//! Such a connection has little time, and there may be only so many. When one more arrives, the
//! oldest is closed. Refusing the newcomer would let whoever came first keep everybody else out.

use std::{
    collections::BTreeMap, future::poll_fn, net::SocketAddr, sync::Arc, task::Poll, time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use protocol::TokenHash;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::seats::{Seat, Seats};

/// Leaves time for a caller behind a congested link, who would only have to begin again.
const TIMEOUT: Duration = Duration::from_secs(20);

/// No connection is evicted before this age, and meanwhile newcomers wait in the kernel's queue.
/// Otherwise a crowd of real callers could evict each other faster than any of them finishes.
const LEAST_AGE: Duration = Duration::from_secs(1);

/// One server's unauthenticated connections.
pub struct Admission {
    places: Arc<Semaphore>,
    /// For those that have authenticated.
    seats: Arc<Mutex<Seats>>,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    admitted: u64,
    by_arrival: BTreeMap<u64, Entry>,
}

struct Entry {
    since: Instant,
    caller: SocketAddr,
    evicted: CancellationToken,
    _place: OwnedSemaphorePermit,
}

impl Default for Admission {
    /// A process has two servers, so strangers can take at most half of its file descriptors.
    fn default() -> Admission {
        Admission::with_capacity((most_files() / 4).clamp(1, Admission::MOST))
    }
}

fn most_files() -> usize {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize)
}

impl Admission {
    /// Under a flood of a thousand dials a second, this gives each caller four seconds.
    pub const MOST: usize = 4096;

    fn with_capacity(capacity: usize) -> Admission {
        let places = Arc::new(Semaphore::new(capacity));
        let seats = Arc::new(Seats::new(usize::MAX).into());
        Admission { places, seats, waiting: Arc::default() }
    }

    /// Lets only so many connections authenticate, and no more than half of the file descriptors. So
    /// there is always room for a newcomer to show who it is.
    pub fn seating(self, most: usize) -> Admission {
        Admission { seats: Arc::new(Seats::new(most.min(most_files() / 2)).into()), ..self }
    }

    /// Whether one more connection could authenticate.
    pub fn has_seat(&self) -> bool {
        self.seats.lock().has_room()
    }

    /// Makes room for a connection that has just been accepted. Accept no more until it returns.
    pub async fn admit(&self, caller: SocketAddr) -> Ticket {
        let place = loop {
            let oldest = self.waiting.lock().by_arrival.values().next().map(|entry| entry.since);
            let evictable_at = oldest.unwrap_or_else(Instant::now) + LEAST_AGE;
            match timeout_at(evictable_at, self.places.clone().acquire_owned()).await {
                Ok(place) => break place.expect("it is never closed"),
                Err(_) => self.evict_oldest(),
            }
        };
        let (since, evicted) = (Instant::now(), CancellationToken::new());
        let mut waiting = self.waiting.lock();
        waiting.admitted += 1;
        let number = waiting.admitted;
        let entry = Entry { since, caller, evicted: evicted.clone(), _place: place };
        waiting.by_arrival.insert(number, entry);
        Ticket {
            waiting: self.waiting.clone(),
            number,
            deadline: since + TIMEOUT,
            evicted,
            seats: self.seats.clone(),
            seat: Mutex::default(),
            end: Mutex::default(),
        }
    }

    fn evict_oldest(&self) {
        let mut waiting = self.waiting.lock();
        let oldest = waiting.by_arrival.first_entry();
        let Some(oldest) = oldest.filter(|oldest| oldest.get().since.elapsed() >= LEAST_AGE) else {
            return;
        };
        // Under the lock, since a ticket that has left without this counts as authenticated.
        oldest.get().evicted.cancel();
        let caller = oldest.remove().caller;
        drop(waiting);
        tracing::warn!(%caller, "too many unauthenticated connections; closed the oldest");
    }
}

/// A connection's place among the unauthenticated, until it authenticates or this is dropped.
pub struct Ticket {
    waiting: Arc<Mutex<Waiting>>,
    number: u64,
    deadline: Instant,
    evicted: CancellationToken,
    seats: Arc<Mutex<Seats>>,
    seat: Mutex<Option<Seat>>,
    /// That of the credential which the connection showed last.
    end: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl Ticket {
    /// The caller has shown a secret, a token or a signature, so the limits no longer apply.
    pub fn authenticate(&self) {
        self.leave();
    }

    /// The same, but the connection is closed when `end` comes, unless it has authenticated anew.
    /// Call it from within what [`Ticket::supervise`] serves. If it gets no [seat](Admission::seating),
    /// the limits still apply.
    pub fn authenticate_until(
        &self,
        token: TokenHash,
        end: impl Future<Output = ()> + Send + 'static,
    ) {
        *self.end.lock() = Some(end.boxed());
        if self.sit(token, true) {
            self.leave();
        }
    }

    /// Says that a request has come, or that its answer has been sent.
    pub fn set_busy(&self, is_busy: bool) {
        let seat = *self.seat.lock();
        if let Some(seat) = seat.filter(|seat| seat.is_busy != is_busy) {
            self.sit(seat.token, is_busy);
        }
    }

    /// Takes a seat, in place of any that it has. Says whether it has got one.
    fn sit(&self, token: TokenHash, is_busy: bool) -> bool {
        let (mut own, mut seats) = (self.seat.lock(), self.seats.lock());
        own.take().and_then(|old| seats.leave(old));
        let seat = Seat { token, is_busy, since: Instant::now(), connection: self.number };
        let is_seated = !self.evicted.is_cancelled() && seats.take(seat, self.evicted.clone());
        *own = is_seated.then_some(seat);
        is_seated
    }

    /// Ends what [`Ticket::supervise`] serves.
    pub fn close(&self) {
        self.evicted.cancel();
    }

    pub fn is_authenticated(&self) -> bool {
        let waiting = self.waiting.lock();
        !waiting.by_arrival.contains_key(&self.number) && !self.evicted.is_cancelled()
    }

    /// Serves the connection. Gives `None` if it was evicted, or ran out of time unauthenticated,
    /// or if its credential has ended.
    pub async fn supervise<T>(&self, serve: impl Future<Output = T>) -> Option<T> {
        let expired = async {
            timeout_at(self.deadline, self.evicted.cancelled()).await.ok();
            if self.is_authenticated() {
                self.evicted.cancelled().await
            }
        };
        let ended =
            poll_fn(|cx| self.end.lock().as_mut().map_or(Poll::Pending, |end| end.poll_unpin(cx)));
        tokio::select! {
            biased;
            outcome = serve => Some(outcome),
            () = ended => None,
            () = expired => None,
        }
    }

    fn leave(&self) {
        self.waiting.lock().by_arrival.remove(&self.number);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
        self.seat.get_mut().and_then(|seat| self.seats.lock().leave(seat));
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// Also gives how long that took.
    async fn admit(admission: &Admission) -> (Ticket, Duration) {
        let began = Instant::now();
        (admission.admit(([127, 0, 0, 1], 1).into()).await, began.elapsed())
    }

    fn is_closed(ticket: &Ticket) -> bool {
        ticket.supervise(pending::<()>()).now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_unauthenticated_connection_makes_room_once_it_has_had_its_time() {
        let admission = Admission::with_capacity(2);
        let (member, _) = admit(&admission).await;
        let (older, _) = admit(&admission).await;
        member.authenticate();
        sleep(LEAST_AGE / 4).await;
        let (newer, waited) = admit(&admission).await;
        assert_eq!(waited, Duration::ZERO);

        let (newest, waited) = admit(&admission).await;
        assert_eq!(waited, LEAST_AGE * 3 / 4);
        assert_eq!([&member, &older, &newer, &newest].map(is_closed), [false, true, false, false]);
        older.authenticate();
        assert!(is_closed(&older) && !older.is_authenticated());
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_takes_a_place_that_is_given_up_while_it_waits() {
        let admission = Admission::with_capacity(2);
        let ((older, _), (newer, _)) = (admit(&admission).await, admit(&admission).await);
        let hang_up = sleep(LEAST_AGE / 2).map(|()| drop(newer));
        let ((_newest, waited), ()) = tokio::join!(admit(&admission), hang_up);
        assert_eq!((waited, is_closed(&older)), (LEAST_AGE / 2, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_ends_with_the_credential_that_it_showed_last() {
        let ((ticket, _), began) = (admit(&Admission::with_capacity(1)).await, Instant::now());
        let serve = async {
            ticket.authenticate_until(TokenHash::of("a"), sleep(2 * TIMEOUT));
            sleep(TIMEOUT).await;
            ticket.authenticate_until(TokenHash::of("a"), sleep(2 * TIMEOUT));
            sleep(100 * TIMEOUT).await;
        };
        assert_eq!((ticket.supervise(serve).await, began.elapsed()), (None, 3 * TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_unauthenticated_connection_runs_out_of_time() {
        let admission = Admission::with_capacity(2);
        let ((member, _), (stranger, _)) = (admit(&admission).await, admit(&admission).await);
        let just_in_time = async {
            sleep(TIMEOUT - LEAST_AGE).await;
            member.authenticate();
            sleep(100 * TIMEOUT).await;
        };
        let too_late = sleep(TIMEOUT + LEAST_AGE);
        let outcomes = tokio::join!(member.supervise(just_in_time), stranger.supervise(too_late));
        assert_eq!(outcomes, (Some(()), None));
    }

    #[tokio::test(start_paused = true)]
    async fn with_every_seat_taken_a_token_holds_no_place_that_a_newcomer_needs() {
        let admission = Admission::with_capacity(1).seating(1);
        let mut held = vec![];
        for _ in 0..2 {
            let (ticket, _) = admit(&admission).await;
            (0..2).for_each(|_| ticket.authenticate_until(TokenHash::of("a"), pending()));
            held.push(ticket);
        }
        assert_eq!([&held[0], &held[1]].map(Ticket::is_authenticated), [true, false]);
        let (newcomer, _) = admit(&admission).await;
        assert_eq!([&held[0], &held[1]].map(is_closed), [false, true]);
        held.clear();
        newcomer.authenticate_until(TokenHash::of("a"), pending());
        assert!(newcomer.is_authenticated());
    }
}
