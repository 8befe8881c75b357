//! Whose data directory this is, and the newest ledger that it has seen.
//!
//! If both its files make no sense, it is written again from the checkpoint. That may be the fault of
//! the reads, so the old ones are set aside, and what they have is taken in once they can be read.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    ClusterId, CommitNumber, Epoch, HighWaterMark, LastRebuild, Marks, Memo, Seal, Successors,
    edits::RowId, encoding,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    BLOCK, Error,
    checkpoint::Checkpoint,
    data_dir::{DataDir, Name},
    doubts::{Backoff, due},
    error::is_full,
    frame,
    marks::{self, LatestMarks},
    register::{self, Register},
    reserve::Reserve,
};

/// Of the whole data directory. Every version starts its identity with this number.
const VERSION: u32 = 3;

/// It differs only in having no `marks` file, which its programs would overlook.
const EARLIER_VERSION: u32 = 2;

/// A node that hears from a coordinator has a few.
const MOST_MARKS: usize = 128;

/// What so many can take. The files keep room for that, so that a full disk still stores them.
const MARKS_BYTES: usize = 32 + (9 + 9 + size_of::<Seal>()) * MOST_MARKS;

/// The files that are set aside have the numbers from this one on.
const FIRST_ASIDE: u8 = 2;

type SealedMark = (HighWaterMark, Option<Seal>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    node: String,
    salt: u64,
    high_water_mark: Option<HighWaterMark>,
    #[serde(default)]
    memo: Memo,
    #[serde(default)]
    marks: Marks,
    #[serde(default)]
    successors: Successors,
    #[serde(default)]
    roots_checked: CommitNumber,
    /// For when the high-water mark has been lost.
    #[serde(default)]
    cluster: Option<ClusterId>,
    #[serde(default)]
    earlier_mark: Option<HighWaterMark>,
    #[serde(default)]
    last_edit: RowId,
    /// This has all the marks that the `marks` file had at that generation. `None` if no such file counts.
    #[serde(default)]
    mark_generation: Option<u64>,
    #[serde(default)]
    last_rebuild: Option<LastRebuild>,
    #[serde(default)]
    fence: CommitNumber,
    #[serde(default)]
    has_promised: bool,
}

/// What a lost identity is written again from. Each checkpoint has a copy.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    node: String,
    pub salt: u64,
    pub cluster: Option<ClusterId>,
    /// The newest that is known. Any that the directory has had shows which ledger it has followed.
    #[serde(default)]
    pub mark: Option<HighWaterMark>,
}

pub struct Identity {
    node: String,
    /// As it was at the start.
    cluster: Option<ClusterId>,
    /// A checkpoint's, if the identity has ever been written again from one.
    earlier_mark: Option<HighWaterMark>,
    /// Drawn when the data directory is made. See [`crate::record::Position::seed`].
    pub salt: u64,
    register: Mutex<Register>,
    /// Apart from the register, so that looking at these never waits for a sync.
    high_water_mark: Mutex<Option<HighWaterMark>>,
    memo: Mutex<Memo>,
    /// The high-water mark's commit number, and the earlier ones that may be of another history.
    marks: Mutex<Marks>,
    /// Only until the memo says that their change has finished, since each mark rewrites them.
    successors: Mutex<Successors>,
    roots_checked: Mutex<CommitNumber>,
    last_rebuild: Mutex<Option<LastRebuild>>,
    /// The last term by which it was fenced.
    fence: Mutex<CommitNumber>,
    has_promised: AtomicBool,
    /// The newest row that the record of edits has been given.
    last_edit: Mutex<RowId>,
    mark_generation: Mutex<Option<u64>>,
    /// The `marks` file may have a mark that the identity files lack.
    is_behind: AtomicBool,
    /// How often `roots_checked` has been withdrawn in this run.
    pub roots_doubted: AtomicU64,
    /// When each file that is set aside is read again.
    pub aside: Mutex<BTreeMap<Name, Backoff>>,
}

