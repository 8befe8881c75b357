//! Whether this client could save or read a blob now.
//!
//! A load balancer sends nothing to a gateway that is not ready, so the answer must not depend on
//! traffic. It comes from the session's renewals, and from asking the nodes what they would do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    Cause, NodeId,
    fleet::{Assignment, DiskCondition, Fault, Fleet, Member},
    to_node::{Fitness, GetFitness},
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};
use wire::Peer;

use crate::{
    Client, Error, Result, SILENT_AFTER, failures::NodeFailures, time::wall_clocks::Reading,
};

/// Each node is probed once in this long, or in `dead_after` if that is less. With 4,000 nodes a
/// gateway sends 400 probes a second.
const LONGEST_PERIOD: Duration = Duration::from_secs(10);

/// The nodes are judged this many times in a period, and a share of them is probed each time.
const STEPS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Service {
    Uploads,
    Reads,
}

#[derive(Default)]
pub struct Verdicts {
    /// For each service, what the nodes were last found to stand in the way of.
    nodes: Mutex<[Option<Error>; 2]>,
    /// When the nodes that it reaches became too few for a collection of marks.
    unheard_since: Mutex<Option<Instant>>,
    answers: Arc<Mutex<BTreeMap<NodeId, Answer>>>,
    probe_all: Notify,
    /// Those that a stripe is waiting for. They are probed at the next step.
    awaited: Mutex<BTreeSet<NodeId>>,
}

/// What came of a node's last probe.
#[derive(Clone, Copy)]
enum Answer {
    Given(Fitness),
    Missing,
}

impl Answer {
    fn refuses_stripes(self) -> bool {
        matches!(self, Answer::Given(fitness) if !fitness.takes_stripes())
    }

    /// One that is late says nothing, since it may be behind a link's uploads.
    async fn to<E>(probe: impl Future<Output = std::result::Result<Fitness, E>>) -> Option<Answer> {
        let outcome = timeout(LONGEST_PERIOD, probe).await.ok()?;
        Some(outcome.map_or(Answer::Missing, Answer::Given))
    }
}

impl Client {
    /// Fails with what a request would run into.
    pub fn check_ready(&self, service: Service) -> Result<()> {
        self.check_cluster(service)?;
        self.check_own_clock()
    }

    /// The same for a request that has got in, to which this machine's clock no longer matters.
    pub fn check_cluster(&self, service: Service) -> Result<()> {
        self.view()?;
        self.session.check_renewed()?;
        if service == Service::Uploads {
            self.session.check_room(Fleet::REFUSE_UPLOADS_AT)?;
            self.session.check_numbers()?;
        }
        self.verdicts.nodes.lock()[service as usize].clone().map_or(Ok(()), Err)
    }

    pub(crate) async fn watch_readiness(&self) {
        let (mut logged, mut probes_all) = (Err(Cause::Coordinator), false);
        for step in (0..STEPS).cycle() {
            let mut period = LONGEST_PERIOD;
            if let Ok(view) = self.view() {
                let awaited = std::mem::take(&mut *self.verdicts.awaited.lock());
                self.check_nodes(&view.fleet, |node| {
                    probes_all || node.index() % STEPS == step || awaited.contains(&node)
                });
                period = period.min(view.fleet.settings.dead_after);
            }
            let ready = self.check_ready(Service::Uploads);
            let state = ready.as_ref().map_err(Error::cause).copied();
            match ready {
                _ if state == logged => {}
                Ok(()) => tracing::info!("ready for uploads"),
                Err(why) => tracing::warn!(cause = %why.cause().label(), "not ready: {why}"),
            }
            logged = state;
            let woken = timeout(period / STEPS as u32, self.verdicts.probe_all.notified());
            probes_all = woken.await.is_ok();
        }
    }

