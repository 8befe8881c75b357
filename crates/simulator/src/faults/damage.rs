//! Harm to a node's files that nobody is told of, while it runs or while it is down.

use std::{rc::Rc, time::Duration};

use rand::{random, random_bool, random_range, seq::IndexedRandom};
use testkit::fault::Kind;
use tokio::time::sleep;

use super::{Faults, Term};
use crate::{scenario::one_of, server::Server, world::now};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A node is told dead-after once it has joined. Until then it spot-checks as if that were 10 s.
const TIME_TO_NOTICE_ALONE: f64 = 1.25 * 10.0 + 2.0;

impl Faults {
    /// Flipped bits, a bad sector, or zeros. Only reading is sure to show these.
    pub(super) async fn spoil(self: &Rc<Self>, node: &Rc<Server>) {
        self.get_ready_to_damage(node).await;
        node.note_spoiled();
        let mut disk = node.machine.disk.state();
        let mut blocks = disk.extents();
        blocks.retain(|(file, bytes)| !bytes.is_empty() && may_harm(node, file));
        let Some((file, bytes)) = blocks.choose(&mut rand::rng()) else { return };
        match random_range(0..4) {
            0 => {
                tracing::info!("{file} has a bad sector at {}", bytes.start);
                disk.bad_block = Some((file.clone(), bytes.start / store::BLOCK));
            }
            1 => {
                let zeros =
                    one_of(&[bytes.clone(), 0..bytes.end, bytes.start..u64::MAX, 0..u64::MAX]);
                tracing::info!("{file} has zeros at {zeros:?}");
                disk.zero(file, zeros);
            }
            _ => {
                for (file, bytes) in blocks.sample(&mut rand::rng(), one_of(&[1, 5, 50])) {
                    disk.rot(file, random_range(bytes.clone()), 1 << random_range(0..8));
                }
            }
        }
    }

    /// The node must notice at its next start, or else by its spot checks.
    pub(super) async fn lose_files(self: &Rc<Self>, node: &Rc<Server>, term: Term) {
        self.get_ready_to_damage(node).await;
        node.harmed_files.take();
        let mut files = node.machine.disk.state().sizes();
        files.retain(|(file, size)| *size > 0 && may_harm(node, file));
        for (file, size) in files.sample(&mut rand::rng(), one_of(&[1, 1, 3, 20])) {
            let left = random::<bool>().then(|| random_range(0..*size));
            tracing::info!("{file} had {size} bytes, and has {left:?}");
            node.harmed_files.borrow_mut().insert(file.clone());
            match left {
                Some(left) => node.machine.disk.state().cut_file(file, left),
                None => node.machine.disk.state().lose_file(file),
            }
        }

        let (openings, mut well_since) = (node.openings(), now());
        let time_to_notice = self.cluster.scenario.time_to_notice(Kind::NoReads);
        let mut alone_at = f64::MIN;
        loop {
            if !node.has_started() {
                alone_at = now();
            }
            let once_told = well_since.max(alone_at) + time_to_notice;
            let due = once_told.min(well_since + TIME_TO_NOTICE_ALONE.max(time_to_notice));
            if node.openings() != openings || now() >= due {
                break;
            }
            if term.healed.is_cancelled() || self.cluster.server(node.name()).is_none() {
                return;
            }
            let is_hindered = |kind| matches!(kind, Kind::Freeze | Kind::SlowDisk);
            if node.process().is_none() || node.has_fault(is_hindered) {
                well_since = now();
            }
            sleep(LOOK_EVERY).await;
        }
        if !node.is_spoiled() {
            self.cluster.truth.check_claims(node);
        }
    }

    /// Both its files. The node loses its marks, and no sliver.
    pub(super) async fn rot_identity(&self, node: &Rc<Server>, term: Term) {
        let rot = async {
            tracing::info!("the identity rots");
            let blocks = node.machine.disk.state().extents();
            for (file, bytes) in blocks.into_iter().filter(|it| it.0.starts_with("identity")) {
                bytes.step_by(8).for_each(|at| {
                    node.machine.disk.state().rot(&file, at, 1 << random_range(0..8))
                });
            }
            node.is_estranged.set(true);
            term.over().await;
        };
        self.keep_down(node, rot).await;
    }

    /// Often the node is killed first.
    async fn get_ready_to_damage(self: &Rc<Self>, node: &Rc<Server>) {
        if random_bool(0.4) && !node.has_fault(|kind| kind == Kind::Kill) {
            self.begin(node.clone(), Kind::Kill, Some(self.draw_time()));
            while node.process().is_some() && node.has_fault(|kind| kind == Kind::Kill) {
                sleep(Duration::from_millis(1)).await;
            }
        }
        self.cluster.truth.check_disks(&self.cluster);
        node.note_damaged();
    }
}

/// A node that has lost both its identity files rightly refuses to start, so each keeps one.
fn may_harm(node: &Server, file: &str) -> bool {
    let side = node.name().bytes().last().unwrap_or_default() % 2;
    file != format!("identity-{side}")
}
