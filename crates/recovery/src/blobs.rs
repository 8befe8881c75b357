//! Putting blobs together from their manifests, which name stripes by root.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use ledger::{Assembled, Candidate, FoundManifest};
use protocol::{Blob, CertifiedStripe, ContentId, Quorum, Root, StripeId};

/// The stripes that have one root. Those on the most shards come first.
#[derive(Default)]
struct Duplicates(Vec<Candidate>);

/// A place in a blob that needs a stripe of its own, as strong as this one.
pub struct Wanted {
    pub best: CertifiedStripe,
    /// A weaker one with that root, which no blob has.
    pub free: Option<CertifiedStripe>,
}

impl Duplicates {
    fn best(&self) -> &CertifiedStripe {
        &self.0[0].certified
    }

    /// A blob that was never certified, or was being deleted, may lack its own or have a weaker one.
    /// Which blob that is can't be known, so none gets less than the best. Until another has been
    /// made, they share it.
    fn take(&mut self, assembled: &mut Assembled, wanted: &mut Vec<Wanted>) -> CertifiedStripe {
        let (are_several, best) = (self.0.len() > 1, *self.best());
        let free = self.0.iter_mut().find(|candidate| !candidate.is_taken).map(|free| {
            free.is_taken = true;
            free.certified
        });
        match free {
            Some(free) if free.shards == best.shards => {
                assembled.chosen.extend(are_several.then_some(free.stripe.id));
                free
            }
            _ => {
                assembled.shared.insert(best.stripe.id, best);
                wanted.push(Wanted { best, free });
                best
            }
        }
    }
}

/// A manifest that lacks a stripe makes no blob: its upload failed, or its blob was deleted.
/// The manifests are in the order of their blobs' IDs.
pub fn assemble(
    manifests: &[FoundManifest],
    mut candidates: Vec<Candidate>,
    quorum: Quorum,
    is_readable: impl Fn(StripeId) -> bool,
) -> (Assembled, Vec<Wanted>) {
    // Shards don't tell, where the slivers are on nodes that are only read from.
    let root_if_readable =
        |it: &Candidate| is_readable(it.certified.stripe.id).then_some(it.certified.stripe.root);
    let readable = BTreeSet::from_iter(candidates.iter().filter_map(root_if_readable));
    candidates.retain(|it| {
        root_if_readable(it).is_some() || !readable.contains(&it.certified.stripe.root)
    });
    candidates.sort_by_key(|it| Reverse(it.certified.shards));
    let mut by_root = BTreeMap::<Root, Duplicates>::new();
    for candidate in candidates {
        by_root.entry(candidate.certified.stripe.root).or_default().0.push(candidate);
    }
    let (mut assembled, mut wanted) = (Assembled::default(), vec![]);
    for uploads in manifests.chunk_by(|a, b| a.manifest.id == b.manifest.id) {
        let whole = uploads.iter().filter_map(|it| Some((strength(it, &by_root)?, it)));
        let can_be_read = |it: &FoundManifest| it.roots().all(|root| readable.contains(&root));
        // The nodes may still have the plain copy that a rewrite has replaced.
        let is_safe_and_encrypted = |it: &FoundManifest| {
            let is_so = |it: &CertifiedStripe| it.stripe.key().is_some() && it.has_quorum(quorum);
            it.roots().all(|root| is_so(by_root[&root].best()))
        };
        let best = whole.min_by_key(|&(strength, it)| {
            Reverse((can_be_read(it), is_safe_and_encrypted(it), strength))
        });
        let Some((_, upload)) = best else {
            continue;
        };
        let take =
            |root| by_root.get_mut(&root).expect("checked above").take(&mut assembled, &mut wanted);
        let stripes = upload.roots().map(take).collect();
        assembled.blobs.push(Blob { id: upload.manifest.id, size: upload.manifest.size, stripes });
    }
    (assembled, wanted)
}

/// The stripes between which [`assemble`] would choose: those that have one root, and those of a blob
/// that was cut in more than one way.
pub fn alternatives(
    manifests: &[FoundManifest],
    stripes: &[CertifiedStripe],
) -> Vec<CertifiedStripe> {
    let (mut seen, mut roots) = (BTreeSet::new(), BTreeSet::new());
    roots.extend(stripes.iter().map(|it| it.stripe.root).filter(|&root| !seen.insert(root)));
    let uploads = manifests.chunk_by(|a, b| a.manifest.id == b.manifest.id);
    roots.extend(uploads.filter(|it| it.len() > 1).flatten().flat_map(FoundManifest::roots));
    stripes.iter().filter(|it| roots.contains(&it.stripe.root)).copied().collect()
}

/// The blobs of which [`assemble`] would make any.
pub fn whole(manifests: &[FoundManifest], stripes: Vec<CertifiedStripe>) -> BTreeSet<ContentId> {
    let free = |certified| Duplicates(vec![Candidate { certified, is_taken: false }]);
    let by_root = stripes.into_iter().map(|it| (it.stripe.root, free(it))).collect();
    let whole = manifests.iter().filter(|it| strength(it, &by_root).is_some());
    whole.map(|it| it.manifest.id).collect()
}

