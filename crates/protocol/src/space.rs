//! How full a node is.

use serde::{Deserialize, Serialize};

/// A node's disk, in bytes.
///
/// Its size is what the node stores and could still store, not the size of the file system. So
/// what others keep there, and blocks that are reserved for root, make it smaller and not fuller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// With the store's headers and padding.
    pub stored: u64,
    /// The part of `stored` that is waiting to be deleted.
    pub condemned: u64,
    pub free: u64,
}

impl Space {
    /// With less than this share free, a node deletes without waiting.
    pub const LOW: f64 = 0.1;

    pub fn size(self) -> u64 {
        self.stored.saturating_add(self.free)
    }

    /// From 0 to 1. Condemned bytes count as free, since they go as soon as space is low.
    pub fn fill(self) -> f64 {
        match self.size() {
            0 => 1.0,
            size => self.stored.saturating_sub(self.condemned) as f64 / size as f64,
        }
    }

    /// As far as a node of this capacity could use it.
    pub fn with_more_free(self, bytes: u64, capacity: u64) -> Space {
        Space { free: self.free + bytes.min(capacity.saturating_sub(self.size())), ..self }
    }

    pub fn is_low(self) -> bool {
        self.free == 0 || (self.free as f64) < Space::LOW * self.size() as f64
    }
}
