//! Stripes' numbers: an extent, and a place in it.

use std::{
    fmt,
    ops::{BitAnd, BitOr, RangeInclusive, Sub},
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::bits::Bits;

/// Stripes of one upload, or of one folder's, that lie in one volume, in one arrangement of shards.
/// Extents are numbered densely within their volume, and no number is used twice.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Extent(pub u64);

impl Extent {
    /// The most stripes in an extent.
    pub const PLACES: usize = 256;
    /// An extent has at most the data of this many full stripes.
    pub const FULL_STRIPES: usize = 32;
    pub const MAX: Extent = Extent(u64::MAX >> 8);

    pub const fn stripe(self, place: u8) -> StripeNumber {
        StripeNumber(self.0 << 8 | place as u64)
    }

    pub fn next(self) -> Extent {
        Extent(self.0 + 1)
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A stripe's number within its volume. The last eight bits are its place in its extent.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct StripeNumber(pub u64);

impl StripeNumber {
    pub fn extent(self) -> Extent {
        Extent(self.0 >> 8)
    }

    pub fn place(self) -> u8 {
        self.0 as u8
    }
}

impl fmt::Display for StripeNumber {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.extent(), self.place())
    }
}

impl fmt::Debug for StripeNumber {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Some of one extent's places.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Places(Bits<{ Extent::PLACES / 64 }>);

impl Places {
    /// The places `0..count`.
    pub fn first(count: usize) -> Places {
        Places(Bits::below(count))
    }

    pub fn len(self) -> usize {
        self.0.len()
    }

    pub fn is_empty(self) -> bool {
        self == Places::default()
    }

    pub fn contains(self, place: u8) -> bool {
        self.0.contains(place.into())
    }

    pub fn iter(self) -> impl Iterator<Item = u8> + Clone {
        self.0.iter().map(|place| place as u8)
    }

    /// Each run of consecutive places, in order.
    pub fn runs(self) -> impl Iterator<Item = RangeInclusive<u8>> {
        let mut left = self.0;
        std::iter::from_fn(move || {
            let start = left.first()?;
            let end = (!left - Bits::below(start)).first().unwrap_or(Extent::PLACES);
            left = left - Bits::below(end);
            Some(start as u8..=(end - 1) as u8)
        })
    }

    /// `Some(last)` if these are the places `0..=last`, as those of most extents are.
    pub(crate) fn regular(self) -> Option<u8> {
        let count = (!self.0).first().unwrap_or(Extent::PLACES);
        (count > 0 && self == Places::first(count)).then(|| (count - 1) as u8)
    }
}

impl From<RangeInclusive<u8>> for Places {
    fn from(run: RangeInclusive<u8>) -> Places {
        Places::first(usize::from(*run.end()) + 1) - Places::first((*run.start()).into())
    }
}

impl FromIterator<u8> for Places {
    fn from_iter<I: IntoIterator<Item = u8>>(places: I) -> Places {
        Places(places.into_iter().map(usize::from).collect())
    }
}

impl BitOr for Places {
    type Output = Places;

    fn bitor(self, other: Places) -> Places {
        Places(self.0 | other.0)
    }
}

impl BitAnd for Places {
    type Output = Places;

    fn bitand(self, other: Places) -> Places {
        Places(self.0 & other.0)
    }
}

impl Sub for Places {
    type Output = Places;

    fn sub(self, other: Places) -> Places {
        Places(self.0 - other.0)
    }
}

impl fmt::Debug for Places {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.runs()).finish()
    }
}
