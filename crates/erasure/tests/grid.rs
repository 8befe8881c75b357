//! The grid against a plain one, which makes one library call and then inserts parity byte by byte.

use std::collections::BTreeSet;

use erasure::{Axis, Code, Error, Layout, Plan, Reconstruction, SliverIndex, WorkerPool};
use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

mod reference;

const KEY: erasure::Key = [7; 32];

type Positions = BTreeSet<usize>;

/// n, f, the column's height, and the row's length that the grid is expected to choose.
#[derive(Clone, Copy, Debug)]
struct Shape(usize, usize, usize, usize);

const FLEET: Shape = Shape(1000, 100, 5, 25);

const SHAPES: [Shape; 10] = [
    Shape(4, 1, 2, 1),
    Shape(10, 2, 5, 1),
    Shape(20, 2, 5, 1),
    Shape(21, 6, 3, 1),
    Shape(50, 5, 5, 10),
    Shape(50, 16, 5, 1),
    Shape(100, 10, 5, 20),
    Shape(154, 9, 7, 22),
    Shape(208, 20, 4, 26),
    Shape(240, 1, 20, 12),
];

/// RAID-5 with rotating parity: member i gets a new piece i, the XOR of the others' pieces i.
fn protect(bodies: &mut [Vec<u8>], group: &[usize]) {
    let piece = bodies[group[0]].len() / (group.len() - 1);
    for (i, &member) in group.iter().enumerate() {
        bodies[member].splice(i * piece..i * piece, vec![0; piece]);
    }
    for at in 0..piece * group.len() {
        bodies[group[at / piece]][at] = group.iter().fold(0, |sum, &it| sum ^ bodies[it][at]);
    }
}

fn index(position: usize) -> SliverIndex {
    SliverIndex(position as u16)
}

struct Stripe {
    shape: Shape,
    layout: Layout,
    payload: Vec<u8>,
    slivers: Vec<Vec<u8>>,
}

impl Stripe {
    fn new(shape @ Shape(n, f, column, _): Shape, len: usize, rng: &mut TestRng) -> Stripe {
        let layout = Code::grid(n, f, column as u16).unwrap().layout(len);
        let mut payload = vec![0; len];
        rng.fill_bytes(&mut payload);
        let lists = Vec::from_iter((0..n).map(|at| vec![(Axis::Primary, index(at))]));
        let slivers = layout.encode(&KEY, &payload, &lists, WorkerPool::hurrying(usize::MAX));
        Stripe { shape, layout, payload, slivers }
    }

    fn check_against_the_reference(&self) {
        let (Shape(n, f, column, row), layout) = (self.shape, self.layout);
        let mut padded = self.payload.clone();
        padded.resize((n - 2 * f) * layout.row_len(), 0);
        let rows = Vec::from_iter(padded.chunks(layout.row_len()).map(Vec::from));
        let primaries = reference::extend(&rows, n);
        let mut bodies = primaries.clone();
        for first in (0..n).step_by(row).filter(|_| row > 1) {
            protect(&mut bodies, &Vec::from_iter(first..first + row));
        }
        for first in 0..n / column {
            protect(&mut bodies, &Vec::from_iter((first..n).step_by(n / column)));
        }
        for (at, sliver) in self.slivers.iter().enumerate() {
            assert!(layout.split(sliver).0 == bodies[at], "sliver {at} of {:?}", self.shape);
            assert_eq!(layout.verify(&KEY, Axis::Primary, index(at), sliver), Ok(()));
            let mut primary = layout.primary(index(at), sliver);
            primary.resize(layout.row_len(), 0);
            assert!(primary == primaries[at]);
        }
        assert_eq!(layout.stored_len(), self.slivers.concat().len());

        let some = (0..n).rev().step_by(3);
        let list = some.clone().map(|at| (Axis::Primary, index(at))).collect();
        let expected = Vec::from_iter(some.flat_map(|at| &self.slivers[at]).copied());
        assert!(layout.encode(&KEY, &self.payload, &[list], WorkerPool::ALONE) == [expected]);
    }

    fn decodes(&self, lost: &Positions) -> bool {
        let left = (0..self.shape.0).filter(|at| !lost.contains(at)).map(index);
        let primary = |it: SliverIndex| self.layout.primary(it, &self.slivers[it.position()]);
        let primaries = Vec::from_iter(left.clone().map(|it| (it, primary(it))));
        let decoded = self.layout.decode(primaries.iter().map(|(it, bytes)| (*it, &bytes[..])));
        assert_eq!(decoded.is_ok(), self.layout.can_decode(left));
        decoded.is_ok_and(|payload| payload == self.payload)
    }

