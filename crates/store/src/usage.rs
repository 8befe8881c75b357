//! What the store takes of its file system, for a node's `fill`.

use std::{io, ops::Add, sync::atomic::Ordering::Relaxed};

use crate::{Store, compact, data_dir::Name};

/// Of slivers. A stripe counts once in each slice, though it may have two slivers there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Amount {
    pub bytes: u64,
    pub stripes: u64,
}

impl Amount {
    pub fn saturating_sub(self, other: Amount) -> Amount {
        let bytes = self.bytes.saturating_sub(other.bytes);
        Amount { bytes, stripes: self.stripes.saturating_sub(other.stripes) }
    }
}

impl Add for Amount {
    type Output = Amount;

    fn add(self, other: Amount) -> Amount {
        let bytes = self.bytes.saturating_add(other.bytes);
        Amount { bytes, stripes: self.stripes.saturating_add(other.stripes) }
    }
}

/// What is quick to measure.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub stored: u64,
    pub set_aside: u64,
    /// How much more the store may use, with the garbage that it gives up when it must.
    pub available: u64,
    /// The garbage of a disk that is short of space. It is being freed, and is not yet available.
    pub freeing: u64,
    /// [`Store::removed`], at that time.
    pub removed: Amount,
}

/// What the store takes beyond its slivers' bytes. With small slivers that is most of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overhead {
    /// The index, the checkpoints and a hard disk's log, which no removal shrinks.
    fixed: u64,
    /// Headers, entries, and the rest of each record's last block.
    of_stripes: u64,
    stripes: u64,
    removed: Amount,
}

impl Overhead {
    /// Without the share of what has been removed since it was measured.
    pub fn at(self, usage: Usage) -> u64 {
        self.fixed + self.of_stripes - self.share(usage.removed.saturating_sub(self.removed))
    }

    /// Each stripe has about as much of it, whatever its size.
    pub fn share(self, of: Amount) -> u64 {
        let part = u128::from(self.of_stripes) * u128::from(of.stripes.min(self.stripes));
        (part / u128::from(self.stripes.max(1))) as u64
    }
}

impl Store {
    /// A total that only rises. With it, figures from different times can be made to agree.
    pub fn removed(&self) -> Amount {
        self.index().removed()
    }

    /// Blocks, for as long as the disk hangs.
    pub fn usage(&self) -> io::Result<Usage> {
        let shared = &self.0.shared;
        let space @ compact::Space { stored, available, removed, .. } = compact::Space::of(shared)?;
        let rewritten = shared.rewritten_bytes.load(Relaxed);
        let (available, freeing) = match space.is_short(&shared.limits) {
            true => (available, compact::freeable_bytes(shared).saturating_add(rewritten)),
            false => (available.saturating_add(space.garbage).saturating_add(rewritten), 0),
        };
        Ok(Usage { stored, set_aside: self.set_aside_bytes(), available, freeing, removed })
    }

    pub fn file_count(&self) -> usize {
        self.index().files().count()
    }

    /// Blocks, to ask about every file.
    pub fn overhead(&self) -> io::Result<Overhead> {
        let shared = &self.0.shared;
        let allocated = |name: Name| match shared.data_dir.disk.allocated(&name.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            bytes => bytes,
        };
        let is_fixed = |name: &Name| match name {
            Name::Segment(segment) => !segment.is_kept,
            name => matches!(name, Name::Index(_) | Name::Checkpoint(_)),
        };
        let fixed = shared.data_dir.list()?.into_iter().filter(is_fixed);
        let fixed = fixed.map(allocated).sum::<io::Result<u64>>()?;

        let counted = || {
            let index = self.index();
            index.stored_bytes() + index.garbage_bytes()
        };
        let (before, index) = (counted(), self.index());
        let (stripes, removed) = (index.stripes(), index.removed());
        let mut names = Vec::from_iter(index.files().map(|it| it.name()));
        drop(index);
        names.extend(shared.segments.kept().into_keys().map(Name::Segment));
        let taken = names.into_iter().map(allocated).sum::<io::Result<u64>>()?;
        let counted = before.max(counted());
        // Some of a hard disk's slivers are still in its log.
        let fixed = fixed.saturating_sub(counted.saturating_sub(taken));
        let of_stripes = taken.saturating_sub(counted);
        Ok(Overhead { fixed, of_stripes, stripes, removed })
    }
}
