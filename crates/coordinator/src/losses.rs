//! Naming the blobs that can't be read, for `status` and the metrics.
//!
//! A node that heals reports the stripes that it finds too few others to have. Nobody reports those
//! whose nodes are all away, so for them the fleet's health has to do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use ledger::{LedgerSummary, Owner};
use protocol::{
    ContentId, Epoch, NodeId, StripeId, StripeSet, Volume, fleet::Fleet, report::Status,
    to_coordinator::Vitals, to_node::ListLost,
};
use tokio::time::{sleep, timeout};

use crate::{Coordinator, liveness::Liveness, warnings};

/// Of each kind of loss.
const NAMED: usize = 16;

/// How many of a volume's extents are looked at. Each gateway writes in a lease of its own, so the
/// latest uploads are among them, but not the last.
const EXTENTS_SAMPLED: usize = 256;

/// `status` is needed most when nodes don't answer.
const LIST_WITHIN: Duration = Duration::from_secs(1);

const COUNT_EVERY: Duration = Duration::from_secs(2);

/// Some of the blobs whose nodes are away, and at least how many stripes.
#[derive(Default)]
struct OutOfReach {
    blobs: Vec<ContentId>,
    stripes: u64,
}

fn reports<'a>(
    fleet: &'a Fleet,
    liveness: &'a Liveness,
) -> impl Iterator<Item = (NodeId, &'a Vitals)> {
    let living = fleet.nodes().zip(&liveness.vitals).filter(|((_, it), _)| !it.is_dead());
    living.map(|((node, _), vitals)| (node, vitals))
}

/// The few stripes that each node names, and at least how many are lost.
fn reported(fleet: &Fleet, liveness: &Liveness) -> (BTreeSet<StripeId>, u64) {
    let some = BTreeSet::from_iter(reports(fleet, liveness).flat_map(|(_, it)| it.lost.clone()));
    let counts = reports(fleet, liveness).map(|(_, it)| it.lost_count);
    let count = counts.fold(some.len() as u64, u64::max);
    (some, count)
}

impl Coordinator {
    /// Those that may have stripes out of reach. Dead means only that no coordinator has heard a
    /// node, so a gateway that reaches enough of them knows better. One that can only read may be
    /// counting on previous holders, who lack the latest uploads. Gateways are ready without the detours,
    /// so they speak for those only if the coordinators miss a usual volume too.
    fn volumes_out_of_reach(&self, fleet: &Fleet) -> Vec<Volume> {
        let readers = Vec::from_iter(self.processes.report().into_iter().filter(|it| it.can_read));
        let is_reached = |volume| {
            let is_all_away = fleet.is_out_of_reach(volume, Epoch(0));
            readers.iter().any(|gateway| is_all_away || gateway.unready.is_none())
        };
        let mut suspects =
            Vec::from_iter(fleet.volumes().filter(|&it| fleet.is_out_of_reach(it, fleet.epoch)));
        if suspects.iter().any(|it| it.index() < fleet.usual_volumes().len()) {
            suspects.retain(|&volume| !is_reached(volume));
        }
        suspects
    }

    /// The stripes of the volumes that can't be read at all.
    fn in_volumes_out_of_reach(&self, summary: &LedgerSummary) -> u64 {
        let fleet = &summary.view().fleet;
        let volumes = self.volumes_out_of_reach(fleet).into_iter();
        let volumes = volumes.filter(|&it| fleet.is_out_of_reach(it, Epoch(0)));
        volumes.map(|volume| summary.stripes_in(volume)).sum()
    }

    /// At least so many can't be read. A blob that a rebuild has given up counts as one.
    pub(crate) fn lost_stripes(&self, summary: &LedgerSummary, liveness: &Liveness) -> u64 {
        let fleet = &summary.view().fleet;
        let away =
            self.in_volumes_out_of_reach(summary).max(self.stripes_out_of_reach.load(Relaxed));
        reported(fleet, liveness).1.max(away).saturating_add(fleet.lost_blobs)
    }

    /// If only the uploads of one epoch are out of reach, it takes the ledger to find them.
    pub(crate) async fn count_losses_loop(&self) {
        loop {
            sleep(COUNT_EVERY).await;
            self.stripes_out_of_reach.store(self.out_of_reach().await.stripes, Relaxed);
        }
    }

