//! Collecting the symbols of one batch from just enough helpers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use erasure::{
    Plan, SliverIndex,
    redstuff::{self, Rebuild},
};
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Axis, Code, RpcError, Runs, Shard, ShardSet, Stripe,
    to_node::{Gave, ScanPoint, Symbols},
};
use store::Sliver;
use tokio::time::{Instant, timeout};

use crate::heal::{
    availability::{AvailabilityMap, PeerHealth},
    pass::Pass,
    scheduler::Reservation,
    speeds::Delay,
};
use crate::helper_schedule::HelperSchedule;

/// A helper is slow if it takes this much more than twice as long as most do.
const SLOW_AFTER: Duration = Duration::from_secs(2);

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The lost slivers of one axis of one stripe.
pub struct Job {
    pub stripe: Stripe,
    /// In order. Those that are empty take no symbols.
    pub targets: Vec<Shard>,
    rebuild: Rebuild,
    /// What one helping shard gives: a symbol for each target.
    share_len: usize,
    /// Sources that have answered, by their place in the availability map.
    answered: Vec<usize>,
    /// The targets' checksums, by column, as they come.
    checksums: BTreeMap<SliverIndex, Option<Vec<u8>>>,
    /// Shards that a source turned out not to have.
    absent: Vec<(usize, Shard)>,
}

/// What one source is to give towards a job.
struct Help {
    source: usize,
    /// How many of its shards will give symbols.
    giving: usize,
    checksums_from: Vec<Shard>,
}

/// The same shards' slivers of several stripes.
pub struct Batch<'a> {
    pub pass: &'a Pass<'a>,
    pub availability: &'a AvailabilityMap,
    pub axis: Axis,
    pub shards: Vec<Shard>,
    pub lost: &'a Runs,
    pub point: Option<ScanPoint>,
    /// In the order of their stripes.
    pub jobs: Vec<Job>,
    /// How long most helpers took in the first round. A later one may ask a single stand-in, which
    /// has nobody to be compared with.
    pub usual: Option<Duration>,
}

/// What to ask for next.
pub struct Asks {
    /// For each source that is to help, the places of the jobs, and the shards whose checksums
    /// some of those jobs need.
    of: BTreeMap<usize, (Vec<usize>, BTreeSet<Shard>)>,
    pub bytes: usize,
}

impl Job {
    pub fn new(code: Code, axis: Axis, stripe: Stripe, targets: Vec<Shard>) -> Job {
        let layout = stripe.layout(code);
        let not_empty = stripe.not_empty(code, axis, &targets).count();
        let rebuild = Rebuild::new(layout, axis, not_empty);
        let share_len = not_empty * layout.symbol_len();
        let checksums = targets.iter().map(|&shard| (column(code, &stripe, shard), None)).collect();
        Job { stripe, targets, rebuild, share_len, answered: vec![], checksums, absent: vec![] }
    }

    pub fn is_done(&self) -> bool {
        self.rebuild.missing() == 0 && self.checksums.values().all(Option::is_some)
    }

    pub fn take_checksums(&mut self, column: SliverIndex, checksums: &[u8]) {
        self.checksums.entry(column).and_modify(|it| *it = Some(checksums.into()));
    }
}

/// Names a shard's column by its first sliver.
pub fn column(code: Code, stripe: &Stripe, shard: Shard) -> SliverIndex {
    code.column_of(stripe.sliver_on(code, shard)).next().expect("it is in its own column")
}

