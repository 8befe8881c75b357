//! Live stripes, and who owns each.
//!
//! A certified stripe gets a row of its own in `stripes`, a small table that turns over in minutes.
//! Recording a blob folds its stripes into `extents`, which has the same columns and a row for each
//! extent. That is most of the ledger, and its rows are never updated.

use std::collections::BTreeSet;

use protocol::{
    CertifiedStripe, CommitNumber, Epoch, Extent, Lease, Session, Stripe, StripeId, StripeSet,
    UploadId, Volume,
};
use sqlx::{AssertSqlSafe, query_as};

use crate::{
    Owner, Prefetch, Result, Txn,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    encode,
    expiry::{STRIPES_AT_ONCE, first_with},
    key,
    packed::{StripeRow, extent_key},
    sql::{Sql, Value, sql},
    statement_batch::{Known, Rows, parse},
};

/// Extents that one statement looks up.
const EXTENTS_AT_ONCE: usize = 1024;

/// The statements for one of the two tables.
struct Table {
    name: &'static str,
    select_owned: &'static str,
    delete_owned: &'static str,
    insert: &'static str,
}

macro_rules! table {
    ($name:literal, $on_conflict:literal) => {
        &Table {
            name: $name,
            select_owned: concat!("SELECT body, 0 FROM ", $name, " WHERE owner = $1"),
            delete_owned: concat!("DELETE FROM ", $name, " WHERE owner IN ($1)"),
            insert: concat!("INSERT INTO ", $name, " VALUES ($1, $2, $3, $4)", $on_conflict),
        }
    };
}

fn table_of(owner: Owner) -> &'static Table {
    match owner {
        Owner::Blob(_) => table!("extents", ""),
        _ => table!("stripes", " ON CONFLICT (extent, place) DO UPDATE SET owner = excluded.owner"),
    }
}

/// Every row of these extents. One statement is one snapshot, so it misses none that is being folded.
fn rows_of(extent_keys: Vec<i64>) -> Sql {
    sql!(
        "SELECT body, owner FROM extents WHERE extent IN ($1)
         UNION ALL SELECT body, owner FROM stripes WHERE extent IN ($1)",
        Value::Numbers(extent_keys),
    )
}

fn selects_for(stripes: impl IntoIterator<Item = StripeId>) -> Vec<Sql> {
    let mut keys = Vec::from_iter(stripes.into_iter().map(extent_key));
    keys.dedup();
    keys.chunks(EXTENTS_AT_ONCE).map(|keys| rows_of(keys.into())).collect()
}

fn with_owners(rows: Vec<(Vec<u8>, Vec<u8>)>) -> Result<Vec<(CertifiedStripe, Owner)>> {
    let mut stripes = vec![];
    for (body, owner) in rows {
        let owner = Owner::from_key(&owner)?;
        stripes.extend(decode::<StripeRow>(&body)?.unfold().map(|stripe| (stripe, owner)));
    }
    Ok(stripes)
}

pub fn unfold(rows: &Rows) -> Result<Vec<CertifiedStripe>> {
    let rows: Result<Vec<StripeRow>> = rows.iter().map(|(body, _)| decode(body)).collect();
    Ok(rows?.into_iter().flat_map(StripeRow::unfold).collect())
}

/// Those of these stripes that are live, in order. It reads a row for each extent of a blob.
pub async fn find(
    db: &mut SqlConnection,
    volume: Volume,
    numbers: StripeSet,
) -> Result<Vec<(CertifiedStripe, Owner)>> {
    let firsts = numbers.extents().map(|(extent, _)| StripeId { volume, number: extent.stripe(0) });
    let mut found = in_extents_of(db, Vec::from_iter(firsts)).await?;
    found.retain(|(certified, _)| numbers.contains(certified.stripe.id.number));
    found.sort_unstable_by_key(|(certified, _)| certified.stripe.id);
    Ok(found)
}

