//! A gateway's own copy of its reads: a folder with a file of encrypted JSON lines for each batch.
//!
//! A read is written as it begins, so a crash leaves it in the open file, which the next start closes. Batches
//! stay after they have been saved, in case the ledger loses them.

use std::{
    collections::{HashMap, VecDeque},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use protocol::{
    BatchId,
    fixity::Date,
    reads::{Read, ReadBatch},
};
use serde::{Deserialize, Serialize};

use super::line_keys::LineKeys;

/// Some two million reads. Beyond it the oldest go, saved or not.
pub const MOST_BYTES: u64 = 1 << 30;

/// What a file takes at least.
const BLOCK: u64 = 4096;

/// Batches that the disk has refused, and that are kept in memory instead.
const MOST_IN_MEMORY: usize = 64;

const OPEN: &str = "open";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    /// The batch before, whose file may go first.
    Follows(BatchId),
    Missed(u64),
    Read(Read),
}

#[derive(Clone, Default)]
pub struct Batch {
    pub follows: Option<BatchId>,
    /// By what they have in common.
    reads: HashMap<Read, Read>,
    missed: u64,
    is_lost: bool,
}

impl Batch {
    fn add(&mut self, line: Line) {
        match line {
            Line::Follows(id) => self.follows = Some(id),
            Line::Missed(count) => self.missed += count,
            Line::Read(read) => {
                let none = Read { requests: 0, bytes: 0, ..read.clone() };
                let sum = self.reads.entry(read.without_counts()).or_insert(none);
                sum.requests += read.requests;
                sum.bytes = sum.bytes.saturating_add(read.bytes);
            }
        }
    }

    /// A line that is torn, damaged or from a withdrawn secret counts as a read that was missed.
    fn read_from(path: &Path, keys: &LineKeys) -> io::Result<Batch> {
        let mut batch = Batch::default();
        for line in fs::read(path)?.split(|&it| it == b'\n').filter(|it| !it.is_empty()) {
            let line = keys.decrypt(line).and_then(|it| serde_json::from_slice(&it).ok());
            batch.add(line.unwrap_or(Line::Missed(1)));
        }
        Ok(batch)
    }

    fn latest(&self) -> Option<Date> {
        self.reads.values().map(|it| it.at).max()
    }

    pub fn for_ledger(self, gateway: String, follows_a_loss: bool) -> ReadBatch {
        let mut reads = Vec::from_iter(self.reads.into_values());
        reads.sort_by_key(|it| it.at);
        // Only damage can have made more.
        let excess = reads.drain(reads.len().min(ReadBatch::MOST)..).count() as u64;
        let follows_a_loss = follows_a_loss || self.is_lost;
        ReadBatch { gateway, reads, missed: self.missed + excess, follows_a_loss }
    }
}

struct Closed {
    number: u64,
    id: BatchId,
    bytes: u64,
    in_memory: Option<Box<Batch>>,
}

impl Closed {
    fn name(&self) -> String {
        format!("{:012}-{}", self.number, self.id)
    }
}

struct Open {
    batch: Batch,
    /// Further requests for what the file has already. A crash loses only their count.
    repeats: Batch,
    /// `None` once it has failed.
    file: Option<File>,
    is_synced: bool,
}

pub struct Spool {
    folder: PathBuf,
    keys: LineKeys,
    most_bytes: u64,
    /// Without it, all is kept in memory.
    lock: Option<File>,
    open: Option<Open>,
    /// The oldest first.
    closed: VecDeque<Closed>,
    bytes: u64,
    pub failures: u64,
}

impl Spool {
    pub fn open(folder: PathBuf, keys: LineKeys, most_bytes: u64) -> Spool {
        let (lock, open, closed, bytes, failures) = Default::default();
        let mut spool = Spool { folder, keys, most_bytes, lock, open, closed, bytes, failures };
        let outcome = spool.take_over();
        spool.check(outcome);
        spool
    }

