//! Reading back every held slice after a switch (rule 3).
//!
//! A finish renews the budget of f failures, so it must not rest on slivers that have rotted unseen.
//! What arrives after the switch is verified as it comes. All that was here before is read, with
//! whatever repair leaves of the repair rate and of the disk, until that would make the change late.
//! The ledger keeps which slices are done, so a restart repeats only those that were under way.

use std::{collections::BTreeMap, time::Duration};

use protocol::{
    Axis, Code, Cursor, Purpose, Shard, Slice, Stripe, StripeId, StripeSet,
    to_node::{Fetch, Fetched},
};
use store::DiskKind;
use tokio::time::{Instant, sleep};

use super::STRIPES_A_READ;
use crate::{
    Node,
    answer::Answer,
    serve::{read, unblock, verified},
    throttle::FIRST_SHARE,
};

/// On flash a stripe's slivers lie side by side, so several slices take fewer reads together. But
/// each step also reads the entries of each slice, and covers the fewer stripes the more there are.
const SLICES_A_READ: usize = 16;

/// Each step on a hard disk seeks to a table and then to the slivers, and where it ends the next
/// passes over some of the same pieces. Editors still wait for only one of its requests.
const HARD_DISK_STEP: usize = 16 << 20;

/// Before a read that the disk has refused, or has not answered, is made again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// For the last read's damage to be counted, and for the report to reach the ledger.
const TIME_TO_REPORT: Duration = Duration::from_secs(5);

/// What is left to read since the last switch. There is no I/O here.
#[derive(Default)]
pub struct Unread {
    /// A read that began before a switch says nothing of the time after it.
    switches: u64,
    slices: BTreeMap<Slice, Left>,
    /// When the running change is.
    pub due: Option<Instant>,
    /// The node's average when the slices were listed, for one stripe of one slice.
    stripe_bytes: f64,
}

struct Left {
    untried: StripeSet,
    /// These are tried again once all else has been, so that they hold up no other slice.
    refused: StripeSet,
}

/// The stripes for one read, and the slices of one volume that it is made in.
struct Page {
    switches: u64,
    slices: Vec<Slice>,
    stripes: StripeSet,
    /// All that is left has been refused before.
    begins_again: bool,
}

impl Unread {
    pub fn begin_anew(&mut self) {
        *self = Unread { switches: self.switches + 1, ..Unread::default() };
    }

    pub fn is_read(&self, slice: Slice) -> bool {
        self.slices.get(&slice).is_some_and(|it| it.untried.is_empty() && it.refused.is_empty())
    }

    /// Added up over the slices.
    pub fn stripes(&self) -> u64 {
        self.slices.values().map(|it| it.untried.len() + it.refused.len()).sum()
    }

    /// Whether reading must now go ahead of repair. The change can give up on a holder that is healing
    /// damage, but not on all the helpers that it keeps from reading. If it is too late anyway, repair
    /// had better have the rate.
    fn is_urgent(&self, debt: usize, rate: u64, now: Instant) -> bool {
        let needed = self.seconds_needed(debt, rate);
        let urgent = needed..needed / FIRST_SHARE + TIME_TO_REPORT.as_secs_f64();
        self.seconds_left(now).is_some_and(|left| urgent.contains(&left))
    }

    /// Whether repair has kept it from reading for so long that the reading would take half of the
    /// time that is left.
    fn is_behind(&self, rate: u64, now: Instant) -> bool {
        self.seconds_left(now).is_some_and(|left| left < 2.0 * self.seconds_needed(0, rate))
    }

    fn seconds_needed(&self, debt: usize, rate: u64) -> f64 {
        (debt as f64 + self.stripes() as f64 * self.stripe_bytes) / rate as f64
    }

    fn seconds_left(&self, now: Instant) -> Option<f64> {
        self.due.map(|due| due.saturating_duration_since(now).as_secs_f64())
    }

    fn has(&self, stripe: StripeId, shard: Shard) -> bool {
        self.slices.get(&stripe.slice(shard)).is_some_and(|it| it.untried.contains(stripe.number))
    }

    /// Takes in slivers that were sound on the disk, in a read that began after so many switches.
    fn note_sound(&mut self, switches: u64, slivers: impl Iterator<Item = (StripeId, Shard)>) {
        for (stripe, shard) in slivers.filter(|_| switches == self.switches) {
            if let Some(left) = self.slices.get_mut(&stripe.slice(shard)) {
                left.untried.remove(stripe.number);
            }
        }
    }

    /// Fixes what has to be read of a slice, so that no amount of uploading or healing adds to it.
    fn list(&mut self, slice: Slice, held: impl FnOnce() -> StripeSet) {
        self.slices
            .entry(slice)
            .or_insert_with(|| Left { untried: held(), refused: StripeSet::new() });
    }

