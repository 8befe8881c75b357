//! Which copy of each blob stands, by the rows that save and purge them. The nodes' slivers can't tell:
//! the newest copy may be a duplicate that was dropped, and the ledger's may have been replaced.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream};
use ledger::Remains;
use protocol::{
    Blob, ContentId, Lease, SavedBlob, Shard, Slice, Stripe, StripeId, StripeSet, Volume,
    edits::{Outcome, Row, RowId},
    to_node::Identify,
};
use tokio::time::timeout;

use super::needs_scan;
use crate::{conflicts, nodes::Nodes, progress::Progress};

/// Each is one call to one node, and a seek there for each extent.
const GROUPS_AT_ONCE: usize = 256;
const BLOBS_A_GROUP: usize = 16;

/// A node that is slower than this is passed over, unless all are.
const DESCRIBE_WITHIN: std::time::Duration = std::time::Duration::from_secs(2);

/// The stripes that one call asks about.
const STRIPES_A_CALL: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    /// Rows only hold or name it.
    Unchanged,
    Saved {
        row: RowId,
        copy: [u8; 16],
        is_on_the_nodes: bool,
    },
    Purged,
}

impl Fate {
    /// `None` if two copies of the ledger may each have confirmed another copy of the blob.
    fn after(
        self,
        row: RowId,
        blob: &SavedBlob,
        is_on_the_nodes: bool,
        is_one_history: bool,
    ) -> Option<Fate> {
        let new = Fate::Saved { row, copy: blob.copy(), is_on_the_nodes };
        match self {
            Fate::Saved { copy, is_on_the_nodes: true, .. } if !is_one_history => {
                match is_on_the_nodes {
                    // It was never confirmed, and the copy that served may have deleted it as a duplicate.
                    false => Some(self),
                    true => (copy == blob.copy() || blob.is_replacement).then_some(new),
                }
            }
            _ => Some(new),
        }
    }
}

/// It takes about 100 bytes for each blob that the rows name.
#[derive(Default)]
pub struct Copies {
    fates: BTreeMap<ContentId, Fate>,
    /// Of any stripe that a row has saved.
    pub first_blocks: BTreeMap<Volume, u32>,
    pub last_block: u32,
}

impl Copies {
    pub async fn of(remains: &mut Remains, progress: &Progress) -> Result<Copies> {
        let (is_one_history, verdicts) = (progress.is_one_history, progress.verdicts.as_ref());
        let (unsaved, vouched) = (remains.unsaved_rows().await?, remains.edits_vouched().await?);
        let (mut copies, mut disputed) = (Copies::default(), None);
        let visit = |row: Row, _| {
            let is_on_the_nodes = !unsaved.contains(&row.id);
            for (place, outcome) in (0..).zip(&row.outcomes) {
                let is_void = matches!(outcome, Outcome::Purged { blob } if verdicts.is_some_and(|it| {
                    it.overruled.contains(&(row.id, place)) && !it.held_in_vain.contains(blob)
                }));
                if !is_void && !copies.note(row.id, outcome, is_on_the_nodes, is_one_history) {
                    disputed = Some(row.id);
                }
            }
        };
        conflicts::each_row(remains, vouched, visit).await?;
        match disputed {
            Some(at) => {
                needs_scan(format!("two copies of the ledger have saved one blob, at {at}"))
            }
            None => Ok(copies),
        }
    }

    /// False if nothing says which copy stands.
    fn note(
        &mut self,
        row: RowId,
        outcome: &Outcome,
        is_on_the_nodes: bool,
        is_one_history: bool,
    ) -> bool {
        match outcome {
            Outcome::Saved { blob } => {
                for Lease { volume, block } in blob.stripes().map(Lease::of) {
                    let first = self.first_blocks.entry(volume).or_insert(block);
                    (*first, self.last_block) = (block.min(*first), block.max(self.last_block));
                }
                let fate = self.fates.entry(blob.id).or_insert(Fate::Unchanged);
                let Some(next) = fate.after(row, blob, is_on_the_nodes, is_one_history) else {
                    return false;
                };
                *fate = next;
            }
            Outcome::Purged { blob } => {
                let fate = self.fates.entry(*blob).or_insert(Fate::Unchanged);
                let has_a_rival = matches!(fate, Fate::Saved { is_on_the_nodes: true, .. });
                if is_one_history || is_on_the_nodes || !has_a_rival {
                    *fate = Fate::Purged;
                }
            }
            _ => {
                if let Some(blob) = outcome.claims() {
                    self.fates.entry(blob).or_insert(Fate::Unchanged);
                }
            }
        }
        true
    }

