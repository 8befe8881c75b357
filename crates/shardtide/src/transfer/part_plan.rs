//! Where a file's parts begin and end. They are whole stripes, unless those don't get through.

use std::{num::NonZeroU64, ops::Range};

use anyhow::{Result, ensure};
use protocol::{
    Blob,
    catalog::{Multipart, SavedPart},
};

use crate::output;

/// The slowest line that an upload waits for takes half a minute over this.
pub const SHORTEST: u64 = 256 << 10;

/// Parts that begin at multiples of this are hashed as they arrive.
const CHUNK: u64 = blake3::CHUNK_LEN as u64;

#[derive(Debug, PartialEq)]
pub struct PlannedPart {
    pub number: u32,
    pub bytes: Range<u64>,
    pub is_saved: bool,
    /// With shorter ones, the parts' numbers would still suffice.
    pub can_shrink: bool,
}

/// Keeps each `saved` part that begins where the one before it ends. A new one is no longer than
/// `longest`, or than a stripe, if the limit on parts allows: an interruption loses that much.
pub fn plan(
    size: u64,
    stripe: NonZeroU64,
    longest: u64,
    saved: &[SavedPart],
) -> Result<Vec<PlannedPart>> {
    // One more stripe has the manifest.
    let (stripe, most) = (stripe.get(), (Blob::MOST_STRIPES as u64 - 1) * stripe.get());
    ensure!(
        size <= most,
        "it is too large: this cluster takes files of up to {}",
        output::size(most)
    );
    let (mut parts, mut at) = (vec![], 0);
    for number in 1..=Multipart::MOST_PARTS {
        let least = (size - at).div_ceil(u64::from(Multipart::MOST_PARTS - number + 1));
        let least = least.next_multiple_of(if least > stripe { stripe } else { CHUNK });
        let least = least.max(SHORTEST.min(stripe));
        let wanted = (size - at).min(least.max(longest.min(stripe) / CHUNK * CHUNK));
        let fits = |it: &&SavedPart| match it.offset {
            Some(offset) => offset == at && (least.min(size - at)..=size - at).contains(&it.size),
            None => it.size == wanted && longest >= stripe,
        };
        let found = saved.binary_search_by_key(&number, |it| it.number).ok().map(|nth| &saved[nth]);
        let (len, is_saved) = found.filter(fits).map_or((wanted, false), |it| (it.size, true));
        parts.push(PlannedPart { number, bytes: at..at + len, is_saved, can_shrink: len > least });
        at += len;
        // An empty blob has one empty part.
        if at == size {
            break;
        }
    }
    Ok(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRIPE: u64 = 23_028_736;

    fn planned(size: u64, longest: u64, saved: &[SavedPart]) -> Vec<PlannedPart> {
        let parts = plan(size, NonZeroU64::new(STRIPE).unwrap(), longest, saved).unwrap();
        let end = parts.iter().try_fold(0, |at, it| (it.bytes.start == at).then_some(it.bytes.end));
        assert_eq!(end, Some(size));
        parts
    }

    #[test]
    fn parts_are_whole_stripes_and_never_too_many() {
        for (size, stripes) in
            [(1 << 30, 1), (10_000 * STRIPE, 1), (10_000 * STRIPE + 1, 2), (65_535 * STRIPE, 7)]
        {
            let parts = planned(size, u64::MAX, &[]);
            assert_eq!(parts[0].bytes, 0..stripes * STRIPE);
            assert!(parts.iter().all(|it| it.bytes.start.is_multiple_of(STRIPE)));
        }
        assert_eq!(planned(0, u64::MAX, &[]).len(), 1);
        assert!(
            plan(65_535 * STRIPE + 1, NonZeroU64::new(STRIPE).unwrap(), u64::MAX, &[]).is_err()
        );
    }

    #[test]
    fn they_shrink_as_far_as_their_numbers_allow() {
        for (size, first) in
            [(60_000_000, SHORTEST), (100_000_000_000, 10_000_384), (1 << 40, 5 * STRIPE)]
        {
            let parts = planned(size, 1, &[]);
            assert_eq!((parts[0].bytes.end, parts[0].can_shrink), (first, false));
        }
        assert!(planned(60_000_000, 1 << 20, &[])[0].can_shrink);
    }

    #[test]
    fn a_saved_part_counts_only_where_it_was_sent_for() {
        let saved = [
            (1, 0, STRIPE),
            (2, STRIPE, 1 << 20),
            (3, 2 * STRIPE, 1 << 20),
            (4, STRIPE + (2 << 20), 1 << 20),
        ];
        let saved =
            saved.map(|(number, offset, size)| SavedPart { number, size, offset: Some(offset) });
        let parts = planned(4 * STRIPE, 1 << 20, &saved);
        assert_eq!(
            Vec::from_iter(parts.iter().filter(|it| it.is_saved).map(|it| it.number)),
            [1, 2, 4]
        );
    }
}
