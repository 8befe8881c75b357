//! Going round peers that answer, but far more slowly than the rest. `journal/slow-helpers.md` has why.
//!
//! A holder that is behind asks the survivors that keep it waiting whom they wait for. It plans without
//! those helpers, as if they were dead. A survivor that is late and waits for nobody is slow itself,
//! and gets no work that another can do.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use protocol::{
    NodeId, RpcError,
    to_survivor::{GetLatePeers, LatePeer},
};
use rand::seq::IteratorRandom;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::heal::{
    availability::AvailabilityMap,
    pass::Pass,
    speeds::{Delay, Job, SLOW_AFTER, TIMES_THE_USUAL, least_wait},
};

/// A survivor that takes longer to say whom it waits for is no judge of others.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// On full processors every peer seems late, and going round one only adds work. So it takes a far longer wait.
const PATIENCE_WHEN_STARVED: Duration = Duration::from_secs(20);

/// When a whole fleet is behind, more calls than this would take its clients' processors.
const ASKED_A_LOOK: usize = 3;

#[derive(Clone, Copy, PartialEq)]
struct Call {
    survivor: NodeId,
    job: Job,
    began: Instant,
    /// How long its bytes take at the repair rate.
    at_rate: Duration,
}

/// With the shards that have failed they have at most f, since the bound has no time to read for more.
#[derive(Clone, PartialEq)]
pub struct Avoided {
    /// Their slivers are done without, if others will do.
    pub helpers: BTreeSet<NodeId>,
    /// Every slow helper is one too, since it may be short of processors.
    pub survivors: BTreeSet<NodeId>,
}

impl Avoided {
    fn now(pass: &Pass, availability: &AvailabilityMap) -> Avoided {
        let (healing, mut survivors) = (&pass.node.healing, BTreeSet::new());
        let mut add = |delay| {
            healing
                .speeds
                .add_slowest(delay, &mut survivors, |it| pass.can_do_without(availability, it));
            survivors.clone()
        };
        Avoided { helpers: add(Delay::Helper), survivors: add(Delay::Survivor) }
    }
}

/// One pass's calls to survivors.
pub struct Bypass<'a> {
    pass: &'a Pass<'a>,
    availability: &'a AvailabilityMap,
    calls: Mutex<Vec<Call>>,
    /// If the pass calls on these all the same, it can't do without them.
    at_first: Avoided,
    avoided: watch::Sender<Avoided>,
}

impl<'a> Bypass<'a> {
    pub fn new(pass: &'a Pass<'a>, availability: &'a AvailabilityMap) -> Self {
        let at_first = Avoided::now(pass, availability);
        let avoided = watch::Sender::new(at_first.clone());
        Bypass { pass, availability, calls: Mutex::default(), at_first, avoided }
    }

    pub fn avoided(&self) -> Avoided {
        self.avoided.borrow().clone()
    }

    /// Whether a call is left to the next pass, since one of its nodes has proved slow in this one.
    pub fn puts_off(&self, survivor: NodeId, helpers: &BTreeSet<NodeId>) -> bool {
        let (now, at_first) = (self.avoided.borrow(), &self.at_first);
        let is_put_off = now.survivors.contains(&survivor)
            && !at_first.survivors.contains(&survivor)
            || now.helpers.difference(&at_first.helpers).any(|it| helpers.contains(it));
        if is_put_off {
            self.pass.record(|it| it.put_off = true);
        }
        is_put_off
    }

    /// Waits for a call that is to bring these bytes, unless it is put off.
    pub async fn call<T>(
        &self,
        (survivor, job): (NodeId, Job),
        helpers: &BTreeSet<NodeId>,
        bytes: usize,
        answer: impl Future<Output = Result<T, RpcError>>,
    ) -> Option<Result<T, RpcError>> {
        let (node, mut avoided) = (self.pass.node, self.avoided.subscribe());
        let call =
            Call { survivor, job, began: Instant::now(), at_rate: node.receiving.time_for(bytes) };
        self.calls.lock().push(call);
        scopeguard::defer! {
            let mut calls = self.calls.lock();
            let place = calls.iter().position(|it| *it == call).expect("it was pushed");
            calls.swap_remove(place);
        }
        let put_off = async {
            while !self.puts_off(survivor, helpers) {
                avoided.changed().await.expect("the sender is here");
            }
        };
        let answer = tokio::select! {
            biased;
            () = put_off => return None,
            answer = answer => answer,
        };
        if answer.is_ok() {
            node.healing.speeds.note_call(self.pass.epoch(), job, call.began.elapsed());
        }
        Some(answer)
    }

