//! Rot in chosen slivers of a cluster with the archive's profile: n = 1,000, f = 75 and eight turns.
//! No editor reads, so only the changes can find it.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use protocol::{
    Axis, Lease, Purpose, Scheme, Shard, Slice, Stripe,
    fleet::{Fleet, Turns},
    fsck::FsckScope,
    report::Status,
};
use rand::{random_bool, random_range, seq::IndexedRandom};
use store::{Cache, Disk};
use testkit::fault::Role;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, eventually},
    report::{self, Failure, fail},
    rot::{fleet, replace_a_node},
    scenario::{Scenario, code, one_of},
    server::Server,
    storm::{advance_once, await_status, upload},
};

const F: usize = 75;

/// Three of them have f shards.
const NODES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Attack {
    /// In each of 12 epochs, up to f slivers of one stripe rot. Then f shards crash
    OneStripe,
    /// In each of 4 epochs, two slices rot in all their leases. Then f shards crash
    WholeSlices,
    /// 2f shards are destroyed, and ten more slivers of each stripe have rotted
    BeyondDecoding,
}

/// A sliver as it should be.
struct Original {
    stripe: Stripe,
    slice: Slice,
    bytes: Bytes,
}

impl Attack {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        let scheme = scheme.column().map_or(scheme, |_| Scheme::Grid { column: 10 });
        let code = code(1000, F, scheme).with_stripe_size(400_000);
        let mut scenario =
            Scenario { code, domains: None, ..Scenario::archive(Scheme::RedStuff, NODES, 1) };
        scenario.settings.read_back_turns = Turns(8);
        let cluster = &Cluster::start(scenario);
        let (leases, epochs, crashes) = match self {
            Attack::OneStripe => (2, 12, 3),
            Attack::WholeSlices => (12, 4, 3),
            Attack::BeyondDecoding => (4, 0, 6),
        };
        let (stripes, rng) = (fill(cluster, leases).await, &mut rand::rng());
        let (mut rotten, at_once) = (vec![], one_of(&[F, F, F / 3]));
        for _ in 0..epochs {
            let shards = [random_range(0..1000), random_range(0..1000)];
            let struck = match self {
                Attack::OneStripe => Vec::from_iter(stripes[0].sample(rng, at_once)),
                _ => stripes.iter().flat_map(|it| shards.map(|shard| &it[shard])).collect(),
            };
            let fleet = fleet(cluster).await;
            rotten.extend(struck.into_iter().filter(|it| it.rot(cluster, &fleet)));
            change(cluster, &fleet, &mut rotten).await;
        }
        if self == Attack::BeyondDecoding {
            let fleet = fleet(cluster).await;
            let gone = crash(cluster, crashes).await;
            for stripe in &stripes {
                let survives = |it: &&Original| !gone.contains(it.holder(cluster, &fleet).name());
                let left = Vec::from_iter(stripe.iter().filter(survives));
                left.sample(rng, 10).for_each(|it| _ = it.rot(cluster, &fleet));
            }
        } else {
            crash(cluster, crashes).await;
        }
        (0..crashes).for_each(|_| _ = cluster.add_node());
        sleep(2 * cluster.scenario.settings.dead_after).await;
        advance_once(cluster, &mut None).await;
        let status = await_status(cluster, |status| !status.changing).await;
        if !status.lost_blobs.is_empty() {
            fail("unread rot never adds up to a loss", format!("{:?}", status.lost_blobs));
        }
        eventually("once faults stop, everything heals", 300.0, async || {
            let found = cluster.fsck(FsckScope::Everything).await?.found;
            (found.degraded + found.unreadable == 0).then_some(()).ok_or(format!("{found:?}"))
        })
        .await;
        None
    }
}

/// Uploads a full stripe in each of so many leases, and gives the primary slivers of each.
async fn fill(cluster: &Rc<Cluster>, leases: usize) -> Vec<Vec<Original>> {
    await_status(cluster, |status| status.nodes.len() == NODES).await;
    advance_once(cluster, &mut None).await;
    await_status(cluster, |status| !status.changing).await;
    let mut stripes = vec![];
    for _ in 0..leases {
        let len = Stripe::capacity(cluster.scenario.code);
        stripes.push(upload(cluster, len + 1).await.stripes[0].stripe);
        // For the slivers that follow the quorum.
        sleep(Duration::from_secs(2)).await;
        cluster.console.stop();
        cluster.console.start(cluster);
        sleep(Duration::from_secs(1)).await;
    }
    let fleet = fleet(cluster).await;
    let originals = |stripe: Stripe| {
        let layout = (0..1000).map(|shard| stripe.id.slice(Shard(shard)));
        Vec::from_iter(layout.map(|slice| {
            let original = Original { stripe, slice, bytes: Bytes::new() };
            let store = original.holder(cluster, &fleet).store().expect("it is running");
            let mut read = store.read(&stripe, Axis::Primary, &[slice.shard], Purpose::Download);
            Original { bytes: read.remove(0).expect("all is well"), ..original }
        }))
    };
    stripes.into_iter().map(originals).collect()
}

