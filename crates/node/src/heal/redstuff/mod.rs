//! Rebuilding lost slivers from one symbol for each helper.
//!
//! A secondary takes symbols from n − 2f primaries, and a primary from n − f secondaries. When
//! too few secondaries are left, a pass rebuilds only secondaries, and the next finds enough.
//! One helper from each lost sliver's column also sends its checksum, which the result must match.
//! If none is left, [a survivor](lost_checksums) does.

mod gather;
mod lost_checksums;

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::{Axis, Purpose, RpcError, Runs, Shard, ShardSet, Stripe, StripeSet};

use self::gather::{Batch, Job, Rebuilt, decode, has_helpers};
pub use self::lost_checksums::KeptChecksums;
use super::{
    availability::AvailabilityMap,
    missing::MissingSet,
    pass::{Pass, batches},
    scheduler::BATCHES_A_CACHE,
};
use crate::{helper_schedule::HelperSchedule, line::Turn};

/// Batches in flight for each volume, so that helpers always have one waiting. It is more than the
/// scheduler lets out, so that a volume that is ahead can't slip in between two of them.
const PIPELINE: usize = 12;

/// An RPC's request and response cost about 150 bytes, which this many bytes of symbols make 4%.
/// With more, a batch for a thousand helpers would be too large for three to be reserved at once.
const BYTES_PER_HELPER: usize = 3600;

/// How often a batch that is short of helpers waits for silent ones, rather than waste the symbols
/// that it has. A primary needs nearly every helper, and congestion silences a few each time.
const RECALLS: usize = 3;

/// Each whole decode waits for a round of calls and for a write, which small stripes must share.
/// Large ones are held back by the bytes that they reserve.
const DECODES_AT_ONCE: usize = 16;