/// Whether this data directory has a memo. It only reads, so its node may be running.
pub fn has_memo(data_dir: &std::path::Path) -> bool {
    let memo = |copy: u8| {
        let bytes = std::fs::read(data_dir.join(Name::Identity(copy).to_string())).ok()?;
        let (_generation, value) = frame::decode(0, &bytes)?.split_first_chunk::<8>()?;
        Some(Saved::decode(value).ok()?.memo)
    };
    // One copy is synced before the other is written.
    (0..2).all(|copy| memo(copy).is_some_and(|memo| memo.epoch > Epoch(0)))
}

impl Identity {
    pub fn open(data_dir: &Arc<DataDir>, expected: &str) -> Result<Identity, Error> {
        let open = || Register::open(data_dir.clone(), Name::Identity);
        let (mut opened, mut owner) = (open()?, None);
        if opened.1.is_none() {
            owner = find_owner(data_dir, expected)?;
            // It may be the disk that was at fault, until just now.
            opened = open()?;
        }
        let (mut register, found) = opened;
        let saved = match found {
            Some(bytes) => Saved::decode(&bytes)?,
            None if let Some(Owner { node, salt, cluster, mark }) = owner => {
                let (generation, latest) = marks::read_latest(data_dir, salt).unwrap_or_default();
                let LatestMarks { high_water_mark, marks, last_edit, .. } = latest;
                let mark =
                    mark.into_iter().chain(high_water_mark).max_by_key(|it| it.commit_number);
                let saved = Saved {
                    node,
                    salt,
                    cluster,
                    // The memo is gone, so a rebuild must not take it to have followed any change.
                    earlier_mark: mark.map(|it| HighWaterMark { epoch: Epoch(0), ..it }),
                    marks,
                    last_edit,
                    mark_generation: data_dir.list()?.contains(&Name::Marks).then_some(generation),
                    ..Saved::default()
                };
                if saved.node == expected {
                    saved.replace_unread(data_dir, &mut register)?;
                }
                saved
            }
            None => return Err(Error::NoIdentity),
        };
        if saved.node != expected {
            return Err(Error::OtherNode(saved.node));
        }
        saved.memo.version.check_known()?;
        let Saved {
            node,
            salt,
            high_water_mark,
            memo,
            mut marks,
            successors,
            roots_checked,
            cluster,
            earlier_mark,
            last_edit,
            mark_generation,
            last_rebuild,
            fence,
            has_promised,
        } = saved;
        marks.extend(high_water_mark.map(|it| it.commit_number));
        let aside = data_dir.list()?.into_iter();
        let aside = aside.filter(|name| matches!(name, Name::Identity(FIRST_ASIDE..)));
        let identity = Identity {
            node,
            cluster,
            earlier_mark,
            salt,
            register: Mutex::new(register),
            high_water_mark: Mutex::new(high_water_mark),
            memo: Mutex::new(memo),
            marks: Mutex::new(marks),
            successors: Mutex::new(successors),
            roots_checked: Mutex::new(roots_checked),
            last_rebuild: Mutex::new(last_rebuild),
            fence: Mutex::new(fence),
            has_promised: AtomicBool::new(has_promised),
            last_edit: Mutex::new(last_edit),
            mark_generation: Mutex::new(mark_generation),
            is_behind: AtomicBool::new(false),
            roots_doubted: AtomicU64::new(0),
            aside: Mutex::new(aside.map(|name| (name, Backoff::new())).collect()),
        };
        identity.look_again(data_dir, None);
        Ok(identity)
    }

