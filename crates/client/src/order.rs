//! Telling the ledger since when an edit has been on its way (rule 9).
//!
//! An open connection doesn't show that a client is still waiting: a proxy may keep it. So a client
//! is taken to wait only for a few seconds after its last byte. For that long an edit that has been
//! overtaken begins again. Later it is made only if nothing has overtaken it since that byte.

use std::{
    cmp::min_by_key,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime},
};

use protocol::{
    Cause, ClusterVersion, CommitNumber, IdempotencyKey,
    catalog::{
        Came, CatalogError, DoubtId, Edit, EditClass, GetBucket, Idempotent, Name, Order,
        Requester, Signed, Stamp, StartPut, StartTry, StartedTry,
    },
};
use telemetry::{Arrival, Origin, RequestContext};
use tokio::time::Instant;

use crate::{
    Client, Error, Result,
    lanes::Lane,
    time::pauses::{Clock, ReceivedStamp},
    with_retries,
};

/// Less than any client's timeout by default, and more than it takes to save a last stripe.
pub const CLIENT_WAITS_FOR: Duration = Duration::from_secs(8);

/// An edit that has been on its way since then is always refused.
pub const OLDEST: IdempotencyKey = IdempotencyKey([0; 16]);

/// What a gateway has heard is about this old at most. An edit that came in between may be the
/// client's own last one, and can't have followed its retry.
const HEARD_WITHIN: Duration = Duration::from_secs(1);

/// For each time that an edit begins. The first may be overtaken only because its coordinator lags.
const LEEWAYS_MS: [u64; 8] = [0, 0, 100, 200, 400, 800, 1600, 3200];

/// A leeway ends this long after a request's last byte at the latest. The ledger's clock may lose the
/// rest of [`CLIENT_WAITS_FOR`] unnoticed.
const LEEWAY_ENDS_AFTER: Duration = CLIENT_WAITS_FOR.saturating_sub(Stamp::STALL);

const _: () = {
    assert!(HEARD_WITHIN.as_millis() <= LEEWAY_ENDS_AFTER.as_millis());
    assert!(LEEWAYS_MS[LEEWAYS_MS.len() - 1] as u128 == Order::MOST_LEEWAY.as_millis());
};

/// Retries an edit that lost to a concurrent write. Each attempt has a key of its own.
pub struct ConflictRetries {
    arrival: Arrival,
    nth: usize,
    is_last: bool,
}

impl ConflictRetries {
    pub fn new() -> ConflictRetries {
        let arrival = of_origin(|origin| Some(*origin.arrival.lock()));
        let arrival = arrival.unwrap_or(Arrival { at: Instant::now(), heard: None });
        ConflictRetries { arrival, nth: 0, is_last: false }
    }

    /// Whether the edit is to begin again after this outcome.
    pub fn should_retry<T>(&mut self, outcome: &Result<T>) -> bool {
        let again = matches!(outcome, Err(Error::Denied(CatalogError::Overtaken))) && !self.is_last;
        self.nth += usize::from(again);
        again
    }

    /// An old signature that is refused every time waits, so that its client's retry has another date.
    async fn delay_last_try(&self) {
        let is_old =
            of_origin(|origin| origin.signed).is_some_and(|it| it.lag() > Signed::LATE_AFTER);
        if is_old && self.nth + 1 == LEEWAYS_MS.len() {
            tokio::time::sleep(Signed::REFUSAL_TAKES).await;
        }
    }

    /// Whether to wait for the nodes' dates. Most edits needn't, since nothing has touched their
    /// subjects since the last check.
    fn needs_check(&self, clock: &Clock, edit: &impl Edit) -> bool {
        let follows_own = clock.now().nodes.note_edit(&edit.subjects());
        let is_own_stamp_used = of_origin(|origin| origin.since).is_none();
        let is_old = self.nth > 0 || !clock.is_client_waiting(self.arrival);
        let state = clock.now();
        // Its client's next request may stall, and passes it only if the dates reach back this far.
        let is_first = state.ran.is_some() && state.nodes.has_no_dates();
        is_first || !state.nodes.has_no_dates() && (follows_own || is_own_stamp_used && is_old)
    }

