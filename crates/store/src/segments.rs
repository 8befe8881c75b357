//! Which of the log's segments must exist, and how long each must be.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

use parking_lot::Mutex;

use crate::{
    data_dir::{DataDir, Name},
    record::Segment,
};

pub type Lengths = BTreeMap<Segment, u64>;

#[derive(Default)]
pub struct Segments {
    lengths: Mutex<Lengths>,
    /// They hold nothing, but the last checkpoint may list them, and a restart would miss them.
    emptied: Mutex<BTreeSet<Segment>>,
}

impl Segments {
    pub fn lengths(&self) -> Lengths {
        self.lengths.lock().clone()
    }

    pub fn length(&self, segment: Segment) -> Option<u64> {
        self.lengths.lock().get(&segment).copied()
    }

    /// For a checkpoint. What is in the others is either replayed, or not claimed.
    pub fn kept(&self) -> Lengths {
        self.lengths().into_iter().filter(|(segment, _)| segment.is_kept).collect()
    }

    pub fn expect(&self, segment: Segment, at_least: u64) {
        let mut lengths = self.lengths.lock();
        let len = lengths.entry(segment).or_default();
        *len = at_least.max(*len);
    }

    /// No entry points beyond `size` any more.
    pub fn accept_loss(&self, segment: Segment, size: u64) {
        let mut lengths = self.lengths.lock();
        if lengths.remove(&segment).is_some() && size > 0 {
            lengths.insert(segment, size);
        }
    }

    /// Deletes one that is all holes, as soon as nothing would miss it.
    pub fn delete_empty(&self, segment: Segment, data_dir: &DataDir) -> io::Result<()> {
        if self.length(segment) > Some(data_dir.size(Name::Segment(segment))?) {
            return Ok(()); // It was cut short, and an audit has yet to see to that.
        }
        let was_listed = self.lengths.lock().remove(&segment).is_some() && segment.is_kept;
        if was_listed || self.emptied.lock().contains(&segment) {
            self.emptied.lock().insert(segment);
            return Ok(());
        }
        data_dir.delete(Name::Segment(segment))
    }

    /// A checkpoint has been saved, whose replay begins in this segment.
    pub fn note_checkpoint(&self, first_replayed: Segment, data_dir: &DataDir) {
        self.lengths.lock().retain(|segment, _| segment.is_kept || *segment >= first_replayed);
        let emptied = mem::take(&mut *self.emptied.lock());
        emptied.into_iter().for_each(|segment| data_dir.discard(Name::Segment(segment)));
    }
}
