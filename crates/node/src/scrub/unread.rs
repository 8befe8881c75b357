//! What is left to read back since the last switch, and how soon. There is no I/O here.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use protocol::{
    Axis, Extent, Lease, Shard, Slice, StripeId, StripeNumber, StripeSet, Volume,
    fleet::{ReadScope, Turns},
};
use tokio::time::Instant;

use super::{STRIPES_A_READ, stretches::Stretches};
use crate::throttle::FIRST_SHARE;

/// For the last read's damage to be counted, and for the report to reach the ledger. Or, if the node
/// fails in that read, for its 5 s of silence to be heard of, and the change to finish without it.
pub const TIME_TO_REPORT: Duration = Duration::from_secs(8);

/// A disk's timed rate may be off by this factor, either way.
const DISK_RATE_WITHIN: f64 = 1.5;

/// A helper's scan has ended when it has read nothing for this long. Calls for it come every 2 s
/// at least.
const SCAN_ENDS_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Unread {
    /// A read that began before a switch says nothing of the time after it.
    pub switches: u64,
    parts: BTreeMap<(Slice, Part), UnreadPart>,
    scope: Option<ReadScope>,
    /// The slices whose skipped stripes have been compared with that.
    in_scope: BTreeSet<Slice>,
    /// When it heard that this change reads only a turn.
    turn_began: Option<Instant>,
    /// Those that were listed before the node could tell what is garbage.
    with_garbage: Vec<Slice>,
    /// All else that a restart needs has been verified.
    pub is_restartable: bool,
    /// When the running change is.
    pub due: Option<Instant>,
    /// The node's average when the slices were listed.
    pub sliver_bytes: f64,
    /// The stripe that a helper's scan last read, and when it last read any.
    scanned_to: BTreeMap<(Volume, Part), StripeNumber>,
    scanned_at: Option<Instant>,
    pub stretches: Arc<Stretches>,
}

/// A scan reads one axis. And the store's lists of where slivers lie cover a thousand extents each,
/// so they are read once, and not with every step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Lists,
    Slivers(Axis),
}

const PRIMARIES: Part = Part::Slivers(Axis::Primary);
const SECONDARIES: Part = Part::Slivers(Axis::Secondary);

#[derive(Default)]
struct UnreadPart {
    untried: StripeSet,
    /// These are tried again once all else has been, so that they hold up no other slice.
    refused: StripeSet,
    /// Held at the switch, and not in the scope so far.
    skipped: StripeSet,
}

/// The stripes for one read, and the slices of one volume that it is made in.
pub struct Page {
    switches: u64,
    pub slices: Vec<Slice>,
    /// The lists, or the slivers of one axis or both.
    pub parts: Vec<Part>,
    pub stripes: StripeSet,
    /// All that is left has been refused before.
    pub begins_again: bool,
}

/// Bytes a second.
#[derive(Clone, Copy)]
pub struct Speeds {
    pub rate: u64,
    pub disk: Option<u64>,
}

impl Speeds {
    /// At most.
    pub fn time_for(self, bytes: u64) -> Duration {
        let disk = self.disk.map_or(f64::MAX, |it| it as f64 / DISK_RATE_WITHIN);
        let seconds = bytes as f64 / disk.min(self.rate as f64).max(1.0);
        Duration::from_secs_f64(seconds.min(u32::MAX.into()))
    }
}

impl Unread {
    pub fn begin_anew(&mut self) {
        *self = Unread { switches: self.switches + 1, ..Unread::default() };
    }

    /// Every unread slice must be [listed](Self::list) again before the next report.
    pub fn set_scope(&mut self, scope: Option<&ReadScope>, now: Instant) {
        if scope != self.scope.as_ref() {
            (self.scope, self.in_scope) = (scope.cloned(), BTreeSet::new());
        }
        if scope.is_some_and(|it| it.turn.of > Turns::ONE) {
            self.turn_began.get_or_insert(now);
        }
    }

    pub fn scope_revision(&self) -> u32 {
        self.scope.as_ref().map_or(0, |scope| scope.revision)
    }

    pub fn is_listed(&self) -> bool {
        !self.parts.is_empty()
    }

    pub fn is_read(&self, slice: Slice) -> bool {
        let is_done = |part| self.parts.get(&(slice, part)).is_some_and(UnreadPart::is_empty);
        [Part::Lists, PRIMARIES, SECONDARIES].into_iter().all(is_done)
    }

