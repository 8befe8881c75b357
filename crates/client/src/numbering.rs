//! Giving stripes their numbers: an extent of a leased block for each upload, and its next place
//! for each stripe. No number is given twice, whatever becomes of its stripe.
//!
//! Each extent costs every hard disk a seek in a change. So there a [folder's](Folder) uploads continue
//! one extent, and one that proves large has it to itself until it ends. They share nothing else:
//! stripes are certified, dropped and recorded one by one. `journal/shared-extents.md` has the figures.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use protocol::{Code, Extent, Lease, MultipartId, Stripe, StripeId, Volume};
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::folder::Folder;

/// The next lease is asked for when this few extents are left, so that no upload waits for it.
const RUNNING_OUT: u32 = 128;

/// A shared extent has at most this much data for each shard, which a disk reads in less than a seek's
/// time. More would gain little, and all of it goes to one file, which a small disk must have room to heal.
const SHARED_BYTES_A_SHARD: usize = 1 << 20;

/// A blob is small if a shared extent has room for so many of it: 92 MB with 1,000 shards.
const SMALL_BLOBS: usize = 8;

/// Whose stripes go into one extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Writer {
    /// An upload in one request, by its serial number.
    Request(u64),
    /// All the requests of an upload in parts.
    Multipart(MultipartId),
    /// The uploads there that are small so far.
    Folder(Folder),
}

/// What decides the extent of an upload's next stripe.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub writer: Writer,
    /// Without one it shares nothing.
    pub folder: Option<Folder>,
    /// The least that its blob can have.
    pub blob_len: u64,
}

impl From<Writer> for Source {
    fn from(writer: Writer) -> Source {
        Source { writer, folder: None, blob_len: 0 }
    }
}

/// A stripe's number. The gateway doesn't close its extent while this lives.
pub struct Ticket {
    pub id: StripeId,
    _in_use: Arc<()>,
}

#[derive(Default)]
pub struct Numbering {
    leases: BTreeMap<Lease, Block>,
    open: BTreeMap<Writer, OpenExtent>,
    volume_bytes: Vec<u64>,
    /// From an extent's beginning. Going by its last stripe, a trickle would keep it open for hours, and
    /// hold back the garbage of all its lease's later extents.
    pub shared_for: Duration,
}

/// What has become of a lease's extents, which are counted from its first.
#[derive(Default)]
struct Block {
    opened: u32,
    /// In order, from the first that is open or has a ticket.
    in_use: VecDeque<Weak<()>>,
}

struct OpenExtent {
    lease: Lease,
    extent: Extent,
    places: usize,
    bytes: usize,
    folder: Option<Folder>,
    began: Instant,
    last_active: Instant,
    in_use: Arc<()>,
}

impl Numbering {
    /// Numbers a stripe with so much data in one of these volumes, unless that takes a new extent and
    /// there is none.
    pub fn take(
        &mut self,
        Source { writer: own, folder, blob_len }: Source,
        len: usize,
        code: Code,
        volumes: &[Volume],
        now: Instant,
    ) -> Option<Ticket> {
        let folder = folder.filter(|_| !self.shared_for.is_zero());
        let full = Extent::FULL_STRIPES * Stripe::capacity(code);
        let shared = full.min(SHARED_BYTES_A_SHARD * code.shards());
        let is_small = blob_len <= (shared / SMALL_BLOBS) as u64 && !self.open.contains_key(&own);
        let (writer, most_bytes) = match folder {
            Some(folder) if is_small => (Writer::Folder(folder), shared),
            _ => (own, full),
        };
        let fits = |open: &OpenExtent| {
            open.places < Extent::PLACES
                && open.bytes + len <= most_bytes
                && self.leases.contains_key(&open.lease)
                && volumes.contains(&open.lease.volume)
        };
        let mut candidates = [own].into_iter().chain(folder.map(Writer::Folder));
        let continued = candidates.find_map(|it| self.open.remove(&it).filter(fits));
        let mut open = continued.or_else(|| self.open_extent(folder, volumes, now))?;
        let (volume, number) = (open.lease.volume, open.extent.stripe(open.places as u8));
        let ticket = Ticket { id: StripeId { volume, number }, _in_use: open.in_use.clone() };
        (open.places, open.bytes, open.last_active) = (open.places + 1, open.bytes + len, now);
        self.open.insert(writer, open);
        if let Some(stored) = self.volume_bytes.get_mut(volume.index()) {
            *stored += code.layout(len.max(1)).stored_len() as u64;
        }
        Some(ticket)
    }

