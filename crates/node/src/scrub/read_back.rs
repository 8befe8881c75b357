//! Reading back every held slice after a switch (rule 3).
//!
//! A finish renews the budget of f failures, so it must not rest on slivers that have rotted unseen.
//! What arrives after the switch is verified as it comes. All that was here before is read, with
//! whatever repair leaves of the repair rate and of the disk, until that would make the change late.
//! A cluster that takes turns reads only the part that the ledger's [`ReadScope`](protocol::fleet::ReadScope) covers.
//! The ledger keeps which slices are done, so a restart repeats only those that were under way.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use protocol::{
    Axis, Code, Purpose, RpcError, Shard, StripeId, StripeSet,
    to_node::{Fetch, Fetched},
};
use store::DiskKind;
use tokio::time::{Instant, sleep, timeout};

use super::unread::{Page, Part, Speeds};
use crate::{
    Node,
    answer::Answer,
    local_state::LocalState,
    long_reads,
    pacing::{Speed, Work},
    serve::{fetched, read, read_verified_from_disk, unblock, verified},
};

/// On flash a stripe's slivers lie side by side, so several slices take fewer reads together. But
/// each step also reads the entries of each slice, and covers the fewer stripes the more there are.
const SLICES_A_READ: usize = 64;

/// Each step on a hard disk seeks to a table and then to the slivers, and where it ends the next
/// passes over some of the same pieces. Editors still wait for only one of its requests.
const HARD_DISK_STEP: usize = 16 << 20;

