//! Liveness: what is known of each node. A node calls only one coordinator, so the coordinators
//! merge what they have seen in the ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use ledger::{Commits, Prefetch, Txn};
use protocol::{
    CommitNumber, Incarnation, NodeId, RpcError,
    edits::PROMISED_FOR,
    encoding,
    fleet::{Assignment, Evidence, Fleet, Growth, Member, Observation},
    to_coordinator::{Heartbeat, Vitals},
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Coordinator;

const DOCUMENT: &str = "liveness";

/// A copy of [`Liveness::version`], which is cheap to read under the lock.
const VERSION: &str = "liveness_version";

/// Gateways and nodes are heard at least every two seconds, unless they are out of touch.
pub const OUT_OF_TOUCH: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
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
    /// The ledger's time when a gateway last renewed its session, and could call enough nodes.
    #[serde(default)]
    gateway_heard: Duration,
    /// When the record of edits last got all the settings.
    #[serde(default)]
    settings_recorded: Option<Duration>,
    /// Drawn anew for each update, so that a ledger which has gone back doesn't repeat one.
    #[serde(default)]
    pub version: u64,
    #[serde(default)]
    pub growth: Growth,
}

/// What this coordinator has seen since its last liveness update.
#[derive(Clone, Default)]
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
    /// For each gateway that has renewed its session, the nodes that it can't call.
    renewals: BTreeSet<BTreeSet<NodeId>>,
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

    pub fn note_renewal(&mut self, unreachable: BTreeSet<NodeId>) {
        self.renewals.insert(unreachable);
    }
}

/// What [`read`] reads.
pub fn prefetch() -> Prefetch {
    Prefetch::document(DOCUMENT)
}

pub async fn read(txn: &mut Txn) -> ledger::Result<Liveness> {
    Ok(txn.document(DOCUMENT).await?.unwrap_or_default())
}

pub fn prefetch_version() -> Prefetch {
    Prefetch::document(VERSION)
}

pub async fn read_version(txn: &mut Txn) -> ledger::Result<u64> {
    Ok(txn.document(VERSION).await?.unwrap_or_default())
}

/// The liveness record, for a transaction that should spend little time on reading it.
pub struct Preread(Option<Liveness>);

impl Preread {
    pub fn prefetches(&self) -> Vec<Prefetch> {
        vec![if self.0.is_some() { prefetch_version() } else { prefetch() }]
    }

    pub async fn current(self, txn: &mut Txn) -> ledger::Result<Liveness> {
        match self.0 {
            Some(liveness) if liveness.version == read_version(txn).await? => Ok(liveness),
            _ => read(txn).await,
        }
    }
}

impl Coordinator {
    pub(crate) async fn preread_liveness(&self) -> Preread {
        Preread(if self.has_large_fleet() { self.read_liveness().await.ok() } else { None })
    }

    /// The record as of some moment in this call, for an operator. This coordinator's own copy is up
    /// to a heartbeat old, so whoever went by that would see a node fail, heal and fail again as
    /// the coordinators took turns to answer.
    pub(crate) async fn current_liveness(&self) -> Result<Arc<Liveness>, RpcError> {
        let version =
            self.ledger.transact(vec![prefetch_version()], |txn| read_version(txn).boxed()).await?;
        match self.liveness() {
            own if own.version == version => Ok(own),
            // With every connection for reading taken, `status` is needed most.
            own => Ok(self.read_liveness().await.map_or(own, Arc::new)),
        }
    }

    /// Takes no lock, and so proves nothing.
    pub(crate) async fn read_liveness(&self) -> Result<Liveness, RpcError> {
        self.decode_liveness(self.read_encoded_liveness().await?).await
    }

    pub(crate) async fn read_encoded_liveness(&self) -> ledger::Result<Option<Vec<u8>>> {
        self.ledger.reader().encoded_document(DOCUMENT).await
    }

    pub(crate) async fn decode_liveness(
        &self,
        body: Option<Vec<u8>>,
    ) -> Result<Liveness, RpcError> {
        let decode = move || body.map_or(Ok(Liveness::default()), |it| encoding::decode(&it));
        self.walk_fleet(decode).await?.map_err(RpcError::unavailable)
    }
}

/// One moment, by the ledger's clock and by this process's.
#[derive(Clone, Copy)]
pub struct Clocks {
    pub ledger: Duration,
    pub own: Instant,
}

/// What a liveness update has to write.
pub struct Writes {
    body: Vec<u8>,
    version: u64,
    retention_paused_since: Duration,
    vouched: CommitNumber,
    is_newly_vouched: bool,
    records_settings: bool,
}

impl Writes {
    pub async fn apply(self, txn: &mut Txn) -> ledger::Result<()> {
        txn.pause_retention(self.retention_paused_since).await?;
        if self.is_newly_vouched {
            txn.note_vouched(self.vouched);
            txn.note_tokens(self.vouched).await?;
        }
        if self.records_settings {
            txn.record_all_settings();
            txn.record_all_secrets().await?;
        }
        txn.forget_old_commits(self.vouched);
        txn.set_short_document(VERSION, &self.version);
        txn.set_encoded_document(DOCUMENT, self.body).await
    }
}

/// Whether over f shards of some volume need a node that has failed or is away. A stripe may have
/// only n − f slivers, so some blob may then be unreadable, and some part can't be saved.
fn is_beyond_f(fleet: &Fleet, is_away: impl Fn(NodeId) -> bool) -> bool {
    let is_out = Vec::from_iter(fleet.nodes().map(|(node, it)| it.has_failed() || is_away(node)));
    let needs_one =
        |it: &&Assignment| it.owing().iter().chain([&it.holder]).any(|node| is_out[node.index()]);
    fleet.volumes().any(|volume| {
        fleet.assignments(volume).iter().filter(needs_one).count() > fleet.code.tolerance()
    })
}