    /// Every blob that the rows name, with whether it has been purged.
    pub fn named(&self) -> impl Iterator<Item = (ContentId, bool)> {
        self.fates.iter().map(|(&id, &fate)| (id, fate == Fate::Purged))
    }

    fn stands(&self, in_row: RowId, blob: &SavedBlob) -> bool {
        matches!(self.fates.get(&blob.id), Some(&Fate::Saved { row, copy, .. }) if (row, copy) == (in_row, blob.copy()))
    }

    /// Gives each blob the copy that stands, a page of rows at a time.
    pub async fn enter(
        &self,
        nodes: &Nodes,
        remains: &mut Remains,
        progress: &Progress,
        show: &mut (dyn FnMut(u64, u64) + Send),
    ) -> Result<()> {
        let total =
            self.fates.values().filter(|it| matches!(it, Fate::Saved { .. })).count() as u64;
        let (mut after, mut done) = (None, 0);
        loop {
            show(done, total);
            let rows = remains.rows_after(after).await?;
            let Some((last, _)) = rows.last() else { return Ok(()) };
            after = Some(last.id);
            let outcomes =
                rows.iter().flat_map(|(row, _)| row.outcomes.iter().map(|it| (row.id, it)));
            let saved = Vec::from_iter(outcomes.filter_map(|(row, outcome)| match outcome {
                Outcome::Saved { blob } if self.stands(row, blob) => Some(blob),
                _ => None,
            }));
            let mut saved = remains.without_own(saved).await?;
            if !progress.is_one_history {
                saved = without_unsafe_replacements(nodes, remains, saved).await?;
            }
            let groups = Vec::from_iter(saved.chunks(BLOBS_A_GROUP).map(|it| describe(nodes, it)));
            let groups: Vec<_> = stream::iter(groups).buffered(GROUPS_AT_ONCE).collect().await;
            let blobs = groups.into_iter().collect::<Result<Vec<_>>>()?.concat();
            done += blobs.len() as u64;
            if !blobs.is_empty()
                && let Some(id) = remains.enter_blobs(&blobs, progress).await?
            {
                return needs_scan(format!(
                    "two copies of the ledger have both used the number {id}"
                ));
            }
        }
    }
}

/// With two histories, either copy of a blob may be garbage to the ledger that has served. So the
/// ledger's own gives way only to one that n − f shards have.
async fn without_unsafe_replacements<'a>(
    nodes: &Nodes,
    remains: &mut Remains,
    saved: Vec<&'a SavedBlob>,
) -> Result<Vec<&'a SavedBlob>> {
    let mut safe = vec![];
    for new in saved {
        match remains.own_copy(new.id).await? {
            Some(own) if !has_a_quorum(nodes, new).await => {
                if !has_a_quorum(nodes, &own).await {
                    let id = new.id;
                    return needs_scan(format!("too few shards have either copy of blob {id}"));
                }
            }
            _ => safe.push(new),
        }
    }
    Ok(safe)
}

/// Whether n − f shards have each of its stripes.
async fn has_a_quorum(nodes: &Nodes, blob: &SavedBlob) -> bool {
    let (code, blobs) = (nodes.high_water_mark.code, [blob]);
    let shards = (0..code.shards() as u16).map(|it| identify(nodes, Shard(it), &blobs, true));
    let answers = join_all(shards).await;
    let on_a_quorum = |id| {
        let all = || answers.iter().filter_map(|found| found.get(&id).copied());
        all().find(|&stripe| all().filter(|&it| it == stripe).count() >= code.quorum().to_write())
    };
    blob.blob(on_a_quorum).is_some()
}

/// What this shard has under the numbers of these blobs' stripes.
async fn identify(
    nodes: &Nodes,
    shard: Shard,
    blobs: &[&SavedBlob],
    is_patient: bool,
) -> BTreeMap<StripeId, Stripe> {
    let (mut wanted, mut found) = (BTreeMap::<Volume, BTreeSet<_>>::new(), BTreeMap::new());
    for StripeId { volume, number } in blobs.iter().flat_map(|it| it.stripes()) {
        wanted.entry(volume).or_default().insert(number);
    }
    for (volume, numbers) in wanted {
        for numbers in Vec::from_iter(numbers).chunks(STRIPES_A_CALL) {
            let (slice, stripes) = (Slice { volume, shard }, numbers.iter().copied().collect());
            let stripes = ask(nodes, slice, &stripes, is_patient).await;
            found.extend(stripes.into_iter().map(|it| (it.id, it)));
        }
    }
    found
}