    /// The nodes in use that would not acknowledge a stripe now.
    pub(crate) fn away_for_uploads(&self, fleet: &Fleet) -> BTreeSet<NodeId> {
        let away = in_use(fleet).filter(|&(node, member)| {
            let peer = self.writing.member(member);
            let last = self.verdicts.answers.lock().get(&node).copied();
            peer.quiet_for() > SILENT_AFTER
                || last.is_some_and(Answer::refuses_stripes)
                || Trouble::seen(&peer, last).hinders(Service::Uploads, member, || true).is_some()
        });
        away.map(|(node, _)| node).collect()
    }

    fn check_nodes(&self, fleet: &Fleet, has_its_turn: impl Fn(NodeId) -> bool) {
        let mut troubles = BTreeMap::new();
        for (node, member) in in_use(fleet) {
            let peer = self.writing.member(member);
            let last = self.verdicts.answers.lock().get(&node).copied();
            let trouble = Trouble::seen(&peer, last);
            // One in trouble is asked at every step, so that the gateway is ready as soon as it is.
            let is_due =
                has_its_turn(node) || last.is_none_or(Answer::refuses_stripes) || trouble.is_any();
            if is_due && !peer.is_down() {
                // Only a link with a call waiting notices that its peer has fallen silent.
                let call = GetFitness { cluster: fleet.cluster, node: member.profile.name.clone() };
                let (answers, clocks) = (self.verdicts.answers.clone(), self.wall_clocks.clone());
                let address = member.profile.address.clone();
                host::spawn(async move {
                    let asked = Instant::now();
                    let Some(answer) = Answer::to(peer.call(&call)).await else { return };
                    answers.lock().insert(node, answer);
                    if let Answer::Given(Fitness { date, .. }) = answer {
                        let reading = Reading { date: date.into(), call: asked..Instant::now() };
                        clocks.lock().machines.note_reached(&address, peer.ip());
                        clocks.lock().note_node(node, reading);
                    }
                });
            }
            troubles.extend(trouble.is_any().then_some((node, trouble)));
        }
        self.verdicts.note(fleet, &troubles, Instant::now());
    }
}

fn in_use(fleet: &Fleet) -> impl Iterator<Item = (NodeId, &Member)> {
    let mut in_use = vec![false; fleet.members.len()];
    for node in fleet.volumes().flat_map(|v| fleet.assignments(v)).flat_map(Assignment::nodes) {
        in_use[node.index()] = true;
    }
    fleet.nodes().filter(move |(node, _)| in_use[node.index()])
}

impl Verdicts {
    /// Now, and not each in its turn.
    pub fn probe_all(&self) {
        self.probe_all.notify_one();
    }

    pub fn probe_soon(&self, nodes: impl Iterator<Item = NodeId>) {
        self.awaited.lock().extend(nodes);
    }

    fn note(&self, fleet: &Fleet, troubles: &BTreeMap<NodeId, Trouble>, now: Instant) {
        let (tally, mut since) = (check_mark_quorum(fleet, troubles), self.unheard_since.lock());
        *since = tally.is_err().then(|| since.unwrap_or(now));
        // Nodes that have crashed soon count as dead, and no other gateway does better meanwhile.
        let has_lasted = since.is_some_and(|it| now >= it + 2 * fleet.settings.dead_after);
        let reads = judge(fleet, troubles, Service::Reads);
        let reads = if has_lasted { reads.and(tally.clone()) } else { reads };
        // An upload is confirmed without those.
        let is_absent = |node| troubles.get(&node).is_some_and(|it| it.absent.is_some());
        let tally = tally.or_else(|why| {
            (!has_lasted && fleet.can_confirm_without(is_absent)).then_some(()).ok_or(why)
        });
        let uploads = judge(fleet, troubles, Service::Uploads).and(tally);
        *self.nodes.lock() = [uploads.err(), reads.err()];
    }
}

/// What stands in the way of a node's service.
#[derive(Clone, Copy, Default)]
struct Trouble {
    /// Why it serves this client nothing at all.
    absent: Option<&'static str>,
    disk: DiskCondition,
}

impl Trouble {
    fn absent(why: &'static str) -> Trouble {
        Trouble { absent: Some(why), ..Trouble::default() }
    }

