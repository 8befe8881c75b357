//! Which rows of the record were made without knowing of each other, and which were confirmed.
//!
//! The shape of the branches doesn't show which ledger was the real one. Only an
//! [attestation](Row::attests) does.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
};

use protocol::{
    CommitNumber,
    edits::{Outcome, Row, RowId},
};

use crate::histories::{Bypassed, was_lacked_by};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Proof {
    None,
    /// By a row that only the nodes have.
    New,
    /// By one that the ledger had before this rebuild.
    Known,
}

struct Link {
    previous: RowId,
    commit_number: Option<CommitNumber>,
    /// Then it names no commit, and is proved with the row that follows it.
    has_only_holds: bool,
    /// The last rebuild before it.
    rebuilt: CommitNumber,
    proof: Proof,
    /// The first row of its branch, in which each row follows the last.
    first: RowId,
}

/// Takes the rows, in any order.
#[derive(Default)]
pub struct Links {
    links: BTreeMap<RowId, Link>,
    attestations: Vec<(RowId, RangeInclusive<CommitNumber>, Proof)>,
}

pub struct Branches {
    links: BTreeMap<RowId, Link>,
    bypassed: Vec<Bypassed>,
}

/// The spans are in order.
pub fn is_within(spans: &[Range<RowId>], id: RowId) -> bool {
    spans.get(spans.partition_point(|it| it.end <= id)).is_some_and(|it| it.contains(&id))
}

impl Links {
    pub fn add(&mut self, row: &Row, is_own: bool) {
        // Of an earlier version's rows, only one with a condition names its commit.
        let premise = row.outcomes.iter().find_map(Outcome::premise).map(|it| it.1.commit_number);
        let link = Link {
            previous: row.previous,
            commit_number: row.commit_number.or(premise),
            has_only_holds: row.rebuilt.is_some() && row.commit_number.is_none(),
            rebuilt: row.rebuilt.unwrap_or_default(),
            proof: Proof::None,
            first: row.id,
        };
        self.links.insert(row.id, link);
        let proof = if is_own { Proof::Known } else { Proof::New };
        self.attestations.extend(row.attests.clone().map(|commits| (row.id, commits, proof)));
    }

    pub fn into_branches(mut self, bypassed: Vec<Bypassed>) -> Branches {
        self.prove(Proof::New);
        self.prove(Proof::Known);
        let mut ends = BTreeMap::new();
        for (&id, link) in &mut self.links {
            link.first = ends.remove(&(link.previous, link.rebuilt)).unwrap_or(id);
            ends.insert((id, link.rebuilt), link.first);
        }
        Branches { links: self.links, bypassed }
    }

    /// Each attestation goes back from row to row. Those that meet go on as one.
    fn prove(&mut self, proof: Proof) {
        let walks = self.attestations.iter().filter(|it| it.2 == proof);
        let mut walks =
            BTreeMap::from_iter(walks.map(|(id, it, _)| ((*id, *it.start()), *it.end())));
        let mut before_proved = BTreeSet::new();
        while let Some(((id, rebuilt), through)) = walks.pop_last() {
            let Some(link) = self.links.get_mut(&id) else { continue };
            if before_proved.remove(&(id, rebuilt))
                && link.has_only_holds
                && link.rebuilt == rebuilt
                || link.commit_number.is_some_and(|it| (rebuilt..=through).contains(&it))
            {
                before_proved.insert((link.previous, rebuilt));
                (link.proof, link.rebuilt) = (proof, rebuilt);
            }
            if link.previous < id {
                let last = walks.entry((link.previous, rebuilt)).or_default();
                *last = through.max(*last);
            }
        }
    }
}

impl Branches {
    pub fn proof(&self, id: RowId) -> Proof {
        self.links.get(&id).map_or(Proof::None, |it| it.proof)
    }

    pub fn proved(&self) -> impl Iterator<Item = RowId> {
        self.links.iter().filter(|(_, link)| link.proof > Proof::None).map(|(&id, _)| id)
    }

    /// Of these rows, the last in each branch. A row that is apart from any is apart from one of those.
    pub fn last_in_each(&self, rows: impl Iterator<Item = RowId>) -> Vec<RowId> {
        let mut last = BTreeMap::<RowId, RowId>::new();
        for id in rows {
            let newest = last.entry(self.links[&id].first).or_default();
            *newest = id.max(*newest);
        }
        last.into_values().collect()
    }

    /// Whether it is sure that neither's ledger had the other row. Across a gap it is not.
    pub fn are_apart(&self, one: RowId, other: RowId) -> bool {
        let (earlier, later) = (one.min(other), one.max(other));
        let (of_earlier, mut link) = (&self.links[&earlier], &self.links[&later]);
        match link.rebuilt.cmp(&of_earlier.rebuilt) {
            // A rebuild has all the rows that it finds, though its next row follows only one.
            Ordering::Greater => return was_lacked_by(&self.bypassed, earlier, link.rebuilt),
            Ordering::Less => return true,
            Ordering::Equal => {}
        }
        while link.first > earlier {
            let fork = self.links[&link.first].previous;
            match self.links.get(&fork).filter(|_| fork < link.first) {
                _ if fork < earlier => return true,
                Some(parent) => link = parent,
                None => return false,
            }
        }
        link.first != of_earlier.first
    }
}
