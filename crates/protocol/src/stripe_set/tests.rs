use std::collections::BTreeSet;

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

type Plain = BTreeSet<StripeNumber>;

/// Up to three chunks, from nearly empty to full. Sets agree on most extents' lengths, as a node's
/// do, and some extents are irregular.
fn plain() -> impl Strategy<Value = Plain> {
    let share = || prop::sample::select(vec![0.0, 0.01, 0.2, 0.3, 0.9, 1.0]);
    (any::<u64>(), share(), share(), 0..1500u64).prop_map(|(seed, present, odd, start)| {
        let (mut rng, mut set) = (StdRng::seed_from_u64(seed), Plain::new());
        for extent in start..start + 1500 {
            let usual = (0, (extent % 3) as u8 + if extent % 200 == 0 { 253 } else { 0 });
            let (first, last) = match rng.random_bool(odd) {
                true => (rng.random_range(0..2), rng.random_range(0..6)),
                false => usual,
            };
            let hole = rng.random_bool(odd / 2.0).then_some(2);
            if rng.random_bool(present) {
                let places = (first..=last).filter(|&place| Some(place) != hole);
                set.extend(places.map(|place| Extent(extent).stripe(place)));
            }
        }
        set
    })
}

fn set_of(plain: &Plain) -> StripeSet {
    plain.iter().copied().collect()
}

#[track_caller]
fn assert_same(set: &StripeSet, plain: &Plain) {
    assert!(set.iter().eq(plain.iter().copied()));
    assert_eq!((set.len(), set.is_empty()), (plain.len() as u64, plain.is_empty()));
    assert_eq!((set.min(), set.max()), (plain.first().copied(), plain.last().copied()));
    assert_eq!(set.select(set.len() / 2), plain.iter().nth(plain.len() / 2).copied());
    assert_eq!(set.select(set.len() / 2).map_or(0, |it| set.rank(it)), set.len() / 2);
}

/// Extents of up to 32 stripes each, less those that `gone` picks.
fn archive(extents: u64, gone: impl Fn(u64) -> bool) -> StripeSet {
    let kept = (0..extents).filter(|&extent| !gone(extent));
    kept.map(|extent| (Extent(extent), Places::first(1 + extent as usize % 32))).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn passing_over_a_common_start_loses_no_difference(a in plain(), b in plain(), at in 0..3000u64) {
        let (early, late) = (..Extent(at).stripe(0), Extent(at).stripe(0)..);
        let b: Plain = a.range(early).chain(b.range(late)).copied().collect();
        let [x, y] = StripeSet::without_common_start(&set_of(&a).to_bytes(), &set_of(&b).to_bytes());
        let from = (&x | &y).min().unwrap_or(StripeNumber(u64::MAX));
        prop_assert!(from.extent() >= Extent(at) && a.range(..from).eq(b.range(..from)));
        assert_same(&x, &a.range(from..).copied().collect());
        assert_same(&y, &b.range(from..).copied().collect());
    }

    #[test]
    fn operations_agree_with_a_plain_set(a in plain(), b in plain(), c in plain(), share: bool) {
        let (mut x, y, z) = (set_of(&a), set_of(&b), set_of(&c));
        if share {
            x.share(&y);
        }
        assert_same(&(&x | &y), &(&a | &b));
        assert_same(&(&x & &y), &(&a & &b));
        assert_same(&(&x - &y), &(&a - &b));
        // Operands that share memory.
        assert_same(&(&x - &(&x - &z)), &(&a & &c));
        assert_same(&((&x - &y) | (&x & &z)), &(&(&a - &b) | &(&a & &c)));
        assert_same(&((&x | &z) & &x), &a);
        prop_assert_eq!((x.is_subset(&y), x.is_disjoint(&y)), (a.is_subset(&b), a.is_disjoint(&b)));
        prop_assert_eq!(x == y, a == b);
        prop_assert!((&x - &y) | (&x & &y) == x);
        assert_same(&x, &a);
        prop_assert!(y.into_iter().eq(b));
    }

    #[test]
    fn changes_agree_with_a_plain_set_and_leave_clones_alone(
        before in plain(), added in plain(), removed in plain(),
    ) {
        let clone = set_of(&before);
        let (mut set, mut plain) = (clone.clone(), before.clone());
        for &number in added.iter().rev() {
            prop_assert_eq!(set.insert(number), plain.insert(number));
        }
        for &number in &removed {
            prop_assert_eq!(set.contains(number), plain.contains(&number));
            prop_assert_eq!(set.remove(number), plain.remove(&number));
        }
        assert_same(&set, &plain);
        assert_same(&clone, &before);
    }

    #[test]
    fn a_range_of_extents_splits_a_set(plain in plain(), start in 0..3100u64, end in 0..3100u64) {
        let (mut set, range) = (set_of(&plain), Extent(start)..Extent(end));
        let (inside, outside) = plain.iter().partition(|it| range.contains(&it.extent()));
        assert_same(&set.within(range.clone()), &inside);
        set.remove_within(range);
        assert_same(&set, &outside);
    }

    #[test]
    fn pages_are_bounded_and_make_up_the_set(plain in plain(), most in 20..2000usize) {
        let (set, mut joined, mut from) = (set_of(&plain), vec![], Some(Extent(0)));
        while let Some((page, next)) = from.map(|from| set.page(from, most)) {
            prop_assert!(page.to_bytes().len() <= most);
            joined.extend(StripeSet::from_bytes(&page.to_bytes()).unwrap());
            from = next;
        }
        prop_assert!(joined.into_iter().eq(plain));
    }
}