    fn next(&mut self, most_slices: usize) -> Option<Page> {
        let begins_again = self.slices.values().all(|it| it.untried.is_empty());
        if begins_again {
            self.slices.values_mut().for_each(|it| it.untried = std::mem::take(&mut it.refused));
        }
        let left = || self.slices.iter().filter(|(_, it)| !it.untried.is_empty());
        let (first, Left { untried, .. }) = left().next()?;
        let stripes = StripeSet::from_iter(untried.iter().take(STRIPES_A_READ));
        let alike = left().take_while(|(it, _)| it.volume == first.volume);
        let alike = alike.filter(|(_, it)| !it.untried.is_disjoint(&stripes));
        let slices = alike.map(|(&slice, _)| slice).take(most_slices).collect();
        Some(Page { switches: self.switches, slices, stripes, begins_again })
    }

    fn note(&mut self, page: &Page, tried: &StripeSet, refused: &StripeSet) {
        for slice in page.slices.iter().filter(|_| page.switches == self.switches) {
            let left = self.slices.get_mut(slice).expect("only a switch takes one off the list");
            left.refused |= refused & &left.untried;
            left.untried -= tried;
        }
    }
}

impl Node {
    /// To be called with each heartbeat response.
    pub(crate) fn list_unread(&self) {
        let state = &mut *self.state.lock();
        if state.unread.slices.is_empty() && !state.assignments.unread.is_empty() {
            let slices = state.assignments.held.iter().chain(&state.assignments.kept);
            let stripes: u64 = slices.map(|&it| self.store.held(it, Axis::Primary).len()).sum();
            state.unread.stripe_bytes =
                self.store.stats().stored_bytes as f64 / stripes.max(1) as f64;
        }
        for &slice in &state.assignments.unread {
            state.unread.list(slice, || self.store.held(slice, Axis::Primary));
            self.scrubber.listed.notify_one();
        }
    }

    /// Whether a read for repair had better count as reading back too, since there may be no time to
    /// read its slivers twice. For that it must go around the page cache, which would cost a hard
    /// disk a seek for each sliver. And under Red Stuff it would leave the other axis unread.
    pub(crate) fn should_read_back(&self, code: Code, call: &Fetch) -> bool {
        let unread = &self.state.lock().unread;
        code.axes() == [call.portion.axis()]
            && self.store.kind() == DiskKind::Flash
            && unread.is_behind(self.reading.rate(), Instant::now())
            && named(call).any(|(stripe, shard)| unread.has(stripe, shard))
    }

    pub(crate) async fn fetch_and_read_back(
        &self,
        code: Code,
        call: Fetch,
        purpose: Purpose,
    ) -> Answer<Fetched> {
        let (store, switches) = (self.store.clone(), self.state.lock().unread.switches);
        let slivers = Vec::from_iter(named(&call));
        let from_disk = move |stripe: &Stripe, axis, shards: &[Shard]| {
            let found = shards.iter().zip(store.read_from_disk(stripe, axis, shards, purpose));
            found.map(|(&shard, it)| verified(&store, code, stripe, axis, shard, it?)).collect()
        };
        let (fetched, body) = self.read_for_repair(move || read(code, &call, from_disk)).await??;
        let sound = slivers.into_iter().zip(&fetched.0).filter_map(|(it, len)| len.map(|_| it));
        self.state.lock().unread.note_sound(switches, sound);
        Ok((fetched, body))
    }

    pub(crate) async fn read_back(&self) {
        // A hard disk has each slice in files of its own.
        let most_slices = if self.store.kind() == DiskKind::Hdd { 1 } else { SLICES_A_READ };
        // Paid after each read, since only the disk knows the slivers' sizes.
        let mut debt = 0;
        loop {
            let Some(page) = self.state.lock().unread.next(most_slices) else {
                self.scrubber.listed.notified().await;
                continue;
            };
            if page.begins_again {
                sleep(RETRY_PAUSE).await;
            }
            while debt > 0 && self.state.lock().unread.switches == page.switches {
                let (rate, now) = (self.reading.rate(), Instant::now());
                if self.state.lock().unread.is_urgent(debt, rate, now) {
                    self.reading.pay_first(&mut debt).await;
                } else {
                    self.reading.pay_from_spare(&mut debt).await;
                }
            }
            // What is left of the debt was an earlier change's, whose bound allowed for it.
            debt = 0;
            // The disk's scheduler takes turns by the request, and a helper makes one for each
            // sliver. With 2 MB of this between every two, its read would seem to have hung.
            _ = self.repair_reads.subscribe().wait_for(|&reads| reads == 0).await;
            if self.state.lock().unread.switches == page.switches {
                debt = self.read_page(&page).await;
            }
        }
    }