    /// Runs beside the calls, and never ends.
    pub async fn find_slow_peers(&self) {
        let look = async {
            let mut lateness = Lateness::default();
            loop {
                let ((), late) = tokio::join!(sleep(LOOK_EVERY), self.look());
                for LatePeer { node, waited } in lateness.slow_of(late) {
                    self.note_slow(Delay::Helper, node, waited);
                }
            }
        };
        tokio::join!(look, self.follow_findings());
    }

    fn note_slow(&self, delay: Delay, node: NodeId, waited: Duration) {
        let speeds = &self.pass.node.healing.speeds;
        let slow = [Delay::Helper, Delay::Survivor].map(|it| speeds.slowest_first(it));
        let slow = BTreeSet::from_iter(slow.concat());
        let usual = |job| speeds.usual(self.pass.epoch(), job);
        let usual = [Job::Sums, Job::Decode].into_iter().filter_map(usual).min();
        if waited >= least_wait(slow.iter().filter(|&&it| it != node).count(), usual) {
            speeds.note(delay, node, waited);
        }
    }

    async fn follow_findings(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            let avoided = Avoided::now(self.pass, self.availability);
            let before = self.avoided();
            for node in avoided.survivors.difference(&before.survivors) {
                tracing::info!(node = node.0, "repair is going round a slow peer");
            }
            if avoided != before {
                self.avoided.send_replace(avoided);
            }
        }
    }

    /// As [`Pass::patience_under`], but longer on full processors.
    fn patience_under(&self, waited: Duration) -> Option<Duration> {
        let is_starved = self.pass.is_starved(self.availability);
        let least = if is_starved { PATIENCE_WHEN_STARVED } else { Duration::ZERO };
        (least <= waited).then(|| Some(self.pass.patience_under(waited)?.max(least)))?
    }

    /// Notes the survivors that are slow, and gives the helpers that the others are waiting for.
    async fn look(&self) -> Vec<LatePeer> {
        let Bypass { pass, availability, .. } = self;
        let longest = self.calls.lock().iter().map(|it| it.began.elapsed()).max();
        let Some(patience) = longest.and_then(|it| self.patience_under(it)) else { return vec![] };
        let _turn = pass.node.healing.looking.lock().await;
        let mut calls = self.calls.lock().clone();
        calls.retain(|it| it.began.elapsed() >= patience);
        let survivors = BTreeSet::from_iter(calls.iter().map(|it| it.survivor));
        let survivors = survivors.into_iter().sample(&mut rand::rng(), ASKED_A_LOOK);
        let answers = join_all(survivors.iter().map(|&it| self.ask(it)));
        let (answers, ()) = tokio::join!(answers, sleep(LOOK_EVERY));
        let answers = BTreeMap::from_iter(survivors.into_iter().zip(answers));

        let (times, epoch) = (&pass.node.healing.speeds, pass.epoch());
        let allowed = |call: &Call| {
            // With nothing to compare it with, it has half of the change's time.
            let usual =
                times.usual(epoch, call.job).or(pass.is_overdue().then_some(call.at_rate))?;
            let time = match call.job {
                // It alone fills the window. The usual may be its doing too, if it has a term of most sums.
                Job::Sums if answers.len() == 1 => (2 * usual).max(TIMES_THE_USUAL * call.at_rate),
                // A decoder may first have to find one of its own helpers slow.
                _ => TIMES_THE_USUAL * usual.max(call.at_rate) + SLOW_AFTER,
            };
            Some(time + SLOW_AFTER + patience)
        };
        calls.retain(|it| {
            answers.get(&it.survivor).is_some_and(Vec::is_empty) && self.calls.lock().contains(it)
        });
        let late = calls.iter().filter_map(|it| Some((it, allowed(it)?)));
        let late = Vec::from_iter(late.filter(|(it, allowed)| it.began.elapsed() >= *allowed));
        let slow = BTreeSet::from_iter(late.iter().map(|it| it.0.survivor));
        let shards: usize = slow.iter().map(|&it| availability.shards_with(it)).sum();
        let known = self.avoided().survivors;
        for (call, allowed) in late {
            if shards <= pass.code.tolerance() && !known.contains(&call.survivor) {
                self.note_slow(Delay::Survivor, call.survivor, call.began.elapsed());
                // So if it is all survivors that have become slow, the next get longer.
                if times.slowest_first(Delay::Survivor).contains(&call.survivor) {
                    times.note_call(epoch, call.job, allowed);
                }
            }
        }
        let named = answers.into_values().flatten();
        named.filter(|it| it.node != pass.me && availability.shards_with(it.node) > 0).collect()
    }

    async fn ask(&self, survivor: NodeId) -> Vec<LatePeer> {
        let node = self.pass.node;
        let peer = node.known.peer(&node.survivors, survivor, self.availability.address(survivor));
        let answer = timeout(LOOK_EVERY, peer.call(&GetLatePeers {})).await;
        let mut late = answer.ok().and_then(Result::ok).unwrap_or_default();
        late.truncate(self.pass.code.tolerance());
        late
    }
}

