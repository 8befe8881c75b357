//! Red Stuff against a plain one, which makes one library call for each row and each column.

use erasure::redstuff::{Rebuild, Source, rebuild, symbols};
use erasure::{Axis, Code, Error, Layout, SliverIndex};
use proptest::prelude::*;
use proptest::test_runner::TestRng;

mod reference;

use reference::{Symbol, extend};

const KEY: erasure::Key = [7; 32];

/// A stripe, with the whole n by n matrix that it extends to.
struct Stripe {
    code: Code,
    layout: Layout,
    payload: Vec<u8>,
    matrix: Vec<Vec<Symbol>>,
}

impl Stripe {
    fn new(code: Code, len: usize, rng: &mut TestRng) -> Stripe {
        let (layout, n) = (code.layout(len), code.shards());
        let mut payload = vec![0; len];
        rng.fill_bytes(&mut payload);
        let mut padded = payload.clone();
        padded.resize(code.quorum().to_read() * layout.row_len(), 0);
        let cells: Vec<Symbol> = padded.chunks(layout.symbol_len()).map(Vec::from).collect();
        let rows: Vec<_> =
            cells.chunks(code.quorum().to_write()).map(|row| extend(row, n)).collect();
        let column = |j: usize| rows.iter().map(|row| row[j].clone()).collect::<Vec<_>>();
        let columns: Vec<_> = (0..n).map(|j| extend(&column(j), n)).collect();
        let matrix = (0..n).map(|i| columns.iter().map(|c| c[i].clone()).collect()).collect();
        Stripe { code, layout, payload, matrix }
    }

    /// Where sliver `index` of `axis` crosses each of `others`.
    fn crossings(&self, axis: Axis, index: SliverIndex, others: &[SliverIndex]) -> Vec<u8> {
        let symbol = |other: &SliverIndex| match (axis, usize::from(index.0), usize::from(other.0))
        {
            (Axis::Primary, row, column) | (Axis::Secondary, column, row) => {
                &self.matrix[row][column]
            }
        };
        others.iter().flat_map(symbol).copied().collect()
    }

    fn padded_sliver(&self, axis: Axis, index: SliverIndex) -> Vec<u8> {
        let symbols = if axis == Axis::Primary {
            self.code.quorum().to_write()
        } else {
            self.code.quorum().to_read()
        };
        self.crossings(axis, index, &indices(symbols))
    }

    fn sliver(&self, axis: Axis, index: SliverIndex) -> Vec<u8> {
        let mut sliver = self.padded_sliver(axis, index);
        let cut = sliver.split_off(self.layout.body_len(axis, index));
        assert!(cut.iter().all(|&byte| byte == 0), "more than padding is cut off");
        sliver
    }
}

fn indices(n: usize) -> Vec<SliverIndex> {
    (0..n as u16).map(SliverIndex).collect()
}

fn below(bound: usize, rng: &mut TestRng) -> usize {
    rng.next_u64() as usize % bound
}

fn shuffled(n: usize, rng: &mut TestRng) -> Vec<SliverIndex> {
    let mut all = indices(n);
    all.sort_by_cached_key(|_| rng.next_u64());
    all
}

fn check_encode(stripe: &Stripe) {
    let all =
        Axis::BOTH.map(|axis| indices(stripe.code.shards()).into_iter().map(move |i| (axis, i)));
    let all: Vec<_> = all.into_iter().flatten().collect();
    let alone: Vec<_> = all.iter().map(|&sliver| vec![sliver]).collect();
    let slivers = stripe.layout.encode(&KEY, &stripe.payload, &alone, erasure::WorkerPool::ALONE);
    for (&(axis, index), sliver) in all.iter().zip(&slivers) {
        assert!(stripe.layout.split(sliver).0 == stripe.sliver(axis, index), "{axis:?} {index:?}");
        assert_eq!(stripe.layout.verify(&KEY, axis, index, sliver), Ok(()));
    }
    assert_eq!(stripe.layout.stored_len(), slivers.concat().len());

    // Only some, in one body, by several threads.
    let some = all.into_iter().rev().step_by(3).collect();
    let pool = erasure::WorkerPool::hurrying(usize::MAX);
    let expected: Vec<_> = slivers.into_iter().rev().step_by(3).flatten().collect();
    assert!(stripe.layout.encode(&KEY, &stripe.payload, &[some], pool) == [expected]);
}

