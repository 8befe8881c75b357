//! Refusing the nodes and gateways of another cluster, and noting that they have called.

use protocol::{
    ClusterId, Party, RpcError,
    fleet::{Fleet, OTHER_CLUSTER, OTHER_FOUNDED_CLUSTER},
    to_coordinator::{Heartbeat, Join},
};

use crate::{Coordinator, callers};

/// The caller tries the next coordinator, and this one again, since its own ledger may come back.
fn wait() -> RpcError {
    RpcError::unavailable(OTHER_CLUSTER)
}

pub fn same_cluster(nodes: ClusterId, fleet: &Fleet) -> Result<(), RpcError> {
    match fleet.founded() {
        _ if nodes == fleet.cluster => Ok(()),
        None => Err(wait()),
        Some(ledgers) => Err(RpcError::Unavailable(format!(
            "{OTHER_FOUNDED_CLUSTER} {nodes}, but the ledger is that of cluster {ledgers}; if the \
             ledger was lost, run `shardtide ledger rebuild`"
        ))),
    }
}

impl Coordinator {
    /// A gateway names its cluster in the body of every call.
    pub(crate) fn check_gateway(&self, body: &[u8], caller: &Party) -> Result<(), RpcError> {
        match body.try_into().map(ClusterId) {
            Ok(cluster) if cluster != self.fleet().cluster => {
                // At a cluster that has been founded, such a gateway's own 503s tell.
                if self.fleet().founded().is_none() {
                    self.note_stranger(cluster, "a running gateway", caller);
                }
                Err(wait())
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn check_joining(&self, call: &Join, caller: &Party) -> Result<(), RpcError> {
        let fleet = self.fleet();
        let mark = call.high_water_mark.or(call.earlier_mark);
        let Some(mark) = mark.filter(|it| it.cluster != fleet.cluster) else { return Ok(()) };
        if call.high_water_mark.is_some_and(|it| it.is_unused(call.stored_bytes > 0)) {
            return Err(wait()); // It then forgets that cluster.
        }
        self.note_stranger(mark.cluster, &call.profile.name, caller);
        same_cluster(mark.cluster, &fleet)
    }

    pub(crate) fn check_beating(&self, call: &Heartbeat, caller: &Party) -> Result<(), RpcError> {
        if call.cluster == self.fleet().cluster {
            return Ok(());
        }
        if call.vitals.epoch.0 > 0 || call.vitals.stored_bytes > 0 {
            let name = if let Party::Node(who) = caller { &who.name } else { "a running node" };
            self.note_stranger(call.cluster, name, caller);
        }
        Err(wait())
    }

    fn note_stranger(&self, cluster: ClusterId, name: &str, caller: &Party) {
        if self.derived().retired(caller).is_none() && !callers::has_ended(caller, &self.fleet()) {
            self.reconciler.lock().stranger = Some((cluster, name.into()));
        }
    }
}