    /// Reads those files that are set aside and due for that. Each goes once it has been taken in, or
    /// has made no sense for `free_after`.
    pub fn look_again(&self, data_dir: &DataDir, free_after: Option<Duration>) {
        let (names, began) = (due(&self.aside.lock()), Instant::now());
        let read = |name| Saved::decode(&register::read(data_dir, name).ok()??).ok();
        let files = Vec::from_iter(names.into_iter().map(|name| (name, read(name))));
        let noted = files.iter().filter_map(|(_, old)| Some(old.as_ref()?.roots_checked));
        let rebuilt = noted.fold(self.roots_checked(), Ord::max);
        for (name, old) in files {
            let age = self.aside.lock().get(&name).map(|it| it.since.elapsed());
            let is_done = match old {
                Some(old) => {
                    let mut register = self.register.lock();
                    !self.take_in(old, rebuilt) || {
                        tracing::warn!(
                            "an identity file that was set aside is sound, so its marks are back"
                        );
                        self.saved().save(&mut register).is_ok()
                    }
                }
                None => free_after.is_some() && age >= free_after && data_dir.answers(),
            };
            if is_done && data_dir.delete(name).is_ok() {
                self.aside.lock().remove(&name);
            }
            self.aside.lock().entry(name).and_modify(|it| it.put_off(began));
        }
    }

    /// What the `marks` file has. If the disk doesn't take it, that file still has it.
    pub fn take_in_latest(&self, generation: u64, latest: LatestMarks) {
        let mut register = self.register.lock();
        if Some(generation) > self.mark_generation() {
            let LatestMarks { high_water_mark, marks, last_edit, roots_checked } = latest;
            let salt = self.salt;
            let old = Saved {
                salt,
                high_water_mark,
                marks,
                last_edit,
                roots_checked,
                ..Saved::default()
            };
            self.take_in(old, self.roots_checked());
            *self.mark_generation.lock() = Some(generation);
            self.is_behind.store(self.saved().save(&mut register).is_err(), SeqCst);
        }
    }

    /// Keeps the newer of everything, and the marks of both, unless it no longer counts. The caller has
    /// locked the register, and saves it.
    fn take_in(&self, old: Saved, rebuilt: CommitNumber) -> bool {
        let mut saved = self.saved();
        let clusters = self.owner().cluster.zip(old.high_water_mark.map(|it| it.cluster));
        // A rebuild has read this disk since, and would be refused for a mark that it hadn't seen.
        let is_outdated = old.roots_checked < rebuilt
            && old.high_water_mark.is_some_and(|it| it.commit_number < rebuilt);
        if is_outdated || old.salt != self.salt || clusters.is_some_and(|(ours, its)| ours != its) {
            return false;
        }
        let mut old_marks = old.marks;
        if let Some(mut mark) = old.high_water_mark {
            old_marks.extend([mark.commit_number]);
            if let Some(ours) = self.owner().mark {
                mark.epoch = mark.epoch.max(ours.epoch);
                mark.commit_number = mark.commit_number.max(ours.commit_number);
            }
            saved.high_water_mark = Some(mark);
        }
        if old.memo.supersedes(&saved.memo) {
            saved.memo = old.memo;
        }
        let volumes = old.successors.volumes.max(saved.successors.volumes);
        if old.successors.epoch > saved.successors.epoch.max(saved.memo.finished) {
            saved.successors = old.successors;
        }
        saved.last_edit = saved.last_edit.max(old.last_edit);
        old_marks.iter().for_each(|it| self.marks.lock().insert(it, old_marks.seal_of(it)));
        *self.high_water_mark.lock() = saved.high_water_mark;
        *self.memo.lock() = saved.memo;
        *self.successors.lock() = Successors { volumes, ..saved.successors };
        *self.last_edit.lock() = saved.last_edit;
        *self.fence.lock() = saved.fence.max(old.fence);
        self.is_behind.store(true, SeqCst);
        true
    }

    pub fn owner(&self) -> Owner {
        let mark = self.high_water_mark().or(self.earlier_mark);
        let cluster = mark.map(|it| it.cluster).or(self.cluster);
        Owner { node: self.node.clone(), salt: self.salt, cluster, mark }
    }

    pub fn high_water_mark(&self) -> Option<HighWaterMark> {
        *self.high_water_mark.lock()
    }

