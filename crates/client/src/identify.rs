//! The content ID of an upload's parts.
//!
//! Each part was hashed as it arrived, for the place where it was expected to lie. So only the chunks
//! that two parts share are read back, and any part that has turned out to lie elsewhere.

use std::{ops::Range, sync::Arc};

use protocol::{
    ClusterVersion, ContentId, MultipartId, SubtreeHasher, Subtrees,
    catalog::Part,
    rehashed::{KeepSubtrees, Rehashed},
};
use tokio::task::JoinHandle;

use crate::{Client, ReadBack, Result};

impl Client {
    /// What it reads of whole parts it has kept with them, so a try that is cut short is not in vain.
    pub async fn identify(
        self: &Arc<Self>,
        upload: MultipartId,
        parts: &[Part],
    ) -> Result<ContentId> {
        let size = parts.iter().map(|part| part.size).sum();
        let stripes = || parts.iter().flat_map(|part| &part.stripes);
        if size <= Subtrees::TOO_SHORT {
            let mut read = ReadBack::new(self, stripes(), Some(0..size));
            let mut hasher = blake3::Hasher::new();
            while hasher.count() < size {
                hasher = read.hash_next(hasher, |hasher, bytes| _ = hasher.update(bytes)).await?;
            }
            return Ok(ContentId(hasher.finalize().into()));
        }
        let placed = self.subtrees_in_place(upload, parts).await?;
        let mut all = Vec::from_iter(placed.into_iter().map(|it| it.within(size)));
        let seams = Subtrees::gaps(&all, size);
        let mut read = ReadBack::new(self, stripes(), seams.clone());
        for seam in seams {
            all.push(subtrees_of(&mut read, seam).await?);
        }
        all.sort_by_key(|it| it.covered().start);
        Ok(Subtrees::merge(&all))
    }

    async fn subtrees_in_place(
        self: &Arc<Self>,
        multipart: MultipartId,
        parts: &[Part],
    ) -> Result<Vec<Subtrees>> {
        let (mut all, mut misplaced, mut start) = (vec![], vec![], 0);
        for part in parts {
            if part.subtrees.start() != start {
                misplaced.push((all.len(), start..start + part.size));
            }
            all.push(part.subtrees.clone());
            start += part.size;
        }
        let stripes = parts.iter().flat_map(|part| &part.stripes);
        let mut read =
            ReadBack::new(self, stripes, misplaced.iter().map(|(_, range)| range.clone()));
        let (mut unsent, mut sending) = (vec![], None::<JoinHandle<_>>);
        for (nth, range) in misplaced {
            all[nth] = subtrees_of(&mut read, range).await?;
            unsent.push(Rehashed::new(&parts[nth], all[nth].clone()));
            // One call at a time, which outlives this try. If it fails, the next try only takes longer.
            if self.has_version(ClusterVersion::V13)?
                && sending.as_ref().is_none_or(JoinHandle::is_finished)
            {
                let parts = unsent.drain(..unsent.len().min(KeepSubtrees::MOST_PARTS)).collect();
                let (client, call) = (self.clone(), KeepSubtrees { multipart, parts });
                sending = Some(host::spawn(async move { client.call(&call).await }));
            }
        }
        Ok(all)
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
