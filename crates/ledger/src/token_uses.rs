//! When each token was last used. That is no change to the archive, and takes no commit number.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use protocol::{Access, ClusterVersion, TokenHash, fixity::Date, rights::Use};
use sqlx::query_as;

use crate::{Reader, Result, Txn, sql::sql};

impl Txn {
    pub fn note_uses(&mut self, uses: &[Use]) {
        let working = self.access().hashes().flat_map(|it| [it, it.of_proofs()]);
        let working = BTreeSet::from_iter(working.map(TokenHash::alias));
        let uses = BTreeMap::from_iter(uses.iter().map(|it| (it.alias, it.at.0 as i64)));
        for (alias, at_ms) in uses.into_iter().filter(|it| working.contains(&it.0)) {
            let upsert = "INSERT INTO token_uses VALUES ($1, $2) ON CONFLICT (alias)
                          DO UPDATE SET at_ms = excluded.at_ms WHERE token_uses.at_ms < excluded.at_ms";
            _ = self.db.overwrite_row(1, sql!(upsert, alias, at_ms));
        }
    }

    /// The date of the newest proof that a person has traded, whether or not that changed anything.
    pub async fn newest_proof(&mut self, person: TokenHash) -> Result<Option<Date>> {
        let select =
            sql!("SELECT at_ms FROM token_uses WHERE alias = $1", person.of_proofs().alias());
        Ok(self.db.first(select).await?.map(|(ms,): (i64,)| Date(ms as u64)))
    }

    pub(crate) fn forget_uses_of_ended(&mut self, new: &Access, old: &Access) {
        if self.fleet().version >= ClusterVersion::V13 {
            for token in old.hashes().filter(|&it| !new.lists(it)) {
                self.db.write(sql!("DELETE FROM token_uses WHERE alias = $1", token.alias()));
            }
        }
    }
}

impl Reader {
    pub async fn token_uses(&self) -> Result<Vec<Use>> {
        let _turn = self.turn_to_list().await?;
        let select = query_as("SELECT alias, at_ms FROM token_uses");
        let rows: Vec<(Vec<u8>, i64)> =
            self.read(|db| async { Ok(select.fetch_all(db).await?) }.boxed()).await?;
        let read = |(alias, ms): (Vec<u8>, i64)| {
            Some(Use { alias: alias.try_into().ok()?, at: Date(ms as u64) })
        };
        Ok(rows.into_iter().filter_map(read).collect())
    }
}
