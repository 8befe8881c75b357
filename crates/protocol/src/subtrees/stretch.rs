//! The hash of some of a blob's bytes, to which that of the next can be added.
//!
//! So each stripe, and each frame of a read, is hashed by the thread that has it at hand. And a block
//! whose chaining value is known from its stripe's trailer isn't hashed again.

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};

use super::{SubtreeHasher, Subtrees};
use crate::{ContentId, stripe::BLOCK};

const WHOLE: u64 = BLOCK as u64;

/// It holds at most two blocks' bytes, however long it is.
#[derive(Default)]
pub struct Stretch {
    start: u64,
    end: u64,
    /// The bytes before the first of the blob's blocks that begins within it.
    head: Vec<u8>,
    /// The longest subtrees of its whole blocks. None is all of the blob so far, whose root is hashed in
    /// another way.
    trees: Vec<(u64, ChainingValue)>,
    /// The bytes after those.
    tail: Vec<u8>,
}

/// Of a block, or of the beginning of one that ends its blob.
pub(crate) fn value_of(offset: u64, block: &[u8]) -> ChainingValue {
    blake3::Hasher::new().set_input_offset(offset).update(block).finalize_non_root()
}

impl Stretch {
    pub fn at(start: u64) -> Stretch {
        Stretch { start, end: start, ..Stretch::default() }
    }

    pub fn of(start: u64, bytes: &[u8]) -> Stretch {
        let mut stretch = Stretch::at(start);
        stretch.push(bytes);
        stretch
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn push(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = (WHOLE - self.end % WHOLE) as usize;
            let now = bytes.split_off(..room.min(bytes.len())).expect("they are that long");
            if now.len() == BLOCK && self.end > 0 {
                self.push_tree(WHOLE, value_of(self.end, now));
                continue;
            }
            self.expect_more();
            let is_head = self.end < self.start.next_multiple_of(WHOLE);
            if is_head { &mut self.head } else { &mut self.tail }.extend_from_slice(now);
            self.end += now.len() as u64;
            if self.end > WHOLE {
                self.close_tail();
            }
        }
    }

    /// Takes the chaining value that these bytes have at this place.
    pub(crate) fn push_hashed(&mut self, block: &[u8], value: ChainingValue) {
        match block.len() == BLOCK && self.end.is_multiple_of(WHOLE) && self.end > 0 {
            true => self.push_tree(WHOLE, value),
            false => self.push(block),
        }
    }

    /// # Panics
    /// Unless the next begins where this ends.
    pub fn append(&mut self, next: Stretch) {
        assert_eq!(self.end, next.start, "the stretches don't meet");
        self.push(&next.head);
        next.trees.into_iter().for_each(|(len, value)| self.push_tree(len, value));
        self.push(&next.tail);
    }

    fn push_tree(&mut self, len: u64, value: ChainingValue) {
        self.expect_more();
        self.trees.push((len, value));
        self.end += len;
        self.merge(false);
    }

    /// What it has is now known not to be the whole blob.
    fn expect_more(&mut self) {
        self.close_tail();
        self.merge(true);
    }

    fn close_tail(&mut self) {
        if self.tail.len() == BLOCK {
            self.trees.push((WHOLE, value_of(self.end - WHOLE, &self.tail)));
            self.tail.clear();
            self.merge(false);
        }
    }

    fn merge(&mut self, has_more: bool) {
        let end = self.end - self.tail.len() as u64;
        while let [.., (left_len, left), (len, right)] = self.trees[..]
            && left_len == len
            && end.is_multiple_of(2 * len)
            && (has_more || 2 * len < self.end)
        {
            self.trees.truncate(self.trees.len() - 2);
            self.trees.push((2 * len, hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)));
        }
    }

    /// The same as a [`SubtreeHasher`] gives for its bytes.
    pub fn subtrees(&self) -> Subtrees {
        let hashed = |start, bytes: &[u8]| {
            let mut hasher = SubtreeHasher::new(start, bytes.len() as u64);
            hasher.update(bytes);
            hasher.finish()
        };
        let mut all = hashed(self.start, &self.head);
        all.trees.extend(&self.trees);
        all.trees.extend(hashed(self.end - self.tail.len() as u64, &self.tail).trees);
        all
    }

    /// # Panics
    /// Unless it begins the blob.
    pub fn content_id(&self) -> ContentId {
        assert_eq!(self.start, 0, "it is only a part");
        match self.trees.is_empty() {
            true => ContentId(blake3::hash(&self.tail).into()),
            false => Subtrees::merge(&[self.subtrees()]),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn lengths() -> impl Strategy<Value = usize> {
        prop_oneof![0..3000usize, 0..3 * BLOCK, (0..6usize).prop_map(|it| it * BLOCK), Just(BLOCK)]
    }

    proptest! {
        #[test]
        fn stretches_that_are_cut_anywhere_add_up_to_the_plain_hash(
            start in prop_oneof![Just(0), lengths()],
            pieces in prop::collection::vec((lengths(), any::<bool>()), 0..6),
        ) {
            let len = pieces.iter().map(|it| it.0).sum();
            let bytes = Vec::from_iter((0..len).map(|at: usize| (at % 251) as u8));
            let (mut all, mut rest) = (Stretch::at(start as u64), &bytes[..]);
            for (len, is_hashed) in pieces {
                let mut next = Stretch::at(all.end());
                for block in rest.split_off(..len).unwrap().chunks(BLOCK) {
                    match is_hashed && next.end().is_multiple_of(WHOLE) {
                        true => next.push_hashed(block, value_of(next.end(), block)),
                        false => next.push(block),
                    }
                }
                all.append(next);
            }
            let mut plain = SubtreeHasher::new(start as u64, len as u64);
            plain.update(&bytes);
            prop_assert_eq!(all.subtrees(), plain.finish());
            if start == 0 {
                prop_assert_eq!(all.content_id().0, *blake3::hash(&bytes).as_bytes());
            }
        }
    }
}
