//! Many bytes XORed down to a few.
//!
//! Both codes are linear, and treat every element of a sliver alike. So the folds of a stripe's
//! slivers obey the same equations as the slivers do, and can be [checked](crate::Summaries) in their place.

use std::{
    array::from_fn,
    ops::{BitXor, BitXorAssign},
};

use serde::{Deserialize, Serialize};

use crate::{Payload, rs, vectors::with_widest};

/// Memory fails at strides that are powers of two, and faults cancel out only if they lie a
/// multiple of the fold's length apart. So that is a prime number of elements.
pub(crate) const LEN: usize = 13 * rs::ELEMENT;

/// Thirteen vector registers of 16 bytes.
const WIDE: usize = 8 * LEN;

/// The same, of 64 bytes.
const WIDEST: usize = 4 * WIDE;

/// Byte `i` is the XOR of the bytes at `i`, `i + LEN`, and so on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold(pub(crate) [u8; LEN]);

impl Fold {
    /// A small stripe takes thousands of these, so every step has a fixed length.
    pub fn of(bytes: &[u8]) -> Fold {
        if bytes.is_empty() {
            return Fold::default();
        }
        let (longest, rest) = bytes.as_chunks::<WIDEST>();
        let (runs, rest) = rest.as_chunks::<WIDE>();
        let mut last = [0; WIDE];
        last[..rest.len()].copy_from_slice(rest);
        let mut sums: [_; WIDE / 8] = from_fn(|at| u64::from_le_bytes(last.as_chunks().0[at]));
        add_runs(&mut sums, runs);
        if !longest.is_empty() {
            with_widest(
                #[inline(always)]
                || {
                    let mut wider = [0; WIDEST / 8];
                    add_runs(&mut wider, longest);
                    for quarter in wider.as_chunks::<{ WIDE / 8 }>().0 {
                        (0..WIDE / 8).for_each(|at| sums[at] ^= quarter[at]);
                    }
                },
            );
        }
        let half: [_; WIDE / 16] = from_fn(|at| (sums[at] ^ sums[at + WIDE / 16]).to_le_bytes());
        let quarters = half.as_flattened().as_chunks().0.iter();
        quarters.fold(Fold::default(), |sum, &quarter| sum ^ Fold(quarter))
    }

    pub fn of_payload(payload: &(impl Payload + ?Sized)) -> Fold {
        let add = |(fold, len): (Fold, _), it: &[u8]| (fold ^ Fold::of(it).at(len), len + it.len());
        payload.buffers().fold((Fold::default(), 0), add).0
    }

    /// The fold of the same bytes with so many zeros before them.
    pub fn at(self, offset: usize) -> Fold {
        let twice = [self.0; 2];
        Fold(*twice.as_flattened()[LEN - offset % LEN..].first_chunk().expect("half is left"))
    }

    /// The folds of `head`, which these bytes begin with, and of the rest. The rest's is right only
    /// if `head` is as it was when this was taken.
    pub fn split(self, head: &[u8]) -> (Fold, Fold) {
        let first = Fold::of(head);
        (first, (self ^ first).at(LEN - head.len() % LEN))
    }
}

#[inline(always)]
fn add_runs<const WORDS: usize, const BYTES: usize>(sums: &mut [u64; WORDS], runs: &[[u8; BYTES]]) {
    for run in runs {
        for (at, sum) in sums.iter_mut().enumerate() {
            *sum ^= u64::from_le_bytes(run.as_chunks().0[at]);
        }
    }
}

impl BitXorAssign for Fold {
    fn bitxor_assign(&mut self, other: Fold) {
        self.0 = from_fn(|at| self.0[at] ^ other.0[at]);
    }
}

impl BitXor for Fold {
    type Output = Fold;

    fn bitxor(mut self, other: Fold) -> Fold {
        self ^= other;
        self
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn it_is_the_plain_xor_however_the_bytes_are_cut(
            buffers in vec(vec(any::<u8>(), 0..2700).prop_map(Bytes::from), 1..5),
        ) {
            let (whole, mut plain) = (buffers.concat(), Fold::default());
            whole.iter().enumerate().for_each(|(at, byte)| plain.0[at % LEN] ^= byte);
            prop_assert_eq!(Fold::of(&whole), plain);
            prop_assert_eq!(Fold::of_payload(&buffers[..]), plain);
            let parts = (Fold::of(&buffers[0]), Fold::of_payload(&buffers[1..]));
            prop_assert_eq!(plain.split(&buffers[0]), parts);
        }
    }
}