    fn order(
        &mut self,
        clock: &Clock,
        ReceivedStamp { stamp, steady_since, is_checked }: ReceivedStamp,
    ) -> Order {
        let key = stamp.key;
        // The first stamp may come only after an outage. The ledger's clock never runs fast.
        let first = match clock.is_client_waiting(self.arrival) {
            true => key,
            false => key.reissue(key.issued().saturating_sub(self.arrival.at.elapsed())),
        };
        let heard = *self.arrival.heard.get_or_insert(first);
        let limit = clock.now().nodes.limit(self.arrival.at, is_checked);
        // Any clock but the nodes' may have stood still with this machine.
        let steady_since = (is_checked && limit.is_none()).then_some(steady_since);
        let late = || match steady_since.is_some_and(|it| it <= heard.issued()) {
            true => heard.reissue(key.issued().min(heard.issued() + HEARD_WITHIN)),
            false => heard,
        };
        let given = of_origin(|origin| origin.since);
        let fixed = given.or_else(|| (!clock.is_client_waiting(self.arrival)).then(late));
        self.is_last = fixed.is_some() || self.nth + 1 == LEEWAYS_MS.len();
        let left = LEEWAY_ENDS_AFTER.saturating_sub(self.arrival.at.elapsed());
        let leeway = Duration::from_millis(LEEWAYS_MS[self.nth]).min(left);
        let (since, leeway) = fixed.map_or((key, leeway), |since| (since, Duration::ZERO));
        let (since, leeway) = match limit.filter(|_| given.is_none()) {
            Some(limit) => (min_by_key(since, limit, |it| it.issued()), Duration::ZERO),
            None => (since, leeway),
        };
        let worked_for = clock.has_run_for(self.arrival);
        let came =
            of_origin(|origin| *origin.came_by.lock()).zip(worked_for).map(|(by, worked)| Came {
                by,
                after: heard.issued().max(key.issued().saturating_sub(worked)),
            });
        Order {
            leeway,
            steady_since,
            attempt: of_origin(|origin| origin.attempt),
            signed: of_origin(|origin| {
                Some(Signed { taken: origin.began.elapsed(), ..origin.signed? })
            }),
            worked_for: worked_for.unwrap_or_default(),
            came,
            was_slow: of_origin(|origin| Some(origin.was_slow.load(Relaxed))) == Some(true),
            is_since_given: given.is_some(),
            must_be_last: of_origin(|origin| Some(origin.must_be_last.load(Relaxed))) == Some(true),
            ..Order::since(since)
        }
    }
}

/// When a request began.
pub struct RequestStart {
    /// For [an object](crate::Dates::of_object).
    pub date: SystemTime,
    /// After all that had been committed. If it has lain unread, it may have been sent long before.
    pub began_in: CommitNumber,
    /// See [`Came::by`].
    pub came_by: Option<Duration>,
    /// Whether these are of an earlier try.
    pub is_inherited: bool,
}

impl RequestStart {
    /// For the current request, if it goes on with an upload that its client had begun by then.
    pub fn move_back(&mut self, began_in: CommitNumber, at: Option<Duration>) {
        let has_lasted =
            self.came_by.zip(at).is_none_or(|(now, then)| now > then + Order::SLOW_AFTER);
        of_origin(|origin| Some(origin.was_slow.fetch_or(has_lasted, Relaxed)));
        (self.began_in, self.came_by, self.is_inherited) = (self.began_in.min(began_in), at, true);
        set_came_by(at);
    }

    /// For bytes that may be of any age, so that no upload goes before them.
    pub fn forget_time(&mut self) {
        self.came_by = None;
        set_came_by(None);
    }
}

fn set_came_by(time: Option<Duration>) {
    of_origin(|origin| std::mem::replace(&mut *origin.came_by.lock(), time));
}

fn of_origin<T>(get: impl FnOnce(&Origin) -> Option<T>) -> Option<T> {
    get(RequestContext::current()?.origin()?)
}

