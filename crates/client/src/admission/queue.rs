//! The transfers of one kind: those at the door, and the work of those that have been admitted.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, btree_map::Entry},
    time::Duration,
};

use protocol::Bottleneck;
use tokio::{sync::oneshot, time::Instant};

use super::{
    Delays, FIXED_COST, Token,
    door::{Door, Verdict, longest_retry_after},
    guests::{LongGuests, Pass},
    limit::{Limit, Round, TARGET},
    turns::{Place, Rotation, Turn, Turns},
};

/// A transfer whose work is on its way counts as backlog until that has come, or for this long.
/// Otherwise a busy gateway, on which bodies are slow to arrive, would let ever more in.
const ARRIVAL: Duration = Duration::from_secs(2);

/// A transfer that is at the door for longer has been held there.
const WAITED: Duration = Duration::from_millis(10);

/// For how long a refusal shows in `status`, and saturation or a client that has given up counts.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// The eldest transfer goes first once it has waited this long. No SDK's default timeout is shorter.
const OVERDUE: Duration = Duration::from_secs(20);

/// Clients count as timing out for this long after one has, which spans two usual timeouts.
const TIMEOUT_REMEMBERED_FOR: Duration = Duration::from_secs(150);

/// They rise with time.
pub type Id = u64;

/// A transfer at the door.
pub struct Knock {
    pub came: Instant,
    pub is_short: bool,
    pub answer: oneshot::Sender<Result<Pass, Refusal>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Refusal {
    pub bottleneck: Bottleneck,
    pub retry_after: u64,
}

#[derive(Default)]
pub struct Queue {
    pub limit: Limit,
    /// The cost of the work that is under way.
    load: usize,
    tokens: BTreeMap<Token, Share>,
    backlogs: Backlogs,
    /// The part of those that is new transfers' first work.
    new_backlogs: Backlogs,
    long_guests: LongGuests,
    rotation: Rotation<Token>,
    /// The last turn went to the eldest transfer, out of order.
    has_served_eldest: bool,
    /// When a transfer that had begun last gave up, and how long it had waited.
    gave_up: Option<(Instant, Duration)>,
    /// At the door, or for their turn.
    waiting: usize,
    arriving: BTreeMap<Id, (Token, Instant)>,
    /// When those that were refused are due back.
    refused: BinaryHeap<Reverse<Instant>>,
    last_refusal: Option<(Instant, Bottleneck)>,
    lost_a_client: Option<Instant>,
    congested: Option<Instant>,
    /// How many pieces of work are waiting for the gateway's memory, and for the ledger.
    pub awaiting_memory: usize,
    pub awaiting_ledger: usize,
    last_id: Id,
    /// The round: the last ID before it, when it began, and what has ended in it.
    round_after: Id,
    round_began: Option<Instant>,
    samples: Vec<Sample>,
    was_limited: bool,
    slowest: Option<Bottleneck>,
}

/// What one piece of work has met.
struct Sample {
    load: usize,
    delays: Delays,
    /// Its cost, unless it was given up.
    finished: Option<usize>,
}

/// What one token has.
#[derive(Default)]
struct Share {
    load: usize,
    turns: Turns,
    door: BTreeMap<Id, Knock>,
}

/// The cost of each token's turns and arrivals, if it has any.
#[derive(Default)]
struct Backlogs(BTreeMap<Token, usize>);

impl Backlogs {
    fn add(&mut self, token: Token, cost: usize) {
        *self.0.entry(token).or_default() += cost;
    }

    fn remove(&mut self, token: Token, cost: usize) {
        let left = self.0.remove(&token).expect("it was added") - cost;
        self.0.extend((left > 0).then_some((token, left)));
    }

    /// What would be served before more work of this token. It stops counting past `enough`, since
    /// thousands of tokens may be asking.
    fn before(&self, token: Token, enough: usize) -> usize {
        let (own, mut sum) = (self.0.get(&token).map_or(0, |&it| it) + FIXED_COST, 0);
        for &other in self.0.values() {
            sum += other.min(own);
            if sum > enough {
                break;
            }
        }
        sum
    }
}

/// When work got its turn, and the load with it.
#[derive(Clone, Copy)]
pub struct Started {
    id: Id,
    /// Whose load it counts as.
    pub payer: Token,
    cost: usize,
    load: usize,
    pub at: Instant,
}

impl Queue {
    pub fn next_id(&mut self) -> Id {
        self.last_id += 1;
        self.last_id
    }

