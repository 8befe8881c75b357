//! Liveness: what is known of each node. A node calls only one coordinator, so the coordinators
//! merge what they have seen in the ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use ledger::{Prefetch, Txn};
use protocol::{
    CommitNumber, Incarnation, NodeId,
    edits::PROMISED_FOR,
    fleet::{Evidence, Fleet, Member, Observation},
    to_coordinator::{Heartbeat, Vitals},
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const DOCUMENT: &str = "liveness";

/// Gateways and nodes are heard at least every two seconds, unless they are out of touch.
const OUT_OF_TOUCH: Duration = Duration::from_secs(5);

#[derive(Default, Serialize, Deserialize)]
pub struct Liveness {
    pub evidence: Evidence,
    /// By [`NodeId`].
    pub vitals: Vec<Vitals>,
    /// The newest commit that each node has vouched for (rule 6), by [`NodeId`].
    #[serde(default)]
    vouched_by: Vec<CommitNumber>,
    /// The newest that enough of them have.
    #[serde(default)]
    pub vouched: CommitNumber,
    /// The ledger's time at the last update.
    #[serde(default)]
    pub updated: Duration,
    /// Each node's [process](Member::process), and the highest [number](Heartbeat::number) that has
    /// been heard from that, by [`NodeId`].
    #[serde(default)]
    newest_heartbeats: Vec<(Option<u64>, u64)>,
    /// The ledger's time when a gateway was last heard.
    #[serde(default)]
    gateway_heard: Duration,
    /// When the record of edits last got all the settings.
    #[serde(default)]
    settings_recorded: Option<Duration>,
}

/// What this coordinator has seen since its last liveness update.
#[derive(Default)]
pub struct Sightings {
    /// Each with its heartbeat's number, or 0.
    observations: Vec<(NodeId, Incarnation, Instant, u64, Observation)>,
    /// Each run's latest heartbeat that the ledger cache was too old to check.
    unchecked: BTreeMap<(NodeId, Incarnation), (Instant, Heartbeat)>,
    /// With their heartbeat's run and number.
    vitals: BTreeMap<NodeId, (Incarnation, u64, Vitals)>,
    vouched: Vec<(NodeId, CommitNumber)>,
    /// The nodes that every gateway has failed to call, of those that have reported.
    cut_off: Option<BTreeSet<NodeId>>,
}

impl Sightings {
    pub fn note(&mut self, node: NodeId, run: Incarnation, seen: Observation) {
        self.observations.push((node, run, Instant::now(), 0, seen));
    }

    pub fn note_heartbeat(&mut self, heartbeat: Heartbeat, when: Instant) {
        let word = heartbeat.word();
        let Heartbeat { node, incarnation: run, number, high_water, condition, vitals, .. } =
            heartbeat;
        let observation = Observation::Heartbeat { condition, high_water, word };
        self.observations.push((node, run, when, number, observation));
        let is_newer = |it: &(Incarnation, u64, _)| number > 0 && (it.0, it.1) > (run, number);
        if !self.vitals.get(&node).is_some_and(is_newer) {
            self.vitals.insert(node, (run, number, vitals));
        }
    }

    pub fn note_unchecked(&mut self, heartbeat: Heartbeat) {
        self.unchecked.insert((heartbeat.node, heartbeat.incarnation), (Instant::now(), heartbeat));
    }

    /// For a heartbeat that named this commit, and whose marks the ledger has.
    pub fn note_vouched(&mut self, node: NodeId, commit_number: CommitNumber) {
        self.vouched.push((node, commit_number));
    }

    pub fn note_gateway(&mut self, unreachable: BTreeSet<NodeId>) {
        let others = self.cut_off.take();
        self.cut_off = Some(others.map(|others| &others & &unreachable).unwrap_or(unreachable));
    }
}

/// What [`read`] and [`update`] read.
pub fn prefetch() -> Prefetch {
    Prefetch::document(DOCUMENT)
}

pub async fn read(txn: &mut Txn) -> ledger::Result<Liveness> {
    Ok(txn.document(DOCUMENT).await?.unwrap_or_default())
}

/// Adds what this coordinator has seen to what the others have, and diagnoses every node.
pub async fn update(txn: &mut Txn, seen: Sightings) -> ledger::Result<Liveness> {
    let now = txn.now();
    let mut liveness = read(txn).await?;
    if !liveness.updated.is_zero() && has_over_f_dead(txn.fleet()) {
        txn.pause_uploads(liveness.updated).await?;
    }
    if let Some(since) = liveness.out_of_service_since(txn.fleet()) {
        txn.pause_retention(since).await?;
    }
    liveness.add(txn, seen, now);
    liveness.updated = now;
    txn.fleet_mut().diagnose(&mut liveness.evidence, now);
    let vouched = txn.fleet().vouched(|node| liveness.vouched_by[node.index()]);
    if let Some(vouched) = vouched.filter(|&it| it > liveness.vouched) {
        liveness.vouched = vouched;
        txn.note_vouched(vouched);
        txn.note_tokens(vouched).await?;
        liveness.record_settings_if_due(txn);
    }
    if txn.fleet().founded().is_none() {
        // The first switch records them.
        liveness.settings_recorded = Some(now);
    }
    txn.forget_old_commits(liveness.vouched);
    txn.set_document(DOCUMENT, &liveness).await?;
    Ok(liveness)
}

/// Then parts can't be saved.
fn has_over_f_dead(fleet: &Fleet) -> bool {
    fleet.volumes().any(|volume| {
        let holders = fleet.assignments(volume).iter().map(|it| fleet.member(it.holder));
        holders.filter(|it| it.is_dead()).count() > fleet.code.tolerance()
    })
}

impl Liveness {
    /// Rows expire, so the record gets the settings again, once the nodes have vouched for this run of
    /// the ledger.
    fn record_settings_if_due(&mut self, txn: &mut Txn) {
        let is_due = self.settings_recorded.is_none_or(|at| txn.now() >= at + PROMISED_FOR / 4);
        let fleet = txn.fleet();
        if is_due && fleet.founded().is_some() && self.vouched >= fleet.history.last_skip() {
            self.settings_recorded = Some(txn.now());
            txn.record_all_settings();
        }
    }

    /// From when nothing shows that an editor could have had a hold confirmed, which takes a gateway
    /// and enough nodes. It is no earlier than the last update, and may be yet to come.
    fn out_of_service_since(&self, fleet: &Fleet) -> Option<Duration> {
        let nodes_heard = fleet.vouched(|node| self.evidence.heard_at(node)).unwrap_or_default();
        let served_until = nodes_heard.min(self.gateway_heard) + OUT_OF_TOUCH;
        // Nothing is known of the time before the first update, as after a rebuild.
        (!self.updated.is_zero()).then_some(served_until.max(self.updated))
    }

    fn add(&mut self, txn: &Txn, mut seen: Sightings, now: Duration) {
        self.evidence.note_joins(txn.fleet(), now);
        let Fleet { cluster, history, members, .. } = txn.fleet();
        for ((node, run), (when, heartbeat)) in mem::take(&mut seen.unchecked) {
            let is_ours = heartbeat.cluster == *cluster
                && !history.was_recovered_after(heartbeat.commit_number)
                && members.get(node.index()).is_some_and(|it| it.incarnation == run);
            if is_ours && !heartbeat.all_seen().any(|it| txn.lacks(it)) {
                seen.note_vouched(node, heartbeat.commit_number);
                // With its vitals, since its number makes those of earlier heartbeats void.
                seen.note_heartbeat(heartbeat, when);
            }
        }
        self.vouched_by.resize(members.len(), CommitNumber(0));
        for (node, commit_number) in seen.vouched {
            if let Some(newest) = self.vouched_by.get_mut(node.index()) {
                *newest = commit_number.max(*newest);
            }
        }
        for (node, run, when, number, observation) in seen.observations {
            if !self.is_newest(txn.fleet(), node, run, number) {
                continue;
            }
            // It may have been sent before the node died. A node that is back is asked for another.
            if let Observation::Heartbeat { word, .. } = &observation
                && word.sent_after < txn.fleet().word_counts_from(now)
                && txn.fleet().members.get(node.index()).is_some_and(Member::is_dead)
            {
                continue;
            }
            self.evidence.note(node, run, now.saturating_sub(when.elapsed()), observation);
        }
        if let Some(cut_off) = seen.cut_off {
            self.gateway_heard = now;
            self.evidence.note_gateways(|node| !cut_off.contains(&node), now);
        }
        self.vitals.resize(members.len(), Vitals::default());
        for (node, (run, number, vitals)) in seen.vitals {
            if self.is_newest(txn.fleet(), node, run, number) {
                self.vitals[node.index()] = vitals.following(&self.vitals[node.index()]);
            }
        }
    }

    /// Whether this is of the node's present run, and no later heartbeat has been taken in. One that
    /// was held up must not take back what a later one has said: that a stripe is lost, say.
    fn is_newest(&mut self, fleet: &Fleet, node: NodeId, run: Incarnation, number: u64) -> bool {
        let member = fleet.members.get(node.index());
        let Some(member) = member.filter(|it| it.incarnation == run) else { return false };
        self.newest_heartbeats.resize(fleet.members.len(), (None, 0));
        let (process, newest) = &mut self.newest_heartbeats[node.index()];
        if *process != member.process {
            (*process, *newest) = (member.process, 0);
        }
        *newest = number.max(*newest);
        number == 0 || number == *newest
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Ledger, testing::Scratch};
    use protocol::{
        ClusterId, Code, StripeId, StripeNumber, Volume,
        fleet::{Profile, Settings},
        to_coordinator::Joined,
    };

    use super::*;

    fn settings() -> Settings {
        Settings {
            repair_rate: None,
            dead_after: Duration::from_secs(3600),
            delete_after: Duration::ZERO,
            auto_epoch: None,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
        }
    }

    /// A slow ledger does that, and a change may then finish on the first one's report.
    #[tokio::test]
    async fn a_loss_is_recorded_though_the_nodes_next_heartbeat_is_refused() {
        let (db, cluster, code) =
            (Scratch::sqlite(), ClusterId([0; 16]), Code::red_stuff(4, 1).unwrap());
        let ledger = Ledger::open(&db.url(), Fleet::new(cluster, code, settings())).await.unwrap();
        let lost = [StripeId { volume: Volume(0), number: StripeNumber(7) }];
        let recorded = ledger.decide(move |txn| {
            let [name, address, domain] = ["node"; 3].map(String::from);
            let (node, incarnation) =
                txn.fleet_mut().join(Profile { name, address, domain, capacity: 1 });
            let commit_number = CommitNumber(0);
            let joined = Joined { node, incarnation, cluster, code, commit_number, seal: None };
            let heartbeat = |number| Heartbeat {
                number,
                vitals: Vitals { lost: lost.to_vec(), ..Vitals::default() },
                ..Heartbeat::first(joined)
            };
            let (mut seen, mut liveness) = (Sightings::default(), Liveness::default());
            seen.note_heartbeat(heartbeat(1), Instant::now());
            seen.note_unchecked(heartbeat(2));
            liveness.add(txn, seen, txn.now());
            Ok(liveness.vitals[node.index()].lost.clone())
        });
        assert_eq!(recorded.await.unwrap(), lost);
    }

    #[tokio::test]
    async fn the_settings_are_recorded_before_they_expire_but_only_by_a_ledger_that_is_vouched_for()
    {
        let db = Scratch::sqlite();
        let mut fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(4, 1).unwrap(), settings());
        fleet.epoch = protocol::Epoch(1);
        let ledger = Ledger::open(&db.url(), fleet).await.unwrap();
        let (now, vouched) = (ledger.cache().now(), ledger.cache().view().commit_number);
        let weeks = |count: u32| count * Duration::from_secs(7 * 24 * 3600);
        db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", weeks(3).as_millis()));
        for (vouched, settings_recorded, rows) in [
            (CommitNumber(0), None, 1),
            (vouched, Some(now + weeks(2)), 1),
            (vouched, Some(now), 2),
            (vouched, None, 3),
        ] {
            let mut liveness = Liveness { vouched, settings_recorded, ..Liveness::default() };
            let record = move |txn: &mut Txn| {
                liveness.record_settings_if_due(txn);
                Ok(())
            };
            ledger.decide(record).await.unwrap();
            let unsaved = ledger.transact(vec![], |txn| Box::pin(txn.unsaved_edits()));
            assert_eq!(unsaved.await.unwrap().1.len(), rows);
        }
    }
}