    fn of(Fitness { has_joined, disk, .. }: Fitness) -> Trouble {
        Trouble { absent: (!has_joined).then_some("it has not joined"), disk }
    }

    fn seen(peer: &Peer, last: Option<Answer>) -> Trouble {
        match last {
            _ if peer.is_down() => Trouble::absent("unreachable"),
            Some(Answer::Missing) => Trouble::absent("no answer"),
            Some(Answer::Given(fitness)) => Trouble::of(fitness),
            // The ledger's diagnosis has to do.
            None => Trouble::default(),
        }
    }

    /// Beyond f an upload succeeds only if n − f shards can give it back.
    fn hinders(
        self,
        service: Service,
        member: &Member,
        is_beyond_f: impl FnOnce() -> bool,
    ) -> Option<&'static str> {
        let Trouble { absent, disk } = self;
        let (has, is_upload) = (|fault| member.fault() == Some(fault), service == Service::Uploads);
        absent.or(if is_upload && (disk.writes_fail || has(Fault::WriteErrors)) {
            Some("its disk takes no writes")
        } else if is_upload && (disk.full || has(Fault::Full)) {
            Some("its disk is full")
        } else if (disk.reads_fail || has(Fault::ReadErrors)) && (!is_upload || is_beyond_f()) {
            Some("its disk fails reads")
        } else {
            None
        })
    }

    fn is_any(&self) -> bool {
        self.absent.is_some() || self.disk != DiskCondition::default()
    }
}

/// Or would have. Only an upload asks for a detour, and a load balancer sends none until it is ready.
fn has_a_volume(fleet: &Fleet, is_away: impl Fn(NodeId) -> bool) -> bool {
    let has_failed = |node| fleet.member(node).takes_no_uploads();
    let would_do = |holders: Vec<NodeId>| {
        holders.into_iter().filter(|&it| is_away(it)).count() <= fleet.code.tolerance()
    };
    !fleet.volumes_to_write(&is_away).is_empty()
        || fleet.volumes_to_write(has_failed).is_empty()
            && fleet.plan_detour(has_failed).is_some_and(would_do)
}

/// A large blob has stripes in every usual volume, so reads need enough nodes of each. A node that
/// the coordinators can't hear and this client can reach will do.
fn judge(fleet: &Fleet, troubles: &BTreeMap<NodeId, Trouble>, service: Service) -> Result<()> {
    let code = fleet.code;
    let (may_fail, done) = match service {
        Service::Uploads => (code.tolerance(), "written"),
        Service::Reads => (code.shards() - code.quorum().to_read(), "read"),
    };
    let is_beyond_f = LazyLock::new(|| fleet.margin() < 0);
    let trouble = |node: NodeId| {
        let trouble = troubles.get(&node).copied().unwrap_or_default();
        trouble.hinders(service, fleet.member(node), || *is_beyond_f)
    };
    if service == Service::Uploads && has_a_volume(fleet, |node| trouble(node).is_some()) {
        return Ok(());
    }
    let fault = |assignment: &Assignment| {
        let why = trouble(assignment.holder)?;
        let has_no_other = || assignment.nodes().all(|node| trouble(node).is_some());
        (service == Service::Uploads || has_no_other()).then_some((assignment.holder, why))
    };
    for volume in fleet.volumes().take(fleet.usual_volumes().len()) {
        let faults = fleet.assignments(volume).iter().filter_map(fault);
        let failed = faults.clone().count();
        if failed > may_fail {
            let outcome = format!(
                "{failed} shards of volume {volume} can't be {done}, and at most {may_fail} may fail"
            );
            return Err(NodeFailures::from_iter(faults).into_error(fleet, outcome));
        }
    }
    Ok(())
}

/// Every listing, denial and upload needs the nodes' [marks](crate::node_marks), for which nodes that the
/// coordinators can hear and this client can't are waited for in vain.
fn check_mark_quorum(fleet: &Fleet, troubles: &BTreeMap<NodeId, Trouble>) -> Result<()> {
    let (mut tally, mut absent) = (fleet.mark_tally(), NodeFailures::default());
    for node in tally.replicas() {
        match troubles.get(&node).and_then(|trouble| trouble.absent) {
            Some(why) => absent.note(node, why),
            None => tally.count(node),
        }
    }
    // An operator forms the first committee through a gateway.
    if tally.is_enough() || fleet.founded().is_none() {
        return Ok(());
    }
    Err(absent.into_error(fleet, "too few nodes could vouch for a listing or a denial"))
}

