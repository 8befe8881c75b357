//! What follows from a view. Each part takes a walk of the fleet, so it is worked out once for each
//! view, when it is first wanted, and not once for each call.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use protocol::{
    CommitNumber, Memo, NodeId, Party, Revocations, SealKeys, Serial, Volume,
    delta::{DeltaLog, Diff, Digest},
    fleet::{Assignment, Fleet, NodeAssignments, Profile, Roll},
    to_coordinator::{NodeView, Roster, View, ViewDigests, ViewUpdate, Watched},
};

#[derive(Default)]
pub struct DerivedCache(Mutex<Option<Arc<Derived>>>);

pub struct Derived {
    view: View,
    latest: Arc<Latest>,
    roll: OnceLock<RollIndex>,
    fleet_log: OnceLock<Arc<DeltaLog<Fleet>>>,
    nodes: OnceLock<Vec<OfNode>>,
    /// By volume.
    rosters: Vec<OnceLock<Roster>>,
    /// Views share it for as long as their tokens are the same.
    of_access: Arc<OfAccess>,
}

/// The last log of each kind that was made for any view.
#[derive(Default)]
struct Latest {
    roll: Mutex<Option<Arc<DeltaLog<Roll>>>>,
    fleet: Mutex<Option<Arc<DeltaLog<Fleet>>>>,
}

#[derive(Default)]
struct OfAccess {
    digest: OnceLock<Digest>,
    revocations: OnceLock<Revocations>,
}

pub struct OfNode {
    pub assignments: NodeAssignments,
    watched: Vec<NodeId>,
    /// Of its [`NodeView`].
    digest: OnceLock<Digest>,
}

struct RollIndex {
    log: Arc<DeltaLog<Roll>>,
    working: HashSet<Serial>,
    retired: BTreeMap<Serial, NodeId>,
}

impl DerivedCache {
    pub fn of(&self, view: &View) -> Arc<Derived> {
        let name = |it: &View| (it.fleet.cluster, it.commit_number);
        let mut cached = self.0.lock();
        match cached.as_ref() {
            Some(same) if name(&same.view) == name(view) => same.clone(),
            earlier => {
                let derived = Derived::new(view, earlier.map(Arc::as_ref));
                cached.insert(Arc::new(derived)).clone()
            }
        }
    }
}

fn extend<T: Diff>(latest: &Mutex<Option<Arc<DeltaLog<T>>>>, value: Arc<T>) -> Arc<DeltaLog<T>> {
    let mut latest = latest.lock();
    let log = Arc::new(DeltaLog::new(value, latest.as_deref()));
    latest.insert(log).clone()
}

fn roster(fleet: &Fleet, volume: Volume) -> Roster {
    let assignments = fleet.assignments(volume).to_vec();
    let nodes = BTreeSet::from_iter(assignments.iter().flat_map(Assignment::nodes));
    let nodes = || nodes.iter().copied();
    let living = nodes().filter(|&node| !fleet.member(node).is_dead());
    Roster {
        epoch: fleet.epoch,
        addresses: living.map(|it| (it, &fleet.member(it).profile.address)).collect(),
        readable: nodes().filter(|&node| fleet.member(node).is_readable()).collect(),
        troubled: nodes()
            .filter(|&node| fleet.member(node).failed_in == Some(fleet.epoch))
            .collect(),
        healable: assignments
            .iter()
            .filter(|assignment| fleet.member(assignment.holder).is_writable())
            .count(),
        assignments,
        returns: fleet.returns,
    }
}

impl Derived {
    fn new(view: &View, earlier: Option<&Derived>) -> Derived {
        let has_same_tokens = |it: &&Derived| {
            Arc::ptr_eq(&it.view.access, &view.access)
                && it.view.fleet.cluster == view.fleet.cluster
        };
        Derived {
            view: view.clone(),
            latest: earlier.map(|it| it.latest.clone()).unwrap_or_default(),
            roll: OnceLock::new(),
            fleet_log: OnceLock::new(),
            nodes: OnceLock::new(),
            rosters: view.fleet.volumes().map(|_| OnceLock::new()).collect(),
            of_access: earlier
                .filter(has_same_tokens)
                .map(|it| it.of_access.clone())
                .unwrap_or_default(),
        }
    }

    fn roll_index(&self) -> &RollIndex {
        self.roll.get_or_init(|| {
            let roll = self.view.fleet.roll();
            let retired = self.view.fleet.nodes().filter(|&(node, _)| roll.of(node).is_none());
            RollIndex {
                working: roll.working.iter().flatten().copied().collect(),
                retired: retired.filter_map(|(node, it)| Some((it.serial?, node))).collect(),
                log: extend(&self.latest.roll, Arc::new(roll)),
            }
        })
    }

    pub fn roll(&self) -> &DeltaLog<Roll> {
        &self.roll_index().log
    }

    pub fn is_working(&self, serial: Serial) -> bool {
        self.roll_index().working.contains(&serial)
    }

    /// The member whose secret the caller has, if that has retired.
    pub fn retired(&self, caller: &Party) -> Option<NodeId> {
        let node = *self.roll_index().retired.get(&caller.serial()?)?;
        caller.may_be_called(&self.view.fleet.member(node).profile.name).then_some(node)
    }

    pub fn has_node_index(&self) -> bool {
        self.nodes.get().is_some()
    }

    /// By [`NodeId`].
    pub fn node_index(&self) -> &[OfNode] {
        self.nodes.get_or_init(|| {
            let both =
                self.view.fleet.node_assignments().into_iter().zip(self.view.fleet.watched());
            both.map(|(assignments, watched)| OfNode {
                assignments,
                watched,
                digest: OnceLock::new(),
            })
            .collect()
        })
    }

    /// With its digest, unless that is the one known.
    pub fn node_view(&self, node: NodeId, known: Digest) -> Option<(Digest, NodeView)> {
        let OfNode { assignments, watched, digest } = &self.node_index()[node.index()];
        if digest.get() == Some(&known) {
            return None;
        }
        let watched = watched.iter().map(|&node| {
            let Profile { name, address, .. } = &self.view.fleet.member(node).profile;
            Watched { node, name: name.clone(), address: address.clone() }
        });
        let memo = Memo::new(&self.view.fleet, CommitNumber(0), node, assignments);
        let keys = self.view.fleet.data_keys.stored().clone();
        let view = NodeView { memo, watched: watched.collect(), keys };
        Some((*digest.get_or_init(|| Digest::of(&view)), view)).filter(|it| it.0 != known)
    }

    pub fn roster(&self, volume: Volume) -> Option<&Roster> {
        Some(self.rosters.get(volume.index())?.get_or_init(|| roster(&self.view.fleet, volume)))
    }

    pub fn revocations(&self, keys: &SealKeys) -> &Revocations {
        let View { fleet, access, .. } = &self.view;
        self.of_access.revocations.get_or_init(|| access.revocations().sealed(keys, fleet.cluster))
    }

    /// For a gateway that has a view with these digests.
    pub fn view_update(&self, base: ViewDigests) -> ViewUpdate {
        let View { commit_number, fleet, access } = &self.view;
        let log = self.fleet_log.get_or_init(|| extend(&self.latest.fleet, fleet.clone()));
        let digest = *self.of_access.digest.get_or_init(|| Digest::of_encoding(access));
        ViewUpdate {
            commit_number: *commit_number,
            digests: ViewDigests { fleet: log.digest(), access: digest },
            fleet: log.since(base.fleet),
            access: (base.access != digest).then(|| access.clone()),
        }
    }
}
