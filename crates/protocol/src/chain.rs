//! Which rows of the [record of edits](crate::edits) belong to a dead history (rule 8).
//!
//! Two copies of the ledger may both commit, but whatever they confirm lies on one chain of rows: each
//! stores its mark and then collects the nodes', so the later of two sees the other. A row is *dead*
//! once the record shows that it is off that chain. Nobody was told of it, so a rebuild drops it whole.
//!
//! - Within a [term](crate::fence), the chain leads to the last row that is [attested](Row::attests).
//!   Rows that continue it may have been confirmed, and live.
//! - A rebuild begins a term with every row that lives, and [names their ends](Row::tips). What it has
//!   kept lives for good, since editors build on it. What it has lacked is dead.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    CommitNumber,
    edits::{Row, RowId},
};

/// What a row says of its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Link {
    pub previous: RowId,
    /// Release 0.2.0 doesn't say, and none of its rows is ever dead.
    pub term: Option<CommitNumber>,
    pub commit: Option<CommitNumber>,
    /// The last commit that it attests.
    pub attests: Option<CommitNumber>,
    pub tips: Vec<RowId>,
    /// A rebuild has made it that may have lacked confirmed edits.
    pub follows_a_loss: bool,
}

impl From<&Row> for Link {
    fn from(row: &Row) -> Link {
        Link {
            previous: row.previous,
            term: row.rebuilt,
            commit: row.commit_number,
            attests: row.attests.as_ref().map(|it| *it.end()),
            tips: row.tips.clone(),
            follows_a_loss: row.follows_a_loss || row.tokens.is_some() || row.tokens_from.is_some(),
        }
    }
}

/// Rows of any copies of the ledger. It may have gaps, across which it presumes nothing.
#[derive(Clone, Debug, Default)]
pub struct Chain(BTreeMap<RowId, Link>);

/// Some rows, and all that lead up to them.
#[derive(Default)]
struct Ancestry {
    rows: BTreeSet<RowId>,
    /// The newest that leads up to them and is missing. Of older ones it may lack any.
    floor: RowId,
}

impl Ancestry {
    fn has(&self, id: RowId) -> Option<bool> {
        let is_listed = self.rows.contains(&id);
        (is_listed || id > self.floor).then_some(is_listed)
    }
}

#[derive(Default)]
struct Term {
    rows: Vec<RowId>,
    /// The last row of each attestation.
    attested: BTreeSet<RowId>,
    tips: Vec<RowId>,
    /// The row that has them.
    rebuild: Option<RowId>,
    follows_a_loss: bool,
}

/// What a term's ledger had of earlier terms' rows.
struct Inheritance {
    /// If its rebuild has named the tips.
    kept: Option<Ancestry>,
    /// It had none after this one.
    last: RowId,
    /// It has passed the check of the marks. A scan fences nobody, so until then it may be a rehearsal.
    has_attested: bool,
    follows_a_loss: bool,
}

impl Chain {
    pub fn add(&mut self, id: RowId, link: Link) {
        self.0.insert(id, link);
    }

    pub fn has_an_attested_row(&self) -> bool {
        self.attested().next().is_some()
    }

    /// The last row that each attestation covers. A stale ledger may have put others between the two.
    pub fn attested(&self) -> impl Iterator<Item = RowId> {
        self.0.iter().filter_map(|(&id, attestation)| {
            let (through, term) = (attestation.attests?, attestation.term?);
            let mut of_term = self.walk(id).take_while(|(_, link)| link.term == Some(term));
            of_term.find(|(_, link)| link.commit.is_some_and(|it| it <= through)).map(|it| it.0)
        })
    }

    /// The rows that no other follows, leaving these out.
    pub fn tips_without(&self, left_out: &BTreeSet<RowId>) -> BTreeSet<RowId> {
        let mut tips = BTreeSet::new();
        for (&id, link) in self.0.iter().filter(|(id, _)| !left_out.contains(id)) {
            tips.remove(&link.previous);
            tips.insert(id);
        }
        tips
    }