/// Those of an epoch, in the first lease from this one on that has changed since its switch. Also
/// gives the next block, unless there was no such lease.
pub async fn certified_in(
    db: &mut SqlConnection,
    epoch: Epoch,
    switch: CommitNumber,
    Lease { volume, block }: Lease,
) -> Result<(StripeSet, Option<u32>)> {
    let changed = query_as(
        "SELECT id FROM leases WHERE id BETWEEN $1 AND $2 AND commit_number >= $3
         ORDER BY id LIMIT 1",
    );
    let changed = changed.bind(key(volume, block)).bind(key(volume, Lease::LAST_BLOCK));
    let changed: Option<(i64,)> = changed.bind(switch.0 as i64).fetch_optional(&mut *db).await?;
    let Some((id,)) = changed else { return Ok((StripeSet::new(), None)) };
    let lease = Lease { volume, block: id as u32 };
    let firsts =
        (0..Lease::EXTENTS).map(|it| StripeId { volume, number: lease.extent(it).stripe(0) });
    let found = in_extents_of(db, Vec::from_iter(firsts)).await?;
    let new = found.into_iter().filter(|(it, _)| it.epoch >= epoch);
    Ok((new.map(|(it, _)| it.stripe.id.number).collect(), Some(lease.block + 1)))
}

/// The stripes of blobs in a volume's last few extents, which were the last to be leased.
pub async fn last_of_blobs(
    db: &mut SqlConnection,
    volume: Volume,
    rows: usize,
) -> Result<Vec<(CertifiedStripe, Owner)>> {
    let key = |extent: Extent| extent_key(StripeId { volume, number: extent.stripe(0) });
    let select = query_as(
        "SELECT body, owner FROM extents WHERE extent BETWEEN $1 AND $2
         ORDER BY extent DESC LIMIT $3",
    );
    let select = select.bind(key(Extent(0))).bind(key(Extent::MAX)).bind(rows as i64);
    with_owners(select.fetch_all(db).await?)
}

/// Every live stripe in the extents that these are in.
pub async fn in_extents_of(
    db: &mut SqlConnection,
    stripes: impl IntoIterator<Item = StripeId>,
) -> Result<Vec<(CertifiedStripe, Owner)>> {
    let mut found = vec![];
    for select in selects_for(stripes) {
        let select = AssertSqlSafe(select.spell(Dialect::of(db)));
        found.extend(with_owners(query_as(select).persistent(false).fetch_all(&mut *db).await?)?);
    }
    Ok(found)
}

impl Prefetch {
    pub fn stripes_of(owner: Owner) -> Prefetch {
        let table = table_of(owner);
        Prefetch::keyed(table.name, sql!(table.select_owned, owner.key()))
    }

    pub fn uploads_of(session: Session) -> Prefetch {
        let [first, last] = [0, u64::MAX].map(|serial| Owner::from(UploadId { session, serial }));
        let select = "SELECT owner, count(*) FROM stripes WHERE owner BETWEEN $1 AND $2
                      GROUP BY owner";
        Prefetch::keyed("stripes", sql!(select, first.key(), last.key()))
    }
}

impl Known<'_> {
    fn add_owned(&mut self, owner: Owner, body: Vec<u8>) {
        self.amend(&Prefetch::stripes_of(owner), |rows| rows.push((body, 0)));
        if let Owner::Upload(upload) = owner {
            self.amend(&Prefetch::uploads_of(upload.session), |uploads| {
                let key = owner.key();
                match uploads.iter_mut().find(|it| it.0 == key) {
                    Some((_, count)) => *count += 1,
                    None => uploads.push((key, 1)),
                }
            });
        }
    }

    fn clear_owned(&mut self, owner: Owner) {
        self.amend(&Prefetch::stripes_of(owner), Vec::clear);
        if let Owner::Upload(upload) = owner {
            let key = owner.key();
            self.amend(&Prefetch::uploads_of(upload.session), |all| all.retain(|it| it.0 != key));
        }
    }
}

impl Txn {
    pub async fn is_live(&mut self, id: StripeId) -> Result<bool> {
        let Some((row, _)) = self.lease(Lease::of(id)).await? else { return Ok(false) };
        Ok(row.live()?.contains(id.number))
    }

