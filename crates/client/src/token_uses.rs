//! Telling the ledger which tokens are in use. No request waits for that.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use protocol::{
    ClusterVersion, TokenHash,
    fixity::Date,
    rights::{GetUses, NoteUses, Use},
};
use tokio::time::{Instant, sleep};

use crate::{Client, Result};

/// A token that is busy costs a row this often, on each gateway.
const PRECISION: Duration = Duration::from_secs(50);

const PROOF_NOTED_WITHIN: Duration = Duration::from_secs(10);

const TOLD_EVERY: Duration = Duration::from_secs(10);

/// Only working tokens get here, so their number bounds it.
#[derive(Default)]
pub(crate) struct TokenUses(Mutex<BTreeMap<TokenHash, Noted>>);

struct Noted {
    at: Instant,
    /// Its latest use, and when the ledger was last told of one.
    told: Option<(Instant, Instant)>,
}

impl TokenUses {
    pub fn note(&self, token: TokenHash) {
        let at = Instant::now();
        self.0.lock().entry(token).or_insert(Noted { at, told: None }).at = at;
    }

    /// Those that the ledger lacks, unless it has had one of the same token within this time.
    fn due(&self, patience: Duration) -> Vec<(TokenHash, Instant)> {
        let mut all = self.0.lock();
        all.retain(|_, it| {
            it.told.is_none_or(|(at, when)| at < it.at || when.elapsed() < PRECISION)
        });
        let is_due =
            |it: &Noted| it.told.is_none_or(|(at, when)| at < it.at && when.elapsed() >= patience);
        all.iter().filter(|it| is_due(it.1)).map(|(&token, it)| (token, it.at)).collect()
    }
}

impl Client {
    pub async fn keep_telling_of_uses(&self) {
        loop {
            sleep(TOLD_EVERY).await;
            self.tell_of_uses(PRECISION).await.ok();
        }
    }

    async fn tell_of_uses(&self, patience: Duration) -> Result<()> {
        if self.view()?.fleet.version < ClusterVersion::V13 {
            return Ok(());
        }
        for batch in self.token_uses.due(patience).chunks(NoteUses::MOST) {
            let date = self.date();
            let dated = |&(token, at): &(TokenHash, Instant)| Use {
                alias: token.alias(),
                at: (date - at.elapsed()).into(),
            };
            self.call(&NoteUses { uses: batch.iter().map(dated).collect() }).await?;
            let mut all = self.token_uses.0.lock();
            for &(token, at) in batch {
                all.entry(token).and_modify(|it| it.told = Some((at, Instant::now())));
            }
        }
        Ok(())
    }

    /// For a proof that has changed nothing, so that no older one does. Sign-in goes on without the ledger.
    pub async fn note_proof(&self, person: TokenHash, at: Date) {
        let note = NoteUses { uses: vec![Use { alias: person.of_proofs().alias(), at }] };
        if !self.is_ledger_away() {
            tokio::time::timeout(PROOF_NOTED_WITHIN, self.call(&note)).await.ok();
        }
    }

    /// By each token's [alias](TokenHash::alias).
    pub async fn last_uses(&self) -> Result<BTreeMap<[u8; 16], Date>> {
        if self.view()?.fleet.version < ClusterVersion::V13 {
            return Ok(BTreeMap::new());
        }
        self.tell_of_uses(Duration::ZERO).await?;
        Ok(self.call(&GetUses {}).await?.into_iter().map(|it| (it.alias, it.at)).collect())
    }
}