    pub(crate) async fn name_losses(&self, liveness: &Liveness, status: &mut Status) {
        let fleet = self.ledger.cache().view().fleet.clone();
        let (blobs, warning) = self.name_reported(&fleet, liveness).await;
        let away = self.out_of_reach().await;
        let is_away = away.stripes > 0 && (blobs.is_empty() || away.blobs != blobs);
        status.warnings.splice(..0, is_away.then(|| warnings::out_of_reach(&away.blobs)));
        status.warnings.splice(..0, warning);
        status.lost_blobs = blobs;
        let more = Vec::from_iter(away.blobs.iter().filter(|id| !status.lost_blobs.contains(id)));
        status.lost_blobs.extend(more);
        if fleet.lost_blobs > 0 {
            let some = self.ledger.reader().given_up(NAMED).await.unwrap_or_default();
            status.warnings.insert(0, warnings::given_up(fleet.lost_blobs, &some));
            status.lost_blobs.extend(some);
        }
    }

    /// The stripes are named even when the ledger is too busy to say whose they are.
    async fn name_reported(
        &self,
        fleet: &Fleet,
        liveness: &Liveness,
    ) -> (Vec<ContentId>, Option<String>) {
        let (mut some, count) = reported(fleet, liveness);
        let worst = reports(fleet, liveness).max_by_key(|(_, it)| it.lost_count);
        if let Some((node, _)) = worst.filter(|_| count > some.len() as u64) {
            // Those that a heartbeat names may all be of unfinished uploads.
            let (peer, list) = (self.network.member(fleet.member(node)), ListLost { node });
            if let Ok(Ok(more)) = timeout(LIST_WITHIN, peer.call(&list)).await {
                some.extend(more.into_iter().take(ListLost::MOST));
            }
        }
        let mut volumes = BTreeMap::<Volume, StripeSet>::new();
        for id in some.into_iter().take(2 * ListLost::MOST) {
            volumes.entry(id.volume).or_default().insert(id.number);
        }
        let (mut blobs, mut others) = (vec![], vec![]);
        for (volume, numbers) in volumes {
            let Ok(live) = self.ledger.reader().stripes(volume, numbers.clone()).await else {
                let name = |number| format!("stripe {}", StripeId { volume, number });
                others.extend(numbers.iter().map(name));
                break;
            };
            for (stripe, owner) in live {
                match owner {
                    Owner::Blob(id) if blobs.contains(&id) => {}
                    Owner::Blob(id) => blobs.push(id),
                    Owner::Nobody => others.push(format!("stripe {} of several blobs", stripe.id)),
                    Owner::Snapshot(_) => {
                        others.push(format!("stripe {} of the catalog's snapshot", stripe.id))
                    }
                    _ => others.push(format!("stripe {} of an unfinished upload", stripe.id)),
                }
            }
            if blobs.len() >= NAMED {
                break;
            }
        }
        let names = Vec::from_iter(blobs.iter().map(|id| format!("blob {id}")).chain(others));
        blobs.truncate(NAMED);
        (blobs, warnings::lost(&names, count))
    }

    async fn out_of_reach(&self) -> OutOfReach {
        let (fleet, in_whole_volumes) = {
            let summary = self.ledger.cache().summary();
            (summary.view().fleet.clone(), self.in_volumes_out_of_reach(&summary))
        };
        let mut found = OutOfReach::default();
        for volume in self.volumes_out_of_reach(&fleet) {
            let Ok(last) = self.ledger.reader().last_stripes(volume, EXTENTS_SAMPLED).await else {
                break;
            };
            let mut is_away = BTreeMap::new();
            for (certified, owner) in last {
                let judge = || fleet.is_out_of_reach(volume, certified.epoch);
                if let (Owner::Blob(id), true) =
                    (owner, *is_away.entry(certified.epoch).or_insert_with(judge))
                {
                    found.stripes += 1;
                    if found.blobs.len() < NAMED && !found.blobs.contains(&id) {
                        found.blobs.push(id);
                    }
                }
            }
            if found.blobs.len() == NAMED {
                break;
            }
        }
        OutOfReach { stripes: found.stripes.max(in_whole_volumes), ..found }
    }
}
