//! A rebuild whose list lacks nodes. It must do without f shards, and refuse to do without more.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use protocol::{
    Shard, Slice,
    fleet::{Contents, Fleet},
};
use rand::seq::SliceRandom;
use store::Store;
use testkit::{
    fault::{Kind, Role},
    history::Event,
};

use super::{Faults, restore::rebuild};
use crate::{
    cluster::eventually,
    report::fail,
    server::Server,
    truth::slivers_in,
    world::{Machine, now},
};

impl Faults {
    /// Leaves out just enough nodes to take over f slivers of some blob's stripe with them.
    pub(super) async fn rebuild_without_too_many(&self, machine: &Arc<Machine>) {
        const CHECK: &str = "a rebuild that lacks over f shards changes nothing";
        let cluster = &self.cluster;
        // Otherwise it would refuse for want of an answer.
        eventually("every node starts", 10.0, async || {
            let is_up = cluster.all(Role::Node).iter().all(|node| node.is_open());
            is_up.then_some(()).ok_or("some node hasn't opened its store".into())
        })
        .await;
        cluster.truth.check_disks(cluster);
        let (mut listed, mut absent) = (cluster.all(Role::Node), BTreeSet::new());
        listed.shuffle(&mut rand::rng());
        while cluster.truth.most_only_on(|name| absent.contains(name), &taken_for_theirs(&listed))
            <= self.tolerance()
        {
            let Some(node) = listed.pop() else { return };
            absent.insert(node.name().to_owned());
        }
        let (before, process) = (cluster.ledger.rows(), machine.start_process());
        let outcome = process.spawn(rebuild(cluster, &listed, vec![], |_| {})).await;
        process.kill();
        match outcome.expect("nothing kills it") {
            Ok(report) => fail(CHECK, format!("without {absent:?} it gave {report:?}")),
            Err(why) => tracing::info!("a rebuild without {absent:?} is refused: {why:#}"),
        }
        // An empty database is given its tables.
        let after = cluster.ledger.rows();
        if !before.is_empty() && after != before {
            let new = after.iter().find(|row| !before.contains(row));
            fail(CHECK, format!("without {absent:?} it changed rows, and wrote {new:?}"));
        }
    }

    /// Unplugs nodes with up to f shards of each volume, less those that other faults have taken.
    /// The `fleets` are the one that the ledger lost, and the one that it went on to.
    pub(super) fn leave_out(&self, fleets: &[Arc<Fleet>]) -> Vec<Rc<Server>> {
        let cluster = &self.cluster;
        let (mut nodes, mut left_out) = (cluster.all(Role::Node), vec![]);
        nodes.shuffle(&mut rand::rng());
        // One that was away for a whole change has failed in this committee too.
        let finished = nodes.iter().filter_map(|it| Some(it.store()?.memo().finished)).max();
        let epoch_of = |store: Store| store.high_water_mark().map(|_| store.memo().epoch);
        let is_sound = |node: &Rc<Server>| {
            node.store().and_then(epoch_of) >= finished && !self.losses.includes(node)
        };
        let (sound, harmed): (Vec<_>, Vec<_>) = nodes.into_iter().partition(is_sound);
        let mut missing = BTreeSet::from_iter(harmed.iter().flat_map(|it| slices_of(it, fleets)));
        for fleet in fleets {
            for volume in fleet.volumes() {
                let assignments = (0..).map(Shard).zip(fleet.assignments(volume));
                let lacking = assignments.filter(|(_, it)| it.contents == Contents::Lacking);
                missing.extend(lacking.map(|(shard, _)| Slice { volume, shard }));
            }
        }
        // What an earlier rebuild lacked counts until a change has finished.
        let has_finished = |it: &Arc<Fleet>| it.changes.iter().any(|it| it.finished.is_some());
        for node in sound.into_iter().filter(|_| fleets.first().is_some_and(has_finished)) {
            let (with_it, mut by_volume) = (&missing | &slices_of(&node, fleets), BTreeMap::new());
            with_it.iter().for_each(|slice| *by_volume.entry(slice.volume).or_insert(0) += 1);
            if by_volume.values().any(|&shards: &usize| shards > self.tolerance()) {
                continue;
            }
            missing = with_it;
            let name = String::from(node.name());
            tracing::info!("fault: the rebuild leaves out {name}; it lacks up to {by_volume:?}");
            cluster.truth.note_destroyed(cluster, &node);
            cluster.record(Event::Fault { at: now(), name, role: Role::Node, kind: Kind::Kill });
            self.losses.note(cluster, &node);
            cluster.unplug(&node);
            left_out.push(node);
        }
        left_out
    }

    /// It must be turned away, and keep what it has.
    pub(super) async fn bring_back_in_vain(&self, node: &Rc<Server>) {
        const CHECK: &str = "a node that a rebuild left out stays out, and keeps its data";
        let (name, held) = (node.name(), || slivers_in(&node.store().expect("it had a mark")));
        let before = held();
        node.is_estranged.set(true);
        node.start(&self.cluster);
        eventually(CHECK, 10.0, async || match node.has_started() {
            true => fail(CHECK, format!("{name} has joined")),
            false if node.is_estranged.get() => Err(format!("{name} has not been refused")),
            false => Ok(()),
        })
        .await;
        if let Some(key) = before.difference(&held()).next().filter(|_| !node.is_damaged()) {
            fail(CHECK, format!("{name} no longer has {key}"));
        }
    }
}

/// The slices for which these nodes have written down some of themselves, and nobody else.
fn taken_for_theirs(nodes: &[Rc<Server>]) -> BTreeSet<Slice> {
    let (mut theirs, mut others) = (BTreeSet::new(), BTreeSet::new());
    let is_listed = |name: &String| nodes.iter().any(|it| it.name() == name);
    let (stores, mut newest) =
        (Vec::from_iter(nodes.iter().filter_map(|it| it.store())), BTreeMap::new());
    for memo in stores.iter().map(Store::memo) {
        for (names, slices) in memo.slices.into_iter().filter(|it| !it.0.is_empty()) {
            for &slice in &slices {
                let epoch = newest.entry(slice).or_insert(memo.epoch);
                *epoch = memo.epoch.max(*epoch);
            }
            if names.iter().all(is_listed) { &mut theirs } else { &mut others }.extend(slices);
        }
    }
    for successors in stores.iter().map(Store::successors) {
        for (name, slices) in successors.slices.iter().filter(|it| !is_listed(it.0)) {
            // A memo from after the switch leaves out a previous holder that has handed it all over.
            let has_handed_over = |slice: &Slice| {
                successors.replaced_in.contains_key(name)
                    && newest.get(slice) >= Some(&successors.epoch)
            };
            others.extend(slices.iter().filter(|it| !has_handed_over(it)));
        }
    }
    &theirs - &others
}

/// Every slice that the node has, or may be thought to have.
fn slices_of(node: &Server, fleets: &[Arc<Fleet>]) -> BTreeSet<Slice> {
    let mut slices = BTreeSet::new();
    if let Some(store) = node.store() {
        slices.extend(
            store.memo().slices.into_iter().filter(|it| !it.0.is_empty()).flat_map(|it| it.1),
        );
    }
    for (fleet, id) in fleets.iter().filter_map(|it| Some((it, it.find(node.name())?))) {
        for volume in fleet.volumes() {
            let assignments = (0..).map(Shard).zip(fleet.assignments(volume));
            let its = assignments.filter(|(_, it)| it.nodes().any(|other| other == id));
            slices.extend(its.map(|(shard, _)| Slice { volume, shard }));
        }
    }
    slices
}