/// How much longer each helper has been late than not. One can set the pace though no call takes long.
#[derive(Default)]
struct Lateness(BTreeMap<NodeId, Duration>);

impl Lateness {
    /// Takes in those that are late at one look.
    fn slow_of(&mut self, mut late: Vec<LatePeer>) -> Vec<LatePeer> {
        for node in BTreeSet::from_iter(late.iter().map(|it| it.node)) {
            *self.0.entry(node).or_default() += 2 * LOOK_EVERY;
        }
        self.0.values_mut().for_each(|it| *it = (*it - LOOK_EVERY).min(SLOW_AFTER));
        self.0.retain(|_, it| !it.is_zero());
        late.retain(|it| self.0[&it.node].max(it.waited) >= SLOW_AFTER);
        late
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Code, Epoch, StripeSet, Volume};

    use super::*;
    use crate::heal::{log::RepairLog, stand_in};

    #[tokio::test]
    async fn on_full_processors_a_large_volume_looks_for_slow_peers_only_after_a_long_wait() {
        // Whether it looks after 10 s, and after 20.
        for (nodes, is_full, expected) in
            [(300, true, [false, true]), (300, false, [true; 2]), (50, true, [true; 2])]
        {
            let code = Code::grid(nodes, 10, 5).unwrap();
            let (node, roster) =
                (stand_in::node(code, "".into()), stand_in::first_roster(code, ""));
            if is_full {
                node.pacer.fill_processors();
            }
            let repair = RepairLog::default().begin(Volume(0), Epoch(1), &Default::default());
            let pass = Pass::new(&node, node.joined().unwrap(), &repair, Default::default());
            let availability = AvailabilityMap::new(Volume(0), StripeSet::new(), roster);
            let bypass = Bypass::new(&pass, &availability);
            let looks = [10, 20].map(|it| bypass.patience_under(Duration::from_secs(it)).is_some());
            assert_eq!(looks, expected, "{nodes} nodes");
        }
    }

    #[test]
    fn a_helper_is_slow_after_one_long_wait_or_many_short_ones_but_not_for_a_few() {
        // How many milliseconds it has been waited for at each look.
        for (looks, is_slow) in [
            (&[2000][..], true),
            (&[300, 300, 300, 300], true),
            (&[300, 300, 0, 300, 300, 300], true),
            (&[300, 800, 1300], false),
            (&[300, 0, 300, 0, 300, 0, 300, 0, 300], false),
        ] {
            let mut lateness = Lateness::default();
            let mut look = |&ms: &u64| {
                let late = LatePeer { node: NodeId(1), waited: Duration::from_millis(ms) };
                !lateness.slow_of(Vec::from_iter((ms > 0).then_some(late))).is_empty()
            };
            assert_eq!(looks.iter().any(&mut look), is_slow, "{looks:?}");
        }
    }
}
