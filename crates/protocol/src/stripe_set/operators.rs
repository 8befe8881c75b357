//! Union, intersection and difference. A chunk that an operation leaves as it was stays shared.

use std::{
    ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Sub, SubAssign},
    sync::Arc,
};

use super::StripeSet;

impl BitOrAssign<&StripeSet> for StripeSet {
    fn bitor_assign(&mut self, other: &StripeSet) {
        for (&key, theirs) in &other.chunks {
            let ours = self.chunks.entry(key).or_insert_with(|| theirs.clone());
            if !Arc::ptr_eq(ours, theirs) {
                let union = ours.union(theirs);
                self.replace(key, union);
            }
        }
    }
}

impl BitAndAssign<&StripeSet> for StripeSet {
    fn bitand_assign(&mut self, other: &StripeSet) {
        *self = &*self & other;
    }
}

impl SubAssign<&StripeSet> for StripeSet {
    fn sub_assign(&mut self, other: &StripeSet) {
        for key in self.common_keys(other) {
            match (&self.chunks[&key], &other.chunks[&key]) {
                (ours, theirs) if Arc::ptr_eq(ours, theirs) => drop(self.chunks.remove(&key)),
                (ours, theirs) => self.replace(key, ours.difference(theirs)),
            }
        }
    }
}

impl BitOr for &StripeSet {
    type Output = StripeSet;

    fn bitor(self, other: &StripeSet) -> StripeSet {
        self.clone() | other
    }
}

impl BitAnd for &StripeSet {
    type Output = StripeSet;

    fn bitand(self, other: &StripeSet) -> StripeSet {
        let mut common = StripeSet::new();
        for key in self.common_keys(other) {
            let (ours, theirs) = (&self.chunks[&key], &other.chunks[&key]);
            common.chunks.insert(key, ours.clone());
            if !Arc::ptr_eq(ours, theirs) {
                common.replace(key, ours.intersection(theirs));
            }
        }
        common
    }
}

impl Sub for &StripeSet {
    type Output = StripeSet;

    fn sub(self, other: &StripeSet) -> StripeSet {
        self.clone() - other
    }
}

impl StripeSet {
    /// It takes time in proportion to the smaller set.
    fn common_keys(&self, other: &StripeSet) -> Vec<u64> {
        let mut both = [&self.chunks, &other.chunks];
        both.sort_by_key(|chunks| chunks.len());
        both[0].keys().copied().filter(|key| both[1].contains_key(key)).collect()
    }
}

/// The forms that take a set by value.
macro_rules! by_value {
    ($($Op:ident $op:ident $Assign:ident $assign:ident;)*) => {$(
        impl $Assign for StripeSet {
            fn $assign(&mut self, other: StripeSet) {
                self.$assign(&other);
            }
        }

        impl $Op<&StripeSet> for StripeSet {
            type Output = StripeSet;

            fn $op(mut self, other: &StripeSet) -> StripeSet {
                self.$assign(other);
                self
            }
        }

        impl $Op for StripeSet {
            type Output = StripeSet;

            fn $op(self, other: StripeSet) -> StripeSet {
                self.$op(&other)
            }
        }
    )*};
}

by_value! {
    BitOr bitor BitOrAssign bitor_assign;
    BitAnd bitand BitAndAssign bitand_assign;
    Sub sub SubAssign sub_assign;
}
