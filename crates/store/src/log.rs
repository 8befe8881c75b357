//! The log: records appended to segment files, and synced in groups.
//!
//! Only a segment's last commit can be torn. A restart begins a new segment, and a commit that
//! fails is cut off before the next is written.

use std::{collections::VecDeque, io, mem, ops::Range, sync::Arc, time::Duration};

use protocol::Purpose;
use tokio::time::Instant;

use crate::{
    Advice, BLOCK, Cache, DiskKind, File, Limits, Shared, Sliver,
    data_dir::Name,
    frame,
    record::{Change, Header, Position, Record, Segment, fillers},
    speed::SpeedTest,
};

/// Uploads wait behind a speed test, so it goes no further on a disk that takes this long for a block.
const SLOWEST_TESTED: Duration = Duration::from_millis(500);

pub struct Log {
    shared: Arc<Shared>,
    /// Everything before this is durable.
    end: Position,
    /// The segment that `end` is in, once its name is durable.
    file: Option<Arc<dyn File>>,
    /// A failed commit may have left something after `end`.
    ragged: bool,
    /// The closed segments that aren't kept, and those that are no longer needed. The oldest always
    /// goes first: without a checkpoint they are all replayed, and a gap would undo what was in it.
    closed: VecDeque<Segment>,
    spare: VecDeque<Segment>,
    /// The commits that are in the page cache, oldest first.
    cached: VecDeque<(Segment, Range<u64>)>,
    cached_bytes: u64,
    has_skipped: bool,
}

fn number_after(last: u32, step: u32) -> io::Result<u32> {
    let next = last.checked_add(step).filter(|&next| next < u32::MAX);
    next.ok_or_else(|| io::Error::other("the log has run out of segment numbers"))
}

impl Log {
    /// A log that has these segments, and will append to a new one, after the `last` that is known.
    pub fn new(shared: Arc<Shared>, segments: &[Segment], last: u32) -> io::Result<Log> {
        let number = number_after(last, 1)?;
        let segment = Segment { number, is_kept: shared.limits.kind == DiskKind::Flash };
        Ok(Log {
            has_skipped: false,
            shared,
            end: Position { segment, block: 0 },
            file: None,
            ragged: false,
            closed: segments.iter().copied().filter(|segment| !segment.is_kept).collect(),
            spare: VecDeque::new(),
            cached: VecDeque::new(),
            cached_bytes: 0,
        })
    }

