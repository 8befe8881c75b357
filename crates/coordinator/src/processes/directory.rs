//! Each process's version, and where it serves its metrics.
//!
//! Every process registers with every coordinator, again and again, so none of this is stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    NodeIdentity, Party, RpcError,
    processes::{GetTargets, ProcessState, Register, Registered, Service, TargetGroup},
    report::{NodeState, Status},
};
use tokio::time::Instant;

use crate::Coordinator;

/// A large fleet's nodes register so seldom that a coordinator gets 50 such calls a second.
const PERIOD_FOR_EACH_NODE: Duration = Duration::from_millis(20);
const SHORTEST_PERIOD: Duration = Duration::from_secs(2);

/// Every process calls each of them.
const MOST_COORDINATORS: usize = 16;

/// A name that `status` doesn't list is kept this long, since it may be about to.
const FORGET_AFTER: Duration = Duration::from_secs(600);

pub struct Directory {
    began: Instant,
    pruned: Mutex<Instant>,
    entries: Mutex<BTreeMap<(Service, String), (Instant, Register)>>,
    /// What the ledger said of the coordinators when this one first read it.
    inherited: OnceLock<BTreeSet<(String, Duration)>>,
    /// See [`Registered::confirmed`].
    confirmed: Mutex<BTreeSet<String>>,
}

impl Default for Directory {
    fn default() -> Directory {
        let began = Instant::now();
        let (entries, inherited, confirmed) = Default::default();
        Directory { began, pruned: began.into(), entries, inherited, confirmed }
    }
}

impl Directory {
    pub fn confirm(&self, last_heard: BTreeSet<(String, Duration)>) {
        let inherited = self.inherited.get_or_init(|| last_heard.clone());
        *self.confirmed.lock() = last_heard.difference(inherited).map(|it| it.0.clone()).collect();
    }

    /// A process's release and commit.
    pub fn release(&self, service: Service, name: &str) -> Option<String> {
        Some(self.entries.lock().get(&(service, name.into()))?.1.version.clone())
    }

    pub fn add_versions(&self, status: &mut Status) {
        for node in &mut status.nodes {
            node.version = self.release(Service::Node, &node.name);
        }
        for process in &mut status.processes {
            process.version = process.role.service().and_then(|it| self.release(it, &process.name));
        }
    }
}

/// These texts reach terminals and Prometheus.
fn check(call: &Register, caller: &Party) -> Result<(), RpcError> {
    let is_a_nodes = call.service == Service::Node && call.ledger_metrics.is_empty();
    if *caller != Party::Cluster && !(is_a_nodes && caller.may_be_called(&call.name)) {
        return Err(RpcError::invalid("a node may register only itself"));
    }
    let mut texts = [&call.version].into_iter().chain(&call.metrics).chain(&call.ledger_metrics);
    match texts.any(|it| it.len() > NodeIdentity::LONGEST_NAME || it.contains(char::is_control)) {
        true => Err(RpcError::invalid("a version or an address is a short line of text")),
        false => Ok(()),
    }
}

impl Coordinator {
    fn registration_period(&self) -> Duration {
        SHORTEST_PERIOD.max(PERIOD_FOR_EACH_NODE * self.fleet().members.len() as u32)
    }

    /// Those that should be running, and whether they are.
    fn expected_processes(&self) -> BTreeMap<(Service, String), bool> {
        let fleet = self.fleet();
        let nodes = fleet.nodes().zip(fleet.shares()).filter_map(|((_, member), share)| {
            let key = (Service::Node, member.profile.name.clone());
            (member.state(share) != NodeState::Retired).then(|| (key, !member.is_dead()))
        });
        let others = self.processes.report().into_iter().filter_map(|it| {
            let key = (it.role.service()?, it.name);
            (it.state != ProcessState::Stopped).then_some((key, it.state == ProcessState::Running))
        });
        nodes.chain(others).collect()
    }

    pub(crate) async fn register_process(
        self: Arc<Self>,
        call: Register,
        caller: Party,
    ) -> Result<Registered, RpcError> {
        check(&call, &caller)?;
        let (Directory { entries, pruned, .. }, now) = (&self.processes.directory, Instant::now());
        entries.lock().insert((call.service, call.name.clone()), (now, call));
        if pruned.lock().elapsed() > FORGET_AFTER {
            *pruned.lock() = now;
            let expected = self.expected_processes();
            entries
                .lock()
                .retain(|key, it| it.0.elapsed() < FORGET_AFTER || expected.contains_key(key));
        }
        let mut processes = self.processes.report();
        processes.sort_by_key(|it| (it.state != ProcessState::Running, it.silent_seconds));
        let addresses = processes.into_iter().filter_map(|it| it.address);
        let coordinators = Vec::from_iter(addresses.take(MOST_COORDINATORS));
        let confirmed = self.processes.directory.confirmed.lock();
        Ok(Registered {
            address: self.processes.address.get().cloned(),
            confirmed: coordinators.iter().filter(|it| confirmed.contains(*it)).cloned().collect(),
            coordinators,
            again_after: self.registration_period(),
        })
    }

    pub(crate) async fn targets(
        self: Arc<Self>,
        _: GetTargets,
    ) -> Result<Vec<TargetGroup>, RpcError> {
        self.with_cache(|_| ())?;
        let (expected, directory) = (self.expected_processes(), &self.processes.directory);
        let is_new = directory.began.elapsed() < 3 * self.registration_period();
        let (entries, mut targets) = (directory.entries.lock(), BTreeSet::new());
        for (key, is_running) in &expected {
            match entries.get(key) {
                Some((_, it)) => {
                    targets.extend(it.metrics.iter().map(|at| (it.service.label(), &it.name, at)));
                    targets.extend(it.ledger_metrics.iter().map(|at| ("ledger", at, at)));
                }
                // Prometheus keeps its last list, where a short one would end its watch on some.
                None if *is_running && is_new => {
                    return Err(RpcError::unavailable("this coordinator has only just started"));
                }
                None => {}
            }
        }
        let group = |(role, name, address): (&str, &String, &String)| TargetGroup {
            targets: vec![address.clone()],
            // Some metrics have labels called `role` and `name` of their own.
            labels: [("service".into(), role.into()), ("process".into(), name.clone())].into(),
        };
        Ok(targets.into_iter().map(group).collect())
    }
}

#[cfg(test)]
mod tests {
    use protocol::Serial;

    use super::*;

    #[test]
    fn a_node_registers_only_itself_and_in_plain_text() {
        let node =
            Party::Node(NodeIdentity { name: "a".into(), serial: Serial { date: 0, random: 0 } });
        let own = || Register {
            service: Service::Node,
            name: "a".into(),
            version: "1".into(),
            metrics: None,
            ledger_metrics: vec![],
        };
        check(&own(), &node).unwrap();
        for wrong in [
            Register { name: "b".into(), ..own() },
            Register { service: Service::Gateway, ..own() },
            Register { ledger_metrics: vec!["db:1".into()], ..own() },
            Register { version: "\x1b[2J".into(), ..own() },
        ] {
            check(&wrong, &node).unwrap_err();
        }
    }
}
