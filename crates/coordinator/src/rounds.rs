//! What a coordinator does unasked: it passes on what nodes have told it, notices silence, and
//! moves changes along. Every coordinator makes these rounds, and repeats are harmless.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use ledger::{Fact, Txn};
use protocol::{
    Epoch, Incarnation, NodeId, PublicKey, Refusal, Tick, fleet::Readiness,
    to_coordinator::Heartbeat,
};
use tokio::time::{Instant, sleep};

use crate::{
    Coordinator,
    census::{self, Census, Heard},
    operators, retention,
};

/// Also the longest that a coordinator takes to learn of what another has decided.
const ROUND: Duration = Duration::from_millis(200);

/// A new coordinator holds calls for this long, so that restarting one after another fails none. It
/// covers a heartbeat, and the census by which another coordinator passes that on.
const WITNESSES_WITHIN: Duration = Duration::from_secs(4);

/// How many times `dead_after` a gateway may be silent before its leases close. It is generous,
/// since a wrong guess fails editors' uploads, and waiting only leaves garbage a while longer.
const SESSION_PATIENCE: u32 = 6;

pub struct Rounds {
    heard: Heard,
    /// Each node's newest word since the last round.
    readiness: BTreeMap<NodeId, (Incarnation, Readiness)>,
    ticks_on_disk: BTreeMap<NodeId, Tick>,
    pub census: Census,
    census_taken: Instant,
    /// The ledger's time at this coordinator's first census, which may count older joins as new.
    started: Option<Duration>,
    /// Since then, enough nodes have found the ledger no older than what they remember.
    witnessed: bool,
}

impl Rounds {
    pub fn new() -> Rounds {
        Rounds {
            heard: BTreeMap::new(),
            readiness: BTreeMap::new(),
            ticks_on_disk: BTreeMap::new(),
            census: Census::default(),
            census_taken: Instant::now(),
            started: None,
            witnessed: false,
        }
    }

    pub fn is_witnessed(&self) -> bool {
        self.witnessed
    }

    pub fn hear(&mut self, heartbeat: Heartbeat) {
        let Heartbeat { node, incarnation, witnessed, readiness, vitals, .. } = heartbeat;
        self.ticks_on_disk.insert(node, witnessed);
        self.heard.insert(node, (Instant::now(), incarnation, vitals));
        self.readiness.insert(node, (incarnation, readiness));
    }
}

/// What goes into one round's transaction.
struct Round {
    key: PublicKey,
    readiness: BTreeMap<NodeId, (Incarnation, Readiness)>,
    ticks_on_disk: BTreeMap<NodeId, Tick>,
    /// `None` if no census is due.
    heard: Option<Heard>,
    witnessed: bool,
    slice_bytes: Vec<u64>,
}

impl Coordinator {
    pub(crate) async fn make_rounds(&self) {
        let mut failing = false;
        loop {
            let outcome = self.make_round().await;
            match (&outcome, failing) {
                (Err(why), false) => tracing::warn!("{why}"),
                (Ok(()), true) => tracing::info!("the ledger is back"),
                _ => {}
            }
            failing = outcome.is_err();
            sleep(ROUND).await;
        }
    }

    pub(crate) async fn make_round(&self) -> ledger::Result<()> {
        let slice_bytes = operators::slice_bytes(&self.ledger.mirror());
        let census_every = self.ledger.mirror().view().fleet.settings.heartbeat();
        let round = {
            let mut rounds = self.rounds.lock();
            let census_due = !rounds.witnessed || rounds.census_taken.elapsed() >= census_every;
            Round {
                key: self.notary.public_key(),
                readiness: std::mem::take(&mut rounds.readiness),
                ticks_on_disk: std::mem::take(&mut rounds.ticks_on_disk),
                heard: census_due.then(|| std::mem::take(&mut rounds.heard)),
                witnessed: rounds.witnessed,
                slice_bytes,
            }
        };
        if let Some(census) =
            self.ledger.transact(round.facts(), |txn| round.decide(txn).boxed()).await?
        {
            self.progress(&self.ledger.mirror(), &census);
            let (fleet, now) =
                self.mirrored(|mirror| (mirror.view().fleet.clone(), mirror.now()))?;
            let mut rounds = self.rounds.lock();
            let started = *rounds.started.get_or_insert(now);
            let recent = |node: NodeId| census.get(node.index()).is_some_and(|s| s.at > started);
            rounds.witnessed = rounds.witnessed || fleet.is_witnessed(recent);
            (rounds.census, rounds.census_taken) = (census, Instant::now());
        }
        Ok(())
    }

    /// Waits until the nodes have had their chance to show that the ledger was restored, since a
    /// restored one would deny blobs and lease numbers a second time (rule 6).
    pub(crate) async fn require_witnesses(&self) -> Result<(), Refusal> {
        let began = Instant::now();
        while !self.rounds.lock().witnessed {
            if self.mirrored(|mirror| mirror.view().fleet.epoch)? == Epoch(0) {
                return Err(Refusal::unavailable(
                    "the cluster has no committee yet; start its nodes and advance the epoch",
                ));
            }
            if began.elapsed() > WITNESSES_WITHIN {
                return Err(Refusal::unavailable(
                    "this coordinator has not yet heard from enough nodes",
                ));
            }
            sleep(ROUND / 10).await;
        }
        Ok(())
    }
}

impl Round {
    fn facts(&self) -> Vec<Fact> {
        let mut facts = retention::facts();
        if self.heard.is_some() {
            facts.extend([census::fact(), Fact::longest_silent_session()]);
        }
        facts
    }

    async fn decide(self, txn: &mut Txn) -> ledger::Result<Option<Census>> {
        let now = txn.now();
        let census = match &self.heard {
            Some(heard) => Some(census::take(txn, heard).await?),
            None => None,
        };
        let fleet = txn.fleet_mut();
        if !fleet.keys.contains(&self.key) {
            fleet.keys.push(self.key);
        }
        fleet.report(&self.readiness);
        fleet.note_witnessed(&self.ticks_on_disk);
        if !self.witnessed {
            return Ok(census);
        }
        fleet.settle(now);
        fleet.end_rests(now);
        if census.is_some() {
            let patience = SESSION_PATIENCE * fleet.settings.dead_after;
            // A fleet that can't be planned for is in `status`'s warnings.
            if fleet.wants_change(now) {
                operators::begin_change(txn, &self.slice_bytes).ok();
            }
            for session in txn.sessions_silent_for(patience).await? {
                txn.end_session(session).await?;
            }
        }
        retention::collect(txn).await?;
        Ok(census)
    }
}
