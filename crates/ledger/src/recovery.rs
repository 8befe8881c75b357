//! Putting what the nodes hold in the place of a ledger that was lost or restored.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use protocol::{
    Blob, CertifiedStripe, CommitNumber, Lease, RpcError, fleet::Fleet, to_coordinator::View,
};
use sqlx::{query_as, query_scalar};

use crate::{
    Owner, Result, Text, Txn,
    database::Database,
    leases::LeaseRow,
    sql::sql,
    txn::{self, Connection},
};

/// No editor is waiting, and making a new database takes several syncs of a disk that may be busy.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Who else had asked for a blob to be kept is not known, so this holds it for them.
const HOLDER: &str = "(rebuilt)";

/// What is left of a ledger: nothing, or an old backup.
pub struct Remains {
    database: Database,
    pub commit_number: CommitNumber,
    pub now: Duration,
    pub fleet: Option<Fleet>,
    /// The highest that it has leased in any volume.
    pub last_block: u32,
}

/// All that the nodes hold. Any other stripe becomes garbage.
pub struct Archive {
    pub fleet: Fleet,
    pub commit_number: CommitNumber,
    pub blobs: Vec<Blob>,
    /// Stripes that are in no blob, or in several.
    pub ownerless: Vec<CertifiedStripe>,
    /// The leases of the stripes that are given up.
    pub abandoned: BTreeSet<Lease>,
    /// Every volume's leases go on from above this block.
    pub last_block: u32,
}

impl Remains {
    pub async fn open(url: &str) -> Result<Remains> {
        let database = Database::new(url)?;
        let mut db = database.connect_within(TIMEOUT).await?;
        database.migrate(&mut db).await?;
        let (commit_number, clock_ms): (i64, i64) =
            query_as("SELECT commit_number, clock_ms FROM head").fetch_one(&mut db).await?;
        let last_block: i64 = query_scalar("SELECT coalesce(max(id & 4294967295), 0) FROM leases")
            .fetch_one(&mut db)
            .await?;
        Ok(Remains {
            database,
            commit_number: CommitNumber(commit_number as u64),
            now: Duration::from_millis(clock_ms as u64),
            fleet: txn::document(&mut db, "fleet").await?,
            last_block: last_block as u32,
        })
    }

    /// All of it or none, in one transaction. Tokens, names and holds stay.
    pub async fn replace(self, archive: Archive) -> Result<()> {
        let Archive { fleet, commit_number, blobs, ownerless, abandoned, last_block } = archive;
        let mut db = self.database.connect_within(TIMEOUT).await?;
        self.database.allow_pauses(&mut db).await?;
        let view = View {
            commit_number: CommitNumber(0),
            fleet: Arc::new(fleet.clone()),
            access: Arc::default(),
        };
        let mut txn =
            Txn::begin(&self.database, Connection::new(db), view, self.commit_number, vec![])
                .await?;
        if txn.commit_number() != self.commit_number {
            return Err(RpcError::invalid("the ledger is in use; stop its coordinators").into());
        }
        txn.next_commit = commit_number;
        (txn.head.blobs, txn.head.bytes, txn.head.restored) = (0, 0, false);
        *txn.fleet_mut() = fleet;
        // A blob that the nodes no longer have was deleted. The others are reprieved by their hold.
        let clear = vec![
            sql!(
                "INSERT INTO deletions SELECT id, NULL FROM blobs WHERE true ON CONFLICT DO NOTHING"
            ),
            sql!("UPDATE deletions SET since_ms = NULL"),
            sql!("DELETE FROM stripes"),
            sql!("DELETE FROM extents"),
            sql!("DELETE FROM blobs"),
            sql!("DELETE FROM leases"),
            sql!("DELETE FROM sessions"),
            sql!("DELETE FROM scrubs"),
            sql!("DELETE FROM fscks"),
            sql!("DELETE FROM findings"),
            sql!("DELETE FROM multiparts"),
            sql!("DELETE FROM parts"),
            sql!("DELETE FROM idempotency_keys"),
            sql!("DELETE FROM documents WHERE name = 'liveness'"),
        ];
        txn.db.exchange(clear).await?;
        txn.leases.clear();

        let mut stripes = BTreeMap::new();
        for blob in &blobs {
            let owner = Owner::Blob(blob.id);
            txn.add_blob_row(blob);
            txn.add_hold(blob.id, Text::new(HOLDER)?);
            txn.db.send_if_long().await?;
            stripes.extend(blob.stripes.iter().map(|s| (s.stripe.id, (owner, s))));
        }
        stripes.extend(ownerless.iter().map(|s| (s.stripe.id, (Owner::Nobody, s))));

        let mut closed = abandoned;
        closed.extend(stripes.keys().map(|&id| Lease::of(id)));
        closed.extend(txn.fleet().volumes().map(|volume| Lease { volume, block: last_block }));
        for lease in closed {
            txn.leases.insert(lease, (LeaseRow::empty(lease, None, commit_number), true));
        }
        for run in Vec::from_iter(stripes.into_values()).chunk_by(|a, b| a.0 == b.0) {
            txn.add_stripes(run[0].0, &Vec::from_iter(run.iter().map(|(_, s)| **s))).await?;
            txn.db.send_if_long().await?;
        }
        txn.db.write(sql!(
            "DELETE FROM holds WHERE NOT EXISTS (SELECT 1 FROM blobs WHERE id = blob)"
        ));
        txn.db.write(sql!(
            "DELETE FROM objects WHERE NOT EXISTS (SELECT 1 FROM blobs WHERE id = blob)"
        ));
        txn.changes();
        txn.commit().await.map(drop)
    }
}
