//! The healing loop: one for handoffs, missed writes, wiped or restored disks and bit rot.
//!
//! Each pass compares what the ledger says this node should hold with what it does, asks its
//! peers what they have, and then copies what somebody has and rebuilds what nobody has. No pass
//! remembers anything for the next, so after any failure, restart or switch, starting over *is*
//! resuming.

mod atlas;
mod copy;
mod courier;
mod rebuild;
mod rota;
mod salvage;
mod wants;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{Stream, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, NodeId, Refusal, Stripe, StripeSet, Volume,
    to_coordinator::{Describe, GetRoster, Joined},
    to_node::{Survey, Symbols},
};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval, sleep},
};
use wire::Peer;

use self::{atlas::Atlas, courier::Courier, rota::Rota, wants::Wants};
use crate::{Node, background};

/// A gateway goes on delivering after the quorum, so a new stripe's slivers are given this long
/// to arrive before they count as missed.
const STRAGGLER_GRACE: Duration = Duration::from_millis(1500);

/// A pass starts nothing new after this long, since what it knows of its peers is getting old.
const PASS_FOR: Duration = Duration::from_secs(30);

/// Where a survey is slow, everything is. A pass then lasts as long as this many of them, or the
/// network would carry nothing else.
const SURVEYS_A_PASS: u32 = 8;

/// Between passes that get nowhere, growing from the first to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

/// A peer that says it has slivers and for this long doesn't give them is done without.
const COPY_PATIENCE: Duration = Duration::from_secs(3);

/// Stripes looked up in the ledger at a time.
const PAGE: usize = 2048;

/// Slivers and symbols being fetched at any one time.
const BYTES_IN_FLIGHT: usize = 64 << 20;

#[derive(Default)]
pub struct Couriers {
    surveys: Courier<Survey>,
    symbols: Courier<Symbols>,
}

/// One volume's part in a pass.
struct Pass<'a> {
    node: &'a Node,
    me: NodeId,
    code: Code,
    epoch: Epoch,
    volume: Volume,
    /// How long earlier passes have got nowhere with this volume, beyond what congestion explains.
    stalled: Duration,
    ends: Mutex<Instant>,
    in_flight: &'a Semaphore,
    /// Something has failed, so the plan may be wrong.
    upset: AtomicBool,
    progressed: AtomicBool,
}

impl Node {
    /// Watches for what this node lacks, and heals each volume that lacks anything. Volumes go
    /// side by side, so that every rebuilder of a volume is at about the same place in it, and
    /// trouble with one holds up no other.
    pub(crate) async fn heal(self: &Arc<Self>, joined: Joined) {
        let in_flight = Arc::new(Semaphore::new(BYTES_IN_FLIGHT));
        let (mut healing, mut busy) = (JoinSet::new(), BTreeSet::new());
        let (mut suspects, mut ripen) = (BTreeMap::new(), interval(STRAGGLER_GRACE));
        ripen.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ripen.tick() => {
                    let mut standing = self.standing.lock();
                    standing.missed = std::mem::replace(&mut suspects, standing.lacking(&self.store));
                }
                () = self.work_found.notified() => {}
                Some(healed) = healing.join_next() => {
                    busy.remove(&healed.expect("a node that can't heal had better stop"));
                }
            }
            let volumes = self.standing.lock().duties.volumes();
            for volume in volumes {
                if !busy.contains(&volume)
                    && let Some(work) = self.work(volume)
                {
                    busy.insert(volume);
                    let heal = self.clone().heal_volume(joined, volume, work, in_flight.clone());
                    healing.spawn_on(heal, background::runtime());
                }
            }
        }
    }

    /// Makes passes until the volume lacks nothing.
    async fn heal_volume(
        self: Arc<Self>,
        joined: Joined,
        volume: Volume,
        first: (Epoch, Wants),
        in_flight: Arc<Semaphore>,
    ) -> Volume {
        let mut progressed = Instant::now();
        for (epoch, wants) in iter::once(first).chain(iter::from_fn(|| self.work(volume))) {
            let pass = Pass {
                node: &self,
                me: joined.node,
                code: joined.code,
                epoch,
                volume,
                stalled: progressed.elapsed().saturating_sub(self.network.slack()),
                ends: Mutex::new(Instant::now() + PASS_FOR),
                in_flight: &in_flight,
                upset: AtomicBool::new(false),
                progressed: AtomicBool::new(false),
            };
            pass.note(pass.run(wants).await);
            if pass.progressed.into_inner() {
                progressed = Instant::now();
            } else {
                sleep((progressed.elapsed() / 2).clamp(PAUSES.0, PAUSES.1)).await;
            }
        }
        self.news.notify_one();
        volume
    }

    /// What this node lacks of what it owes and of the writes that it has missed, if anything.
    fn work(&self, volume: Volume) -> Option<(Epoch, Wants)> {
        let standing = self.standing.lock();
        let wants = Wants::of(&self.store, &standing.duties, volume, &standing.due(volume)?);
        (!wants.is_empty()).then_some((standing.duties.epoch, wants))
    }
}

