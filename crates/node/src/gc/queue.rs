//! The slivers that the ledger condemns, in the order in which they were first condemned.
//!
//! An old view would take as much memory as the live sets. This keeps only what old views
//! condemned of what is on the disk, each sliver once.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use protocol::{CommitNumber, Slice, StripeSet};
use tokio::time::Instant;

/// The delay spans this many batches, so a sliver waits at most an eighth too long.
const BATCHES: u32 = 8;

/// Batches that may wait for the nodes to vouch. That takes a few scans, unless the nodes are away.
const MOST_UNVOUCHED: usize = 16;

/// Stripe numbers, by slice.
pub type Slivers = BTreeMap<Slice, StripeSet>;

#[derive(Default)]
pub struct Queue {
    /// Oldest first. None is empty, nor is any set in one.
    batches: VecDeque<Batch>,
}

struct Batch {
    opened: Instant,
    /// When the last of its slivers was added. Every scan since has condemned them all.
    since: Instant,
    /// That scan's view.
    view: CommitNumber,
    slivers: Slivers,
    /// The disk has just these slivers, so no more may join them.
    is_saved: bool,
}

/// How things stood at the end of a scan.
#[derive(Clone, Copy)]
pub struct Scan {
    pub ended: Instant,
    pub view: CommitNumber,
    pub vouched: CommitNumber,
    pub delay: Duration,
}

/// Whether slivers that were condemned at `since` have waited long enough, if a view that was asked
/// for at `asked` condemns them too. It is not the present time that counts: a node that has lost
/// the ledger, perhaps because it is being recovered, must not act on its last view.
pub fn is_due(since: Instant, asked: Instant, delay: Duration) -> bool {
    asked.checked_duration_since(since).is_some_and(|waited| waited >= delay)
}

impl Queue {
    /// Begins with what an earlier run saved. The nodes have to vouch again, for this `view`.
    pub fn resume(slivers: Slivers, since: Instant, view: CommitNumber) -> Queue {
        Queue { batches: [Batch { opened: since, since, view, slivers, is_saved: true }].into() }
    }

    /// The oldest batch, if it was opened by then, and since when it has waited.
    pub fn copy_oldest(&mut self, opened_by: Instant) -> Option<(Slivers, Instant)> {
        let batch = self.batches.front_mut().filter(|it| it.opened <= opened_by)?;
        batch.is_saved = true;
        Some((batch.slivers.clone(), batch.since))
    }

    /// Whether every scan since the last copy has condemned all that it had.
    pub fn is_copy_true(&self) -> bool {
        self.batches.front().is_some_and(|batch| batch.is_saved)
    }

    /// Takes in all that is condemned now. Whatever is not among it leaves the queue, and would
    /// have to wait again.
    pub fn update(&mut self, mut condemned: Slivers, scan: Scan) {
        for Batch { slivers, is_saved, .. } in &mut self.batches {
            for (&slice, waiting) in slivers {
                let (unqueued, count) = (condemned.entry(slice).or_default(), waiting.len());
                *waiting &= &*unqueued;
                *unqueued -= &*waiting;
                *is_saved &= waiting.len() == count;
            }
        }
        self.prune();
        condemned.retain(|_, new| !new.is_empty());
        if !condemned.is_empty() {
            let Scan { ended, view, .. } = scan;
            let (opened, since, slivers) = (ended, ended, condemned);
            self.batches.push_back(Batch { opened, since, view, slivers, is_saved: false });
        }
        // A batch that the nodes have yet to vouch for stays apart. Or under steady deletion the
        // oldest would never be vouched for, and a full node would never get its space back.
        let mut unvouched = 0;
        for batch in std::mem::take(&mut self.batches) {
            unvouched += usize::from(batch.view >= scan.vouched);
            let joins = |last: &Batch| match unvouched {
                0 => batch.since - last.opened <= scan.delay / BATCHES,
                _ => unvouched > MOST_UNVOUCHED,
            };
            match self.batches.back_mut().filter(|last| !last.is_saved && joins(last)) {
                None => self.batches.push_back(batch),
                Some(last) => {
                    (last.since, last.view) = (batch.since, batch.view);
                    for (slice, numbers) in batch.slivers {
                        *last.slivers.entry(slice).or_default() |= numbers;
                    }
                }
            }
        }
    }

    /// Since when, and since which view, the slivers that [`Queue::take`] would give have been
    /// condemned.
    pub fn oldest(&self) -> Option<(Instant, CommitNumber)> {
        self.batches.front().map(|batch| (batch.since, batch.view))
    }

    /// The view that last added slivers.
    pub fn newest_view(&self) -> CommitNumber {
        self.batches.back().map_or(CommitNumber(0), |batch| batch.view)
    }

