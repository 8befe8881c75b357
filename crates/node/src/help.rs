//! Giving symbols to nodes that rebuild.
//!
//! A symbol takes a read of the whole sliver that it comes from. So the first rebuilder to ask
//! about a stripe has symbols computed for all the lost shards, and the others, who walk the
//! volume in the same order, find theirs waiting.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Many, Purpose, Refusal, Shard, ShardSet, Stripe, StripeId, Volume,
    check_stripe_count,
    to_node::{Gave, Symbols},
};
use redstuff::Source;
use store::Store;
use tokio::time::Instant;

use crate::{
    Node,
    serve::{Answer, AnswerMany, distinct, each, fits_a_reply},
    throttle::LARGEST_BATCH,
};

/// With f shards lost this is the symbols of over 2 GB of slivers, which is how far one rebuilder
/// can fall behind another before it needs a scan of its own.
const KEEP_BYTES: usize = 256 << 20;

/// About what it costs to remember a stripe at all.
const OVERHEAD: usize = 256;

/// Stripes that one call locks at a time, so that small ones can share a trip to the disk.
const RUN: usize = 32;

/// When nobody has asked for this long, the storm is over.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// Locked while the stripe is being read, so that those who want the same wait for it.
type Slot = Arc<tokio::sync::Mutex<Option<Scan>>>;
type Locked = tokio::sync::OwnedMutexGuard<Option<Scan>>;

/// The symbols that one read of a stripe's slivers gave.
struct Scan {
    stripe: Stripe,
    lost: Arc<ShardSet>,
    /// The lost shards whose slivers are not empty, in order.
    targets: Vec<Shard>,
    /// For each shard that was there, one symbol for each target; `None` if its sliver is empty.
    symbols: BTreeMap<Shard, Option<Vec<u8>>>,
}

#[derive(Default)]
pub struct Scans {
    kept: Mutex<Kept>,
    /// Held from a read until it is paid for, if one read is enough to fill the repair rate.
    unpaid: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Kept {
    /// Every shard that a rebuilder has called lost.
    lost: BTreeMap<Volume, ShardSet>,
    slots: HashMap<(StripeId, Axis), Slot>,
    oldest_first: VecDeque<(StripeId, Axis, usize)>,
    bytes: usize,
    asked: Option<Instant>,
}

impl Scans {
    fn note(&self, call: &Symbols) {
        let mut kept = self.kept.lock();
        kept.asked = Some(Instant::now());
        let lost = call.lost.iter().chain(call.targets.iter().copied());
        kept.lost.entry(call.volume).or_default().extend(lost);
    }

    fn lost(&self, call: &Symbols) -> ShardSet {
        let mut lost = self.kept.lock().lost.get(&call.volume).cloned().unwrap_or_default();
        lost.extend(call.targets.iter().copied());
        lost
    }

    fn slot(&self, id: StripeId, axis: Axis) -> Slot {
        let mut kept = self.kept.lock();
        kept.asked = Some(Instant::now());
        kept.slots.entry((id, axis)).or_default().clone()
    }

    fn charge(&self, id: StripeId, axis: Axis, bytes: usize) {
        let mut kept = self.kept.lock();
        kept.oldest_first.push_back((id, axis, bytes));
        kept.bytes += bytes;
        while kept.bytes > KEEP_BYTES
            && let Some((id, axis, bytes)) = kept.oldest_first.pop_front()
        {
            kept.slots.remove(&(id, axis));
            kept.bytes -= bytes;
        }
    }

    pub fn forget_if_idle(&self) {
        let mut kept = self.kept.lock();
        if kept.asked.is_some_and(|when| when.elapsed() > IDLE_AFTER) {
            *kept = Kept::default();
        }
    }
}

impl Node {
    pub(crate) async fn symbols(
        self: Arc<Self>,
        calls: Many<Symbols>,
        _: Bytes,
    ) -> AnswerMany<Symbols> {
        each(calls, |call| self.give_symbols(call)).await
    }

    async fn give_symbols(&self, call: Symbols) -> Answer<Gave> {
        let code = self.joined()?.code;
        let named = call.lost.iter().chain(call.targets.iter().chain(&call.from).copied());
        if named.max().is_some_and(|shard| shard.index() >= code.shards()) {
            return Err(Refusal::invalid("there is no such shard"));
        }
        check_stripe_count(&call.stripes)?;
        distinct(&call.from).and(distinct(&call.targets))?;
        self.scans.note(&call);
        let (mut gave, mut body) = (Gave::default(), vec![]);
        let numbers: Vec<u32> = call.stripes.iter().collect();
        for run in numbers.chunks(RUN) {
            // In rising order, as every caller locks them.
            let mut slots = vec![];
            for &number in run {
                let id = StripeId { volume: call.volume, number };
                slots.push((id, self.scans.slot(id, call.axis).lock_owned().await));
            }
            self.fill(code, &call, &mut slots).await?;
            for (id, slot) in slots {
                match &*slot {
                    Some(scan) => scan.give(code, &call, &mut gave, &mut body),
                    None => gave.absent.extend(call.from.iter().map(|&shard| (id.number, shard))),
                }
                fits_a_reply(body.len() + size_of_val(&gave.absent[..]))?;
            }
        }
        Ok((gave, vec![body.into()]))
    }

