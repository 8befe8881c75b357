//! Which calls of SDKs have taken effect, for a retry that comes after their outcomes are forgotten (rule 9).

use std::time::Duration;

use protocol::{ClusterVersion, catalog::CallId, edits::Outcome};

use crate::{Prefetch, Result, Txn, sql::sql};

/// A laptop may sleep through a long weekend between two tries.
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

impl Prefetch {
    pub fn call(id: CallId) -> Prefetch {
        Prefetch::keyed("calls", sql!("SELECT id, at_ms FROM calls WHERE id = $1", id.0))
    }
}

impl Txn {
    pub async fn record_call(&mut self, id: CallId) -> Result<()> {
        match self.fleet().version >= ClusterVersion::V13 {
            true => self.apply(Outcome::Called { id }).await,
            false => Ok(()),
        }
    }

    pub async fn has_taken_effect(&mut self, id: CallId) -> Result<bool> {
        Ok(!self.db.read(Prefetch::call(id)).await?.is_empty())
    }

    /// It is [forgotten](Txn::forget_old_answers) as an answer is that was given so much later.
    pub(crate) fn insert_call(&mut self, id: CallId) {
        let from = (self.now() + KEPT_FOR).as_millis() as i64;
        let insert = sql!("INSERT INTO calls VALUES ($1, $2) ON CONFLICT DO NOTHING", id.0, from);
        self.db.write_row(insert).amend(&Prefetch::call(id), |rows| *rows = vec![(vec![], from)]);
    }
}
