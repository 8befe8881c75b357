//! What editors upload, and how their tools and the gateways cut it into stripes and extents.

use std::{collections::BTreeMap, time::SystemTime};

use protocol::{
    ContentId, Lease, Root, Stripe, StripeId, Volume,
    catalog::{Attributes, Expect, Name, Naming, Object},
};
use rand::seq::IndexedRandom;

pub const GATEWAYS: usize = 8;
pub const BUCKET: &str = "masters";
pub const HOLDER: &str = "an-editors-token";

/// Half of these are duplicates, and half are aborted.
pub const SHARE_WASTED: f64 = 0.06;
pub const SHARE_DELETED: f64 = 0.1;

/// The data of a full one.
const STRIPE_BYTES: u64 = 23_000_000;
const EXTENT_BYTES: u64 = 32 * STRIPE_BYTES;

#[derive(Clone, Copy, PartialEq)]
pub enum Tool {
    Put,
    AwsCli,
    Rclone,
}

/// A multipart upload. Each part is one stripe, and a last stripe has the manifest.
#[derive(Clone, Copy)]
pub struct Upload {
    pub id: ContentId,
    pub tool: Tool,
    pub size: u64,
}

/// A stripe, and the gateway that it goes through.
pub type Placed = (usize, Stripe);

impl Upload {
    /// From 50 MB to 4 GB, evenly on a logarithmic scale, which makes 900 MB on average.
    pub fn draw() -> Upload {
        let tool = *[Tool::Put, Tool::AwsCli, Tool::Rclone].choose(&mut rand::rng()).expect("some");
        Upload::of(tool, (50e6 * 80f64.powf(rand::random())) as u64)
    }

    pub fn of(tool: Tool, size: u64) -> Upload {
        Upload { id: ContentId(rand::random()), tool, size }
    }

    fn part_bytes(self) -> u64 {
        match self.tool {
            Tool::Put => STRIPE_BYTES,
            Tool::AwsCli => 8 << 20,
            Tool::Rclone => 5 << 20,
        }
    }

    pub fn stripes(self) -> i64 {
        self.size.div_ceil(self.part_bytes()) as i64 + 1
    }

    /// `put` stays on one gateway. The others' parts go to all of them in turn, which is the worst
    /// that a load balancer can do. `new_extent` names the first stripe of a gateway's next extent.
    pub fn cut(self, mut new_extent: impl FnMut(usize) -> StripeId) -> Vec<Placed> {
        let part_bytes = self.part_bytes();
        let gateways = if self.tool == Tool::Put { 1 } else { GATEWAYS };
        let parts = (0..self.size).step_by(part_bytes as usize);
        let lens = parts.map(|start| part_bytes.min(self.size - start)).chain([0]);
        let (first, mut open) = (rand::random_range(..GATEWAYS), [None; GATEWAYS]);
        let place = |(nth, len): (usize, u64)| {
            let gateway = (first + nth % gateways) % GATEWAYS;
            let fits = |&(_, place, bytes): &_| place < u8::MAX && bytes + len <= EXTENT_BYTES;
            let (extent, place, bytes): (StripeId, u8, u64) =
                open[gateway].filter(fits).unwrap_or_else(|| (new_extent(gateway), 0, 0));
            open[gateway] = Some((extent, place + 1, bytes + len));
            let id = StripeId { number: extent.number.extent().stripe(place), ..extent };
            let manifest_len = if len == 0 { 40 + 32 * nth as u32 } else { 0 };
            (gateway, Stripe { id, root: Root(rand::random()), data_len: len as u32, manifest_len })
        };
        lens.enumerate().map(place).collect()
    }

    /// `put` leaves a hold, and the others a name.
    pub fn name(self) -> Option<Name> {
        let key = || format!("productions/2027/reels/{}.mov", &self.id.to_string()[..24]);
        (self.tool != Tool::Put).then(|| Name { bucket: BUCKET.into(), key: key() })
    }

    pub fn naming(self) -> Option<Naming> {
        let (etag, modified) = (format!("{}-108", &self.id.to_string()[..32]), SystemTime::now());
        let (blob, size) = (self.id, self.size);
        let object = Object {
            blob,
            size,
            etag,
            checksum: None,
            modified,
            multipart: None,
            named: None,
            began_in: Default::default(),
        };
        let (attributes, expect) = (Attributes::default(), Expect::Anything);
        Some(Naming {
            name: self.name()?,
            object,
            attributes,
            expect,
            copy_of: None,
            original: None,
            is_of_copied_parts: false,
        })
    }
}

/// The average upload's stripes and extents.
pub fn averages() -> (f64, f64) {
    const SAMPLE: usize = 20_000;
    let mut extents = 0;
    let mut new_extent = |_| {
        extents += 1;
        StripeId { volume: Volume(0), number: Default::default() }
    };
    let stripes: usize = (0..SAMPLE).map(|_| Upload::draw().cut(&mut new_extent).len()).sum();
    (stripes as f64 / SAMPLE as f64, f64::from(extents) / SAMPLE as f64)
}

/// A session's lease in each volume, and how many of its extents have been taken.
#[derive(Clone, Default)]
pub struct Leases(BTreeMap<Volume, (Lease, u32)>);

impl Leases {
    pub fn add(&mut self, lease: Lease) {
        self.0.insert(lease.volume, (lease, 0));
    }

    pub fn get(&self, volume: Volume) -> Option<(Lease, u32)> {
        self.0.get(&volume).copied()
    }

    pub fn all(&self) -> Vec<(Lease, u32)> {
        // The last few that were taken may still be in use.
        let in_use = 512 / self.0.len().max(1) as u32;
        self.0.values().map(|&(lease, taken)| (lease, taken.saturating_sub(in_use))).collect()
    }

    /// The first stripe of the next extent, in any volume.
    pub fn take(&mut self) -> StripeId {
        let volume = Volume(rand::random_range(..self.0.len() as u16));
        let (lease, taken) = self.0.get_mut(&volume).expect("there is one in every volume");
        assert!(*taken < Lease::EXTENTS, "a lease has run out");
        *taken += 1;
        StripeId { volume, number: lease.extent(*taken - 1).stripe(0) }
    }
}
