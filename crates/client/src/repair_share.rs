//! Giving way to a change whose repair is [short of processors](protocol::repair_share).

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use protocol::{
    NodeId,
    fleet::Fleet,
    repair_share::{RepairTimes, TimeRepair},
    to_coordinator::View,
};
use rand::seq::IteratorRandom;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use wire::Network;

use crate::{SILENT_AFTER, admission::Admission};

/// So many holders are asked, and as many again of those that the change is waiting for.
const SAMPLE: usize = 12;

/// A switch or a crash sets off a burst of repair, which is no reason to hold editors back.
const STARVED_SAMPLES: u32 = 3;

/// Between samples, while all is well.
const REST: Duration = Duration::from_millis(500);

/// Never ends. The links must not be the reads', which go round a node that is slow to answer.
pub async fn guard(admission: &Admission, nodes: &Network, views: &watch::Sender<Option<View>>) {
    let changing = |view: &Option<View>| {
        view.as_ref().map(|it| it.fleet.clone()).filter(|fleet| fleet.change().is_some())
    };
    let mut views = views.subscribe();
    while views.wait_for(|view| changing(view).is_some()).await.is_ok() {
        let (mut starved_samples, fleet) = (0, || changing(&views.borrow()));
        while let Some(fleet) = fleet() {
            let is_starved = admission.pace_during(sample(nodes, &fleet)).await.is_starved();
            starved_samples = if is_starved { starved_samples + 1 } else { 0 };
            match (is_starved, admission.is_paced()) {
                (true, false) if starved_samples < STARVED_SAMPLES => {}
                (true, false) => {
                    tracing::info!("slowing transfers, since the change is short of processors");
                    admission.slow_down();
                }
                (true, true) => admission.slow_down(),
                (false, true) => admission.speed_up(),
                (false, false) => sleep(REST).await,
            }
        }
        admission.stop_pacing();
    }
}

async fn sample(nodes: &Network, fleet: &Fleet) -> RepairTimes {
    let ask = async |node| {
        let peer = nodes.member(fleet.member(node));
        timeout(TimeRepair::SPAN + SILENT_AFTER, peer.call(&TimeRepair {})).await.ok()?.ok()
    };
    let answers = join_all(choose(fleet).into_iter().map(ask));
    // They may all fail at once.
    tokio::join!(answers, sleep(TimeRepair::SPAN)).0.into_iter().flatten().sum()
}

fn choose(fleet: &Fleet) -> BTreeSet<NodeId> {
    let mut is_awaited = vec![None; fleet.members.len()];
    for assignment in fleet.volumes().flat_map(|volume| fleet.assignments(volume)) {
        *is_awaited[assignment.holder.index()].get_or_insert(false) |= !assignment.is_ready();
    }
    let living = fleet.nodes().filter(|(_, member)| !member.is_dead());
    let holders = Vec::from_iter(living.filter_map(|(it, _)| Some((it, is_awaited[it.index()]?))));
    let rng = &mut rand::rng();
    let awaited = holders.iter().filter(|(_, is_awaited)| *is_awaited).sample(rng, SAMPLE);
    holders.iter().sample(rng, SAMPLE).into_iter().chain(awaited).map(|&(node, _)| node).collect()
}