impl Pass<'_> {
    /// Both axes go in one order. A helper answers all of a node's calls together, so one that was
    /// sent ahead of the scan would hold up the others until the scan had got there.
    pub(super) async fn rebuild_from_symbols(
        &self,
        availability: &AvailabilityMap,
        missing: &MissingSet,
    ) {
        // Margin goes by primaries, since those are what a read needs.
        let f = self.code.tolerance();
        let losses = availability.losses(Axis::Primary);
        let tiers = losses.least_margin_first(missing.stripes(), f, 2 * f);
        let urgent = losses.tiers(missing.stripes());
        let urgent = urgent.range(f + 1..).take_while(|it| *it.0 <= 2 * f);
        let urgent = urgent.fold(StripeSet::new(), |all, it| all | it.1);
        let lost = Axis::BOTH.map(|axis| availability.losses(axis).shards());
        let lost: ShardSet = lost.iter().flat_map(ShardSet::iter).collect();
        let lost: &Runs = &lost.iter().map(|shard| shard.0.into()).collect();
        let batches = self.pages(tiers).flat_map(|page| {
            let mut alike = BTreeMap::<(Axis, Vec<Shard>), Vec<Stripe>>::new();
            for (stripe, axis) in page.into_iter().flat_map(|it| Axis::BOTH.map(|axis| (it, axis)))
            {
                alike
                    .entry((axis, missing.shards_of(axis, stripe.id.number)))
                    .or_default()
                    .push(stripe);
            }
            alike.retain(|(_, shards), _| !shards.is_empty());
            let cut = alike.into_iter().flat_map(|((axis, shards), stripes)| {
                let batches = self.cut(availability, stripes, shards.len());
                batches.into_iter().map(move |batch| (axis, shards.clone(), batch))
            });
            let mut cut = Vec::from_iter(cut);
            cut.sort_by_key(|(.., stripes)| stripes[0].id);
            stream::iter(cut)
        });
        let rebuild = |(axis, shards, stripes): (Axis, Vec<Shard>, Vec<Stripe>)| {
            let bytes =
                stripes.iter().map(|stripe| stripe.bytes_on(self.code, axis, &shards)).sum();
            // What has lost over f shards can't wait until the scan gets to it.
            let first = stripes[0].id.number;
            let point =
                self.point(first).map(|it| if urgent.contains(first) { it.urgent() } else { it });
            let batch = Batch {
                pass: self,
                availability,
                axis,
                shards,
                lost,
                point,
                jobs: vec![],
                usual: None,
            };
            self.batch(axis, point, bytes, |turn| self.rebuild_batch(batch, stripes, turn))
        };
        batches.for_each_concurrent(PIPELINE, rebuild).await;
    }

    fn helpers_shards(&self, availability: &AvailabilityMap) -> usize {
        self.code.shards().div_ceil(availability.peers().max(1))
    }

    fn cut(
        &self,
        availability: &AvailabilityMap,
        stripes: Vec<Stripe>,
        targets: usize,
    ) -> Vec<Vec<Stripe>> {
        let n = self.code.shards();
        // Volumes go side by side, so a helper's cache needs room for some batches of each. What it
        // keeps of a read is up to f symbols for each n − 2f.
        let (f, volumes) = (self.code.tolerance(), self.node.state.lock().volumes.len());
        let share = self.node.scans.capacity() / BATCHES_A_CACHE;
        let most_read = share.min(share * (n - 2 * f) / (f * volumes).max(1));
        let least = self.node.receiving.batch_bytes().max(BYTES_PER_HELPER * availability.peers());
        let least = least.min(most_read * targets / self.helpers_shards(availability)).max(1);
        batches(stripes, least, |stripe| stripe.layout(self.code).stored_len() * targets / (2 * n))
    }

    async fn rebuild_batch(
        &self,
        mut batch: Batch<'_>,
        stripes: Vec<Stripe>,
        turn: Turn<'_>,
    ) -> Result<(), RpcError> {
        let (code, axis, availability) = (self.code, batch.axis, batch.availability);
        let scheduler = &self.node.healing.scheduler;
        let each_shard = |it: &Stripe| it.layout(code).stored_len() / (2 * code.shards());
        let read =
            stripes.iter().map(each_shard).sum::<usize>() * self.helpers_shards(availability);
        let _in_scan = match batch.point {
            Some(_) => Some(scheduler.scan_permit(read, self.node.scans.capacity()).await),
            None => None,
        };
        batch
            .jobs
            .extend(stripes.into_iter().map(|it| Job::new(code, axis, it, batch.shards.clone())));
        // Only the first plan waits for a turn. The rest are small, and finish what is already
        // reserved.
        let mut turn = Some(turn);
        for recalls in 0.. {
            // Only the first round waits for the helpers' time slots. Each later one stands in for
            // a few of them, and f can follow each other while a stripe is being deleted.
            let mut schedule = self.schedule(availability);
            while let Some(asks) = batch.plan() {
                let reservation = self.reserve(asks.bytes).await;
                drop(turn.take());
                batch.gather(asks, reservation, schedule).await;
                schedule = HelperSchedule::AT_ONCE;
            }
            drop(turn.take());
            if recalls == RECALLS || batch.jobs.iter().all(Job::is_done) {
                break;
            }
            let has_slow = !availability.slow().is_empty();
            if self.actions(availability).decode_unverified || has_slow {
                batch.ask_for_lost_checksums().await;
            }
            if has_slow && (batch.plan().is_some() || batch.jobs.iter().all(Job::is_done)) {
                continue;
            }
            availability.recall(self.node, self.node.network.timeout_allowance()).await;
        }

        let jobs = batch.jobs;
        let Rebuilt { verified, wrong, short } =
            self.node.threads.clone().run(move || decode(code, axis, jobs)).await?;
        self.write(verified, Purpose::Rebuild).await?;
        if let Some((first, _)) = wrong.first() {
            tracing::warn!(stripes = wrong.len(), first = %first.id, "rebuilt slivers failed their checksums");
        }
        let actions = self.actions(availability);
        let may_decode = |(stripe, _): &(Stripe, _)| {
            actions.full_decode
                || actions.decode_unverified && has_helpers(code, availability, axis, stripe)
        };
        let decode = |(stripe, targets)| self.full_decode(availability, stripe, axis, targets);
        let left = Vec::from_iter(wrong.into_iter().chain(short).filter(may_decode));
        stream::iter(left).map(Ok).try_for_each_concurrent(DECODES_AT_ONCE, decode).await
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{
            Arc,
            atomic::{AtomicUsize, Ordering::Relaxed},
        },
        time::Duration,
    };

    use bytes::Bytes;
    use erasure::redstuff::Rebuild;
    use protocol::{
        Code, Epoch, Many, StripeId, StripeNumber,
        to_coordinator::Describe,
        to_node::{Gave, Symbols},
    };
    use tokio::time::{Instant, timeout};
    use wire::Router;

    use super::*;
    use crate::{
        answer::each,
        heal::{
            course::Brief,
            log::RepairLog,
            stand_in::{self, ME},
        },
    };

    /// Its predecessor handed over nearly all the primaries, and no secondary.
    #[tokio::test]
    async fn no_call_about_one_axis_is_sent_ahead_of_the_other() {
        let code = Code::red_stuff(7, 2).unwrap();
        let (first, _) = stand_in::stripe(code);
        let nth = |number| Stripe { id: StripeId { number, ..first.id }, ..first };
        let all = StripeSet::from_iter((0..30).map(StripeNumber));
        let (tell, mut calls) = tokio::sync::mpsc::unbounded_channel();
        let symbols = move |_, calls: Many<Symbols>, _: Bytes| {
            calls.0.iter().for_each(|call| _ = tell.send(call.axis));
            each(calls, |_| std::future::pending())
        };
        let address = stand_in::serve(Router::new(Arc::new(())).exchange(symbols).build()).await;
        let described = Vec::from_iter(all.iter().map(nth));
        let coordinator = Router::new(Arc::new(()))
            .call(move |_, _: Describe| std::future::ready(Ok(described.clone())));
        let node = stand_in::node(code, stand_in::serve(coordinator.build()).await);
        node.receiving.set_rate(1 << 30);
        node.scale_symbol_cache(1);
        node.state.lock().assignments.epoch = Epoch(1);

        let mut missing = MissingSet::default();
        missing.add(Axis::Primary, Shard(0), [StripeNumber(29)].into());
        missing.add(Axis::Secondary, Shard(0), all.clone());
        let (volume, roster) = (first.id.volume, stand_in::first_roster(code, &address));
        let mut availability = AvailabilityMap::new(volume, all, roster);
        availability.query_unsettled(&node, &ShardSet::default(), &[ME].into()).await;
        let repair = RepairLog::default().begin(volume, Epoch(1), &missing);
        let pass = Pass::new(&node, node.joined().unwrap(), &repair, Default::default());
        let first_calls = async {
            for _ in 0..PIPELINE {
                assert_eq!(calls.recv().await, Some(Axis::Secondary));
            }
        };
        tokio::select! {
            () = pass.rebuild_from_symbols(&availability, &missing) => panic!("no helper has answered"),
            () = first_calls => {}
        }
    }

    /// The batch lacks one symbol, and each helper that it turns to has just deleted the stripe.
    #[tokio::test]
    async fn helpers_that_stand_in_for_others_are_not_asked_a_time_slot_apart() {
        let (code, axis, lost) = (Code::red_stuff(301, 100).unwrap(), Axis::Secondary, Shard(0));
        let (stripe, _) = stand_in::stripe(code);
        let (layout, asked) = (stripe.layout(code), Arc::new(AtomicUsize::new(0)));
        let givers = Rebuild::new(layout, axis, 1).missing() - 1;
        let give = move |asked: &AtomicUsize, call: Symbols| {
            if asked.fetch_add(1, Relaxed) >= givers {
                let absent = vec![(stripe.id.number, call.from[0])];
                return (Gave { absent, ..Gave::default() }, vec![]);
            }
            let len = stripe.not_empty(code, axis.other(), &call.from).count()
                * layout.symbol_len()
                + call.checksums_from.len() * code.checksums_len();
            (Gave { roots: Gave::tally(0, &stripe), ..Gave::default() }, vec![vec![0; len].into()])
        };
        let symbols = move |asked: Arc<AtomicUsize>, calls: Many<Symbols>, _: Bytes| {
            each(calls, move |call| std::future::ready(Ok(give(&asked, call))))
        };
        let helpers = Router::new(asked.clone()).exchange(symbols).build();
        let address = stand_in::serve(helpers).await;
        let node = stand_in::node(code, "127.0.0.1:1".into());
        node.receiving.set_rate(1 << 20);

        let (volume, roster) = (stripe.id.volume, stand_in::first_roster(code, &address));
        let mut availability = AvailabilityMap::new(volume, [stripe.id.number].into(), roster);
        availability.query_unsettled(&node, &ShardSet::default(), &[ME].into()).await;
        let repair = RepairLog::default().begin(volume, Epoch(1), &MissingSet::default());
        let pass = &Pass::new(&node, node.joined().unwrap(), &repair, Default::default());
        let (availability, shards, lost) = (&availability, vec![lost], &Runs::default());
        let batch = Batch {
            pass,
            availability,
            axis,
            shards,
            lost,
            point: None,
            jobs: vec![],
            usual: None,
        };
        let turn = node.healing.scheduler.line.turn((volume, axis), None, 1).await;

        // It takes one period, and would take over a hundred.
        let limit = 40 * pass.schedule(availability).period();
        let rebuilt = timeout(limit, pass.rebuild_batch(batch, vec![stripe], turn)).await;
        rebuilt.expect("it waits for each helper's time slot").unwrap();
        assert!(asked.load(Relaxed) > givers + 150, "it gave up early");
    }

    /// The first round lacks one symbol, and the helper that is then asked alone never answers.
    #[tokio::test]
    async fn a_stand_in_that_is_slow_is_gone_round_too() {
        let (code, axis, lost) = (Code::red_stuff(10, 3).unwrap(), Axis::Secondary, Shard(0));
        let (stripe, _) = stand_in::stripe(code);
        let (layout, asked) = (stripe.layout(code), Arc::new(AtomicUsize::new(0)));
        let needed = Rebuild::new(layout, axis, 1).missing();
        let give = move |nth: usize, call: Symbols| async move {
            if nth == 0 {
                return Err(RpcError::unavailable("it has failed"));
            } else if nth == needed {
                std::future::pending().await
            }
            let len = stripe.not_empty(code, axis.other(), &call.from).count()
                * layout.symbol_len()
                + call.checksums_from.len() * code.checksums_len();
            let gave = Gave { roots: Gave::tally(0, &stripe), ..Gave::default() };
            Ok((gave, vec![vec![0; len].into()]))
        };
        let symbols = move |asked: Arc<AtomicUsize>, calls: Many<Symbols>, _: Bytes| {
            each(calls, move |call| give(asked.fetch_add(1, Relaxed), call))
        };
        let (volume, mut roster) = (stripe.id.volume, stand_in::first_roster(code, ""));
        for helper in Vec::from_iter(roster.addresses.nodes()) {
            let router = Router::new(asked.clone()).exchange(symbols).build();
            roster.addresses.insert(helper, &stand_in::serve(router).await);
        }
        let node = stand_in::node(code, "127.0.0.1:1".into());
        node.receiving.set_rate(1 << 30);

        let mut availability = AvailabilityMap::new(volume, [stripe.id.number].into(), roster);
        availability.query_unsettled(&node, &ShardSet::default(), &[ME].into()).await;
        let repair = RepairLog::default().begin(volume, Epoch(1), &MissingSet::default());
        let pass = &Pass::new(
            &node,
            node.joined().unwrap(),
            &repair,
            Brief { copy_until: Some(Instant::now()), ..Brief::default() },
        );
        let (availability, shards, lost) = (&availability, vec![lost], &Runs::default());
        let batch = Batch {
            pass,
            availability,
            axis,
            shards,
            lost,
            point: None,
            jobs: vec![],
            usual: None,
        };
        let turn = node.healing.scheduler.line.turn((volume, axis), None, 1).await;

        let rebuilt =
            timeout(Duration::from_secs(25), pass.rebuild_batch(batch, vec![stripe], turn));
        rebuilt.await.expect("it waits for the stand-in").unwrap();
        assert!(asked.load(Relaxed) >= needed + 2);
    }
}