    fn take_over(&mut self) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let lock = File::open(&self.folder)?;
        lock.try_lock()?;
        let mut closed = vec![];
        for entry in fs::read_dir(&self.folder)? {
            let (name, bytes) = entry.and_then(|it| Ok((it.file_name(), it.metadata()?.len())))?;
            let parse = |(number, id): (&str, &str)| {
                let (number, id) = (number.parse().ok()?, id.parse().ok()?);
                Some(Closed { number, id, bytes: bytes.max(BLOCK), in_memory: None })
            };
            closed.extend(name.to_str().and_then(|it| it.split_once('-')).and_then(parse));
        }
        closed.sort_by_key(|it| it.number);
        self.bytes = closed.iter().map(|it| it.bytes).sum();
        (self.closed, self.lock) = (closed.into(), Some(lock));
        let path = self.folder.join(OPEN);
        if path.exists() {
            let lost = |_| Batch { is_lost: true, ..Default::default() };
            let (batch, file) =
                (Batch::read_from(&path, &self.keys).unwrap_or_else(lost), File::open(path));
            let (repeats, file) = (Batch::default(), self.check(file));
            self.open = Some(Open { batch, repeats, file, is_synced: false });
            self.close();
        }
        Ok(())
    }

    fn check<T>(&mut self, outcome: io::Result<T>) -> Option<T> {
        let folder = self.folder.display();
        outcome
            .inspect_err(|why| {
                tracing::warn!("can't keep the record of reads in {folder}: {why}");
                self.failures += 1;
            })
            .ok()
    }

    /// `missed` others have been dropped before it.
    pub fn add(&mut self, read: Read, missed: u64) {
        let mut lines = Vec::from_iter((missed > 0).then_some(Line::Missed(missed)));
        if self.open.is_none() {
            lines.extend(self.closed.back().map(|it| Line::Follows(it.id)));
            let create = |_| File::create(self.folder.join(OPEN));
            let file = self.lock.as_ref().map(create).and_then(|it| self.check(it));
            let (batch, repeats) = Default::default();
            self.open = Some(Open { batch, repeats, file, is_synced: false });
        }
        let open = self.open.as_mut().expect("it has just been opened");
        match open.batch.reads.contains_key(&read.without_counts()) {
            true => open.repeats.add(Line::Read(read)),
            false => lines.push(Line::Read(read)),
        }
        self.write(lines);
        if self.open.as_ref().is_some_and(|it| it.batch.reads.len() >= ReadBatch::MOST) {
            self.close();
        }
    }

    fn write(&mut self, lines: Vec<Line>) {
        let Some(open) = self.open.as_mut().filter(|_| !lines.is_empty()) else { return };
        let mut text = vec![];
        for line in lines {
            let json = serde_json::to_vec(&line).expect("it is plain data");
            text.extend(self.keys.encrypt(json).bytes());
            text.push(b'\n');
            open.batch.add(line);
        }
        open.is_synced = false;
        self.use_file(|file| file.write_all(&text));
    }

    fn use_file(&mut self, action: impl FnOnce(&mut File) -> io::Result<()>) {
        let Some(open) = &mut self.open else { return };
        if let Some(Err(why)) = open.file.as_mut().map(action) {
            open.file = None;
            self.check::<()>(Err(why));
        }
    }

    pub fn sync(&mut self) {
        if self.open.as_mut().is_some_and(|it| !std::mem::replace(&mut it.is_synced, true)) {
            self.use_file(|file| file.sync_data());
        }
    }

    /// Ends the batch that is open, if there is one.
    pub fn close(&mut self) {
        let Some(open) = &mut self.open else { return };
        let repeats = std::mem::take(&mut open.repeats).reads;
        self.write(repeats.into_values().map(Line::Read).collect());
        self.sync();
        let Open { batch, file, .. } = self.open.take().expect("it is open");
        let mut closed = Closed {
            number: self.closed.back().map_or(0, |it| it.number + 1),
            id: BatchId::draw(batch.latest().unwrap_or_else(|| host::now().into())),
            bytes: BLOCK,
            in_memory: None,
        };
        let (from, to) = (self.folder.join(OPEN), self.folder.join(closed.name()));
        let rename = |file: File| fs::rename(&from, to).and_then(|()| file.metadata());
        match file.map(rename).and_then(|it| self.check(it)) {
            Some(renamed) => closed.bytes = renamed.len().max(BLOCK),
            None => {
                // The next start would take it for another batch.
                self.lock.as_ref().map(|_| fs::remove_file(from));
                closed.in_memory = Some(batch.into());
                let mut kept = self.closed.iter_mut().rev().filter(|it| it.in_memory.is_some());
                kept.nth(MOST_IN_MEMORY - 1).map(|oldest| oldest.in_memory.take());
            }
        }
        self.bytes += closed.bytes;
        self.closed.push_back(closed);
        while self.bytes > self.most_bytes && self.closed.len() > 1 {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        if let Some(oldest) = self.closed.pop_front() {
            self.bytes -= oldest.bytes;
            fs::remove_file(self.folder.join(oldest.name())).ok();
        }
    }

    /// Of the batches that are closed, the oldest first.
    pub fn ids(&self) -> Vec<BatchId> {
        self.closed.iter().map(|it| it.id).collect()
    }

    /// One that can't be read says so in the ledger, and holds up no other.
    pub fn load(&mut self, id: BatchId) -> Batch {
        let lost = Batch { is_lost: true, ..Default::default() };
        let Some(closed) = self.closed.iter().rfind(|it| it.id == id) else { return lost };
        if let Some(batch) = &closed.in_memory {
            return Batch::clone(batch);
        }
        let batch = Batch::read_from(&self.folder.join(closed.name()), &self.keys);
        self.check(batch).unwrap_or(lost)
    }

    /// Drops those from before a date, as far as they come before one that is saved.
    pub fn forget(&mut self, before: Date, saved: BatchId) {
        let count = self.closed.iter().rposition(|it| it.id == saved).map_or(0, |it| it + 1);
        let count = self.closed.iter().take(count).take_while(|it| it.id.date() < before).count();
        (0..count).for_each(|_| self.drop_oldest());
    }
}

