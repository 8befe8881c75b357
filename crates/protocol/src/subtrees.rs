//! The content ID of bytes that arrive in parts, in any order and at different gateways.
//!
//! BLAKE3 is a binary tree over chunks of 1 KiB. A part whose offset is known covers a few whole
//! subtrees, so a few hashes stand for all its bytes, and the parts' hashes merge into the ID.
//! A chunk that two parts share is in neither's subtrees, and has to be hashed when they are joined.

pub mod stretch;

use std::ops::Range;

use blake3::{
    CHUNK_LEN, Hasher,
    hazmat::{self, ChainingValue, HasherExt, Mode},
};
use serde::{Deserialize, Serialize};

use crate::ContentId;

const CHUNK: u64 = CHUNK_LEN as u64;

/// What a stretch of a blob adds to its content ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subtrees {
    offset: u64,
    /// Their lengths and hashes, in order.
    trees: Vec<(u64, ChainingValue)>,
    /// The stretch began so many bytes before `offset`, within a chunk. From cluster version 13.
    #[serde(default)]
    skipped: u64,
    /// The one that begins within the stretch, once a completion has hashed it.
    #[serde(default)]
    seam: Option<Seam>,
    /// The hash of the skipped bytes, if there are any.
    #[serde(default)]
    head: Option<[u8; 32]>,
}

/// Those of the same bytes in the same place are equal, whatever lies beside them.
impl PartialEq for Subtrees {
    fn eq(&self, other: &Subtrees) -> bool {
        (self.start(), self.head, &self.trees) == (other.start(), other.head, &other.trees)
    }
}

/// Bytes that no one part's subtrees cover.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Seam {
    key: SeamKey,
    offset: u64,
    trees: Vec<(u64, ChainingValue)>,
}

/// Stands for a seam's place, and for the bytes of all the parts that it touches.
pub type SeamKey = [u8; 32];

impl Subtrees {
    /// A blob up to this long is no tree, and has to be hashed whole.
    pub const TOO_SHORT: u64 = CHUNK;

    /// Where the stretch was taken to begin.
    pub fn start(&self) -> u64 {
        self.offset.saturating_sub(self.skipped)
    }

    /// The bytes that they stand for.
    pub fn covered(&self) -> Range<u64> {
        self.offset..self.offset + self.trees.iter().map(|(len, _)| len).sum::<u64>()
    }

    /// Without a last chunk that goes on after the stretch, in a blob of this size.
    pub fn within(mut self, size: u64) -> Subtrees {
        let end = self.covered().end;
        self.trees.pop_if(|_| !end.is_multiple_of(CHUNK) && end != size);
        self
    }

    pub fn keep_seam(&mut self, key: SeamKey, seam: &Subtrees) {
        self.seam = Some(Seam { key, offset: seam.offset, trees: seam.trees.clone() });
    }

    pub fn kept_seam(&self, key: SeamKey) -> Option<Subtrees> {
        let Seam { offset, trees, .. } = self.seam.clone().filter(|it| it.key == key)?;
        Some(Subtrees { offset, trees, skipped: 0, seam: None, head: None })
    }

    /// What these, which are in order, leave uncovered of a blob of this size.
    pub fn gaps(stretches: &[Subtrees], size: u64) -> Vec<Range<u64>> {
        let covered = stretches.iter().map(Subtrees::covered).filter(|it| !it.is_empty());
        let mut end = 0;
        let before = |it: Range<u64>| std::mem::replace(&mut end, it.end)..it.start;
        covered.chain(Some(size..size)).map(before).filter(|gap| !gap.is_empty()).collect()
    }

