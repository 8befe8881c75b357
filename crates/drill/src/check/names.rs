//! The promises about names, holds and deletion. Each name or hold is a register.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::history::{Act, Deed, Event, Moment};

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let mut places = BTreeMap::<&str, Vec<&Deed>>::new();
    for event in events {
        match event {
            Event::Deed(deed) => places.entry(&deed.place).or_default().push(deed),
            Event::Settled { name, readable } => {
                verdict
                    .expect(Promise::ReadableAtEnd, *readable, || format!("{name} got no answer"));
            }
            &Event::Dropped { size, status } => {
                let saved = places.values().flatten().any(|it| it.act == Act::Wrote(Some(size)));
                let gone = status == Some(410) || status == Some(404) && !saved;
                verdict.expect(Promise::DroppedBlobsGo, gone, || {
                    format!("the blob of {size} bytes, which nothing keeps, ended as {status:?}")
                });
            }
            _ => {}
        }
    }
    for deeds in places.values() {
        for deed in deeds {
            let (promise, kept) = match deed.act {
                Act::Saw(seen) => (Promise::NamesAndHoldsLast, may_see(deeds, deed, seen)),
                Act::WrongBytes => (Promise::RightBytes, false),
                Act::Refused(_) => (Promise::OnlyRetryableErrors, false),
                Act::Wrote(_) | Act::MayWrite(_) => continue,
            };
            verdict.expect(promise, kept, || format!("{deed:?}"));
        }
    }
}

/// A read may see a write that began before the read ended, unless something else was written or
/// seen wholly between the two.
fn may_see(deeds: &[&Deed], read: &Deed, seen: Option<u64>) -> bool {
    let done_by = first_seen_if_unique(deeds, seen).unwrap_or(Moment::INFINITY);
    let writes = deeds.iter().filter(|it| it.began < read.ended).filter_map(|it| match it.act {
        Act::Wrote(size) if size == seen => Some(it.ended.min(done_by)),
        Act::MayWrite(size) if size == seen => Some(done_by),
        _ => None,
    });
    let mut ends = writes.chain(seen.is_none().then_some(Moment::NEG_INFINITY));
    ends.any(|written| {
        let mut between = deeds.iter().filter(|it| written < it.began && it.ended < read.began);
        !between.any(|it| matches!(it.act, Act::Wrote(size) | Act::Saw(size) if size != seen))
    })
}

/// If only one write had this blob, it had taken effect when a read first saw it, answered or not.
fn first_seen_if_unique(deeds: &[&Deed], blob: Option<u64>) -> Option<Moment> {
    let writes = [Act::Wrote(blob), Act::MayWrite(blob)];
    let unique = blob.is_some() && deeds.iter().filter(|it| writes.contains(&it.act)).count() == 1;
    let sightings = deeds.iter().filter(|it| unique && it.act == Act::Saw(blob));
    sightings.map(|it| it.ended).reduce(Moment::min)
}

#[cfg(test)]
mod tests {
    use super::{Act::*, *};

    fn violations(deeds: &[(u8, u8, Act)], then: Option<Event>) -> usize {
        let deed = |(began, ended, act): &(u8, u8, Act)| {
            let (began, ended) = (f64::from(*began), f64::from(*ended));
            Event::Deed(Deed { place: "a".into(), began, ended, act: act.clone() })
        };
        let mut verdict = Verdict::default();
        check(&deeds.iter().map(deed).chain(then).collect::<Vec<_>>(), &mut verdict);
        verdict.violations()
    }

    #[test]
    fn lost_stale_invented_and_undeleted_values_are_caught() {
        let (a, b) = (Some(1), Some(2));
        for history in [
            &[(0, 1, Wrote(a)), (2, 3, Saw(None))][..],
            &[(0, 1, Wrote(a)), (2, 3, Wrote(b)), (4, 5, Saw(a))],
            &[(0, 1, Wrote(a)), (2, 3, Wrote(None)), (4, 5, Saw(a))],
            &[(0, 1, Wrote(a)), (2, 9, MayWrite(b)), (3, 4, Saw(b)), (5, 6, Saw(a))],
            &[(0, 1, Saw(a)), (2, 3, Wrote(a))],
            &[(0, 1, MayWrite(a)), (2, 3, Saw(a)), (4, 5, Wrote(b)), (6, 7, Saw(a))],
            &[(0, 9, Wrote(a)), (0, 9, Wrote(b)), (1, 2, Saw(a)), (3, 4, Saw(b)), (5, 6, Saw(a))],
        ] {
            assert_eq!(violations(history, None), 1, "{history:?}");
        }
        for status in [None, Some(404)] {
            assert_eq!(
                violations(&[(0, 1, Wrote(a))], Some(Event::Dropped { size: 1, status })),
                1
            );
        }
    }

    #[test]
    fn overlapping_and_unanswered_writes_may_fall_either_way() {
        let (a, b) = (Some(1), Some(2));
        for history in [
            &[(0, 3, Wrote(a)), (1, 2, Saw(None)), (1, 2, Saw(a))][..],
            &[(0, 1, MayWrite(a)), (2, 3, Wrote(b)), (4, 5, Saw(b)), (6, 7, Saw(a))],
            &[
                (0, 1, Wrote(a)),
                (2, 3, Saw(a)),
                (4, 5, Wrote(b)),
                (6, 7, MayWrite(a)),
                (8, 9, Saw(a)),
            ],
        ] {
            assert_eq!(violations(history, None), 0, "{history:?}");
        }
    }
}
