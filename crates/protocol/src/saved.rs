//! Where a blob is, as the [record of edits](crate::edits) has it.
//!
//! Every holder of the first volume keeps a month of rows, so a row has the stripes' numbers and not
//! their roots. Any node that has the stripes can give those, and the digest shows whether it is right.

use serde::{Deserialize, Serialize};

use crate::{Blob, CertifiedStripe, ContentId, Epoch, Stripe, StripeId, StripeNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBlob {
    pub id: ContentId,
    /// Its stripes, in order.
    runs: Vec<Run>,
    digest: [u8; 16],
    /// The least of any of its stripes.
    epoch: Epoch,
    shards: u16,
    /// The ledger had another copy of the blob.
    pub is_replacement: bool,
}

/// Stripes with consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: StripeId,
    count: u16,
}

impl Run {
    fn nth(self, nth: u16) -> StripeId {
        let number = StripeNumber(self.first.number.0.wrapping_add(nth.into()));
        StripeId { number, ..self.first }
    }
}

fn digest<'a>(stripes: impl Iterator<Item = &'a Stripe>) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new_derive_key("shardtide 1 saved blob");
    stripes.for_each(|stripe| _ = hasher.update(&stripe.canonical()));
    *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
}

impl SavedBlob {
    pub fn new(Blob { id, stripes, .. }: &Blob, is_replacement: bool) -> SavedBlob {
        let mut runs = Vec::<Run>::new();
        for first in stripes.iter().map(|it| it.stripe.id) {
            match runs.last_mut() {
                Some(run) if run.count < u16::MAX && run.nth(run.count) == first => run.count += 1,
                _ => runs.push(Run { first, count: 1 }),
            }
        }
        SavedBlob {
            id: *id,
            runs,
            digest: digest(stripes.iter().map(|it| &it.stripe)),
            epoch: stripes.iter().map(|it| it.epoch).min().unwrap_or_default(),
            shards: stripes.iter().map(|it| it.shards).min().unwrap_or(0),
            is_replacement,
        }
    }

    /// In order.
    pub fn stripes(&self) -> impl Iterator<Item = StripeId> {
        self.runs.iter().flat_map(|&run| (0..run.count).map(move |nth| run.nth(nth)))
    }

    /// The same for two rows only if they mean the same copy.
    pub fn copy(&self) -> [u8; 16] {
        self.digest
    }

    /// `None` unless `describe` gives the very stripes that were saved.
    pub fn blob(&self, describe: impl Fn(StripeId) -> Option<Stripe>) -> Option<Blob> {
        let SavedBlob { id, epoch, shards, .. } = *self;
        let stripes: Vec<Stripe> = self.stripes().map(describe).collect::<Option<_>>()?;
        (digest(stripes.iter()) == self.digest).then(|| Blob {
            id,
            size: stripes.iter().map(|it| u64::from(it.data_len)).sum(),
            stripes: stripes
                .iter()
                .map(|&stripe| CertifiedStripe { stripe, epoch, shards })
                .collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Extent, Root, Volume, encoding::encode};

    fn stripe(id: StripeId) -> Stripe {
        Stripe { id, root: Root([id.number.place(); 32]), data_len: 20 << 20, manifest_len: 0 }
    }

    fn blob(ids: impl IntoIterator<Item = (u16, u64, u8)>) -> Blob {
        let certified = |(volume, extent, place)| CertifiedStripe {
            stripe: stripe(StripeId {
                volume: Volume(volume),
                number: Extent(extent).stripe(place),
            }),
            epoch: Epoch(3),
            shards: 900,
        };
        let stripes = Vec::from_iter(ids.into_iter().map(certified));
        Blob { id: ContentId([1; 32]), size: stripes.len() as u64 * (20 << 20), stripes }
    }

    #[test]
    fn a_blob_comes_back_in_its_order_and_only_from_its_own_stripes() {
        let blob = blob([(1, 7, 0), (1, 7, 1), (0, 7, 2), (1, 7, 3), (1, 7, 2)]);
        let (saved, last) = (SavedBlob::new(&blob, false), blob.stripes[4].stripe.id);
        assert_eq!(saved.blob(|id| Some(stripe(id))), Some(blob));
        assert_eq!(saved.blob(|id| (id != last).then(|| stripe(id))), None);
        let stray =
            |id| if id == last { Stripe { root: Root([9; 32]), ..stripe(id) } } else { stripe(id) };
        assert_eq!(saved.blob(|id| Some(stray(id))), None);
    }

    #[test]
    fn a_master_takes_under_a_hundred_bytes() {
        let master = blob((0..44).map(|it| (u16::from(it / 32), 5_000_000, it % 32)));
        assert!(encode(&SavedBlob::new(&master, false)).len() < 100);
    }
}
