//! Rebuilding on others' behalf: a gatherer decodes once for all the lost shards of its stripes,
//! and passes the slivers on to their holders.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::{
    Axis, NodeId, Purpose, Refusal, Volume,
    to_coordinator::{GetRoster, Roster},
    to_node::{Deliver, Fetch, Fetched, Gather},
};
use store::Sliver;
use tokio::{sync::Semaphore, time::Instant};

use super::{BYTES_IN_FLIGHT, PASS_FOR, Pass, atlas::Atlas, wants::Wants};
use crate::{Node, serve::Answer};

/// Locked while this node gathers for a volume.
#[derive(Default)]
pub struct Rounds(Mutex<BTreeMap<Volume, Arc<tokio::sync::Mutex<()>>>>);

impl Pass<'_> {
    /// Has the volume's gatherers rebuild what is wanted, and waits for their rounds to end.
    pub(super) async fn ask_gatherers(&self, roster: &Roster, wants: &Wants, of: u32) {
        let holders = roster.seats.iter().map(|seat| seat.holder).collect::<BTreeSet<_>>();
        let living: Vec<_> = holders.iter().filter_map(|node| roster.addresses.get(node)).collect();
        let (volume, stripes) = (self.volume, wants.stripes());
        let places: BTreeSet<u32> = stripes.iter().map(|number| number % of).collect();
        let calls = places.into_iter().filter_map(|place| {
            let turn = volume.0 as usize * of as usize + place as usize;
            let peer = self.node.network.peer(living.get(turn % living.len().max(1))?);
            let call =
                Gather { volume, stripes: stripes.clone(), place, of, stalled: self.stalled };
            Some(async move { self.note(peer.call(&call).await.map_err(Refusal::from)) })
        });
        let before = self.node.work(volume);
        join_all(calls).await;
        self.progressed.fetch_or(self.node.work(volume) != before, Relaxed);
    }

    pub(super) async fn pass_on(&self, roster: &Roster, slivers: Vec<Sliver>) {
        let mut parcels = BTreeMap::<(NodeId, Axis), Vec<Sliver>>::new();
        for sliver in slivers {
            let holder = roster.seats[sliver.shard.index()].holder;
            parcels.entry((holder, sliver.axis)).or_default().push(sliver);
        }
        let sends = parcels.into_iter().map(async |((holder, axis), slivers)| {
            if holder == self.me {
                return self.note(self.write(slivers, Purpose::Rebuild).await);
            }
            let Some(address) = roster.addresses.get(&holder) else { return };
            let stripes = slivers.chunk_by(|a, b| a.stripe == b.stripe);
            let wanted = stripes.map(|run| (run[0].stripe, run.iter().map(|s| s.shard).collect()));
            let call = Deliver(Fetch { axis, wanted: wanted.collect() });
            let body = slivers.into_iter().map(|sliver| sliver.bytes).collect();
            // A holder that misses its parcel asks again.
            _ = self.node.network.peer(address).exchange(&call, body).await;
        });
        join_all(sends).await;
    }
}

impl Node {
    pub(crate) async fn gather(self: Arc<Self>, call: Gather) -> Result<(), Refusal> {
        self.counts.repair_call();
        let Gather { volume, mut stripes, place, of, stalled } = call;
        let joined = self.joined()?;
        let round = self.rounds.0.lock().entry(volume).or_default().clone();
        let Ok(_round) = round.try_lock() else {
            // The round under way serves every holder, so this caller has only to wait for it.
            drop(round.lock().await);
            return Ok(());
        };
        let epoch = {
            let standing = self.standing.lock();
            stripes |= standing.due(volume).unwrap_or_default();
            standing.duties.epoch
        };
        let mine = stripes.iter().filter(|number| number % of.max(1) == place).collect();
        let mut atlas = Atlas::new(volume, mine, self.coordinators.call(&GetRoster(volume)).await?);
        let pass = Pass {
            node: &self,
            me: joined.node,
            code: joined.code,
            epoch,
            volume,
            stalled: stalled.min(Duration::from_secs(3)),
            ends: Instant::now() + PASS_FOR,
            in_flight: &Semaphore::new(BYTES_IN_FLIGHT),
            upset: false.into(),
            progressed: false.into(),
        };
        atlas.survey(&self.network, atlas.everyone(), pass.rota(&atlas)).await;
        let wants = atlas.everyones_wants();
        join_all(Axis::BOTH.map(|axis| pass.rebuild(&atlas, &wants, axis))).await;
        Ok(())
    }

    pub(crate) async fn deliver(self: Arc<Self>, call: Deliver, body: Bytes) -> Answer<()> {
        self.counts.repair_call();
        let (code, Deliver(parcel)) = (self.joined()?.code, call);
        let axis = parcel.axis;
        let lens = parcel.wanted.iter().flat_map(|(stripe, shards)| {
            shards.iter().map(move |&shard| Some(stripe.bytes_on(code, axis, &[shard]) as u32))
        });
        let lens = Fetched(lens.collect());
        self.receiving.take(body.len()).await;
        let found = parcel.unpack(code, &lens, body)?.into_iter();
        let slivers = found.map(|(stripe, shard, bytes)| Sliver { stripe, shard, axis, bytes });
        self.write(slivers.collect(), Purpose::Rebuild).await?;
        Ok(((), vec![]))
    }
}