    pub fn marks(&self) -> Marks {
        self.marks.lock().clone()
    }

    pub fn merge_marks(&self, one_history: &Marks) {
        self.marks.lock().merge(one_history);
    }

    pub fn record_high_water_mark(
        &self,
        seen: HighWaterMark,
        seal: Option<Seal>,
    ) -> Result<(), Error> {
        let mut register = self.register.lock();
        let raised = self.raised(seen, seal)?;
        if raised.is_none() && !self.is_behind.load(SeqCst) {
            return Ok(());
        }
        let LatestMarks { high_water_mark, marks, .. } = self.latest(raised);
        let saved = Saved { high_water_mark, marks, ..self.saved() };
        match saved.save(&mut register) {
            // It may have filled under a version that kept less room.
            Err(full) if full.kind() == io::ErrorKind::StorageFull => {
                register.save(&saved.encode())
            }
            outcome => outcome,
        }?;
        self.is_behind.store(false, SeqCst);
        self.adopt(raised);
        Ok(())
    }

    /// The same, and [`Identity::note_edit`], for a caller that saves to the `marks` file and gives its
    /// generation. A mark that is no news is saved only with a row.
    pub fn save_latest(
        &self,
        seen: Option<SealedMark>,
        row: Option<RowId>,
        save: impl FnOnce(&LatestMarks) -> Result<u64, Error>,
    ) -> Result<(), Error> {
        let _register = self.register.lock();
        let raised = seen.map_or(Ok(None), |(seen, seal)| self.raised(seen, seal))?;
        if seen.is_some() && raised.is_none() && row.is_none() {
            return Ok(());
        }
        let last_edit = self.last_edit().max(row.unwrap_or_default());
        let generation = save(&LatestMarks { last_edit, ..self.latest(raised) })?;
        *self.mark_generation.lock() = Some(generation);
        *self.last_edit.lock() = last_edit;
        self.is_behind.store(true, SeqCst);
        self.adopt(raised);
        Ok(())
    }

    /// What the high-water mark becomes, unless it stays.
    fn raised(
        &self,
        mut seen: HighWaterMark,
        seal: Option<Seal>,
    ) -> Result<Option<SealedMark>, Error> {
        let sealed = seen.commit_number;
        if let Some(ours) = self.owner().cluster.filter(|&ours| ours != seen.cluster) {
            return Err(Error::OtherCluster(ours));
        }
        if let Some(ours) = self.high_water_mark() {
            (seen.epoch, seen.commit_number) =
                (seen.epoch.max(ours.epoch), seen.commit_number.max(ours.commit_number));
            if seen == ours {
                return Ok(None);
            }
        }
        let raised = Some((seen, seal.filter(|_| sealed == seen.commit_number)));
        match self.latest(raised).marks.iter().len() > MOST_MARKS {
            true => Err(Error::TooManyMarks),
            false => Ok(raised),
        }
    }

    fn latest(&self, raised: Option<SealedMark>) -> LatestMarks {
        let mut marks = self.marks();
        raised.into_iter().for_each(|(mark, seal)| marks.insert(mark.commit_number, seal));
        let high_water_mark = raised.map(|it| it.0).or(self.high_water_mark());
        let (last_edit, roots_checked) = (self.last_edit(), self.roots_checked());
        LatestMarks { high_water_mark, marks, last_edit, roots_checked }
    }

    /// It is durable.
    fn adopt(&self, raised: Option<SealedMark>) {
        if let Some((mark, seal)) = raised {
            self.marks.lock().insert(mark.commit_number, seal);
            *self.high_water_mark.lock() = Some(mark);
        }
    }

    pub fn mark_generation(&self) -> Option<u64> {
        *self.mark_generation.lock()
    }

    pub fn record_mark_generation(&self, mark_generation: Option<u64>) -> io::Result<()> {
        let mut register = self.register.lock();
        Saved { mark_generation, ..self.saved() }.save(&mut register)?;
        *self.mark_generation.lock() = mark_generation;
        Ok(())
    }

