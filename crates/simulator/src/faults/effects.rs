//! What each kind of fault does to a machine.

use std::{rc::Rc, time::Duration};

use protocol::fsck::FsckScope;
use rand::{random, random_bool, random_range};
use rustix::io::Errno;
use store::memory::MemoryDisk;
use testkit::{
    fault::{Kind, Role},
    history::Event,
};
use tokio::time::{sleep, timeout};

use super::{Faults, Term, budget::last_finished};
use crate::{
    scenario::one_of,
    server::Server,
    world::{Cut, Route, now},
};

/// Whether it can take slivers off a disk.
pub fn destroys(kind: Kind) -> bool {
    matches!(kind, Kind::Wipe | Kind::Rollback | Kind::Rot | Kind::LostFiles)
}

/// A disk has one of these at a time.
pub fn needs_disk(kind: Kind) -> bool {
    destroys(kind) || matches!(kind, Kind::FullDisk | Kind::NoWrites | Kind::NoReads)
}

/// Half of all crashes wait to strike inside a commit: between two steps of a node's disk, or
/// between two of a coordinator's messages to the ledger.
pub async fn aim(victim: &Server, kind: Kind) {
    let is_crash = matches!(kind, Kind::Kill | Kind::PowerCut | Kind::Restart);
    let Some(process) = victim.process().filter(|_| is_crash && random()) else { return };
    match victim.role() {
        Role::Node => {
            let mut disk = victim.machine.disk.state();
            // Some disks fail a write or a sync first.
            if random_bool(0.3) {
                disk.fail_at = Some(disk.steps + random_range(0..4));
                disk.halt_at = Some(disk.steps + random_range(4..30));
            } else {
                disk.halt_at = Some(disk.steps + random_range(0..6));
            }
        }
        Role::Coordinator => {
            victim.machine.condition().ledger_messages_left = Some(random_range(0..12));
        }
        Role::Gateway => return,
    }
    timeout(Duration::from_millis(500), process.died()).await.ok();
}

impl Faults {
    /// Returns once the fault has been healed.
    pub(super) async fn inflict(self: &Rc<Self>, victim: &Rc<Server>, kind: Kind, mut term: Term) {
        let (machine, name) = (&victim.machine, String::from(victim.name()));
        match kind {
            Kind::Kill | Kind::Overstay => self.keep_down(victim, term.over()).await,
            Kind::Restart => {
                // The next process may take its disk for one of the other kind.
                if random_bool(0.3) {
                    let limits = MemoryDisk::drawn(random()).state().limits;
                    machine.disk.state().limits = limits;
                }
                self.keep_down(victim, sleep(Duration::from_millis(20))).await;
            }
            Kind::PowerCut => {
                // Unlike a process that dies, it tells none of its peers.
                let silence = self.cut(victim, |_| true);
                let outage = async {
                    machine.disk.state().cut_power();
                    term.over().await;
                    drop(silence);
                };
                self.keep_down(victim, outage).await;
            }
            Kind::CrashLoop => {
                let over = term.over();
                tokio::pin!(over);
                let mut is_over = false;
                while !is_over {
                    let down = timeout(Duration::from_millis(random_range(100..900)), &mut over);
                    is_over = self.keep_down(victim, down).await.is_ok();
                    sleep(Duration::from_millis(random_range(0..300))).await;
                }
            }
            Kind::Freeze | Kind::Stale => {
                if kind == Kind::Stale {
                    // Longer than a session may be silent.
                    term.time += 7 * self.cluster.scenario.settings.dead_after;
                }
                match kind {
                    Kind::Stale => machine.freeze(),
                    _ => machine.freeze_with_its_clock(),
                }
                term.over().await;
                machine.thaw();
            }
            Kind::Wipe => self.swap_disk(victim, None, term).await,
            // Its marks are lost, so to the ledger it is an old disk.
            Kind::Rollback if random_bool(0.25) => self.rot_identity(victim, term).await,
            Kind::Rollback => {
                let old = self.snapshots.borrow_mut().remove(&name).map(|(disk, _)| disk);
                self.swap_disk(victim, old, term).await;
            }
            Kind::Rot => self.rot(victim, term).await,
            Kind::LostFiles => self.lose_files(victim, term).await,
            Kind::Moved => self.move_away(victim, term).await,
            Kind::SlowDisk => {
                match one_of(&[30, 300, 2000, 0]) {
                    0 => machine.condition().disk_hangs = true,
                    most => machine.condition().disk_slowness = Duration::from_millis(most),
                }
                machine.disk.state().is_cold = true;
                term.over().await;
                machine.disk.state().is_cold = false;
                let mut condition = machine.condition();
                (condition.disk_hangs, condition.disk_slowness) = (false, Duration::ZERO);
            }
            Kind::FullDisk => {
                let used = machine.disk.state().blocks_used();
                machine.disk.state().room = used + random_range(0..8);
                term.over().await;
                machine.disk.state().room = usize::MAX;
            }
            Kind::NoWrites => {
                machine.disk.state().fails_writes = true;
                term.over().await;
                machine.disk.state().fails_writes = false;
            }
            Kind::NoReads if random_bool(0.3) => {
                machine.disk.state().reads_zeros = true;
                term.over().await;
                machine.disk.state().reads_zeros = false;
            }
            Kind::NoReads => {
                // The first is also what a bad sector gives.
                machine.disk.state().fails_reads = Some(one_of(&[Errno::IO, Errno::NXIO]));
                term.over().await;
                machine.disk.state().fails_reads = None;
            }
            Kind::Clock => {
                let error = one_of(&[3, 3600, 100_000_000]);
                machine.condition().clock_error = random_range(-error..=error);
                term.over().await;
                machine.condition().clock_error = 0;
            }
            Kind::Partition | Kind::OneWay | Kind::Uncallable | Kind::Split | Kind::BadLink => {
                self.partition(victim, kind, term).await;
            }
        }
    }