impl Batch<'_> {
    /// Just enough to finish each job that can be finished, if there is one.
    pub fn plan(&self) -> Option<Asks> {
        let mut asks = Asks { of: BTreeMap::new(), bytes: 0 };
        for (place, job) in self.jobs.iter().enumerate() {
            for Help { source, giving, checksums_from } in self.helpers_for(job) {
                asks.bytes += giving * job.share_len;
                asks.bytes += checksums_from.len() * self.pass.code.checksums_len();
                let (jobs, carriers) = asks.of.entry(source).or_default();
                jobs.push(place);
                carriers.extend(checksums_from);
            }
        }
        (asks.bytes > 0).then_some(asks)
    }

    /// A helper that fails is left out of the next plan.
    pub async fn gather(
        &mut self,
        asks: Asks,
        mut reservation: Reservation<'_>,
        schedule: HelperSchedule,
    ) {
        let (node, availability) = (self.pass.node, self.availability);
        let (mut answers, began) = (FuturesUnordered::new(), Instant::now());
        let mut awaited = BTreeSet::from_iter(asks.of.keys().copied());
        let half = awaited.len() / 2;
        for (place, (jobs, carriers)) in asks.of {
            let source = &availability.sources()[place];
            let call = Symbols {
                volume: self.pass.volume,
                axis: self.axis,
                stripes: jobs.iter().map(|&job| self.jobs[job].stripe.id.number).collect(),
                from: source.holding.shards.clone(),
                targets: self.shards.clone(),
                checksums_from: carriers.iter().copied().collect(),
                lost: source.news_of(self.lost),
                point: self.point,
                is_troubled: self.pass.is_troubled(),
            };
            answers.push(async move {
                let peer = source.contact.peer(node);
                let answer = node.healing.symbols.ask(source.node, &peer, schedule, call).await;
                (place, jobs, carriers, answer)
            });
        }
        while !awaited.is_empty() {
            let Ok(Some((place, jobs, carriers, answer))) =
                timeout(LOOK_EVERY, answers.next()).await
            else {
                let waited = began.elapsed().saturating_sub(node.network.timeout_allowance());
                let are_slow = self.usual.is_some_and(|usual| waited >= 2 * usual + SLOW_AFTER);
                if are_slow
                    && (self.pass.is_overdue() || self.pass.patience_under(waited).is_some())
                {
                    for &place in &awaited {
                        node.healing.speeds.note(
                            Delay::Helper,
                            availability.sources()[place].node,
                            waited,
                        );
                    }
                    if self.leave_out_if_spare(&awaited) {
                        return;
                    }
                }
                continue;
            };
            awaited.remove(&place);
            if awaited.len() <= half {
                self.usual.get_or_insert(began.elapsed());
            }
            let source = &availability.sources()[place];
            reservation.arrived(answer.as_ref().map_or(0, |(_, body)| body.len()));
            if answer.as_ref().is_ok_and(|(gave, _)| gave.lacks_lost) {
                source.tell_again();
            }
            match answer {
                Ok((gave, body))
                    if self.take(place, &jobs, &carriers, &gave, body.as_ref()).is_some() => {}
                Err(wire::Error::Unreachable(_)) => {
                    source.leave_out(PeerHealth::Silent);
                    self.pass.note_unanswered(availability, source.node);
                }
                _ => source.leave_out(PeerHealth::Failed),
            }
        }
    }

    /// Says whether other helpers can finish every job in the place of these. If only these have a
    /// column's checksums, a survivor can decode for those.
    fn leave_out_if_spare(&self, slow: &BTreeSet<usize>) -> bool {
        let slow = slow.iter().map(|&place| &self.availability.sources()[place]);
        let before = Vec::from_iter(slow.map(|it| (it, it.set_health(PeerHealth::Slow))));
        let has_symbols =
            |it: &Job| has_helpers(self.pass.code, self.availability, self.axis, &it.stripe);
        let are_spare = (self.jobs.iter())
            .all(|it| it.is_done() || !self.helpers_for(it).is_empty() || has_symbols(it));
        for (source, health) in before {
            if !are_spare || health != PeerHealth::Sound {
                source.set_health(health);
            }
        }
        are_spare
    }

    /// The sources to ask next. None at all if there aren't enough, so that nothing is fetched in
    /// vain.
    fn helpers_for(&self, job: &Job) -> Vec<Help> {
        let (code, axis, stripe) = (self.pass.code, self.axis.other(), &job.stripe);
        let (mut helpers, mut covered) = (vec![], ShardSet::default());
        let mut missing = job.rebuild.missing();
        let unchecked = job.checksums.iter().filter(|(_, checksums)| checksums.is_none());
        let mut unchecked = BTreeSet::from_iter(unchecked.map(|(&column, _)| column));
        let ask_leavers = self.pass.actions(self.availability).ask_leavers;
        let mut sources = self.availability.having(axis, stripe.id.number, ask_leavers);
        while missing > 0 || !unchecked.is_empty() {
            let Some((place, source)) = sources.next() else { return vec![] };
            let (mut giving, mut useful) = (0, 0);
            for shard in stripe.not_empty(code, axis, &source.holding.shards) {
                giving += 1;
                if missing > 0
                    && job.rebuild.needs(stripe.sliver_on(code, shard))
                    && !covered.contains(shard)
                    && !job.answered.contains(&place)
                {
                    covered.insert(shard);
                    useful += 1;
                }
            }
            let carriers = source.holding.shards.iter().copied().filter(|&shard| {
                !job.absent.contains(&(place, shard))
                    && unchecked.remove(&column(code, stripe, shard))
            });
            let checksums_from = Vec::from_iter(carriers);
            if useful > 0 || !checksums_from.is_empty() {
                missing = missing.saturating_sub(useful);
                helpers.push(Help { source: place, giving, checksums_from });
            }
        }
        helpers
    }

    /// Adds one source's answer to the jobs that it was asked about, unless it doesn't add up.
    fn take(
        &mut self,
        source: usize,
        jobs: &[usize],
        carriers: &BTreeSet<Shard>,
        gave: &Gave,
        mut body: &[u8],
    ) -> Option<()> {
        let (code, from) = (self.pass.code, &self.availability.sources()[source].holding.shards);
        let (mut symbols, mut checksums) = (Vec::with_capacity(jobs.len() * from.len()), vec![]);
        let mut roots = 0;
        for &place in jobs {
            let Job { stripe, share_len, absent, .. } = &mut self.jobs[place];
            let is_absent = |shard| gave.absent.contains(&(stripe.id.number, shard));
            for &shard in from {
                match is_absent(shard) {
                    true => absent.push((source, shard)),
                    false => roots = Gave::tally(roots, stripe),
                }
            }
            for shard in
                stripe.not_empty(code, self.axis.other(), from).filter(|&it| !is_absent(it))
            {
                symbols.push((place, stripe.sliver_on(code, shard), body.split_off(..*share_len)?));
            }
            for &shard in carriers.iter().filter(|&&it| !is_absent(it)) {
                let carried = body.split_off(..code.checksums_len())?;
                checksums.push((place, column(code, stripe, shard), carried));
            }
        }
        if roots != gave.roots || !body.is_empty() {
            return None;
        }
        for (place, helper, symbols) in symbols {
            self.jobs[place].rebuild.add(helper, symbols).ok()?;
        }
        for (place, column, carried) in checksums {
            self.jobs[place].take_checksums(column, carried);
        }
        jobs.iter().for_each(|&place| self.jobs[place].answered.push(source));
        Some(())
    }
}

