//! Finding out which slivers went with a file that is missing, cut short or has holes.
//!
//! Every file's length is compared with what it should be: all of them at the start, and a few at
//! each spot check. Only if one is short are entries read, and the file system is asked whether
//! there is anything where each points. A sliver itself is read only if there isn't.
//! Fewer files are also probed, to see whether they are [blank](crate::blank).

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io, mem,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{Purpose, StripeNumber, StripeSet};
use tokio::time::Instant;

use crate::{
    DiskKind, Limits, Shared,
    aside::Remnant,
    blank::{self, is_blank},
    data_dir::{DataDir, Name},
    key::{Entry, Partition},
    read::{Reader, Suspect},
    reclaim::Reclaimer,
    record::Segment,
    scan,
    slice_file::SliceFile,
    writer::Writer,
};

/// A disk of 20 TB is gone round in 10 to 20 spot checks.
const FILES_PER_SPOT_CHECK: usize = 2048;
/// A probe takes a seek, so these are 0.2 s and 3 s of a hard disk.
const PROBES_PER_SPOT_CHECK: usize = 16;
const PROBES_AT_START: usize = 256;
/// Flash has so many times more.
const FLASH_SPEEDUP: usize = 32;
/// Spot checks that come more often than this share those, but each has at least a quarter. With a
/// short `--dead-after`, ten idle nodes would otherwise ask 1,700 requests a second of one disk.
const PROBE_EVERY: Duration = Duration::from_secs(10);

/// The files that the writer should look into.
#[derive(Default)]
pub struct Flaws {
    names: Mutex<BTreeSet<Name>>,
    /// Where the last spot check stopped, and its probes.
    checked: Mutex<Option<Name>>,
    probed: Mutex<Option<Name>>,
    probed_at: Mutex<Option<Instant>>,
}

impl Flaws {
    pub fn note(&self, name: Name) {
        self.names.lock().insert(name);
    }

    pub fn is_empty(&self) -> bool {
        self.names.lock().is_empty()
    }

    fn has_missing_slice_file(&self, shared: &Shared) -> bool {
        let names = self.names.lock().clone();
        names.into_iter().any(|name| {
            matches!(name, Name::Slice(partition, _) if file(shared, partition, name).is_some())
                && matches!(shared.data_dir.size(name), Ok(0))
        })
    }
}

/// Notes which of the next few files are short or blank.
pub fn spot_check(shared: &Shared) -> io::Result<()> {
    crate::data_dir::lengths::spot_check(&shared.data_dir)?;
    if go_round(shared, &shared.flaws.checked, FILES_PER_SPOT_CHECK, is_short)? {
        // What took one may have taken more.
        check_every_length(shared)?;
    }
    let last = shared.flaws.probed_at.lock().replace(Instant::now());
    let share = last.filter(|_| shared.limits.kind == DiskKind::Flash);
    let share = share.map_or(1.0, |it| it.elapsed().div_duration_f64(PROBE_EVERY).clamp(0.25, 1.0));
    let count = (PROBES_PER_SPOT_CHECK as f64 * share) as usize;
    if probe(shared, count)? {
        probe(shared, PROBES_PER_SPOT_CHECK - count)?;
    }
    Ok(())
}

pub fn check_every_length(shared: &Shared) -> io::Result<()> {
    go_round(shared, &shared.flaws.checked, usize::MAX, is_short).map(drop)
}

pub fn probe_first_files(shared: &Shared) -> io::Result<()> {
    probe(shared, PROBES_AT_START).map(drop)
}

fn probe(shared: &Shared, count: usize) -> io::Result<bool> {
    let speedup = if shared.limits.kind == DiskKind::Flash { FLASH_SPEEDUP } else { 1 };
    let is_flawed = |shared: &Shared, name, len| Ok(has_new_zeros(shared, name, len));
    go_round(shared, &shared.flaws.probed, count * speedup, is_flawed)
}

fn has_new_zeros(shared: &Shared, name: Name, len: u64) -> bool {
    is_blank(&shared.data_dir, name, end_of_known_zeros(shared, name), len)
}

/// Of what is set aside at a segment's beginning.
fn end_of_known_zeros(shared: &Shared, name: Name) -> u64 {
    let mut aside = shared.aside.lock().within(name);
    aside.sort_by_key(|range| range.start);
    let next_data = |offset| shared.data_dir.open(name).ok()??.next_data(offset).ok()?;
    aside.iter().fold(0, |end, range| match next_data(end) {
        Some(data) if range.contains(&data) => range.end,
        _ => end,
    })
}

/// Notes the flawed files after the `last`, until it has met so many sound ones. False if there
/// were none.
fn go_round(
    shared: &Shared,
    last: &Mutex<Option<Name>>,
    mut sound: usize,
    is_flawed: fn(&Shared, Name, u64) -> io::Result<bool>,
) -> io::Result<bool> {
    let (all, start, mut is_any) = (lengths(shared), *last.lock(), false);
    let (before, after) = all.split_at(all.partition_point(|&(name, _)| Some(name) <= start));
    for &(name, len) in after.iter().chain(before) {
        if sound == 0 {
            break;
        }
        *last.lock() = Some(name);
        if is_flawed(shared, name, len)? {
            shared.flaws.note(name);
            is_any = true;
        } else {
            sound -= 1;
        }
    }
    Ok(is_any)
}