impl Client {
    /// For a command that is no edit, and so is not kept in order. Fails if it may have been held up.
    pub async fn check_not_held_up(&self) -> Result<()> {
        let mut heard = self.stamp(Lane::Keys, false).await?;
        if self.founded_view().is_some() {
            // The ledger may have stood still with this machine.
            heard = self.check_by_nodes(heard).await;
            if !self.clock.has_ruled_out_pause(ConflictRetries::new().arrival, heard) {
                let why = "too few nodes can show that this request wasn't held up; give `from`";
                return Err(Error::unavailable(Cause::Nodes, why));
            }
        }
        let ReceivedStamp { stamp, steady_since, .. } = heard;
        let is_old = |since: IdempotencyKey| {
            since.issued() < steady_since || since.issued() + CLIENT_WAITS_FOR < stamp.key.issued()
        };
        let is_held_up = |origin: &Origin| {
            Some(!self.is_recent(*origin.arrival.lock()) || origin.since.is_some_and(is_old))
        };
        match of_origin(is_held_up) {
            Some(true) => Err(CatalogError::Overtaken.into()),
            _ => Ok(()),
        }
    }

    /// For such a command, so that no coordinator's clock dates its event alone.
    pub fn dated_requester(&self) -> Requester {
        Requester { order: Some(self.dates().date_order(Order::since(OLDEST))), ..requester() }
    }

    /// Whether the current request has a call's ID, and doesn't say that it is the first try.
    pub fn may_be_retry(&self) -> bool {
        of_origin(|origin| origin.attempt).is_some_and(|attempt| attempt.number != 1)
    }

    /// Whether the current request may have lain unread, while this process stood still or was full.
    pub fn may_have_waited(&self) -> bool {
        let arrival = of_origin(|origin| Some(*origin.arrival.lock()));
        arrival.is_some_and(|it| it.heard == Some(OLDEST) || self.clock.has_run_for(it).is_none())
    }

    /// The ledger's time, which no edit that has been answered is later than.
    pub async fn exact_stamp(&self, is_for_operator: bool) -> Result<Stamp> {
        let lane = if is_for_operator { Lane::Revocations } else { Lane::Other };
        Ok(self.stamp(lane, true).await?.stamp)
    }

    /// When the current request began. The stamp may show that it has waited through a pause.
    pub async fn date_of_request(&self) -> Result<SystemTime> {
        with_retries(|| self.stamp(Lane::Keys, false)).await?;
        Ok(self.date_of_beginning())
    }

    fn date_of_beginning(&self) -> SystemTime {
        let now = self.dates().of_object();
        of_origin(|origin| now.checked_sub(origin.began.elapsed())).unwrap_or(now)
    }

    /// To be asked before the current request's body is read. It takes a transaction, since the
    /// coordinator may not have seen what another has just committed. It fails if there is no such bucket.
    pub async fn start_of_put(&self, name: &Name, size: Option<u64>) -> Result<RequestStart> {
        let try_with_id = self.try_with_id(name, size);
        let start = || async {
            let asked = Instant::now();
            let started = match &try_with_id {
                Some(call) => self.call(call).await?,
                None => {
                    let (stamp, has_bucket) =
                        self.call(&StartPut { bucket: name.bucket.clone() }).await?;
                    StartedTry { stamp, has_bucket, first: None }
                }
            };
            Ok(StartedTry { stamp: self.take_in(started.stamp, asked).await.stamp, ..started })
        };
        let StartedTry { stamp, has_bucket, first } = with_retries(start).await?;
        if !has_bucket {
            self.call_vouched_with_retries(&GetBucket(name.bucket.clone())).await??;
        }
        let (exact, bound) = (stamp.key.issued(), of_origin(|origin| *origin.came_by.lock()));
        let came_by =
            Some(bound.map_or(exact, |it| it.min(exact))).filter(|_| !self.may_have_waited());
        set_came_by(came_by);
        let (date, began_in) = (self.date_of_beginning(), stamp.commit_number.next());
        let mut start = RequestStart { date, began_in, came_by, is_inherited: false };
        if let Some(first) = first {
            start.date -= came_by.unwrap_or_default().saturating_sub(first.came_by);
            start.move_back(first.began_in, Some(first.came_by));
        }
        Ok(start)
    }

    /// Where the current request's call began, if this is the retry of a copy. Otherwise zero.
    pub async fn start_of_copy(&self, name: &Name) -> Result<CommitNumber> {
        if self.try_with_id(name, None).is_none() {
            return Ok(CommitNumber(0));
        }
        match self.start_of_put(name, None).await {
            Ok(start) if start.is_inherited => Ok(start.began_in),
            // Its commit says so too, and notes that refusal.
            Ok(_) | Err(Error::Denied(_)) => Ok(CommitNumber(0)),
            Err(why) => Err(why),
        }
    }