/// On how many shards an upload's weakest stripe is, if it has them all.
fn strength(upload: &FoundManifest, by_root: &BTreeMap<Root, Duplicates>) -> Option<u16> {
    let best: Vec<_> =
        upload.roots().map(|root| Some(by_root.get(&root)?.best())).collect::<Option<_>>()?;
    let size: u64 = best.iter().map(|it| u64::from(it.stripe.data_len)).sum();
    best.iter().map(|it| it.shards).min().filter(|_| size == upload.manifest.size)
}

#[cfg(test)]
mod tests {
    use protocol::{Epoch, Manifest, Stripe, StripeNumber, Volume};

    use super::*;

    fn stripe(number: u64, root: u8, data_len: u32, shards: u16) -> Candidate {
        let id = StripeId { volume: Volume(0), number: StripeNumber(number) };
        let stripe = Stripe { id, root: Root([root; 32]), data_len, manifest_len: 0 };
        Candidate {
            certified: CertifiedStripe { stripe, epoch: Epoch(1), shards },
            is_taken: false,
        }
    }

    fn quorum() -> Quorum {
        Quorum::new(10, 2).unwrap()
    }

    fn manifest(id: u8, size: u64, earlier: &[u8], last: u8) -> FoundManifest {
        let earlier = earlier.iter().map(|&root| Root([root; 32])).collect();
        FoundManifest {
            manifest: Manifest { id: ContentId([id; 32]), size, earlier },
            last: Root([last; 32]),
        }
    }

    /// Each blob's stripes, and the shared ones.
    fn numbers(manifests: &[FoundManifest], stripes: Vec<Candidate>) -> (Vec<Vec<u64>>, Vec<u64>) {
        let (Assembled { blobs, shared, .. }, _) = assemble(manifests, stripes, quorum(), |_| true);
        let of = |blob: &Blob| blob.stripes.iter().map(|it| it.stripe.id.number.0).collect();
        (blobs.iter().map(of).collect(), shared.keys().map(|id| id.number.0).collect())
    }

    #[test]
    fn repeated_content_takes_a_stripe_for_each_place_and_the_last_may_be_empty() {
        let all = vec![stripe(0, 1, 5, 10), stripe(1, 1, 5, 10), stripe(2, 2, 0, 10)];
        assert_eq!(numbers(&[manifest(9, 10, &[1, 1], 2)], all), (vec![vec![0, 1, 2]], vec![]));
    }

    #[test]
    fn a_failed_upload_takes_no_stripe_from_a_blob_of_this_page_or_an_earlier_one() {
        let mut all = vec![stripe(0, 1, 5, 10), stripe(1, 2, 1, 10), stripe(2, 3, 1, 10)];
        let manifests = [manifest(7, 6, &[1], 2), manifest(8, 6, &[1], 3)];
        assert_eq!(numbers(&manifests, all.clone()), (vec![vec![0, 1], vec![0, 2]], vec![0]));
        all[0].is_taken = true;
        assert_eq!(numbers(&manifests[1..], all), (vec![vec![0, 2]], vec![0]));
    }

    #[test]
    fn no_blob_gets_a_weaker_stripe_than_the_best_with_that_root() {
        let manifests = [manifest(7, 6, &[1], 2), manifest(8, 6, &[1], 3)];
        let lasts = [stripe(2, 2, 1, 10), stripe(3, 3, 1, 10)];
        let all = [[stripe(0, 1, 5, 9), stripe(1, 1, 5, 10)], lasts].concat();
        assert_eq!(numbers(&manifests, all), (vec![vec![1, 2], vec![1, 3]], vec![1]));
    }

    #[test]
    fn a_copy_that_can_be_read_is_chosen_though_no_shard_of_it_counts() {
        let (alike, apart) =
            ([manifest(7, 6, &[], 1)], [manifest(7, 6, &[], 1), manifest(7, 6, &[], 2)]);
        for (manifests, root) in [(&alike[..], 1), (&apart, 2)] {
            let all = vec![stripe(0, 1, 6, 0), stripe(1, root, 6, 0)];
            let (Assembled { blobs, .. }, _) =
                assemble(manifests, all, quorum(), |id| id.number.0 == 1);
            assert_eq!(blobs[0].stripes[0].stripe.id.number.0, 1);
        }
    }

    #[test]
    fn the_stronger_upload_makes_the_blob_and_one_that_lacks_a_stripe_makes_none() {
        let all = vec![stripe(0, 1, 6, 8), stripe(1, 2, 6, 10), stripe(2, 3, 1, 10)];
        let manifests = [manifest(7, 6, &[], 1), manifest(7, 6, &[], 2), manifest(8, 6, &[4], 3)];
        assert_eq!(numbers(&manifests, all), (vec![vec![1]], vec![]));
    }
}