#[cfg(test)]
mod tests {
    use protocol::ContentId;

    use super::*;

    fn read(nth: u64) -> Read {
        Read {
            at: Date(nth),
            by: "ada".into(),
            address: None,
            link: None,
            is_copy: false,
            id: ContentId([1; 32]),
            is_by_id: false,
            names: vec![format!("reels/{nth}\n")],
            version: None,
            requests: 1,
            bytes: 10,
        }
    }

    fn all(spool: &mut Spool) -> Vec<ReadBatch> {
        spool.close();
        spool.ids().into_iter().map(|it| spool.load(it).for_ledger("g".into(), false)).collect()
    }

    #[test]
    fn a_crash_loses_no_read_that_was_written_and_a_torn_line_is_counted() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::open(folder.path().into(), LineKeys::of(&[1]), MOST_BYTES);
        [0].into_iter().chain(0..502).for_each(|nth| spool.add(read(nth), 0));
        spool.add(read(502), 7);
        spool.use_file(|file| file.write_all(br#"{"read":{"at"#));
        drop(spool);
        let [first, last] =
            &all(&mut Spool::open(folder.path().into(), LineKeys::of(&[1]), MOST_BYTES))[..]
        else {
            panic!("there are two batches")
        };
        assert_eq!(first.reads[0], Read { requests: 2, bytes: 20, ..read(0) });
        assert_eq!(first.reads[1..], Vec::from_iter((1..500).map(read)));
        assert_eq!(
            (&last.reads[..], first.missed, last.missed),
            (&[500, 501, 502].map(read)[..], 0, 8)
        );
    }

    #[test]
    fn a_full_spool_drops_its_oldest_and_the_next_still_names_it() {
        let folder = tempfile::tempdir().unwrap();
        let (mut spool, mut ids) =
            (Spool::open(folder.path().into(), LineKeys::of(&[1]), 3 * BLOCK), vec![]);
        for nth in 0..5 {
            spool.add(read(nth), 0);
            spool.close();
            ids.extend(spool.ids().pop());
        }
        assert_eq!((spool.ids(), spool.load(ids[2]).follows), (ids[2..].into(), Some(ids[1])));
        spool.forget(Date(99), ids[3]);
        assert_eq!((spool.ids(), fs::read_dir(&folder).unwrap().count()), (vec![ids[4]], 1));
    }

    #[test]
    fn without_its_folder_it_keeps_the_latest_in_memory_and_marks_the_others_as_lost() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("file");
        fs::write(&file, "").unwrap();
        let mut spool = Spool::open(file, LineKeys::of(&[1]), MOST_BYTES);
        for nth in 0..=MOST_IN_MEMORY as u64 {
            spool.add(read(nth), 0);
            spool.close();
        }
        let batches = all(&mut spool);
        assert!(batches[0].follows_a_loss && spool.failures > 0);
        assert!((1..).zip(&batches[1..]).all(|(nth, it)| it.reads == [read(nth)]));
    }
}
