//! Gateways' sessions, and the blocks of stripe numbers that they lease.

use std::{collections::btree_map::Entry, time::Duration};

use protocol::{Lease, Session, StripeSet, Tick, Volume};
use sqlx::{AnyConnection, AssertSqlSafe, query, query_as, query_scalar};

use crate::{Result, Txn, decode, encode, key};

/// Leases written in one statement. Each count is a statement of its own to prepare and keep.
const ROWS_AT_ONCE: usize = 32;

#[derive(Clone, Debug)]
pub struct LeaseRow {
    pub lease: Lease,
    /// `None` once it has closed.
    pub session: Option<Session>,
    pub live: StripeSet,
    pub bytes: u64,
    pub tick: Tick,
}

type Columns = (i64, Option<i64>, Vec<u8>, i64, i64);

impl LeaseRow {
    fn parse((id, session, live, bytes, tick): Columns) -> Result<LeaseRow> {
        Ok(LeaseRow {
            lease: lease_of(id),
            session: session.map(|id| Session(id as u64)),
            live: decode(&live)?,
            bytes: bytes as u64,
            tick: Tick(tick as u64),
        })
    }
}

fn lease_of(id: i64) -> Lease {
    Lease { volume: Volume((id >> 32) as u16), block: id as u32 }
}

pub async fn changed_after(db: &mut AnyConnection, tick: Tick) -> Result<Vec<LeaseRow>> {
    let rows = query_as("SELECT id, session, live, bytes, tick FROM leases WHERE tick > $1")
        .bind(tick.0 as i64)
        .fetch_all(db)
        .await?;
    rows.into_iter().map(LeaseRow::parse).collect()
}

impl Txn {
    pub async fn renew_session(&mut self, session: Session) -> Result<()> {
        query(
            "INSERT INTO sessions VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET renewed_ms = $2",
        )
        .bind(session.0 as i64)
        .bind(self.now().as_millis() as i64)
        .execute(&mut self.db)
        .await?;
        Ok(())
    }

    pub async fn sessions_silent_for(&mut self, silence: Duration) -> Result<Vec<Session>> {
        let ids: Vec<i64> = query_scalar("SELECT id FROM sessions WHERE renewed_ms < $1")
            .bind(self.now().saturating_sub(silence).as_millis() as i64)
            .fetch_all(&mut self.db)
            .await?;
        Ok(ids.into_iter().map(|id| Session(id as u64)).collect())
    }

    /// Closes a session's leases and drops the stripes of its uploads.
    pub async fn end_session(&mut self, session: Session) -> Result<()> {
        for lease in self.leases_of(session).await? {
            self.close_lease(lease).await?;
        }
        for upload in self.uploads_of(session).await? {
            self.drop_stripes_of(upload.into()).await?;
        }
        query("DELETE FROM sessions WHERE id = $1")
            .bind(session.0 as i64)
            .execute(&mut self.db)
            .await?;
        Ok(())
    }

    /// The session's open leases.
    pub async fn leases_of(&mut self, session: Session) -> Result<Vec<Lease>> {
        let ids: Vec<i64> = query_scalar("SELECT id FROM leases WHERE session = $1 ORDER BY id")
            .bind(session.0 as i64)
            .fetch_all(&mut self.db)
            .await?;
        let closed = |lease: &Lease| self.leases.get(lease).is_some_and(|l| l.0.session.is_none());
        Ok(ids.into_iter().map(lease_of).filter(|lease| !closed(lease)).collect())
    }

    /// Leases the volume's next block.
    pub async fn grant_lease(&mut self, session: Session, volume: Volume) -> Result<Lease> {
        let last: Option<i64> = query_scalar(
            "SELECT id FROM leases WHERE id BETWEEN $1 AND $2 ORDER BY id DESC LIMIT 1",
        )
        .bind(key(volume, 0))
        .bind(key(volume, u32::MAX))
        .fetch_optional(&mut self.db)
        .await?;
        let lease = Lease { volume, block: last.map_or(0, |id| lease_of(id).block + 1) };
        let tick = self.changes();
        query("INSERT INTO leases VALUES ($1, $2, $3, 0, $4)")
            .bind(key(volume, lease.block))
            .bind(session.0 as i64)
            .bind(encode(&StripeSet::new()))
            .bind(tick.0 as i64)
            .execute(&mut self.db)
            .await?;
        self.change_lease(lease, |_| {}).await?;
        Ok(lease)
    }

    pub async fn close_lease(&mut self, lease: Lease) -> Result<()> {
        self.change_lease(lease, |row| row.session = None).await
    }

    /// The session that may certify stripes under this lease.
    pub async fn lessee(&mut self, lease: Lease) -> Result<Option<Session>> {
        Ok(self.lease(lease).await?.and_then(|(row, _)| row.session))
    }

    pub async fn live_stripes(&mut self, lease: Lease) -> Result<u32> {
        Ok(self.lease(lease).await?.map_or(0, |(row, _)| row.live.len() as u32))
    }

    pub(crate) async fn lease(&mut self, lease: Lease) -> Result<Option<&mut (LeaseRow, bool)>> {
        if let Entry::Vacant(entry) = self.leases.entry(lease)
            && let Some(columns) =
                query_as("SELECT id, session, live, bytes, tick FROM leases WHERE id = $1")
                    .bind(key(lease.volume, lease.block))
                    .fetch_optional(&mut self.db)
                    .await?
        {
            entry.insert((LeaseRow::parse(columns)?, false));
        }
        Ok(self.leases.get_mut(&lease))
    }

    pub(crate) async fn change_lease(
        &mut self,
        lease: Lease,
        change: impl FnOnce(&mut LeaseRow),
    ) -> Result<()> {
        let tick = self.changes();
        if let Some((row, changed)) = self.lease(lease).await? {
            change(row);
            (row.tick, *changed) = (tick, true);
        }
        Ok(())
    }

    /// Writes the leases that have changed, and gives them.
    pub(crate) async fn write_leases(&mut self) -> Result<Vec<LeaseRow>> {
        let mut rows = vec![];
        for (row, changed) in self.leases.values_mut().filter(|(_, changed)| *changed) {
            row.live.optimize();
            rows.push(row.clone());
            *changed = false;
        }
        for rows in rows.chunks(ROWS_AT_ONCE) {
            let values = (0..rows.len()).map(|row| {
                let [a, b, c, d, e] = [1, 2, 3, 4, 5].map(|column| 5 * row + column);
                format!("(${a}, ${b}, ${c}, ${d}, ${e})")
            });
            let mut upsert = query(AssertSqlSafe(format!(
                "INSERT INTO leases VALUES {} ON CONFLICT (id) DO UPDATE SET session =
                 excluded.session, live = excluded.live, bytes = excluded.bytes, tick = excluded.tick",
                values.collect::<Vec<_>>().join(", ")
            )));
            for row in rows {
                upsert = upsert
                    .bind(key(row.lease.volume, row.lease.block))
                    .bind(row.session.map(|session| session.0 as i64))
                    .bind(encode(&row.live))
                    .bind(row.bytes as i64)
                    .bind(row.tick.0 as i64);
            }
            upsert.execute(&mut self.db).await?;
        }
        Ok(rows)
    }
}