/// Before a read that the disk has refused, or has not answered, is made again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// While it leaves the disk to repair, it looks this often whether it still may.
const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Node {
    /// To be called with each heartbeat response.
    pub(crate) fn list_unread(&self) {
        let LocalState { unread, assignments, volumes, .. } = &mut *self.state.lock();
        if !unread.is_listed() && !assignments.unread.is_empty() {
            let held = |&slice| Axis::BOTH.map(|axis| self.store.held(slice, axis).len());
            let slivers: u64 = self.store.slices().iter().flat_map(held).sum();
            unread.sliver_bytes = self.store.stats().stored_bytes as f64 / slivers.max(1) as f64;
        }
        unread.set_scope(assignments.scope.as_ref(), Instant::now());
        for &slice in &assignments.unread {
            unread.list(slice, |axis| self.store.held(slice, axis));
            self.scrubber.listed.notify_one();
            self.scrubber.to_verify.notify_one();
        }
        unread.drop_garbage(|volume, stripes| volumes.get(&volume)?.not_live(stripes));
    }

    pub(crate) fn speeds(&self) -> Speeds {
        Speeds { rate: self.reading.rate(), disk: self.store.background_rate() }
    }

    /// Whether a read for repair had better count as reading back too, since there may be no time to
    /// read its slivers twice. For that it must go around the page cache.
    pub(crate) fn should_read_back(&self, call: &Fetch) -> bool {
        let (speeds, unread) = (self.speeds(), &self.state.lock().unread);
        named(call).any(|sliver| unread.has(call.portion.axis(), sliver))
            && unread.is_behind(speeds, Instant::now())
    }

    pub(crate) async fn fetch_and_read_back(
        &self,
        code: Code,
        call: Fetch,
        purpose: Purpose,
    ) -> Answer<Fetched> {
        let (store, (switches, stretches)) = {
            let unread = &self.state.lock().unread;
            (self.store.clone(), (unread.switches, unread.stretches.clone()))
        };
        let (axis, slivers) = (call.portion.axis(), Vec::from_iter(named(&call)));
        let from_disk = move || match store.kind() {
            DiskKind::Flash => read(code, &call, |stripe, axis, shards| {
                read_verified_from_disk(&store, code, stripe, axis, shards, purpose)
            }),
            DiskKind::Hdd if long_reads::suit(&call) => {
                Ok(fetched(code, &call, long_reads::read(&store, code, &call, purpose, true)))
            }
            DiskKind::Hdd => read(code, &call, |stripe, axis, shards| {
                let sliver = |&shard| {
                    let bytes = stretches.read(&store, stripe, axis, shard, purpose)?;
                    verified(&store, code, stripe, axis, shard, bytes)
                };
                shards.iter().map(sliver).collect()
            }),
        };
        let (fetched, body) = self.read_for_repair(from_disk).await??;
        let sound = slivers.into_iter().zip(&fetched.0).filter_map(|(it, len)| len.map(|_| it));
        self.note_read_back(switches, axis, &Vec::from_iter(sound));
        Ok((fetched, body))
    }

    /// Takes in slivers that a read for repair has found sound on the disk itself. It began after so
    /// many switches. What it found damaged is still unread, so reading back will count that.
    pub(crate) fn note_read_back(&self, switches: u64, axis: Axis, sound: &[(StripeId, Shard)]) {
        let unread = &mut self.state.lock().unread;
        unread.note_sound(switches, axis, sound);
        if unread.is_all_read() {
            self.news.notify_one();
        }
    }

    pub(crate) async fn read_back(&self) {
        // A hard disk has each slice in files of its own.
        let most_slices = if self.store.kind() == DiskKind::Hdd { 1 } else { SLICES_A_READ };
        // Paid after each read, since only the disk knows the slivers' sizes.
        let (mut debt, mut switches) = (0, 0);
        loop {
            self.pacer.until_it_begins(Work::ReadBack).await;
            let speeds = self.speeds();
            let (is_done, is_urgent) = {
                let unread = &self.state.lock().unread;
                // What is left of it was an earlier change's, whose bound allowed for it.
                if std::mem::replace(&mut switches, unread.switches) != switches {
                    debt = 0;
                }
                (unread.is_all_read(), unread.is_urgent(debt, speeds, Instant::now()))
            };
            self.disk_turns.put_reading_first(is_urgent);
            if is_done {
                self.state.lock().unread.stretches = Default::default();
                self.scrubber.listed.notified().await;
            } else if debt > 0 && is_urgent {
                self.reading.pay_first(&mut debt).await;
            } else if debt > 0 {
                self.reading.pay_from_spare(&mut debt).await;
            } else if self.has_the_disk().await {
                if self.store.kind() == DiskKind::Hdd {
                    drop(self.scrubber.log_first.lock().await);
                }
                let page = self.state.lock().unread.next(most_slices, is_urgent, Instant::now());
                match page {
                    Some(page) if page.begins_again => sleep(RETRY_PAUSE).await,
                    Some(page) => {
                        let began = Instant::now();
                        debt = self.read_page(&page).await;
                        self.pacer.pause_reading_back(began, self.reading.time_for(debt)).await;
                    }
                    None => sleep(LOOK_EVERY).await,
                }
            }
        }
    }

    /// It waits for a pause in the reads for repair. On full processors there may never be one, since
    /// each waits long for a thread. Flash has no seeks to lose by that, so with no time to spare it reads.
    async fn has_the_disk(&self) -> bool {
        timeout(LOOK_EVERY, self.disk_turns.until_repair_pauses()).await.is_ok()
            || self.store.kind() == DiskKind::Flash
                && self.pacer.speed(Work::ReadBack) == Speed::Behind
    }

    /// It yields the processor to editors, unless that could make the change late.
    pub(crate) fn run_read_back<T: Send + 'static>(
        &self,
        work: Work,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, Result<T, RpcError>> {
        let is_urgent = self.state.lock().unread.is_urgent(0, self.speeds(), Instant::now());
        match is_urgent || self.pacer.speed(work) == Speed::Behind {
            true => unblock(read).boxed(),
            false => self.scrubber.threads.clone().run(read).map(Ok).boxed(),
        }
    }

    /// Reads the first of its stripes, and gives the bytes.
    async fn read_page(&self, page: &Page) -> usize {
        let volume = page.slices[0].volume;
        let garbage =
            self.state.lock().volumes.get(&volume).and_then(|it| it.not_live(&page.stripes));
        let garbage = garbage.unwrap_or_default();
        let read = async {
            let wanted = &page.stripes - &garbage;
            let axis =
                |part: &Part| if let Part::Slivers(axis) = *part { Some(axis) } else { None };
            let axes = Vec::from_iter(page.parts.iter().filter_map(axis));
            let bytes = match self.store.kind() {
                DiskKind::Hdd => self.reading.step_up_to(HARD_DISK_STEP) / page.parts.len(),
                DiskKind::Flash => self.reading.step_bytes(),
            };
            let verify = move |store: &store::Store, slices: &[_], stripes: &_| match axes[..] {
                [] => store.verify_lists(slices, stripes),
                _ => store.verify_slivers(slices, &axes, stripes, bytes),
            };
            let read = self.next_read(&page.slices, &wanted, verify)?;
            let read = self.run_read_back(Work::ReadBack, read);
            let _reading = self.scrubber.note_reading_back();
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
        if state.unread.is_all_read() {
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
        ClusterId, Code, CommitNumber, Extent, Incarnation, Many, NodeId, Purpose, Sealed, Secret,
        Shard, Slice, StripeId, Volume,
        to_coordinator::Joined,
        to_node::{Gave, Portion, ScanPoint, Symbols},
    };
    use store::{Limits, Sliver, memory::MemoryDisk};
    use wire::Network;

    use super::*;
    use crate::{Config, scrub::damage::tests::eight_turns};

    fn slice(volume: u16, shard: u16) -> Slice {
        Slice { volume: Volume(volume), shard: Shard(shard) }
    }

    /// A node with so many extents of one slice on a hard disk, 1 MB of each on either axis or a
    /// little less, and all of them unread.
    pub async fn on_a_hard_disk(extents: u64) -> (Arc<Node>, MemoryDisk) {
        on_a_disk(Limits::HDD, Purpose::Copy, extents).await
    }

    pub async fn on_a_disk(
        limits: Limits,
        purpose: Purpose,
        extents: u64,
    ) -> (Arc<Node>, MemoryDisk) {
        with_extents(limits, purpose, (0..extents).map(Extent), 32).await
    }

    async fn with_extents(
        limits: Limits,
        purpose: Purpose,
        extents: impl Iterator<Item = Extent>,
        stripes_each: u8,
    ) -> (Arc<Node>, MemoryDisk) {
        let (disk, secrets) = (MemoryDisk::new(0), Secret([1; 32]).into());
        disk.state().limits = Limits { commit_interval: Duration::ZERO, ..limits };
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
            rebuilt: None,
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
        for extent in extents {
            let both = |place| Axis::BOTH.map(|axis| sliver(extent.stripe(place), axis));
            node.store.put((0..stripes_each).flat_map(both).collect(), purpose).await.unwrap();
        }
        node.state.lock().unread.list(held, |axis| node.store.held(held, axis));
        (node, disk)
    }

    async fn read_all_back(node: &Node) {
        tokio::select! { () = node.read_back() => {}, () = node.news.notified() => {} }
        assert!(node.state.lock().unread.is_read(slice(0, 0)));
    }

    /// The bound has time for that many.
    #[tokio::test]
    async fn each_file_of_a_hard_disk_takes_two_requests_however_little_it_has() {
        let extents = (0..20).map(|lease| Extent(1024 * lease));
        let (node, disk) = with_extents(Limits::HDD, Purpose::Upload, extents, 1).await;
        node.store.flush_gathered().await;
        let before = disk.state().direct_reads;
        read_all_back(&node).await;
        assert_eq!(disk.state().direct_reads - before, 2 * 20 * Axis::BOTH.len());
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
    async fn the_pass_over_the_log_reads_back_the_slivers_in_it_but_none_that_has_rotted() {
        for is_rotten in [false, true] {
            let (node, disk) = on_a_disk(Limits::HDD, Purpose::Upload, 2).await;
            let all = node.state.lock().unread.slivers();
            disk.state().fails_writes = true;
            if is_rotten {
                let files = disk.state().extents();
                let (log, bytes) = files.into_iter().find(|it| it.0.starts_with("wal")).unwrap();
                disk.state().rot(&log, bytes.start + 100_000, 1);
            }
            node.state.lock().assignments.unread = vec![slice(0, 0)];
            tokio::select! { () = node.verify_for_a_restart() => {}, () = node.news.notified() => {} }
            assert_eq!(node.state.lock().unread.slivers(), u64::from(is_rotten), "of {all}");
            disk.state().fails_writes = false;
            read_all_back(&node).await;
            let held = Axis::BOTH.map(|axis| node.store.held(slice(0, 0), axis).len());
            assert_eq!(held[0] + held[1], all - u64::from(is_rotten));
        }
    }

    #[tokio::test]
    async fn with_one_turn_the_slivers_in_a_hard_disks_log_are_left_to_be_read_at_the_rate() {
        let (node, disk) = on_a_disk(Limits::HDD, Purpose::Upload, 4).await;
        let (stored, before) = (node.store.stats().stored_bytes, disk.state().direct_bytes);
        let read = || (disk.state().direct_bytes - before) as u64;
        node.state.lock().assignments.unread = vec![slice(0, 0)];
        tokio::select! { () = node.verify_for_a_restart() => {}, () = node.news.notified() => {} }
        assert!(read() < stored / 50, "it read {} of {stored} bytes unpaid", read());
        read_all_back(&node).await;
        assert!(read() >= stored, "it read back {} of {stored} bytes", read());
    }

    #[tokio::test]
    async fn a_turn_replaces_the_log_unread_or_reads_it_if_the_disk_takes_no_writes() {
        for fails_writes in [false, true] {
            let (node, disk) = on_a_disk(Limits::HDD, Purpose::Upload, 4).await;
            let (stored, before) = (node.store.stats().stored_bytes, disk.state().direct_bytes);
            disk.state().fails_writes = fails_writes;
            {
                let state = &mut node.state.lock();
                state.assignments.unread = vec![slice(0, 0)];
                state.unread.set_scope(Some(&eight_turns()), Instant::now());
            }
            tokio::select! { () = node.verify_for_a_restart() => {}, () = node.news.notified() => {} }
            let read = (disk.state().direct_bytes - before) as u64;
            assert!(node.state.lock().unread.is_restartable);
            assert!(if fails_writes { read >= stored } else { read < stored / 50 }, "{read}");
            if !fails_writes {
                let files = disk.state().extents();
                for (log, bytes) in files.into_iter().filter(|it| it.0.starts_with("wal")) {
                    bytes.step_by(1000).for_each(|at| disk.state().rot(&log, at, 1));
                }
                let restarted = store::Store::open(disk.copy(), "node").unwrap();
                let all = restarted.held(slice(0, 0), Axis::Primary);
                assert_eq!(restarted.verify(slice(0, 0), &all, usize::MAX).bytes as u64, stored);
            }
        }
    }

    #[tokio::test]
    async fn the_pass_over_the_log_leaves_unread_a_sliver_that_its_gateway_did_not_make() {
        let (node, disk) = on_a_disk(Limits::HDD, Purpose::Upload, 1).await;
        let (axis, wrong) = (Axis::Primary, slice(0, 1));
        let stripe = node.store.describe(slice(0, 0), Extent(0).stripe(0)).unwrap();
        let bytes = vec![1; stripe.bytes_on(node.code().unwrap(), axis, &[wrong.shard])].into();
        let sliver = Sliver { stripe, shard: wrong.shard, axis, bytes };
        node.store.put(vec![sliver], Purpose::Upload).await.unwrap();
        node.state.lock().unread.list(wrong, |axis| node.store.held(wrong, axis));
        node.state.lock().assignments.unread = vec![slice(0, 0), wrong];
        disk.state().fails_writes = true;
        tokio::select! { () = node.verify_for_a_restart() => {}, () = node.news.notified() => {} }
        let unread = &node.state.lock().unread;
        assert!(unread.slivers() == 1 && unread.has(axis, (stripe.id, wrong.shard)));
    }

    #[tokio::test]
    async fn when_time_is_short_decodes_read_a_hard_disk_back_in_stretches_and_hide_no_rot() {
        let (node, disk) = on_a_hard_disk(8).await;
        let (axis, held) = (Axis::Primary, slice(0, 0));
        let describe = |number| node.store.describe(held, number).unwrap();
        let stripes = Vec::from_iter(node.store.held(held, axis).iter().map(describe));
        // Memory has a sound copy of the one that rots.
        node.store.read(&stripes[3], axis, &[held.shard], Purpose::Download);
        let files = disk.state().extents();
        let (file, bytes) = files.into_iter().find(|it| it.0.starts_with("slice-0-0-0")).unwrap();
        let len = stripes[0].bytes_on(node.code().unwrap(), axis, &[held.shard]) as u64;
        disk.state().rot(&file, bytes.start + len * 7 / 2, 1);
        {
            let unread = &mut node.state.lock().unread;
            (unread.due, unread.sliver_bytes) = (Some(Instant::now()), len as f64);
        }

        let before = disk.state().direct_reads;
        for (nth, &stripe) in stripes.iter().enumerate() {
            let (portion, wanted) = (Portion::Whole(axis), vec![(stripe, vec![held.shard])]);
            let answer = node.fetch_for_repair(Fetch { portion, wanted }, Purpose::Rebuild).await;
            assert_eq!(answer.unwrap().0.0[0].is_some(), nth != 3);
            assert_eq!(node.state.lock().unread.has(axis, (stripe.id, held.shard)), nth == 3);
        }
        let requests = disk.state().direct_reads - before;
        assert!(requests < stripes.len() / 10, "{requests} requests");
    }

    #[tokio::test]
    async fn a_failed_checksum_names_its_lease_and_a_short_or_missing_file_does_not() {
        for harm in ["rot", "cut", "lose"] {
            let (node, disk) = on_a_hard_disk(2).await;
            let files = disk.state().sizes();
            let (file, _) = files.into_iter().find(|it| it.0.starts_with("slice-0-0-0")).unwrap();
            match harm {
                "rot" => disk.state().rot(&file, 100_000, 1),
                "cut" => disk.state().cut_file(&file, 100_000),
                _ => disk.state().lose_file(&file),
            }
            read_all_back(&node).await;
            assert!(harm == "lose" || node.store.held(slice(0, 0), Axis::Primary).len() < 64);
            let named = Vec::from_iter(node.store.take_rotten());
            assert_eq!(
                named,
                Vec::from_iter((harm == "rot").then_some((slice(0, 0), 0))),
                "{harm}"
            );
        }
    }

    #[tokio::test]
    async fn checking_what_a_restart_needs_shows_as_reading_back() {
        let (node, _) = on_a_hard_disk(1).await;
        node.state.lock().assignments.unread = vec![slice(0, 0)];
        let mut verifying = std::pin::pin!(node.verify_for_a_restart());
        assert!(futures::poll!(&mut verifying).is_pending());
        // It may have ended already.
        let is_done = || node.state.lock().unread.is_restartable;
        assert_ne!(node.scrubber.is_reading_back(), is_done());
        tokio::select! { () = verifying => {}, () = node.news.notified() => {} }
        assert!(is_done() && !node.scrubber.is_reading_back());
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

    /// The disk is what limits repair, so some read for it is always under way or waiting.
    #[tokio::test]
    async fn a_helper_whose_disk_is_never_idle_has_read_back_by_the_bound() {
        let (node, _) = on_a_hard_disk(1).await;
        tokio::time::pause();
        let bound = Duration::from_secs(600);
        node.state.lock().unread.due = Some(Instant::now() + bound);
        let repair = async |ms| {
            loop {
                let took = Duration::from_millis(ms);
                let read = async { sleep(took).map(|()| Ok::<_, ()>(((), took))).await };
                node.disk_turns.for_repair(read).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            _ = futures::future::join(repair(101), repair(103)) => {}
            read = timeout(bound, read_all_back(&node)) => read.expect("it is unread at the bound"),
        }
    }

    /// On full processors each read for repair waits so long for a thread that the next has come.
    #[tokio::test]
    async fn flash_is_read_back_with_no_pause_in_repair_once_no_time_is_spare() {
        let (node, _) = on_a_disk(Limits::FLASH, Purpose::Upload, 1).await;
        let mut response = crate::local_state::tests::response(CommitNumber(1), &[slice(0, 0)]);
        response.due = Some(Duration::ZERO);
        node.plan_work(crate::pacing::Terms::of(&response, 4), node.code().unwrap());
        let endless = std::future::pending::<Result<((), Duration), ()>>();
        tokio::select! {
            biased;
            _ = node.disk_turns.for_repair(endless) => {}
            read = timeout(Duration::from_secs(60), read_all_back(&node)) => read.expect("it waits"),
        }
    }

    /// Has the node give symbols from all its slivers, to rebuild this axis.
    async fn help(node: &Arc<Node>, axis: Axis, lost: &[u32]) -> Gave {
        let call = Symbols {
            volume: Volume(0),
            axis,
            stripes: node.store.held(slice(0, 0), axis.other()),
            from: vec![Shard(0)],
            targets: vec![Shard(1)],
            checksums_from: vec![],
            lost: lost.iter().copied().collect(),
            point: Some(ScanPoint(0)),
            is_troubled: false,
        };
        let (mut answers, _) =
            node.clone().symbols(Many(vec![call]), Default::default()).await.unwrap();
        answers.remove(0).unwrap().0
    }

    #[tokio::test]
    async fn a_helper_that_has_restarted_asks_for_the_lost_shards() {
        let (node, _) = on_a_hard_disk(1).await;
        for (lost, asks) in [(&[][..], true), (&[1, 2], false), (&[], false)] {
            assert_eq!(help(&node, Axis::Primary, lost).await.lacks_lost, asks);
        }
    }

    #[tokio::test]
    async fn what_a_helper_has_scanned_is_not_read_again() {
        for limits in [Limits::HDD, Limits::FLASH] {
            let (node, disk) = on_a_disk(limits, Purpose::Copy, 10).await;
            let stored = node.store.stats().stored_bytes as usize;
            help(&node, Axis::Primary, &[]).await;
            let before = disk.state().direct_bytes;
            read_all_back(&node).await;
            let bytes = disk.state().direct_bytes - before;
            assert!((stored / 3..stored * 2 / 3).contains(&bytes), "it read {bytes} of {stored}");
        }
    }

    /// The slivers have just been written and read, so memory has sound copies of what it can.
    #[tokio::test]
    async fn a_scan_hides_no_rot_from_reading_back() {
        let (copy, upload) = (Purpose::Copy, Purpose::Upload);
        for (limits, purpose) in
            [(Limits::HDD, upload), (Limits::HDD, copy), (Limits::FLASH, upload)]
        {
            let mut lost = vec![];
            for is_scanned in [false, true] {
                let (node, disk) = on_a_disk(limits, purpose, 2).await;
                let held = || Axis::BOTH.map(|axis| node.store.held(slice(0, 0), axis).len());
                for number in node.store.held(slice(0, 0), Axis::Primary) {
                    node.store.describe(slice(0, 0), number).unwrap();
                }
                let files = disk.state().extents();
                for (file, bytes) in files.into_iter().filter(|it| !it.0.starts_with("identity")) {
                    bytes.step_by(10_000).for_each(|at| disk.state().rot(&file, at, 1));
                }
                for axis in Axis::BOTH.into_iter().filter(|_| is_scanned) {
                    help(&node, axis, &[]).await;
                }
                read_all_back(&node).await;
                lost.push(held());
            }
            assert_eq!(lost, [[0, 0]; 2], "{limits:?}");
        }
    }
}