    pub fn is_all_read(&self) -> bool {
        self.parts.values().all(UnreadPart::is_empty)
    }

    /// Whether a running change waits for any of it.
    pub fn is_awaited(&self) -> bool {
        self.due.is_some() && !self.is_all_read()
    }

    pub fn slivers(&self) -> u64 {
        let slivers = self.parts.iter().filter(|((_, part), _)| *part != Part::Lists);
        slivers.map(|(_, it)| it.untried.len() + it.refused.len()).sum()
    }

    /// Whether reading must now go ahead of repair. The change can give up on a holder that is healing
    /// damage, but not on all the helpers that it keeps from reading. If it is too late anyway, repair
    /// had better have the rate and the disk.
    ///
    /// A turn goes ahead from half of the bound on, to leave time to follow up what it finds.
    pub fn is_urgent(&self, debt: usize, speeds: Speeds, now: Instant) -> bool {
        let (least, most) = self.seconds_needed(debt, speeds);
        let half = self.turn_began.and_then(|it| self.seconds_left(it)).unwrap_or(0.0) / 2.0;
        let urgent = least..half.max(most / FIRST_SHARE + TIME_TO_REPORT.as_secs_f64());
        self.seconds_left(now).is_some_and(|left| urgent.contains(&left)) && !self.is_all_read()
    }

    /// Whether repair has kept it from reading for so long that the reading might take half of the
    /// time that is left.
    pub fn is_behind(&self, speeds: Speeds, now: Instant) -> bool {
        self.seconds_left(now).is_some_and(|left| left < 2.0 * self.seconds_needed(0, speeds).1)
    }

    pub fn time_needed(&self, speeds: Speeds) -> Duration {
        speeds.time_for((self.slivers() as f64 * self.sliver_bytes) as u64)
    }

    /// At least, and at most. The debt has been read, and has yet to be paid for.
    fn seconds_needed(&self, debt: usize, Speeds { rate, disk }: Speeds) -> (f64, f64) {
        let bytes = self.slivers() as f64 * self.sliver_bytes;
        let by_rate = (debt as f64 + bytes) / rate as f64;
        let by_disk = disk.map_or(0.0, |disk| bytes / disk.max(1) as f64);
        (by_rate.max(by_disk / DISK_RATE_WITHIN), by_rate.max(by_disk * DISK_RATE_WITHIN))
    }

    fn seconds_left(&self, now: Instant) -> Option<f64> {
        self.due.map(|due| due.saturating_duration_since(now).as_secs_f64())
    }

    pub fn has(&self, axis: Axis, (stripe, shard): (StripeId, Shard)) -> bool {
        let left = self.parts.get(&(stripe.slice(shard), Part::Slivers(axis)));
        left.is_some_and(|it| it.untried.contains(stripe.number))
    }

    /// Takes in slivers that were sound on the disk, in a read that began after so many switches.
    pub fn note_sound(&mut self, switches: u64, axis: Axis, slivers: &[(StripeId, Shard)]) {
        for (stripe, shard) in slivers.iter().filter(|_| switches == self.switches) {
            if let Some(left) = self.parts.get_mut(&(stripe.slice(*shard), Part::Slivers(axis))) {
                left.untried.remove(stripe.number);
            }
        }
    }

    /// A helper's scan will go on from here, and read what follows.
    pub fn note_scan(&mut self, axis: Axis, last: StripeId, now: Instant) {
        self.scanned_to.insert((last.volume, Part::Slivers(axis)), last.number);
        self.scanned_at = Some(now);
    }

    /// Fixes what has to be read of a slice, so that no amount of uploading or healing adds to it.
    /// Only a wider scope does. The lists are read whole in any scope.
    pub fn list(&mut self, slice: Slice, held: impl Fn(Axis) -> StripeSet) {
        if !self.parts.contains_key(&(slice, Part::Lists)) {
            let [primaries, secondaries] = Axis::BOTH.map(held);
            let either = match secondaries.is_subset(&primaries) {
                true => primaries.clone(),
                false => &primaries | &secondaries,
            };
            self.parts.insert(
                (slice, Part::Lists),
                UnreadPart { untried: either, ..UnreadPart::default() },
            );
            for (part, skipped) in [(PRIMARIES, primaries), (SECONDARIES, secondaries)] {
                self.parts.insert((slice, part), UnreadPart { skipped, ..UnreadPart::default() });
            }
            self.with_garbage.push(slice);
        }
        if self.in_scope.insert(slice) {
            let slivers = self.parts.range_mut((slice, PRIMARIES)..=(slice, SECONDARIES));
            slivers.for_each(|(_, left)| left.widen(slice, self.scope.as_ref()));
        }
    }