    async fn partition(&self, victim: &Server, kind: Kind, term: Term) {
        let (name, outward) = (String::from(victim.name()), random::<bool>());
        let names = |servers: Vec<Rc<Server>>| {
            Vec::from_iter(servers.iter().map(|it| it.name().to_string()))
        };
        let nodes = names(self.cluster.all(Role::Node));
        let (first_node, one_node) = (nodes[0].clone(), one_of(&nodes));
        let mut some = self.cluster.servers();
        match random() {
            true => some.retain(|_| random()),
            false => some.retain(|it| it.role() == Role::Coordinator),
        }
        let some = names(some);
        let is_partial = matches!(kind, Kind::Partition | Kind::OneWay) && random_bool(0.6);
        // A few nodes that no coordinator hears can't be told from crashed ones, so the judge must know.
        let mut also_struck = self.cluster.all(Role::Node);
        also_struck.retain(|node| {
            is_partial
                && victim.role() == Role::Coordinator
                && some.iter().any(|it| it == node.name())
        });
        if kind == Kind::BadLink {
            victim.bad_link_to.replace(one_node.clone());
        }
        let is_peer = move |other: &str| match kind {
            Kind::BadLink => other == one_node,
            // Every coordinator still hears the same one.
            Kind::Split => other.starts_with('n') && other != first_node,
            _ => !is_partial || some.iter().any(|it| it == other),
        };
        let _cut = self.cut(victim, move |route| {
            let sent = route.from == name && is_peer(route.to);
            let received = route.to == name && is_peer(route.from);
            match kind {
                Kind::Uncallable => route.server == name,
                Kind::OneWay if outward => sent,
                Kind::OneWay => received,
                _ => sent || received,
            }
        });
        let (at, role, kind) = (now(), Role::Node, Kind::BadLink);
        term.over().await;
        for name in names(also_struck) {
            self.cluster.record(Event::Fault { at, name: name.clone(), role, kind });
            self.cluster.record(Event::Healed { at: now(), name, kind });
        }
    }

    pub(super) fn cut(
        &self,
        victim: &Server,
        blocks: impl Fn(&Route) -> bool + Send + 'static,
    ) -> Cut {
        self.cluster.world.network.cut(victim.name(), blocks)
    }

    pub(super) async fn keep_down<T>(
        &self,
        victim: &Rc<Server>,
        meanwhile: impl Future<Output = T>,
    ) -> T {
        victim.stop();
        let done = meanwhile.await;
        victim.start(&self.cluster);
        done
    }

    /// For an old copy, or with `None` for an empty disk.
    async fn swap_disk(&self, node: &Rc<Server>, disk: Option<MemoryDisk>, term: Term) {
        let swap = async {
            self.cluster.truth.note_destroyed(&self.cluster, node);
            node.replace_disk(disk.unwrap_or_else(|| MemoryDisk::drawn(random())));
            term.over().await;
        };
        self.keep_down(node, swap).await;
    }

    /// As a rule nobody looks for it, so it counts against f until a later change has finished.
    async fn rot(self: &Rc<Self>, node: &Rc<Server>, term: Term) {
        self.spoil(node).await;
        term.over().await;
        match self.cluster.scenario.faults.fscks_rot {
            true => term.healed.run_until_cancelled(self.scrub_until_read(node)).await,
            false => term.healed.run_until_cancelled(self.await_later_finish()).await,
        };
    }

    async fn await_later_finish(&self) {
        let mut epoch = None;
        while epoch.is_none() || last_finished(&self.cluster) <= epoch {
            sleep(Duration::from_millis(50)).await;
            epoch = epoch.or_else(|| Some(self.cluster.fleet()?.epoch));
        }
    }

    async fn scrub_until_read(&self, node: &Server) {
        while self.cluster.server(node.name()).is_some() && self.scrub(node).await.is_err() {
            sleep(Duration::from_millis(500)).await;
        }
    }

    async fn scrub(&self, node: &Server) -> Result<(), String> {
        let scope = FsckScope::Nodes(vec![node.name().into()]);
        let job = self.cluster.fsck(scope.clone()).await?;
        // A ledger that was restored meanwhile may have another job of that number.
        let is_read = job.scope == scope && job.unchecked_nodes.is_empty();
        is_read.then_some(()).ok_or_else(|| "the node wasn't scrubbed".into())
    }
}
