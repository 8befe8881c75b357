//! Checkpoints, which bound both the entries in memory and the log that a restart replays.
//!
//! One starts as a snapshot of the bitmaps. Then each slice's entries are saved, a slice to a
//! step, and the snapshot goes last. Commits go on meanwhile: they are after its position.

use std::{io, sync::Arc};

use protocol::Slice;
use serde::{Deserialize, Serialize};

use crate::{
    Limits, Shared,
    data_dir::{DataDir, Name},
    index::{Holdings, Index},
    reclaim::Reclaimer,
    record::{Change, Position, Record},
    register::Register,
};

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Where replay starts.
    pub position: Position,
    pub slices: Vec<(Slice, Holdings)>,
    /// Records that may still have space to give.
    pub to_reclaim: Vec<Position>,
}

/// The log since the last checkpoint.
#[derive(Clone, Copy, Default)]
struct Tail {
    records: usize,
    slivers: usize,
    removals: usize,
}

struct Underway {
    snapshot: Vec<u8>,
    covers: Tail,
    unsaved: Vec<Slice>,
}

pub struct Checkpoints {
    register: Register,
    limits: Limits,
    tail: Tail,
    /// The tail's records of removals, which are needed until a checkpoint has passed them.
    removals: Vec<Position>,
    underway: Option<Underway>,
    /// After a failure, wait for a commit to show that the disk works.
    paused: bool,
}

impl Checkpoints {
    /// With the newest checkpoint. Without one, the whole log is the tail.
    pub fn open(data_dir: Arc<DataDir>, limits: Limits) -> io::Result<(Checkpoints, Checkpoint)> {
        let (register, saved) = Register::open(data_dir, Name::Checkpoint)?;
        let newest = saved.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        let (tail, removals) = Default::default();
        Ok((
            Checkpoints { register, limits, tail, removals, underway: None, paused: false },
            newest,
        ))
    }

    pub fn note(&mut self, record: &Record) {
        self.paused = false;
        self.tail.records += 1;
        self.tail.slivers += record.entries().count();
        if let Change::Forget { .. } = record.header.change {
            self.tail.removals += 1;
            self.removals.push(record.position);
        }
    }

    pub fn has_work(&self, index: &Index) -> bool {
        !self.paused && (self.underway.is_some() || self.lateness(index) >= 1)
    }

    /// Takes one step, or all that are left if commits have been outrunning them.
    pub fn step(&mut self, shared: &Shared, end: Position, reclaimer: &mut Reclaimer) {
        while self.has_work(&shared.index) {
            if let Err(error) = self.try_step(shared, end, reclaimer) {
                tracing::warn!(%error, "couldn't write a checkpoint");
                self.paused = true;
            }
            if self.lateness(&shared.index) < 3 {
                return;
            }
        }
    }

    /// How many times over the tail has reached a limit.
    fn lateness(&self, index: &Index) -> usize {
        let Limits { tail_records, tail_slivers, tail_removals, slivers_per_sync, .. } =
            self.limits;
        let tail_slivers = tail_slivers.max(slivers_per_sync * index.slice_count());
        (self.tail.records / tail_records)
            .max(self.tail.slivers / tail_slivers)
            .max(self.tail.removals / tail_removals)
    }

    fn try_step(
        &mut self,
        shared: &Shared,
        end: Position,
        reclaimer: &mut Reclaimer,
    ) -> io::Result<()> {
        let underway = self.underway.get_or_insert_with(|| {
            let to_reclaim = reclaimer.unfinished().chain(self.removals.iter().copied()).collect();
            let snapshot =
                Checkpoint { position: end, slices: shared.index.snapshot(), to_reclaim };
            Underway {
                snapshot: postcard::to_stdvec(&snapshot).expect("plain data"),
                covers: self.tail,
                unsaved: shared.index.slices(),
            }
        });
        if let Some(&slice) = underway.unsaved.last() {
            shared.index.save(slice)?;
            underway.unsaved.pop();
            return Ok(());
        }
        shared.data_dir.disk.sync_names()?;
        self.register.save(&underway.snapshot)?;
        let covered = underway.covers;
        self.underway = None;
        self.tail.records -= covered.records;
        self.tail.slivers -= covered.slivers;
        self.tail.removals -= covered.removals;
        reclaimer.examine(self.removals.drain(..covered.removals));
        Ok(())
    }
}