    /// Takes garbage off the list, once for each slice, or it would seem to need time.
    pub fn drop_garbage(&mut self, garbage: impl Fn(Volume, &StripeSet) -> Option<StripeSet>) {
        let parts = &mut self.parts;
        self.with_garbage.retain(|&slice| {
            let Some(garbage) = garbage(slice.volume, &parts[&(slice, Part::Lists)].untried) else {
                return true;
            };
            let of_slice = parts.range_mut((slice, Part::Lists)..=(slice, SECONDARIES));
            for (_, left) in of_slice {
                left.untried -= &garbage;
                left.skipped -= &garbage;
            }
            false
        });
    }

    /// Unless it is urgent, it leaves to a scan what that is about to read.
    pub fn next(&mut self, most_slices: usize, is_urgent: bool, now: Instant) -> Option<Page> {
        let begins_again = self.parts.values().all(|it| it.untried.is_empty());
        if begins_again {
            self.parts.values_mut().for_each(|it| it.untried = std::mem::take(&mut it.refused));
        }
        let yields = !is_urgent && self.scanned_at.is_some_and(|at| now < at + SCAN_ENDS_AFTER);
        let first_of = |(slice, part): (Slice, Part)| {
            let end = self.scanned_to.get(&(slice.volume, part)).filter(|_| yields);
            let untried = self.parts[&(slice, part)].untried.iter();
            let ours = untried.take_while(|number| end.is_none_or(|end| number < end));
            StripeSet::from_iter(ours.take(STRIPES_A_READ))
        };
        // Only slivers are paid for, so the lists keep in step with those.
        let is_ahead = |&(slice, part): &(Slice, Part)| {
            let first = |part| self.parts[&(slice, part)].untried.min();
            part == Part::Lists && first(PRIMARIES).is_some_and(|it| Some(it) < first(part))
        };
        let keys = self.parts.keys().filter(|key| !is_ahead(key));
        let mut pages = keys.map(|&key| (key, first_of(key)));
        let ((first, part), mut stripes) = pages.find(|(_, stripes)| !stripes.is_empty())?;
        // Slices that share a read in one lease's turn don't share the next one's.
        if self.turn_began.is_some() && part != Part::Lists {
            let lease = Lease::of(StripeId { volume: first.volume, number: stripes.min()? });
            stripes = stripes.within(lease.extents());
        }
        let mut parts = vec![part];
        // A stripe's two slivers were written together.
        if part == PRIMARIES {
            let both = &stripes & &first_of((first, SECONDARIES));
            if both.min() == stripes.min() {
                stripes = both;
                parts.push(SECONDARIES);
            } else {
                stripes -= &both;
            }
        }
        let later = self.parts.range((first, part)..);
        let alike = later.take_while(|((slice, _), _)| slice.volume == first.volume);
        let alike = alike.filter(|(key, it)| key.1 == part && !it.untried.is_disjoint(&stripes));
        let slices = alike.map(|(key, _)| key.0).take(most_slices).collect();
        Some(Page { switches: self.switches, slices, parts, stripes, begins_again })
    }

    pub fn note(&mut self, page: &Page, tried: &StripeSet, refused: &StripeSet) {
        for &slice in page.slices.iter().filter(|_| page.switches == self.switches) {
            for &part in &page.parts {
                let left = self.parts.get_mut(&(slice, part)).expect("only a switch unlists one");
                left.refused |= refused & &left.untried;
                left.untried -= tried;
            }
        }
    }
}

impl UnreadPart {
    fn widen(&mut self, slice: Slice, scope: Option<&ReadScope>) {
        let (mut covered, mut from) = (self.skipped.clone(), Extent(0));
        while let Some(scope) = scope
            && let Some((extent, _)) = self.skipped.extents_from(from).next()
        {
            let lease = Lease::of(StripeId { volume: slice.volume, number: extent.stripe(0) });
            // No lease has the numbers beyond the last block.
            if !lease.extents().contains(&extent) {
                break;
            } else if !scope.covers(slice, lease.block) {
                covered.remove_within(lease.extents());
            }
            from = lease.extents().end;
        }
        self.skipped -= &covered;
        self.untried |= covered;
    }