    /// A command's tries are not signed, and say themselves when the first began.
    fn try_with_id(&self, name: &Name, size: Option<u64>) -> Option<StartTry> {
        let (attempt, signed) = of_origin(|origin| origin.attempt.zip(origin.signed))?;
        let (name, token, signed) = (name.clone(), requester().token, Some(signed.date));
        self.has_version(ClusterVersion::V14).ok()?.then_some(StartTry {
            name,
            size,
            token,
            attempt,
            signed,
        })
    }

    /// For a request whose client may give one ID to several calls. Only a retry could be taken for another's.
    pub async fn doubt_id(&self) -> Result<()> {
        match of_origin(|origin| origin.attempt.filter(|it| it.number > 1)) {
            Some(attempt) if self.has_version(ClusterVersion::V14)? => {
                of_origin(|origin| Some(origin.must_be_last.swap(true, Relaxed)));
                self.call_with_retries(&DoubtId { token: requester().token, attempt }).await
            }
            _ => Ok(()),
        }
    }

    /// Begins an edit for the current request, and waits for the ledger if that is away.
    pub(crate) async fn begin<E: Edit>(
        &self,
        retries: &mut ConflictRetries,
        edit: E,
    ) -> Result<Idempotent<E>> {
        retries.delay_last_try().await;
        self.confirm_expiry().await?;
        let ask = || with_retries(|| self.stamp(Lane::Keys, false));
        let heard = if retries.needs_check(&self.clock, &edit) {
            let heard = self.check_by_nodes(ask().await?).await;
            let needs_nodes = edit.class().is_attested() || self.clock.now().nodes.is_known();
            if needs_nodes { heard } else { heard.without_check() }
        } else if let Some(heard) = self.clock.reissue_stamp() {
            heard
        } else {
            ask().await?
        };
        let order = self.dates().date_order(retries.order(&self.clock, heard));
        Ok(requested(heard.stamp.key, edit, order))
    }

    /// Has `send` carry out an operator's command, who is told at once if the ledger is away. It begins
    /// again as any edit does.
    pub async fn command_by<E: Edit, T, F: Future<Output = Result<T>>>(
        &self,
        command: E,
        send: impl Fn(Idempotent<E>) -> F,
    ) -> Result<T> {
        if matches!(command.class(), EditClass::Sets | EditClass::Revises) {
            self.check_no_edit_is_lost().await?;
        }
        let mut retries = ConflictRetries::new();
        loop {
            let mut heard = self.stamp(Lane::Revocations, true).await?;
            if retries.needs_check(&self.clock, &command) {
                heard = self.check_by_nodes(heard).await.without_check();
            }
            let order = self.dates().date_order(retries.order(&self.clock, heard));
            let outcome = send(requested(heard.stamp.key, command.clone(), order)).await;
            if !retries.should_retry(&outcome) {
                return outcome;
            }
        }
    }
}

/// An edit in the name of the current request's token, which the ledger checks as it applies it.
fn requested<E>(key: IdempotencyKey, edit: E, order: Order) -> Idempotent<E> {
    Idempotent(key, edit, Some(Requester { order: Some(order), ..requester() }))
}

/// The current request, with its token and its other credentials.
pub fn requester() -> Requester {
    let context = RequestContext::current();
    let token = context.as_ref().and_then(RequestContext::token);
    let credentials = context.as_ref().map(RequestContext::credentials).unwrap_or_default();
    Requester {
        token,
        order: None,
        request: context.as_ref().map(RequestContext::source),
        credentials,
    }
}

#[cfg(test)]
mod tests {
    use protocol::{ContentId, catalog::DropHolds};
    use tokio::time::sleep;

    use super::*;
    use crate::time::{
        ledger_clock::tests::stamp,
        pause_vote::{Poll, tests::dates},
        pauses::{TICK, WAKING_TAKES},
    };

    fn at(seconds: u64) -> ReceivedStamp {
        ReceivedStamp {
            stamp: stamp(seconds * 1000, 0),
            steady_since: Duration::ZERO,
            is_checked: false,
        }
    }