    pub fn last_edit(&self) -> RowId {
        *self.last_edit.lock()
    }

    /// Only once the row is durable, or a power cut could leave every node naming one that none has. If
    /// the disk doesn't take this, the next mark has it.
    pub fn note_edit(&self, row: RowId) {
        let mut register = self.register.lock();
        if row > self.last_edit() {
            *self.last_edit.lock() = row;
            self.saved().save(&mut register).ok();
        }
    }

    pub fn save_again(&self) -> io::Result<()> {
        let mut register = self.register.lock();
        self.saved().save(&mut register)
    }

    pub fn leave_cluster(&self) -> Result<(), Error> {
        let mut register = self.register.lock();
        let (high_water_mark, marks, memo) = Default::default();
        let saved = Saved { high_water_mark, marks, memo, ..self.saved() };
        saved.save(&mut register)?;
        *self.high_water_mark.lock() = saved.high_water_mark;
        *self.marks.lock() = saved.marks;
        *self.memo.lock() = saved.memo;
        Ok(())
    }

    pub fn memo(&self) -> Memo {
        self.memo.lock().clone()
    }

    pub fn cluster_version(&self) -> protocol::ClusterVersion {
        self.memo.lock().version
    }

    pub fn record_memo(&self, memo: Memo) -> Result<(), Error> {
        let mut register = self.register.lock();
        let mut saved = Saved { memo, ..self.saved() };
        if saved.successors.epoch <= saved.memo.finished {
            saved.successors =
                Successors { volumes: saved.successors.volumes, ..Successors::default() };
        }
        saved.save(&mut register)?;
        *self.memo.lock() = saved.memo;
        *self.successors.lock() = saved.successors;
        Ok(())
    }

    pub fn successors(&self) -> Successors {
        self.successors.lock().clone()
    }

    pub fn epoch_of_successors(&self) -> Epoch {
        self.successors.lock().epoch
    }

    pub fn record_successors(&self, successors: &Successors) -> Result<(), Error> {
        let (mut register, old) = (self.register.lock(), self.successors());
        let volumes = old.volumes.max(successors.volumes);
        let mut save = |successors| {
            let saved = Saved { successors: Successors { volumes, ..successors }, ..self.saved() };
            saved.save(&mut register).map(|()| *self.successors.lock() = saved.successors)
        };
        let is_newest = successors.epoch > old.epoch.max(self.memo.lock().finished);
        let is_saved = is_newest && save(successors.clone()).is_ok();
        if !is_saved && volumes > old.volumes {
            save(old)?;
        }
        Ok(())
    }

    pub fn roots_checked(&self) -> CommitNumber {
        *self.roots_checked.lock()
    }

    pub fn last_rebuild(&self) -> Option<LastRebuild> {
        *self.last_rebuild.lock()
    }

    pub fn term(&self) -> CommitNumber {
        let of_memo = self.memo.lock().term;
        of_memo.max(*self.fence.lock())
    }

    pub fn has_promised(&self) -> bool {
        self.has_promised.load(SeqCst)
    }

    pub fn record_promising(&self) -> Result<(), Error> {
        let mut register = self.register.lock();
        Saved { has_promised: true, ..self.saved() }.save(&mut register)?;
        self.has_promised.store(true, SeqCst);
        Ok(())
    }

    pub fn record_fence(&self, fence: CommitNumber) -> Result<(), Error> {
        let mut register = self.register.lock();
        let saved = Saved { fence, ..self.saved() };
        // A full disk gives up some of the room for marks. The fence has replaced them all.
        saved.save(&mut register).or_else(|_| register.save(&saved.encode()))?;
        *self.fence.lock() = fence;
        Ok(())
    }

