//! Giving back the space of what was removed from slice files.
//!
//! The worst file is rewritten, a step at a time, and the old one deleted, so that both what is
//! held and what is free stay in long runs. Only a disk with no room for that gets holes.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use protocol::{Purpose, StripeSet};
use tokio::time::Instant;

use crate::{
    Amount, BLOCK, Limits, Shared,
    append::append,
    doubts::{Backoff, due},
    key::Partition,
    read::{Reader, Suspect},
    reclaim::holes,
    slice_file::{Piece, SliceFile},
};

#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    pub stored: u64,
    pub garbage: u64,
    pub available: u64,
    pub removed: Amount,
    /// A write has found no room. A quota or a thin volume doesn't show in what is available.
    pub is_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    Rewrite,
    Punch,
}

impl Space {
    pub fn of(shared: &Shared) -> io::Result<Space> {
        let available = shared.data_dir.disk.available()?;
        let is_refused = shared.has_refused.load(Relaxed);
        let index = shared.index.read();
        Ok(Space {
            stored: index.stored_bytes(),
            garbage: index.garbage_bytes(),
            available,
            removed: index.removed(),
            is_refused,
        })
    }

    /// Whether space must come back at once, whatever that leaves behind.
    pub fn is_short(self, limits: &Limits) -> bool {
        self.is_refused || self.available < self.stored / 32 + limits.slack_bytes
    }

    pub fn needs_remedy(self, limits: &Limits) -> bool {
        self.is_short(limits)
            || self.garbage > self.stored / limits.garbage_share + limits.slack_bytes
    }

    /// Whether there may soon be no room for a rewrite. Holes don't free the padding between appends.
    pub fn is_pressing(self, limits: &Limits) -> bool {
        self.needs_remedy(limits) && self.garbage > self.available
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
    index.files().filter(has_garbage(shared)).max_by_key(share).cloned()
}

pub fn freeable_bytes(shared: &Shared) -> u64 {
    let index = shared.index.read();
    index.files().filter(has_garbage(shared)).map(|it| it.garbage()).fold(0, u64::saturating_add)
}

fn has_garbage(shared: &Shared) -> impl Fn(&&Arc<SliceFile>) -> bool {
    let (aside, unpunched) = (shared.aside.lock(), shared.unpunched.lock());
    move |file| {
        file.garbage() >= BLOCK
            && !aside.has(file.name())
            && (!unpunched.contains_key(&file.partition) || file.is_covered_by(&[]))
    }
}

/// Punches out all that no stored sliver needs, and gives the file as it then is.
pub fn punch(shared: &Shared, file: &SliceFile) -> io::Result<SliceFile> {
    if shared.aside.lock().has(file.name()) {
        return Ok(file.clone());
    }
    let mut reader = Reader::new(shared, Purpose::Control);
    let Some(table) = sure_table(&mut reader, file)? else {
        shared.unpunched.lock().entry(file.partition).or_insert_with(Backoff::new);
        return Ok(file.clone());
    };
    let mut needed = vec![file.table.clone()];
    for (piece, places) in file.cover(&table, &file.held) {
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
    if let Some(handle) = shared.data_dir.open(file.name())? {
        shared.data_dir.punch(&*handle, &holes(0..file.len, needed))?;
        shared.data_dir.gate.write(Purpose::Control, 0, || handle.sync())?;
    }
    Ok(SliceFile { punched: file.dead, ..file.clone() })
}

/// Without it there is no telling what is needed, unless every sliver has been written since.
fn sure_table(reader: &mut Reader, file: &SliceFile) -> io::Result<Option<Arc<[Piece]>>> {
    if file.is_covered_by(&[]) {
        return Ok(Some(Arc::new([])));
    }
    let table = reader.table(file)?;
    Ok(Some(table).filter(|table| !reader.has_guessed && file.is_covered_by(table)))
}

/// Has those files compacted after all whose tables made no sense then, and do now.
pub fn look_again(shared: &Shared, must_stop: &dyn Fn() -> bool) {
    let (partitions, began) = (due(&shared.unpunched.lock()), Instant::now());
    for &partition in partitions.iter().take_while(|_| !must_stop()) {
        let (file, mut reader) = (
            shared.index.read().file(partition),
            Reader::new(shared, Purpose::Scrub).looking_again(),
        );
        if file.is_none_or(|file| matches!(sure_table(&mut reader, &file), Ok(Some(_)))) {
            shared.unpunched.lock().remove(&partition);
            shared.queue.ask(|writer| writer.is_resting = false);
        }
    }
    for partition in partitions {
        shared.unpunched.lock().entry(partition).and_modify(|it| it.put_off(began));
    }
}

/// A rewrite that is under way. The old file takes appends and removals meanwhile.
pub struct Rewrite {
    /// As it was at the start.
    old: Arc<SliceFile>,
    pub new: SliceFile,
}

pub enum Progress {
    Unfinished,
    /// These can't be copied, so the old file has to stay.
    Rotten(Vec<Suspect>),
    /// It takes effect when this is committed.
    Finished(SliceFile),
    /// The old file has been emptied, or has something doubted or set aside.
    Abandoned,
}

impl Rewrite {
    pub fn new(old: Arc<SliceFile>, generation: u32) -> Rewrite {
        Rewrite { new: SliceFile::new(old.partition, generation), old }
    }

    /// These have been removed or replaced.
    pub fn note(&mut self, partition: Partition, numbers: &StripeSet) {
        if partition == self.new.partition {
            self.new.held -= numbers;
        }
    }

    pub fn step(&mut self, shared: &Shared) -> io::Result<Progress> {
        let partition = self.old.partition;
        let now = shared.index.read().file(partition);
        let Some(now) = now.filter(|now| now.name() == self.old.name() && now.doubted.is_empty())
        else {
            return Ok(Progress::Abandoned);
        };
        if shared.aside.lock().has(now.name()) {
            return Ok(Progress::Abandoned);
        }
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
        if reader.has_guessed && reader.suspects.is_empty() {
            return Err(io::Error::other(format!("{} has lost its table", now.name())));
        }
        if !items.is_empty() {
            let appended = append(shared, &[(self.new.clone(), items)], Purpose::Control)?;
            self.new = appended.files().next().expect("there was one batch");
        }
        Ok(match rest {
            _ if !reader.suspects.is_empty() => Progress::Rotten(reader.suspects),
            Some(_) => Progress::Unfinished,
            None if now.held != self.new.held => {
                return Err(io::Error::other(format!("{} lacks slivers", self.new.name())));
            }
            None => {
                // It is unlikely to grow, so it needn't keep space to grow into.
                if let Some(handle) = shared.data_dir.open(self.new.name())? {
                    handle.truncate(handle.size()?)?;
                }
                let (bytes, dead) = (now.bytes, now.dead.saturating_sub(self.old.dead));
                Progress::Finished(SliceFile {
                    bytes,
                    dead,
                    is_adopted: now.is_adopted,
                    ..self.new.clone()
                })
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
            let space = Space { stored: 3200, garbage, available, ..Space::default() };
            let remedy = space.needs_remedy(&limits).then(|| space.remedy(len, &limits));
            assert_eq!(remedy, expected, "{space:?}");
        }
    }
}