    /// Reads the stripes whose symbols are not waiting already.
    async fn fill(
        &self,
        code: Code,
        call: &Symbols,
        slots: &mut [(StripeId, Locked)],
    ) -> Result<(), Refusal> {
        let unread =
            slots.iter_mut().filter(|(_, slot)| !slot.as_ref().is_some_and(|s| s.serves(call)));
        let mut unread: VecDeque<_> = unread.collect();
        while !unread.is_empty() {
            let ids: Vec<_> = unread.iter().map(|(id, _)| *id).collect();
            let (store, from, axis) = (self.store.clone(), call.from.clone(), call.axis);
            // At a low rate it is waking for a read that costs, so they are few and take turns.
            let enough = self.reading.step_bytes();
            let _turn =
                if enough < LARGEST_BATCH { Some(self.scans.unpaid.lock().await) } else { None };
            let lost = Arc::new(self.scans.lost(call));
            let batch = self.watchdog.read(move || {
                let (mut scans, mut bytes) = (vec![], 0);
                while bytes < enough
                    && let Some(&id) = ids.get(scans.len())
                {
                    let scan = Scan::read(&store, code, id, axis, &from, lost.clone());
                    bytes +=
                        scan.as_ref().map_or(0, |s| s.stripe.bytes_on(code, axis.other(), &from));
                    scans.push(scan);
                }
                (scans, bytes)
            });
            let (scans, bytes) = batch.await?;
            for ((id, slot), scan) in unread.drain(..scans.len()).zip(scans) {
                let symbols = scan.iter().flat_map(|scan| scan.symbols.values().flatten());
                self.scans.charge(*id, axis, OVERHEAD + symbols.map(Vec::len).sum::<usize>());
                **slot = scan;
            }
            // Paid for afterwards, since only the disk knew the stripes' sizes.
            self.reading.take(bytes).await;
        }
        Ok(())
    }
}

impl Scan {
    fn read(
        store: &Store,
        code: Code,
        id: StripeId,
        axis: Axis,
        from: &[Shard],
        lost: Arc<ShardSet>,
    ) -> Option<Scan> {
        let stripe = from.iter().find_map(|&shard| store.describe(id.slice(shard), id.number))?;
        let layout = stripe.layout(code);
        let targets = stripe.not_empty(code, axis, lost.iter());
        let wanted: Vec<_> = targets.iter().map(|&shard| stripe.sliver_on(code, shard)).collect();
        let givers = stripe.not_empty(code, axis.other(), from.iter().copied());
        let slivers = store.read(&stripe, axis.other(), &givers, Purpose::Rebuild);
        let present = givers.iter().zip(&slivers).filter_map(|(&shard, sliver)| {
            Some((shard, Source { layout, sliver: sliver.as_ref()?, wanted: &wanted }))
        });
        let (shards, sources): (Vec<_>, Vec<_>) = present.unzip();
        let given = redstuff::symbols(axis.other(), &sources).into_iter().map(Some);
        let empty = from.iter().filter(|shard| !givers.contains(shard)).map(|&shard| (shard, None));
        Some(Scan {
            stripe,
            lost,
            targets,
            symbols: shards.into_iter().zip(given).chain(empty).collect(),
        })
    }

    fn serves(&self, call: &Symbols) -> bool {
        call.targets.iter().all(|&target| self.lost.contains(target))
            && call.from.iter().all(|shard| self.symbols.contains_key(shard))
    }

    fn give(&self, code: Code, call: &Symbols, gave: &mut Gave, body: &mut Vec<u8>) {
        let len = self.stripe.layout(code).symbol_len();
        let places =
            call.targets.iter().filter_map(|target| self.targets.binary_search(target).ok());
        let places: Vec<_> = places.map(|place| place * len).collect();
        for &shard in &call.from {
            match self.symbols.get(&shard) {
                None => gave.absent.push((self.stripe.id.number, shard)),
                Some(None) => {}
                Some(Some(symbols)) => {
                    gave.roots = Gave::tally(gave.roots, &self.stripe);
                    places.iter().for_each(|&at| body.extend_from_slice(&symbols[at..at + len]));
                }
            }
        }
    }
}
