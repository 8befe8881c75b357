//! Whether this client could save or read a blob now.
//!
//! A load balancer sends nothing to a gateway that is not ready, so the answer must not depend on
//! traffic. It comes from the session's renewals, and from probing the nodes.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use protocol::{
    Cause, NodeId,
    fleet::{Assignment, Fault, Fleet},
    to_node::Probe,
};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, Result, failures::NodeFailures};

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

/// For each service, what the nodes were last found to stand in the way of.
#[derive(Default)]
pub struct Verdicts(Mutex<[Option<Error>; 2]>);

impl Client {
    /// Fails with what a request would run into.
    pub fn check_ready(&self, service: Service) -> Result<()> {
        self.view()?;
        self.session.check_renewed()?;
        if service == Service::Uploads {
            self.session.check_room(Fleet::REFUSE_UPLOADS_AT)?;
            self.session.check_numbers()?;
        }
        self.verdicts.0.lock()[service as usize].clone().map_or(Ok(()), Err)
    }

    pub(crate) async fn watch_readiness(&self) {
        let mut logged = Err(Cause::Coordinator);
        for step in (0..STEPS).cycle() {
            let mut period = LONGEST_PERIOD;
            if let Ok(view) = self.view() {
                self.check_nodes(&view.fleet, step);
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
            sleep(period / STEPS as u32).await;
        }
    }

    fn check_nodes(&self, fleet: &Fleet, step: usize) {
        let mut in_use = vec![false; fleet.members.len()];
        for node in fleet.volumes().flat_map(|v| fleet.assignments(v)).flat_map(Assignment::nodes) {
            in_use[node.index()] = true;
        }
        let mut unreachable = BTreeSet::new();
        for (node, member) in fleet.nodes().filter(|(node, _)| in_use[node.index()]) {
            let peer = self.writing.member(member);
            if peer.is_down() {
                unreachable.insert(node);
            } else if node.index() % STEPS == step {
                // Only a link with a call waiting notices that its peer has fallen silent.
                let probe = Probe(member.profile.name.clone());
                host::spawn(async move { timeout(LONGEST_PERIOD, peer.call(&probe)).await });
            }
        }
        *self.verdicts.0.lock() = [Service::Uploads, Service::Reads]
            .map(|service| judge(fleet, &unreachable, service).err());
    }
}

/// A large blob has stripes in every volume, so every volume must have enough nodes. A node that
/// the coordinators can't hear and this client can reach will do.
fn judge(fleet: &Fleet, unreachable: &BTreeSet<NodeId>, service: Service) -> Result<()> {
    let code = fleet.code;
    let (may_fail, done) = match service {
        Service::Uploads => (code.tolerance(), "written"),
        Service::Reads => (code.shards() - code.quorum().to_read(), "read"),
    };
    let fault = |assignment: &Assignment| match service {
        Service::Uploads if unreachable.contains(&assignment.holder) => Some("unreachable"),
        Service::Uploads => match fleet.member(assignment.holder).fault()? {
            Fault::WriteErrors => Some("its disk takes no writes"),
            Fault::Full => Some("its disk is full"),
            _ => None,
        },
        Service::Reads => {
            assignment.nodes().all(|n| unreachable.contains(&n)).then_some("unreachable")
        }
    };
    for volume in fleet.volumes() {
        let faults = fleet
            .assignments(volume)
            .iter()
            .filter_map(|assignment| Some((assignment.holder, fault(assignment)?)));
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
