//! The `Range` header (RFC 9110, section 14).

use std::ops::Range;

#[derive(Debug, PartialEq, Eq)]
pub enum Wanted {
    Whole,
    Part(Range<u64>),
    Unsatisfiable,
}

/// Several ranges at once, or a unit other than bytes, get the whole blob, as the RFC allows.
pub fn parse(header: &str, size: u64) -> Wanted {
    match header.trim().strip_prefix("bytes=") {
        Some(spec) if !spec.contains(',') => within(spec, size)
            .filter(|range| !range.is_empty())
            .map_or(Wanted::Unsatisfiable, Wanted::Part),
        _ => Wanted::Whole,
    }
}

fn within(spec: &str, size: u64) -> Option<Range<u64>> {
    let number = |digits: &str| {
        let valid = !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_digit());
        valid.then(|| digits.parse().unwrap_or(u64::MAX))
    };
    Some(match spec.trim().split_once('-')? {
        ("", suffix) => size.saturating_sub(number(suffix)?)..size,
        (first, "") => number(first)?..size,
        (first, last) => number(first)?..number(last)?.saturating_add(1).min(size),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{Wanted::*, *};

    proptest! {
        #[test]
        fn a_part_lies_within_the_blob(
            header in prop_oneof![" ?bytes= ?[0-9]{0,22}-[0-9]{0,22}", "bytes=[-0-9, +é]{0,9}", ".*"],
            size in prop_oneof![0..20u64, any::<u64>(), Just(u64::MAX)],
        ) {
            if let Part(range) = parse(&header, size) {
                prop_assert!(range.start < range.end && range.end <= size);
            }
        }
    }

    #[test]
    fn each_form() {
        for (header, wanted) in [
            ("bytes=2-4", Part(2..5)),
            ("bytes=2-", Part(2..10)),
            ("bytes=-3", Part(7..10)),
            ("bytes=-30", Part(0..10)),
            ("bytes=9-99999999999999999999999", Part(9..10)),
            ("bytes=10-", Unsatisfiable),
            ("bytes=4-2", Unsatisfiable),
            ("bytes=-0", Unsatisfiable),
            ("bytes=-", Unsatisfiable),
            ("bytes=+1-x", Unsatisfiable),
            ("bytes=0-1,4-5", Whole),
            ("frames=0-1", Whole),
        ] {
            assert_eq!(parse(header, 10), wanted, "{header}");
        }
        assert_eq!(parse("bytes=0-", 0), Unsatisfiable);
    }
}