    /// Checks the bytes of each loss's sum, as a repair and as a read would make them.
    fn sums(&self, lost: &Positions) -> Vec<Option<usize>> {
        let (layout, has) = (self.layout, |it: SliverIndex| !lost.contains(&it.position()));
        let sliver = |it: SliverIndex| has(it).then(|| &self.slivers[it.position()][..]);
        let check = |&at: &usize| {
            let sum = layout.code().sums(&[index(at)], has)?.remove(0);
            assert!(sum.add_up(layout, &KEY, sliver).unwrap() == self.slivers[at]);

            let (rows, plan) = ([index(at)], Plan::Sums(vec![sum]));
            let mut read = Reconstruction::new(layout, &rows, &plan).unwrap();
            for helper in plan.helpers().repeat(2) {
                read.add(helper, &layout.contributions(sliver(helper).into_iter(), &rows)).unwrap();
            }
            assert!(read.finish().unwrap() == [layout.primary(index(at), &self.slivers[at])]);
            Some(plan.helpers().len())
        };
        lost.iter().map(check).collect()
    }

    /// By peeling: a group with one loss gives it. What that never reaches may still have a sum.
    fn check_that_no_sum_is_missed(&self, lost: &Positions) {
        let Shape(n, _, column, row) = self.shape;
        let (width, mut left) = (n / column, lost.clone());
        let alone = |left: &Positions, at: usize| {
            left.iter().filter(|&it| it % width == at % width).count() == 1
                || row > 1 && left.iter().filter(|&it| it / row == at / row).count() == 1
        };
        while let Some(&at) = left.iter().find(|&&at| alone(&left, at)) {
            left.remove(&at);
        }
        for (&at, sum) in lost.iter().zip(self.sums(lost)) {
            let has_checksum = (at % width..n).step_by(width).any(|it| !lost.contains(&it));
            assert!(sum.is_some() || left.contains(&at) || !has_checksum, "{at} of {lost:?}");
        }
    }
}

fn rng(seed: [u8; 32]) -> TestRng {
    TestRng::from_seed(RngAlgorithm::ChaCha, &seed)
}

fn random(among: usize, count: usize, rng: &mut TestRng) -> Positions {
    let mut all = Vec::from_iter(0..among);
    all.sort_by_cached_key(|_| rng.next_u64());
    all.into_iter().take(count).collect()
}

proptest! {
    #[test]
    fn small_grids_match(
        shape in prop::sample::select(&SHAPES[..]),
        len in prop_oneof![1..300usize, 1..200_000usize],
        seed: [u8; 32],
    ) {
        let (Shape(n, f, column, _), rng) = (shape, &mut rng(seed));
        let stripe = Stripe::new(shape, len, rng);
        stripe.check_against_the_reference();
        // Anywhere; all among the data; and packed into whole columns, where parity helps least.
        let by_column = (0..2 * f).map(|i| i / column + i % column * (n / column)).collect();
        for lost in [random(n, 2 * f, rng), random(n - 2 * f, 2 * f, rng), by_column] {
            prop_assert!(stripe.decodes(&lost));
            stripe.check_that_no_sum_is_missed(&lost);
        }
    }

    #[test]
    fn a_wrong_byte_anywhere_is_noticed(
        code in prop::sample::select(vec![Code::grid(50, 5, 5), Code::red_stuff(11, 2)]),
        len in 1..5000usize,
        place: [prop::sample::Index; 3],
        flip in 1..=255u8,
    ) {
        let (code, payload) = (code.unwrap(), vec![0; len]);
        let (axis, at) = (*place[0].get(code.axes()), index(place[1].index(code.shards())));
        let layout = code.layout(len);
        let mut sliver = layout.encode(&KEY, &payload, &[vec![(axis, at)]], WorkerPool::ALONE).remove(0);
        // All bodies are zeros, so only the key tells them apart.
        for (other_axis, other) in Axis::BOTH.into_iter().flat_map(|a| code.indices().map(move |i| (a, i))) {
            let same_column = code.column_of(at).any(|it| it == other);
            let verdict = layout.verify(&KEY, other_axis, other, &sliver);
            prop_assert!(verdict.is_err() || same_column);
        }
        prop_assert_eq!(layout.verify(&[8; 32], axis, at, &sliver), Err(Error::WrongChecksum(at)));
        *place[2].get_mut(&mut sliver) ^= flip;
        prop_assert_eq!(layout.verify(&KEY, axis, at, &sliver), Err(Error::WrongChecksum(at)));
    }
}