    /// Puts a new transfer at the door, which may answer at once.
    pub fn knock(&mut self, token: Token, id: Id, knock: Knock) {
        let door = &mut self.tokens.entry(token).or_default().door;
        let ahead = door.len();
        door.insert(id, knock);
        self.waiting += 1;
        self.expire();
        self.judge(token, id, ahead);
    }

    /// Refuses a transfer that would be refused in any case, before anything is spent on it.
    pub fn screen(&mut self, token: Token) -> Result<(), Refusal> {
        self.expire();
        let ahead = self.tokens.get(&token).map_or(0, |share| share.door.len());
        match self.door(token, ahead, Duration::ZERO, true).verdict() {
            Verdict::Refuse => Err(self.refuse()),
            _ => Ok(()),
        }
    }

    /// For a transfer that has waited a while, since the mere passing of time may decide.
    pub fn reconsider(&mut self, token: Token) {
        self.expire();
        self.answer_door_for(token);
    }

    /// The transfer has left the door, or has brought its first work.
    pub fn leave(&mut self, token: Token, id: Id) {
        let left = self.tokens.get_mut(&token).and_then(|share| share.door.remove(&id));
        self.waiting -= usize::from(left.is_some());
        if self.arriving.remove(&id).is_some() {
            self.remove_backlog(token, FIXED_COST, true);
        }
        self.answer_door_for(token);
    }

    /// An admitted transfer's work is on its way.
    pub fn expect(&mut self, token: Token, id: Id) {
        if let Entry::Vacant(arrival) = self.arriving.entry(id) {
            arrival.insert((token, Instant::now() + ARRIVAL));
            self.add_backlog(token, FIXED_COST, true);
        }
    }

    /// Work that has no turn yet is waiting for memory.
    pub fn begin_wait_for_memory(&mut self, token: Token) {
        self.awaiting_memory += 1;
        self.add_backlog(token, FIXED_COST, false);
    }

    pub fn end_wait_for_memory(&mut self, token: Token) {
        self.awaiting_memory -= 1;
        self.remove_backlog(token, FIXED_COST, false);
    }

    pub fn note_lost_client(&mut self) {
        self.lost_a_client = Some(Instant::now());
    }

    /// A transfer that had begun has stopped waiting for its turn. That sheds load as a refusal does.
    pub fn note_giving_up(&mut self, waited: Duration) {
        self.gave_up = Some((Instant::now(), waited));
        if self.is_congested() {
            self.last_refusal = Some((Instant::now(), self.bottleneck()));
        }
    }

    /// Only if nothing else is waiting.
    pub fn try_start(&mut self, token: Token, cost: usize) -> Option<Started> {
        // Work waits only while the limit is reached.
        let has_room = self.load < self.limit.size;
        self.was_limited |= !has_room;
        has_room.then(|| self.start(token, cost))
    }

    pub fn wait_for_turn(&mut self, token: Token, place: Place, turn: Turn) {
        self.add_backlog(token, turn.cost, turn.is_first);
        self.tokens.entry(token).or_default().turns.insert(place, turn);
        self.waiting += 1;
    }

    /// Says whether it was still waiting.
    pub fn stop_waiting(&mut self, token: Token, place: Place) -> bool {
        self.remove_turn(token, place).inspect(|_| self.answer_door_for(token)).is_some()
    }

    /// Gives back the room of work that had started.
    pub fn release(&mut self, token: Token, cost: usize) {
        self.load -= cost;
        self.tokens.get_mut(&token).expect("it has a load").load -= cost;
        self.advance();
        if self.tokens.is_empty() && self.arriving.is_empty() {
            self.limit = self.limit.idle();
        }
    }

    /// Takes in what a piece of work has met. See [`Limit::after`] for `share`.
    pub fn note(&mut self, started: Started, delays: Delays, is_done: bool, share: usize) {
        let load = started.load.max(self.load_with_arrivals());
        self.samples.push(Sample { load, delays, finished: is_done.then_some(started.cost) });
        if started.id <= self.round_after {
            return;
        }
        let samples = std::mem::take(&mut self.samples);
        let round = Round {
            delay: median(samples.iter().map(|it| it.delays.total())),
            load: median(samples.iter().map(|it| it.load)),
            held_up: median(samples.iter().map(|it| it.delays.held_up())),
            finished: samples.iter().filter_map(|it| it.finished).sum(),
            lasted: self.round_began.replace(Instant::now()).unwrap_or(started.at).elapsed(),
            was_abandoned: samples.iter().filter(|it| it.finished.is_none()).count()
                > 1 + samples.len() / 8,
            last_delay: delays.total(),
            was_limited: self.was_limited,
        };
        self.limit = self.limit.after(round, share);
        self.congested = self.limit.is_congested().then(Instant::now).or(self.congested);
        self.slowest = Delays::longest(samples.iter().map(|it| &it.delays));
        self.round_after = self.last_id;
        self.advance();
        self.was_limited = self.waiting > 0;
    }

