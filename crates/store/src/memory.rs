//! A disk in memory that behaves as badly as a real one is allowed to.
//!
//! A power cut keeps or loses each unsynced sector, hole, size and name by itself. A failed fsync
//! behaves as on Linux: the cache goes on showing the new bytes, and the next fsync ignores them.
//! A block that has never reached the disk shows as a hole only once the cache has dropped it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    ops::Range,
    sync::Arc,
};

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt, SeedableRng, rngs::SmallRng};
use rustix::io::Errno;

use crate::{Advice, BLOCK, Cache, Disk, DiskKind, File, Limits};

const SECTOR: usize = 512;

type Block = [u8; BLOCK as usize];

#[derive(Clone, Default)]
struct Image {
    blocks: BTreeMap<u64, Arc<Block>>,
    size: u64,
}

impl Image {
    fn block_mut(&mut self, number: u64) -> &mut Block {
        Arc::make_mut(self.blocks.entry(number).or_insert_with(|| Arc::new([0; _])))
    }
}

#[derive(Clone, Default)]
struct Inode {
    cache: Image,
    platter: Image,
    dirty: BTreeSet<u64>,
    unsynced_holes: Vec<Range<u64>>,
    /// The blocks for which the cache has the zeros that a lying disk gave it.
    misread: BTreeSet<u64>,
}

/// Reads that go wrong, though no stored byte has changed. No probe shows it, since the identity
/// files are spared, as they are when a file system answers for them from its cache.
#[derive(Clone, Copy, Debug)]
pub struct Lie {
    /// With an I/O error. Otherwise it gives zeros, and the cache keeps them.
    pub fails: bool,
    /// The share of the blocks that it strikes: always the same ones.
    pub share: f64,
    pub seed: u64,
}

impl Lie {
    fn strikes(&self, inode: usize, block: u64) -> bool {
        SmallRng::seed_from_u64(self.seed ^ (inode as u64) << 40 ^ block << 16)
            .random_bool(self.share)
    }
}

impl Inode {
    /// Moves what is unsynced to the platter: each part of it with this `chance`.
    fn write_back(&mut self, chance: f64, rng: &mut SmallRng) {
        for hole in mem::take(&mut self.unsynced_holes) {
            if rng.random_bool(chance) {
                self.platter.blocks.retain(|number, _| !hole.contains(number));
            }
        }
        for number in mem::take(&mut self.dirty) {
            let sectors = self.cache.blocks[&number].chunks(SECTOR).enumerate();
            for (i, sector) in sectors.filter(|_| rng.random_bool(chance)) {
                self.platter.block_mut(number)[i * SECTOR..][..SECTOR].copy_from_slice(sector);
            }
        }
        if rng.random_bool(chance) {
            self.platter.size = self.cache.size;
        }
    }

    fn free(&mut self, blocks: Range<u64>) {
        self.cache.blocks.retain(|number, _| !blocks.contains(number));
        self.dirty.retain(|number| !blocks.contains(number));
        self.unsynced_holes.push(blocks);
    }
}

