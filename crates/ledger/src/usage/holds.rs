//! What a hold is charged. One that is dropped counts as hidden for the grace period, or a token could fill
//! the disks by putting and dropping.

use futures::FutureExt;
use protocol::{
    ClusterVersion, ContentId,
    edits::{Outcome, REBUILT},
    usage::{Charge, Payer, State},
};
use serde::{Deserialize, Serialize};
use sqlx::query_scalar;

use super::Table;
use crate::{Prefetch, Reader, Result, Text, Txn, decode, encode, retention::Keeping, sql::sql};

/// How many expire in one transaction.
const FORGOTTEN: i64 = 1024;

/// In [`Prefetch::hold`], the number of the hold's own row, and that of a charge which has not been dropped.
const HOLD: i64 = -2;
const HELD: i64 = -1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HoldCharge {
    pub group: Option<String>,
    pub bytes: u64,
}

impl HoldCharge {
    /// Whether it needs no row. A lost blob of which only a hold is known has the size 0, until it is found.
    pub(super) fn is_implied(&self) -> bool {
        self.group.is_none() && self.bytes > 0
    }

    pub(super) fn charge(&self, holder: &str, state: State) -> Charge {
        let payer = Payer { bucket: None, token: Some(holder.into()), group: self.group.clone() };
        payer.charge(state, self.bytes)
    }
}

/// What one holder is charged for one blob.
#[derive(Default)]
pub(super) struct Holding {
    pub held: Option<HoldCharge>,
    pub dropped: Option<HoldCharge>,
}

impl Prefetch {
    pub fn hold(id: ContentId, holder: &str) -> Result<Prefetch> {
        let select = "SELECT blob, -2 FROM holds WHERE blob = $1 AND holder = $2 UNION ALL
                      SELECT body, coalesce(dropped_ms, -1) FROM hold_charges WHERE blob = $1 AND holder = $2";
        Ok(Prefetch::keyed("holds", sql!(select, id.0, Text::new(holder)?)))
    }
}

impl Txn {
    async fn known_size(&mut self, id: ContentId) -> Result<u64> {
        Ok(self.db.read(Prefetch::blob(id)).await?.first().map_or(0, |row| row.1 as u64))
    }

    /// `was_held` says that the hold's row has only just been deleted.
    pub(super) async fn holding(
        &mut self,
        id: ContentId,
        holder: &str,
        was_held: bool,
    ) -> Result<Holding> {
        let (mut holding, mut is_held) = (Holding::default(), was_held);
        for (body, number) in self.db.read(Prefetch::hold(id, holder)?).await? {
            match *number {
                HOLD => is_held = true,
                HELD => holding.held = Some(decode(body)?),
                _ => holding.dropped = Some(decode(body)?),
            }
        }
        holding.held = match holding.held {
            None if is_held => Some(HoldCharge { group: None, bytes: self.known_size(id).await? }),
            stored => stored.filter(|_| is_held),
        };
        Ok(holding)
    }

    fn refund(&mut self, id: ContentId, holder: &str, Holding { held, dropped }: Holding) {
        let states =
            [(held, Table::Holds, State::Current), (dropped, Table::DroppedHolds, State::Hidden)];
        for (charge, table, state) in states {
            charge.into_iter().for_each(|it| self.charge(table, &id.0, -it.charge(holder, state)));
        }
    }

    /// A rebuild may hold every blob, and reads nothing for those.
    async fn charges_holds_of(&mut self, holder: &str) -> Result<bool> {
        Ok(self.fleet().version >= ClusterVersion::V13
            && (holder != REBUILT || self.has_begun_to_count().await?))
    }

    pub(crate) async fn insert_hold(
        &mut self,
        id: ContentId,
        holder: &str,
        group: Option<String>,
    ) -> Result<()> {
        let prefetch = Prefetch::hold(id, holder)?;
        if self.charges_holds_of(holder).await? {
            let (old, bytes) = (self.holding(id, holder, false).await?, self.known_size(id).await?);
            self.refund(id, holder, old);
            let new = HoldCharge { group, bytes };
            self.charge(Table::Holds, &id.0, new.charge(holder, State::Current));
            let has_row = self.db.read(prefetch.clone()).await?.iter().any(|it| it.1 != HOLD);
            if has_row || !new.is_implied() {
                self.store_hold_charge(id, holder, (!new.is_implied()).then_some((&new, None)))?;
            }
        }
        let insert = "INSERT INTO holds VALUES ($1, $2) ON CONFLICT DO NOTHING";
        let mut known = self.db.write_row(sql!(insert, id.0, Text::new(holder)?));
        known.amend(&prefetch, |rows| rows.push((vec![], HOLD)));
        Ok(())
    }

