//! Finding out which slivers went with a file that is missing, cut short or has holes.
//!
//! Every file's length is compared with what it should be: all of them at the start, and a few at
//! each spot check. Only if one is short are entries read, and the file system is asked whether
//! there is anything where each points. A sliver itself is read only if there isn't.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io, mem,
    ops::Range,
};

use parking_lot::Mutex;
use protocol::{Purpose, StripeNumber, StripeSet};

use crate::{
    Limits, Shared,
    data_dir::{DataDir, Name},
    key::{Entry, Partition},
    read::{Reader, Suspect},
    record::Segment,
    slice_file::SliceFile,
    writer::Writer,
};

/// A disk of 20 TB is gone round in 10 to 20 spot checks.
const FILES_PER_SPOT_CHECK: usize = 2048;

/// The files that the writer should look into.
#[derive(Default)]
pub struct Flaws {
    names: Mutex<BTreeSet<Name>>,
    /// Where the last spot check stopped.
    checked: Mutex<Option<Name>>,
}

impl Flaws {
    pub fn note(&self, name: Name) {
        self.names.lock().insert(name);
    }

    pub fn is_empty(&self) -> bool {
        self.names.lock().is_empty()
    }
}

/// Notes which of the next few files are short. What took one may have taken more, so then it goes
/// on to all of them.
pub fn spot_check(shared: &Shared) -> io::Result<()> {
    let (all, last) = (lengths(shared), *shared.flaws.checked.lock());
    let (before, after) = all.split_at(all.partition_point(|&(name, _)| Some(name) <= last));
    let mut is_any_short = false;
    for (count, &(name, len)) in after.iter().chain(before).enumerate() {
        if count == FILES_PER_SPOT_CHECK && !is_any_short {
            break;
        }
        *shared.flaws.checked.lock() = Some(name);
        is_any_short |= note_if_short(shared, name, len)?;
    }
    Ok(())
}

pub fn check_every_file(shared: &Shared) -> io::Result<()> {
    lengths(shared)
        .into_iter()
        .try_for_each(|(name, len)| note_if_short(shared, name, len).map(drop))
}

/// The least length of each file that slivers depend on, in order.
fn lengths(shared: &Shared) -> Vec<(Name, u64)> {
    let segments = shared.segments.lengths().into_iter();
    let mut all = Vec::from_iter(segments.map(|(segment, len)| (Name::Segment(segment), len)));
    all.extend(shared.index.read().files().map(|file| (file.name(), file.len)));
    all
}

fn note_if_short(shared: &Shared, name: Name, len: u64) -> io::Result<bool> {
    let is_short = shared.data_dir.size(name)? < len;
    if is_short {
        shared.flaws.note(name);
    }
    Ok(is_short)
}

/// How much of a partition is looked at. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Memtable,
    File,
    /// The slivers at the file's end are read, since their write may have been torn.
    LastAppend,
}

#[derive(Default)]
pub struct Audit {
    left: BTreeMap<Partition, Depth>,
    /// The short segments, with their sizes. Until all is done a checkpoint has the lengths that
    /// they should have, so that a restart begins again.
    short: BTreeMap<Segment, u64>,
}

impl Audit {
    pub fn add(&mut self, partitions: impl IntoIterator<Item = Partition>, depth: Depth) {
        for partition in partitions {
            let deepest = self.left.entry(partition).or_insert(depth);
            *deepest = depth.max(*deepest);
        }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty() && self.short.is_empty()
    }

    /// Takes in the flaws that are real. A file that was rightly deleted can seem to have one.
    /// False if there were none.
    pub fn plan(&mut self, shared: &Shared) -> bool {
        let (mut depth, mut is_any) = (None, false);
        let names = mem::take(&mut *shared.flaws.names.lock());
        for name in names {
            match name {
                Name::Slice(partition, _) if is_current(shared, partition, name) => {
                    self.add([partition], Depth::File);
                    is_any = true;
                }
                Name::Segment(segment) if let Some(len) = shared.segments.length(segment) => {
                    // If the disk doesn't answer, a spot check will come to it again.
                    let Ok(size) = shared.data_dir.size(name) else { continue };
                    if size < len && self.short.insert(segment, size) != Some(size) {
                        tracing::warn!(size, expected = len, "{name} is missing or cut short");
                        let needed = if segment.is_kept { Depth::File } else { Depth::Memtable };
                        depth = depth.max(Some(needed));
                    }
                }
                _ => {}
            }
        }
        match depth {
            Some(Depth::Memtable) => {
                self.add(shared.index.read().with_memtables(), Depth::Memtable)
            }
            Some(depth) => self.add(shared.index.read().partitions(), depth),
            None => {}
        }
        is_any || depth.is_some()
    }
}

fn is_current(shared: &Shared, partition: Partition, name: Name) -> bool {
    shared.index.read().file(partition).is_some_and(|file| file.name() == name)
}

