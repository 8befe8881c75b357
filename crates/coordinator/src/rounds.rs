//! What a coordinator does unasked: it passes on what nodes have told it, notices silence, and
//! moves changes along. Every coordinator makes these rounds, and repeats are harmless.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use ledger::{Fact, Txn};
use protocol::{
    Incarnation, NodeId, PublicKey, Tick,
    fleet::{Evidence, Observation, Reports, Usage},
    to_coordinator::Heartbeat,
};
use tokio::time::{Instant, sleep};

use crate::{
    Coordinator,
    census::{self, Census, Sightings},
    events::EventLog,
    operators, retention, space,
    trust::Trust,
};

/// Also the longest that a coordinator takes to learn of what another has decided.
const ROUND: Duration = Duration::from_millis(200);

/// How many times `dead_after` a gateway may be silent before its leases close. It is generous,
/// since a wrong guess fails editors' uploads, and waiting only leaves garbage a while longer.
const SESSION_PATIENCE: u32 = 6;

pub struct Rounds {
    seen: Sightings,
    /// Each node's newest word since the last round.
    readiness: Reports,
    ticks_on_disk: BTreeMap<NodeId, Tick>,
    pub census: Arc<Census>,
    census_due: Instant,
    /// Planning takes too long to repeat in every round, when no plan will do.
    may_plan_from: Instant,
    pub trust: Trust,
}

impl Rounds {
    pub fn new() -> Rounds {
        Rounds {
            seen: Sightings::default(),
            readiness: BTreeMap::new(),
            ticks_on_disk: BTreeMap::new(),
            census: Arc::default(),
            census_due: Instant::now(),
            may_plan_from: Instant::now(),
            trust: Trust::default(),
        }
    }

    pub fn hear(&mut self, heartbeat: Heartbeat) {
        let Heartbeat { node, incarnation, witnessed, readiness, condition, vitals, .. } =
            heartbeat;
        self.ticks_on_disk.insert(node, witnessed);
        self.seen.note(node, incarnation, Observation::Heartbeat { condition, witnessed });
        self.seen.note_vitals(node, vitals);
        self.readiness.insert(node, (incarnation, readiness));
    }

    /// `is_awaited` if the node's word on its slices doesn't count until it passes.
    pub fn note_probe(
        &mut self,
        node: NodeId,
        run: Incarnation,
        seen: Observation,
        is_awaited: bool,
    ) {
        if is_awaited && matches!(seen, Observation::ProbePassed(_)) {
            self.census_due = Instant::now();
        }
        self.seen.note(node, run, seen);
    }

    pub fn note_gateway(&mut self, unreachable: BTreeSet<NodeId>) {
        self.seen.note_gateway(unreachable);
    }
}

/// What goes into one round's transaction.
struct Round {
    key: PublicKey,
    readiness: Reports,
    ticks_on_disk: BTreeMap<NodeId, Tick>,
    /// `None` if no census is due.
    seen: Option<Sightings>,
    census: Arc<Census>,
    trust: Trust,
    may_plan: bool,
    usage: Usage,
}

/// What comes out of it.
struct Outcome {
    census: Arc<Census>,
    trust: Trust,
    planned_in_vain: bool,
}

impl Coordinator {
    pub(crate) async fn make_rounds(self: &Arc<Self>) {
        let (mut failing, mut events) = (false, EventLog::new(&self.ledger.mirror()));
        loop {
            let outcome = self.make_round().await;
            match (&outcome, failing) {
                (Err(why), false) => tracing::warn!("{why}"),
                (Ok(()), true) => tracing::info!("the ledger is back"),
                _ => {}
            }
            failing = outcome.is_err();
            let is_outage = self.census().evidence.is_outage();
            events.catch_up(&self.ledger.mirror(), is_outage);
            sleep(ROUND).await;
        }
    }

    pub(crate) async fn make_round(self: &Arc<Self>) -> ledger::Result<()> {
        let (round, settings) = {
            let (mirror, now) = (self.ledger.mirror(), Instant::now());
            let (settings, mut rounds) = (mirror.view().fleet.settings, self.rounds.lock());
            let census_due = rounds.trust.is_in_question(&mirror) || now >= rounds.census_due;
            if census_due {
                rounds.census_due = now + settings.heartbeat();
            }
            let round = Round {
                key: self.notary.public_key(),
                readiness: mem::take(&mut rounds.readiness),
                ticks_on_disk: mem::take(&mut rounds.ticks_on_disk),
                seen: census_due.then(|| mem::take(&mut rounds.seen)),
                census: rounds.census.clone(),
                trust: rounds.trust,
                may_plan: census_due && now >= rounds.may_plan_from,
                usage: space::usage(&mirror, &rounds.census),
            };
            (round, settings)
        };
        let takes_census = round.seen.is_some();
        let Outcome { census, trust, planned_in_vain } =
            self.ledger.transact(round.facts(), |txn| round.decide(txn).boxed()).await?;
        if takes_census {
            self.progress(&self.ledger.mirror(), &census);
            let mut rounds = self.rounds.lock();
            (rounds.census, rounds.trust) = (census, trust);
            if planned_in_vain {
                rounds.may_plan_from = Instant::now() + settings.dead_after;
            }
            drop(rounds);
            self.probe_suspects();
        }
        Ok(())
    }
}

impl Round {
    fn facts(&self) -> Vec<Fact> {
        let mut facts = retention::facts();
        if self.seen.is_some() {
            facts.extend([census::fact(), Fact::longest_silent_session()]);
        }
        facts
    }

    async fn decide(mut self, txn: &mut Txn) -> ledger::Result<Outcome> {
        let (now, takes_census) = (txn.now(), self.seen.is_some());
        let mut outcome =
            Outcome { census: self.census, trust: self.trust, planned_in_vain: false };
        if let Some(seen) = self.seen {
            outcome.census = Arc::new(census::take(txn, seen).await?);
            outcome.trust = self.trust.after(&outcome.census, txn);
        }
        let (trusted, evidence) = (self.trust.covers(txn.instance()), &outcome.census.evidence);
        let fleet = txn.fleet_mut();
        if !fleet.keys.contains(&self.key) {
            fleet.keys.push(self.key);
        }
        self.readiness.retain(|&node, (run, _)| evidence.was_probed(node, *run, fleet.epoch));
        fleet.report(&self.readiness);
        fleet.note_witnessed(&self.ticks_on_disk);
        if !trusted {
            return Ok(outcome);
        }
        fleet.settle(now);
        fleet.release_despite_losses(&self.readiness);
        fleet.end_rests(now);
        if self.may_plan {
            outcome.planned_in_vain = change_if_due(txn, evidence, &self.usage) == Some(false);
        }
        if takes_census {
            let patience = SESSION_PATIENCE * txn.fleet().settings.dead_after;
            for session in txn.sessions_silent_for(patience).await? {
                txn.end_session(session).await?;
            }
        }
        retention::collect(txn).await?;
        Ok(outcome)
    }
}

/// If a change is due, says whether it has begun. `status` tells operators why none can.
fn change_if_due(txn: &mut Txn, evidence: &Evidence, usage: &Usage) -> Option<bool> {
    let (fleet, now) = (txn.fleet(), txn.now());
    let trigger = fleet.trigger(evidence, now)?;
    let plan = fleet.plan_to_fit(usage, now).ok();
    let plan = plan.filter(|plan| fleet.is_worth_starting(trigger, plan, now));
    let began = plan.map(|plan| operators::switch(txn, &plan));
    began.inspect(|epoch| tracing::info!(epoch = epoch.0, ?trigger, "starting a change"));
    Some(began.is_some())
}
