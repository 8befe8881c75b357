//! Counting the live stripes that are [plain](protocol::plain), by lease. An encrypted one writes nothing here.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::FutureExt;
use protocol::{CertifiedStripe, ClusterVersion, ContentId, Lease, Session, StripeId};
use sqlx::query_scalar;

use crate::{Owner, Reader, Result, Txn, key, leases::lease_of, sql::sql, stripes};

/// A lease that is given back unfinished waits for a second, and twice as long each time, up to 18 hours.
/// Each try at a blob that can't be read may leave most of a copy for the nodes to delete.
const MOST_DOUBLINGS: i64 = 16;

impl Reader {
    /// What the plain stripes take on the nodes. It reads a row for each lease that has any.
    pub async fn plain_bytes(&self) -> Result<u64> {
        let select =
            query_scalar("SELECT CAST(coalesce(sum(bytes), 0) AS BIGINT) FROM plain_leases");
        let bytes: i64 =
            self.read_in_bulk(|db| async { Ok(select.fetch_one(db).await?) }.boxed()).await?;
        Ok(bytes as u64)
    }

    /// Those that own a plain stripe in this lease, in the order of its extents.
    pub async fn plain_blobs(&self, lease: Lease) -> Result<Vec<ContentId>> {
        let first = |nth| StripeId { volume: lease.volume, number: lease.extent(nth).stripe(0) };
        let firsts = Vec::from_iter((0..Lease::EXTENTS).map(first));
        let mut found = self.read_in_bulk(|db| stripes::in_extents_of(db, firsts).boxed()).await?;
        found.sort_unstable_by_key(|(it, _)| it.stripe.id);
        let mut seen = BTreeSet::new();
        let blobs = found.into_iter().filter_map(|(it, owner)| match owner {
            Owner::Blob(id) if it.stripe.key().is_none() => seen.insert(id).then_some(id),
            _ => None,
        });
        Ok(blobs.collect())
    }
}

impl Txn {
    /// For the end of the transaction that raises the cluster to version 13, when every stripe is plain.
    pub(crate) fn count_all_as_plain(&mut self) {
        self.db.write(sql!("DELETE FROM plain_leases"));
        self.db.write(sql!(
            "INSERT INTO plain_leases (id, bytes) SELECT id, bytes FROM leases WHERE bytes > 0"
        ));
    }

    /// `sign` is 1 for stripes that have become live, and −1 for those that no longer are.
    pub(crate) fn count_plain(&mut self, stripes: &[CertifiedStripe], sign: i64) {
        if self.fleet().version < ClusterVersion::V13 {
            return;
        }
        let mut changes = BTreeMap::<_, i64>::new();
        for stripe in stripes.iter().map(|it| &it.stripe).filter(|it| it.key().is_none()) {
            let Lease { volume, block } = Lease::of(stripe.id);
            *changes.entry(key(volume, block)).or_default() +=
                sign * self.stored_len(stripe) as i64;
        }
        // At once, since gateways tell editors by it that a blob is encrypted.
        if sign > 0 && !changes.is_empty() && self.fleet().is_all_encrypted {
            self.fleet_mut().note_plain(true);
        }
        for (id, bytes) in changes {
            self.db.write(sql!(
                "INSERT INTO plain_leases (id, bytes) VALUES ($1, $2)
                 ON CONFLICT (id) DO UPDATE SET bytes = plain_leases.bytes + excluded.bytes",
                id,
                bytes,
            ));
            if bytes < 0 {
                self.db.write(sql!("DELETE FROM plain_leases WHERE id = $1 AND bytes <= 0", id));
            }
        }
    }

    pub async fn has_plain_stripes(&mut self) -> Result<bool> {
        Ok(self.db.first::<(i64,)>(sql!("SELECT id FROM plain_leases LIMIT 1")).await?.is_some())
    }

    pub fn give_back_plain_lease(&mut self, session: Session, Lease { volume, block }: Lease) {
        self.db.write(sql!(
            "UPDATE plain_leases SET session = NULL, tries = tries + 1,
             due_ms = $3 + (1000 << CAST(CASE WHEN tries < $4 THEN tries ELSE $4 END AS INTEGER))
             WHERE id = $1 AND session = $2",
            key(volume, block),
            session.0 as i64,
            self.ms_ago(Duration::ZERO),
            MOST_DOUBLINGS,
        ));
    }

    /// Also gives how many gateways there are. It takes no commit number, since two gateways that have one
    /// lease only do the same work twice.
    pub async fn take_plain_lease(&mut self, session: Session) -> Result<Option<(Lease, u32)>> {
        let select = sql!(
            "SELECT id, (SELECT count(*) FROM sessions) FROM plain_leases WHERE due_ms <= $2
             AND (session IS NULL OR session = $1 OR session NOT IN (SELECT id FROM sessions))
             ORDER BY due_ms LIMIT 1",
            session.0 as i64,
            self.ms_ago(Duration::ZERO),
        );
        let Some((id, gateways)): Option<(i64, i64)> = self.db.first(select).await? else {
            return Ok(None);
        };
        let take = sql!("UPDATE plain_leases SET session = $2 WHERE id = $1", id, session.0 as i64);
        self.db.write(take);
        Ok(Some((lease_of(id), gateways as u32)))
    }
}