impl Pass<'_> {
    async fn run(&self, mut wants: Wants) -> Result<(), Refusal> {
        let roster = self.node.coordinators.call(&GetRoster(self.volume)).await?;
        let mut atlas = Atlas::new(self.volume, wants.stripes(), roster);

        // A healthy handoff needs only the previous holders, and troubles nobody else.
        let keepers = atlas.keepers_of(wants.shards()).filter(|&node| node != self.me).collect();
        atlas.survey(self.node, keepers, Rota::AT_ONCE).await;
        let mut copies = atlas.take_copies(&mut wants);
        if self.stalled > COPY_PATIENCE {
            // Copying still gets its try, in case it is rebuilding that can't be done.
            for (peer, has) in std::mem::take(&mut copies) {
                self.copy(peer, &has).await;
                if !self.progressed.load(Relaxed) {
                    wants.merge(has);
                    self.upset.store(false, Relaxed);
                }
            }
        }
        tokio::join!(self.copy_all(copies), self.ask_everyone(atlas, wants));
        Ok(())
    }

    /// Gets what the keepers didn't offer.
    async fn ask_everyone(&self, mut atlas: Atlas, mut wants: Wants) {
        if wants.is_empty() {
            return;
        }
        atlas.survey(self.node, atlas.everyone(), self.rota(&atlas)).await;
        // Those that were only slow to reach are back by now, and a keeper may be among them.
        atlas.survey(self.node, atlas.reachable(self.node), Rota::AT_ONCE).await;
        *self.ends.lock() = Instant::now() + PASS_FOR.max(SURVEYS_A_PASS * atlas.surveyed_in());

        let copies =
            if self.stalled > COPY_PATIENCE { vec![] } else { atlas.take_copies(&mut wants) };
        let rebuild = join_all(Axis::BOTH.map(|axis| self.rebuild(&atlas, &wants, axis)));
        tokio::join!(self.copy_all(copies), rebuild);
    }

    async fn copy_all(&self, copies: Vec<(Peer, Wants)>) {
        join_all(copies.iter().map(|(peer, has)| self.copy(peer.clone(), has))).await;
    }

    fn rota(&self, atlas: &Atlas) -> Rota {
        Rota::new(atlas.peers(), self.node.receiving.rate())
    }

    fn note(&self, outcome: Result<(), Refusal>) {
        if let Err(why) = outcome
            && !self.upset.swap(true, Relaxed)
        {
            tracing::info!(volume = self.volume.0, "healing will start over: {why}");
        }
    }

    fn is_over(&self) -> bool {
        self.upset.load(Relaxed)
            || Instant::now() >= *self.ends.lock()
            || self.node.standing.lock().duties.epoch != self.epoch
    }

    /// Looks stripes up in the ledger, a page at a time, until the pass is over. One that has
    /// been dropped meanwhile is left out.
    fn pages(&self, tiers: Vec<StripeSet>) -> impl Stream<Item = Vec<Stripe>> {
        let pages = stream::iter(tiers).flat_map(|tier| stream::iter(tier).chunks(PAGE));
        pages.take_while(|_| std::future::ready(!self.is_over())).then(async |numbers| {
            let describe = Describe(self.volume, numbers.into_iter().collect());
            self.describe(&describe).await.unwrap_or_else(|why| {
                self.note(Err(why));
                vec![]
            })
        })
    }

    /// Congestion can silence the coordinators too, and starting over would only add to it.
    async fn describe(&self, call: &Describe) -> Result<Vec<Stripe>, Refusal> {
        let began = Instant::now();
        loop {
            match self.node.coordinators.call(call).await {
                Err(_) if began.elapsed() < self.node.network.slack() => sleep(PAUSES.0).await,
                outcome => return outcome,
            }
        }
    }

    /// Does one batch of work, unless the pass is over by the time that the batch has its turn.
    async fn batch(&self, bytes: usize, work: impl Future<Output = Result<(), Refusal>>) {
        let _room = self.in_flight.acquire_many(bytes.min(BYTES_IN_FLIGHT) as u32).await;
        if !self.is_over() {
            self.note(work.await);
        }
    }

    async fn write(
        &self,
        slivers: Vec<store::Sliver>,
        purpose: protocol::Purpose,
    ) -> Result<(), Refusal> {
        if !slivers.is_empty() {
            self.node.write(slivers, purpose).await?;
            self.progressed.store(true, Relaxed);
        }
        Ok(())
    }
}

/// Cuts items into runs that weigh at least `least`, but for the last.
fn batches<T>(
    items: impl IntoIterator<Item = T>,
    least: usize,
    weight: impl Fn(&T) -> usize,
) -> Vec<Vec<T>> {
    let (mut batches, mut weighs) = (Vec::<Vec<T>>::new(), least);
    for item in items {
        if weighs >= least {
            batches.push(vec![]);
            weighs = 0;
        }
        weighs += weight(&item);
        batches.last_mut().expect("just made").push(item);
    }
    batches
}
