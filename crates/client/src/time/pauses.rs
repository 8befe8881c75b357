//! Following the ledger's time, and noticing that this process has stood still (rule 9).

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::StreamExt;
use parking_lot::Mutex;
use protocol::{
    Cause, IdempotencyKey, NodeId,
    catalog::{GetStamp, Stamp},
};
use telemetry::Arrival;
use tokio::time::{Instant, sleep, timeout};

use super::{
    ledger_clock::{LedgerClock, STOOD_STILL_AFTER},
    node_clock::{CHECK_EVERY, NodeClock},
    pause_vote::{Poll, Verdict},
};
use crate::{CLIENT_WAITS_FOR, Client, Error, OLDEST, PAUSE, Result, lanes::Lane};

/// How often a gateway asks for the ledger's time, and looks whether it has stood still.
pub const TICK: Duration = Duration::from_millis(250);

/// What is read for this long after a pause may have lain in a socket all through it.
pub const WAKING_TAKES: Duration = Duration::from_secs(3);

/// The ledger's time, as this process has heard it.
#[derive(Default)]
pub struct Clock(Mutex<State>);

#[derive(Default)]
pub struct State {
    /// With when that was the ledger's time.
    heard: Option<(IdempotencyKey, Instant)>,
    /// The last that came.
    stamp: Option<ReceivedStamp>,
    ledger: LedgerClock,
    pub nodes: NodeClock,
    /// When a coordinator's date suggested a pause. Nothing counts as heard until the nodes have voted.
    doubted: Option<Instant>,
    /// When the process last ran, if anything keeps watch.
    pub ran: Option<Instant>,
    /// The end of its last pause, and what it had heard before that.
    woke: Option<Arrival>,
    /// That pause began no earlier.
    stopped: Option<Instant>,
    /// The end of the last pause that was over before it had heard that.
    woke_before: Option<Instant>,
    /// The nodes have just shown that this machine's steady clock has stood still.
    has_lost_time: bool,
}

impl State {
    /// One that ran only briefly between two pauses may have read nothing since before the first.
    fn wake(&mut self, stopped: Instant, last_ran: Instant) {
        if self.waking(last_ran).is_none() {
            (self.stopped, self.woke_before) = (Some(stopped), self.woke.map(|woke| woke.at));
        }
        self.woke = Some(Arrival { at: Instant::now(), heard: self.heard_by(last_ran) });
    }

    /// Whatever runs first after a pause has to notice it.
    fn look_for_pause(&mut self) {
        if let Some(ran) = self.ran.filter(|ran| ran.elapsed() > STOOD_STILL_AFTER) {
            self.ran = Some(Instant::now());
            self.wake(ran, ran);
        }
    }

    pub fn arrival(&self) -> Arrival {
        Arrival { at: Instant::now(), heard: self.heard_by(Instant::now()) }
    }

    fn waking(&self, then: Instant) -> Option<Arrival> {
        self.woke.filter(|woke| then < woke.at + WAKING_TAKES)
    }

    fn heard_by(&self, then: Instant) -> Option<IdempotencyKey> {
        self.waking(then).map_or(Some(self.heard.map_or(OLDEST, |(key, _)| key)), |woke| woke.heard)
    }
}

#[derive(Clone, Copy)]
pub struct ReceivedStamp {
    pub stamp: Stamp,
    pub steady_since: Duration,
    /// By the [nodes' dates](super::node_clock).
    pub is_checked: bool,
}

impl ReceivedStamp {
    /// For an edit that goes on though no node answers: it may be what brings them back.
    pub fn without_check(self) -> ReceivedStamp {
        let steady_since = if self.is_checked { self.steady_since } else { Duration::MAX };
        ReceivedStamp { is_checked: true, steady_since, ..self }
    }
}