#[derive(Clone)]
pub struct State {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    rng: SmallRng,
    /// Counts everything that changes the disk.
    pub steps: u64,
    /// Counts the reads that went around the cache.
    pub direct_reads: usize,
    /// And the bytes that they asked for.
    pub direct_bytes: usize,
    /// If it is given, it gets each file and range that is read, or read ahead, through the cache.
    pub cached_reads: Option<Vec<(String, Range<u64>)>>,
    pub written_bytes: u64,
    /// Of files.
    pub syncs: u64,
    /// Writes fail to the files whose names start so.
    pub unwritable: Option<&'static str>,
    /// From this step on so many fail, and the ones after them work.
    pub fail_at: Option<u64>,
    pub failures: u64,
    /// The process is dead from this step on.
    pub halt_at: Option<u64>,
    /// How many blocks fit.
    pub room: usize,
    /// This block of this file can't be read, nor written in part, until all of it is written.
    pub bad_block: Option<(String, u64)>,
    /// So many blocks after it are bad too.
    pub more_bad_blocks: u64,
    /// How many reads have met one.
    pub bad_reads: u64,
    /// Every step fails.
    pub fails_writes: bool,
    /// Every read fails with this error.
    pub fails_reads: Option<Errno>,
    /// Every read gives zeros.
    pub reads_zeros: bool,
    pub lie: Option<Lie>,
    /// What a lie gives in the place of zeros.
    pub garbage: u8,
    /// How many blocks we may take, though more seem free.
    pub quota: usize,
    /// How many files there may be.
    pub inodes_allowed: usize,
    /// Files can't be deleted.
    pub fails_deletes: bool,
    /// No read can be served without waiting for the disk.
    pub is_cold: bool,
    pub fingerprint: u64,
    /// For the next store that opens it.
    pub limits: Limits,
}

impl State {
    pub fn is_halted(&self) -> bool {
        self.halt_at.is_some_and(|at| self.steps > at)
    }

    pub fn blocks_used(&self) -> usize {
        self.names.values().map(|&inode| self.inodes[inode].cache.blocks.len()).sum()
    }

    /// Each file's name and the ranges of it that aren't holes.
    pub fn extents(&self) -> Vec<(String, Range<u64>)> {
        let extents = self.names.iter().flat_map(|(name, &inode)| {
            let Image { blocks, size } = &self.inodes[inode].cache;
            blocks.keys().map(move |n| (name.clone(), n * BLOCK..((n + 1) * BLOCK).min(*size)))
        });
        extents.collect()
    }

    pub fn rot(&mut self, name: &str, offset: u64, mask: u8) {
        let Inode { cache, platter, .. } = &mut self.inodes[self.names[name]];
        for image in [cache, platter] {
            image.block_mut(offset / BLOCK)[(offset % BLOCK) as usize] ^= mask;
        }
    }

    /// As if the sync of this block had failed: only the cache has it.
    pub fn unwrite(&mut self, name: &str, block: u64) {
        self.inodes[self.names[name]].platter.blocks.remove(&block);
    }

    pub fn sizes(&self) -> Vec<(String, u64)> {
        self.names.iter().map(|(name, &at)| (name.clone(), self.inodes[at].cache.size)).collect()
    }

    /// Whether any identity file would pass its checksum after a sync.
    pub fn has_a_sound_identity(&self) -> bool {
        self.names.iter().filter(|(name, _)| name.starts_with("identity")).any(|(_, &at)| {
            let Inode { cache, platter, dirty, .. } = &self.inodes[at];
            let block = |number| {
                let image = if dirty.contains(&number) { cache } else { platter };
                image.blocks.get(&number).map_or([0; _], |block| **block)
            };
            let bytes = (0..cache.size.div_ceil(BLOCK)).flat_map(block).take(cache.size as usize);
            crate::frame::decode(0, &Vec::from_iter(bytes)).is_some()
        })
    }

    /// Like rot, this and the next two happen behind the store's back, and are durable.
    pub fn lose_file(&mut self, name: &str) {
        self.names.remove(name);
        self.durable_names.remove(name);
    }

    pub fn cut_file(&mut self, name: &str, size: u64) {
        self.zero(name, size..u64::MAX);
        let Inode { cache, platter, dirty, .. } = &mut self.inodes[self.names[name]];
        dirty.split_off(&size.div_ceil(BLOCK));
        for image in [cache, platter] {
            image.blocks.split_off(&size.div_ceil(BLOCK));
            image.size = image.size.min(size);
        }
    }