#[cfg(test)]
mod tests {
    use protocol::{
        ClusterId, Code, Epoch,
        fleet::{Contents, Profile, Settings},
    };

    use super::*;

    /// Of four nodes with a shard each, of which one may fail, and of which the first have a trouble.
    /// It is the same at once, and when that has lasted.
    fn is_ready(troubled: u32, trouble: Trouble) -> [bool; 2] {
        let verdicts = verdicts(&[(0, troubled), (20, troubled)], trouble);
        assert_eq!(verdicts[0], verdicts[1]);
        verdicts[0]
    }

    /// At each of these seconds, with so many nodes in trouble.
    fn verdicts(steps: &[(u64, u32)], trouble: Trouble) -> Vec<[bool; 2]> {
        let settings = Settings {
            repair_rate: None,
            dead_after: Duration::from_secs(10),
            delete_after: Duration::ZERO,
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut fleet = Fleet::new(ClusterId([1; 16]), Code::red_stuff(4, 1).unwrap(), settings);
        let assignment = |nth| {
            let name = format!("node-{nth}");
            let (domain, address) = (name.clone(), name.clone());
            let (holder, _) = fleet.join(Profile { name, domain, address, capacity: 1 });
            let (since, contents, reading) = (Epoch(1), Contents::Complete, Default::default());
            Assignment { holder, since, contents, reading, previous_holders: vec![] }
        };
        let volume = (0..4).map(assignment).collect();
        (fleet.committee, fleet.epoch) = (vec![volume], Epoch(1));
        let (verdicts, began) = (Verdicts::default(), Instant::now());
        let verdict = |&(second, troubled): &(u64, u32)| {
            let troubles = (0..troubled).map(|node| (NodeId(node), trouble)).collect();
            verdicts.note(&fleet, &troubles, began + Duration::from_secs(second));
            verdicts.nodes.lock().each_ref().map(Option::is_none)
        };
        steps.iter().map(verdict).collect()
    }

    #[test]
    fn it_stays_ready_for_reads_while_nodes_that_have_crashed_come_to_count_as_dead() {
        let (both, reads, neither) = ([true, true], [false, true], [false, false]);
        let away = |steps| verdicts(steps, Trouble::absent("away"));
        assert_eq!(away(&[(0, 2), (19, 2), (20, 2)]), [reads, reads, neither], "they aren't dead");
        assert_eq!(away(&[(0, 2), (20, 2), (21, 1)]), [reads, neither, both]);
        let twice = away(&[(0, 2), (10, 1), (15, 2), (34, 2), (35, 2)]);
        assert_eq!(twice, [reads, both, reads, reads, neither], "each time counts by itself");
    }

    #[test]
    fn a_gateway_is_ready_only_for_what_the_nodes_would_do() {
        let disk = |reads_fail, writes_fail| Trouble {
            absent: None,
            disk: DiskCondition { reads_fail, writes_fail, full: false },
        };
        assert_eq!(is_ready(1, disk(true, true)), [true, true]);
        assert_eq!(is_ready(2, disk(true, true)), [false, true]);
        assert_eq!(is_ready(3, disk(true, true)), [false, false]);
        assert_eq!(is_ready(3, disk(false, true)), [false, true]);
        assert_eq!(is_ready(1, Trouble::absent("away")), [true, true]);
        assert_eq!(is_ready(3, Trouble::absent("away")), [false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_probe_counts_against_its_node_if_it_fails_and_not_if_it_is_late() {
        assert!(Answer::to::<()>(std::future::pending()).await.is_none());
        assert!(matches!(Answer::to(async { Err(()) }).await, Some(Answer::Missing)));
    }
}