    /// For holds whose rows have just been deleted.
    pub(crate) async fn count_as_dropped(
        &mut self,
        id: ContentId,
        holders: &[(String,)],
    ) -> Result<()> {
        for (holder,) in holders {
            if self.charges_holds_of(holder).await? {
                self.db.declare([Prefetch::hold(id, holder)?, Prefetch::blob(id)]);
            }
        }
        for (holder,) in holders {
            if self.charges_holds_of(holder).await? {
                let (old, now) =
                    (self.holding(id, holder, true).await?, self.ms_ago(Default::default()));
                let charge = old.held.clone().expect("it was held");
                self.refund(id, holder, old);
                self.charge(Table::DroppedHolds, &id.0, charge.charge(holder, State::Hidden));
                self.store_hold_charge(id, holder, Some((&charge, Some(now))))?;
            }
        }
        Ok(())
    }

    /// With the time at which it was dropped.
    pub(super) fn store_hold_charge(
        &mut self,
        id: ContentId,
        holder: &str,
        charge: Option<(&HoldCharge, Option<i64>)>,
    ) -> Result<()> {
        let (prefetch, holder) = (Prefetch::hold(id, holder)?, Text::new(holder)?);
        let row = charge.map(|(charge, dropped_ms)| (encode(charge), dropped_ms));
        let mut known = match row.clone() {
            Some((body, dropped_ms)) => {
                let upsert =
                    "INSERT INTO hold_charges VALUES ($1, $2, $3, $4) ON CONFLICT (blob, holder)
                              DO UPDATE SET body = excluded.body, dropped_ms = excluded.dropped_ms";
                self.db.overwrite_row(2, sql!(upsert, id.0, holder, body, dropped_ms))
            }
            None => {
                let delete = "DELETE FROM hold_charges WHERE blob = $1 AND holder = $2";
                self.db.write_keys(sql!(delete, id.0, holder))
            }
        };
        known.amend(&prefetch, |rows| {
            rows.retain(|it| it.1 == HOLD);
            rows.extend(row.map(|(body, dropped_ms)| (body, dropped_ms.unwrap_or(HELD))));
        });
        Ok(())
    }

    /// What [`Txn::forget_dropped_holds`] has done to one, for a replay.
    pub(crate) async fn forget_hold(&mut self, id: ContentId, holder: &str) -> Result<()> {
        if let dropped @ Some(_) = self.holding(id, holder, false).await?.dropped {
            self.refund(id, holder, Holding { held: None, dropped });
            self.store_hold_charge(id, holder, None)?;
        }
        Ok(())
    }

    /// Forgets some of those that are past their grace, and says whether there may be more.
    pub async fn forget_dropped_holds(&mut self) -> Result<bool> {
        let grace = self.keeping().await?.grace(self.now());
        let delete = "DELETE FROM hold_charges WHERE (blob, holder) IN (SELECT blob, holder FROM hold_charges
                      WHERE dropped_ms < $1 ORDER BY dropped_ms LIMIT $2) RETURNING blob, holder, body";
        let rows: Vec<(Vec<u8>, String, Vec<u8>)> =
            self.db.query(sql!(delete, self.ms_ago(grace), FORGOTTEN)).await?;
        for (id, holder, body) in &rows {
            let (id, dropped) = (decode(id)?, Some(decode(body)?));
            self.db.known().forget(&Prefetch::hold(id, holder)?);
            self.refund(id, holder, Holding { held: None, dropped });
            if self.fleet().version >= ClusterVersion::V14 {
                self.record(Outcome::HoldForgotten { blob: id, holder: holder.clone() });
            }
        }
        Ok(rows.len() as i64 == FORGOTTEN)
    }
}

impl Reader {
    /// Whether any hold was dropped over a grace period before this time of the ledger's.
    pub async fn has_dropped_holds_to_forget(&self, now: std::time::Duration) -> Result<bool> {
        self.read(move |db| {
            async move {
                let before = now.saturating_sub(Keeping::read(db).await?.grace(now));
                let select = query_scalar(
                    "SELECT dropped_ms FROM hold_charges WHERE dropped_ms < $1 LIMIT 1",
                );
                let found: Option<i64> =
                    select.bind(before.as_millis() as i64).fetch_optional(db).await?;
                Ok(found.is_some())
            }
            .boxed()
        })
        .await
    }
}
