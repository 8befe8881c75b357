//! Putting blobs together from their manifests.

use std::collections::BTreeMap;

use protocol::{Blob, CertifiedStripe, Manifest, Root};

pub struct Assembled {
    pub blobs: Vec<Blob>,
    /// In no blob.
    pub spare: Vec<CertifiedStripe>,
    /// In more than one place, so that no one blob's deletion may drop them.
    pub shared: Vec<CertifiedStripe>,
}

/// The stripes that have one root.
#[derive(Default)]
struct Duplicates {
    /// Those on the most shards first.
    stripes: Vec<CertifiedStripe>,
    taken: usize,
}

impl Duplicates {
    /// There can be too few, if a blob that was never certified lacks its own. Which blob that is
    /// can't be known, so they share.
    fn take(&mut self) -> CertifiedStripe {
        self.taken += 1;
        *self.stripes.get(self.taken - 1).unwrap_or(&self.stripes[0])
    }
}

/// A manifest that lacks a stripe makes no blob: its upload failed, or its blob was deleted.
pub fn assemble(
    mut stripes: Vec<CertifiedStripe>,
    manifests: Vec<(Manifest, CertifiedStripe)>,
) -> Assembled {
    stripes.sort_by_key(|s| std::cmp::Reverse(s.shards));
    let mut by_root = BTreeMap::<Root, Duplicates>::new();
    for stripe in stripes {
        by_root.entry(stripe.stripe.root).or_default().stripes.push(stripe);
    }

    // Of the uploads of one blob, the one whose weakest stripe is on the most shards.
    let mut chosen = BTreeMap::new();
    for (Manifest { id, size, earlier: mut roots }, last) in manifests {
        roots.push(last.stripe.root);
        let best = roots.iter().map(|root| Some(&by_root.get(root)?.stripes[0]));
        let Some(best) = best.collect::<Option<Vec<_>>>() else { continue };
        let whole = best.iter().map(|s| u64::from(s.stripe.data_len)).sum::<u64>() == size;
        let strength = best.iter().map(|s| s.shards).min();
        if whole && chosen.get(&id).is_none_or(|(other, _, _)| strength > *other) {
            chosen.insert(id, (strength, size, roots));
        }
    }
    let mut take = |root| by_root.get_mut(&root).expect("checked above").take();
    let blobs = chosen.into_iter().map(|(id, (_, size, roots))| Blob {
        id,
        size,
        stripes: roots.into_iter().map(&mut take).collect(),
    });
    let mut assembled = Assembled { blobs: blobs.collect(), spare: vec![], shared: vec![] };
    for Duplicates { stripes, taken } in by_root.into_values() {
        if taken > stripes.len() {
            assembled.shared.push(stripes[0]);
        }
        assembled.spare.extend(stripes.into_iter().skip(taken));
    }
    assembled
}

#[cfg(test)]
mod tests {
    use protocol::{ContentId, Epoch, Stripe, StripeId, Volume};

    use super::*;

    fn stripe(number: u64, root: u8, data_len: u32, shards: u16) -> CertifiedStripe {
        let id = StripeId { volume: Volume(0), number: protocol::StripeNumber(number) };
        let stripe = Stripe { id, root: Root([root; 32]), data_len, manifest_len: 0 };
        CertifiedStripe { stripe, epoch: Epoch(1), shards }
    }

    fn manifest(
        id: u8,
        size: u64,
        earlier: &[u8],
        last: &CertifiedStripe,
    ) -> (Manifest, CertifiedStripe) {
        let earlier = earlier.iter().map(|&root| Root([root; 32])).collect();
        (Manifest { id: ContentId([id; 32]), size, earlier }, *last)
    }

    fn numbers(stripes: &[CertifiedStripe]) -> Vec<u64> {
        stripes.iter().map(|s| s.stripe.id.number.0).collect()
    }

    #[test]
    fn repeated_content_takes_a_stripe_for_each_place_and_the_last_may_be_empty() {
        let all = vec![stripe(0, 1, 5, 10), stripe(1, 1, 5, 10), stripe(2, 2, 0, 10)];
        let found = assemble(all.clone(), vec![manifest(9, 10, &[1, 1], &all[2])]);
        assert_eq!(numbers(&found.blobs[0].stripes), [0, 1, 2]);
        assert!(found.spare.is_empty() && found.shared.is_empty());
    }

    #[test]
    fn a_failed_upload_takes_no_stripe_from_a_blob() {
        let all = vec![stripe(0, 1, 5, 10), stripe(1, 2, 1, 10), stripe(2, 3, 1, 10)];
        let manifests = vec![manifest(7, 6, &[1], &all[1]), manifest(8, 6, &[1], &all[2])];
        let found = assemble(all, manifests);
        let blobs: Vec<_> = found.blobs.iter().map(|blob| numbers(&blob.stripes)).collect();
        assert_eq!((blobs, numbers(&found.shared)), (vec![vec![0, 1], vec![0, 2]], vec![0]));
    }

    #[test]
    fn the_stronger_upload_makes_the_blob_and_nothing_is_thrown_away() {
        let all = vec![stripe(0, 1, 6, 8), stripe(1, 2, 6, 10), stripe(2, 3, 1, 10)];
        let (weak, strong) = (manifest(7, 6, &[], &all[0]), manifest(7, 6, &[], &all[1]));
        let found = assemble(all.clone(), vec![weak, strong, manifest(8, 6, &[4], &all[2])]);
        assert_eq!(found.blobs.len(), 1);
        assert_eq!(
            (numbers(&found.blobs[0].stripes), numbers(&found.spare)),
            (vec![1], vec![0, 2])
        );
    }
}
