//! What a coordinator does unasked: it passes on what nodes have told it, notices silence, and
//! moves changes along. Every coordinator makes these rounds, and repeats are harmless.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use ledger::{Fact, Txn};
use protocol::{Incarnation, NodeId, PublicKey, Tick, fleet::Readiness, to_coordinator::Heartbeat};
use tokio::time::{Instant, sleep};

use crate::{
    Coordinator,
    census::{self, Census, Heard},
    operators, retention,
    trust::Trust,
};

/// Also the longest that a coordinator takes to learn of what another has decided.
const ROUND: Duration = Duration::from_millis(200);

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
    pub trust: Trust,
}

impl Rounds {
    pub fn new() -> Rounds {
        Rounds {
            heard: BTreeMap::new(),
            readiness: BTreeMap::new(),
            ticks_on_disk: BTreeMap::new(),
            census: Census::default(),
            census_taken: Instant::now(),
            trust: Trust::default(),
        }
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
    trust: Trust,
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
        let round = {
            let mirror = self.ledger.mirror();
            let slice_bytes = operators::slice_bytes(&mirror);
            let mut rounds = self.rounds.lock();
            let census_due = rounds.trust.is_in_question(&mirror)
                || rounds.census_taken.elapsed() >= mirror.view().fleet.settings.heartbeat();
            Round {
                key: self.notary.public_key(),
                readiness: std::mem::take(&mut rounds.readiness),
                ticks_on_disk: std::mem::take(&mut rounds.ticks_on_disk),
                heard: census_due.then(|| std::mem::take(&mut rounds.heard)),
                trust: rounds.trust,
                slice_bytes,
            }
        };
        if let Some((census, trust)) =
            self.ledger.transact(round.facts(), |txn| round.decide(txn).boxed()).await?
        {
            self.progress(&self.ledger.mirror(), &census);
            let mut rounds = self.rounds.lock();
            (rounds.census, rounds.census_taken, rounds.trust) = (census, Instant::now(), trust);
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

    async fn decide(self, txn: &mut Txn) -> ledger::Result<Option<(Census, Trust)>> {
        let now = txn.now();
        let census = match &self.heard {
            Some(heard) => {
                let census = census::take(txn, heard).await?;
                let trust = self.trust.after(&census, txn);
                Some((census, trust))
            }
            None => None,
        };
        let trusted = self.trust.covers(txn.instance());
        let fleet = txn.fleet_mut();
        if !fleet.keys.contains(&self.key) {
            fleet.keys.push(self.key);
        }
        fleet.report(&self.readiness);
        fleet.note_witnessed(&self.ticks_on_disk);
        if !trusted {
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
