//! Sets of stripes, at about a byte for each extent. `journal/extents.md` has the measurements.

mod chunk;
mod encoding;
mod operators;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fmt,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
};

use chunk::Chunk;
pub use encoding::BadStripeSet;

use crate::{Extent, Places, StripeNumber};

const CHUNK: u64 = chunk::EXTENTS as u64;

/// A set of stripe numbers within one volume.
///
/// An extent whose places are `0..k` takes a bit and a byte. Others, and those that have few
/// neighbours, take four bytes for each run of places. A clone shares all its memory with the
/// original, and goes on sharing the bytes when either loses extents.
#[derive(Clone, Default)]
pub struct StripeSet {
    /// By extent / `CHUNK`. None is empty.
    chunks: BTreeMap<u64, Arc<Chunk>>,
}

impl StripeSet {
    pub fn new() -> StripeSet {
        StripeSet::default()
    }

    pub fn len(&self) -> u64 {
        self.chunks.values().map(|chunk| chunk.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn contains(&self, number: StripeNumber) -> bool {
        self.places(number.extent()).contains(number.place())
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, number: StripeNumber) -> bool {
        let (extent, place) = (number.extent(), number.place());
        let before = self.places(extent);
        self.set_places(extent, before | (place..=place).into());
        !before.contains(place)
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, number: StripeNumber) -> bool {
        let (extent, place) = (number.extent(), number.place());
        let before = self.places(extent);
        self.set_places(extent, before - (place..=place).into());
        before.contains(place)
    }

    pub fn places(&self, extent: Extent) -> Places {
        let (key, offset) = locate(extent);
        self.chunks.get(&key).map_or_else(Places::default, |chunk| chunk.get(offset))
    }

    pub fn set_places(&mut self, extent: Extent, places: Places) {
        assert!(extent <= Extent::MAX);
        let (key, offset) = locate(extent);
        if places == self.places(extent) {
            return;
        }
        let chunk = Arc::make_mut(self.chunks.entry(key).or_default());
        chunk.set(offset, places);
        if chunk.is_empty() {
            self.chunks.remove(&key);
        } else if places.is_empty() {
            chunk.shrink();
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = StripeNumber> + Clone {
        self.extents().flat_map(stripes_of)
    }

    /// The extents that have any stripe here, in order.
    pub fn extents(&self) -> impl Iterator<Item = (Extent, Places)> + Clone {
        self.chunks.iter().flat_map(extents_of)
    }

    /// The same, from this extent on.
    pub fn extents_from(&self, from: Extent) -> impl Iterator<Item = (Extent, Places)> {
        let onward = self.chunks.range(from.0 / CHUNK..).flat_map(extents_of);
        onward.filter(move |&(extent, _)| extent >= from)
    }

    pub fn min(&self) -> Option<StripeNumber> {
        self.iter().next()
    }

    pub fn max(&self) -> Option<StripeNumber> {
        let (key, chunk) = self.chunks.last_key_value()?;
        let (offset, places) = chunk.last()?;
        stripes_of((Extent(key * CHUNK + offset as u64), places)).last()
    }

    /// The stripe that has this many before it.
    pub fn select(&self, mut rank: u64) -> Option<StripeNumber> {
        for entry @ (_, chunk) in &self.chunks {
            match rank.checked_sub(chunk.len()) {
                Some(left) => rank = left,
                None => return extents_of(entry).flat_map(stripes_of).nth(rank as usize),
            }
        }
        None
    }

    /// How many of its stripes come before this one.
    pub fn rank(&self, number: StripeNumber) -> u64 {
        let (key, _) = locate(number.extent());
        let earlier: u64 = self.chunks.range(..key).map(|(_, chunk)| chunk.len()).sum();
        let beside = self.chunks.range(key..=key).flat_map(extents_of).flat_map(stripes_of);
        earlier + beside.take_while(|&it| it < number).count() as u64
    }

    pub fn is_subset(&self, other: &StripeSet) -> bool {
        self.chunks.iter().all(|(key, ours)| {
            let covers = |theirs| Arc::ptr_eq(ours, theirs) || ours.difference(theirs).is_empty();
            other.chunks.get(key).is_some_and(covers)
        })
    }

    pub fn is_disjoint(&self, other: &StripeSet) -> bool {
        (self & other).is_empty()
    }

    /// The stripes of these extents.
    pub fn within(&self, extents: impl RangeBounds<Extent>) -> StripeSet {
        let Range { start, end } = half_open(extents);
        let mut part = StripeSet::new();
        for (&key, chunk) in self.chunks.range(start / CHUNK..end.div_ceil(CHUNK)) {
            let [start, end] = [start, end].map(|at| at.saturating_sub(key * CHUNK).min(CHUNK));
            part.chunks.insert(key, chunk.clone());
            if end - start < CHUNK {
                part.replace(key, chunk.within(start as usize..end as usize));
            }
        }
        part
    }

    pub fn remove_within(&mut self, extents: impl RangeBounds<Extent>) {
        let part = self.within(extents);
        *self -= &part;
    }

    /// The extents from `from` on that encode to at most `most_bytes`, and where the next page
    /// starts, if there is one. A page has at least one extent, which may take 270 bytes.
    pub fn page(&self, from: Extent, most_bytes: usize) -> (StripeSet, Option<Extent>) {
        let next = encoding::first_beyond(self.extents_from(from), most_bytes);
        (self.within((Bound::Included(from), next.map_or(Bound::Unbounded, Bound::Excluded))), next)
    }

    /// Frees memory by using the other set's wherever the two agree, and changes no member. It is
    /// for a set that was built apart, as from a message, and has few extents that the other lacks.
    pub fn share(&mut self, other: &StripeSet) {
        for (key, theirs) in &other.chunks {
            let ours = self.chunks.get_mut(key).filter(|ours| !Arc::ptr_eq(ours, theirs));
            let Some(ours) = ours else { continue };
            if ours.len() == theirs.len() && ours.difference(theirs).is_empty() {
                *ours = theirs.clone();
            } else if let Some(sharing) = ours.sharing(theirs) {
                *ours = Arc::new(sharing);
            }
        }
    }

    /// Replaces a chunk with a subset or a superset of itself. One of the same size is the same
    /// chunk, which may be shared, and so is kept.
    fn replace(&mut self, key: u64, mut chunk: Chunk) {
        if chunk.is_empty() {
            self.chunks.remove(&key);
        } else if self.chunks.get(&key).is_none_or(|old| old.len() != chunk.len()) {
            chunk.shrink();
            self.chunks.insert(key, Arc::new(chunk));
        }
    }
}

fn locate(extent: Extent) -> (u64, usize) {
    (extent.0 / CHUNK, (extent.0 % CHUNK) as usize)
}

fn extents_of<'a>(
    (&key, chunk): (&u64, &'a Arc<Chunk>),
) -> impl Iterator<Item = (Extent, Places)> + Clone + use<'a> {
    chunk.iter().map(move |(offset, places)| (Extent(key * CHUNK + offset as u64), places))
}

fn stripes_of((extent, places): (Extent, Places)) -> impl Iterator<Item = StripeNumber> + Clone {
    places.iter().map(move |place| extent.stripe(place))
}

/// It never ends before it starts.
fn half_open(extents: impl RangeBounds<Extent>) -> Range<u64> {
    let start = match extents.start_bound() {
        Bound::Included(first) => first.0,
        Bound::Excluded(before) => before.0.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match extents.end_bound() {
        Bound::Included(last) => last.0.saturating_add(1),
        Bound::Excluded(end) => end.0,
        Bound::Unbounded => u64::MAX,
    };
    start..end.max(start)
}

impl PartialEq for StripeSet {
    fn eq(&self, other: &StripeSet) -> bool {
        self.len() == other.len() && self.is_subset(other)
    }
}

impl Eq for StripeSet {}

impl fmt::Debug for StripeSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.extents().map(|(extent, places)| (extent.0, places))).finish()
    }
}

impl Extend<(Extent, Places)> for StripeSet {
    fn extend<I: IntoIterator<Item = (Extent, Places)>>(&mut self, extents: I) {
        let mut extents = extents.into_iter().filter(|(_, places)| !places.is_empty()).peekable();
        while let Some(key) = extents.peek().map(|&(extent, _)| locate(extent).0) {
            assert!(key <= locate(Extent::MAX).0);
            let chunk = Arc::make_mut(self.chunks.entry(key).or_default());
            while let Some((extent, places)) = extents.next_if(|&(it, _)| locate(it).0 == key) {
                let offset = locate(extent).1;
                chunk.set(offset, chunk.get(offset) | places);
            }
            chunk.shrink();
        }
    }
}

impl Extend<StripeNumber> for StripeSet {
    fn extend<I: IntoIterator<Item = StripeNumber>>(&mut self, numbers: I) {
        let alone = |it: StripeNumber| (it.extent(), Places::from(it.place()..=it.place()));
        self.extend(numbers.into_iter().map(alone));
    }
}

impl<T> FromIterator<T> for StripeSet
where
    StripeSet: Extend<T>,
{
    fn from_iter<I: IntoIterator<Item = T>>(members: I) -> StripeSet {
        let mut set = StripeSet::new();
        set.extend(members);
        set
    }
}

impl<const N: usize> From<[StripeNumber; N]> for StripeSet {
    fn from(numbers: [StripeNumber; N]) -> StripeSet {
        numbers.into_iter().collect()
    }
}

impl IntoIterator for StripeSet {
    type Item = StripeNumber;
    type IntoIter = Box<dyn Iterator<Item = StripeNumber> + Send + Sync>;

    fn into_iter(self) -> Self::IntoIter {
        let chunks = self.chunks.into_iter();
        let extents = chunks.flat_map(|(key, chunk)| Vec::from_iter(extents_of((&key, &chunk))));
        Box::new(extents.flat_map(stripes_of))
    }
}