    /// A live stripe and its owner. It takes a round trip.
    pub async fn stripe(&mut self, id: StripeId) -> Result<Option<(CertifiedStripe, Owner)>> {
        let mut found = self.in_extents_of([id]).await?;
        found.retain(|(certified, _)| certified.stripe.id == id);
        Ok(found.pop())
    }

    /// Those of these that are live. It takes a round trip only if any is.
    pub async fn live_among(&mut self, ids: Vec<StripeId>) -> Result<Vec<Stripe>> {
        let mut live = BTreeSet::new();
        for id in ids {
            live.extend(self.is_live(id).await?.then_some(id));
        }
        let found = self.in_extents_of(live.clone()).await?.into_iter().map(|(it, _)| it.stripe);
        Ok(found.filter(|it| live.contains(&it.id)).collect())
    }

    /// As [`in_extents_of`], in one round trip.
    pub(crate) async fn in_extents_of(
        &mut self,
        stripes: impl IntoIterator<Item = StripeId>,
    ) -> Result<Vec<(CertifiedStripe, Owner)>> {
        let (selects, mut found) = (selects_for(stripes), vec![]);
        if !selects.is_empty() {
            for rows in self.db.exchange(selects).await? {
                found.extend(with_owners(parse(&rows)?)?);
            }
        }
        Ok(found)
    }

    pub async fn stripes_of(&mut self, owner: Owner) -> Result<Vec<CertifiedStripe>> {
        unfold(self.db.read(Prefetch::stripes_of(owner)).await?)
    }

    /// Every live stripe, unless there are more than `most`. It takes a round trip.
    pub async fn all_stripes(&mut self, most: usize) -> Result<Option<Vec<CertifiedStripe>>> {
        let select = "SELECT body, 0 FROM extents UNION ALL SELECT body, 0 FROM stripes LIMIT $1";
        let stripes = unfold(&self.db.query(sql!(select, most as i64 + 1)).await?)?;
        Ok((stripes.len() <= most).then_some(stripes))
    }

