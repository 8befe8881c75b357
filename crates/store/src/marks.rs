//! Storing a gateway's mark and its page of edits with one sync. `journal/one-sync.md` has the options.
//!
//! Both go to the [`marks` file](crate::mark_file). The identity files get the mark at their next save,
//! and the record of edits gets the pages when the file has no room for more. Whenever that file can't
//! be used, they are written straight there, which takes five syncs and works on a full disk.
//!
//! If a start can't read the file, it is left as it is, and read again.

use std::{sync::Arc, time::Duration};

use protocol::{
    CommitNumber, HighWaterMark, Marks, Seal,
    edits::{RowId, RowPage},
    encoding,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    Error, Store,
    data_dir::{DataDir, Name},
    doubts::Backoff,
    identity::Identity,
    mark_file::{MOST_BYTES, MarkFile, Newest},
};

/// What the file has of the identity. Its value is this and the pages.
#[derive(Default, Serialize, Deserialize)]
pub struct LatestMarks {
    pub high_water_mark: Option<HighWaterMark>,
    pub marks: Marks,
    pub last_edit: RowId,
    pub roots_checked: CommitNumber,
}

pub struct RecentMarks {
    file: MarkFile,
    /// Those that the record's own files may lack.
    pages: Vec<RowPage>,
    state: State,
}

enum State {
    /// The identity says that no such file counts.
    Absent,
    Open,
    /// With the last edit that is known from before the start.
    Unread(Backoff, RowId),
}

fn decode(newest: Newest) -> Option<(u64, LatestMarks, Vec<RowPage>)> {
    let (latest, pages) = encoding::decode(&newest.value).ok()?;
    Some((newest.generation, latest, pages))
}

/// For an identity that has been lost.
pub fn read_latest(data_dir: &Arc<DataDir>, salt: u64) -> Option<(u64, LatestMarks)> {
    let newest = MarkFile::new(data_dir.clone(), salt, 0).open()?;
    decode(newest).map(|(generation, latest, _)| (generation, latest))
}

impl RecentMarks {
    pub fn open(data_dir: Arc<DataDir>, identity: &Identity) -> RecentMarks {
        let generation = identity.mark_generation();
        let file = MarkFile::new(data_dir, identity.salt, generation.unwrap_or(0));
        let mut recent = RecentMarks { file, pages: Vec::new(), state: State::Absent };
        if generation.is_some() && !recent.take_in(identity) {
            tracing::warn!("the newest marks and edits can't be read, and will be tried again");
            recent.state = State::Unread(Backoff::new(), identity.last_edit());
        }
        recent
    }

    /// Takes in what can be read. False if that may not be all.
    fn take_in(&mut self, identity: &Identity) -> bool {
        let Some(newest) = self.file.open() else { return false };
        let (is_last, last_edit) = (newest.is_last, identity.last_edit());
        let Some((generation, latest, pages)) = decode(newest) else { return false };
        identity.take_in_latest(generation, latest);
        if is_last || self.pages.is_empty() {
            self.pages = pages;
        }
        match &mut self.state {
            state if is_last => *state = State::Open,
            State::Unread(_, known) if *known == last_edit => *known = identity.last_edit(),
            _ => {}
        }
        is_last
    }

    /// The pages that a reader of the record must add. If the disk has lost them, it gets them again.
    pub fn pages(&mut self, identity: &Identity) -> Vec<RowPage> {
        match self.state {
            State::Open if !self.file.verify() => {
                _ = identity.save_latest(None, None, |latest| self.save(latest));
            }
            State::Unread(..) => _ = self.take_in(identity),
            State::Open | State::Absent => {}
        }
        self.pages.clone()
    }

    /// Once a later row has been stored, the unread ones show as a gap.
    pub fn may_hide_last_edit(&mut self, identity: &Identity) -> bool {
        matches!(self.state, State::Unread(_, known) if known == identity.last_edit())
            && !self.take_in(identity)
    }

    pub fn backoff(&mut self) -> Option<&mut Backoff> {
        if let State::Unread(backoff, _) = &mut self.state { Some(backoff) } else { None }
    }

    /// It counts only once it is whole, and the identity says so.
    fn create(&mut self, data_dir: &DataDir, identity: &Identity) -> Result<(), Error> {
        let saved = self.save(&LatestMarks::default());
        let generation = saved.inspect_err(|_| data_dir.discard(Name::Marks))?;
        identity.record_mark_generation(Some(generation))?;
        self.state = State::Open;
        Ok(())
    }

    fn save(&mut self, latest: &LatestMarks) -> Result<u64, Error> {
        Ok(self.file.save(&encoding::encode(&(latest, &self.pages)))?)
    }
}

impl Store {
    /// [Records the mark](Store::record_sealed_mark) and [adds the page](Store::add_edits), as a rule
    /// with one sync. The page is never durable without the mark. Blocks.
    pub fn record_mark_and_edits(
        &self,
        seen: HighWaterMark,
        seal: Option<Seal>,
        page: Option<RowPage>,
    ) -> Result<(), Error> {
        let (shared, mut recent) = (&self.0.shared, self.0.recent_marks.lock());
        if let State::Open = recent.state {
            // The index is never locked under the identity's lock.
            let (row, stored_bytes) = (page.as_ref().map(|it| it.through), shared.stored_bytes());
            let save =
                |latest: &_| self.save_recent(&mut recent, stored_bytes, latest, page.as_ref());
            if shared.identity.save_latest(Some((seen, seal)), row, save).is_ok() {
                *shared.owner.lock() = shared.identity.owner();
                return Ok(());
            }
        }
        self.record_sealed_mark(seen, seal)?;
        page.map_or(Ok(()), |page| self.add_edits(page))?;
        if let State::Absent = recent.state {
            // The next mark has it tried again.
            recent.create(&shared.data_dir, &shared.identity).ok();
        }
        Ok(())
    }

    /// Reads the file again if it is unread and due, and gives it up once it has been for `free_after`.
    pub(crate) fn look_again_at_marks(&self, free_after: Option<Duration>) {
        let (shared, mut recent) = (&self.0.shared, self.0.recent_marks.lock());
        let Some(backoff) = recent.backoff().filter(|it| it.is_due()) else { return };
        let has_expired = free_after.is_some_and(|it| backoff.since.elapsed() >= it);
        backoff.put_off(Instant::now());
        if !recent.take_in(&shared.identity)
            && has_expired
            && shared.data_dir.answers()
            && self.pack_pages(&mut recent, shared.stored_bytes()).is_ok()
            && shared.identity.record_mark_generation(None).is_ok()
        {
            recent.state = State::Absent;
        }
    }

    fn pack_pages(&self, recent: &mut RecentMarks, stored_bytes: u64) -> Result<(), Error> {
        if !recent.pages.is_empty() {
            self.0.edits.add(&recent.pages, stored_bytes)?;
            recent.pages.clear();
        }
        Ok(())
    }

    fn save_recent(
        &self,
        recent: &mut RecentMarks,
        stored_bytes: u64,
        latest: &LatestMarks,
        page: Option<&RowPage>,
    ) -> Result<u64, Error> {
        let encode = |older: &[RowPage]| {
            encoding::encode(&(latest, Vec::from_iter(older.iter().chain(page))))
        };
        let mut value = encode(&recent.pages);
        if value.len() > MOST_BYTES {
            self.pack_pages(recent, stored_bytes)?;
            value = encode(&[]);
        }
        let generation = recent.file.save(&value)?;
        recent.pages.extend(page.cloned());
        Ok(generation)
    }
}
