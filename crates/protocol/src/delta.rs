//! Sending only what has changed in a large value.
//!
//! A reader names its copy by a digest of the contents. So it may ask any coordinator, and neither a
//! lost answer nor a ledger that has gone back can have a delta applied to the wrong base.

use std::{
    collections::VecDeque,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::encoding;

/// Readers ask every second, and a value changes a few times in that. One that is further behind
/// gets it whole.
const DELTAS_KEPT: usize = 64;

/// A value whose changes can be sent by themselves.
pub trait Diff: Clone + Hash {
    type Delta;

    fn delta_from(&self, old: &Self) -> Self::Delta;

    fn apply(&mut self, delta: &Self::Delta) -> Result<(), BadDelta>;

    /// The delta's size, as a share of this value's.
    fn share_of(&self, delta: &Self::Delta) -> f64;
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a delta doesn't fit the value that it is for")]
pub struct BadDelta;

/// Names a value by its contents, and by default none. If two versions of the program disagree on a
/// digest, the value is sent whole.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Digest(u64);

impl Digest {
    pub fn of(value: &impl Hash) -> Digest {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        Digest(hasher.finish())
    }

    pub fn of_encoding(value: &impl Serialize) -> Digest {
        Digest::of(&encoding::encode(value))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update<T, D> {
    Whole(Arc<T>),
    /// To the reader's copy, in order. There are none if that is up to date.
    Deltas(Vec<Arc<D>>),
}

impl<T: Diff> Update<T, T::Delta> {
    /// `base` is the copy whose digest the reader sent.
    pub fn applied_to(self, base: Option<Arc<T>>) -> Result<Arc<T>, BadDelta> {
        match self {
            Update::Whole(value) => Ok(value),
            Update::Deltas(deltas) => {
                let mut value = base.ok_or(BadDelta)?;
                deltas.iter().try_for_each(|delta| Arc::make_mut(&mut value).apply(delta))?;
                Ok(value)
            }
        }
    }
}

/// The latest value, and the deltas that led to it.
pub struct DeltaLog<T: Diff> {
    latest: Arc<T>,
    digest: Digest,
    /// Each with the digest of its base, oldest first. Together they are smaller than the value.
    deltas: VecDeque<(Digest, Arc<T::Delta>)>,
}

impl<T: Diff> DeltaLog<T> {
    /// The log of a value that follows another's, if there was one.
    pub fn new(latest: Arc<T>, earlier: Option<&DeltaLog<T>>) -> DeltaLog<T> {
        let digest = Digest::of(&latest);
        let mut deltas = earlier.map(|it| it.deltas.clone()).unwrap_or_default();
        if let Some(earlier) = earlier.filter(|it| it.digest != digest) {
            deltas.push_back((earlier.digest, Arc::new(latest.delta_from(&earlier.latest))));
        }
        while deltas.len() > DELTAS_KEPT
            || deltas.iter().map(|(_, delta)| latest.share_of(delta)).sum::<f64>() > 1.0
        {
            deltas.pop_front();
        }
        DeltaLog { latest, digest, deltas }
    }

    pub fn latest(&self) -> &T {
        &self.latest
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// For a reader whose copy has this digest.
    pub fn since(&self, known: Digest) -> Update<T, T::Delta> {
        if known == self.digest {
            return Update::Deltas(vec![]);
        }
        match self.deltas.iter().rposition(|(base, _)| *base == known) {
            Some(at) => Update::Deltas(self.deltas.range(at..).map(|it| it.1.clone()).collect()),
            None => Update::Whole(self.latest.clone()),
        }
    }
}

/// The items of a list that differ from those of an earlier one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDelta<T> {
    pub len: usize,
    /// In order.
    pub places: Vec<usize>,
    pub items: Vec<T>,
}

impl<T: Clone + PartialEq> ListDelta<T> {
    pub fn between(old: &[T], new: &[T]) -> ListDelta<T> {
        let changed = new.iter().enumerate().filter(|&(at, item)| old.get(at) != Some(item));
        let (places, items) = changed.map(|(at, item)| (at, item.clone())).unzip();
        ListDelta { len: new.len(), places, items }
    }

    pub fn apply_to(&self, list: &mut Vec<T>) -> Result<(), BadDelta> {
        list.truncate(self.len);
        for (&at, item) in self.places.iter().zip(&self.items) {
            match at == list.len() {
                true => list.push(item.clone()),
                false => list.get_mut(at).ok_or(BadDelta)?.clone_from(item),
            }
        }
        (list.len() == self.len).then_some(()).ok_or(BadDelta)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    impl Diff for Vec<u8> {
        type Delta = ListDelta<u8>;

        fn delta_from(&self, old: &Self) -> ListDelta<u8> {
            ListDelta::between(old, self)
        }

        fn apply(&mut self, delta: &ListDelta<u8>) -> Result<(), BadDelta> {
            delta.apply_to(self)
        }

        fn share_of(&self, delta: &ListDelta<u8>) -> f64 {
            delta.items.len() as f64 / 100.0
        }
    }

    fn log_of(values: impl IntoIterator<Item = Vec<u8>>) -> DeltaLog<Vec<u8>> {
        let next = |log: Option<_>, value| Some(DeltaLog::new(Arc::new(value), log.as_ref()));
        values.into_iter().fold(None, next).unwrap()
    }

    proptest! {
        /// The values are so small that they recur, as they do in a ledger that has gone back.
        #[test]
        fn any_copy_is_brought_to_the_latest_value(
            values in vec(vec(0..2u8, 0..4), 1..100),
            copy in vec(0..2u8, 0..4),
        ) {
            let update = log_of(values.clone()).since(Digest::of(&copy));
            prop_assert_eq!(&*update.applied_to(Some(copy.into())).unwrap(), values.last().unwrap());
        }
    }

    #[test]
    fn a_reader_gets_deltas_unless_they_are_too_many_or_too_large() {
        let deltas_since =
            |log: &DeltaLog<Vec<u8>>, copy: Vec<u8>| match log.since(Digest::of(&copy)) {
                Update::Whole(_) => None,
                Update::Deltas(deltas) => Some(deltas.len()),
            };
        let growing = log_of((0..=100).map(|len| vec![0; len]));
        let counts = [100, 98, 36, 35].map(|len| deltas_since(&growing, vec![0; len]));
        assert_eq!(counts, [Some(0), Some(2), Some(DELTAS_KEPT), None]);
        let rewritten = log_of((0..3).map(|item| vec![item; 60]));
        assert_eq!([1, 0].map(|item| deltas_since(&rewritten, vec![item; 60])), [Some(1), None]);
    }

    #[test]
    fn a_delta_for_a_longer_list_is_refused() {
        for new in [vec![1, 2, 3], vec![1, 2, 4]] {
            assert_eq!(ListDelta::between(&[1, 2, 3], &new).apply_to(&mut vec![1]), Err(BadDelta));
        }
    }
}
