//! The healing loop: one for handoffs, missed writes, wiped or restored disks and bit rot.
//!
//! Each pass compares what the ledger says this node should hold with what it does, asks its
//! peers what they have, and then copies what somebody has and rebuilds what nobody has. No pass
//! remembers anything for the next, so after any failure, restart or switch, starting over *is*
//! resuming.

mod atlas;
mod copy;
mod rebuild;
mod salvage;
mod wants;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{Stream, StreamExt, future::join_all, stream};
use protocol::{
    Axis, Code, Epoch, NodeId, Refusal, Stripe, StripeSet, Volume,
    to_coordinator::{Describe, GetRoster, Joined},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use self::{atlas::Atlas, wants::Wants};
use crate::Node;

/// A gateway goes on delivering after the quorum, so a new stripe's slivers are given this long
/// to arrive before they count as missed.
const STRAGGLER_GRACE: Duration = Duration::from_millis(1500);

/// A pass starts nothing new after this long, since what it knows of its peers is getting old.
const PASS_FOR: Duration = Duration::from_secs(30);

/// Between passes that get nowhere, doubling up to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

/// Stripes looked up in the ledger at a time.
const PAGE: usize = 2048;

/// Slivers and symbols being fetched at any one time.
const BYTES_IN_FLIGHT: usize = 64 << 20;

/// One volume's part in a pass.
struct Pass<'a> {
    node: &'a Node,
    me: NodeId,
    code: Code,
    epoch: Epoch,
    volume: Volume,
    /// How long earlier passes have got nowhere with this volume.
    stalled: Duration,
    ends: Instant,
    in_flight: &'a Semaphore,
    /// Something has failed, so the plans of all volumes may be wrong.
    upset: &'a AtomicBool,
    progressed: AtomicBool,
}

impl Node {
    pub(crate) async fn heal(self: &Arc<Self>, joined: Joined) {
        let mut suspects = BTreeMap::new();
        let mut ripe = Instant::now();
        let mut stalled_since = BTreeMap::<Volume, Instant>::new();
        let mut pause = PAUSES.0;
        let mut missed = BTreeMap::new();
        loop {
            if Instant::now() >= ripe {
                missed = std::mem::replace(&mut suspects, self.lacking_stripes());
                ripe = Instant::now() + STRAGGLER_GRACE;
            }
            let (epoch, work) = self.work(&missed);
            stalled_since.retain(|volume, _| work.contains_key(volume));
            if work.is_empty() {
                pause = PAUSES.0;
                timeout_at(ripe, self.work_found.notified()).await.ok();
                continue;
            }

            let (in_flight, upset) = (Semaphore::new(BYTES_IN_FLIGHT), AtomicBool::new(false));
            let passes = work.into_iter().map(|(volume, wants)| {
                let pass = Pass {
                    node: self,
                    me: joined.node,
                    code: joined.code,
                    epoch,
                    volume,
                    stalled: stalled_since.entry(volume).or_insert_with(Instant::now).elapsed(),
                    ends: Instant::now() + PASS_FOR,
                    in_flight: &in_flight,
                    upset: &upset,
                    progressed: AtomicBool::new(false),
                };
                async move {
                    pass.note(pass.run(wants).await);
                    pass.progressed.into_inner().then_some(volume)
                }
            });
            let progressed: Vec<_> = join_all(passes).await.into_iter().flatten().collect();
            stalled_since.retain(|volume, _| !progressed.contains(volume));
            if progressed.is_empty() {
                timeout_at(Instant::now() + pause, self.work_found.notified()).await.ok();
                pause = (2 * pause).min(PAUSES.1);
            } else {
                self.news.notify_one();
                pause = PAUSES.0;
            }
        }
    }

    /// The live stripes of which this node lacks anything.
    fn lacking_stripes(&self) -> BTreeMap<Volume, StripeSet> {
        let standing = self.standing.lock();
        let lacking = |(&volume, stock): (&Volume, &protocol::Stock)| {
            (volume, Wants::of(&self.store, &standing.duties, volume, &stock.live).stripes())
        };
        standing.stock.iter().map(lacking).collect()
    }

    /// What this node lacks of what it owes, and of the writes that it has missed.
    fn work(&self, missed: &BTreeMap<Volume, StripeSet>) -> (Epoch, BTreeMap<Volume, Wants>) {
        let standing = self.standing.lock();
        let wants = standing.stock.iter().map(|(&volume, stock)| {
            let mut due = missed.get(&volume).map_or_else(StripeSet::new, |all| all & &stock.live);
            due |= standing.owed.get(&volume).unwrap_or(&StripeSet::new());
            (volume, Wants::of(&self.store, &standing.duties, volume, &due))
        });
        (standing.duties.epoch, wants.filter(|(_, wants)| !wants.is_empty()).collect())
    }
}

impl Pass<'_> {
    async fn run(&self, mut wants: Wants) -> Result<(), Refusal> {
        let roster = self.node.coordinators.call(&GetRoster(self.volume)).await?;
        let mut atlas = Atlas::new(self.volume, wants.stripes(), roster);

        // A healthy handoff needs only the previous holders, and troubles nobody else.
        let keepers = atlas.keepers_of(wants.shards()).filter(|&node| node != self.me).collect();
        atlas.survey(&self.node.network, keepers).await;
        let copies = atlas.take_copies(&mut wants);
        let copy = join_all(copies.into_iter().map(|(peer, wants)| self.copy(peer, wants)));
        let rebuild = async {
            if !wants.is_empty() {
                atlas.survey(&self.node.network, atlas.everyone()).await;
                join_all(Axis::BOTH.map(|axis| self.rebuild(&atlas, &wants, axis))).await;
            }
        };
        tokio::join!(copy, rebuild);
        Ok(())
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
            || Instant::now() >= self.ends
            || self.node.standing.lock().duties.epoch != self.epoch
    }

    /// Looks stripes up in the ledger, a page at a time, until the pass is over. One that has
    /// been dropped meanwhile is left out.
    fn pages(&self, tiers: Vec<StripeSet>) -> impl Stream<Item = Vec<Stripe>> {
        let pages = stream::iter(tiers).flat_map(|tier| stream::iter(tier).chunks(PAGE));
        pages.take_while(|_| std::future::ready(!self.is_over())).then(async |numbers| {
            let describe = Describe(self.volume, numbers.into_iter().collect());
            self.node.coordinators.call(&describe).await.unwrap_or_else(|why| {
                self.note(Err(why));
                vec![]
            })
        })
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

    /// A batch is a fraction of a second's worth: enough to be efficient, and little enough that
    /// neither the disk nor an editor notices one.
    fn batch_bytes(&self) -> usize {
        (self.node.receiving.rate() as usize / 16).min(4 << 20)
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
