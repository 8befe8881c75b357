//! The content ID of an upload's parts.
//!
//! Each part was hashed as it arrived, for the place where it was expected to lie. So only the chunks
//! that two parts share are read back, and any part that has turned out to lie elsewhere.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use protocol::{
    ClusterVersion, ContentId, MultipartId, SeamKey, SubtreeHasher, Subtrees,
    catalog::Part,
    rehashed::{KeepSubtrees, Rehashed, hash_of_roots},
};
use tokio::task::JoinHandle;

use crate::{Client, ReadBack, Result};

impl Client {
    /// What it reads it has kept with the parts, so a try that is cut short is not in vain.
    pub async fn identify(
        self: &Arc<Self>,
        upload: MultipartId,
        parts: &[Part],
    ) -> Result<ContentId> {
        let size = parts.iter().map(|part| part.size).sum();
        if size <= Subtrees::TOO_SHORT {
            let mut read =
                ReadBack::new(self, parts.iter().flat_map(|part| &part.stripes), Some(0..size));
            let mut hasher = blake3::Hasher::new();
            while hasher.count() < size {
                hasher = read.hash_next(hasher, |hasher, bytes| _ = hasher.update(bytes)).await?;
            }
            return Ok(ContentId(hasher.finalize().into()));
        }
        let mut hashing = Hashing::new(self, upload, parts);
        hashing.hash_misplaced_parts().await?;
        let mut all = Vec::from_iter(hashing.subtrees.iter().map(|it| it.clone().within(size)));
        all.extend(hashing.hash_seams(Subtrees::gaps(&all, size)).await?);
        all.sort_by_key(|it| it.covered().start);
        Ok(Subtrees::merge(&all))
    }
}

/// One try at the subtrees of some parts.
struct Hashing<'a> {
    client: &'a Arc<Client>,
    multipart: MultipartId,
    parts: &'a [Part],
    /// For each part, where it lies,
    places: Vec<Range<u64>>,
    /// and what is known of it.
    subtrees: Vec<Subtrees>,
    /// The parts of which that is more than the ledger has.
    unsent: BTreeSet<usize>,
    sending: Option<JoinHandle<Result<()>>>,
}

impl<'a> Hashing<'a> {
    fn new(client: &'a Arc<Client>, multipart: MultipartId, parts: &'a [Part]) -> Hashing<'a> {
        let places = parts.iter().scan(0, |end, part| {
            *end += part.size;
            Some(*end - part.size..*end)
        });
        let subtrees = parts.iter().map(|part| part.subtrees.clone()).collect();
        let (places, unsent) = (places.collect(), BTreeSet::new());
        Hashing { client, multipart, parts, places, subtrees, unsent, sending: None }
    }

    fn read(&self, ranges: impl Iterator<Item = Range<u64>>) -> ReadBack {
        ReadBack::new(self.client, self.parts.iter().flat_map(|part| &part.stripes), ranges)
    }

    async fn hash_misplaced_parts(&mut self) -> Result<()> {
        let is_misplaced = |&nth: &usize| self.subtrees[nth].start() != self.places[nth].start;
        let misplaced = Vec::from_iter((0..self.parts.len()).filter(is_misplaced));
        let mut read = self.read(misplaced.iter().map(|&nth| self.places[nth].clone()));
        for nth in misplaced {
            self.subtrees[nth] = subtrees_of(&mut read, self.places[nth].clone()).await?;
            self.keep(nth)?;
        }
        Ok(())
    }

    async fn hash_seams(&mut self, seams: Vec<Range<u64>>) -> Result<Vec<Subtrees>> {
        let (mut hashed, mut unknown) = (vec![], vec![]);
        for seam in seams {
            let (first, key) = self.describe(&seam);
            match self.subtrees[first].kept_seam(key) {
                Some(kept) => hashed.push(kept),
                None => unknown.push((seam, first, key)),
            }
        }
        let mut read = self.read(unknown.iter().map(|(seam, ..)| seam.clone()));
        for (seam, first, key) in unknown {
            let subtrees = subtrees_of(&mut read, seam).await?;
            self.subtrees[first].keep_seam(key, &subtrees);
            self.keep(first)?;
            hashed.push(subtrees);
        }
        Ok(hashed)
    }

    /// The part in which a seam begins, and its key.
    fn describe(&self, seam: &Range<u64>) -> (usize, SeamKey) {
        let first = self.places.partition_point(|it| it.end <= seam.start);
        let mut key = blake3::Hasher::new();
        for number in [seam.start, seam.end, self.places[first].start] {
            key.update(&number.to_le_bytes());
        }
        for part in &self.parts[first..self.places.partition_point(|it| it.start < seam.end)] {
            key.update(&hash_of_roots(part));
        }
        (first, key.finalize().into())
    }

    /// Has the ledger keep what is known of a part. It makes one call at a time, which outlives this
    /// try. If one fails or is never made, the next try only takes longer.
    fn keep(&mut self, nth: usize) -> Result<()> {
        self.unsent.insert(nth);
        let is_idle = self.sending.as_ref().is_none_or(JoinHandle::is_finished);
        if is_idle && self.client.has_version(ClusterVersion::V13)? {
            let next =
                std::iter::from_fn(|| self.unsent.pop_first()).take(KeepSubtrees::MOST_PARTS);
            let parts = next.map(|nth| Rehashed::new(&self.parts[nth], self.subtrees[nth].clone()));
            let call = KeepSubtrees { multipart: self.multipart, parts: parts.collect() };
            let client = self.client.clone();
            self.sending = Some(host::spawn(async move { client.call(&call).await }));
        }
        Ok(())
    }
}

/// Of the range that is next.
async fn subtrees_of(read: &mut ReadBack, range: Range<u64>) -> Result<Subtrees> {
    let mut hasher = SubtreeHasher::new(range.start, range.end - range.start);
    while hasher.left() > 0 {
        hasher = read.hash_next(hasher, SubtreeHasher::update).await?;
    }
    Ok(hasher.finish())
}