impl Clock {
    pub fn now(&self) -> parking_lot::MutexGuard<'_, State> {
        let mut state = self.0.lock();
        state.look_for_pause();
        state
    }

    /// How old the last that it has heard of the ledger is, if it keeps asking and wasn't just paused.
    pub fn unheard_for(&self) -> Option<Duration> {
        let state = self.now();
        let is_watching = state.ran.is_some() && state.waking(Instant::now()).is_none();
        state.heard.filter(|_| is_watching).map(|(_, at)| at.elapsed())
    }

    pub fn who_can_vote(&self) -> BTreeSet<NodeId> {
        self.now().nodes.voters.who_can_vote()
    }

    /// Looks for a pause in dates that were asked for after this stamp came.
    pub fn check_by_nodes(&self, heard: ReceivedStamp, poll: &Poll) -> ReceivedStamp {
        let mut state = self.now();
        let (verdict, stopped) = state.nodes.check(heard.stamp.key, poll);
        if state.doubted.take_if(|at| *at <= poll.began).is_some()
            && let Some((_, at)) = state.heard.filter(|_| verdict != Verdict::Steady)
        {
            state.wake(at, Instant::now());
        }
        if verdict == Verdict::TooFew {
            return heard;
        }
        if verdict == Verdict::Paused {
            state.wake(stopped, Instant::now());
            state.has_lost_time = true;
            // It may have missed a stall too.
            state.ledger.forget();
            return ReceivedStamp {
                is_checked: true,
                steady_since: heard.stamp.key.issued(),
                ..heard
            };
        }
        let steady_since = heard.steady_since.max(state.nodes.compared_since());
        ReceivedStamp { is_checked: true, steady_since, ..heard }
    }

    pub fn take_in(&self, stamp: Stamp, call: Range<Instant>) -> ReceivedStamp {
        let (mut state, now, asked) = (self.now(), Instant::now(), call.start);
        let comparison = state.ledger.compare(&stamp, call);
        if comparison.is_by_date && state.nodes.is_known() {
            state.doubted = Some(now);
        } else if let Some((_, at)) = state.heard.filter(|_| comparison.was_paused) {
            state.wake(at, now);
        }
        if state.doubted.is_none() {
            state.heard = Some((stamp.key, asked.checked_sub(stamp.age).unwrap_or(asked)));
        }
        *state.stamp.insert(ReceivedStamp {
            stamp,
            steady_since: comparison.steady_since,
            is_checked: false,
        })
    }

    /// The last stamp, with a key of its own. While nodes answer, an unchecked edit goes by the last
    /// stamp that they have checked, so a newer one would tell the ledger nothing.
    pub fn reissue_stamp(&self) -> Option<ReceivedStamp> {
        let state = self.now();
        let (heard, (key, at)) = state.stamp.zip(state.heard)?;
        let stamp = Stamp { key: key.reissue(key.issued()), ..heard.stamp };
        (state.nodes.is_known() && at.elapsed() < 2 * TICK)
            .then_some(ReceivedStamp { stamp, ..heard })
    }

    pub fn before_pause_in(&self, queued: Range<Instant>) -> Option<Arrival> {
        let state = self.now();
        if state.woke_before.is_some_and(|woke| queued.start < woke + WAKING_TAKES) {
            return Some(Arrival { at: queued.start, heard: Some(OLDEST) });
        }
        let woke = state.waking(queued.start).filter(|_| state.stopped <= Some(queued.end))?;
        Some(Arrival { at: queued.start, heard: woke.heard })
    }

    /// Whether the nodes have ruled out a pause between that arrival and this stamp.
    pub fn has_ruled_out_pause(&self, arrival: Arrival, heard: ReceivedStamp) -> bool {
        let nodes = &self.now().nodes;
        heard.is_checked
            && nodes.compared_since() < heard.stamp.key.issued()
            && nodes.limit(arrival.at, true).is_none()
    }

    pub fn is_client_waiting(&self, arrival: Arrival) -> bool {
        self.has_run_for(arrival).is_some_and(|it| it < CLIENT_WAITS_FOR)
    }

    /// `None` if the process may have stood still since those bytes were sent.
    pub fn has_run_for(&self, arrival: Arrival) -> Option<Duration> {
        let is_awake = self.now().waking(arrival.at).is_none();
        is_awake.then(|| arrival.at.elapsed())
    }
}

