//! The `Range` header (RFC 9110, section 14), on either of a gateway's ports.

use std::ops::Range;

#[derive(Debug, PartialEq, Eq)]
pub enum Wanted {
    Whole,
    Part(Range<u64>),
    Unsatisfiable,
    /// The RFC lets a server refuse it, as the HTTP API does, or ignore it, as S3 does.
    Malformed,
}

/// Several ranges at once, or a unit other than bytes, get the whole blob, as the RFC allows.
pub fn parse(header: &str, size: u64) -> Wanted {
    let Some((unit, list)) = header.trim().split_once('=') else { return Wanted::Whole };
    if !unit.eq_ignore_ascii_case("bytes") {
        return Wanted::Whole;
    }
    let spec = match Vec::from_iter(list.split(',').map(str::trim).filter(|it| !it.is_empty()))[..]
    {
        [] => return Wanted::Malformed,
        [spec] => spec,
        _ => return Wanted::Whole,
    };
    within(spec, size).unwrap_or(Wanted::Malformed)
}

fn within(spec: &str, size: u64) -> Option<Wanted> {
    let number = |digits: &str| {
        let valid = !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_digit());
        valid.then(|| digits.parse().unwrap_or(u64::MAX))
    };
    let range = match spec.split_once('-')? {
        // The end of an empty blob is all of it, and no `Content-Range` can say so.
        ("", suffix) if size == 0 && number(suffix)? > 0 => return Some(Wanted::Whole),
        ("", suffix) => size.saturating_sub(number(suffix)?)..size,
        (first, "") => number(first)?..size,
        (first, last) if number(first)? > number(last)? => return None,
        (first, last) => number(first)?..number(last)?.saturating_add(1).min(size),
    };
    Some(if range.is_empty() { Wanted::Unsatisfiable } else { Wanted::Part(range) })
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
            ("bytes=4-2", Malformed),
            ("bytes=-0", Unsatisfiable),
            ("bytes=-", Malformed),
            ("bytes=+1-x", Malformed),
            ("Bytes=2-4", Part(2..5)),
            ("bytes=, 2-4 ,", Part(2..5)),
            ("bytes=0-1,4-5", Whole),
            ("frames=0-1", Whole),
        ] {
            assert_eq!(parse(header, 10), wanted, "{header}");
        }
        assert_eq!(parse("bytes=0-", 0), Unsatisfiable);
        assert_eq!(parse("bytes=-1", 0), Whole);
    }
}