#[test]
fn a_thousand_shards_match() {
    let rng = &mut rng([1; 32]);
    for len in [1, 153_600, 153_601, 1_000_003] {
        Stripe::new(FLEET, len, rng).check_against_the_reference();
    }
    Stripe::new(Shape(1000, 75, 8, 25), 700_001, rng).check_against_the_reference();
}

#[test]
fn adversarial_sets_of_200_decode_at_full_size() {
    let stripe = Stripe::new(FLEET, 23_040_000, &mut rng([2; 32]));
    let all = |keep: fn(usize) -> bool| Positions::from_iter((0..1000).filter(|&at| keep(at)));
    for (name, lost) in [
        ("40 whole columns", all(|at| at % 200 < 40)),
        ("40 scattered columns", all(|at| at % 5 == 0)),
        ("8 whole rows, all data", all(|at| at < 200)),
        ("all parity", all(|at| at >= 800)),
        ("two in each of 100 columns", all(|at| at < 400 && at % 200 < 100)),
        ("50 rectangles", all(|at| at < 400 && at % 2 == 0)),
        ("the data of 50 columns", all(|at| at < 800 && at % 200 < 50)),
        ("half data, half parity", all(|at| (700..900).contains(&at))),
    ] {
        assert_eq!(lost.len(), 200, "{name}");
        assert!(stripe.decodes(&lost), "{name}");
        stripe.check_that_no_sum_is_missed(&lost);
    }
    assert!(!stripe.decodes(&(0..201).collect()));
}

#[test]
fn any_three_losses_have_sums_but_not_a_rectangle() {
    let stripe = Stripe::new(Shape(50, 5, 5, 10), 1000, &mut rng([3; 32]));
    for (a, b) in (0..50).flat_map(|a| (0..a).map(move |b| (a, b))) {
        for c in 0..b {
            assert!(stripe.sums(&[a, b, c].into()).iter().all(Option::is_some));
        }
    }
    assert_eq!(stripe.sums(&[0, 1, 10, 11].into()), [None; 4]);
}

#[test]
fn a_wrong_sum_is_refused() {
    let Stripe { layout, slivers, .. } = Stripe::new(FLEET, 500_000, &mut rng([4; 32]));
    let sum = layout.code().sums(&[index(7)], |it| it != index(7)).unwrap().remove(0);
    let wrong = Err(Error::WrongChecksum(index(7)));
    let next_column = |it: SliverIndex| Some(&slivers[it.position() + 1][..]);
    assert_eq!(sum.add_up(layout, &KEY, next_column), wrong);
    let one_wrong_term = |it: SliverIndex| Some(&slivers[it.position().min(806)][..]);
    assert_eq!(sum.add_up(layout, &KEY, one_wrong_term), wrong);
}

#[test]
fn primaries_grow_in_steps_of_192_bytes_and_taller_columns_store_less() {
    let code = Code::grid(1000, 100, 5).unwrap();
    assert_eq!([1, 153_600, 153_601].map(|len| code.layout(len).row_len()), [192, 192, 384]);
    for (f, column, thousandths) in [(100, 5, 1628), (100, 8, 1489), (75, 8, 1402)] {
        let code = Code::grid(1000, f, column).unwrap();
        let len = code.exact_fit(24_000_000);
        assert_eq!(1000 * code.layout(len).stored_len() / len, thousandths);
    }
}

#[test]
fn a_count_that_makes_no_grid_is_refused_with_one_that_does() {
    let why = |n, f, column| Code::grid(n, f, column).unwrap_err().to_string();
    assert_eq!(
        why(1024, 100, 5),
        "1024 shards don't make a grid with columns of 5: try 1025 shards"
    );
    assert!(why(265, 20, 5).ends_with("try 270 shards"));
    assert!(why(4, 1, 5).ends_with("try 10 shards"));
    assert_eq!(why(1000, 100, 1), "a column of the grid has 2 to 20 shards, not 1");
    for (n, column) in (4..=300).flat_map(|n| [3, 5, 8].map(|column| (n, column))) {
        let f = (n / 10).max(1);
        if let Err(erasure::Unworkable::Grid { nearby, .. }) = Code::grid(n, f, column) {
            assert!(
                Code::grid(nearby, f, column).is_ok()
                    && nearby.abs_diff(n) <= 2 * usize::from(column)
            );
        }
    }
}
