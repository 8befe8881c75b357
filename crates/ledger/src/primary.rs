//! Choosing among servers that all say that they are the primary.
//!
//! One may have been deposed without hearing of it, or have come up empty. Only a commit proves a
//! server right, so a poor choice costs time and nothing else.

use std::time::Duration;

use futures::{FutureExt, StreamExt, future::select_all, stream::FuturesUnordered};
use protocol::{ClusterId, CommitNumber, fleet::Fleet};
use sqlx::query_scalar;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Error, Result,
    connection::SqlConnection,
    database::{CONNECT_WITHIN, Database},
    dialect::Dialect,
    txn,
};

/// How often the servers are asked whether one has been promoted, while that is in question.
const ASK_EVERY: Duration = Duration::from_millis(200);

/// How long the others are waited for once one has answered, unless that is the one expected.
const OTHERS_WITHIN: Duration = Duration::from_secs(1);

/// PostgreSQL's count of the promotions that led to a server. It is 0 if there is none to be had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timeline(u32);

impl Timeline {
    async fn of(db: &mut SqlConnection) -> Timeline {
        let name = query_scalar("SELECT substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8)");
        let name: String = name.fetch_one(db).await.unwrap_or_default();
        Timeline(u32::from_str_radix(&name, 16).unwrap_or(0))
    }
}

/// Whose ledger a server has, and how late a copy.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lineage {
    /// If that has had a committee.
    cluster: Option<ClusterId>,
    rebuilt: CommitNumber,
    pub timeline: Timeline,
}

impl Lineage {
    pub fn new(fleet: &Fleet, timeline: Timeline) -> Lineage {
        Lineage { cluster: fleet.founded(), rebuilt: fleet.history.last_rebuild(), timeline }
    }

    async fn of(db: &mut SqlConnection, timeline: Timeline) -> Result<Lineage> {
        let empty = Lineage { timeline, ..Lineage::default() };
        Ok(fleet_of(db).await?.map_or(empty, |fleet| Lineage::new(&fleet, timeline)))
    }

    /// The higher is the likelier to be the primary of the ledger that is `known`.
    fn rank(self, known: Lineage) -> impl Ord {
        let is_ours = self.cluster.is_some() && self.cluster == known.cluster;
        (is_ours, self.cluster.is_some(), self.rebuilt, self.timeline)
    }

    pub fn is_founded(self) -> bool {
        self.cluster.is_some()
    }

    /// Whether it is that ledger, or a later copy.
    pub fn continues(self, known: Lineage) -> bool {
        known.cluster.is_some() && self.rank(known) >= known.rank(known)
    }
}

/// `None` if the database has no ledger that this program can read.
pub async fn fleet_of(db: &mut SqlConnection) -> Result<Option<Fleet>> {
    let tables: i64 = query_scalar(Dialect::of(db).has_documents).fetch_one(&mut *db).await?;
    if tables == 0 {
        return Ok(None);
    }
    match txn::document(db, "fleet").await {
        Err(Error::Unusable(_)) => Ok(None),
        found => found,
    }
}

/// Whose ledger that is, if it has had a committee. It changes nothing, whatever its version.
pub async fn owner_of(url: &str) -> Result<Option<ClusterId>> {
    let mut db = Database::new(url)?.connect().await?;
    let fleet = timeout(CONNECT_WITHIN, fleet_of(&mut db)).await??;
    db.close().await;
    Ok(fleet.and_then(|fleet| fleet.founded()))
}

/// One of those in the ledger's URL.
#[derive(Clone, Copy, Debug, Default)]
pub struct Server {
    pub place: usize,
    pub lineage: Lineage,
    pub inode: Option<(u64, u64)>,
}

impl Database {
    /// Connects to the likeliest of the servers that say that they are the primary.
    pub(crate) async fn connect_to_primary(
        &self,
        known: Lineage,
        time_limit: Duration,
    ) -> Result<(SqlConnection, Server)> {
        let ask = |place| async move {
            let route = self.route_to(place).await?;
            let connect = async {
                let (mut db, mut lineage) = (self.connect_by(route).await?, Lineage::default());
                if self.fails_over() {
                    let timeline = Timeline::of(&mut db).await;
                    lineage = Lineage::of(&mut db, timeline).await?;
                }
                Ok((db, Server { place, lineage, inode: self.inode() }))
            };
            timeout(time_limit, connect).await?
        };
        let mut asked = FuturesUnordered::from_iter(self.places().map(ask));
        let (mut deadline, mut found, mut failure) = (None, vec![], None::<Error>);
        loop {
            let answer = match deadline {
                Some(deadline) => timeout_at(deadline, asked.next()).await.unwrap_or(None),
                None => asked.next().await,
            };
            match answer {
                Some(Ok((db, server))) if server.lineage.continues(known) => {
                    return Ok((db, server));
                }
                Some(Ok(primary)) => {
                    found.push(primary);
                    deadline.get_or_insert(Instant::now() + OTHERS_WITHIN);
                }
                Some(Err(why)) => failure = Some(why),
                None => break,
            }
        }
        let best = found.into_iter().max_by_key(|(_, server)| server.lineage.rank(known));
        best.ok_or_else(|| failure.expect("there is a server"))
    }

    /// Waits for a primary that was promoted later than the `current` one. A transaction that is
    /// overdue may instead be waiting for a stalled coordinator's lock, so this frees that too.
    pub(crate) async fn successor(
        &self,
        current: impl Fn() -> Lineage + Sync,
    ) -> (SqlConnection, Server) {
        if !self.fails_over() {
            return std::future::pending().await;
        }
        let watches = self.places().map(|place| self.promotion_of(place, &current).boxed());
        select_all(watches.collect::<Vec<_>>()).await.0
    }

    async fn promotion_of(
        &self,
        place: usize,
        current: &(impl Fn() -> Lineage + Sync),
    ) -> (SqlConnection, Server) {
        loop {
            let ask = async {
                let mut db = self.connect_to(place).await.ok()?;
                self.end_stalled(&mut db).await;
                let timeline = Some(Timeline::of(&mut db).await);
                let timeline = timeline.filter(|&it| it > current().timeline)?;
                let (lineage, current) = (Lineage::of(&mut db, timeline).await.ok()?, current());
                let is_later = lineage.rank(current) > current.rank(current);
                is_later.then_some((db, Server { place, lineage, inode: None }))
            };
            match timeout(CONNECT_WITHIN, ask).await {
                Ok(Some(found)) => return found,
                _ => sleep(ASK_EVERY).await,
            }
        }
    }
}