/// What came of a batch. The lost slivers that are left are given by stripe.
#[derive(Default)]
pub struct Rebuilt {
    pub verified: Vec<Sliver>,
    pub wrong: Vec<(Stripe, Vec<Shard>)>,
    pub short: Vec<(Stripe, Vec<Shard>)>,
}

pub fn decode(code: Code, axis: Axis, jobs: Vec<Job>) -> Result<Rebuilt, RpcError> {
    let (done, short): (Vec<_>, Vec<_>) = jobs.into_iter().partition(Job::is_done);
    let (done, rebuilds): (Vec<_>, Vec<_>) =
        done.into_iter().map(|job| ((job.stripe, job.targets, job.checksums), job.rebuild)).unzip();
    let bodies = redstuff::rebuild(&rebuilds).map_err(RpcError::invalid)?;
    let short = short.into_iter().map(|job| (job.stripe, job.targets)).collect();
    let mut rebuilt = Rebuilt { short, ..Rebuilt::default() };
    for ((stripe, targets, checksums), bodies) in done.into_iter().zip(bodies) {
        let (mut bodies, mut wrong) = (bodies.into_iter(), vec![]);
        for shard in targets {
            let len = stripe.layout(code).body_len(axis, stripe.sliver_on(code, shard));
            let mut bytes = if len > 0 { bodies.next().unwrap_or_default() } else { vec![] };
            bytes.truncate(len);
            bytes.reserve_exact(code.checksums_len());
            bytes.extend(checksums[&column(code, &stripe, shard)].iter().flatten());
            match stripe.verify(code, axis, shard, &bytes) {
                Ok(()) => {
                    rebuilt.verified.push(Sliver { stripe, shard, axis, bytes: bytes.into() })
                }
                Err(_) => wrong.push(shard),
            }
        }
        rebuilt.wrong.extend((!wrong.is_empty()).then_some((stripe, wrong)));
    }
    Ok(rebuilt)
}

/// If so, and yet a sliver was not rebuilt, then the symbols were wrong or its checksum is lost.
pub fn has_helpers(
    code: Code,
    availability: &AvailabilityMap,
    axis: Axis,
    stripe: &Stripe,
) -> bool {
    let sources = availability.having(axis.other(), stripe.id.number, true);
    let shards = ShardSet::from_iter(sources.flat_map(|(_, it)| &it.holding.shards).copied());
    let has = |_, index| shards.contains(stripe.shard_of(code, index));
    matches!(stripe.layout(code).plan(axis, &[], has), Plan::Symbols(_))
}

#[cfg(test)]
mod tests {
    use erasure::{WorkerPool, redstuff::Source};
    use protocol::{Sealed, StripeId, StripeNumber, Volume};

    use super::*;

    #[test]
    fn a_sliver_that_a_wrong_symbol_went_into_is_not_kept() {
        let (code, sealed) = (Code::red_stuff(4, 1).unwrap(), Sealed::new(vec![7; 1000], None));
        let stripe = sealed.named(StripeId { volume: Volume(0), number: StripeNumber(0) });
        let (layout, lost) = (stripe.layout(code), Shard(0));
        let lists = Vec::from_iter(code.indices().map(|index| vec![(Axis::Secondary, index)]));
        let helpers = layout.encode(&stripe.root.0, sealed.payload(), &lists, WorkerPool::ALONE);
        for (flip, kept) in [(0, 1), (1, 0)] {
            let mut job = Job::new(code, Axis::Primary, stripe, vec![lost]);
            for (index, sliver) in code.indices().zip(&helpers).skip(1) {
                let (body, checksums) = layout.split(sliver);
                let source = Source { layout, body, wanted: &[stripe.sliver_on(code, lost)] };
                let mut symbol = redstuff::symbols(Axis::Secondary, &[source]).remove(0);
                symbol[0] ^= flip;
                job.rebuild.add(index, &symbol).unwrap();
                job.checksums.insert(column(code, &stripe, lost), Some(checksums.into()));
            }
            let rebuilt = decode(code, Axis::Primary, vec![job]).unwrap();
            assert_eq!((rebuilt.verified.len(), rebuilt.wrong.len()), (kept, 1 - kept));
        }
    }
}
