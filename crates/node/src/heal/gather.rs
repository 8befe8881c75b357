//! Collecting the symbols of one batch from just enough helpers.

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Axis, Code, RpcError, Runs, Shard, ShardSet, Stripe,
    to_node::{Gave, Symbols},
};
use redstuff::Rebuild;
use store::Sliver;

use super::{
    availability::{AvailabilityMap, PeerHealth},
    pass::Pass,
    scheduler::Reservation,
};
use crate::helper_schedule::HelperSchedule;

/// The lost slivers of one axis of one stripe.
pub struct Job {
    pub stripe: Stripe,
    /// Those that are not empty, in order.
    pub targets: Vec<Shard>,
    rebuild: Rebuild,
    /// What one helping shard gives: a symbol for each target.
    share_len: usize,
    /// Sources that have answered, by their place in the availability map.
    answered: Vec<usize>,
}

/// The same shards' slivers of several stripes.
pub struct Batch<'a> {
    pub pass: &'a Pass<'a>,
    pub availability: &'a AvailabilityMap,
    pub axis: Axis,
    pub shards: Vec<Shard>,
    pub lost: &'a Runs,
    /// In the order of their stripes.
    pub jobs: Vec<Job>,
}

/// What to ask for next.
pub struct Asks {
    /// For each source, the places of the jobs that it is to help with.
    jobs: Vec<Vec<usize>>,
    pub bytes: usize,
}

impl Job {
    pub fn new(code: Code, axis: Axis, stripe: Stripe, targets: Vec<Shard>) -> Job {
        let layout = stripe.layout(code);
        let rebuild = Rebuild::new(layout, axis, targets.len());
        let share_len = targets.len() * layout.symbol_len();
        Job { stripe, targets, rebuild, share_len, answered: vec![] }
    }

    pub fn is_done(&self) -> bool {
        self.rebuild.missing() == 0
    }
}

impl Batch<'_> {
    /// Just enough to finish each job that can be finished, if there is one.
    pub fn plan(&self) -> Option<Asks> {
        let mut asks = Asks { jobs: vec![vec![]; self.availability.sources().len()], bytes: 0 };
        for (place, job) in self.jobs.iter().enumerate() {
            for (source, shards) in self.helpers_for(job) {
                asks.jobs[source].push(place);
                asks.bytes += shards * job.share_len;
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
        let mut answers = FuturesUnordered::new();
        for (place, jobs) in asks.jobs.into_iter().enumerate().filter(|(_, jobs)| !jobs.is_empty())
        {
            let source = &availability.sources()[place];
            let call = Symbols {
                volume: self.pass.volume,
                axis: self.axis,
                stripes: jobs.iter().map(|&job| self.jobs[job].stripe.id.number).collect(),
                from: source.holding.shards.clone(),
                targets: self.shards.clone(),
                lost: source.news_of(self.lost),
            };
            let answer = node.healing.symbols.ask(source.node, &source.peer, schedule, call);
            answers.push(async move { (place, jobs, answer.await) });
        }
        while let Some((place, jobs, answer)) = answers.next().await {
            let source = &availability.sources()[place];
            reservation.arrived(answer.as_ref().map_or(0, |(_, body)| body.len()));
            match answer {
                Ok((gave, body)) if self.take(place, &jobs, &gave, body.as_ref()).is_some() => {}
                Err(wire::Error::Unreachable(_)) => source.leave_out(PeerHealth::Silent),
                _ => source.leave_out(PeerHealth::Failed),
            }
        }
    }

    /// The sources to ask next, each with how many of its shards will give symbols. None at all
    /// if there aren't enough, so that nothing is fetched in vain.
    fn helpers_for(&self, job: &Job) -> Vec<(usize, usize)> {
        let (code, axis, stripe) = (self.pass.code, self.axis.other(), &job.stripe);
        let (mut helpers, mut covered) = (vec![], ShardSet::default());
        let mut missing = job.rebuild.missing();
        let mut sources =
            self.availability.having(axis, stripe.id.number, self.pass.may_ask_the_busy());
        while missing > 0 {
            let Some((place, source)) = sources.next() else { return vec![] };
            let (mut giving, mut useful) = (0, 0);
            for shard in stripe.not_empty(code, axis, &source.holding.shards) {
                giving += 1;
                if job.rebuild.needs(stripe.sliver_on(code, shard))
                    && !covered.contains(shard)
                    && !job.answered.contains(&place)
                {
                    covered.insert(shard);
                    useful += 1;
                }
            }
            if useful > 0 {
                missing = missing.saturating_sub(useful);
                helpers.push((place, giving));
            }
        }
        helpers
    }

    /// Adds one source's symbols to the jobs that it was asked about, unless they don't add up.
    fn take(&mut self, source: usize, jobs: &[usize], gave: &Gave, mut body: &[u8]) -> Option<()> {
        let (code, from) = (self.pass.code, &self.availability.sources()[source].holding.shards);
        let (mut given, mut roots) = (Vec::with_capacity(jobs.len() * from.len()), 0);
        for &place in jobs {
            let Job { stripe, share_len, .. } = &self.jobs[place];
            for shard in stripe.not_empty(code, self.axis.other(), from) {
                if !gave.absent.contains(&(stripe.id.number, shard)) {
                    given.push((
                        place,
                        stripe.sliver_on(code, shard),
                        body.split_off(..*share_len)?,
                    ));
                    roots = Gave::tally(roots, stripe);
                }
            }
        }
        if roots != gave.roots || !body.is_empty() {
            return None;
        }
        for (place, helper, symbols) in given {
            self.jobs[place].rebuild.add(helper, symbols).ok()?;
        }
        jobs.iter().for_each(|&place| self.jobs[place].answered.push(source));
        Some(())
    }
}

/// The slivers of jobs that are done.
pub fn decode(code: Code, axis: Axis, jobs: Vec<Job>) -> Result<Vec<Sliver>, RpcError> {
    let (lost, rebuilds): (Vec<_>, Vec<_>) =
        jobs.into_iter().map(|job| ((job.stripe, job.targets), job.rebuild)).unzip();
    let rebuilt = redstuff::rebuild(&rebuilds).map_err(RpcError::invalid)?;
    let mut slivers = vec![];
    for ((stripe, targets), rebuilt) in lost.into_iter().zip(rebuilt) {
        for (shard, mut bytes) in targets.into_iter().zip(rebuilt) {
            bytes.truncate(stripe.bytes_on(code, axis, &[shard]));
            slivers.push(Sliver { stripe, shard, axis, bytes: Bytes::from(bytes) });
        }
    }
    Ok(slivers)
}
