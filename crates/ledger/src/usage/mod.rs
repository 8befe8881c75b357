//! Each account's [usage](protocol::usage), which is a sum over the catalog's rows.
//!
//! Whatever adds or removes a row [charges](Txn::charge) for it, and the commit adds the charges up in one
//! statement. So a replay that repeats an outcome counts nothing twice. Rows that were there before are
//! [counted](first_count) by a walk, and until that has passed a row, its changes don't count.

mod first_count;
mod holds;
mod quotas;
mod uploads;

use std::collections::BTreeMap;

use futures::FutureExt;
use protocol::{
    catalog::{Object, Removal},
    usage::{Account, AccountKind, Amount, Charge, Payer, State, Usage, UsagePage},
};
use serde::{Deserialize, Serialize};
use sqlx::query_as;

pub(crate) use self::{first_count::forget_count, holds::HoldCharge, uploads::UploadCharge};
use crate::{Error, Prefetch, Reader, Result, Txn, decode, sql::sql, txn};

const COUNTED: &str = "counted";

/// At most 3 MB.
const PAGE: usize = 10_000;

/// In the order of the first count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Table {
    #[default]
    Objects,
    KeptVersions,
    HiddenVersions,
    Holds,
    DroppedHolds,
    End,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    table: Table,
    key: Vec<u8>,
}

/// One transaction's.
#[derive(Default)]
pub(crate) struct Charges {
    /// The last place that the first count has passed, once that has been read.
    counted: Option<Place>,
    unsettled: Vec<(Place, Charge)>,
    sums: BTreeMap<Account, Usage>,
}

impl Charges {
    fn add(&mut self, Charge { payer, state, amount }: Charge) {
        for account in payer.accounts() {
            let sum = self.sums.entry(account).or_default();
            *sum = sum.with(state, amount);
        }
    }
}

fn key_of(Account { kind, name }: &Account) -> Vec<u8> {
    [&[*kind as u8], name.as_bytes()].concat()
}

/// A row's counts as text, since a prefetched read has only two columns.
macro_rules! counts {
    () => {
        "CAST(current_objects || ' ' || current_bytes || ' ' || noncurrent_objects || ' ' || noncurrent_bytes
              || ' ' || hidden_objects || ' ' || hidden_bytes || ' ' || unfinished_objects || ' '
              || unfinished_bytes AS BYTEA)"
    };
}

fn parse_counts(text: &[u8]) -> Result<Usage> {
    let counts = String::from_utf8_lossy(text);
    match Vec::from_iter(counts.split(' ').map_while(|it| it.parse().ok())).as_chunks() {
        (&[a, b, c, d], []) => {
            Ok(Usage::of([a, b, c, d].map(|[objects, bytes]| Amount { objects, bytes })))
        }
        _ => Err(Error::Unusable(format!("an account's usage is {counts}"))),
    }
}

impl Prefetch {
    /// For any edit that adds or removes a row which is counted.
    pub fn counted() -> Prefetch {
        Prefetch::document(COUNTED)
    }

    pub fn usage(account: &Account) -> Prefetch {
        let select = concat!("SELECT ", counts!(), ", 0 FROM usage WHERE account = $1");
        Prefetch::keyed("usage", sql!(select, key_of(account)))
    }
}

/// Of the row of `objects`, `kept_versions` or `versions` that has this path and this object.
fn charge_of(table: Table, path: &[u8], object: &Object) -> Charge {
    let bucket = path.split(|&it| it == b'/').next().unwrap_or_default();
    let state = match table {
        Table::Objects => State::Current,
        Table::KeptVersions => State::Noncurrent,
        _ => State::Hidden,
    };
    Payer::of(&String::from_utf8_lossy(bucket), object).charge(state, object.size)
}

/// A hidden version that its key still has counts only there.
pub(crate) fn is_only_hidden(object: &Object, last: &Removal) -> bool {
    last.drops_covered || last.covered != Some(object.version())
}

impl Txn {
    fn charge(&mut self, table: Table, key: &[u8], charge: Charge) {
        self.charges.unsettled.push((Place { table, key: key.into() }, charge));
    }

    pub(crate) fn count_in(&mut self, table: Table, path: &[u8], object: &Object) {
        self.charge(table, path, charge_of(table, path, object));
    }

    pub(crate) fn count_out(&mut self, table: Table, path: &[u8], object: &Object) {
        self.charge(table, path, -charge_of(table, path, object));
    }

