//! The ledger's side of `ledger rebuild`.
//!
//! A rebuild is many transactions, and each saves the rebuild's progress with its work. While it
//! only [collects](found) what the nodes hold, it changes nothing that a coordinator reads. Before it
//! [replaces](replace) any of that, it marks the ledger as restored, and only its last transaction
//! takes the mark away. So no coordinator ever serves a ledger that is half rebuilt.

mod catch_up;
mod chain;
mod claims;
pub(crate) mod found;
mod from_snapshot;
mod locks;
mod replace;
mod replay;
mod settle;
mod take_back;

use std::time::{Duration, SystemTime};

use protocol::{ClusterId, CommitNumber, RpcError, Volume, fleet::Fleet, to_coordinator::View};
use serde::{Serialize, de::DeserializeOwned};
use sqlx::{query_as, query_scalar};

pub use self::{
    claims::Claim,
    found::{Candidate, Flawed, Found, FoundManifest, Span},
    from_snapshot::ReplacedCatalog,
    replace::{Assembled, DroppedTokens},
    replay::Replay,
};
use crate::{
    Result,
    connection::SqlConnection,
    database::Database,
    date::ReportedDate,
    decode, encode, migrations,
    primary::fleet_of,
    sql::{Sql, sql},
    statement_batch::{StatementBatch, parse},
    txn,
};

/// No editor is waiting, and making a new database takes several syncs of a disk that may be busy.
const TIMEOUT: Duration = Duration::from_secs(60);

const PROGRESS: &str = "SELECT body FROM documents WHERE name = 'rebuild'";

/// The document for [`Remains::lacks_edits`].
pub(crate) const LACKS_EDITS: &str = "lacks_edits";

/// What is left of a ledger: nothing, an old backup, or what an earlier rebuild made of either.
pub struct Remains {
    database: Database,
    /// Between transactions.
    db: Option<SqlConnection>,
    /// The saved progress. If the ledger has another, a second rebuild is at work.
    progress: Option<Vec<u8>>,
    /// Once this run has begun to replace what the ledger had.
    view: Option<View>,
    date: ReportedDate,
    /// It was of an earlier version until it was opened.
    pub was_migrated: bool,
    /// It has been opened to catch up unasked only since it seemed to be the copy that serves.
    pub was_serving: bool,
    pub commit_number: CommitNumber,
    pub now: Duration,
    pub fleet: Option<Fleet>,
    /// The highest that it has leased in any volume.
    pub last_block: u32,
    /// Those in which it has any live stripe.
    pub volumes_in_use: Vec<Volume>,
    /// The times whose edits an earlier rebuild of it went on without.
    pub lacks_edits: Option<String>,
    /// Its blobs' stripes are then unknown.
    pub replaced_catalog: Option<ReplacedCatalog>,
}

impl Remains {
    pub async fn open(url: &str) -> Result<Remains> {
        Remains::open_unless_of_another(url, None).await
    }

    /// Another cluster's ledger is refused before it is migrated.
    pub async fn open_unless_of_another(url: &str, ours: Option<ClusterId>) -> Result<Remains> {
        let database = Database::new(url)?;
        let mut db = database.connect_within(TIMEOUT).await?;
        let owner = fleet_of(&mut db).await?.and_then(|fleet| fleet.founded());
        if let Some((owner, ours)) = owner.zip(ours).filter(|(owner, ours)| owner != ours) {
            let why = format!("that ledger is cluster {owner}'s, and the nodes are {ours}'s");
            return Err(RpcError::invalid(why).into());
        }
        let was_migrated = migrations::migrate(&mut db, Duration::MAX).await?;
        database.allow_pauses(&mut db).await?;
        Remains::of(database, db, was_migrated).await
    }

