//! How the store uses each kind of disk. `journal/store.md` has the arithmetic.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskKind {
    /// Slivers are gathered, and moved from the log to their slice's files.
    Hdd,
    /// Slivers stay where they were first written.
    Flash,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub kind: DiskKind,
    /// The least time from one of the writer's turns to the next, [on average](crate::pace).
    pub commit_interval: Duration,
    /// A segment is closed once it passes this.
    pub segment_bytes: u64,
    /// How much of the newest log stays in the page cache. Nothing else that is written does.
    pub cached_bytes: u64,
    /// The most repair, flushing or compaction that an upload waits behind. A copy's run may be
    /// nearly twice that.
    pub step_bytes: usize,
    /// The same for removals: in stripes, and in partitions, each of which is a seek.
    pub step_stripes: usize,
    pub step_partitions: usize,
    /// And for flushes, in files, each of which is a sync.
    pub step_files: usize,
    /// A repair with this much for each of its partitions skips the log.
    pub bulk_bytes: usize,
    /// A commit that lengthens the log takes a second seek. So such a repair's writes this much ahead.
    pub written_ahead_bytes: usize,
    /// An extent is flushed when the log has gone this many segments past its last sliver, or
    /// this many past its first, or when it is the oldest and this much is gathered.
    pub idle_segments: u32,
    pub most_segments: u32,
    pub gathered_bytes: u64,
    /// A slice file gets a new table when it has more pieces than this outside the last one.
    pub recent_pieces: usize,
    /// Compaction leaves this share of the stored bytes as garbage, and the slack besides.
    pub garbage_share: u64,
    /// Too little space to be worth any rewriting, and too little to have free.
    pub slack_bytes: u64,
    /// A checkpoint is due when the log's tail has this many segments, records, slivers or removals.
    pub tail_segments: u32,
    pub tail_records: usize,
    pub tail_slivers: usize,
    pub tail_removals: usize,
}

impl Limits {
    pub const FLASH: Limits = Limits {
        kind: DiskKind::Flash,
        commit_interval: Duration::ZERO,
        // 20,000 files for 20 TB.
        segment_bytes: 1 << 30,
        cached_bytes: 256 << 20,
        step_bytes: 2 << 20,
        step_stripes: 2048,
        step_partitions: 512,
        step_files: 1,
        bulk_bytes: usize::MAX,
        written_ahead_bytes: 0,
        // The slice files hold only entries, so rewriting them is cheap.
        garbage_share: 64,
        // About 2 MB of entries in memory.
        tail_slivers: 16_384,
        ..Limits::HDD
    };

    pub const HDD: Limits = Limits {
        kind: DiskKind::Hdd,
        // A commit is a seek, so this is 8% of the disk.
        commit_interval: Duration::from_millis(100),
        segment_bytes: 32 << 20,
        // What is in the log is in memory already.
        cached_bytes: 0,
        step_bytes: 8 << 20,
        step_stripes: 65_536,
        step_partitions: 4,
        step_files: 8,
        bulk_bytes: 256 << 10,
        // It takes about as long as one seek.
        written_ahead_bytes: 2 << 20,
        // The log advances about 22 MB between two stripes of an upload, at any load.
        idle_segments: 4,
        // A restart reads these and the tail, in 5 s.
        most_segments: 28,
        gathered_bytes: 600 << 20,
        recent_pieces: 32,
        garbage_share: 9,
        slack_bytes: 256 << 10,
        // A checkpoint takes a seek for each file that it adds to, and five more.
        tail_segments: 3,
        // A restart reads a block for each.
        tail_records: 4096,
        tail_slivers: 16_384,
        // Each keeps a block or a few until then.
        tail_removals: 64,
    };

    pub fn of(kind: DiskKind) -> Limits {
        match kind {
            DiskKind::Hdd => Limits::HDD,
            DiskKind::Flash => Limits::FLASH,
        }
    }

    /// Every node of a large fleet gets a record for each stripe. With equal limits they would all make their
    /// checkpoints in the same second, and no quorum could go round that (`journal/a-fault-at-the-peak.md`).
    pub fn staggered(self) -> Limits {
        let percent = rand::random_range(75..=125);
        let vary = |limit: usize| limit * percent / 100;
        Limits {
            tail_records: vary(self.tail_records),
            tail_slivers: vary(self.tail_slivers),
            tail_removals: vary(self.tail_removals),
            // The tail's segments are too few to vary, and longer ones would slow a restart.
            segment_bytes: self.segment_bytes / 128 * rand::random_range(104..=128),
            ..self
        }
    }

    /// After a lost index, this much of each file's last pieces is checked for tearing. So no append
    /// may have more.
    pub(crate) fn torn_bytes(self) -> usize {
        2 * self.step_bytes
    }

    /// A hard disk's log doesn't shrink when blobs are deleted, and counts in `fill`. So it gets at
    /// most about an eighth of the file system, which changes nothing from 9 GB on.
    pub(crate) fn within(self, capacity: u64) -> Limits {
        let most =
            (capacity / 8 / u64::from(self.most_segments + self.tail_segments + 1)).max(64 << 10);
        match self.kind {
            DiskKind::Hdd => Limits { segment_bytes: self.segment_bytes.min(most), ..self },
            DiskKind::Flash => self,
        }
    }

    /// For tests, which meet every boundary with little data.
    #[cfg(any(test, feature = "testing"))]
    pub fn tiny(kind: DiskKind) -> Limits {
        Limits {
            commit_interval: Duration::ZERO,
            segment_bytes: 64 << 10,
            bulk_bytes: if kind == DiskKind::Hdd { 3000 } else { usize::MAX },
            written_ahead_bytes: Limits::of(kind).written_ahead_bytes.min(16 << 10),
            idle_segments: 1,
            most_segments: 3,
            gathered_bytes: 100 << 10,
            recent_pieces: 2,
            slack_bytes: 8 << 10,
            tail_segments: 1,
            tail_records: 16,
            tail_slivers: 40,
            tail_removals: 3,
            ..Limits::of(kind)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn nodes_differ_in_every_limit_that_makes_a_checkpoint_due() {
        for kind in [DiskKind::Hdd, DiskKind::Flash] {
            let nodes = Vec::from_iter((0..200).map(|_| Limits::of(kind).staggered()));
            let kinds = |of: fn(&Limits) -> usize| BTreeSet::from_iter(nodes.iter().map(of)).len();
            assert!(kinds(|it| it.tail_records) > 10 && kinds(|it| it.tail_slivers) > 10);
            assert!(kinds(|it| it.tail_removals) > 10);
            assert!(kinds(|it| it.segment_bytes as usize * it.tail_segments as usize) > 10);
        }
    }
}