    /// Takes about `most` extents of the oldest batch: the same ones of every slice, since
    /// those share blocks on the disk.
    pub fn take(&mut self, most: usize) -> Slivers {
        let Some(Batch { slivers, .. }) = self.batches.front_mut() else { return Slivers::new() };
        let each = most.div_ceil(slivers.len());
        let taken = slivers.iter_mut().map(|(&slice, numbers)| {
            let first: StripeSet = numbers.extents().take(each).collect();
            *numbers -= &first;
            (slice, first)
        });
        let taken = taken.collect();
        self.prune();
        taken
    }

    fn prune(&mut self) {
        self.batches.retain_mut(|batch| {
            batch.slivers.retain(|_, numbers| !numbers.is_empty());
            !batch.slivers.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Shard, Volume};

    use protocol::StripeNumber;

    use super::*;

    const SLICE: Slice = Slice { volume: Volume(0), shard: Shard(0) };
    const DELAY: Duration = Duration::from_secs(80);

    fn vouched_at_once(ended: Instant) -> Scan {
        Scan { ended, view: CommitNumber(1), vouched: CommitNumber(2), delay: DELAY }
    }

    /// What is due by a view from `asked`, after scans that each found some stripes condemned.
    fn due(scans: &[(u64, &[u32])], asked: u64) -> Vec<u32> {
        let (mut queue, start) = (Queue::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for &(seconds, condemned) in scans {
            queue.update(
                [(SLICE, condemned.iter().map(|&it| StripeNumber(it.into())).collect())].into(),
                vouched_at_once(at(seconds)),
            );
        }
        let mut due = vec![];
        while queue.oldest().is_some_and(|(since, _)| is_due(since, at(asked), DELAY)) {
            due.extend(queue.take(1)[&SLICE].iter().map(|it| it.0 as u32));
        }
        due
    }

    #[test]
    fn a_sliver_goes_once_views_that_are_the_delay_apart_and_all_between_condemn_it() {
        assert_eq!(due(&[(0, &[1, 2])], 79), [0; 0]);
        assert_eq!(due(&[(0, &[1, 2])], 80), [1, 2]);
        // A later one has its own wait, and holds up none that are older by over an eighth.
        assert_eq!(due(&[(0, &[2]), (11, &[1, 2])], 90), [2]);
        assert_eq!(due(&[(0, &[2]), (11, &[1, 2])], 91), [2, 1]);
        assert_eq!(due(&[(0, &[2]), (10, &[1, 2])], 89), [0; 0]);
        // A slice that has come back and been released again.
        assert_eq!(due(&[(0, &[1]), (20, &[]), (40, &[1, 2])], 119), [0; 0]);
        assert_eq!(due(&[(0, &[1, 2]), (20, &[2])], 500), [2]);
        // Scans go on while the ledger is away, but the view gets no newer.
        assert_eq!(due(&[(5, &[1]), (500, &[1])], 0), [0; 0]);
    }

    #[test]
    fn steady_deletion_keeps_few_batches_and_none_waits_for_long() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        let mut condemned = StripeSet::new();
        for second in 0..1000 {
            let now = start + Duration::from_secs(second);
            condemned.insert(StripeNumber(second));
            queue.update([(SLICE, condemned.clone())].into(), vouched_at_once(now));
            while queue.oldest().is_some_and(|(since, _)| is_due(since, now, DELAY)) {
                let gone = &queue.take(4)[&SLICE];
                assert!(gone.iter().all(|since| (80..=90).contains(&(second - since.0))));
                condemned -= gone;
            }
            assert!(queue.batches.len() <= 9 && condemned.len() <= 91);
        }
    }

    /// The node is low on space. The nodes vouch five scans late, and for a while not at all.
    #[test]
    fn under_steady_deletion_a_sliver_may_go_soon_after_the_nodes_have_vouched_and_no_sooner() {
        let (mut queue, start, mut condemned) =
            (Queue::default(), Instant::now(), StripeSet::new());
        for second in 5..400 {
            let vouched = CommitNumber(if (100..200).contains(&second) { 95 } else { second - 5 });
            let (ended, view) = (start + Duration::from_secs(second), CommitNumber(second));
            condemned.insert(StripeNumber(second));
            let scan = Scan { ended, view, vouched, delay: 1000 * DELAY };
            queue.update([(SLICE, condemned.clone())].into(), scan);
            while queue.oldest().is_some_and(|(_, view)| view < vouched) {
                let gone = &queue.take(4)[&SLICE];
                assert!(gone.iter().all(|since| since.0 < vouched.0));
                condemned -= gone;
            }
            assert!(queue.batches.len() <= MOST_UNVOUCHED);
            assert!(condemned.len() <= 6 || (100..210).contains(&second), "at {second}");
        }
    }
}
