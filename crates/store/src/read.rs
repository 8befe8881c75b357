//! Reading, on the caller's thread.

use std::io;

use bytes::Bytes;
use protocol::{Axis, Purpose, Shard, Slice, Stripe, StripeNumber, StripeSet};

use crate::{
    Shared, Verified,
    data_dir::Name,
    disk::Cache,
    index::{Entry, Key, Lookup},
};

/// One call's reading, and the damage that it has met.
pub struct Reader<'a> {
    shared: &'a Shared,
    purpose: Purpose,
    cache: Cache,
    /// Bytes of slivers.
    fetched: usize,
    suspects: Vec<(Key, Lookup)>,
    /// What kept it from reading something, without being a sign of damage.
    error: Option<io::Error>,
}

struct Wanted {
    /// Its place in the answer.
    place: usize,
    key: Key,
    entry: Entry,
}

impl Reader<'_> {
    pub fn new(shared: &Shared, purpose: Purpose) -> Reader<'_> {
        // A scrub is there to check the disk, and a copy in memory would hide it.
        let cache = if purpose == Purpose::Scrub { Cache::Bypass } else { Cache::Use };
        Reader { shared, purpose, cache, fetched: 0, suspects: Vec::new(), error: None }
    }

    pub fn describe(mut self, slice: Slice, number: StripeNumber) -> Option<Stripe> {
        let found = Axis::BOTH.into_iter().find_map(|axis| self.find(Key { slice, number, axis }));
        self.report();
        found.map(|entry| entry.stripe)
    }

    pub fn read(mut self, stripe: &Stripe, axis: Axis, shards: &[Shard]) -> Vec<Option<Bytes>> {
        let slivers = self.slivers(stripe, axis, shards);
        self.report();
        slivers
    }

    pub fn read_cached(
        mut self,
        stripe: &Stripe,
        axis: Axis,
        shards: &[Shard],
    ) -> Option<Vec<Option<Bytes>>> {
        self.cache = Cache::Only;
        let slivers = self.slivers(stripe, axis, shards);
        (self.error.is_none() && self.suspects.is_empty()).then_some(slivers)
    }

    /// Reads these for the sake of their checksums, until it has read `enough`. Says how much.
    pub fn check(mut self, keys: impl IntoIterator<Item = Key>, enough: usize) -> usize {
        for key in keys {
            if let Some(entry) = self.find(key) {
                self.fetch(&[Wanted { place: 0, key, entry }], &mut [None]);
            }
            if self.fetched >= enough {
                break;
            }
        }
        let fetched = self.fetched;
        self.report();
        fetched
    }

    pub fn verify_stripes(mut self, slice: Slice, stripes: &StripeSet, enough: usize) -> Verified {
        let (mut verified, mut first_error) = (Verified::default(), None);
        for number in stripes.iter() {
            if self.fetched >= enough.max(1) {
                verified.rest = Some(number);
                break;
            }
            let suspects = self.suspects.len();
            for key in Axis::BOTH.map(|axis| Key { slice, number, axis }) {
                if let Some(entry) = self.find(key) {
                    self.fetch(&[Wanted { place: 0, key, entry }], &mut [None]);
                }
            }
            if self.suspects.len() > suspects || self.error.is_some() {
                verified.failed.insert(number);
            }
            first_error = first_error.or(self.error.take());
        }
        (verified.bytes, self.error) = (self.fetched, first_error);
        self.report();
        verified
    }

    /// Whether a sliver can be read and is sound. One that has just been removed passes.
    pub fn verify(mut self, key: Key) -> bool {
        if let Some(entry) = self.find(key) {
            self.fetch(&[Wanted { place: 0, key, entry }], &mut [None]);
        }
        let is_sound = self.error.is_none() && self.suspects.is_empty();
        self.report();
        is_sound
    }

    fn slivers(&mut self, stripe: &Stripe, axis: Axis, shards: &[Shard]) -> Vec<Option<Bytes>> {
        let mut wanted = Vec::with_capacity(shards.len());
        for (place, &shard) in shards.iter().enumerate() {
            let key = Key::new(stripe.id, shard, axis);
            let entry = self.find(key).filter(|entry| entry.stripe == *stripe);
            wanted.extend(entry.map(|entry| Wanted { place, key, entry }));
        }
        wanted.sort_unstable_by_key(|Wanted { entry, .. }| (entry.record, entry.offset, entry.len));
        let mut slivers = vec![None; shards.len()];
        for run in wanted.chunk_by(|a, b| adjoin(&a.entry, &b.entry)) {
            self.fetch(run, &mut slivers);
        }
        slivers
    }

    fn find(&mut self, key: Key) -> Option<Entry> {
        let cache = if self.cache == Cache::Only { Cache::Only } else { Cache::Use };
        match self.shared.index.find(key, cache, self.shared.counters.read(self.purpose)) {
            Ok(Lookup::Found(entry)) => return Some(entry),
            Ok(Lookup::Absent) => {}
            Ok(Lookup::Rotten) => self.suspects.push((key, Lookup::Rotten)),
            Err(error) => self.error = Some(error),
        }
        None
    }

    /// Fetches slivers that lie end to end in one read.
    fn fetch(&mut self, run: &[Wanted], slivers: &mut [Option<Bytes>]) {
        let name = Name::Segment(run[0].entry.record.segment);
        let (start, end) = (run[0].entry.extent().start, run[run.len() - 1].entry.extent().end);
        let bytes = match self.shared.data_dir.read(name, start, (end - start) as usize, self.cache)
        {
            Ok(bytes) => bytes,
            Err(error) => return self.error = Some(error),
        };
        self.shared.counters.read(self.purpose).add(bytes.len() as u64);
        self.fetched += bytes.len();
        for wanted @ Wanted { place, key, entry } in run {
            let from = (entry.extent().start - start) as usize;
            match bytes.get(from..from + entry.len as usize) {
                Some(sliver) if entry.matches(sliver) => {
                    slivers[*place] = Some(bytes.slice_ref(sliver));
                }
                // One bad sector fails a whole read, and shouldn't cost the neighbours.
                None if run.len() > 1 => self.fetch(std::slice::from_ref(wanted), slivers),
                _ => self.suspects.push((*key, Lookup::Found(*entry))),
            }
        }
    }

    /// Waits for the writer, so that `held` has dropped the rotten by the time we return.
    fn report(self) {
        if let Some(error) = self.error {
            tracing::warn!(%error, "couldn't read");
            self.shared.counters.read_errors.add(1);
        }
        if !self.suspects.is_empty() {
            self.shared.queue.doubt(self.suspects);
        }
    }
}

fn adjoin(a: &Entry, b: &Entry) -> bool {
    a.record == b.record && a.extent().end == b.extent().start
}
