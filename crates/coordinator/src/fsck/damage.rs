//! From what the nodes say that they lack, to which blobs are degraded or unreadable.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{
    Blob, CertifiedStripe, Epoch, NodeId, Shard, Slice, StripeId, StripeSet, Volume,
    fleet::Assignment, to_node::SliceCheck,
};

/// What each node has said of each slice that it has.
pub type Answers = BTreeMap<(Slice, NodeId), SliceCheck>;

/// What is missing of some stripes of one volume. Both lists are empty in a healthy fleet.
pub struct VolumeDamage {
    /// The nodes that lack slivers, and of which stripes. A previous holder answers only for those
    /// that its successor lacks too, and that are from before that one's first epoch.
    incomplete: BTreeMap<(NodeId, Option<Epoch>), StripeSet>,
    /// For each shard that has lost any, the stripes whose primary not even a previous holder has.
    lost: Vec<StripeSet>,
}

impl VolumeDamage {
    /// A node that has said nothing of a slice lacks all that it was asked about.
    pub fn new(
        volume: Volume,
        assignments: &[Assignment],
        asked: &StripeSet,
        answers: &Answers,
    ) -> VolumeDamage {
        let mut damage = VolumeDamage { incomplete: BTreeMap::new(), lost: vec![] };
        for (shard, assignment) in (0..).map(Shard).zip(assignments) {
            let answer = |node| answers.get(&(Slice { volume, shard }, node));
            let lacked_by = |node| answer(node).map_or(asked, |it| &it.incomplete);
            let incomplete = lacked_by(assignment.holder);
            if incomplete.is_empty() {
                continue;
            }
            *damage.incomplete.entry((assignment.holder, None)).or_default() |= incomplete;
            for &node in &assignment.previous_holders {
                *damage.incomplete.entry((node, Some(assignment.since))).or_default() |=
                    &(incomplete & lacked_by(node));
            }
            let answers = assignment.nodes().filter_map(answer);
            let lost = answers.fold(asked.clone(), |lost, answer| &lost & &answer.no_primary);
            damage.lost.extend((!lost.is_empty()).then_some(lost));
        }
        damage
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct BlobDamage {
    /// The nodes that lack any of its slivers.
    pub nodes: BTreeSet<NodeId>,
    pub unreadable: bool,
}

impl BlobDamage {
    /// A stripe can be read while it has lost at most `survivable` shards.
    pub fn new(
        blob: &Blob,
        volumes: &BTreeMap<Volume, VolumeDamage>,
        survivable: usize,
    ) -> BlobDamage {
        // One that a rebuild has given up has no stripes.
        let mut damage = BlobDamage { unreadable: blob.stripes.is_empty(), nodes: [].into() };
        for (volume, stripes) in stripes_by_volume([blob]) {
            let VolumeDamage { incomplete, lost } = &volumes[&volume];
            let lacking = incomplete.iter().filter(|(_, lacks)| !stripes.is_disjoint(lacks));
            for (&(node, until), lacks) in lacking {
                let was_its = |it: &CertifiedStripe| {
                    let StripeId { volume: of, number } = it.stripe.id;
                    of == volume && lacks.contains(number) && Some(it.epoch) < until
                };
                if until.is_none() || blob.stripes.iter().any(was_its) {
                    damage.nodes.insert(node);
                }
            }
            let losses = |number| lost.iter().filter(|lost| lost.contains(number)).count();
            damage.unreadable |=
                lost.len() > survivable && stripes.iter().any(|number| losses(number) > survivable);
        }
        damage
    }
}

pub fn stripes_by_volume<'a>(
    blobs: impl IntoIterator<Item = &'a Blob>,
) -> BTreeMap<Volume, StripeSet> {
    let mut volumes = BTreeMap::<_, StripeSet>::new();
    for certified in blobs.into_iter().flat_map(|blob| &blob.stripes) {
        volumes.entry(certified.stripe.id.volume).or_default().insert(certified.stripe.id.number);
    }
    volumes
}

#[cfg(test)]
mod tests {
    use protocol::{ContentId, Sealed, StripeNumber, fleet::Contents};

    use super::*;