impl Liveness {
    /// Adds what this coordinator has seen to what the others have, and diagnoses every node.
    pub fn update(
        &mut self,
        fleet: &mut Fleet,
        commits: &Commits,
        seen: &[Arc<Sightings>],
        clocks: Clocks,
    ) -> Writes {
        let retention_paused_since = self.out_of_service_since(fleet);
        seen.iter().for_each(|it| self.add(fleet, commits, Sightings::clone(it), clocks));
        let now = clocks.ledger;
        (self.updated, self.version) = (now, rand::random());
        fleet.diagnose(&mut self.evidence, now);
        let vouched = fleet.vouched(|node| self.vouched_by[node.index()]).unwrap_or_default();
        let is_newly_vouched = vouched > self.vouched;
        self.vouched = vouched.max(self.vouched);
        let records_settings = is_newly_vouched && self.are_settings_due(fleet, now);
        // The first switch records them too.
        if records_settings || fleet.founded().is_none() {
            self.settings_recorded = Some(now);
        }
        Writes {
            body: encoding::encode(self),
            version: self.version,
            retention_paused_since,
            vouched: self.vouched,
            is_newly_vouched,
            records_settings,
        }
    }

    /// Rows expire, so the record gets the settings again, once the nodes have vouched for this run of
    /// the ledger.
    fn are_settings_due(&self, fleet: &Fleet, now: Duration) -> bool {
        let is_due = self.settings_recorded.is_none_or(|at| now >= at + PROMISED_FOR / 4);
        is_due && fleet.founded().is_some() && self.vouched >= fleet.history.last_skip()
    }

    /// As of the last update. A gateway that is only starting again is not worth a word.
    pub fn are_graces_paused(&self, fleet: &Fleet) -> bool {
        let is_silent = |node| self.evidence.has_fallen_silent(node, self.updated);
        let has_no_gateway = self.gateway_heard + 6 * OUT_OF_TOUCH < self.updated;
        fleet.founded().is_some() && (has_no_gateway || is_beyond_f(fleet, is_silent))
    }

    /// From when nothing shows that an editor could have undone any deletion, which takes a
    /// gateway, and enough nodes of every volume. It is no earlier than the last update, and may be yet
    /// to come. A rebuild deletes this record, so after one it is zero, and every grace begins anew.
    fn out_of_service_since(&self, fleet: &Fleet) -> Duration {
        if self.updated.is_zero()
            || is_beyond_f(fleet, |node| self.evidence.has_fallen_silent(node, self.updated))
        {
            return self.updated;
        }
        let nodes_heard = fleet.vouched(|node| self.evidence.heard_at(node)).unwrap_or_default();
        let served_until = nodes_heard.min(self.gateway_heard) + OUT_OF_TOUCH;
        served_until.max(self.updated)
    }

    fn add(&mut self, fleet: &Fleet, commits: &Commits, mut seen: Sightings, clocks: Clocks) {
        let now = clocks.ledger;
        self.evidence.note_joins(fleet, now);
        let Fleet { cluster, history, members, .. } = fleet;
        for ((node, run), (when, heartbeat)) in std::mem::take(&mut seen.unchecked) {
            let is_ours = heartbeat.cluster == *cluster
                && !history.was_recovered_after(heartbeat.commit_number)
                && members.get(node.index()).is_some_and(|it| it.incarnation == run);
            if is_ours && !heartbeat.all_seen().any(|it| commits.lacks(history, it)) {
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
            if !self.is_newest(fleet, node, run, number) {
                continue;
            }
            // It may have been sent before the node died. A node that is back is asked for another.
            if let Observation::Heartbeat { word, .. } = &observation
                && word.sent_after < fleet.word_counts_from(now)
                && fleet.members.get(node.index()).is_some_and(Member::is_dead)
            {
                continue;
            }
            self.evidence.note(node, run, now.saturating_sub(clocks.own - when), observation);
        }
        if seen.renewals.iter().any(|cut_off| !is_beyond_f(fleet, |it| cut_off.contains(&it))) {
            self.gateway_heard = now;
        }
        if let Some(cut_off) = seen.cut_off {
            self.evidence.note_gateways(|node| !cut_off.contains(&node), now);
        }
        self.vitals.resize(members.len(), Vitals::default());
        for (node, (run, number, vitals)) in seen.vitals {
            if self.is_newest(fleet, node, run, number) {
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
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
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
            let joined = Joined {
                node,
                incarnation,
                cluster,
                code,
                commit_number,
                seal: None,
                rebuilt: None,
            };
            let heartbeat = |number| Heartbeat {
                number,
                vitals: Vitals { lost: lost.to_vec(), ..Vitals::default() },
                ..Heartbeat::first(joined)
            };
            let (mut seen, mut liveness) = (Sightings::default(), Liveness::default());
            seen.note_heartbeat(heartbeat(1), Instant::now());
            seen.note_unchecked(heartbeat(2));
            let clocks = Clocks { ledger: txn.now(), own: Instant::now() };
            liveness.add(txn.fleet(), txn.commits(), seen, clocks);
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
            let liveness = Liveness { vouched, settings_recorded, ..Liveness::default() };
            let record = move |txn: &mut Txn| {
                if liveness.are_settings_due(txn.fleet(), txn.now()) {
                    txn.record_all_settings();
                }
                Ok(())
            };
            ledger.decide(record).await.unwrap();
            let unsaved = ledger.transact(vec![], |txn| Box::pin(txn.unsaved_edits()));
            assert_eq!(unsaved.await.unwrap().1.len(), rows);
        }
    }
}
