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
    Axis, Code, Purpose, Refusal, Shard, ShardSet, Stripe, StripeId, Volume, check_stripe_count,
    to_node::{Gave, Symbols},
};
use redstuff::Source;
use store::Store;
use tokio::time::Instant;

use crate::{
    Node,
    serve::{Answer, distinct, fits_a_reply},
};

/// With f shards lost this is the symbols of over 2 GB of slivers, which is how far one rebuilder
/// can fall behind another before it needs a scan of its own.
const KEEP_BYTES: usize = 256 << 20;

/// About what it costs to remember a stripe at all.
const OVERHEAD: usize = 256;

/// When nobody has asked for this long, the storm is over.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// Locked while the stripe is being read, so that those who want the same wait for it.
type Slot = Arc<tokio::sync::Mutex<Option<Scan>>>;

/// The symbols that one read of a stripe's slivers gave.
struct Scan {
    stripe: Stripe,
    lost: ShardSet,
    /// The lost shards whose slivers are not empty, in order.
    targets: Vec<Shard>,
    /// For each shard that was read, one symbol for each target.
    symbols: BTreeMap<Shard, Vec<u8>>,
}

#[derive(Default)]
pub struct Scans(Mutex<Kept>);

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
        let mut kept = self.0.lock();
        kept.asked = Some(Instant::now());
        let lost = call.lost.iter().chain(call.targets.iter().copied());
        kept.lost.entry(call.volume).or_default().extend(lost);
    }

    fn lost(&self, call: &Symbols) -> ShardSet {
        let mut lost = self.0.lock().lost.get(&call.volume).cloned().unwrap_or_default();
        lost.extend(call.targets.iter().copied());
        lost
    }

    fn slot(&self, id: StripeId, axis: Axis) -> Slot {
        let mut kept = self.0.lock();
        kept.asked = Some(Instant::now());
        kept.slots.entry((id, axis)).or_default().clone()
    }

    fn charge(&self, id: StripeId, axis: Axis, bytes: usize) {
        let mut kept = self.0.lock();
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
        let mut kept = self.0.lock();
        if kept.asked.is_some_and(|when| when.elapsed() > IDLE_AFTER) {
            *kept = Kept::default();
        }
    }
}

impl Node {
    pub(crate) async fn symbols(self: Arc<Self>, call: Symbols, _: Bytes) -> Answer<Gave> {
        let code = self.joined()?.code;
        let named = call.lost.iter().chain(call.targets.iter().chain(&call.from).copied());
        if named.max().is_some_and(|shard| shard.index() >= code.shards()) {
            return Err(Refusal::invalid("there is no such shard"));
        }
        check_stripe_count(&call.stripes)?;
        distinct(&call.from).and(distinct(&call.targets))?;
        self.scans.note(&call);
        let (mut gave, mut body) = (Gave::default(), vec![]);
        for number in &call.stripes {
            let id = StripeId { volume: call.volume, number };
            let slot = self.scans.slot(id, call.axis);
            let mut scan = slot.lock().await;
            if !scan.as_ref().is_some_and(|scan| scan.serves(code, &call)) {
                *scan = self.scan(code, id, &call).await?;
                let symbols = scan.iter().flat_map(|scan| scan.symbols.values());
                self.scans.charge(id, call.axis, OVERHEAD + symbols.map(Vec::len).sum::<usize>());
            }
            match &*scan {
                Some(scan) => scan.give(code, &call, &mut gave, &mut body),
                None => gave.absent.extend(call.from.iter().map(|&shard| (number, shard))),
            }
            fits_a_reply(body.len() + size_of_val(&gave.absent[..]))?;
        }
        Ok((gave, vec![body.into()]))
    }

    async fn scan(
        &self,
        code: Code,
        id: StripeId,
        call: &Symbols,
    ) -> Result<Option<Scan>, Refusal> {
        let (store, from, axis) = (self.store.clone(), call.from.clone(), call.axis);
        let lost = self.scans.lost(call);
        let scan = self.watchdog.read(move || Scan::read(&store, code, id, axis, &from, lost));
        let Some(scan) = scan.await? else { return Ok(None) };
        // Paid for afterwards, since only the disk knew the stripe's size.
        self.reading.take(scan.stripe.bytes_on(code, axis.other(), &call.from)).await;
        Ok(Some(scan))
    }
}

impl Scan {
    fn read(
        store: &Store,
        code: Code,
        id: StripeId,
        axis: Axis,
        from: &[Shard],
        lost: ShardSet,
    ) -> Option<Scan> {
        let stripe = from.iter().find_map(|&shard| store.describe(id.slice(shard), id.number))?;
        let layout = stripe.layout(code);
        let targets = stripe.not_empty(code, axis, lost.iter());
        let wanted: Vec<_> = targets.iter().map(|&shard| stripe.sliver_on(code, shard)).collect();
        let from = stripe.not_empty(code, axis.other(), from.iter().copied());
        let slivers = store.read(&stripe, axis.other(), &from, Purpose::Rebuild);
        let present = from.iter().zip(&slivers).filter_map(|(&shard, sliver)| {
            Some((shard, Source { layout, sliver: sliver.as_ref()?, wanted: &wanted }))
        });
        let (shards, sources): (Vec<_>, Vec<_>) = present.unzip();
        let symbols = shards.into_iter().zip(redstuff::symbols(axis.other(), &sources)).collect();
        Some(Scan { stripe, lost, targets, symbols })
    }

    fn givers(&self, code: Code, call: &Symbols) -> Vec<Shard> {
        self.stripe.not_empty(code, call.axis.other(), call.from.iter().copied())
    }

    fn serves(&self, code: Code, call: &Symbols) -> bool {
        call.targets.iter().all(|&target| self.lost.contains(target))
            && self.givers(code, call).iter().all(|shard| self.symbols.contains_key(shard))
    }

    fn give(&self, code: Code, call: &Symbols, gave: &mut Gave, body: &mut Vec<u8>) {
        let len = self.stripe.layout(code).symbol_len();
        let places =
            call.targets.iter().filter_map(|target| self.targets.binary_search(target).ok());
        let places: Vec<_> = places.map(|place| place * len).collect();
        for shard in self.givers(code, call) {
            let Some(symbols) = self.symbols.get(&shard) else {
                gave.absent.push((self.stripe.id.number, shard));
                continue;
            };
            gave.roots = Gave::tally(gave.roots, &self.stripe);
            places.iter().for_each(|&at| body.extend_from_slice(&symbols[at..at + len]));
        }
    }
}
