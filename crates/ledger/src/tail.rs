//! The end of the [record of edits](protocol::edits) that no quorum of nodes is known to have.
//!
//! A gateway needs those rows as soon as its edit is committed. So the edit's own transaction reads
//! them along with the lock, adds the rows that it writes, and leaves them in the ledger cache.

use protocol::{
    Moment,
    edits::{Row, RowId},
};

use crate::{Prefetch, Result, StoredRow, Txn, decode, sql::sql};

/// Every answer has a copy of the tail. A longer one is cheaper to fetch once for many edits.
const MOST_ROWS: usize = 32;
const MOST_BYTES: usize = 16 << 10;

/// All the rows that the ledger had after one, as of a commit.
#[derive(Clone, Debug)]
pub struct Tail {
    pub moment: Moment,
    pub after: RowId,
    pub rows: Vec<StoredRow>,
}

impl Prefetch {
    /// What [`Txn::keep_tail`] reads.
    pub fn tail() -> [Prefetch; 2] {
        [Prefetch::saved_edit(), Prefetch::unsaved_rows()]
    }

    pub(crate) fn unsaved_rows() -> Prefetch {
        let select = sql!(
            "SELECT substr(body, 1, CAST($1 AS INTEGER)), 0 FROM edits
             WHERE id > coalesce((SELECT saved FROM edits_head), $2) ORDER BY id LIMIT $3",
            MOST_BYTES as i64 + 1,
            RowId::default().0,
            MOST_ROWS as i64 + 1,
        );
        Prefetch::broad("edits", select)
    }
}

fn is_short<'a>(rows: impl ExactSizeIterator<Item = &'a Vec<u8>>) -> bool {
    rows.len() <= MOST_ROWS && rows.map(Vec::len).sum::<usize>() <= MOST_BYTES
}

impl Txn {
    /// Has the commit leave the [tail](crate::LedgerCache::tail) in the cache, if that is short.
    pub fn keep_tail(&mut self) {
        self.keeps_tail = true;
    }

    /// To be called before the commit writes its rows.
    pub(crate) async fn read_tail(&mut self) -> Result<()> {
        if !self.keeps_tail {
            return Ok(());
        }
        let after = self.saved_edit().await?;
        let bodies = self.db.read(Prefetch::unsaved_rows()).await?.iter().map(|(body, _)| body);
        if is_short(bodies.clone()) {
            let rows = bodies.map(|body| Some((decode::<Row>(body).ok()?.id, body.clone())));
            self.tail = Option::from_iter(rows).map(|rows| (after, rows));
        }
        Ok(())
    }

    /// To be called once the transaction has all its rows, and its commit number.
    pub(crate) fn take_tail(&mut self) -> Option<Tail> {
        let (after, mut rows) = self.tail.take()?;
        rows.retain(|(id, _)| *id > after);
        let moment = Moment { commit_number: self.head.commit_number, epoch: self.fleet().epoch };
        is_short(rows.iter().map(|(_, body)| body)).then_some(Tail { moment, after, rows })
    }
}