    /// Makes stripes live, which must not be. Their leases must exist.
    pub async fn add_stripes(&mut self, owner: Owner, stripes: &[CertifiedStripe]) -> Result<()> {
        self.insert_rows(owner, stripes, true);
        self.count_plain(stripes, 1);
        for CertifiedStripe { stripe, .. } in stripes {
            let bytes = self.stored_len(stripe);
            self.change_lease(Lease::of(stripe.id), |row| {
                row.live()?.insert(stripe.id.number);
                row.bytes += bytes;
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// Makes live stripes that no blob owns garbage, as soon as their leases have closed.
    pub async fn drop_stripes(&mut self, stripes: &[CertifiedStripe]) -> Result<()> {
        for CertifiedStripe { stripe, .. } in stripes {
            self.db.write(sql!(
                "DELETE FROM stripes WHERE extent = $1 AND place = $2",
                extent_key(stripe.id),
                i64::from(stripe.id.number.place()),
            ));
        }
        self.strike_from_leases(stripes).await
    }

    pub async fn drop_stripes_of(&mut self, owner: Owner) -> Result<()> {
        self.drop_stripes_of_all(vec![owner]).await
    }

    /// It takes no more round trips for many owners than for one.
    pub(crate) async fn drop_stripes_of_all(&mut self, owners: Vec<Owner>) -> Result<()> {
        self.db.declare(owners.iter().copied().map(Prefetch::stripes_of));
        let mut owned = vec![];
        for owner in owners {
            owned.extend(self.stripes_of(owner).await?);
            self.delete_rows(owner);
        }
        self.strike_from_leases(&owned).await
    }

    /// Drops the stripes of some of a session's abandoned uploads, and says whether that was all of
    /// them.
    pub async fn drop_uploads(
        &mut self,
        session: Session,
        is_abandoned: impl Fn(UploadId) -> bool,
    ) -> Result<bool> {
        let mut abandoned = self.uploads_of(session).await?;
        abandoned.retain(|&(upload, _)| is_abandoned(upload));
        let (count, first) = (abandoned.len(), first_with(STRIPES_AT_ONCE, abandoned));
        let is_all = first.len() == count;
        self.drop_stripes_of_all(first.into_iter().map(Owner::from).collect()).await?;
        Ok(is_all)
    }

    /// Gives `to` these stripes, which must be exactly those that `from` owns.
    pub fn transfer_stripes(&mut self, stripes: &[CertifiedStripe], from: Owner, to: Owner) {
        self.changes();
        match (from, to) {
            (Owner::Blob(_), _) => self.delete_rows(from),
            // Most blobs are recorded by the transaction that certifies their stripes.
            (_, Owner::Blob(_)) => {
                let key = |it: &CertifiedStripe| {
                    let id = it.stripe.id;
                    vec![extent_key(id).into(), i64::from(id.number.place()).into()]
                };
                let keys = Vec::from_iter(stripes.iter().map(key));
                match self.db.withdraw_rows(table_of(from).insert, &keys) {
                    Some(mut known) => known.clear_owned(from),
                    None => self.delete_rows(from),
                }
            }
            // The new rows take their place.
            _ => self.db.known().clear_owned(from),
        }
        self.insert_rows(to, stripes, false);
    }

    /// Takes a live stripe from its owner, and keeps it for ever.
    pub async fn disown(&mut self, id: StripeId) -> Result<()> {
        let Some((stripe, owner)) = self.stripe(id).await? else { return Ok(()) };
        if owner != Owner::Nobody {
            let mut others = self.stripes_of(owner).await?;
            others.retain(|other| *other != stripe);
            self.transfer_stripes(&[stripe], owner, Owner::Nobody);
            self.insert_rows(owner, &others, false);
        }
        Ok(())
    }

    /// The session's uploads that own any stripe, and how many each does.
    pub async fn uploads_of(&mut self, session: Session) -> Result<Vec<(UploadId, usize)>> {
        let mut uploads = vec![];
        for (owner, stripes) in self.db.read(Prefetch::uploads_of(session)).await? {
            if let Owner::Upload(upload) = Owner::from_key(owner)? {
                uploads.push((upload, *stripes as usize));
            }
        }
        Ok(uploads)
    }

    fn insert_rows(&mut self, owner: Owner, stripes: &[CertifiedStripe], are_new: bool) {
        let rows = match owner {
            Owner::Blob(_) => StripeRow::fold(stripes),
            _ => stripes.chunks(1).flat_map(StripeRow::fold).collect(),
        };
        for row in rows {
            let ((extent, place), body) = (row.primary_key(), encode(&row));
            let insert = sql!(table_of(owner).insert, extent, place, owner.key(), &body[..]);
            let mut known = match owner {
                Owner::Blob(_) => self.db.write_row(insert),
                _ if are_new => self.db.write_new_row(2, insert),
                _ => self.db.overwrite_row(2, insert),
            };
            known.add_owned(owner, body);
        }
    }

    fn delete_rows(&mut self, owner: Owner) {
        self.db.write_row(sql!(table_of(owner).delete_owned, owner.key())).clear_owned(owner);
    }

    async fn strike_from_leases(&mut self, stripes: &[CertifiedStripe]) -> Result<()> {
        self.fetch_leases(stripes.iter().map(|it| Lease::of(it.stripe.id)).collect()).await?;
        self.count_plain(stripes, -1);
        for CertifiedStripe { stripe, .. } in stripes {
            let (id, bytes) = (stripe.id, self.stored_len(stripe));
            self.change_lease(Lease::of(id), |row| {
                let was_live = row.live()?.remove(id.number);
                row.dropped = row.dropped.saturating_add(was_live.into());
                row.bytes -= bytes;
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    pub(crate) fn stored_len(&self, stripe: &Stripe) -> u64 {
        stripe.layout(self.fleet().code).stored_len() as u64
    }
}
