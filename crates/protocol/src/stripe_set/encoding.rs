//! A set as bytes. They walk the extents from the first, and each set has only one encoding.
//!
//! ```text
//! 0 to 191            an extent with the places from 0 to this one
//! 192 to 253          1 to 62 extents that have no stripe in the set
//! 254, varint         63 + varint such extents
//! 255, count, runs    an extent with count + 1 runs of places, each as its first and its last
//! ```

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    StripeSet,
    chunk::{Chunk, Entry},
    locate,
};
use crate::{Extent, Places, varint};

const SHORT_GAP: u8 = 192;
const LONG_GAP: u8 = 254;
const RUNS: u8 = 255;
const LEAST_LONG_GAP: u64 = (LONG_GAP - SHORT_GAP) as u64 + 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not the encoding of a set of stripes")]
pub struct BadStripeSet;

impl StripeSet {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        self.extents().for_each(|(extent, places)| writer.push(extent, places));
        writer.bytes
    }

    /// Takes time and memory in proportion to the bytes, whoever wrote them.
    pub fn from_bytes(bytes: &[u8]) -> Result<StripeSet, BadStripeSet> {
        // Writing it again as it is read refuses all but the one encoding, and any that is cut short.
        let (mut reader, mut again) = (Reader { bytes, next: 0 }, Writer::default());
        let entries = std::iter::from_fn(|| reader.pop());
        let mut entries = entries.inspect(|&(at, entry)| again.push_entry(at, entry)).peekable();
        let mut set = StripeSet::new();
        while let Some(key) = entries.peek().map(|&(extent, _)| locate(extent).0) {
            let of_chunk = std::iter::from_fn(|| entries.next_if(|&(at, _)| locate(at).0 == key));
            set.replace(key, Chunk::from_entries(of_chunk.map(|(at, it)| (locate(at).1, it))));
        }
        if again.bytes == bytes { Ok(set) } else { Err(BadStripeSet) }
    }

    /// Two encoded sets, each without the extents at the start in which they are the same. It is
    /// quick to pass over those. The bytes must be from [`StripeSet::to_bytes`].
    pub fn without_common_start(one: &[u8], other: &[u8]) -> [StripeSet; 2] {
        let same = one.iter().zip(other).take_while(|(a, b)| a == b).count();
        let (mut reader, mut skipped, mut next) = (Reader { bytes: &one[..same], next: 0 }, 0, 0);
        while reader.pop().is_some() {
            (skipped, next) = (same - reader.bytes.len(), reader.next);
        }
        [one, other].map(|bytes| {
            let mut reader = Reader { bytes: &bytes[skipped..], next };
            let entries = std::iter::from_fn(|| reader.pop());
            entries.map(|(extent, entry)| (extent, Places::from(entry))).collect()
        })
    }
}

/// The first of these extents, other than the very first, that doesn't fit in so many bytes.
pub fn first_beyond(
    extents: impl Iterator<Item = (Extent, Places)>,
    most_bytes: usize,
) -> Option<Extent> {
    let mut writer = Writer::default();
    let mut extents = extents.enumerate();
    extents.find_map(|(before, (extent, places))| {
        writer.push(extent, places);
        (before > 0 && writer.bytes.len() > most_bytes).then_some(extent)
    })
}

#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    next: u64,
}

impl Writer {
    fn push(&mut self, extent: Extent, places: Places) {
        self.push_entry(extent, places.into());
    }

    fn push_entry(&mut self, extent: Extent, entry: Entry) {
        match extent.0 - self.next {
            0 => {}
            gap @ ..LEAST_LONG_GAP => self.bytes.push(SHORT_GAP + (gap - 1) as u8),
            gap => {
                self.bytes.push(LONG_GAP);
                varint::push(&mut self.bytes, gap - LEAST_LONG_GAP);
            }
        }
        self.next = extent.0 + 1;
        match entry {
            Entry::Regular(last @ ..SHORT_GAP) => self.bytes.push(last),
            _ => {
                let places = Places::from(entry);
                self.bytes.extend([RUNS, (places.runs().count() - 1) as u8]);
                self.bytes.extend(places.runs().flat_map(|run| [*run.start(), *run.end()]));
            }
        }
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    next: u64,
}

impl Reader<'_> {
    /// `None` at the end, or at bytes that make no sense.
    fn pop(&mut self) -> Option<(Extent, Entry)> {
        let entry = loop {
            let gap = match self.byte()? {
                last @ ..SHORT_GAP => break Entry::Regular(last),
                gap @ SHORT_GAP..LONG_GAP => u64::from(gap - SHORT_GAP) + 1,
                LONG_GAP => varint::pop(&mut self.bytes)?.checked_add(LEAST_LONG_GAP)?,
                RUNS => break self.runs().filter(|places| !places.is_empty())?.into(),
            };
            self.next = self.next.checked_add(gap)?;
        };
        let extent = Some(Extent(self.next)).filter(|&extent| extent <= Extent::MAX)?;
        self.next += 1;
        Some((extent, entry))
    }

    fn runs(&mut self) -> Option<Places> {
        (0..=self.byte()?).try_fold(Places::default(), |places, _| {
            Some(places | Places::from(self.byte()?..=self.byte()?))
        })
    }

    fn byte(&mut self) -> Option<u8> {
        self.bytes.split_off_first().copied()
    }
}

impl Serialize for StripeSet {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for StripeSet {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<StripeSet, D::Error> {
        StripeSet::from_bytes(&bytes::Bytes::deserialize(from)?).map_err(serde::de::Error::custom)
    }
}
