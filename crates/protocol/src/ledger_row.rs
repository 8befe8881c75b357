//! A row of the [record of edits](crate::edits) on its way from the ledger into pages.
//!
//! A coordinator puts each row into a page for each of a thousand holders. So what it has to know of a
//! row is decoded once, and kept beside the bytes (`journal/the-switch.md`).

use std::sync::{Arc, OnceLock};

use crate::{
    ContentId,
    edits::{Row, RowId},
    encoding, removals,
};

/// Its clones share the bytes, and what has been decoded.
#[derive(Clone, Debug)]
pub struct LedgerRow {
    pub id: RowId,
    body: Arc<Body>,
}

#[derive(Debug)]
struct Body {
    bytes: Vec<u8>,
    /// `None` if the bytes are no row that this program can read.
    facts: OnceLock<Option<Facts>>,
}

#[derive(Debug)]
struct Facts {
    removed: Vec<ContentId>,
    has_an_unchecked_hold: bool,
}

impl From<(RowId, Vec<u8>)> for LedgerRow {
    fn from((id, bytes): (RowId, Vec<u8>)) -> LedgerRow {
        LedgerRow { id, body: Arc::new(Body { bytes, facts: OnceLock::new() }) }
    }
}

impl LedgerRow {
    pub fn bytes(&self) -> &[u8] {
        &self.body.bytes
    }

    /// The blobs that lose a name or a hold in it. `None` if it can't be read.
    pub fn removed(&self) -> Option<&[ContentId]> {
        Some(&self.facts()?.removed)
    }

    /// See [`Row::has_an_unchecked_hold`].
    pub fn has_an_unchecked_hold(&self) -> bool {
        self.facts().is_some_and(|it| it.has_an_unchecked_hold)
    }

    fn facts(&self) -> Option<&Facts> {
        let decode = || {
            let row = encoding::decode::<Row>(self.bytes()).ok()?;
            let removed = removals::removed_by_row(&row).collect();
            Some(Facts { removed, has_an_unchecked_hold: row.has_an_unchecked_hold() })
        };
        self.body.facts.get_or_init(decode).as_ref()
    }
}