    impl Clock {
        fn hear(&self, ReceivedStamp { stamp, .. }: ReceivedStamp, age: Duration) {
            self.take_in(Stamp { age, ..stamp }, Instant::now()..Instant::now());
        }
    }

    /// The time that an edit gives, and whether it may begin again.
    fn order_of(clock: &Clock, arrival: Arrival, now: u64) -> (u64, bool) {
        let mut retries = ConflictRetries { arrival, nth: 0, is_last: false };
        clock.hear(at(now), Duration::ZERO);
        (retries.order(clock, at(now)).since.issued().as_secs(), !retries.is_last)
    }

    #[tokio::test(start_paused = true)]
    async fn an_edit_begins_again_only_soon_after_its_last_byte() {
        let clock = Clock::default();
        clock.hear(at(100), Duration::ZERO);
        let arrival = clock.now().arrival();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(order_of(&clock, arrival, 102), (102, true));
        sleep(CLIENT_WAITS_FOR).await;
        assert_eq!(order_of(&clock, arrival, 110), (100, false));
    }

    #[tokio::test(start_paused = true)]
    async fn an_edit_passes_others_only_after_it_has_been_overtaken_twice_and_gives_up_in_the_end()
    {
        let clock = Clock::default();
        let mut retries =
            ConflictRetries { arrival: clock.now().arrival(), nth: 0, is_last: false };
        let mut leeways = vec![retries.order(&clock, at(100)).leeway.as_millis()];
        assert!(!retries.should_retry(&Ok(())));
        while retries.should_retry::<()>(&Err(CatalogError::Overtaken.into())) {
            leeways.push(retries.order(&clock, at(100)).leeway.as_millis());
        }
        assert_eq!(leeways, [0, 0, 100, 200, 400, 800, 1600, 3200]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_nodes_show_a_pause_that_the_ledger_and_a_coordinator_have_shared() {
        for (nodes, second) in
            [(Some(500), (101, true)), (Some(510), (100, false)), (None, (100, true))]
        {
            let clock = Clock::default();
            clock.hear(at(100), Duration::ZERO);
            clock.check_by_nodes(at(100), &dates([500; 3]));
            // A master may have been committed by now, and the request is read only after that.
            clock.hear(at(101), Duration::ZERO);
            let arrival = clock.now().arrival();
            assert_eq!(order_of(&clock, arrival, 101), (100, true));

            let heard =
                clock.check_by_nodes(at(101), &nodes.map_or(Poll::default(), |it| dates([it; 3])));
            let mut again = ConflictRetries { arrival, nth: 1, is_last: false };
            let order = again.order(&clock, heard);
            assert_eq!((order.since.issued().as_secs(), !again.is_last), second);
            assert_eq!(order.leeway, Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_leeway_outlasts_the_clients_wait() {
        let clock = Clock::default();
        let mut retries =
            ConflictRetries { arrival: clock.now().arrival(), nth: 7, is_last: false };
        sleep(Duration::from_secs(6)).await;
        assert_eq!(retries.order(&clock, at(100)).leeway, Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_read_after_a_pause_is_from_before_it_even_if_the_machines_clock_stood_still() {
        for by_own_clock in [60, 0] {
            let clock = Clock::default();
            clock.hear(at(100), Duration::ZERO);
            clock.now().ran = Some(Instant::now());
            sleep(Duration::from_secs(by_own_clock)).await;
            let first = clock.now().arrival();
            assert_eq!(order_of(&clock, first, 160), (100, false));
            let second = clock.now().arrival();
            assert_eq!(order_of(&clock, second, 160), (100, false));
            clock.now().ran = None;
            sleep(WAKING_TAKES).await;
            let later = clock.now().arrival();
            assert_eq!(order_of(&clock, later, 163), (163, true));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn so_is_a_connection_that_is_accepted_later_from_a_queue_that_has_not_been_empty() {
        let clock = Clock::default();
        clock.hear(at(100), Duration::ZERO);
        assert!(clock.before_pause_in(Instant::now()..Instant::now()).is_none());
        sleep(Duration::from_secs(1)).await;
        clock.hear(at(160), Duration::ZERO);
        let was_empty = Instant::now();
        sleep(Duration::from_secs(4)).await;
        let queued = clock.before_pause_in(was_empty..Instant::now()).unwrap();
        assert_eq!(order_of(&clock, queued, 164), (100, false));
        assert!(clock.before_pause_in(Instant::now()..Instant::now()).is_none());
    }

    /// Gives the time of its end.
    async fn pause(clock: &Clock, seconds: u64) -> Instant {
        clock.now().ran = Some(Instant::now());
        sleep(Duration::from_secs(seconds)).await;
        clock.now().ran = None;
        Instant::now()
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_is_queued_through_two_pauses_is_no_newer_than_the_first() {
        let clock = Clock::default();
        clock.hear(at(100), Duration::ZERO);
        let was_empty = pause(&clock, 60).await;
        sleep(Duration::from_secs(4)).await;
        clock.hear(at(164), Duration::ZERO);
        let between = Instant::now();
        pause(&clock, 3).await;
        for (was_empty, since) in [(was_empty, 0), (between, 164)] {
            let queued = clock.before_pause_in(was_empty..Instant::now()).unwrap();
            assert_eq!(order_of(&clock, queued, 167), (since, false));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_was_accepted_before_a_pause_has_not_been_queued_in_it() {
        let (clock, accepted) = (Clock::default(), Instant::now());
        sleep(TICK).await;
        clock.hear(at(100), Duration::ZERO);
        pause(&clock, 3).await;
        assert!(clock.before_pause_in(accepted..accepted).is_none());
        assert!(clock.before_pause_in(accepted..Instant::now()).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_moment_between_two_pauses_does_not_make_what_waited_any_newer() {
        let clock = Clock::default();
        clock.hear(at(100), Duration::ZERO);
        clock.now().ran = Some(Instant::now());
        sleep(Duration::from_secs(60)).await;
        clock.hear(at(160), Duration::ZERO);
        sleep(Duration::from_secs(4)).await;
        let arrival = clock.now().arrival();
        assert_eq!(order_of(&clock, arrival, 164), (100, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_had_heard_nothing_before_a_pause_takes_nothing_for_fresh() {
        let clock = Clock::default();
        clock.now().ran = Some(Instant::now());
        sleep(Duration::from_secs(60)).await;
        let arrival = clock.now().arrival();
        assert_eq!(order_of(&clock, arrival, 160), (0, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_is_not_taken_for_work() {
        for is_paused in [false, true] {
            let (clock, hour) = (Clock::default(), Duration::from_secs(3600));
            let mut retries =
                ConflictRetries { arrival: clock.now().arrival(), nth: 0, is_last: false };
            clock.now().ran = is_paused.then(Instant::now);
            sleep(hour).await;
            let worked_for = retries.order(&clock, at(3600)).worked_for;
            assert_eq!(worked_for, if is_paused { Duration::ZERO } else { hour });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn leaving_a_coordinator_that_has_lost_the_ledger_is_no_pause() {
        let clock = Clock::default();
        sleep(Duration::from_secs(10)).await;
        clock.hear(at(100), Duration::from_secs(10));
        let arrival = clock.now().arrival();
        assert_eq!(order_of(&clock, arrival, 110), (110, true));
    }

    fn hear_ms(clock: &Clock, ledger_ms: u64) -> ReceivedStamp {
        clock.take_in(stamp(ledger_ms, 0), Instant::now()..Instant::now())
    }

    /// Its ledger's time is 100 s, and its nodes' date 500 s.
    fn checked_clock() -> Clock {
        let clock = Clock::default();
        clock.check_by_nodes(hear_ms(&clock, 100_000), &dates([500; 3]));
        clock
    }

    #[tokio::test(start_paused = true)]
    async fn no_leeway_reaches_across_a_pause_that_two_gateways_have_shared_with_the_ledger() {
        let edit = DropHolds(ContentId([7; 32]), None);
        let begin = |clock: &Clock, nth, ledger_ms, nodes| {
            let mut heard = hear_ms(clock, ledger_ms);
            let mut retries =
                ConflictRetries { arrival: clock.now().arrival(), nth, is_last: false };
            if retries.needs_check(clock, &edit) {
                // The check that runs every second may be the first to find the pause.
                clock.check_by_nodes(heard, &dates([nodes; 3]));
                heard = clock.check_by_nodes(heard, &dates([nodes; 3]));
            }
            retries.order(clock, heard)
        };
        for (nth, paused_for, is_passed) in [(0, 60, false), (1, 60, false), (1, 0, true)] {
            let gateways = [checked_clock(), checked_clock()];
            sleep(Duration::from_millis(500)).await;
            let held_up = begin(&gateways[0], 2, 100_500, 500);
            assert_eq!(held_up.leeway, Duration::from_millis(100));
            // Only the nodes' dates show for how long the machine stands still.
            sleep(Duration::from_millis(50)).await;
            let later = begin(&gateways[1], nth, 100_550, 500 + paused_for);
            assert_eq!(later.steady_since.is_some_and(|it| it < held_up.since.issued()), is_passed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_stall_a_coordinators_date_is_a_pause_unless_the_nodes_outvote_it() {
        for (nodes, is_awake) in [(Some(500), true), (Some(505), false), (None, false)] {
            let clock = checked_clock();
            let later = Stamp { resumed: Duration::from_secs(100), ..stamp(100_001, 5000) };
            let heard = clock.take_in(later, Instant::now()..Instant::now());
            clock.check_by_nodes(heard, &nodes.map_or(Poll::default(), |it| dates([it; 3])));
            let arrival = clock.now().arrival();
            assert_eq!(clock.is_client_waiting(arrival), is_awake);
            assert_eq!(arrival.heard.unwrap().issued(), Duration::from_secs(100));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stamp_is_used_again_only_while_it_is_recent_and_nodes_answer() {
        let (clock, unchecked) = (checked_clock(), Clock::default());
        hear_ms(&unchecked, 100_000);
        assert!(unchecked.reissue_stamp().is_none());
        let [first, second] = [(); 2].map(|()| clock.reissue_stamp().unwrap().stamp.key);
        assert!(first != second && first.issued() == Duration::from_secs(100));
        sleep(HEARD_WITHIN).await;
        assert!(clock.reissue_stamp().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_check_that_compared_nothing_rules_out_no_pause() {
        let clock = Clock::default();
        for (ledger_ms, answer, passes) in
            [(100, true, false), (200, false, false), (300, true, true)]
        {
            let poll = if answer { dates([500; 3]) } else { Poll::default() };
            let heard = clock.check_by_nodes(hear_ms(&clock, ledger_ms), &poll);
            let arrival = clock.now().arrival();
            assert_eq!(clock.has_ruled_out_pause(arrival, heard), passes);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_have_long_been_silent_hide_no_pause() {
        for (paused_for, since) in [(60, 100), (0, 120)] {
            let clock = checked_clock();
            sleep(Duration::from_secs(20)).await;
            let heard = hear_ms(&clock, 120_000);
            let mut retries =
                ConflictRetries { arrival: clock.now().arrival(), nth: 0, is_last: false };
            assert_eq!(retries.order(&clock, heard).since.issued().as_secs(), 100);
            assert!(retries.should_retry::<()>(&Err(CatalogError::Overtaken.into())));
            assert!(retries.needs_check(&clock, &DropHolds(ContentId([7; 32]), None)));
            let heard = clock.check_by_nodes(heard, &dates([520 + paused_for; 3]));
            assert_eq!(retries.order(&clock, heard).since.issued().as_secs(), since);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_dates_of_the_nodes_say_nothing_of_the_time_before_them() {
        let clock = Clock::default();
        hear_ms(&clock, 100_000);
        let heard = clock.check_by_nodes(hear_ms(&clock, 100_250), &dates([560; 3]));
        assert_eq!(heard.steady_since, Duration::from_millis(100_250));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_request_passes_its_clients_last_edit_only_if_every_clock_has_run() {
        for (ledger, nodes, since) in [(110, 510, 101), (101, 510, 100), (110, 570, 100)] {
            let clock = checked_clock();
            let mut slow =
                ConflictRetries { arrival: clock.now().arrival(), nth: 0, is_last: false };
            sleep(Duration::from_secs(10)).await;
            let heard = clock.check_by_nodes(hear_ms(&clock, ledger * 1000), &dates([nodes; 3]));
            let order = slow.order(&clock, heard);
            assert_eq!((order.since.issued().as_secs(), order.leeway), (since, Duration::ZERO));
        }
    }
}