/// The first of `order` that are enough give the payload, as do all, and one fewer doesn't.
fn check_decode(stripe: &Stripe, order: &[SliverIndex]) {
    let all: Vec<_> = order.iter().map(|&i| (i, stripe.sliver(Axis::Primary, i))).collect();
    let all: Vec<_> = all.iter().map(|(index, sliver)| (*index, &sliver[..])).collect();
    let useful: Vec<_> = all.iter().copied().filter(|(_, sliver)| !sliver.is_empty()).collect();
    let needed = stripe.layout.primaries_needed();
    for enough in [&useful[..needed], &useful[..needed + 1], &all[..]] {
        assert!(stripe.layout.decode(enough.iter().copied()).unwrap() == stripe.payload);
    }
    let too_few_twice = useful[..needed - 1].repeat(2);
    assert_eq!(stripe.layout.decode(too_few_twice), Err(Error::TooFew { missing: 1 }));
}

fn check_symbols(stripes: &[Stripe], axis: Axis, rng: &mut TestRng) {
    let mut asks = Vec::new();
    for stripe in stripes {
        let n = stripe.code.shards();
        for index in shuffled(n, rng).into_iter().take(50) {
            let wanted = shuffled(n, rng)[..below(n.min(40) + 1, rng)].to_vec();
            asks.push((stripe, index, stripe.sliver(axis, index), wanted));
        }
    }
    asks.sort_by_cached_key(|_| rng.next_u64());
    let sources: Vec<Source> = asks
        .iter()
        .map(|(stripe, _, sliver, wanted)| Source { layout: stripe.layout, body: sliver, wanted })
        .collect();
    let expected: Vec<_> = asks
        .iter()
        .map(|(stripe, index, _, wanted)| stripe.crossings(axis, *index, wanted))
        .collect();
    assert!(symbols(axis, &sources) == expected);
}

/// Helpers answer in one of two orders, so that some rebuilds share a decode and some don't.
fn check_rebuild(stripes: &[Stripe], rng: &mut TestRng) {
    let orders = [shuffled(4096, rng), shuffled(4096, rng)];
    let (mut batch, mut expected) = (Vec::new(), Vec::new());
    for (stripe, axis) in stripes
        .iter()
        .cycle()
        .take(3 * stripes.len())
        .flat_map(|stripe| Axis::BOTH.map(|axis| (stripe, axis)))
    {
        let n = stripe.code.shards();
        let targets = shuffled(n, rng)[..below(n.min(30) + 1, rng)].to_vec();
        let mut one = Rebuild::new(stripe.layout, axis, targets.len());
        let extra = below(2, rng);
        let helpers = orders[below(2, rng)].iter().copied().filter(|&helper| one.needs(helper));
        for helper in helpers.take(one.missing() + extra).collect::<Vec<_>>() {
            let missing = one.missing();
            if missing == 1 {
                assert_eq!(rebuild(&[one.clone()]), Err(Error::TooFew { missing }));
            }
            let answer = stripe.crossings(axis.other(), helper, &targets);
            one.add(helper, &answer).unwrap();
            one.add(helper, &vec![0xff; answer.len()]).unwrap();
            assert!(!one.needs(helper));
            assert_eq!(one.missing(), missing.saturating_sub(1));
        }
        batch.push(one);
        expected.push(targets.iter().map(|&t| stripe.padded_sliver(axis, t)).collect::<Vec<_>>());
    }
    assert!(rebuild(&batch).unwrap() == expected);
}