    /// Holes stay holes.
    pub fn zero(&mut self, name: &str, range: Range<u64>) {
        let Inode { cache, platter, .. } = &mut self.inodes[self.names[name]];
        for (number, block) in cache.blocks.iter_mut().chain(&mut platter.blocks) {
            let within = |offset: u64| offset.saturating_sub(number * BLOCK).min(BLOCK) as usize;
            Arc::make_mut(block)[within(range.start)..within(range.end)].fill(0);
        }
    }

    pub fn cut_power(&mut self) {
        for inode in &mut self.inodes {
            let chance = [0.0, 0.5, 0.95, 1.0][self.rng.random_range(0..4)];
            inode.write_back(chance, &mut self.rng);
            let blocks = inode.platter.size.div_ceil(BLOCK);
            inode.platter.blocks.split_off(&blocks);
            inode.cache = inode.platter.clone();
            inode.misread.clear();
        }
        let all: BTreeSet<_> =
            self.names.keys().chain(self.durable_names.keys()).cloned().collect();
        for name in all.into_iter().filter(|_| self.rng.random()) {
            match self.names.get(&name) {
                Some(&inode) => self.durable_names.insert(name, inode),
                None => self.durable_names.remove(&name),
            };
        }
        self.names = self.durable_names.clone();
    }

    fn is_bad(&self, name: &str, block: u64) -> bool {
        let is_in_run = |first| (first..=first + self.more_bad_blocks).contains(&block);
        self.bad_block.as_ref().is_some_and(|bad| bad.0 == name && is_in_run(bad.1))
    }

    fn step(&mut self) -> io::Result<()> {
        self.steps += 1;
        let fails =
            self.fail_at.is_some_and(|at| (at..at + self.failures).contains(&(self.steps - 1)));
        if self.is_halted() || self.fails_writes || fails {
            return Err(io::Error::other("a planned fault"));
        }
        Ok(())
    }

    fn take_block(&mut self, inode: usize, number: u64) -> io::Result<&mut Block> {
        let is_new = !self.inodes[inode].cache.blocks.contains_key(&number);
        let most = self.room.min(self.quota);
        if is_new && most != usize::MAX && self.blocks_used() >= most {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inodes[inode].dirty.insert(number);
        self.inodes[inode].misread.remove(&number);
        Ok(self.inodes[inode].cache.block_mut(number))
    }
}

#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

impl MemoryDisk {
    pub fn new(seed: u64) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(State {
            inodes: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(seed),
            steps: 0,
            direct_reads: 0,
            direct_bytes: 0,
            cached_reads: None,
            written_bytes: 0,
            syncs: 0,
            unwritable: None,
            fail_at: None,
            failures: 1,
            halt_at: None,
            room: usize::MAX,
            bad_block: None,
            more_bad_blocks: 0,
            bad_reads: 0,
            fails_writes: false,
            fails_reads: None,
            reads_zeros: false,
            lie: None,
            garbage: 0,
            quota: usize::MAX,
            inodes_allowed: usize::MAX,
            fails_deletes: false,
            is_cold: false,
            fingerprint: 0,
            limits: Limits::FLASH,
        })))
    }

    /// Of either kind, and mostly with limits that a few slivers reach.
    pub fn drawn(seed: u64) -> MemoryDisk {
        let (disk, kind) =
            (MemoryDisk::new(seed), [DiskKind::Flash, DiskKind::Hdd][seed as usize % 2]);
        let real = Limits::of(kind);
        let tiny = Limits { commit_interval: real.commit_interval, ..Limits::tiny(kind) };
        disk.state().limits = if seed % 8 < 2 { real } else { tiny };
        disk
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn copy(&self) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(self.state().clone())))
    }
}

