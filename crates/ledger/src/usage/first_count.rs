//! Counting the rows that were there before the upgrade, or that a rebuild has made without counting.

use futures::FutureExt;
use protocol::{
    ClusterVersion,
    catalog::{Object, Removal, Version},
    usage::State,
};

use super::{COUNTED, HoldCharge, Place, Table, charge_of, is_only_hidden};
use crate::{
    Reader, Result, Txn, decode,
    sql::{Sql, sql},
    statement_batch::StatementBatch,
    txn,
};

/// A row's key, its holder if it has one, its value, and a blob's size.
type Row = (Vec<u8>, String, Vec<u8>, i64);

impl Table {
    fn next(self) -> Table {
        use Table::*;
        match self {
            Objects => KeptVersions,
            KeptVersions => HiddenVersions,
            HiddenVersions => Holds,
            Holds => DroppedHolds,
            DroppedHolds | End => End,
        }
    }

    /// At least so many rows after a key, if it has them. A blob's holds all come together.
    fn page(self, after: &[u8], rows: usize) -> Option<Sql> {
        let select = match self {
            Table::Objects => {
                "SELECT path, '', body, 0 FROM objects WHERE path > $1 ORDER BY path LIMIT $2"
            }
            Table::KeptVersions => {
                "SELECT path, '', body, 0 FROM kept_versions WHERE path > $1 ORDER BY path LIMIT $2"
            }
            Table::HiddenVersions => {
                "SELECT id, '', CAST(body || removal AS BYTEA), 0 FROM versions
                 WHERE id > $1 ORDER BY id LIMIT $2"
            }
            Table::Holds => {
                "SELECT blob, holder,
                        coalesce((SELECT body FROM hold_charges AS it
                                  WHERE it.blob = holds.blob AND it.holder = holds.holder
                                    AND dropped_ms IS NULL), $3),
                        coalesce((SELECT size FROM blobs WHERE id = blob), 0)
                 FROM holds WHERE blob > $1 AND blob <= (
                     SELECT blob FROM (SELECT blob FROM holds WHERE blob > $1 ORDER BY blob LIMIT $2) AS page
                     ORDER BY blob DESC LIMIT 1)
                 ORDER BY blob"
            }
            Table::DroppedHolds => {
                "SELECT blob, holder, body, coalesce(dropped_ms, -1)
                 FROM hold_charges WHERE blob > $1 AND blob <= (
                     SELECT blob FROM (SELECT blob FROM hold_charges WHERE blob > $1 ORDER BY blob LIMIT $2) AS page
                     ORDER BY blob DESC LIMIT 1)
                 ORDER BY blob"
            }
            Table::End => return None,
        };
        Some(sql!(select, after, rows as i64, Vec::new()))
    }
}

impl Txn {
    /// Editors wait for the transaction that counts them.
    pub const COUNTED_AT_ONCE: usize = 1000;

    /// Counts about so many rows, and says whether more are left.
    pub async fn count_usage(&mut self, mut rows: usize) -> Result<bool> {
        self.settle_charges().await?;
        let mut place = self.counted().await?;
        if self.fleet().version < ClusterVersion::V13 || place.table == Table::End {
            return Ok(false);
        }
        while let Some(select) = place.table.page(&place.key, rows).filter(|_| rows > 0) {
            let (table, found) = (place.table, self.db.query::<Row>(select).await?);
            place = match found.last().filter(|_| found.len() >= rows) {
                Some((key, ..)) => Place { table, key: key.clone() },
                None => Place { table: table.next(), key: vec![] },
            };
            rows = rows.saturating_sub(found.len());
            found.into_iter().try_for_each(|row| self.count_row(table, row))?;
        }
        // A key is no secret, but may be long.
        self.set_document(COUNTED, &place).await?;
        Ok(self.charges.counted.insert(place).table != Table::End)
    }

    fn count_row(&mut self, table: Table, (key, holder, value, number): Row) -> Result<()> {
        let of_object = |object: &Object| charge_of(table, &key, object);
        let charge = match table {
            Table::Objects => Some(of_object(&decode(&value)?)),
            Table::KeptVersions => decode::<Version>(&value)?.object().map(of_object),
            Table::HiddenVersions => {
                let (object, last): (Object, Removal) = decode(&value)?;
                is_only_hidden(&object, &last).then(|| of_object(&object))
            }
            Table::Holds if value.is_empty() => {
                let plain = HoldCharge { group: None, bytes: number as u64 };
                if !plain.is_implied() {
                    self.store_hold_charge(decode(&key)?, &holder, Some((&plain, None)))?;
                }
                Some(plain.charge(&holder, State::Current))
            }
            Table::Holds => Some(decode::<HoldCharge>(&value)?.charge(&holder, State::Current)),
            Table::DroppedHolds if number >= 0 => {
                Some(decode::<HoldCharge>(&value)?.charge(&holder, State::Hidden))
            }
            Table::DroppedHolds | Table::End => None,
        };
        charge.into_iter().for_each(|it| self.charges.add(it));
        Ok(())
    }

    /// For a rebuild that changes rows without counting them.
    pub fn count_again(&mut self) {
        forget_count(&mut self.db);
        let charges = &mut self.charges;
        (charges.counted, charges.unsettled) = (Some(Place::default()), vec![]);
        for sum in charges.sums.values_mut() {
            *sum = protocol::usage::Usage { unfinished: sum.unfinished, ..Default::default() };
        }
    }
}

pub(crate) fn forget_count(db: &mut StatementBatch) {
    db.write(sql!("DELETE FROM documents WHERE name = $1", COUNTED));
    db.write(sql!(
        "UPDATE usage SET current_objects = 0, current_bytes = 0, noncurrent_objects = 0,
                          noncurrent_bytes = 0, hidden_objects = 0, hidden_bytes = 0"
    ));
}

impl Reader {
    pub async fn is_counting_usage(&self) -> Result<bool> {
        let counted: Option<Place> = self.read(|db| txn::document(db, COUNTED).boxed()).await?;
        Ok(counted.is_none_or(|it| it.table != Table::End))
    }
}
