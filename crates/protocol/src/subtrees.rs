//! The content ID of bytes that arrive in parts, in any order and at different gateways.
//!
//! BLAKE3 is a binary tree over chunks of 1 KiB. A part whose offset is known covers a few whole
//! subtrees, so a few hashes stand for all its bytes, and the parts' hashes merge into the ID.

use blake3::{
    CHUNK_LEN, Hasher,
    hazmat::{self, ChainingValue, HasherExt, Mode},
};
use serde::{Deserialize, Serialize};

use crate::ContentId;

const CHUNK: u64 = CHUNK_LEN as u64;

/// What a stretch of a blob adds to its content ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subtrees {
    offset: u64,
    /// Their lengths and hashes, in order.
    trees: Vec<(u64, ChainingValue)>,
}

impl Subtrees {
    /// A blob up to this long is no tree, and has to be hashed whole.
    pub const TOO_SHORT: u64 = CHUNK;

    /// Whether they hold for a stretch at this offset in a blob of this size.
    pub fn fit(&self, offset: u64, size: u64) -> bool {
        let end = offset + self.trees.iter().map(|(len, _)| len).sum::<u64>();
        offset == self.offset && (end.is_multiple_of(CHUNK) || end == size)
    }

    /// Takes stretches that each fit, and together make a blob that isn't too short.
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
    /// Where the subtree being hashed begins, and where the stretch ends.
    at: u64,
    end: u64,
    hasher: Hasher,
}

impl SubtreeHasher {
    /// An offset within a chunk is rounded down, so the subtrees won't fit there.
    pub fn new(offset: u64, len: u64) -> SubtreeHasher {
        let offset = offset / CHUNK * CHUNK;
        let (done, mut hasher) = (Subtrees { offset, trees: vec![] }, Hasher::new());
        hasher.set_input_offset(offset);
        SubtreeHasher { done, at: offset, end: offset + len, hasher }
    }

    /// How many bytes are still to come.
    pub fn left(&self) -> u64 {
        self.end - self.at - self.hasher.count()
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        assert!(bytes.len() as u64 <= self.left(), "more bytes than the stretch has");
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
        self.done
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
        fn parts_merge_into_the_plain_hash(
            chunks in prop::collection::vec(0..40usize, 0..6),
            tail in prop_oneof![0..5000usize, Just(2048), Just(4096)],
            step in 1..9000usize,
        ) {
            let lens: Vec<_> = chunks.iter().map(|count| count * CHUNK_LEN).chain([tail]).collect();
            let blob: Vec<u8> = (0..lens.iter().sum()).map(|i: usize| (i % 251) as u8).collect();
            prop_assume!(blob.len() as u64 > Subtrees::TOO_SHORT);
            let (mut at, mut parts) = (0, vec![]);
            for len in lens {
                let part = hashed(at as u64, &blob[at..at + len], step);
                prop_assert!(part.fit(at as u64, blob.len() as u64));
                parts.push(part);
                at += len;
            }
            prop_assert_eq!(Subtrees::merge(&parts).0, *blake3::hash(&blob).as_bytes());
        }
    }

    #[test]
    fn they_fit_only_where_they_were_hashed_and_end_a_chunk_or_the_blob() {
        assert!(!hashed(2048, &[0; 1024], 100).fit(1024, 9000));
        assert!(!hashed(2049, &[0; 1023], 100).fit(2049, 3072));
        assert!(!hashed(2048, &[0; 1500], 100).fit(2048, 9000));
    }
}
