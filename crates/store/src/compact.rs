//! Giving back the space of what was removed from slice files.
//!
//! The worst file is rewritten, a step at a time, and the old one deleted, so that both what is
//! held and what is free stay in long runs. Only a disk with no room for that gets holes.

use std::{io, sync::Arc};

use protocol::Purpose;

use crate::{
    BLOCK, Limits, Shared,
    append::append,
    read::{Reader, Suspect},
    reclaim::holes,
    record::Removal,
    slice_file::SliceFile,
};

#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub stored: u64,
    pub garbage: u64,
    pub available: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    Rewrite,
    Punch,
}

impl Space {
    pub fn of(shared: &Shared) -> io::Result<Space> {
        let available = shared.data_dir.disk.available()?;
        let index = shared.index.read();
        Ok(Space { stored: index.stored_bytes(), garbage: index.garbage_bytes(), available })
    }

    /// Whether space must come back at once, whatever that leaves behind.
    pub fn is_short(self, limits: &Limits) -> bool {
        self.available < self.stored / 32 + limits.slack_bytes
    }

    pub fn needs_remedy(self, limits: &Limits) -> bool {
        self.is_short(limits)
            || self.garbage > self.stored / limits.garbage_share + limits.slack_bytes
    }

    /// For a file of this length.
    pub fn remedy(self, len: u64, limits: &Limits) -> Remedy {
        let after = Space { available: self.available.saturating_sub(len), ..self };
        if after.is_short(limits) { Remedy::Punch } else { Remedy::Rewrite }
    }
}

/// The file that is most nearly dead, of those that have anything to give.
pub fn worst_file(shared: &Shared) -> Option<Arc<SliceFile>> {
    let index = shared.index.read();
    let share =
        |file: &&Arc<SliceFile>| (u128::from(file.dead) << 20) / u128::from(file.len.max(1));
    index.files().filter(|file| file.garbage() >= BLOCK).max_by_key(share).cloned()
}

/// Punches out all that no held sliver needs, and gives the file as it then is.
pub fn punch(shared: &Shared, file: &SliceFile) -> io::Result<SliceFile> {
    let mut reader = Reader::new(shared, Purpose::Control);
    let mut needed = vec![file.table.clone()];
    let pieces = file.cover(&reader.table(file)?, &file.held);
    let found: u64 = pieces.iter().map(|(_, places)| places.len() as u64).sum();
    for (piece, places) in pieces {
        needed.push(piece.second_header());
        if places == piece.places() || !piece.has_slivers {
            needed.push(piece.range());
            continue;
        }
        let header = reader.header(file, &piece)?;
        needed.push(piece.header());
        needed.extend(places.iter().map(|place| {
            let sliver = piece.find(&header, piece.extent.stripe(place));
            sliver.map_or(piece.range(), |(entry, at)| at..at.saturating_add(entry.len.into()))
        }));
    }
    // Without its table there is no telling what is needed.
    if let (true, Some(handle)) = (found == file.held.len(), shared.data_dir.open(file.name())?) {
        shared.data_dir.punch(&*handle, &holes(0..file.len, needed))?;
        shared.data_dir.gate.write(Purpose::Control, 0, || handle.sync())?;
    }
    Ok(SliceFile { punched: file.dead, ..file.clone() })
}

/// A rewrite that is under way. The old file takes appends and removals meanwhile.
pub struct Rewrite {
    /// As it was at the start.
    old: Arc<SliceFile>,
    pub new: SliceFile,
}

pub enum Progress {
    Unfinished,
    /// These must be forgotten before it can go on.
    Rotten(Vec<Suspect>),
    /// It takes effect when this is committed.
    Finished(SliceFile),
    /// The old file has been emptied.
    Needless,
}

impl Rewrite {
    pub fn new(old: Arc<SliceFile>, generation: u32) -> Rewrite {
        Rewrite { new: SliceFile::new(old.partition, generation), old }
    }

    pub fn note(&mut self, removal: &Removal) {
        if removal.partition == self.new.partition {
            self.new.held -= &removal.numbers;
        }
    }

    pub fn step(&mut self, shared: &Shared) -> io::Result<Progress> {
        let partition = self.old.partition;
        let now = shared.index.read().file(partition);
        let Some(now) = now.filter(|now| now.generation == self.old.generation) else {
            return Ok(Progress::Needless);
        };
        if shared.data_dir.size(self.new.name())? < self.new.len {
            return Err(io::Error::other(format!("{} was cut short", self.new.name())));
        }
        let mut reader = Reader::new(shared, Purpose::Control).skipping_log();
        // Half a step is read, and half written.
        let (left, most) = (&now.held - &self.new.held, shared.limits.step_bytes / 2);
        let (items, rest) =
            reader.read_in_order((partition.slice, partition.axis), left.iter(), most);
        if let Some(error) = reader.error {
            return Err(error);
        }
        if !items.is_empty() {
            let appended = append(shared, &[(self.new.clone(), items)], Purpose::Control)?;
            self.new = appended.files().next().expect("there was one batch");
        }
        Ok(match rest {
            _ if !reader.suspects.is_empty() => Progress::Rotten(reader.suspects),
            Some(_) => Progress::Unfinished,
            None => {
                // It is unlikely to grow, so it needn't keep space to grow into.
                if let Some(handle) = shared.data_dir.open(self.new.name())? {
                    handle.truncate(handle.size()?)?;
                }
                let (bytes, dead) = (now.bytes, now.dead.saturating_sub(self.old.dead));
                Progress::Finished(SliceFile { bytes, dead, ..self.new.clone() })
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Remedy::*, *};

    #[test]
    fn garbage_is_left_until_there_is_much_and_punched_only_for_lack_of_room() {
        let limits = Limits { garbage_share: 8, slack_bytes: 0, ..Limits::HDD };
        for (garbage, available, len, expected) in [
            (400, 1000, 50, None),
            (401, 1000, 50, Some(Rewrite)),
            (401, 1000, 901, Some(Punch)),
            (1, 100, 50, None),
            (1, 99, 0, Some(Punch)),
        ] {
            let space = Space { stored: 3200, garbage, available };
            let remedy = space.needs_remedy(&limits).then(|| space.remedy(len, &limits));
            assert_eq!(remedy, expected, "{space:?}");
        }
    }
}