    fn is_empty(&self) -> bool {
        self.untried.is_empty() && self.refused.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::scrub::damage::tests::eight_turns;

    fn slice(volume: u16, shard: u16) -> Slice {
        Slice { volume: Volume(volume), shard: Shard(shard) }
    }

    fn stripe(number: u64) -> StripeId {
        StripeId { volume: Volume(0), number: StripeNumber(number) }
    }

    fn stripes(numbers: Range<u64>) -> StripeSet {
        numbers.map(StripeNumber).collect()
    }

    /// Lists these stripes on both axes, with their lists already read.
    fn list(unread: &mut Unread, slice: Slice, numbers: Range<u64>) {
        unread.list(slice, |_| stripes(numbers.clone()));
        unread.parts.get_mut(&(slice, Part::Lists)).unwrap().untried = StripeSet::new();
    }

    fn next(unread: &mut Unread, most_slices: usize) -> Option<Page> {
        unread.next(most_slices, false, Instant::now())
    }

    #[test]
    fn only_what_was_held_at_the_switch_is_read_and_a_volume_s_slices_share_reads() {
        let mut unread = Unread::default();
        assert!(!unread.is_read(slice(0, 0)), "it isn't listed yet");
        for (slice, held) in
            [(slice(0, 0), 0), (slice(0, 1), 4), (slice(0, 2), 4), (slice(1, 0), 4)]
        {
            unread.list(slice, |_| stripes(0..held));
            unread.list(slice, |_| stripes(0..100));
        }
        assert!(unread.is_read(slice(0, 0)));
        assert_eq!(unread.slivers(), 24);
        for expected in [&[slice(0, 1), slice(0, 2)][..], &[slice(1, 0)]] {
            for parts in [&[Part::Lists][..], &[PRIMARIES, SECONDARIES]] {
                let page = next(&mut unread, 16).unwrap();
                assert_eq!((&page.slices[..], &page.stripes), (expected, &stripes(0..4)));
                assert_eq!(page.parts, parts);
                assert!(!unread.is_read(expected[0]));
                unread.note(&page, &page.stripes, &StripeSet::new());
            }
            assert!(unread.is_read(expected[0]));
        }
        assert!(next(&mut unread, 16).is_none());
    }

    #[test]
    fn a_refused_read_leaves_its_slice_unread_and_holds_up_no_other() {
        let (mut unread, refused) = (Unread::default(), stripes(1..2));
        (0..2).for_each(|shard| list(&mut unread, slice(0, shard), 0..4));
        for refused in [&refused, &StripeSet::new(), &refused] {
            let page = next(&mut unread, 1).unwrap();
            unread.note(&page, &page.stripes, refused);
        }
        assert_eq!([0, 1].map(|shard| unread.is_read(slice(0, shard))), [false, true]);
        let page = next(&mut unread, 1).unwrap();
        assert_eq!(page.stripes, refused);
        unread.note(&page, &refused, &StripeSet::new());
        assert!(unread.is_read(slice(0, 0)));
    }

    #[test]
    fn a_read_that_began_before_a_switch_does_not_count_after_it() {
        let mut unread = Unread::default();
        list(&mut unread, slice(0, 0), 0..4);
        let page = next(&mut unread, 1).unwrap();
        unread.begin_anew();
        list(&mut unread, slice(0, 0), 0..4);
        unread.note(&page, &page.stripes, &StripeSet::new());
        assert_eq!(unread.slivers(), 8);
    }

    #[test]
    fn reading_goes_ahead_of_repair_only_when_it_must_and_while_that_keeps_the_bound() {
        let (mut unread, now) =
            (Unread { sliver_bytes: 500.0, ..Unread::default() }, Instant::now());
        list(&mut unread, slice(0, 0), 0..90);
        let by_rate = Speeds { rate: 1000, disk: Some(2000) };
        let by_disk = Speeds { rate: 1_000_000, disk: Some(1000) };
        assert!(!unread.is_urgent(0, by_rate, now), "no change is running");
        for (speeds, seconds) in [(by_rate, [109, 107, 91, 89]), (by_disk, [159, 157, 61, 59])] {
            for (seconds_left, is_urgent) in seconds.into_iter().zip([false, true, true, false]) {
                unread.due = Some(now + Duration::from_secs(seconds_left));
                assert_eq!(unread.is_urgent(0, speeds, now), is_urgent, "{seconds_left} s left");
            }
        }
    }

    /// Reads all that is listed, and gives the shard and the lease of each sliver.
    fn read_all(unread: &mut Unread) -> BTreeSet<(Slice, u32)> {
        let mut read = BTreeSet::new();
        while let Some(page) = next(unread, 64) {
            for number in page.stripes.iter().filter(|_| page.parts != [Part::Lists]) {
                let block = Lease::of(stripe(number.0)).block;
                assert!(page.slices.iter().all(|&it| read.insert((it, block))), "read twice");
            }
            unread.note(&page, &page.stripes, &StripeSet::new());
        }
        read
    }

    #[test]
    fn only_the_scope_is_read_and_a_wider_one_repeats_nothing() {
        let (mut unread, mut scope) = (Unread::default(), eight_turns());
        let leases = (0..40).map(|block| Lease { volume: Volume(0), block });
        let held = StripeSet::from_iter(leases.map(|it| it.extent(3).stripe(0)));
        let all = (0..20).flat_map(|shard| (0..40).map(move |block| (slice(0, shard), block)));
        let mut done = BTreeSet::new();
        for _ in 0..2 {
            unread.set_scope(Some(&scope), Instant::now());
            (0..20).for_each(|shard| unread.list(slice(0, shard), |_| held.clone()));
            assert!(!unread.is_read(slice(0, 1)));
            let covered = BTreeSet::from_iter(all.clone().filter(|it| scope.covers(it.0, it.1)));
            assert_eq!(read_all(&mut unread), &covered - &done);
            done = covered;
            (scope.whole, scope.suspects) =
                ([slice(0, 1)].into(), [(Volume(0), [7].into())].into());
        }
    }

    #[test]
    fn a_turn_goes_ahead_of_repair_from_half_of_the_bound() {
        let (mut unread, now) = (Unread::default(), Instant::now());
        unread.set_scope(Some(&eight_turns()), now);
        unread.list(slice(0, 0), |_| stripes(0..1));
        unread.due = Some(now + Duration::from_secs(1000));
        let speeds = Speeds { rate: 1000, disk: None };
        let is_urgent = |after| unread.is_urgent(0, speeds, now + Duration::from_secs(after));
        assert_eq!([499, 501].map(is_urgent), [false, true]);
    }

    #[test]
    fn garbage_needs_no_time() {
        let mut unread = Unread::default();
        unread.list(slice(0, 0), |_| stripes(0..10));
        unread.drop_garbage(|_, _| None);
        assert_eq!(unread.slivers(), 20);
        unread.drop_garbage(|_, _| Some(stripes(0..7)));
        assert_eq!(unread.slivers(), 6);
    }

    #[test]
    fn a_repair_s_read_counts_only_for_its_own_slivers_and_not_across_a_switch() {
        let mut unread = Unread::default();
        unread.begin_anew();
        (0..2).for_each(|shard| list(&mut unread, slice(0, shard), 0..2));
        unread.note_sound(0, Axis::Primary, &[(stripe(0), Shard(0))]);
        assert_eq!(unread.slivers(), 8);
        unread.note_sound(1, Axis::Primary, &[(stripe(0), Shard(0))]);
        assert_eq!(unread.slivers(), 7);
    }

    #[test]
    fn what_lies_ahead_of_a_scan_is_left_to_it_until_it_ends_or_time_is_short() {
        let (mut unread, now) = (Unread::default(), Instant::now());
        list(&mut unread, slice(0, 0), 0..10);
        unread.note_sound(0, Axis::Secondary, &[(stripe(4), Shard(0))]);
        unread.note_scan(Axis::Secondary, stripe(4), now);
        for (parts, numbers) in [(&[PRIMARIES, SECONDARIES][..], 0..4), (&[PRIMARIES], 4..10)] {
            let page = unread.next(1, false, now).unwrap();
            assert_eq!((&page.parts[..], &page.stripes), (parts, &stripes(numbers)));
            unread.note(&page, &page.stripes, &StripeSet::new());
        }
        assert!(unread.next(1, false, now).is_none());
        for (is_urgent, now) in [(true, now), (false, now + SCAN_ENDS_AFTER)] {
            let page = unread.next(1, is_urgent, now).unwrap();
            assert_eq!((page.parts, page.stripes), (vec![SECONDARIES], stripes(5..10)));
        }
    }
}