impl Client {
    /// A gateway has to run this, for [`Client::arrival`].
    pub async fn keep_time(&self) {
        let watch = async {
            loop {
                self.clock.now().ran = Some(Instant::now());
                sleep(TICK).await;
            }
        };
        let ask = async {
            loop {
                sleep(if self.stamp(Lane::Upkeep, false).await.is_ok() { TICK } else { PAUSE })
                    .await;
            }
        };
        let check = async {
            loop {
                let stamp = self.clock.now().stamp;
                let next = sleep(if stamp.is_some() { CHECK_EVERY } else { TICK });
                if let Some(heard) = stamp {
                    self.poll_nodes(heard, CHECK_EVERY).await;
                }
                self.clock.now().nodes.forget_old_edits();
                next.await;
            }
        };
        tokio::join!(watch, ask, check);
    }

    /// For bytes that have just been read from a client.
    pub fn arrival(&self) -> Arrival {
        self.clock.now().arrival()
    }

    /// The ledger's clock is no further on, since it never runs fast.
    pub fn latest_ledger_time(&self) -> Option<Duration> {
        self.clock.now().heard.map(|(key, at)| key.issued() + at.elapsed())
    }

    /// Fails while a new edit would be taken for one that has waited through a pause.
    pub fn check_awake(&self) -> Result<()> {
        let why = "this gateway has just been paused, and can't yet tell new requests from old";
        self.is_recent(self.arrival()).then_some(()).ok_or(Error::unavailable(Cause::Other, why))
    }

    /// For bytes that may have lain in a queue for that time, if the process has stood still in it or just before.
    pub fn before_pause_in(&self, queued: Range<Instant>) -> Option<Arrival> {
        self.clock.before_pause_in(queued)
    }

    /// Whether the client who sent those can be taken to be waiting still.
    pub fn is_recent(&self, arrival: Arrival) -> bool {
        self.clock.is_client_waiting(arrival)
    }

    #[crate::boxed]
    pub(crate) async fn stamp(&self, lane: Lane, is_exact: bool) -> Result<ReceivedStamp> {
        let asked = Instant::now();
        let stamp = self.coordinators.call(lane, &GetStamp { is_exact }).await?;
        Ok(self.take_in(stamp, asked).await)
    }

    pub(crate) async fn take_in(&self, stamp: Stamp, asked: Instant) -> ReceivedStamp {
        let heard = self.clock.take_in(stamp, asked..Instant::now());
        let is_in_doubt = self.clock.now().doubted.is_some();
        if is_in_doubt { self.check_by_nodes(heard).await } else { heard }
    }

    pub(crate) async fn check_by_nodes(&self, heard: ReceivedStamp) -> ReceivedStamp {
        self.poll_nodes(heard, Duration::ZERO).await
    }

    /// After the verdict it lingers for the slower nodes, so that they can vote when others stop.
    #[crate::boxed]
    async fn poll_nodes(&self, heard: ReceivedStamp, linger: Duration) -> ReceivedStamp {
        let Some((mut poll, mut answers)) = self.ask_nodes_for_date() else {
            return self.clock.check_by_nodes(heard, &Poll::default());
        };
        while let Some(reading) = answers.next().await {
            poll.readings.push(reading);
            if self.clock.now().nodes.is_decided(&poll) {
                break;
            }
        }
        let heard = self.clock.check_by_nodes(heard, &poll);
        let has_lost_time = std::mem::take(&mut self.clock.now().has_lost_time);
        self.wall_clocks.lock().note_poll(&poll, has_lost_time);
        if !linger.is_zero() {
            let rest = async {
                while let Some(reading) = answers.next().await {
                    self.clock.now().nodes.voters.note(&reading);
                }
            };
            timeout(linger, rest).await.ok();
        }
        heard
    }
}