    /// Why it has lately refused transfers, if it has.
    pub fn shedding(&self) -> Option<Bottleneck> {
        self.last_refusal.filter(|(at, _)| at.elapsed() < REMEMBERED_FOR).map(|(_, why)| why)
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        let backlogs = self.backlogs.0.len() + self.new_backlogs.0.len();
        self.tokens.is_empty() && backlogs + self.load + self.waiting == 0
    }

    fn load_with_arrivals(&self) -> usize {
        self.load + self.arriving.len() * FIXED_COST
    }

    fn start(&mut self, token: Token, cost: usize) -> Started {
        self.tokens.entry(token).or_default().load += cost;
        self.load += cost;
        let load = self.load_with_arrivals();
        Started { id: self.next_id(), payer: token, cost, load, at: Instant::now() }
    }

    fn add_backlog(&mut self, token: Token, cost: usize, is_new: bool) {
        self.backlogs.add(token, cost);
        if is_new {
            self.new_backlogs.add(token, cost);
        }
    }

    fn remove_backlog(&mut self, token: Token, cost: usize, is_new: bool) {
        self.backlogs.remove(token, cost);
        if is_new {
            self.new_backlogs.remove(token, cost);
        }
    }

    fn remove_turn(&mut self, token: Token, place: Place) -> Option<Turn> {
        let turn = self.tokens.get_mut(&token)?.turns.remove(place)?;
        self.remove_backlog(token, turn.cost, turn.is_first);
        self.waiting -= 1;
        Some(turn)
    }

    /// Of the token that has least under way. Equals go in a fixed order, which a retry can't upset.
    fn next_in_rotation(&mut self) -> Option<(Token, Place)> {
        let patience = self.patience();
        let waiting = self.tokens.iter().filter(|(_, share)| !share.turns.is_empty());
        let least = waiting.clone().map(|(_, share)| share.load).min()?;
        let equals = waiting.filter(|(_, share)| share.load == least).map(|(&token, _)| token);
        let token = self.rotation.advance(equals, patience)?;
        Some((token, self.tokens.get_mut(&token)?.turns.advance(patience)?))
    }

    /// If clients are timing out, how long they will wait with time to spare.
    fn patience(&self) -> Option<Duration> {
        let timeout = self.gave_up.filter(|(at, _)| at.elapsed() < TIMEOUT_REMEMBERED_FOR);
        timeout.map(|(_, waited)| OVERDUE.min(waited / 3))
    }

    /// Equal shares can be too small for anybody to finish. So the eldest transfer gets what it needs
    /// to keep its client, up to every other turn.
    fn overdue_eldest(&self) -> Option<(Token, Place)> {
        let patience = self.patience().filter(|_| !self.has_served_eldest)?;
        let eldest =
            self.tokens.iter().filter_map(|(&token, it)| Some((it.turns.eldest()?, token)));
        let (place, token) = eldest.min()?;
        self.tokens[&token].turns.has_eldest_waited(patience).then_some((token, place))
    }

    /// Starts what there is room for, and then lets more in.
    fn advance(&mut self) {
        while self.load < self.limit.size {
            let eldest = self.overdue_eldest();
            let Some((token, place)) = eldest.or_else(|| self.next_in_rotation()) else { break };
            self.has_served_eldest = eldest.is_some();
            let turn = self.remove_turn(token, place).expect("it is waiting");
            // A turn out of order costs the token's other transfers nothing.
            let payer = token.filter(|_| eldest.is_none());
            // Whoever stops waiting takes the same lock first, and so finds this.
            turn.start.send(self.start(payer, turn.cost)).ok();
        }
        let firsts =
            self.tokens.iter().filter_map(|(&token, it)| Some((*it.door.keys().next()?, token)));
        for (_, token) in BTreeMap::from_iter(firsts) {
            self.answer_door_for(token);
        }
        self.tokens.retain(|_, share| !share.is_empty());
    }

    fn forget_those_due_back(&mut self) {
        let now = Instant::now();
        while self.refused.peek().is_some_and(|&Reverse(due)| due <= now) {
            self.refused.pop();
        }
    }