    /// Takes those that together cover a blob that isn't too short.
    pub fn merge(stretches: &[Subtrees]) -> ContentId {
        let trees: Vec<_> = stretches.iter().flat_map(|stretch| &stretch.trees).copied().collect();
        let (left, right) = children(&trees);
        ContentId(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
    }
}

fn children(trees: &[(u64, ChainingValue)]) -> (ChainingValue, ChainingValue) {
    let hash = |trees: &[(u64, ChainingValue)]| match trees {
        [(_, hash)] => *hash,
        _ => {
            let (left, right) = children(trees);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let mut rest = hazmat::left_subtree_len(trees.iter().map(|(len, _)| len).sum());
    let on_the_left = trees.iter().map_while(|(len, _)| rest.checked_sub(*len).map(|r| rest = r));
    let (left, right) = trees.split_at(on_the_left.count());
    (hash(left), hash(right))
}

/// Hashes a stretch of a known length.
pub struct SubtreeHasher {
    done: Subtrees,
    skipped: Vec<u8>,
    /// Where the subtree being hashed begins, and where the stretch ends.
    at: u64,
    end: u64,
    hasher: Hasher,
}

impl SubtreeHasher {
    pub fn new(start: u64, len: u64) -> SubtreeHasher {
        let (offset, mut hasher) = (start.next_multiple_of(CHUNK), Hasher::new());
        let done =
            Subtrees { offset, trees: vec![], skipped: offset - start, seam: None, head: None };
        hasher.set_input_offset(offset);
        SubtreeHasher { done, skipped: vec![], at: start, end: start + len, hasher }
    }

    /// How many bytes are still to come.
    pub fn left(&self) -> u64 {
        self.end - self.at - self.hasher.count()
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        assert!(bytes.len() as u64 <= self.left(), "more bytes than the stretch has");
        let skip = bytes.len().min(self.done.offset.saturating_sub(self.at) as usize);
        self.skipped.extend_from_slice(&bytes[..skip]);
        (self.at, bytes) = (self.at + skip as u64, &bytes[skip..]);
        while !bytes.is_empty() {
            let len = self.subtree_len();
            let now = bytes.split_off(..bytes.len().min((len - self.hasher.count()) as usize));
            if self.hasher.update(now.expect("it is no longer than they")).count() == len {
                self.done.trees.push((len, self.hasher.finalize_non_root()));
                self.at += len;
                self.hasher = Hasher::new();
                self.hasher.set_input_offset(self.at / CHUNK * CHUNK);
            }
        }
    }

    pub fn finish(self) -> Subtrees {
        assert_eq!(self.left(), 0, "fewer bytes than the stretch has");
        let head = (!self.skipped.is_empty()).then(|| blake3::hash(&self.skipped).into());
        Subtrees { head, ..self.done }
    }

    /// The longest subtree that begins here. It never reaches from 0 to the stretch's end, for
    /// that might be the whole blob, whose root is hashed in another way.
    fn subtree_len(&self) -> u64 {
        let left = self.end - self.at;
        match hazmat::max_subtree_len(self.at) {
            _ if left <= CHUNK => left,
            Some(most) => most.min(1 << left.ilog2()),
            None => hazmat::left_subtree_len(left),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hashed(offset: u64, bytes: &[u8], step: usize) -> Subtrees {
        let mut hasher = SubtreeHasher::new(offset, bytes.len() as u64);
        bytes.chunks(step).for_each(|piece| hasher.update(piece));
        hasher.finish()
    }

    proptest! {
        #[test]
        fn parts_and_their_seams_merge_into_the_plain_hash(
            lens in prop::collection::vec(
                prop_oneof![0..5000usize, (0..40usize).prop_map(|count| count * CHUNK_LEN)], 1..7,
            ),
            step in 1..9000usize,
        ) {
            let blob: Vec<u8> = (0..lens.iter().sum()).map(|i: usize| (i % 251) as u8).collect();
            let size = blob.len() as u64;
            prop_assume!(size > Subtrees::TOO_SHORT);
            let (mut at, mut all) = (0, vec![]);
            for len in lens {
                let part = hashed(at as u64, &blob[at..at + len], step);
                prop_assert_eq!(part.start(), at as u64);
                all.push(part.within(size));
                at += len;
            }
            for seam in Subtrees::gaps(&all, size) {
                prop_assert!(seam.start.is_multiple_of(CHUNK));
                all.push(hashed(seam.start, &blob[seam.start as usize..seam.end as usize], step));
            }
            all.sort_by_key(|it| it.covered().start);
            prop_assert_eq!(Subtrees::merge(&all).0, *blake3::hash(&blob).as_bytes());
        }
    }

    #[test]
    fn they_differ_if_only_a_skipped_byte_does() {
        let mut bytes = [0; 5000];
        let before = hashed(1000, &bytes, 7);
        assert_eq!(before, hashed(1000, &bytes, 5000));
        bytes[0] = 1;
        assert_ne!(before, hashed(1000, &bytes, 7));
    }

    #[test]
    fn only_the_chunk_that_two_parts_share_is_left_over() {
        let parts = [hashed(0, &[0; 5000], 100), hashed(5000, &[0; 5000], 100)];
        let gaps = Subtrees::gaps(&parts.map(|it| it.within(10_000)), 10_000);
        assert_eq!(gaps, Vec::from_iter(Some(4096..5120)));
    }
}