    /// It has none if two copies have both attested, which takes more than f faults.
    pub fn dead(&self) -> BTreeSet<RowId> {
        let (mut dead, mut later) = (BTreeSet::new(), Vec::<Inheritance>::new());
        if self.tips_without(&dead).len() <= 1 {
            return dead;
        }
        for term in self.terms().into_values().rev() {
            let end = term.attested.last().copied();
            let chain = self.ancestry(end);
            if term.attested.iter().any(|&it| chain.has(it) == Some(false)) {
                return BTreeSet::new();
            }
            let mut apart = BTreeSet::new();
            for &id in &term.rows {
                let previous = self.0[&id].previous;
                let is_apart = apart.contains(&previous)
                    || end.is_some_and(|end| match id > end {
                        true => previous < end,
                        false => chain.has(id) == Some(false),
                    });
                apart.extend(is_apart.then_some(id));
                let is_dead = match inherited(&later, id, is_apart) {
                    Some(is_kept) => !is_kept,
                    None => is_apart && later.is_empty() || dead.contains(&previous),
                };
                if is_dead && chain.rows.contains(&id) {
                    return BTreeSet::new();
                }
                dead.extend(is_dead.then_some(id));
            }
            // A later rebuild may have lacked all of a term that had confirmed nothing.
            let first = term.rebuild.or(term.rows.first().copied());
            if first.is_some_and(|it| !dead.contains(&it)) {
                later.push(self.inheritance(&term));
            }
        }
        dead
    }

    fn terms(&self) -> BTreeMap<CommitNumber, Term> {
        let (mut terms, attested) = (BTreeMap::new(), BTreeSet::from_iter(self.attested()));
        for (&id, link) in &self.0 {
            let Some(number) = link.term else { continue };
            let term: &mut Term = terms.entry(number).or_default();
            term.rows.push(id);
            term.attested.extend(attested.get(&id));
            term.follows_a_loss |= link.follows_a_loss;
            if !link.tips.is_empty() {
                term.tips.extend(&link.tips);
                term.rebuild = Some(id);
            }
        }
        terms
    }

    fn inheritance(&self, term: &Term) -> Inheritance {
        Inheritance {
            kept: term.rebuild.map(|_| self.ancestry(term.tips.iter().copied())),
            last: term.rebuild.or(term.attested.first().copied()).unwrap_or(RowId::MAX),
            has_attested: !term.attested.is_empty(),
            follows_a_loss: term.follows_a_loss,
        }
    }

    /// From this row back, as far as there is no gap.
    fn walk(&self, from: RowId) -> impl Iterator<Item = (RowId, &Link)> {
        let link = |id| self.0.get(&id).map(|link| (id, link));
        std::iter::successors(link(from), move |&(id, it)| link(it.previous).filter(|it| it.0 < id))
    }

    fn ancestry(&self, of: impl IntoIterator<Item = RowId>) -> Ancestry {
        let mut ancestry = Ancestry::default();
        for mut id in of {
            while ancestry.rows.insert(id) {
                match self.0.get(&id) {
                    Some(link) => id = link.previous,
                    None => ancestry.floor = id.max(ancestry.floor),
                }
            }
        }
        ancestry
    }
}

/// Whether the later terms, of which the newest is first, have kept this row, if they show that.
fn inherited(later: &[Inheritance], id: RowId, is_apart: bool) -> Option<bool> {
    if later.iter().any(|it| it.follows_a_loss) {
        return Some(true);
    }
    let (mut is_lacked, is_final) = (None, is_apart || later.iter().any(|it| it.has_attested));
    for (nth, term) in later.iter().enumerate() {
        // A later one's tips need not lead to all that an earlier one had kept.
        let is_next = nth + 1 == later.len();
        match term.kept.as_ref().and_then(|it| it.has(id)) {
            Some(true) => return Some(true),
            Some(false) if is_next && is_final => return Some(false),
            _ if term.has_attested && id > term.last => is_lacked = Some(false),
            // An earlier release has merged whatever it found.
            _ if term.kept.is_none() => return is_lacked.or(Some(true)),
            _ => {}
        }
    }
    is_lacked
}