impl Disk for MemoryDisk {
    fn lock(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn open(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut state = self.state();
        if create && !state.names.contains_key(name) {
            state.step()?;
            if state.names.len() >= state.inodes_allowed {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let inode = state.inodes.len();
            state.inodes.push(Inode::default());
            state.names.insert(name.into(), inode);
        }
        let inode = *state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), name: name.into(), inode }))
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        if state.fails_deletes {
            return Err(Errno::ACCESS.into());
        }
        state.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        let inode = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), inode);
        Ok(())
    }

    fn fingerprint(&self) -> u64 {
        self.state().fingerprint
    }

    fn limits(&self) -> Limits {
        self.state().limits
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.durable_names = state.names.clone();
        Ok(())
    }

    fn capacity(&self) -> io::Result<u64> {
        Ok((self.state().room as u64).saturating_mul(BLOCK))
    }

    fn available(&self) -> io::Result<u64> {
        let state = self.state();
        Ok((state.room.saturating_sub(state.blocks_used()) as u64).saturating_mul(BLOCK))
    }

    fn allocated(&self, name: &str) -> io::Result<u64> {
        let state = self.state();
        let inode = *state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(state.inodes[inode].cache.blocks.len() as u64 * BLOCK)
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    inode: usize,
}

/// Cuts a range of bytes into block numbers and ranges within them.
fn by_block(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    (range.start / BLOCK..range.end.div_ceil(BLOCK)).map(move |number| {
        let within = |offset: u64| offset.saturating_sub(number * BLOCK).min(BLOCK) as usize;
        (number, within(range.start)..within(range.end))
    })
}

impl File for MemoryFile {
    fn has_name(&self) -> io::Result<bool> {
        let names = &self.disk.state().names;
        Ok(names.get(&self.name).into_iter().chain(names.values()).any(|&it| it == self.inode))
    }

