//! One try at all that a volume lacks: a survey of the peers, and then batches.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{Stream, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use protocol::{
    Axis, Code, NodeId, Purpose, Refusal, Stripe, StripeSet, Volume,
    to_coordinator::{Describe, GetRoster, Joined},
};
use store::Sliver;
use tokio::time::{Instant, sleep};
use wire::Peer;

use super::{
    PAUSES,
    atlas::Atlas,
    findings::Lost,
    intake::{Order, Turn},
    log::Repair,
    wants::Wants,
};
use crate::{Node, rota::Rota};

/// A pass starts nothing new after this long, since what it knows of its peers is getting old.
const PASS_FOR: Duration = Duration::from_secs(30);

/// Where a survey is slow, everything is. A pass then lasts as long as this many of them, or the
/// network would carry nothing else.
pub const SURVEYS_A_PASS: u32 = 8;

/// A peer that says it has slivers and for this long doesn't give them is done without.
const COPY_PATIENCE: Duration = Duration::from_secs(3);

/// Nodes that are handing their shards over are spared, since their successors can give the same
/// symbols from a repair rate that is otherwise idle. But not for longer than this.
const SPARE_BUSY_FOR: Duration = Duration::from_secs(2);

/// Stripes looked up in the ledger at a time.
const PAGE: usize = 2048;

pub struct Pass<'a> {
    pub node: &'a Node,
    me: NodeId,
    pub code: Code,
    repair: &'a Repair,
    pub volume: Volume,
    /// How long earlier passes have got nowhere with this volume, beyond what congestion explains.
    pub stalled: Duration,
    ends: Mutex<Instant>,
    /// Something has failed, so the plan may be wrong.
    upset: AtomicBool,
    progressed: AtomicBool,
}

impl<'a> Pass<'a> {
    pub fn new(node: &'a Node, joined: Joined, repair: &'a Repair, stalled: Duration) -> Self {
        let (me, code, ends) = (joined.node, joined.code, Mutex::new(Instant::now() + PASS_FOR));
        let (upset, progressed) = Default::default();
        Pass { node, me, code, repair, volume: repair.volume, stalled, ends, upset, progressed }
    }

    /// Returns whether it wrote anything.
    pub async fn run(self, wants: Wants) -> bool {
        self.note(self.fetch(wants).await);
        self.progressed.into_inner()
    }

    async fn fetch(&self, mut wants: Wants) -> Result<(), Refusal> {
        let roster = self.node.coordinators.call(&GetRoster(self.volume)).await?;
        let mut atlas = Atlas::new(self.volume, wants.stripes(), roster);

        // A healthy handoff needs only the previous holders, and troubles nobody else.
        let keepers = atlas.keepers_of(wants.shards()).filter(|&node| node != self.me).collect();
        atlas.survey(self.node, BTreeSet::clone(&keepers), Rota::AT_ONCE).await;
        let all = wants.clone();
        let mut copies = atlas.take_copies(&mut wants);
        if keepers.iter().all(|&keeper| atlas.has_answered(keeper)) {
            self.node.healing.findings.note_no_copy(
                self.repair.epoch,
                self.volume,
                wants.stripes(),
            );
        }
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
        tokio::join!(self.copy_all(copies), self.ask_everyone(atlas, wants, all));
        Ok(())
    }

    /// Gets what the keepers didn't offer, of `all` that the pass is for.
    async fn ask_everyone(&self, mut atlas: Atlas, mut wants: Wants, all: Wants) {
        let findings = &self.node.healing.findings;
        if wants.is_empty() {
            return findings.note_lost(self.repair.epoch, self.volume, Lost::default());
        }
        atlas.survey(self.node, atlas.everyone(), self.rota(&atlas)).await;
        // Those that were only slow to reach are back by now, and a keeper may be among them.
        atlas.survey(self.node, atlas.reachable(self.node), Rota::AT_ONCE).await;
        *self.ends.lock() = Instant::now() + PASS_FOR.max(SURVEYS_A_PASS * atlas.surveyed_in());
        findings.note_lost(
            self.repair.epoch,
            self.volume,
            atlas.lost(all, 2 * self.code.tolerance()),
        );
        let excused =
            self.node.disk.condition().full.then(|| atlas.excused(self.code, self.repair.epoch));
        findings.note_excused(self.repair.epoch, self.volume, excused.unwrap_or_default());

        let copies =
            if self.stalled > COPY_PATIENCE { vec![] } else { atlas.take_copies(&mut wants) };
        // Also if a keeper has not answered, since it may not be asked again for a long time.
        findings.note_no_copy(self.repair.epoch, self.volume, wants.stripes());
        let rebuild = join_all(Axis::BOTH.map(|axis| self.rebuild(&atlas, &wants, axis)));
        tokio::join!(self.copy_all(copies), rebuild);
    }

    async fn copy_all(&self, copies: Vec<(Peer, Wants)>) {
        join_all(copies.iter().map(|(peer, has)| self.copy(peer.clone(), has))).await;
    }

    pub fn may_ask_the_busy(&self) -> bool {
        self.stalled >= SPARE_BUSY_FOR
    }

    pub fn rota(&self, atlas: &Atlas) -> Rota {
        Rota::new(atlas.peers(), self.node.receiving.rate())
    }

    fn note(&self, outcome: Result<(), Refusal>) {
        if let Err(why) = outcome
            && !self.upset.swap(true, Relaxed)
        {
            tracing::info!(volume = self.volume.0, "healing will start over: {why}");
        }
    }

    fn is_void(&self) -> bool {
        self.upset.load(Relaxed) || self.node.standing.lock().duties.epoch != self.repair.epoch
    }

    pub fn is_over(&self) -> bool {
        self.is_void() || Instant::now() >= *self.ends.lock()
    }

    /// Looks stripes up in the ledger, a page at a time, until the pass is over. One that has
    /// been dropped meanwhile is left out.
    pub fn pages(&self, tiers: Vec<StripeSet>) -> impl Stream<Item = Vec<Stripe>> {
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

    /// Does one batch of work, which is to pay the repair rate while it has its turn. One whose
    /// plan has gone wrong by then pays nothing.
    pub async fn batch<F>(&self, axis: Axis, bytes: usize, work: impl FnOnce(Turn<'a>) -> F)
    where
        F: Future<Output = Result<(), Refusal>>,
    {
        let intake = &self.node.healing.intake;
        let _room = intake.room_for(bytes).await;
        if !self.is_over() {
            let turn = intake.turn((self.volume, axis)).await;
            if !self.is_void() {
                self.note(work(turn).await);
            }
        }
    }

    /// Pays the repair rate for bytes that are about to be asked for.
    pub async fn order(&self, bytes: usize) -> Order<'a> {
        self.node.healing.intake.order(bytes, &self.node.receiving).await
    }

    pub async fn write(&self, slivers: Vec<Sliver>, purpose: Purpose) -> Result<(), Refusal> {
        if !slivers.is_empty() {
            let bytes = slivers.iter().map(|sliver| sliver.bytes.len()).sum();
            self.node.write(slivers, purpose).await?;
            self.repair.note_written(purpose, bytes);
            self.progressed.store(true, Relaxed);
            self.node.healing.stall.set(false);
        }
        Ok(())
    }
}

/// Cuts items into runs that weigh at least `least`, but for the last.
pub fn batches<T>(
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