    fn expire(&mut self) {
        self.forget_those_due_back();
        let now = Instant::now();
        while let Some(first) = self.arriving.first_entry().filter(|it| it.get().1 <= now) {
            let (token, _) = first.remove();
            self.remove_backlog(token, FIXED_COST, true);
        }
    }

    fn answer_door_for(&mut self, token: Token) {
        let first = |queue: &Queue| queue.tokens.get(&token)?.door.keys().next().copied();
        while first(self).is_some_and(|id| self.judge(token, id, 0)) {}
        if self.tokens.get(&token).is_some_and(Share::is_empty) {
            self.tokens.remove(&token);
        }
    }

    fn door(&self, token: Token, ahead: usize, waited: Duration, is_short: bool) -> Door {
        // At the least limit, work may take twice the target.
        let lateness = self.limit.delay.div_duration_f64(self.limit.allowed()).max(1.0);
        Door {
            backlog: self.in_targets(self.backlogs.before(token, self.limit.throughput())),
            ahead: self.in_targets(ahead * FIXED_COST),
            waited,
            clients: self.clients(),
            is_saturated: self.is_congested() || self.awaiting_memory > 0,
            has_lost_a_client: is_recent(self.lost_a_client),
            has_backlog: self.backlogs.0.contains_key(&token),
            is_short,
            rotation: self.in_targets(self.backlogs.0.len() * FIXED_COST) * lateness,
            rotation_of_new: self.in_targets(self.new_backlogs.0.len() * FIXED_COST),
            has_long_guest: !is_short && self.long_guests.is_any_busy(),
        }
    }

    fn in_targets(&self, cost: usize) -> f64 {
        cost as f64 / self.limit.throughput() as f64
    }

    /// A lull in a flood must not let all of it in.
    fn is_congested(&self) -> bool {
        self.limit.is_congested() || is_recent(self.congested) && !self.refused.is_empty()
    }

    /// Says whether the transfer, which is at the door, has had its answer.
    fn judge(&mut self, token: Token, id: Id, ahead: usize) -> bool {
        let Knock { came, is_short, .. } = self.tokens[&token].door[&id];
        let waited = came.elapsed();
        let verdict = self.door(token, ahead, waited, is_short).verdict();
        let (pass, is_guest) = (Pass::new(), verdict == Verdict::AdmitAsGuest);
        if is_guest && !is_short {
            self.long_guests.add(&pass);
        }
        self.was_limited |= verdict != Verdict::Admit;
        let answer = match verdict {
            Verdict::Wait => return false,
            Verdict::Admit | Verdict::AdmitAsGuest => Ok(pass),
            Verdict::Refuse => Err(self.refuse()),
        };
        // Or all who were at the door would come in for one free place.
        if answer.is_ok() && (is_guest || waited > WAITED || self.is_congested()) {
            self.expect(token, id);
        }
        let share = self.tokens.get_mut(&token).expect("it is at the door");
        self.waiting -= 1;
        share.door.remove(&id).expect("it is at the door").answer.send(answer).ok();
        true
    }

    fn clients(&self) -> usize {
        self.waiting + self.awaiting_memory + self.refused.len()
    }

    fn refuse(&mut self) -> Refusal {
        self.refuse_for(self.bottleneck())
    }

    fn bottleneck(&self) -> Bottleneck {
        match self.slowest {
            Some(slowest) if is_recent(self.congested) => slowest,
            // Nothing is ending, so what counts is where the work is stuck.
            _ if self.awaiting_ledger > 0 => Bottleneck::Ledger,
            _ if self.awaiting_memory > 0 => Bottleneck::GatewayMemory,
            _ => Bottleneck::Nodes,
        }
    }

    pub fn refuse_for(&mut self, bottleneck: Bottleneck) -> Refusal {
        self.forget_those_due_back();
        let seconds_of_work = TARGET.as_secs_f64() * self.in_targets(self.clients() * FIXED_COST);
        let (now, retry_after) =
            (Instant::now(), rand::random_range(1..=longest_retry_after(seconds_of_work)));
        self.refused.push(Reverse(now + Duration::from_secs(retry_after)));
        self.last_refusal = Some((now, bottleneck));
        Refusal { bottleneck, retry_after }
    }
}

impl Share {
    fn is_empty(&self) -> bool {
        self.load == 0 && self.turns.is_empty() && self.door.is_empty()
    }
}

fn is_recent(at: Option<Instant>) -> bool {
    at.is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
}

fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable(middle).1
}