    /// For a start that goes by a file's trailer, before it commits anything. That file's entries may
    /// point into later segments that have gone. Those numbers had better not come again, even if the
    /// same has happened before.
    pub fn skip_numbers(&mut self) -> io::Result<()> {
        let Segment { number, is_kept } = &mut self.end.segment;
        if *is_kept && !mem::replace(&mut self.has_skipped, true) {
            let most = if *number == 1 { 1 << 31 } else { 1 << 20 };
            *number = number_after(*number, rand::random_range(1 << 16..most))?;
        }
        Ok(())
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// Whether a commit that failed may yet come back in a replay.
    pub fn is_ragged(&self) -> bool {
        self.ragged
    }

    /// Appends a record for each change and its slivers, and syncs them. Even with no changes,
    /// success means that no commit which failed earlier can come back in a replay.
    pub fn commit(
        &mut self,
        changes: Vec<(Change, &[Sliver])>,
        purpose: Purpose,
    ) -> io::Result<Vec<Record>> {
        self.trim()?;
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let file = self.segment()?;
        let committed = self.append(&*file, changes, purpose);
        if committed.is_err() {
            self.ragged = true;
            // At once if possible, since a full disk needs the space.
            self.trim().ok();
        }
        committed
    }

    /// Appends a filler, and cuts it off again as it would a failed commit.
    pub fn check(&mut self) -> io::Result<()> {
        self.trim()?;
        let file = self.segment()?;
        self.ragged = true;
        let filler = fillers(self.shared.salt, self.end, 1);
        self.shared.data_dir.gate.write(Purpose::Control, filler.len(), || {
            file.write(self.end.offset(), &[&filler])?;
            file.sync()
        })?;
        self.trim()
    }

    /// Times the disk in the same way, with a block and then a piece, and reads the piece back.
    pub fn test_speed(&mut self) -> io::Result<SpeedTest> {
        self.trim()?;
        let (file, shared) = (self.segment()?, self.shared.clone());
        let (gate, start) = (&shared.data_dir.gate, self.end.offset());
        let bytes = gate.scheduler.piece_bytes();
        let timed = |io: &dyn Fn() -> io::Result<()>| {
            let began = Instant::now();
            io().map(|()| began.elapsed())
        };
        let fillers = fillers(shared.salt, self.end, 1 + bytes / BLOCK as usize);
        let (first, piece) = fillers.split_at(BLOCK as usize);
        let write = |offset, bytes: &[u8]| {
            let write = || file.write(offset, &[bytes]).and_then(|()| file.sync());
            timed(&|| gate.write(Purpose::Control, bytes.len(), write))
        };
        let read = || file.read(start + BLOCK, bytes, Cache::Bypass).map(drop);
        // Cutting a spare segment short would cost each of its commits a seek.
        let is_spare = file.size()? >= start + BLOCK + bytes as u64;
        let test = write(start, first).and_then(|block| {
            if block > SLOWEST_TESTED {
                return Ok(SpeedTest { block, write: block, read: Duration::ZERO });
            }
            let write = write(start + BLOCK, piece)?;
            Ok(SpeedTest {
                block,
                write,
                read: timed(&|| gate.read(Purpose::Control, bytes, read))?,
            })
        });
        self.ragged = !is_spare || test.is_err();
        self.trim().and(test)
    }

    /// Has this empty file become the segment that it has yet to make. False if there is no need, or
    /// no such file.
    pub fn begin_in(&mut self, empty: Name) -> io::Result<bool> {
        let (data_dir, name) = (&self.shared.data_dir, Name::Segment(self.end.segment));
        if self.file.is_some() || data_dir.open(name)?.is_some() || data_dir.open(empty)?.is_none()
        {
            return Ok(false);
        }
        data_dir.rename(empty, name).map(|()| true)
    }

    /// No replay will begin before this segment.
    pub fn release_before(&mut self, first_needed: Segment) {
        while let Some(segment) = self.closed.pop_front_if(|segment| *segment < first_needed) {
            let name = Name::Segment(segment);
            let is_set_aside = self.shared.aside.lock().has(name);
            if is_set_aside { self.shared.discard(name) } else { self.spare.push_back(segment) }
        }
        // Writing over an old segment changes nothing that the file system must sync, and so saves a
        // seek in each commit. These last until the next checkpoint.
        let until_next = self.shared.limits.tail_segments as usize + 1;
        let wanted = if self.end.segment.is_kept { 0 } else { until_next };
        for segment in self.spare.drain(..self.spare.len().saturating_sub(wanted)) {
            self.shared.data_dir.discard(Name::Segment(segment));
        }
    }

    fn trim(&mut self) -> io::Result<()> {
        if let (true, Some(file)) = (self.ragged, &self.file) {
            self.shared.data_dir.gate.write(Purpose::Control, 0, || {
                file.truncate(self.end.offset().min(file.size()?))?;
                file.sync()
            })?;
            self.ragged = false;
        }
        Ok(())
    }

    fn segment(&mut self) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &self.file {
            if self.shared.data_dir.is_ours(&**file)? && file.size()? >= self.end.offset() {
                return Ok(file.clone());
            }
            // Somebody has taken it, so whatever we added would be lost too. Or they have cut it
            // short, which adding to it would hide.
            self.shared.flaws.note(Name::Segment(self.end.segment));
            self.close_segment();
        }
        let (data_dir, name) = (&self.shared.data_dir, Name::Segment(self.end.segment));
        if let Some(&spare) = self.spare.front() {
            data_dir.rename(Name::Segment(spare), name)?;
            self.spare.pop_front();
        }
        let file = data_dir.create(name)?;
        data_dir.disk.sync_names()?;
        Ok(self.file.insert(file).clone())
    }

