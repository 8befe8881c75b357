//! Having a fast sender's stripes share their calls.
//!
//! Where a holder gets little of each stripe, its call and its sync cost more than its bytes. So a
//! stripe that has been encoded may wait for the next few, and each holder gets them all at once.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use protocol::{NodeId, Stripe, Volume, fleet::Fleet, to_node::Put};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};
use tokio_util::{
    sync::{CancellationToken, WaitForCancellationFutureOwned},
    task::AbortOnDropHandle,
};

use crate::{Client, send::Parcel};

/// How long a stripe waits for the next, if the body's end is far off, and if it may be near. A sender
/// that fills one in that time is fast.
pub const LINGER_EARLY: Duration = Duration::from_secs(1);
pub const LINGER_LATE: Duration = Duration::from_millis(250);

/// How soon a group leaves once its room is wanted.
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// A call that brings this much costs little more than its bytes do.
pub const FULL_CALL: usize = 1 << 20;

/// One stripe's parcels, and the fleet that says where their nodes are.
type Load = (Arc<Fleet>, Vec<(NodeId, Parcel)>);

/// An upload's open group, if it has one. A group leaves once it has closed, and each of its
/// [seats](Seat) has been taken or dropped.
#[derive(Default)]
pub struct Grouping(Option<Open>);

struct Open {
    loads: mpsc::WeakUnboundedSender<Load>,
    departed: CancellationToken,
    stripes: usize,
    /// It holds the group open until it ends.
    linger: AbortOnDropHandle<()>,
}

/// A stripe's place in a group.
pub struct Seat {
    loads: mpsc::UnboundedSender<Load>,
    departed: CancellationToken,
}

impl Seat {
    pub fn departure(&self) -> WaitForCancellationFutureOwned {
        self.departed.clone().cancelled_owned()
    }

    pub fn take(self, fleet: Arc<Fleet>, parcels: Vec<(NodeId, Parcel)>) {
        self.loads.send((fleet, parcels)).ok();
    }
}

impl Grouping {
    /// Gives the next stripe a seat, unless it is to go alone. It waits for another only while its group
    /// has fewer than `most`, and room `is_spare`.
    pub fn join(
        &mut self,
        client: &Arc<Client>,
        (most, linger): (usize, Duration),
        is_spare: impl Fn() -> bool + Send + 'static,
    ) -> Option<Seat> {
        let open = self.0.take().filter(|it| !it.linger.is_finished());
        let open = open.and_then(|it| Some((it.loads.upgrade()?, it.departed, it.stripes + 1)));
        let (loads, departed, stripes) = match open {
            Some(open) => open,
            None if most <= 1 => return None,
            None => {
                let ((loads, arriving), departed) = (mpsc::unbounded_channel(), Default::default());
                host::spawn(depart(client.clone(), arriving, CancellationToken::clone(&departed)));
                (loads, departed, 1)
            }
        };
        if stripes < most {
            let (held_open, until) = (loads.clone(), Instant::now() + linger);
            let linger = AbortOnDropHandle::new(host::spawn(async move {
                while Instant::now() < until && is_spare() {
                    sleep(LOOK_EVERY).await;
                }
                drop(held_open);
            }));
            self.0 = Some(Open {
                loads: loads.downgrade(),
                departed: departed.clone(),
                stripes,
                linger,
            });
        }
        Some(Seat { loads, departed })
    }
}

async fn depart(
    client: Arc<Client>,
    mut arriving: mpsc::UnboundedReceiver<Load>,
    departed: CancellationToken,
) {
    let _on_leaving = departed.drop_guard();
    let mut loads = vec![];
    while let Some(load) = arriving.recv().await {
        loads.push(load);
    }
    // No node is ever taken off the list of members.
    let Some(fleet) = loads.iter().map(|(it, _)| it).max_by_key(|it| it.members.len()).cloned()
    else {
        return;
    };
    let mut calls = BTreeMap::<NodeId, Vec<Parcel>>::new();
    for (node, parcel) in loads.into_iter().flat_map(|(_, parcels)| parcels) {
        calls.entry(node).or_default().push(parcel);
    }
    client.send_all(&fleet, calls.into_iter());
}

/// How many full stripes of a volume are worth sending together.
pub fn most_in_a_call(fleet: &Fleet, volume: Volume) -> usize {
    let mut shards = BTreeMap::<NodeId, usize>::new();
    fleet.assignments(volume).iter().for_each(|it| *shards.entry(it.holder).or_default() += 1);
    let sliver = fleet.code.layout(Stripe::capacity(fleet.code)).stored_len() / fleet.code.shards();
    let largest_call = shards.into_values().max().unwrap_or(1) * sliver;
    (FULL_CALL / largest_call.max(1)).clamp(1, Put::MOST_AT_ONCE)
}