impl Writer {
    /// Audits as much as one step of a removal would take, and forgets what is gone in one commit.
    pub fn audit_step(&mut self) -> io::Result<()> {
        let Limits { step_partitions, step_stripes, .. } = self.shared.limits;
        let (mut suspects, mut done, mut slivers) = (Vec::new(), Vec::new(), 0);
        for (&partition, &depth) in self.audit.left.iter().take(step_partitions) {
            let findings = examine(&self.shared, partition, depth)?;
            suspects.extend(findings.suspects);
            done.push((partition, findings.needs_table));
            slivers += findings.slivers;
            if slivers >= step_stripes as u64 {
                break;
            }
        }
        self.settle(suspects);
        for (partition, needs_table) in done {
            self.audit.left.remove(&partition);
            self.mend(partition, needs_table);
        }
        if self.audit.left.is_empty() && !self.audit.short.is_empty() {
            self.checkpoints.make_due();
            for (segment, size) in mem::take(&mut self.audit.short) {
                self.shared.segments.accept_loss(segment, size);
            }
        }
        Ok(())
    }

    /// A new table also gives a short file its length back. If there is no room for one, the next
    /// reader or spot check has it tried again.
    fn mend(&mut self, partition: Partition, needs_table: bool) {
        let Some(file) = self.shared.index.read().file(partition) else { return };
        if needs_table
            && let Err(error) = self.append([(partition, Vec::new())].into(), Purpose::Control)
        {
            self.shared.warn(format_args!("couldn't mend {}: {error}", file.name()));
        }
        self.shared.flaws.names.lock().remove(&file.name());
    }
}

pub struct Findings {
    pub suspects: Vec<Suspect>,
    needs_table: bool,
    /// How many were looked for.
    slivers: u64,
}

pub fn examine(shared: &Shared, partition: Partition, depth: Depth) -> io::Result<Findings> {
    let mut reader = Reader::new(shared, Purpose::Control).around_cache().walking_headers();
    let mut data = DataRuns { data_dir: &shared.data_dir, known: HashMap::new() };
    let entries = Vec::from_iter(shared.index.read().memtable(partition).map(|it| it.entry));
    let absent = entries.iter().filter(|entry| !data.has_sliver(entry, None));
    let mut doubted = StripeSet::from_iter(absent.map(|entry| entry.stripe.id.number));
    let file = shared.index.read().file(partition).filter(|_| depth >= Depth::File);
    let (mut is_short, mut slivers) = (false, entries.len() as u64);
    if let Some(file) = file {
        is_short = shared.data_dir.size(file.name())? < file.len;
        slivers += file.held.len();
        doubted |= &doubted_in(&file, depth, shared, &mut reader, &mut data)?;
    }
    // Reading has the last word, since a sparse copy makes holes of a sliver's own zeros.
    for number in doubted.iter() {
        reader.read([partition.key(number)]);
    }
    let Reader { suspects, is_table_flawed, error, .. } = reader;
    error.map_or(Ok(Findings { suspects, needs_table: is_short || is_table_flawed, slivers }), Err)
}

/// The held slivers that have no entry, or nothing where it points.
fn doubted_in(
    file: &SliceFile,
    depth: Depth,
    shared: &Shared,
    reader: &mut Reader,
    data: &mut DataRuns,
) -> io::Result<StripeSet> {
    let last_append = match depth {
        Depth::LastAppend => file.len.saturating_sub(2 * shared.limits.step_bytes as u64),
        _ => u64::MAX,
    };
    let mut doubted = file.held.clone();
    for (piece, places) in file.cover(&reader.table(file)?, &file.held).into_iter().rev() {
        let numbers = places.iter().map(|place| piece.extent.stripe(place));
        if piece.has_slivers && piece.range().end > last_append {
            continue;
        }
        if piece.has_slivers && data.has(file.name(), piece.range()) {
            doubted.set_places(piece.extent, doubted.places(piece.extent) - places);
            continue;
        }
        let header = reader.header(file, &piece)?;
        let is_there = |&number: &StripeNumber| {
            let found = piece.find(&header, number);
            found.is_some_and(|(entry, at)| data.has_sliver(&entry, Some((file.name(), at))))
        };
        numbers.filter(is_there).for_each(|number| _ = doubted.remove(number));
    }
    Ok(doubted)
}

/// Where files have data. One question to the file system answers for all up to the next hole.
struct DataRuns<'a> {
    data_dir: &'a DataDir,
    /// The last answer for each file.
    known: HashMap<Name, Range<u64>>,
}

impl DataRuns<'_> {
    fn has_sliver(&mut self, entry: &Entry, in_file: Option<(Name, u64)>) -> bool {
        entry.location(in_file).is_some_and(|(name, range)| self.has(name, range))
    }

    fn has(&mut self, name: Name, range: Range<u64>) -> bool {
        let run = self.known.entry(name).or_default();
        if !run.contains(&range.start) {
            // An error is left for the read to meet.
            *run = range.start..self.data_dir.next_hole(name, range.start).unwrap_or(range.start);
        }
        range.end <= run.end
    }
}
