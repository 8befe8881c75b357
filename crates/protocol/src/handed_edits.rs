//! Handing the [record of edits](crate::edits) on from node to node, so that a hundred new holders
//! don't each fetch a month of rows from the ledger.
//!
//! The other node is not trusted. It may lack rows, or have a stale ledger's. So a page counts only if a
//! coordinator has signed its bounds, in this term, and the ledger has the row that ends it. That ledger
//! then had the same history up to that row. Whatever is still missing comes from the ledger.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, CommitNumber, PublicKey,
    call::calls,
    edits::{ListedEdits, Place, RowId, RowPage},
};

calls! {
    // To coordinators.
    345: FindRows => FoundRows, Control;
    // To nodes.
    346: HandOnEdits => ListedEdits, Copy;
}

/// The next of a node's pages that have signed bounds, and any row after this one. All those are encrypted.
#[derive(Debug, Serialize, Deserialize)]
pub struct HandOnEdits {
    pub after: RowId,
    pub from: Place,
}

/// Asks which of these rows the ledger has.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindRows {
    /// The ledger must have this commit.
    pub seen: CommitNumber,
    pub rows: Vec<RowId>,
}

impl FindRows {
    /// About as many pages of one row as a node lists at a time.
    pub const MOST: usize = 4096;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FoundRows {
    pub rows: BTreeSet<RowId>,
    /// The ledger's [`RowPage::rebuilt`].
    pub rebuilt: CommitNumber,
    /// Those that sign for the cluster.
    pub keys: Vec<PublicKey>,
}

impl FoundRows {
    /// Whether the page has just the rows that this ledger has within its bounds.
    pub fn confirms(&self, cluster: ClusterId, page: &RowPage) -> bool {
        page.has_signed_bounds()
            && page.rebuilt == self.rebuilt
            && self.rows.contains(&page.through)
            && page.is_signed(cluster, &self.keys)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Notary, Secret, keys::DataKey};

    #[test]
    fn no_page_can_hide_a_hole() {
        let (notary, cluster, term) =
            (Notary::new(&Secret([1; 32])), ClusterId([2; 16]), CommitNumber(7));
        let (key, id) = (DataKey::new([3; 32], Default::default()), |byte| RowId([byte; 16]));
        let sign = |key, notary, term, through| {
            let rows = [(id(through), crate::encoding::encode(&())).into()];
            RowPage::sign_under(key, notary, cluster, term, id(2), &rows).unwrap()
        };
        let altered = |mut page: RowPage, alter: fn(&mut RowPage)| {
            alter(&mut page);
            page
        };
        let found = FoundRows {
            rows: [id(4), id(6)].into(),
            rebuilt: term,
            keys: vec![notary.public_key()],
        };
        let sound = || sign(Some(&key), &notary, term, 4);
        let earlier = || sign(Some(&key), &notary, CommitNumber(0), 4);
        assert!(found.confirms(cluster, &sound()));
        let stranger = Notary::new(&Secret([9; 32]));
        for (why, page) in [
            ("it claims earlier rows", altered(sound(), |it| it.after = RowId::default())),
            ("it claims later rows", altered(sound(), |it| it.through = RowId([6; 16]))),
            ("a rebuild may have put rows between its own", earlier()),
            ("it claims this term", altered(earlier(), |it| it.rebuilt = CommitNumber(7))),
            ("a stale copy of the ledger made it", sign(Some(&key), &notary, term, 5)),
            ("version 12 signed no bounds", sign(None, &notary, term, 4)),
            ("a node made it up", sign(Some(&key), &stranger, term, 4)),
        ] {
            assert!(!found.confirms(cluster, &page), "{why}");
        }
    }
}
