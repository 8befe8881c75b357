//! Where the parts of an object begin and end, so that clients can read it by the part.

use std::{iter::repeat_n, ops::Range};

use serde::{Deserialize, Serialize};

use crate::objects::PartRun;

/// It is stored with each name, and in the record of edits, so it has to be small. With no parts, the
/// object is read as one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartLayout {
    runs: Vec<Run>,
    /// The parts' checksums, one after another, or nothing.
    #[serde(with = "serde_bytes")]
    digests: Vec<u8>,
}

/// Parts of one size that follow each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    count: u32,
    size: u64,
}

#[derive(Debug, PartialEq)]
pub struct PlacedPart<'a> {
    pub range: Range<u64>,
    pub digest: Option<&'a [u8]>,
}

impl PartLayout {
    const MOST_RUNS: usize = 1024;
    const MOST_DIGEST_BYTES: usize = 16 << 10;

    pub fn new(sizes: &[u64], digests: Option<Vec<&[u8]>>) -> PartLayout {
        let runs = sizes.chunk_by(u64::eq).map(|run| Run { count: run.len() as u32, size: run[0] });
        let runs = Vec::from_iter(runs);
        if runs.len() > Self::MOST_RUNS {
            return PartLayout::default();
        }
        let digests =
            digests.map(|it| it.concat()).filter(|it| it.len() <= Self::MOST_DIGEST_BYTES);
        PartLayout { runs, digests: digests.unwrap_or_default() }
    }

    pub fn runs(&self) -> Vec<PartRun> {
        self.runs.iter().map(|&Run { count, size }| PartRun { count, size }).collect()
    }

    pub fn count(&self) -> usize {
        self.runs.iter().map(|run| run.count as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = PlacedPart<'_>> {
        let width = self.digests.len() / self.count().max(1);
        let (mut digests, mut end) = (self.digests.chunks(width.max(1)), 0);
        self.runs.iter().flat_map(|run| repeat_n(run.size, run.count as usize)).map(move |size| {
            end += size;
            PlacedPart { range: end - size..end, digest: digests.next() }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encode;

    #[test]
    fn a_layout_of_any_upload_is_small() {
        let (even, hashes) = (vec![8 << 20; 10_000], vec![&[7; 32][..]; 10_000]);
        let layout = PartLayout::new(&even, Some(hashes));
        assert!(encode(&layout).len() < 20);
        let last = PlacedPart { range: 9_999 << 23..10_000 << 23, digest: None };
        assert_eq!((layout.count(), layout.iter().last()), (10_000, Some(last)));

        let uneven = Vec::from_iter((0..10_000).map(|nth| (8 << 20) + nth));
        assert_eq!(PartLayout::new(&uneven[..1000], None).count(), 1000);
        assert_eq!(PartLayout::new(&uneven, None), PartLayout::default());
    }
}
