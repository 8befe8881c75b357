//! From slivers on the disk to symbols for every lost shard, and from those to one caller's answer.

use std::sync::Arc;

use protocol::{
    Axis, Code, Purpose, Shard, ShardSet, Stripe, StripeId, StripeNumber,
    to_node::{Gave, Symbols},
};
use redstuff::Source;
use store::Store;

/// The symbols that one read of a stripe's slivers gave.
pub struct Scan {
    stripe: Stripe,
    symbol_len: usize,
    lost: Arc<ShardSet>,
    /// The lost shards whose slivers are not empty, in order.
    targets: Vec<Shard>,
    /// For each shard that was there, in order, one symbol for each target; `None` if its sliver
    /// is empty.
    symbols: Vec<(Shard, Option<Vec<u8>>)>,
}

impl Scan {
    /// Scans the first of these stripes, until it has read `enough`. Says how much it did read.
    pub fn read(
        store: &Store,
        code: Code,
        ids: &[StripeId],
        axis: Axis,
        from: &[Shard],
        lost: ShardSet,
        enough: usize,
    ) -> (Vec<Option<Scan>>, usize) {
        let (lost_shards, lost) = (Vec::from_iter(lost.iter()), Arc::new(lost));
        let (mut scans, mut slivers, mut bytes) = (vec![], vec![], 0);
        let mut scan = |id: StripeId, place| {
            let stripe =
                from.iter().find_map(|&shard| store.describe(id.slice(shard), id.number))?;
            let givers = Vec::from_iter(stripe.not_empty(code, axis.other(), from));
            let read = store.read(&stripe, axis.other(), &givers, Purpose::Rebuild);
            let read = givers.iter().zip(read);
            slivers.extend(read.filter_map(|(&shard, sliver)| Some((place, shard, sliver?))));
            let empty = from.iter().filter(|shard| !givers.contains(shard));
            Some(Scan {
                stripe,
                symbol_len: stripe.layout(code).symbol_len(),
                lost: lost.clone(),
                targets: stripe.not_empty(code, axis, &lost_shards).collect(),
                symbols: empty.map(|&shard| (shard, None)).collect(),
            })
        };
        while bytes < enough
            && let Some(&id) = ids.get(scans.len())
        {
            let scan = scan(id, scans.len());
            bytes += scan.as_ref().map_or(0, |s| s.stripe.bytes_on(code, axis.other(), from));
            scans.push(scan);
        }

        // All stripes at once, since a symbol is far narrower than what the arithmetic works on.
        let wanted = |Scan { stripe, targets, .. }: &Scan| {
            let wanted = targets.iter().map(|&shard| stripe.sliver_on(code, shard));
            (stripe.layout(code), Vec::from_iter(wanted))
        };
        let wanted = Vec::from_iter(scans.iter().map(|scan| scan.as_ref().map(wanted)));
        let sources = slivers.iter().map(|(place, _, sliver)| {
            let (layout, wanted) = wanted[*place].as_ref().expect("it gave a sliver");
            Source { layout: *layout, sliver, wanted }
        });
        let given = redstuff::symbols(axis.other(), &Vec::from_iter(sources));
        for ((place, shard, _), symbols) in slivers.into_iter().zip(given) {
            scans[place].as_mut().expect("it gave a sliver").symbols.push((shard, Some(symbols)));
        }
        scans.iter_mut().flatten().for_each(|scan| scan.symbols.sort_by_key(|&(shard, _)| shard));
        (scans, bytes)
    }

    pub fn bytes(&self) -> usize {
        self.symbols.iter().flat_map(|(_, symbols)| symbols).map(Vec::len).sum()
    }

    pub fn serves(&self, call: &Symbols) -> bool {
        call.targets.iter().all(|&target| self.lost.contains(target))
            && call.from.iter().all(|&shard| self.symbols_from(shard).is_some())
    }

    fn symbols_from(&self, shard: Shard) -> Option<&Option<Vec<u8>>> {
        let place = self.symbols.binary_search_by_key(&shard, |&(shard, _)| shard).ok()?;
        Some(&self.symbols[place].1)
    }
}

/// The answer to a call, so far.
pub struct Gift<'a> {
    call: &'a Symbols,
    pub gave: Gave,
    pub body: Vec<u8>,
    /// Where the call's targets are among a scan's. Kept only for its memory.
    places: Vec<usize>,
}

impl Gift<'_> {
    pub fn new(call: &Symbols) -> Gift<'_> {
        Gift { call, gave: Gave::default(), body: vec![], places: vec![] }
    }

    /// Adds the next stripe, which has no scan if the node has nothing of it.
    pub fn add(&mut self, number: StripeNumber, scan: Option<&Scan>) {
        let Gift { call, gave, body, places } = self;
        let Some(scan) = scan else {
            return gave.absent.extend(call.from.iter().map(|&shard| (number, shard)));
        };
        places.clear();
        places.extend(call.targets.iter().filter_map(|it| scan.targets.binary_search(it).ok()));
        for &shard in &call.from {
            match scan.symbols_from(shard) {
                None => gave.absent.push((number, shard)),
                Some(None) => {}
                Some(Some(symbols)) => {
                    gave.roots = Gave::tally(gave.roots, &scan.stripe);
                    for place in &*places {
                        body.extend(&symbols[place * scan.symbol_len..][..scan.symbol_len]);
                    }
                }
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.body.len() + size_of_val(&self.gave.absent[..])
    }
}
