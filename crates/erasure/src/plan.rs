//! How to get back some slivers of a stripe, for a degraded read or for a repair.

use std::collections::BTreeSet;

use crate::{Axis, Layout, SliverIndex, Sum};

/// One plan covers a stripe and all its losses, since a decode for any of them serves them all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plan {
    /// A sum for each wanted sliver, in order. Each helper gives its sliver as it is.
    Sums(Vec<Sum>),
    /// Each of these gives one symbol for each wanted sliver. There may be more than enough of them.
    Symbols(Vec<SliverIndex>),
    /// Enough shards give their primaries, and the stripe is decoded.
    Decode,
    TooFew,
}

impl Plan {
    /// The slivers that a sum or the symbols are made from, in order. Their axis is the
    /// [helping](crate::Code::helping) one.
    pub fn helpers(&self) -> Vec<SliverIndex> {
        match self {
            Plan::Sums(sums) => {
                let terms = sums.iter().flat_map(|sum| sum.terms.iter().copied());
                BTreeSet::from_iter(terms).into_iter().collect()
            }
            Plan::Symbols(helpers) => helpers.clone(),
            Plan::Decode | Plan::TooFew => vec![],
        }
    }
}

impl Layout {
    /// The way to the `wanted` slivers of `axis` that moves the fewest bytes, from those that
    /// somebody `has`.
    pub fn plan(
        self,
        axis: Axis,
        wanted: &[SliverIndex],
        has: impl Fn(Axis, SliverIndex) -> bool,
    ) -> Plan {
        let can_decode =
            || self.can_decode(self.code.indices().filter(|&index| has(Axis::Primary, index)));
        let local = match self.code.grid {
            Some(_) => self.code.sums(wanted, |index| has(axis, index)).map(Plan::Sums),
            None => self.symbol_helpers(axis, |index| has(axis.other(), index)).map(Plan::Symbols),
        };
        match local {
            Some(Plan::Sums(sums)) if self.decode_is_cheaper(&sums) && can_decode() => Plan::Decode,
            Some(plan) => plan,
            None if can_decode() => Plan::Decode,
            None => Plan::TooFew,
        }
    }

    /// Whoever adds up a sum has one term, and sends the result on. Whoever decodes fetches the
    /// payload's worth of primaries, and sends every result on.
    fn decode_is_cheaper(self, sums: &[Sum]) -> bool {
        let sliver = self.sliver_len(Axis::Primary, SliverIndex(0));
        let terms: usize = sums.iter().map(|sum| sum.terms.len()).sum();
        self.primaries_needed() * self.row_len() + sums.len() * sliver < terms * sliver
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Code;

    /// A plan, by how many slivers it takes.
    #[derive(Debug, PartialEq)]
    enum Takes {
        Terms(Vec<usize>),
        Symbols(usize),
        Decode,
        TooFew,
    }

    fn plan(code: Code, len: usize, lost: impl IntoIterator<Item = u16>) -> Takes {
        let lost = Vec::from_iter(lost.into_iter().map(SliverIndex));
        match code.layout(len).plan(Axis::Primary, &lost, |_, index| !lost.contains(&index)) {
            Plan::Sums(sums) => Takes::Terms(sums.iter().map(|sum| sum.terms.len()).collect()),
            Plan::Symbols(helpers) => Takes::Symbols(helpers.len()),
            Plan::Decode => Takes::Decode,
            Plan::TooFew => Takes::TooFew,
        }
    }

    const FULL: usize = 23_040_000;

    #[test]
    fn the_grid_adds_up_what_it_can_and_decodes_the_rest() {
        use Takes::*;
        let code = Code::grid(1000, 100, 5).unwrap();
        let table: [(&str, usize, Vec<u16>, Takes); 11] = [
            ("one loss", FULL, vec![7], Terms(vec![4])),
            ("two in a row", FULL, vec![7, 8], Terms(vec![4, 4])),
            ("two in a column", FULL, vec![7, 207], Terms(vec![24, 24])),
            ("three corners", FULL, vec![7, 8, 207], Terms(vec![27, 4, 24])),
            ("a rectangle", FULL, vec![7, 8, 207, 208], Decode),
            ("a rectangle, and another", FULL, vec![7, 8, 207, 208, 555], Decode),
            ("a whole column has no checksums", FULL, vec![7, 207, 407, 607, 807], Decode),
            ("a whole band", FULL, (0..200).collect(), Terms(vec![4; 200])),
            (
                "two in each of 16 columns",
                FULL,
                (0..32).map(|i| i % 8 * 25 + i / 8 * 200 + i / 16).collect(),
                Decode,
            ),
            ("a stripe of one row", 100, vec![7], Decode),
            ("over 2f", FULL, (0..101).chain(200..300).collect(), TooFew),
        ];
        for (name, len, lost, takes) in table {
            assert_eq!(plan(code, len, lost), takes, "{name}");
        }
        // Each of these has a sum, but beyond 2f there is no decode, however dear the sums are.
        assert!(matches!(plan(code, FULL, (0..200).chain([200])), Terms(_)));
    }

    #[test]
    fn a_small_grid_has_no_rows() {
        let code = Code::grid(20, 2, 5).unwrap();
        assert_eq!(plan(code, 460_000, [1, 2]), Takes::Terms(vec![4, 4]));
        assert_eq!(plan(code, 460_000, [1, 5]), Takes::Decode);
    }

    #[test]
    fn red_stuff_takes_symbols_while_there_are_enough() {
        let code = Code::red_stuff(1000, 100).unwrap();
        assert_eq!(plan(code, FULL, [7]), Takes::Symbols(999));
        assert_eq!(plan(code, FULL, 0..100), Takes::Symbols(900));
        assert_eq!(plan(code, FULL, 0..101), Takes::Decode);
        assert_eq!(plan(code, FULL, 0..201), Takes::TooFew);
        // Of a payload of 50 symbols, only 50 systematic secondaries are more than zeros.
        assert_eq!(plan(code, 100, [0]), Takes::Symbols(49 + 100));
    }

    #[test]
    fn a_sum_along_a_row_names_a_sliver_that_has_the_checksum() {
        let lost = [7, 207].map(SliverIndex);
        let code = Code::grid(1000, 100, 5).unwrap();
        let sums = code.sums(&lost, |index| !lost.contains(&index)).unwrap();
        assert!(sums.iter().all(|sum| sum.checksums_from == SliverIndex(407)));
    }
}