    fn is_in_place(&self) -> io::Result<bool> {
        Ok(self.disk.state().names.get(&self.name) == Some(&self.inode))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.state().inodes[self.inode].cache.size)
    }

    fn read(&self, offset: u64, len: usize, cache: Cache) -> io::Result<bytes::Bytes> {
        let mut state = self.disk.state();
        if let Some(error) = state.fails_reads {
            return Err(error.into());
        }
        if state.is_cold && cache == Cache::Only {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if cache == Cache::Bypass {
            state.direct_reads += 1;
            state.direct_bytes += len;
        } else if let Some(reads) = &mut state.cached_reads {
            reads.push((self.name.clone(), offset..offset + len as u64));
        }
        let size = state.inodes[self.inode].cache.size;
        if state.reads_zeros {
            return Ok(vec![0; len.min(size.saturating_sub(offset) as usize)].into());
        }
        let (lie, garbage) =
            (state.lie.filter(|_| !self.name.starts_with("identity")), state.garbage);
        let mut bytes = Vec::new();
        for (number, range) in by_block(offset..(offset + len as u64).min(size).max(offset)) {
            if state.is_bad(&self.name, number) {
                state.bad_reads += 1;
                // Linux has its own error for this, which only the page cache turns into `EIO`.
                return Err(if cache == Cache::Bypass { Errno::NODATA } else { Errno::IO }.into());
            }
            let inode = &mut state.inodes[self.inode];
            let is_clean =
                inode.cache.blocks.contains_key(&number) && !inode.dirty.contains(&number);
            let lie = lie.filter(|it| is_clean && it.strikes(self.inode, number));
            if lie.is_some_and(|it| it.fails) {
                return Err(Errno::IO.into());
            }
            if cache == Cache::Bypass {
                inode.misread.remove(&number);
            } else if lie.is_some() {
                inode.misread.insert(number);
            }
            if lie.is_some() || inode.misread.contains(&number) {
                bytes.resize(bytes.len() + range.len(), garbage);
                continue;
            }
            let image =
                if cache == Cache::Bypass && is_clean { &inode.platter } else { &inode.cache };
            bytes.extend(&image.blocks.get(&number).map_or(&[0; _], |block| &**block)[range]);
        }
        Ok(bytes.into())
    }

    fn advise(&self, range: Range<u64>, advice: Advice) {
        let state = &mut *self.disk.state();
        match (advice, &mut state.cached_reads) {
            (Advice::WillRead, Some(reads)) => reads.push((self.name.clone(), range)),
            // A file may be in one large page, which goes whole or not at all.
            (Advice::WontRead, _) if range.start == 0 => {
                let Inode { cache, platter, dirty, .. } = &mut state.inodes[self.inode];
                if range.end >= cache.size {
                    cache
                        .blocks
                        .retain(|it, _| dirty.contains(it) || platter.blocks.contains_key(it));
                }
            }
            _ => {}
        }
    }

    fn write(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let mut state = self.disk.state();
        if state.unwritable.is_some_and(|start| self.name.starts_with(start)) {
            return Err(Errno::IO.into());
        }
        let outcome = state.step();
        let bytes = parts.concat();
        state.written_bytes += bytes.len() as u64;
        let mut left = &bytes[..];
        if outcome.is_err() {
            // Only the write that was interrupted gets part of the way.
            let is_long_dead = state.halt_at.is_some_and(|at| state.steps > at + 1);
            let written = state.rng.next_u64() as usize % (bytes.len() + 1);
            left = &left[..if is_long_dead { 0 } else { written }];
        }
        if left.is_empty() {
            return outcome;
        }
        for (number, range) in by_block(offset..offset + left.len() as u64) {
            let end = number * BLOCK + range.end as u64;
            let part = left.split_off(..range.len()).unwrap();
            if state.is_bad(&self.name, number) {
                if part.len() < BLOCK as usize {
                    return Err(Errno::IO.into());
                }
                state.bad_block = None;
            }
            state.take_block(self.inode, number)?[range].copy_from_slice(part);
            let size = &mut state.inodes[self.inode].cache.size;
            *size = end.max(*size);
        }
        outcome
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.disk.state();
        let outcome = state.step();
        state.syncs += 1;
        if !state.is_halted() {
            let inode = &mut state.inodes[self.inode];
            // It is data that a failed sync drops. The file system's own changes stay pending.
            let holes =
                if outcome.is_err() { mem::take(&mut inode.unsynced_holes) } else { vec![] };
            let chance =
                if outcome.is_ok() { 1.0 } else { [0.0, 0.5, 1.0][state.rng.random_range(0..3)] };
            inode.write_back(chance, &mut state.rng);
            inode.unsynced_holes = holes;
        }
        outcome
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        let inode = &mut state.inodes[self.inode];
        inode.free(size.div_ceil(BLOCK)..u64::MAX);
        inode.cache.size = size;
        // What was cut off reads as zeros if the file grows again.
        let (last, kept) = (size / BLOCK, (size % BLOCK) as usize);
        if inode.cache.blocks.contains_key(&last) {
            state.take_block(self.inode, last)?[kept..].fill(0);
        }
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.step()?;
        state.inodes[self.inode].cache.size = size;
        (0..size / BLOCK).try_for_each(|number| state.take_block(self.inode, number).map(drop))
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        assert!(range.start.is_multiple_of(BLOCK) && range.end.is_multiple_of(BLOCK));
        let mut state = self.disk.state();
        state.step()?;
        state.inodes[self.inode].free(range.start / BLOCK..range.end / BLOCK);
        Ok(())
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        let state = self.disk.state();
        let Image { blocks, size } = &state.inodes[self.inode].cache;
        let next = blocks.range(offset / BLOCK..).next().map(|(n, _)| offset.max(n * BLOCK));
        Ok(next.filter(|next| next < size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Store;

    #[test]
    fn one_identity_file_is_a_sound_identity_until_it_is_torn() {
        let disk = MemoryDisk::new(0);
        drop(Store::open(disk.clone(), "node").unwrap());
        disk.state().lose_file("identity-0");
        assert!(disk.state().has_a_sound_identity());
        disk.state().zero("identity-1", 12..u64::MAX);
        assert!(!disk.state().has_a_sound_identity());
    }
}