    fn close_segment(&mut self) {
        let segment = self.end.segment;
        self.closed.extend(Some(segment).filter(|segment| !segment.is_kept));
        self.end =
            Position { segment: Segment { number: segment.number + 1, ..segment }, block: 0 };
        self.file = None;
    }

    fn append(
        &mut self,
        file: &dyn File,
        changes: Vec<(Change, &[Sliver])>,
        purpose: Purpose,
    ) -> io::Result<Vec<Record>> {
        let mut position = self.end;
        let mut drafts = Vec::with_capacity(changes.len());
        for (change, slivers) in changes {
            let has_footer = change.needs_footer(purpose);
            let header = Header { commit: self.end.block, change, has_footer };
            let frame = frame::of(position.seed(self.shared.salt), &header);
            let record = Record::new(position, header, frame.len()).expect("puts are cut up");
            position.block = (record.range().end / BLOCK) as u32;
            let ending = record.ending(&frame);
            drafts.push((record, frame, slivers, ending));
        }
        let mut parts = Vec::new();
        for (_, frame, slivers, ending) in &drafts {
            parts.push(&frame[..]);
            parts.extend(slivers.iter().map(|sliver| &sliver.bytes[..]));
            parts.push(ending);
        }
        let range = self.end.offset()..position.offset();
        // The rest of a spare segment is stale.
        let is_spare = !position.segment.is_kept && file.size()? > range.end;
        let blocks = if is_spare { 1 } else { self.blocks_ahead(&drafts[0].0) };
        let filler = fillers(self.shared.salt, position, blocks);
        parts.push(&filler);
        self.shared.data_dir.gate.write(purpose, (range.end - range.start) as usize, || {
            file.write(range.start, &parts)?;
            file.sync()
        })?;
        self.shared.segments.expect(self.end.segment, range.end);
        self.bound_cache(range);
        self.end = position;
        if self.end.offset() >= self.shared.limits.segment_bytes {
            // A start would read the stale blocks beyond its end.
            if file.size().is_ok_and(|size| size > self.end.offset()) {
                _ = file.truncate(self.end.offset());
            }
            self.close_segment();
        }
        Ok(drafts.into_iter().map(|(record, ..)| record).collect())
    }

    /// For a commit that begins with this record, and goes beyond the end of its file.
    fn blocks_ahead(&self, first: &Record) -> usize {
        let Header { change, has_footer, .. } = &first.header;
        let is_large_repair = matches!(change, Change::File(_)) && *has_footer;
        let Limits { written_ahead_bytes, step_bytes, segment_bytes, .. } = self.shared.limits;
        let has_room =
            || self.shared.data_dir.disk.available().is_ok_and(|it| it > 16 * step_bytes as u64);
        let left = segment_bytes.saturating_sub(self.end.offset());
        match is_large_repair && has_room() {
            true => written_ahead_bytes.min(left as usize) / BLOCK as usize,
            false => 0,
        }
    }

    /// Drops the oldest commits from the page cache, to make room for this one.
    fn bound_cache(&mut self, range: Range<u64>) {
        self.cached_bytes += range.end - range.start;
        self.cached.push_back((self.end.segment, range));
        while self.cached_bytes > self.shared.limits.cached_bytes
            && let Some((segment, range)) = self.cached.pop_front()
        {
            self.cached_bytes -= range.end - range.start;
            if let Ok(Some(file)) = self.shared.data_dir.open(Name::Segment(segment)) {
                file.advise(range, Advice::WontRead);
            }
        }
    }
}