    /// Reads the first of its stripes, and gives the bytes.
    async fn read_page(&self, page: &Page) -> usize {
        let volume = page.slices[0].volume;
        // Garbage may be kept for days, and the bound doesn't allow for it.
        let garbage = match self.state.lock().volumes.get(&volume).map(|it| it.live_set()) {
            Some(it) if matches!(it.cursor(), Cursor::Whole(_)) => it.garbage(&page.stripes),
            _ => StripeSet::new(),
        };
        let read = async {
            let wanted = &page.stripes - &garbage;
            let axes = self.joined()?.code.axes().len();
            let bytes = match self.store.kind() {
                DiskKind::Hdd => self.reading.step_up_to(HARD_DISK_STEP) / axes,
                DiskKind::Flash => self.reading.step_bytes(),
            };
            // For days on end it would hold one of the few threads that repair has. It computes
            // next to nothing, and the disk's scheduler puts it behind editors all the same.
            let read = unblock(self.next_read(&page.slices, &wanted, bytes)?);
            self.scrubber.reads.watch(read).await?
        };
        let Ok((step, read)) = read.await else {
            sleep(RETRY_PAUSE).await;
            return 0;
        };
        let tried = read | garbage;
        let refused = if step.refused { step.flawed.clone() } else { StripeSet::new() };
        // Under one lock, so that no report has the slice read and its damage uncounted.
        let mut state = self.state.lock();
        state.unread.note(page, &tried, &refused);
        if let Some(followed) = state.volumes.get_mut(&volume) {
            followed.look_again(&tried, &self.lacking());
        }
        if state.unread.slices.keys().all(|&slice| state.unread.is_read(slice)) {
            self.news.notify_one();
        }
        step.bytes
    }
}