    async fn of(database: Database, db: SqlConnection, was_migrated: bool) -> Result<Remains> {
        // The last commit of a run that has just been killed may still be on its way.
        let mut wait = StatementBatch::new(db);
        let lock = database.begin(&mut wait, &mut Default::default()).await?;
        wait.write(lock);
        let mut db = wait.commit().await?;
        let (commit_number, clock_ms): (i64, i64) =
            query_as("SELECT commit_number, clock_ms FROM head").fetch_one(&mut db).await?;
        let last_block: i64 = query_scalar("SELECT coalesce(max(id & 4294967295), 0) FROM leases")
            .fetch_one(&mut db)
            .await?;
        let in_use: Vec<i64> =
            query_scalar("SELECT DISTINCT id >> 32 FROM leases WHERE live_stripes > 0")
                .fetch_all(&mut db)
                .await?;
        Ok(Remains {
            database,
            was_migrated,
            was_serving: false,
            progress: query_scalar(PROGRESS).fetch_optional(&mut db).await?,
            view: None,
            date: ReportedDate::default(),
            commit_number: CommitNumber(commit_number as u64),
            now: Duration::from_millis(clock_ms as u64),
            fleet: txn::document(&mut db, "fleet").await?,
            last_block: last_block as u32,
            volumes_in_use: in_use.into_iter().map(|volume| Volume(volume as u16)).collect(),
            lacks_edits: txn::document(&mut db, LACKS_EDITS).await?,
            replaced_catalog: txn::document(&mut db, from_snapshot::DOCUMENT).await?,
            db: Some(db),
        })
    }

    /// From now on this dates what the rebuild writes, in place of this machine's clock.
    pub fn set_date(&mut self, date: SystemTime) {
        self.date = ReportedDate::of_rebuild(date);
    }

    /// For whether anything has ended, which neither this machine nor the nodes decide alone.
    pub fn earliest_date(&self) -> SystemTime {
        self.date.at_least()
    }

    /// What an unfinished rebuild last saved.
    pub fn progress<P: DeserializeOwned>(&self) -> Result<Option<P>> {
        self.progress.as_deref().map(decode).transpose()
    }

    pub async fn note_progress(&mut self, progress: &impl Serialize) -> Result<()> {
        let db = self.begin_collecting().await?;
        self.commit_collected(db, progress).await
    }

    fn db(&mut self) -> &mut SqlConnection {
        self.db.as_mut().expect("a rebuild ends at its first error")
    }

    fn take_db(&mut self) -> SqlConnection {
        self.db.take().expect("a rebuild ends at its first error")
    }

    /// Begins a transaction that takes no commit number.
    async fn begin_collecting(&mut self) -> Result<StatementBatch> {
        let mut db = StatementBatch::new(self.take_db());
        let lock = self.database.begin(&mut db, &mut Default::default()).await?;
        db.write(lock);
        self.check_alone(&mut db).await?;
        Ok(db)
    }

    async fn commit_collected(
        &mut self,
        mut db: StatementBatch,
        progress: &impl Serialize,
    ) -> Result<()> {
        db.write(self.save(progress));
        self.db = Some(db.commit().await?);
        Ok(())
    }

    /// Under the lock: nobody else has changed the ledger since this run last did.
    async fn check_alone(&mut self, db: &mut StatementBatch) -> Result<()> {
        let found =
            db.exchange(vec![sql!("SELECT commit_number FROM head"), sql!(PROGRESS)]).await?;
        let progress = parse::<(Vec<u8>,)>(&found[1])?.pop().map(|(body,)| body);
        if progress != self.progress {
            return Err(RpcError::invalid("another rebuild is at work on this ledger").into());
        }
        if parse::<(i64,)>(&found[0])? != [(self.commit_number.0 as i64,)] {
            return Err(RpcError::invalid("the ledger is in use; stop its coordinators").into());
        }
        Ok(())
    }

    fn save(&mut self, progress: &impl Serialize) -> Sql {
        sql!(
            "INSERT INTO documents VALUES ('rebuild', $1)
             ON CONFLICT (name) DO UPDATE SET body = excluded.body",
            self.progress.insert(encode(progress)).clone()
        )
    }
}