/// Makes a change, and checks that it has healed all that its turn led to. Leaves the rest in `rotten`.
async fn change(cluster: &Rc<Cluster>, earlier: &Fleet, rotten: &mut Vec<&Original>) {
    let found = |it: &Original| it.holder(cluster, earlier).store().map(|it| it.stats().rotten);
    let found_before = BTreeMap::from_iter(rotten.iter().map(|it| (it.slice, found(it))));
    if random_bool(0.3) {
        replace_a_node(cluster).await;
    }
    advance_once(cluster, &mut None).await;
    let during = fleet(cluster).await;
    let turn = during.node_assignments().swap_remove(0).scope.expect("it takes turns").turn;
    let stays = |it: &&&Original| {
        during.assignments(it.slice.volume)[it.slice.shard.index()].since < during.epoch
    };
    let in_turn = rotten.iter().filter(stays).filter(|it| turn.covers(it.slice, it.lease().block));
    let mut in_turn = Vec::from_iter(in_turn.copied());

    let is_whole = |status: &Status| status.nodes.iter().all(|it| it.unready_slices == 0);
    let status = await_status(cluster, |it| !it.changing && is_whole(it)).await;
    let change = status.changes.last().expect("it was made");
    if change.took_seconds > Some(change.bound_seconds) {
        fail("a change that finds rot keeps its bound", format!("{change:?}"));
    }
    let is_rotten = |it: &Original| it.places(&it.holder(cluster, &during)).is_empty();
    // A hard disk flushes its log from memory before it reads its turn, which leaves no rot to find.
    let is_on_flash = |it: &Original| {
        it.holder(cluster, earlier).store().is_some_and(|it| it.kind() == store::DiskKind::Flash)
    };
    in_turn.retain(|it| is_on_flash(it) || is_rotten(it) || found(it) != found_before[&it.slice]);
    let (slices, leases): (BTreeSet<_>, BTreeSet<_>) =
        in_turn.iter().map(|it| (it.slice, it.lease())).unzip();
    let before = rotten.len();
    rotten.retain(|it| is_rotten(it));
    for it in rotten.iter() {
        let count = rotten.iter().filter(|other| other.stripe == it.stripe).count();
        if count > F || slices.contains(&it.slice) || leases.contains(&it.lease()) {
            let detail = format!("{:?} is one of {count} rotten in {}", it.slice, it.stripe.id);
            fail("a change follows up the rot that it finds", detail);
        }
    }
    report::count(|counts| {
        (counts.epochs, counts.epochs_with_faults) =
            (counts.epochs + 1, counts.epochs_with_faults + 1);
        counts.faults += (before - rotten.len()) as u64;
    });
}

/// Stops holders for good, and gives their names.
async fn crash(cluster: &Cluster, count: usize) -> BTreeSet<String> {
    let status = await_status(cluster, |_| true).await;
    let holds =
        |node: &Rc<Server>| status.nodes.iter().any(|it| it.name == node.name() && it.shards > 0);
    let holders = Vec::from_iter(cluster.all(Role::Node).into_iter().filter(holds));
    let victims = holders.sample(&mut rand::rng(), count);
    victims.inspect(|node| node.stop()).map(|node| node.name().into()).collect()
}

impl Original {
    fn lease(&self) -> Lease {
        Lease::of(self.stripe.id)
    }

    fn holder(&self, cluster: &Cluster, fleet: &Fleet) -> Rc<Server> {
        let holder = fleet.assignments(self.slice.volume)[self.slice.shard.index()].holder;
        cluster.server(&fleet.member(holder).profile.name).expect("it is plugged in")
    }

    /// Where a disk has sound copies. The store is not asked, since that would find the rot.
    fn places(&self, node: &Server) -> Vec<(String, u64)> {
        let (disk, mut bytes, mut starts) = (&node.machine.disk, vec![], vec![]);
        let blocks = disk.state().extents();
        for (file, range) in &blocks {
            let len = (range.end - range.start) as usize;
            let read = disk.open(file, false).and_then(|it| it.read(range.start, len, Cache::Use));
            starts.push(bytes.len());
            bytes.extend_from_slice(&read.expect("the disk works"));
        }
        let sound = bytes.windows(self.bytes.len()).enumerate();
        let place = |(at, _)| {
            let nth = starts.partition_point(|&start| start <= at) - 1;
            (blocks[nth].0.clone(), blocks[nth].1.start + (at - starts[nth]) as u64)
        };
        sound.filter(|(_, it)| it[0] == self.bytes[0] && *it == self.bytes).map(place).collect()
    }

    /// Says whether it was sound.
    fn rot(&self, cluster: &Cluster, fleet: &Fleet) -> bool {
        let node = self.holder(cluster, fleet);
        let places = self.places(&node);
        node.note_damaged();
        places.iter().for_each(|(file, offset)| node.machine.disk.state().rot(file, *offset, 1));
        !places.is_empty()
    }
}