proptest! {
    #[test]
    fn whatever_decodes_has_no_other_encoding(
        bytes in prop::collection::vec(prop_oneof![any::<u8>(), 0..4u8, 253..=255u8], 0..12),
    ) {
        if let Ok(set) = StripeSet::from_bytes(&bytes) {
            prop_assert_eq!(set.iter().collect::<StripeSet>().to_bytes(), bytes);
        }
    }
}

#[test]
fn the_encoding_is_as_documented() {
    let mut set =
        StripeSet::from([Extent(3).stripe(0), Extent(68).stripe(5), Extent(68).stripe(7)]);
    set.set_places(Extent(0), Places::first(32));
    set.set_places(Extent(69), Places::first(256));
    assert_eq!(set.to_bytes(), [31, 193, 0, 254, 1, 255, 1, 5, 5, 7, 7, 255, 0, 0, 255]);
    let last = StripeSet::from([StripeNumber(u64::MAX)]);
    assert_eq!(StripeSet::from_bytes(&last.to_bytes()), Ok(last));
}

#[test]
fn bad_encodings_are_refused() {
    let past_the_end = [StripeSet::from([Extent::MAX.stripe(0)]).to_bytes(), vec![0]].concat();
    let bad: [(&str, &[u8]); 8] = [
        ("a gap at the end", &[0, 192]),
        ("two gaps", &[192, 192, 0]),
        ("a regular extent as runs", &[255, 0, 0, 9]),
        ("runs that touch", &[255, 1, 1, 2, 3, 4]),
        ("a run that falls", &[255, 0, 9, 1]),
        ("cut short", &[255, 1, 1, 2]),
        ("a gap that overflows", &[254, 255, 255, 255, 255, 255, 255, 255, 255, 255, 1, 0]),
        ("an extent past the last", &past_the_end),
    ];
    for (what, bytes) in bad {
        assert_eq!(StripeSet::from_bytes(bytes), Err(BadStripeSet), "{what}");
    }
}

#[test]
fn an_extent_encodes_to_about_a_byte_however_many_are_deleted() {
    let bytes = |gone: fn(u64) -> bool| archive(10_000, gone).to_bytes().len();
    assert_eq!(bytes(|_| false), 10_000);
    assert_eq!(bytes(|extent| extent % 10 == 0), 10_000);
    assert_eq!(bytes(|extent| extent % 50 != 49), 400);
}

#[test]
fn a_set_that_loses_extents_goes_on_sharing_their_lengths_and_one_built_apart_can() {
    let held = archive(4 * CHUNK, |_| false);
    let is_sharing = |set: &StripeSet| {
        set.chunks.iter().all(|(key, chunk)| chunk.shares_a_table_with(&held.chunks[key]))
    };
    assert!(is_sharing(&(&held - &archive(4 * CHUNK, |extent| extent % 10 != 0))));

    let mut live = archive(4 * CHUNK, |extent| extent % 10 == 0);
    live.insert(Extent(1).stripe(2)); // The node has missed this one.
    assert!(!is_sharing(&live));
    live.share(&held);
    assert!(is_sharing(&live));
    assert_eq!(live - held, [Extent(1).stripe(2)].into());
}
