//! The last few changes to the view. The ledger has the fleet and the tokens whole, and this only
//! spares the other coordinators reading all of both again while they hold the lock.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{
    Access, ClusterVersion, CommitNumber, delta::Diff, fleet::Fleet, to_coordinator::View,
};
use serde::{Deserialize, Serialize};
use sqlx::query;

use crate::{Prefetch, Result, Txn, decode, encode, migrations::VERSION_DOCUMENT, sql::sql};

const DOCUMENT: &str = "view_log";

/// A coordinator that is well makes several transactions in this time.
const KEPT_FOR: Duration = Duration::from_secs(1);
const MOST_STEPS: usize = 16;

/// Oldest first. Each step begins where the one before it ends.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ViewLog {
    steps: VecDeque<Step>,
}

#[derive(Serialize, Deserialize)]
struct Step {
    from: CommitNumber,
    to: CommitNumber,
    at: Duration,
    /// A [`FleetDelta`](protocol::fleet::FleetDelta), which only those decode who need it.
    fleet: Option<Bytes>,
    changes_access: bool,
}

/// A change to the fleet, ready to be written. Encoding one takes long, and needs no lock.
pub struct FleetWrite {
    old: Arc<Fleet>,
    new: Arc<Fleet>,
    pub(crate) whole: Vec<u8>,
    delta: Bytes,
}

impl FleetWrite {
    pub fn new(old: Arc<Fleet>, new: Arc<Fleet>) -> FleetWrite {
        let (whole, delta) = (encode(&new), encode(&new.delta_from(&old)).into());
        FleetWrite { old, new, whole, delta }
    }
}

impl Prefetch {
    /// The log, unless the view is still this one. It comes with the lock.
    pub(crate) fn view_log_after(known: CommitNumber) -> Prefetch {
        let select = "SELECT body, 0 FROM documents
                      WHERE name = $1 AND (SELECT view_number FROM head) <> $2";
        Prefetch::broad("documents", sql!(select, DOCUMENT, known.0 as i64))
    }
}

impl ViewLog {
    fn ends_at(&self, view: CommitNumber) -> bool {
        self.steps.back().is_some_and(|last| last.to == view)
    }

    /// The fleet as of that commit, and the tokens if they are still the old ones.
    fn replay(&self, old: &View, to: CommitNumber) -> Option<(Arc<Fleet>, Option<Arc<Access>>)> {
        self.ends_at(to).then_some(())?;
        let first = self.steps.iter().rposition(|step| step.from == old.commit_number)?;
        let (mut fleet, mut access) = (old.fleet.clone(), Some(old.access.clone()));
        for step in self.steps.range(first..) {
            if let Some(delta) = &step.fleet {
                Arc::make_mut(&mut fleet).apply(&decode(delta).ok()?).ok()?;
            }
            access.take_if(|_| step.changes_access);
        }
        Some((fleet, access))
    }
}

impl Txn {
    async fn read_view_log(&mut self, prefetch: Prefetch) -> Result<()> {
        let stored = self.db.read(prefetch).await?.first();
        // Nothing is lost with one that can't be decoded.
        self.view_log = stored.and_then(|(body, _)| decode(body).ok()).unwrap_or_default();
        Ok(())
    }

    /// Reads the ledger's view, which has this commit number, given an earlier one.
    pub(crate) async fn read_view(
        &mut self,
        old: View,
        commit_number: CommitNumber,
    ) -> Result<View> {
        self.read_view_log(Prefetch::view_log_after(old.commit_number)).await?;
        let (fleet, access) = match self.view_log.replay(&old, commit_number) {
            Some(replayed) => replayed,
            None => {
                self.db.declare([VERSION_DOCUMENT, "fleet", "access"].map(Prefetch::document));
                self.document(VERSION_DOCUMENT)
                    .await?
                    .map_or(Ok(()), ClusterVersion::check_known)?;
                (self.document("fleet").await?.unwrap_or(old.fleet), None)
            }
        };
        // The fleet and the tokens are written whole, so this program would erase what it doesn't know.
        fleet.version.check_known()?;
        let access = match access {
            Some(unchanged) => unchanged,
            None => self.document("access").await?.unwrap_or_default(),
        };
        Ok(View { commit_number, fleet, access })
    }

    pub fn replace_fleet(&mut self, write: FleetWrite) {
        self.view.fleet = write.new.clone();
        self.fleet_write = Some(write);
    }

    /// Other decisions of this transaction may have changed the fleet too.
    pub(crate) fn take_fleet_write(&mut self, old: &Arc<Fleet>, new: &Arc<Fleet>) -> FleetWrite {
        let ready = self.fleet_write.take().filter(|it| (&it.old, &it.new) == (old, new));
        ready.unwrap_or_else(|| FleetWrite::new(old.clone(), new.clone()))
    }

    /// Writes the log, and with it the fleet if that has changed, in one round trip.
    pub(crate) async fn log_view(
        &mut self,
        old: &View,
        fleet: Option<FleetWrite>,
        changes_access: bool,
    ) -> Result<()> {
        let (from, to, at) = (old.commit_number, self.changes(), self.now());
        if !self.view_log.ends_at(from) {
            self.read_view_log(Prefetch::document(DOCUMENT)).await?;
        }
        let (continues, steps) = (self.view_log.ends_at(from), &mut self.view_log.steps);
        while steps.len() >= MOST_STEPS
            || steps.front().is_some_and(|first| !continues || first.at + KEPT_FOR < at)
        {
            steps.pop_front();
        }
        let (whole, fleet) = fleet.map(|it| (it.whole, it.delta)).unzip();
        steps.push_back(Step { from, to, at, fleet, changes_access });
        let log = encode(&self.view_log);
        let Some(whole) = whole else { return self.set_encoded_document(DOCUMENT, log).await };
        let upsert = query(
            "INSERT INTO documents VALUES ($1, $2), ($3, $4)
             ON CONFLICT (name) DO UPDATE SET body = excluded.body",
        );
        let upsert = upsert.bind("fleet").bind(whole).bind(DOCUMENT).bind(log);
        // The transaction reads neither of them again.
        upsert.execute(self.db.bypass(&Prefetch::document(DOCUMENT))).await?;
        Ok(())
    }
}