    /// For a row of `versions` that has been deleted, or is about to be replaced. It takes its `body`, its
    /// `attributes` and its `removal`.
    pub(crate) fn count_out_hidden(&mut self, id: &[u8], row: &[u8]) -> Result<()> {
        let (object, _, last): (Object, protocol::catalog::Attributes, Removal) = decode(row)?;
        if is_only_hidden(&object, &last) {
            self.count_out(Table::HiddenVersions, id, &object);
        }
        Ok(())
    }

    async fn counted(&mut self) -> Result<Place> {
        if self.charges.counted.is_none() {
            self.charges.counted = Some(self.document(COUNTED).await?.unwrap_or_default());
        }
        Ok(self.charges.counted.clone().unwrap_or_default())
    }

    /// If not, no row of the catalog counts, and none need be read for that.
    pub(crate) async fn has_begun_to_count(&mut self) -> Result<bool> {
        Ok(self.counted().await? != Place::default())
    }

    async fn settle_charges(&mut self) -> Result<()> {
        if !self.charges.unsettled.is_empty() {
            let (counted, charges) = (self.counted().await?, &mut self.charges);
            for (place, charge) in std::mem::take(&mut charges.unsettled) {
                if place <= counted {
                    charges.add(charge);
                }
            }
        }
        Ok(())
    }

    pub async fn usage(&mut self, account: &Account) -> Result<Usage> {
        self.settle_charges().await?;
        let stored = self.db.read(Prefetch::usage(account)).await?.first();
        let stored = stored.map_or(Ok(Usage::default()), |it| parse_counts(&it.0))?;
        Ok(stored + self.charges.sums.get(account).copied().unwrap_or_default())
    }

    pub(crate) async fn write_usage(&mut self) -> Result<()> {
        self.settle_charges().await?;
        let sums = std::mem::take(&mut self.charges.sums);
        for (account, sum) in sums.into_iter().filter(|it| it.1 != Usage::default()) {
            let mut upsert = sql!(
                "INSERT INTO usage VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9) ON CONFLICT (account) DO UPDATE SET
                 current_objects = usage.current_objects + excluded.current_objects,
                 current_bytes = usage.current_bytes + excluded.current_bytes,
                 noncurrent_objects = usage.noncurrent_objects + excluded.noncurrent_objects,
                 noncurrent_bytes = usage.noncurrent_bytes + excluded.noncurrent_bytes,
                 hidden_objects = usage.hidden_objects + excluded.hidden_objects,
                 hidden_bytes = usage.hidden_bytes + excluded.hidden_bytes,
                 unfinished_objects = usage.unfinished_objects + excluded.unfinished_objects,
                 unfinished_bytes = usage.unfinished_bytes + excluded.unfinished_bytes",
                key_of(&account),
            );
            let counts = sum.amounts().into_iter().flat_map(|it| [it.objects, it.bytes]);
            upsert.values.extend(counts.map(Into::into));
            self.db.write_row(upsert).forget(&Prefetch::usage(&account));
        }
        Ok(())
    }
}

impl Reader {
    /// It leaves out the accounts that have nothing.
    pub async fn usage(&self, after: Option<&Account>) -> Result<UsagePage> {
        let select = concat!(
            "SELECT account, ",
            counts!(),
            " FROM usage WHERE account > $1
              AND current_objects + noncurrent_objects + hidden_objects + unfinished_objects <> 0
              ORDER BY account LIMIT $2"
        );
        let (after, _turn) = (after.map(key_of).unwrap_or_default(), self.turn_to_list().await?);
        self.read(move |db| {
            async move {
                // In this order, no figure that is too low passes for final.
                let counted: Place = txn::document(db, COUNTED).await?.unwrap_or_default();
                let select = sqlx::AssertSqlSafe(crate::dialect::Dialect::of(db).translate(select));
                let rows: Vec<(Vec<u8>, Vec<u8>)> =
                    query_as(select).bind(after).bind(PAGE as i64).fetch_all(db).await?;
                let (has_more, mut accounts) = (rows.len() == PAGE, vec![]);
                for (key, counts) in rows {
                    let kind = key.first().and_then(|&it| AccountKind::ALL.get(usize::from(it)));
                    let kind = *kind.ok_or(Error::Unusable("an account has no kind".into()))?;
                    let name = String::from_utf8_lossy(&key[1..]).into();
                    accounts.push((Account { kind, name }, parse_counts(&counts)?));
                }
                Ok(UsagePage { accounts, has_more, is_counting: counted.table != Table::End })
            }
            .boxed()
        })
        .await
    }
}