    /// A node, its shard, and the stripes that it lacks: any sliver of, and the primary of.
    type Said = (u32, u16, &'static [u64], &'static [u64]);

    /// Of a blob with stripes 0 and 1, beside another with stripe 2. Node i holds shard i, node 4
    /// held shard 0, and any two shards will do. Those that aren't listed lack nothing.
    fn damage(silent: &[u32], said: &[Said]) -> (Vec<u32>, bool) {
        damage_in(Epoch(1), silent, said)
    }

    /// The blob is of epoch 1, and the holders' tenures began in this one.
    fn damage_in(since: Epoch, silent: &[u32], said: &[Said]) -> (Vec<u32>, bool) {
        let (volume, set) =
            (Volume(0), |of: &[u64]| StripeSet::from_iter(of.iter().copied().map(StripeNumber)));
        let assignments = (0..4).map(|node| Assignment {
            holder: NodeId(node),
            since,
            contents: Contents::Arriving,
            reading: Default::default(),
            previous_holders: if node == 0 { vec![NodeId(4)] } else { vec![] },
        });
        let whole = (0..5).map(|node| (node, node as u16 % 4, &[][..], &[][..]));
        let said = whole.chain(said.iter().copied()).filter(|said| !silent.contains(&said.0));
        let answers = said.map(|(node, shard, incomplete, no_primary)| {
            let slice = Slice { volume, shard: Shard(shard) };
            let check = SliceCheck {
                slice,
                incomplete: set(incomplete),
                no_primary: set(no_primary),
                is_refused: false,
                is_unrecorded: false,
            };
            ((slice, NodeId(node)), check)
        });
        let of_volume = VolumeDamage::new(
            volume,
            &Vec::from_iter(assignments),
            &set(&[0, 1, 2]),
            &answers.collect(),
        );
        let stripes = [0, 1].map(|number| CertifiedStripe {
            stripe: Sealed::new(vec![], None)
                .named(StripeId { volume, number: StripeNumber(number) }),
            epoch: Epoch(1),
            shards: 0,
        });
        let blob = Blob { id: ContentId([0; 32]), size: 0, stripes: stripes.into() };
        let damage = BlobDamage::new(&blob, &[(volume, of_volume)].into(), 2);
        (damage.nodes.iter().map(|node| node.0).collect(), damage.unreadable)
    }

    #[test]
    fn a_blob_is_degraded_by_its_holders_and_unreadable_only_without_the_previous_ones_too() {
        assert_eq!(damage(&[4], &[]), (vec![], false));
        assert_eq!(damage(&[], &[(1, 1, &[2], &[2])]), (vec![], false));
        assert_eq!(damage(&[], &[(1, 1, &[1], &[])]), (vec![1], false));
        assert_eq!(damage(&[0, 1, 2], &[]), (vec![0, 1, 2], false));
        assert_eq!(damage(&[0, 1, 2, 4], &[]), (vec![0, 1, 2], true));
        assert_eq!(damage(&[0, 1, 2], &[(4, 0, &[1], &[1])]), (vec![0, 1, 2], true));
    }

    #[test]
    fn a_previous_holder_answers_for_what_its_successor_still_needs_from_it() {
        let arriving: Said = (0, 0, &[1], &[1]);
        assert_eq!(damage_in(Epoch(2), &[], &[arriving, (4, 0, &[1], &[])]).0, [0, 4]);
        assert_eq!(damage_in(Epoch(2), &[4], &[arriving]).0, [0, 4]);
        assert_eq!(damage_in(Epoch(2), &[], &[arriving, (4, 0, &[0], &[])]).0, [0]);
        assert_eq!(damage_in(Epoch(1), &[4], &[arriving]).0, [0]);
    }

    #[test]
    fn losses_add_up_only_within_a_stripe() {
        let spread: [Said; 2] = [(2, 2, &[0], &[0]), (3, 3, &[1], &[1])];
        assert_eq!(damage(&[1], &spread), (vec![1, 2, 3], false));
        assert_eq!(damage(&[1], &[spread[0], (3, 3, &[0], &[0])]), (vec![1, 2, 3], true));
    }
}