fn check_all(shapes: &[(Code, usize)], seed: [u8; 32]) {
    let rng = &mut TestRng::from_seed(proptest::test_runner::RngAlgorithm::ChaCha, &seed);
    let stripes: Vec<_> = shapes.iter().map(|&(code, len)| Stripe::new(code, len, rng)).collect();
    for stripe in &stripes {
        let n = stripe.code.shards();
        check_encode(stripe);
        check_decode(stripe, &shuffled(n, rng));
        check_decode(stripe, &indices(n).into_iter().rev().collect::<Vec<_>>());
    }
    for axis in Axis::BOTH {
        check_symbols(&stripes, axis, rng);
    }
    check_rebuild(&stripes, rng);
}

/// A code, and a few payload lengths: under a row, under the smallest matrix, near exact, and long.
fn shapes() -> impl Strategy<Value = Vec<(Code, usize)>> {
    let code = prop_oneof![4..12usize, 12..70usize]
        .prop_flat_map(|n| (1..=(n - 1) / 3).prop_map(move |f| Code::red_stuff(n, f).unwrap()));
    code.prop_flat_map(|code| {
        let unit = code.exact_fit(0);
        let len = prop_oneof![
            1..=2 * code.quorum().to_write() + 2,
            1..=unit,
            (1..50usize, 0..3usize).prop_map(move |(units, off)| units * unit + off - 1),
            1..200_000usize,
        ];
        prop::collection::vec((Just(code), len), 1..4)
    })
}

proptest! {
    #[test]
    fn small_codes_match(one in shapes(), another in shapes(), seed: [u8; 32]) {
        check_all(&[one, another].concat(), seed);
    }

    #[test]
    fn rows_of_a_range_hold_it_and_no_more(shapes in shapes(), a: usize, b: usize) {
        let (code, len) = shapes[0];
        let (layout, start, end) = (code.layout(len), a % (len + 2), b % (len + 2));
        let mut rows: Vec<_> = (start..end.min(len)).map(|at| (at / layout.row_len()) as u16).collect();
        rows.dedup();
        prop_assert_eq!(layout.rows_of(start..end).collect::<Vec<_>>(), rows);
    }
}

#[test]
fn a_thousand_shards_match() {
    let code = Code::red_stuff(1000, 100).unwrap();
    check_all(&[1, 101, 1801, 1_440_000, 3_000_001].map(|len| (code, len)), [1; 32]);
}

#[test]
fn extreme_codes_match() {
    for (n, f) in [(1000, 333), (600, 1), (1540, 513)] {
        check_all(&[(Code::red_stuff(n, f).unwrap(), 700_001)], [2; 32]);
    }
}

#[test]
fn symbols_grow_just_past_each_exact_fit() {
    let code = Code::red_stuff(1000, 100).unwrap();
    assert_eq!(
        [0, 2_879_999, 2_880_000].map(|n| code.exact_fit(n)),
        [1_440_000, 1_440_000, 2_880_000]
    );
    assert_eq!([1, 2_880_000, 2_880_001].map(|n| code.layout(n).symbol_len()), [2, 4, 6]);
    assert_eq!(code.layout(99).stored_len(), 99 + 200 * 100 + 1000 * 2 + 2000 * 44);
}

#[test]
fn bad_slivers_and_symbols_are_refused() {
    let layout = Code::red_stuff(4, 1).unwrap().layout(12);
    let (index, beyond) = (SliverIndex(1), SliverIndex(4));
    let wrong_length = Error::WrongLength { index, expected: 6, got: 5 };
    assert_eq!(layout.decode([(index, &[0; 5][..])]), Err(wrong_length));
    assert_eq!(layout.decode([(beyond, &[0; 6][..])]), Err(Error::NoSuchSliver(beyond)));
    let mut one = Rebuild::new(layout, Axis::Primary, 3);
    assert_eq!(one.add(index, &[0; 5]), Err(wrong_length));
    assert_eq!(one.add(beyond, &[0; 6]), Err(Error::NoSuchSliver(beyond)));
    assert_eq!(one.missing(), 3);
}