fn named(call: &Fetch) -> impl Iterator<Item = (StripeId, Shard)> {
    call.wanted.iter().flat_map(|(stripe, shards)| shards.iter().map(|&shard| (stripe.id, shard)))
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::{Arc, mpsc};

    use erasure::WorkerPool;
    use protocol::{
        ClusterId, Code, CommitNumber, Extent, Incarnation, NodeId, Purpose, Sealed, Secret, Shard,
        StripeId, StripeNumber, Volume, to_coordinator::Joined,
    };
    use store::{Limits, Sliver, memory::MemoryDisk};
    use wire::Network;

    use super::*;
    use crate::Config;

    fn slice(volume: u16, shard: u16) -> Slice {
        Slice { volume: Volume(volume), shard: Shard(shard) }
    }

    fn stripes(numbers: std::ops::Range<u64>) -> StripeSet {
        numbers.map(StripeNumber).collect()
    }

    #[test]
    fn only_what_was_held_at_the_switch_is_read_and_a_volume_s_slices_share_reads() {
        let mut unread = Unread::default();
        assert!(!unread.is_read(slice(0, 0)), "it isn't listed yet");
        for (slice, held) in
            [(slice(0, 0), 0), (slice(0, 1), 4), (slice(0, 2), 4), (slice(1, 0), 4)]
        {
            unread.list(slice, || stripes(0..held));
            unread.list(slice, || stripes(0..100));
        }
        assert!(unread.is_read(slice(0, 0)));
        assert_eq!(unread.stripes(), 12);
        for expected in [&[slice(0, 1), slice(0, 2)][..], &[slice(1, 0)]] {
            let page = unread.next(16).unwrap();
            assert_eq!((&page.slices[..], &page.stripes), (expected, &stripes(0..4)));
            assert!(!unread.is_read(expected[0]));
            unread.note(&page, &page.stripes, &StripeSet::new());
            assert!(unread.is_read(expected[0]));
        }
        assert!(unread.next(16).is_none());
    }

    #[test]
    fn a_refused_read_leaves_its_slice_unread_and_holds_up_no_other() {
        let (mut unread, refused) = (Unread::default(), stripes(1..2));
        (0..2).for_each(|shard| unread.list(slice(0, shard), || stripes(0..4)));
        for refused in [&refused, &StripeSet::new(), &refused] {
            let page = unread.next(1).unwrap();
            unread.note(&page, &page.stripes, refused);
        }
        assert_eq!([0, 1].map(|shard| unread.is_read(slice(0, shard))), [false, true]);
        let page = unread.next(1).unwrap();
        assert_eq!(page.stripes, refused);
        unread.note(&page, &refused, &StripeSet::new());
        assert!(unread.is_read(slice(0, 0)));
    }

    #[test]
    fn a_read_that_began_before_a_switch_does_not_count_after_it() {
        let mut unread = Unread::default();
        unread.list(slice(0, 0), || stripes(0..4));
        let page = unread.next(1).unwrap();
        unread.begin_anew();
        unread.list(slice(0, 0), || stripes(0..4));
        unread.note(&page, &page.stripes, &StripeSet::new());
        assert_eq!(unread.stripes(), 4);
    }

    #[test]
    fn reading_goes_ahead_of_repair_only_when_it_must_and_while_that_keeps_the_bound() {
        let (mut unread, now) =
            (Unread { stripe_bytes: 1000.0, ..Unread::default() }, Instant::now());
        unread.list(slice(0, 0), || stripes(0..90));
        assert!(!unread.is_urgent(0, 1000, now), "no change is running");
        for (seconds_left, is_urgent) in [(106, false), (104, true), (91, true), (89, false)] {
            unread.due = Some(now + Duration::from_secs(seconds_left));
            assert_eq!(unread.is_urgent(0, 1000, now), is_urgent, "{seconds_left} s left");
        }
    }

    #[test]
    fn a_repair_s_read_counts_only_for_its_own_slivers_and_not_across_a_switch() {
        let mut unread = Unread::default();
        let first = || [(StripeId { volume: Volume(0), number: StripeNumber(0) }, Shard(0))];
        unread.begin_anew();
        (0..2).for_each(|shard| unread.list(slice(0, shard), || stripes(0..2)));
        unread.note_sound(0, first().into_iter());
        assert_eq!(unread.stripes(), 4);
        unread.note_sound(1, first().into_iter());
        assert_eq!(unread.stripes(), 3);
    }

    /// A node with so many extents of one slice on a hard disk, 1 MB of each on either axis or a
    /// little less, and all of them unread.
    pub async fn on_a_hard_disk(extents: u64) -> (Arc<Node>, MemoryDisk) {
        let (disk, secrets) = (MemoryDisk::new(0), Secret([1; 32]).into());
        disk.state().limits = Limits { commit_interval: Duration::ZERO, ..Limits::HDD };
        let config = Config {
            name: "node".into(),
            data_dir: "node".into(),
            address: String::new(),
            domain: String::new(),
            capacity: Some(1 << 40),
            disk_kind: None,
            coordinators: vec!["127.0.0.1:1".into()],
        };
        let node = Node::open_on(disk.clone(), config, &secrets, Network::new(&secrets)).unwrap();
        let joined = Joined {
            seal: None,
            node: NodeId(0),
            incarnation: Incarnation(0),
            cluster: ClusterId([1; 16]),
            code: Code::red_stuff(4, 1).unwrap(),
            commit_number: CommitNumber(1),
        };
        node.joined.set(joined).unwrap();
        node.reading.set_rate(1 << 30);

        let (code, held) = (joined.code, slice(0, 0));
        let sealed = Sealed::new(vec![7; 60_000], None);
        let sliver = |number, axis| {
            let stripe = sealed.named(StripeId { volume: held.volume, number });
            let list = [vec![(axis, stripe.sliver_on(code, held.shard))]];
            let (layout, root) = (stripe.layout(code), &stripe.root.0);
            let made = layout.encode(root, sealed.payload(), &list, WorkerPool::ALONE);
            Sliver { stripe, shard: held.shard, axis, bytes: made.concat().into() }
        };
        for extent in (0..extents).map(Extent) {
            let both = |place| Axis::BOTH.map(|axis| sliver(extent.stripe(place), axis));
            node.store.put((0..32).flat_map(both).collect(), Purpose::Copy).await.unwrap();
        }
        node.state.lock().unread.list(held, || node.store.held(held, Axis::Primary));
        (node, disk)
    }

    pub async fn read_all_back(node: &Node) {
        tokio::select! { () = node.read_back() => {}, () = node.news.notified() => {} }
        assert!(node.state.lock().unread.is_read(slice(0, 0)));
    }

    #[tokio::test]
    async fn a_hard_disk_is_read_back_in_long_requests_and_no_byte_twice() {
        let (node, disk) = on_a_hard_disk(30).await;
        let counts = || {
            let state = disk.state();
            (state.direct_reads, state.direct_bytes)
        };
        let (before, stored) = (counts(), node.store.stats().stored_bytes as usize);
        read_all_back(&node).await;
        let (requests, bytes) = (counts().0 - before.0, counts().1 - before.1);
        assert!((stored..stored + stored / 50).contains(&bytes), "it read {bytes} of {stored}");
        assert!(requests <= stored / 1_500_000, "it made {requests} requests for {stored}");
    }

    #[tokio::test]
    async fn reading_back_leaves_the_disk_to_a_repair_that_is_reading() {
        let (node, disk) = on_a_hard_disk(1).await;
        let (before, (end, ended)) = (disk.state().direct_reads, mpsc::channel());
        let repair = node.read_for_repair(move || ended.recv().unwrap());
        let meanwhile = async {
            sleep(Duration::from_millis(500)).await;
            let requests = disk.state().direct_reads - before;
            end.send(()).unwrap();
            requests
        };
        let (_, (), requests) = futures::join!(repair, read_all_back(&node), meanwhile);
        assert_eq!(requests, 0);
    }
}
