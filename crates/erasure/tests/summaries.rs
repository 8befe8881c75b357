//! Slivers that were wrong before their checksums were made.

use std::collections::BTreeSet;

use erasure::{Axis, Code, Fold, Layout, Miscoded, SliverIndex, Summaries, Summary, WorkerPool};
use proptest::{prelude::*, sample::Index};

type Place = (Axis, SliverIndex);

fn codes() -> impl Strategy<Value = Code> {
    let codes = [
        Code::red_stuff(4, 1),
        Code::red_stuff(10, 2),
        Code::red_stuff(100, 10),
        Code::grid(10, 2, 5),
        Code::grid(100, 10, 5),
        Code::grid(1000, 100, 5),
    ];
    prop::sample::select(codes.map(Result::unwrap).to_vec())
}

fn noise(len: usize, seed: u8) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn places(code: Code) -> Vec<Place> {
    code.axes().iter().flat_map(|&axis| code.indices().map(move |it| (axis, it))).collect()
}

fn bodies(layout: Layout, payload: &[u8]) -> Vec<Vec<u8>> {
    let lists = Vec::from_iter(places(layout.code()).into_iter().map(|it| vec![it]));
    let slivers = layout.encode(&[0; 32], payload, &lists, WorkerPool::ALONE);
    slivers.iter().map(|it| layout.split(it).0.to_vec()).collect()
}

fn summarize(layout: Layout, bodies: &[Vec<u8>]) -> Vec<Summary> {
    let placed = places(layout.code()).into_iter().zip(bodies);
    placed.map(|((axis, index), body)| layout.summarize(axis, index, body)).collect()
}

fn suspects(code: Code, all: &[Summary], is_known: impl Fn(Place) -> bool) -> BTreeSet<Place> {
    let mut summaries = Summaries::new(code);
    let known = places(code).into_iter().zip(all).filter(|&(place, _)| is_known(place));
    known.for_each(|((axis, index), &summary)| summaries.insert(axis, index, summary));
    summaries.suspects()
}

proptest! {
    #[test]
    fn any_flipped_bit_of_any_body_makes_it_one_of_a_few_suspects(
        code in codes(), len in 1..300_000usize, sliver: Index, byte: Index, bit in 0..8u8,
    ) {
        let layout = code.layout(len);
        let mut bodies = bodies(layout, &noise(len, 0));
        prop_assert_eq!(suspects(code, &summarize(layout, &bodies), |_| true), [].into());

        let at = sliver.index(bodies.len());
        prop_assume!(!bodies[at].is_empty());
        *byte.get_mut(&mut bodies[at]) ^= 1u8 << bit;
        let found = suspects(code, &summarize(layout, &bodies), |_| true);
        prop_assert!(found.contains(&places(code)[at]), "{found:?}");
        prop_assert!(found.len() <= 5, "{found:?}");
    }

    #[test]
    fn a_bit_that_flips_after_the_payload_was_folded_is_noticed(
        code in codes(), len in 1..300_000usize, byte: Index, bit in 0..8u8,
    ) {
        let mut payload = noise(len, 0);
        let fold = Fold::of(&payload);
        *byte.get_mut(&mut payload) ^= 1u8 << bit;
        let made = code.layout(len).slivers(&[0; 32], &payload, fold, WorkerPool::ALONE);
        prop_assert_eq!(made.err(), Some(Miscoded));
    }

    #[test]
    fn stripes_of_any_lengths_are_checked_as_one_with_f_shards_away(
        code in codes(), lens: [u16; 2], first: Index,
    ) {
        let [mut sums, others] = lens.map(|len| {
            let layout = code.layout(usize::from(len) + 1);
            summarize(layout, &bodies(layout, &noise(usize::from(len) + 1, len as u8)))
        });
        sums.iter_mut().zip(&others).for_each(|(sum, &other)| *sum ^= other);
        let first = first.index(code.shards() - code.tolerance());
        let is_known = |(_, it): Place| !(first..first + code.tolerance()).contains(&it.position());
        prop_assert_eq!(suspects(code, &sums, is_known), [].into());

        let last = code.shards() - 1;
        sums[last] = others[last];
        let wrong = (Axis::Primary, SliverIndex(last as u16));
        prop_assert!(suspects(code, &sums, is_known).contains(&wrong));
    }
}

#[test]
fn secondaries_that_are_a_codeword_of_other_data_are_suspected() {
    let (code, mut payload) = (Code::red_stuff(10, 2).unwrap(), noise(50_000, 0));
    let layout = code.layout(payload.len());
    let mut mixed = bodies(layout, &payload);
    payload[12_345] ^= 1;
    mixed[10..].clone_from_slice(&bodies(layout, &payload)[10..]);
    let found = suspects(code, &summarize(layout, &mixed), |_| true);
    assert_eq!(Vec::from_iter(found), places(code)[10..]);
}

/// As when the bit has flipped between the sums of the rows and those of the columns.
#[test]
fn a_row_that_is_wrong_though_every_column_adds_up_is_suspected() {
    let layout = Code::grid(1000, 100, 5).unwrap().layout(1_000_000);
    let mut bodies = bodies(layout, &noise(1_000_000, 0));
    // The first byte is parity in both: in the first of a row, and throughout the first band.
    [200, 0].into_iter().for_each(|sliver| bodies[sliver][0] ^= 1);
    let found = suspects(layout.code(), &summarize(layout, &bodies), |_| true);
    assert!([0, 200].iter().all(|&it| found.contains(&(Axis::Primary, SliverIndex(it)))));
}
