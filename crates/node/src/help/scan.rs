//! From slivers on the disk to symbols for every lost shard, and from those to one caller's answer.

use std::sync::Arc;

use bytes::Bytes;
use erasure::redstuff::{self, Source};
use protocol::{
    Axis, Code, Purpose, Shard, ShardSet, Stripe, StripeId, StripeNumber,
    to_node::{Fetch, Gave, Portion, Symbols},
};
use store::{DiskKind, Store};

use crate::{
    long_reads,
    serve::{read_verified, read_verified_from_disk},
};

/// The symbols that one read of a stripe's slivers gave.
pub struct Scan {
    stripe: Stripe,
    symbol_len: usize,
    lost: Arc<ShardSet>,
    /// The lost shards whose slivers are not empty, in order.
    targets: Vec<Shard>,
    /// What each shard that was there gave, in order.
    given: Vec<Given>,
}

struct Given {
    shard: Shard,
    /// One for each target, unless its sliver is empty.
    symbols: Vec<u8>,
    checksums: Vec<u8>,
}

/// What a scan is read from.
pub struct Slivers {
    pub store: Store,
    pub code: Code,
    /// No sliver comes from memory, so that the scan can count as reading back.
    pub from_disk: bool,
}

impl Scan {
    /// Scans the first of these stripes, until it has read `enough`. Says how much it did read.
    pub fn read(
        slivers: &Slivers,
        ids: &[StripeId],
        axis: Axis,
        from: &[Shard],
        lost: ShardSet,
        enough: usize,
    ) -> (Vec<Option<Scan>>, usize) {
        let (store, code) = (&slivers.store, slivers.code);
        let (lost_shards, lost) = (Vec::from_iter(lost.iter()), Arc::new(lost));
        let (mut scans, mut bytes) = (vec![], 0);
        let scan = |id: StripeId| {
            let stripe =
                from.iter().find_map(|&shard| store.describe(id.slice(shard), id.number))?;
            Some(Scan {
                stripe,
                symbol_len: stripe.layout(code).symbol_len(),
                lost: lost.clone(),
                targets: stripe.not_empty(code, axis, &lost_shards).collect(),
                given: vec![],
            })
        };
        while bytes < enough
            && let Some(&id) = ids.get(scans.len())
        {
            let scan = scan(id);
            bytes += scan.as_ref().map_or(0, |s| s.stripe.bytes_on(code, axis.other(), from));
            scans.push(scan);
        }
        let found =
            || scans.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?.stripe)));
        let read = slivers.read(found().map(|it| it.1), axis.other(), from);
        let named = found().flat_map(|(place, _)| from.iter().map(move |&shard| (place, shard)));
        let slivers = named.zip(read).filter_map(|((place, shard), it)| Some((place, shard, it?)));
        let slivers = Vec::from_iter(slivers);

        // All stripes at once, since a symbol is far narrower than what the arithmetic works on.
        let wanted = |Scan { stripe, targets, .. }: &Scan| {
            let wanted = targets.iter().map(|&shard| stripe.sliver_on(code, shard));
            (stripe.layout(code), Vec::from_iter(wanted))
        };
        let wanted = Vec::from_iter(scans.iter().map(|scan| scan.as_ref().map(wanted)));
        let sources = slivers.iter().map(|(place, _, sliver)| {
            let (layout, wanted) = wanted[*place].as_ref().expect("it gave a sliver");
            let (body, _) = layout.split(sliver);
            Source { layout: *layout, body, wanted: if body.is_empty() { &[] } else { wanted } }
        });
        let symbols = redstuff::symbols(axis.other(), &Vec::from_iter(sources));
        for ((place, shard, sliver), symbols) in slivers.into_iter().zip(symbols) {
            let scan = scans[place].as_mut().expect("it gave a sliver");
            let checksums = scan.stripe.layout(code).split(&sliver).1.into();
            scan.given.push(Given { shard, symbols, checksums });
        }
        scans.iter_mut().flatten().for_each(|scan| scan.given.sort_by_key(|given| given.shard));
        (scans, bytes)
    }

    /// The slivers that it has read and verified.
    pub fn slivers(&self) -> impl Iterator<Item = (StripeId, Shard)> {
        self.given.iter().map(|given| (self.stripe.id, given.shard))
    }

    pub fn bytes(&self) -> usize {
        self.given.iter().map(|given| given.symbols.len() + given.checksums.len()).sum()
    }

    pub fn serves(scan: Option<&Scan>, call: &Symbols) -> bool {
        scan.is_some_and(|scan| {
            scan.is_for(&call.targets) && call.from.iter().all(|&it| scan.given_by(it).is_some())
        })
    }

    pub fn is_for(&self, targets: &[Shard]) -> bool {
        targets.iter().all(|&target| self.lost.contains(target))
    }

    /// The shards of `from` that have yet to be read for these lost shards.
    pub fn unread(scan: Option<&Scan>, from: &[Shard], lost: &ShardSet) -> Vec<Shard> {
        let is_read =
            |shard| scan.is_some_and(|it| *it.lost == *lost && it.given_by(shard).is_some());
        from.iter().copied().filter(|&shard| !is_read(shard)).collect()
    }

    /// Keeps what other shards gave earlier. A helper that is itself being handed shards is asked
    /// about those in calls of their own.
    pub fn joined_to(mut self, earlier: Option<Scan>) -> Scan {
        if let Some(earlier) = earlier.filter(|it| it.stripe == self.stripe && it.lost == self.lost)
        {
            self.given.extend(earlier.given);
            self.given.sort_by_key(|given| given.shard);
        }
        self
    }

    fn given_by(&self, shard: Shard) -> Option<&Given> {
        Some(&self.given[self.given.binary_search_by_key(&shard, |given| given.shard).ok()?])
    }
}

