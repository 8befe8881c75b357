//! Doing what follows a switch before an upload has to.
//!
//! The first round of marks after one carries the switch's row and the successors, and the read lease
//! has ended. So the first upload through each gateway was among a change's slowest
//! (`journal/the-switch.md`). Nothing relies on this: a request still does whatever is left.

use std::time::Duration;

use protocol::fleet::Fleet;
use tokio::time::{sleep, timeout};

use crate::{Client, LEDGER_TIMEOUT};

/// With fewer nodes that round is hardly longer than any other.
const LARGE_FLEET: usize = 128;

/// Gateways hear of a switch together. They begin within this time, so that as a rule only the first
/// has the row to carry. Four at once took 100 ms, and held up the uploads in flight.
const SPREAD: Duration = Duration::from_millis(500);

fn is_a_large_switch(old: &Fleet, new: &Fleet) -> bool {
    old.founded().is_some()
        && old.committee_version() != new.committee_version()
        && new.members.len() >= LARGE_FLEET
}

impl Client {
    /// Never returns.
    pub(crate) async fn follow_switches(&self) {
        let (mut views, mut last) = (self.view.subscribe(), self.view().ok());
        while views.changed().await.is_ok() {
            let Some(new) = views.borrow_and_update().clone() else { continue };
            let old = last.replace(new.clone());
            if old.is_some_and(|old| is_a_large_switch(&old.fleet, &new.fleet)) {
                self.read_leases.renew_if_running();
                sleep(SPREAD.mul_f64(rand::random())).await;
                timeout(LEDGER_TIMEOUT, self.replicate_mark(new.commit_number)).await.ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::ready, pin::pin, sync::Arc};

    use protocol::{CommitNumber, RpcError, Secret, edits::GetUnsaved, to_coordinator::View};
    use tokio::{net::TcpListener, sync::Notify};
    use wire::{Network, Router};

    use super::*;
    use crate::time::machines::tests::fleet;

    fn switched(fleet: &Fleet) -> Fleet {
        Fleet { epoch: fleet.epoch.next(), ..fleet.clone() }
    }

    fn founded(nodes: usize) -> Fleet {
        switched(&fleet(&[(nodes, 45)]))
    }

    #[test]
    fn only_a_new_committee_of_a_large_fleet_takes_a_round() {
        let (small, large) = (founded(45), founded(LARGE_FLEET));
        assert!(is_a_large_switch(&large, &switched(&large)));
        assert!(!is_a_large_switch(&large, &Fleet { returns: 1, ..large.clone() }));
        assert!(!is_a_large_switch(&small, &switched(&small)));
    }

    #[tokio::test]
    async fn a_gateway_with_no_request_fetches_the_row_of_a_switch() {
        let (network, asked) = (Network::new(&Secret([1; 32]).into()), Arc::new(Notify::new()));
        let coordinator = Router::new(asked.clone()).call(|asked: Arc<Notify>, _: GetUnsaved| {
            asked.notify_one();
            ready(Err(RpcError::invalid("that will do")))
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client =
            Client::new(network.clone(), &[listener.local_addr().unwrap().to_string()], 1 << 28);
        let show = |number, fleet: Fleet| {
            let (commit_number, access) = (CommitNumber(number), Arc::default());
            client.view.send_replace(Some(View { commit_number, fleet: fleet.into(), access }));
        };
        let (before, mut following) = (founded(LARGE_FLEET), pin!(client.follow_switches()));
        show(1, before.clone());
        assert!(futures::poll!(&mut following).is_pending());
        show(2, switched(&before));
        tokio::select! {
            _ = async { tokio::join!(following, network.serve(listener, coordinator.build())) } => unreachable!(),
            asked = timeout(4 * LEDGER_TIMEOUT, asked.notified()) => asked.unwrap(),
        }
    }
}
