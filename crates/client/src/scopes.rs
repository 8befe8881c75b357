//! Whether a scoped token reaches a blob, also while the ledger is away.
//!
//! The ledger's last yes counts only if the nodes [show](protocol::removals), after the request has
//! come, that the blob has lost no name and no hold since.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use protocol::{
    Cause, ContentId, Moment, NodeId, TokenHash,
    catalog::FindInScope,
    encoding::encode,
    fleet::Fleet,
    keys::{DataKey, KeyId},
    removals::{GetRemovals, Removals, disguise},
};
use quick_cache::sync::Cache;
use tokio::time::{Instant, sleep, timeout_at};
use wire::Network;

use crate::{Client, Error, PAUSE, RESTORED, Result, SILENT_AFTER, single_flight::SingleFlight};

/// At about 100 bytes each, twenty for each of the archive's editors.
const REMEMBERED: usize = 64 << 10;

const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

pub struct Scopes {
    /// By the [`question`], and each with a commit from before the ledger was asked.
    allowed: Cache<[u8; 32], Moment>,
    /// For the next round to ask about.
    wanted: Mutex<BTreeSet<ContentId>>,
    begun: AtomicU64,
    rounds: SingleFlight<Arc<Round>>,
}

struct Round {
    /// Its place among those begun.
    number: u64,
    key: Option<KeyId>,
    asked: BTreeSet<ContentId>,
    answers: Vec<(NodeId, Removals)>,
}

impl Scopes {
    pub fn new() -> Scopes {
        let (wanted, begun, rounds) = Default::default();
        Scopes { allowed: Cache::new(REMEMBERED), wanted, begun, rounds }
    }

    async fn has_lost_nothing(
        &self,
        network: &Network,
        fleet: &Fleet,
        blob: ContentId,
        since: Moment,
        key: Option<&DataKey>,
    ) -> bool {
        let (blob, key) = (disguise(blob, key), key.map(DataKey::id));
        let too_early = self.begun.load(SeqCst);
        self.wanted.lock().insert(blob);
        let round = async {
            // So that a flood of reads shares few rounds.
            sleep(PAUSE).await;
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            let mut asked = std::mem::take(&mut *self.wanted.lock());
            // A round that was cancelled may have taken it.
            asked.insert(blob);
            let answers = ask_mark_replicas(network, fleet, &asked, key).await;
            Arc::new(Round { number, key, asked, answers })
        };
        let will_do =
            |it: &Arc<Round>| it.number > too_early && it.key == key && it.asked.contains(&blob);
        let (round, mut tally) = (self.rounds.get_or_run(will_do, round).await, fleet.mark_tally());
        for (node, _) in round.answers.iter().filter(|(_, it)| it.shows_none(blob, since)) {
            tally.count(*node);
        }
        fleet.epoch == since.epoch
            && tally.meets_every_mark()
            && round.answers.iter().all(|(_, it)| !it.blobs.contains(&blob))
    }
}

async fn ask_mark_replicas(
    network: &Network,
    fleet: &Fleet,
    blobs: &BTreeSet<ContentId>,
    key: Option<KeyId>,
) -> Vec<(NodeId, Removals)> {
    let (mut tally, mut answers, began) = (fleet.mark_tally(), vec![], Instant::now());
    let ask = |node| async move {
        let member = fleet.member(node);
        let call = GetRemovals {
            cluster: fleet.cluster,
            node: member.profile.name.clone(),
            blobs: blobs.clone(),
            key,
        };
        (node, network.member(member).call(&call).await)
    };
    let mut calls = FuturesUnordered::from_iter(tally.replicas().into_iter().map(ask));
    while !tally.is_enough() {
        let limit = if tally.meets_every_mark() { SILENT_AFTER } else { GIVE_UP_AFTER };
        let Ok(Some((node, answer))) = timeout_at(began + limit, calls.next()).await else { break };
        if let Ok(removals) = answer {
            tally.count(node);
            answers.push((node, removals));
        }
    }
    answers
}

/// A yes for a token's earlier scopes says nothing of those that it has now.
fn question(token: TokenHash, find: &FindInScope) -> [u8; 32] {
    blake3::hash(&encode(&(token, find))).into()
}

impl Client {
    pub async fn find_in_scope(&self, token: TokenHash, find: &FindInScope) -> Result<()> {
        if find.is_to_restore {
            return self.ask(find).await;
        }
        if !self.scopes.allowed.contains_key(&question(token, find)) {
            return self.ask_about_scope(token, find).await;
        }
        let (answer, has_asked) = tokio::select! {
            biased;
            away = self.absence_of_ledger() => (Err(away), false),
            answer = self.ask_about_scope(token, find) => (answer, true),
        };
        let is_away = match &answer {
            Err(Error::Unavailable(Cause::Coordinator, why)) => !why.contains(RESTORED),
            Err(Error::Unavailable(Cause::Overload, _)) => self.is_ledger_overdue(),
            _ => false,
        };
        if is_away
            && let Some(since) = self.scopes.allowed.get(&question(token, find))
            && let view = self.view()?
            && let key = self.keys.current(&view).flatten()
            && self
                .scopes
                .has_lost_nothing(&self.reading, &view.fleet, find.id, since, key.as_deref())
                .await
        {
            return Ok(());
        }
        if has_asked { answer } else { self.ask_about_scope(token, find).await }
    }

    async fn ask_about_scope(&self, token: TokenHash, find: &FindInScope) -> Result<()> {
        let view = self.view()?;
        let commit_number = view.commit_number.max(self.mark_rounds.newest_checked());
        let answer = self.ask(find).await;
        match answer {
            Ok(()) => {
                let since = Moment { commit_number, epoch: view.fleet.epoch };
                self.scopes.allowed.insert(question(token, find), since);
            }
            Err(Error::Unavailable(..)) => {}
            _ => _ = self.scopes.allowed.remove(&question(token, find)),
        }
        answer
    }
}