impl Slivers {
    /// These shards of each stripe in turn, read as they lie on the disk.
    fn read(
        &self,
        stripes: impl Iterator<Item = Stripe>,
        axis: Axis,
        shards: &[Shard],
    ) -> Vec<Option<Bytes>> {
        let Slivers { ref store, code, from_disk } = *self;
        if store.kind() == DiskKind::Hdd {
            let wanted = stripes.map(|stripe| (stripe, shards.to_vec())).collect();
            let all = Fetch { portion: Portion::Whole(axis), wanted };
            return long_reads::read(store, code, &all, Purpose::Rebuild, from_disk);
        }
        let read = if from_disk { read_verified_from_disk } else { read_verified };
        stripes.flat_map(|it| read(store, code, &it, axis, shards, Purpose::Rebuild)).collect()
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
            let Some(Given { symbols, .. }) = scan.given_by(shard) else {
                gave.absent.push((number, shard));
                continue;
            };
            gave.roots = Gave::tally(gave.roots, &scan.stripe);
            for place in places.iter().filter(|_| !symbols.is_empty()) {
                body.extend(&symbols[place * scan.symbol_len..][..scan.symbol_len]);
            }
        }
        for given in call.checksums_from.iter().filter_map(|&shard| scan.given_by(shard)) {
            body.extend(&given.checksums);
        }
    }

    pub fn bytes(&self) -> usize {
        self.body.len() + size_of_val(&self.gave.absent[..])
    }
}

#[cfg(test)]
mod tests {
    use erasure::WorkerPool;
    use protocol::{Extent, Sealed, Volume};
    use store::{Limits, Sliver, memory::MemoryDisk};

    use super::*;

    #[tokio::test]
    async fn a_hard_disk_is_scanned_in_one_request_for_neighbouring_extents() {
        let (code, axis, shard) = (Code::red_stuff(20, 2).unwrap(), Axis::Secondary, Shard(3));
        let sealed = Sealed::new(vec![7; 400_000], None);
        let sliver = |nth: u8| {
            let number = Extent((nth / 8).into()).stripe(nth % 8);
            let stripe = sealed.named(StripeId { volume: Volume(0), number });
            let list = [vec![(axis, stripe.sliver_on(code, shard))]];
            let (layout, root) = (stripe.layout(code), &stripe.root.0);
            let made = layout.encode(root, sealed.payload(), &list, WorkerPool::ALONE);
            Sliver { stripe, shard, axis, bytes: made.concat().into() }
        };
        let mut slivers = Vec::from_iter((0..32).map(sliver));
        let ids = Vec::from_iter(slivers.iter().map(|it| it.stripe.id));
        slivers.remove(5);
        let disk = MemoryDisk::new(0);
        disk.state().limits = Limits::HDD;
        let store = Store::open(disk.clone(), "node").unwrap();
        store.put(slivers, Purpose::Copy).await.unwrap();

        let (before, lost) = (disk.state().direct_reads, ShardSet::from_iter([Shard(0)]));
        let slivers = Slivers { store, code, from_disk: false };
        let (scans, _) = Scan::read(&slivers, &ids, axis.other(), &[shard], lost, usize::MAX);
        assert_eq!(disk.state().direct_reads - before, 1);
        for (nth, scan) in scans.iter().enumerate() {
            assert_eq!(scan.as_ref().is_some_and(|it| it.given_by(shard).is_some()), nth != 5);
        }
    }
}