    /// The check was made `by` a rebuild, or else by the node itself.
    pub fn record_roots_checked(
        &self,
        roots_checked: CommitNumber,
        by: Option<LastRebuild>,
    ) -> Result<(), Error> {
        let mut register = self.register.lock();
        let last_rebuild = by.or(self.last_rebuild());
        Saved { roots_checked, last_rebuild, ..self.saved() }.save(&mut register)?;
        *self.last_rebuild.lock() = last_rebuild;
        *self.roots_checked.lock() = roots_checked;
        Ok(())
    }

    /// A sliver comes back that no check of the roots has seen, or that one has removed. If the disk
    /// doesn't take this, the next mark has it.
    pub fn doubt_roots(&self) {
        let mut register = self.register.lock();
        self.roots_doubted.fetch_add(1, SeqCst);
        if std::mem::take(&mut *self.roots_checked.lock()) != CommitNumber(0) {
            self.saved().save(&mut register).ok();
        }
    }

    fn saved(&self) -> Saved {
        let (high_water_mark, memo) = (self.high_water_mark(), self.memo());
        Saved {
            node: self.node.clone(),
            salt: self.salt,
            high_water_mark,
            memo,
            marks: self.marks(),
            cluster: self.cluster,
            earlier_mark: self.earlier_mark,
            successors: self.successors(),
            roots_checked: self.roots_checked(),
            last_edit: self.last_edit(),
            mark_generation: self.mark_generation(),
            last_rebuild: self.last_rebuild(),
            fence: *self.fence.lock(),
            has_promised: self.has_promised(),
        }
    }
}

/// Of a directory that is new, or whose identity has rotted. The node then has no high-water mark,
/// so it joins as one whose disk has gone back. If the files are missing, somebody has been at it.
fn find_owner(data_dir: &Arc<DataDir>, node: &str) -> io::Result<Option<Owner>> {
    let names = data_dir.list()?;
    let is_identity = |name: &Name| matches!(name, Name::Identity(_));
    if names.iter().all(is_identity) {
        return Ok(Some(Owner {
            node: node.into(),
            salt: rand::random(),
            cluster: None,
            mark: None,
        }));
    }
    if !names.iter().any(is_identity) {
        return Ok(None);
    }
    tracing::warn!("both identity files are damaged, so the checkpoint is asked whose this is");
    Ok(Checkpoint::open(data_dir.clone())?.1.and_then(|newest| newest.owner))
}

impl Saved {
    /// Saves it in new files. Rather than write over the old ones, it fails.
    fn replace_unread(&self, data_dir: &DataDir, register: &mut Register) -> Result<(), Error> {
        let names = BTreeSet::from_iter(data_dir.list()?);
        let is_new = names.iter().all(|name| matches!(name, Name::Identity(_)));
        let mut unused =
            (FIRST_ASIDE..=u8::MAX).map(Name::Identity).filter(|it| !names.contains(it));
        for name in (0..FIRST_ASIDE).map(Name::Identity).filter(|_| !is_new) {
            if data_dir.open(name)?.map(|file| file.size()).transpose()? > Some(0) {
                data_dir.rename(name, unused.next().ok_or(Error::NoIdentity)?)?;
            }
        }
        loop {
            match self.save(register) {
                Err(full) if is_full(&full) && Reserve::default().spend(data_dir, BLOCK)? => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    fn save(&self, register: &mut Register) -> io::Result<()> {
        let room = MARKS_BYTES.saturating_sub(encoding::encode(&self.marks).len());
        register.save_with_room(&self.encode(), room)
    }

    fn encode(&self) -> Vec<u8> {
        encoding::encode(&(VERSION, self))
    }

    fn decode(bytes: &[u8]) -> Result<Saved, Error> {
        let saved = match encoding::decode(bytes).map_err(|_| Error::NoIdentity)? {
            VERSION | EARLIER_VERSION => {
                encoding::decode::<(u32, Saved)>(bytes).map(|(_, saved)| saved)
            }
            1 => return Err(Error::FromFirstRelease),
            other => return Err(Error::UnknownVersion(other)),
        };
        saved.map_err(|_| Error::NoIdentity)
    }
}