    /// Takes the emptier of two volumes drawn at random. That evens them out, and a new volume
    /// draws no more than twice its share of the traffic.
    fn open_extent(
        &mut self,
        folder: Option<Folder>,
        volumes: &[Volume],
        now: Instant,
    ) -> Option<OpenExtent> {
        let usable = self.leases.iter().filter(|(_, block)| block.left() > 0);
        let mut usable: Vec<Lease> = usable.map(|(&lease, _)| lease).collect();
        usable.dedup_by_key(|lease| lease.volume);
        usable.retain(|lease| volumes.contains(&lease.volume));
        let drawn = usable.sample(&mut rand::rng(), 2);
        let lease = *drawn.min_by_key(|lease| self.volume_bytes.get(lease.volume.index()))?;
        let (block, in_use) = (self.leases.get_mut(&lease)?, Arc::new(()));
        let extent = lease.extent(block.opened);
        block.opened += 1;
        block.in_use.push_back(Arc::downgrade(&in_use));
        Some(OpenExtent {
            lease,
            extent,
            places: 0,
            bytes: 0,
            folder,
            began: now,
            last_active: now,
            in_use,
        })
    }

    /// The rest of its extent goes to its folder, unless that has one.
    pub fn end(&mut self, writer: Writer, now: Instant) {
        if let Some(open @ OpenExtent { folder: Some(folder), .. }) = self.open.remove(&writer)
            && now - open.began < self.shared_for
        {
            self.open.entry(Writer::Folder(folder)).or_insert(open);
        }
    }

    /// Ends the extents of writers that have had no request for so long, and the folders' old ones.
    pub fn end_idle(&mut self, active: &BTreeSet<Writer>, idle: Duration, now: Instant) {
        self.open.retain(|writer, open| {
            if active.contains(writer) {
                open.last_active = now;
            }
            match writer {
                Writer::Folder(_) => now - open.began < self.shared_for,
                _ => now - open.last_active < idle,
            }
        });
    }

    pub fn has_extents(&self) -> bool {
        self.leases.values().any(|block| block.left() > 0)
    }

    /// Whether the volume should have another lease.
    pub fn runs_short(&self, volume: Volume) -> bool {
        let blocks = self.leases.range(Lease { volume, block: 0 }..=Lease { volume, block: !0 });
        blocks.into_iter().all(|(_, block)| block.left() <= RUNNING_OUT)
    }

    /// The leases to keep, each with how many of its first extents the ledger may close.
    pub fn leases_in_use(&mut self) -> Vec<(Lease, u32)> {
        self.leases.retain(|_, block| block.finished() < Lease::EXTENTS);
        self.leases.iter_mut().map(|(&lease, block)| (lease, block.finished())).collect()
    }

    /// Takes the ledger's answer to a renewal, which had listed `kept`. One of those that has been
    /// given up since is not taken for new.
    pub fn adopt(&mut self, kept: &[(Lease, u32)], open: BTreeSet<Lease>, volume_bytes: Vec<u64>) {
        self.leases.retain(|lease, _| open.contains(lease));
        let kept: BTreeSet<Lease> = kept.iter().map(|&(lease, _)| lease).collect();
        self.leases.extend(open.difference(&kept).map(|&granted| (granted, Block::default())));
        self.volume_bytes = volume_bytes;
    }

    /// Gives up a lease under which the ledger has refused to certify.
    pub fn give_up(&mut self, lease: Lease) {
        self.leases.remove(&lease);
    }
}

impl Block {
    fn left(&self) -> u32 {
        Lease::EXTENTS - self.opened
    }

    /// How many extents come before the first that is in use, or may yet be.
    fn finished(&mut self) -> u32 {
        while self.in_use.pop_front_if(|extent| extent.strong_count() == 0).is_some() {}
        self.opened - self.in_use.len() as u32
    }
}

#[cfg(test)]
mod tests;