/// Asks one node after another for the stripes' roots, until each blob matches its row. A node may lack
/// some, or have another upload's under their numbers.
async fn describe(nodes: &Nodes, saved: &[&SavedBlob]) -> Result<Vec<Blob>> {
    let (mut left, mut blobs, mut found) = (saved.to_vec(), vec![], BTreeMap::new());
    let (shards, first) =
        (nodes.high_water_mark.code.shards(), rand::random_range(0..usize::from(u16::MAX)));
    for turn in 0..2 * shards {
        let shard = Shard(((first + turn) % shards) as u16);
        found.extend(identify(nodes, shard, &left, turn >= shards).await);
        left.retain(|it| it.blob(|id| found.get(&id).copied()).map(|it| blobs.push(it)).is_none());
        if left.is_empty() {
            return Ok(blobs);
        }
    }
    anyhow::bail!(
        "no node that answers has all of blob {}. Start its volume's nodes and run it again. If they \
         are gone for good, add --scan",
        left[0].id
    )
}

async fn ask(nodes: &Nodes, slice: Slice, stripes: &StripeSet, is_patient: bool) -> Vec<Stripe> {
    let mut found = vec![];
    for node in nodes.copies.get(&slice).into_iter().flatten().map(|it| &nodes.all[it.node.index()])
    {
        let (name, high_water_mark) = (node.profile.name.clone(), node.high_water_mark);
        let call = Identify { slice, stripes: stripes.clone(), name, high_water_mark };
        let limit = if is_patient { 30 * DESCRIBE_WITHIN } else { DESCRIBE_WITHIN };
        found.extend(timeout(limit, node.call(&call)).await.into_iter().flatten().flatten());
    }
    found
}

#[cfg(test)]
mod tests {
    use protocol::{CertifiedStripe, Epoch, Root, StripeNumber};

    use super::*;

    const BLOB: ContentId = ContentId([1; 32]);

    fn saved(number: u64, is_replacement: bool) -> Outcome {
        let id = StripeId { volume: Volume(0), number: StripeNumber(number) };
        let stripe = Stripe { id, root: Root([2; 32]), data_len: 1, manifest_len: 1 };
        let stripes = vec![CertifiedStripe { stripe, epoch: Epoch(1), shards: 4 }];
        Outcome::Saved {
            blob: SavedBlob::new(&Blob { id: BLOB, size: 1, stripes }, is_replacement),
        }
    }

    /// The place of the row whose copy stands. Each comes with whether the nodes have it.
    fn standing(rows: &[(Outcome, bool)], is_one_history: bool) -> Result<Option<u8>, ()> {
        let mut copies = Copies::default();
        for (place, (outcome, is_on_the_nodes)) in (0..).zip(rows) {
            copies
                .note(RowId([place; 16]), outcome, *is_on_the_nodes, is_one_history)
                .then_some(())
                .ok_or(())?;
        }
        Ok(if let Fate::Saved { row, .. } = copies.fates[&BLOB] { Some(row.0[0]) } else { None })
    }

    #[test]
    fn the_last_row_decides_unless_only_the_copy_that_fell_behind_has_it() {
        let (first, second, purged) =
            (|| saved(1, false), || saved(2, false), || Outcome::Purged { blob: BLOB });
        for (rows, is_one_history, expected) in [
            (vec![(first(), true), (saved(2, true), false)], true, Ok(Some(1))),
            (vec![(first(), true), (purged(), true)], true, Ok(None)),
            (vec![(first(), true), (purged(), true), (second(), true)], false, Ok(Some(2))),
            (vec![(first(), true), (saved(2, true), true)], false, Ok(Some(1))),
            (vec![(first(), true), (second(), false)], false, Ok(Some(0))),
            (vec![(first(), false), (second(), true)], false, Ok(Some(1))),
            (vec![(first(), true), (purged(), false)], false, Ok(Some(0))),
            (vec![(first(), true), (second(), true)], false, Err(())),
        ] {
            assert_eq!(standing(&rows, is_one_history), expected, "{rows:?}");
        }
    }
}