/// The least length of each file that slivers depend on, in order.
fn lengths(shared: &Shared) -> Vec<(Name, u64)> {
    let segments = shared.segments.lengths().into_iter();
    let mut all = Vec::from_iter(segments.map(|(segment, len)| (Name::Segment(segment), len)));
    let index = shared.index.read();
    all.extend(index.files().filter(|it| !it.is_all_doubted()).map(|it| (it.name(), it.len)));
    all
}

fn is_short(shared: &Shared, name: Name, len: u64) -> io::Result<bool> {
    Ok(shared.data_dir.size(name)? < len)
}

/// How much of a partition is looked at. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Memtable,
    File,
    /// It also gets a new trailer.
    Trailer,
    /// The slivers at the file's end are read, since their write may have been torn.
    LastAppend,
    /// All its slivers are read, since its trailer has been zeroed.
    Slivers,
}

#[derive(Default)]
pub struct Audit {
    left: BTreeMap<Partition, Depth>,
    /// The short segments, with their sizes. Until all is done a checkpoint has the lengths that
    /// they should have, so that a restart begins again.
    short: BTreeMap<Segment, u64>,
    blank: BTreeSet<Segment>,
    /// Where the zeros at each such segment's beginning end. They are set aside once all is done.
    zeros: BTreeMap<Segment, Range<u64>>,
}

impl Audit {
    pub fn add(&mut self, partitions: impl IntoIterator<Item = Partition>, depth: Depth) {
        for partition in partitions {
            let deepest = self.left.entry(partition).or_insert(depth);
            *deepest = depth.max(*deepest);
        }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
            && self.short.is_empty()
            && self.blank.is_empty()
            && self.zeros.is_empty()
    }

    /// Takes in the flaws that are real. A file that was rightly deleted can seem to have one.
    /// False if there were none.
    pub fn plan(&mut self, shared: &Shared, reclaimer: &Reclaimer) -> bool {
        // What took one file may have taken more. Left to the readers, each would cost a commit.
        if self.is_done() && shared.flaws.has_missing_slice_file(shared) {
            _ = check_every_length(shared);
        }
        let (mut depth, mut is_any) = (None, false);
        let names = mem::take(&mut *shared.flaws.names.lock());
        for name in names {
            let is_blank = |len| has_new_zeros(shared, name, len);
            match name {
                Name::Slice(partition, _) if let Some(file) = file(shared, partition, name) => {
                    let depth = match scan::has_trailer(shared, &file, Purpose::Control) {
                        Ok(false) if is_blank(file.len) => Depth::Slivers,
                        Ok(false) => Depth::Trailer,
                        Ok(true) | Err(_) => Depth::File,
                    };
                    self.add([partition], depth);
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
                    let is_new = size >= len && !self.zeros.contains_key(&segment);
                    if is_new && is_blank(len) && !is_emptied(shared, reclaimer, segment) {
                        self.blank.insert(segment);
                        is_any = true;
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

/// Whether it is all holes, and the reclaimer may have made them.
fn is_emptied(shared: &Shared, reclaimer: &Reclaimer, segment: Segment) -> bool {
    let file = shared.data_dir.open(Name::Segment(segment)).ok().flatten();
    reclaimer.unfinished().any(|it| it.segment == segment)
        && file.is_some_and(|file| matches!(file.next_data(0), Ok(None)))
}

/// `None` unless this is the partition's file, and the store still vouches for something in it.
fn file(shared: &Shared, partition: Partition, name: Name) -> Option<Arc<SliceFile>> {
    shared.index.read().file(partition).filter(|file| file.name() == name && !file.is_all_doubted())
}

impl Writer {
    /// Audits as much as one step of a removal would take, and doubts what is gone in one commit.
    pub fn audit_step(&mut self) -> io::Result<()> {
        if let Some(segment) = self.audit.blank.pop_first() {
            let name = Name::Segment(segment);
            let start = end_of_known_zeros(&self.shared, name);
            match blank::end_of_zeros(&self.shared.data_dir, name, start)? {
                Some(end) if end <= start => return Ok(()),
                Some(end) => {
                    tracing::warn!("{name} begins with zeros");
                    self.audit.zeros.insert(segment, start..end);
                }
                // Removals leave it so until a checkpoint. If any sliver is gone, the audit warns.
                None => {
                    tracing::info!("{name} is empty; checking that no sliver was in it");
                    self.audit.short.insert(segment, 0);
                }
            }
            self.audit.add(self.shared.index.read().partitions(), Depth::File);
            return Ok(());
        }
        let Limits { step_partitions, step_stripes, .. } = self.shared.limits;
        let (mut suspects, mut done, mut slivers, mut files) = (Vec::new(), Vec::new(), 0, 0);
        for (&partition, &depth) in self.audit.left.iter().take(Limits::FLASH.step_partitions) {
            let findings = examine(&self.shared, partition, depth, &self.audit.zeros)?;
            suspects.extend(findings.suspects);
            done.push((partition, findings.needs_table));
            slivers += findings.slivers;
            // A memtable takes no seek, and the store vouches for what it lacks until its turn.
            files += usize::from(depth > Depth::Memtable);
            if slivers >= step_stripes as u64 || files >= step_partitions {
                break;
            }
        }
        self.settle(suspects);
        done.iter().for_each(|(partition, _)| _ = self.audit.left.remove(partition));
        self.mend(&done);
        if self.audit.left.is_empty() && !self.audit.is_done() {
            self.checkpoints.make_due();
            for (segment, Range { start, end }) in mem::take(&mut self.audit.zeros) {
                self.shared.aside.lock().add([Remnant::Blocks { segment, start, end }]);
            }
            for (segment, size) in mem::take(&mut self.audit.short) {
                self.shared.segments.accept_loss(segment, size);
            }
        }
        Ok(())
    }

    /// A new table also gives a short file its length back. If there is no room for one, the next
    /// reader or spot check has it tried again.
    fn mend(&mut self, examined: &[(Partition, bool)]) {
        let (mut names, mut flawed) = (Vec::new(), Vec::new());
        for &(partition, needs_table) in examined {
            let Some(file) = self.shared.index.read().file(partition) else { continue };
            names.push(file.name());
            flawed.extend((needs_table && !file.is_all_doubted()).then_some(partition));
        }
        let mut append = |partitions: &[Partition]| {
            self.append(partitions.iter().map(|&it| (it, Vec::new())).collect(), Purpose::Control)
                .and_then(|appended| self.commit_appended(appended, &[], Purpose::Control))
        };
        // Readers wait meanwhile, so the files share their syncs, unless one holds up the others.
        let are_mended = flawed.len() > 1 && append(&flawed).is_ok();
        let left = flawed.into_iter().filter(|_| !are_mended);
        let failures = Vec::from_iter(left.filter_map(|it| Some((it, append(&[it]).err()?))));
        for (partition, error) in failures {
            self.shared.warn(format_args!("couldn't mend the file of {partition:?}: {error}"));
        }
        self.shared.flaws.names.lock().retain(|name| !names.contains(name));
    }
}

pub struct Findings {
    pub suspects: Vec<Suspect>,
    needs_table: bool,
    /// How many were looked for.
    slivers: u64,
}

pub fn examine(
    shared: &Shared,
    partition: Partition,
    depth: Depth,
    zeros: &BTreeMap<Segment, Range<u64>>,
) -> io::Result<Findings> {
    let mut reader = Reader::new(shared, Purpose::Control).around_cache().walking_headers();
    let mut data = DataRuns { data_dir: &shared.data_dir, zeros, known: HashMap::new() };
    let entries = Vec::from_iter(shared.index.read().memtable(partition).map(|it| it.entry));
    let absent = entries.iter().filter(|entry| !data.has_sliver(entry, None));
    let mut doubted = StripeSet::from_iter(absent.map(|entry| entry.stripe.id.number));
    let file = shared.index.read().file(partition);
    let file = file.filter(|file| depth >= Depth::File && !file.is_all_doubted());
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
    let needs_table =
        is_short || is_table_flawed || matches!(depth, Depth::Trailer | Depth::Slivers);
    error.map_or(Ok(Findings { suspects, needs_table, slivers }), Err)
}

/// The held slivers that have no entry, or nothing where it points.
fn doubted_in(
    file: &SliceFile,
    depth: Depth,
    shared: &Shared,
    reader: &mut Reader,
    data: &mut DataRuns,
) -> io::Result<StripeSet> {
    let table = reader.table(file)?;
    if reader.has_guessed {
        return Ok(&file.held - &file.doubted);
    }
    let last_append = match depth {
        Depth::LastAppend => file.end_of_pieces().saturating_sub(shared.limits.torn_bytes() as u64),
        Depth::Slivers => 0,
        Depth::Memtable | Depth::File | Depth::Trailer => u64::MAX,
    };
    let mut doubted = &file.held - &file.doubted;
    for (piece, places) in file.cover(&table, &doubted).into_iter().rev() {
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
    zeros: &'a BTreeMap<Segment, Range<u64>>,
    /// The last answer for each file.
    known: HashMap<Name, Range<u64>>,
}

impl DataRuns<'_> {
    fn has_sliver(&mut self, entry: &Entry, in_file: Option<(Name, u64)>) -> bool {
        entry.location(in_file).is_some_and(|(name, range)| self.has(name, range))
    }

    fn has(&mut self, name: Name, range: Range<u64>) -> bool {
        if name.segment().and_then(|it| self.zeros.get(&it)).is_some_and(|it| range.start < it.end)
        {
            return false;
        }
        let run = self.known.entry(name).or_default();
        if !run.contains(&range.start) {
            // An error is left for the read to meet.
            *run = range.start..self.data_dir.next_hole(name, range.start).unwrap_or(range.start);
        }
        range.end <= run.end
    }
}
