//! What a node says of itself: to Prometheus, and to operators through its heartbeats.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use protocol::{Epoch, Purpose, fleet::Readiness, to_coordinator::Vitals};
use telemetry::Sink;
use tokio::time::Instant;

use crate::{
    Node,
    local_state::LocalState,
    pacing::{Speed, Work},
};

pub struct Counts {
    scrubs: AtomicU64,
    /// When the last pass ended in which the disk refused no read, or else when the node started.
    scrubbed: Mutex<Instant>,
    whole_stripe_decodes: AtomicU64,
    survivor_decodes: AtomicU64,
    pub handed_pages: AtomicU64,
    /// The latest epoch, and the bytes that had been copied and rebuilt before it.
    healed_before: Mutex<(Epoch, [u64; 2])>,
}

impl Default for Counts {
    fn default() -> Counts {
        Counts {
            scrubs: AtomicU64::default(),
            scrubbed: Mutex::new(Instant::now()),
            whole_stripe_decodes: AtomicU64::default(),
            survivor_decodes: AtomicU64::default(),
            handed_pages: AtomicU64::default(),
            healed_before: Mutex::default(),
        }
    }
}

impl Counts {
    pub fn scrubbed(&self, has_read_all: bool) {
        self.scrubs.fetch_add(1, Relaxed);
        if has_read_all {
            *self.scrubbed.lock() = Instant::now();
        }
    }

    /// It is not overdue while the changes' turns stand in for it.
    pub fn scrub_rests(&self) {
        *self.scrubbed.lock() = Instant::now();
    }

    pub fn decoded_for_holders(&self) {
        self.survivor_decodes.fetch_add(1, Relaxed);
    }

    pub fn decoded_whole_stripe(&self) {
        self.whole_stripe_decodes.fetch_add(1, Relaxed);
    }
}

impl Node {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let this = self.clone();
        telemetry::register(registry, &self.network, move |sink| this.measure(sink));
    }

    /// `missing` is the slivers that each unready slice lacks.
    pub(crate) fn vitals(
        &self,
        state: &LocalState,
        readiness: &Readiness,
        missing: Vec<u64>,
    ) -> Vitals {
        let epoch = readiness.epoch;
        let stats = self.store.stats();
        let healed = [Purpose::Copy, Purpose::Rebuild].map(|purpose| stats.written_bytes(purpose));
        let mut before = self.counts.healed_before.lock();
        if before.0 != epoch {
            *before = (epoch, healed);
        }
        Vitals {
            stored_bytes: stats.stored_bytes,
            is_weighing: self.gc.is_weighing(),
            space: self.gc.space(),
            file_system: self.gc.file_system,
            disk_rate: self.store.background_rate(),
            seek_rate: self.store.background_seek_rate(),
            has_hard_disk: self.store.kind() == store::DiskKind::Hdd,
            forgotten_stripes: state.forgotten_stripes,
            missing: readiness.unready.iter().copied().zip(missing).collect(),
            lost: state.some_lost(),
            lost_count: state.lost(0).1,
            epoch,
            copied_bytes: healed[0] - before.1[0],
            rebuilt_bytes: healed[1] - before.1[1],
            unread: state.unread.slivers(),
            edits_bytes: state.edits_bytes.all,
            plain_edits_bytes: state.edits_bytes.plain,
            slow_peers: self.healing.slow_peers().take(Vitals::MOST_SLOW_PEERS).collect(),
        }
    }

    fn measure(&self, sink: &mut Sink) {
        let stats = self.store.stats();
        let (_, missing) = self.state.lock().readiness();
        let (missing, unscrubbed) =
            (missing.iter().sum::<u64>(), self.counts.scrubbed.lock().elapsed());
        sink.by_purpose("disk_read_bytes", "Read from files, cached or not", |p| {
            stats.read_bytes(p)
        });
        sink.by_purpose("sliver_written_bytes", "Slivers newly stored", |p| stats.written_bytes(p));
        sink.counter("disk_syncs", "Of files and of the data directory", self.store.syncs());
        let help = "Pages of the record of edits that it has taken from other nodes";
        sink.counter("edit_pages_copied", help, self.edit_pages_copied());
        sink.gauge("stored_bytes", "Slivers on this node", stats.stored_bytes as f64);
        sink.gauge("capacity_bytes", "What this node may store", self.profile.capacity as f64);
        if let Some(space) = self.gc.space() {
            sink.gauge("free_bytes", "What this node could still store", space.free as f64);
            sink.gauge("condemned_bytes", "Slivers waiting to be deleted", space.condemned as f64);
            sink.gauge(
                "low_on_space",
                "Whether it deletes without the delay",
                u8::from(space.is_low()).into(),
            );
        }
        sink.gauge("missing_slivers", "Slivers to fetch before it is ready", missing as f64);
        let reads = self.disk_turns.repairs();
        sink.gauge("repair_reads", "Reads for repair that wait for the disk", reads as f64);
        let (reads, unread) = (self.scrubber.is_reading_back(), self.state.lock().unread.slivers());
        sink.gauge(
            "reading_back",
            "Whether it waits for the disk to read back",
            u8::from(reads).into(),
        );
        sink.gauge("unread_slivers", "Slivers to read back for a change", unread as f64);
        let speeds = [Work::Copy, Work::ReadBack].map(|it| self.pacer.speed(it));
        let gives_way = speeds.iter().any(|it| matches!(it, Speed::Wait(_) | Speed::Slowed(_)));
        let help = "Whether its work for a change waits to begin, or has slowed down";
        sink.gauge("change_gives_way", help, u8::from(gives_way).into());
        let help = "Whether its repair has stopped yielding the processor to editors";
        sink.gauge("change_behind", help, u8::from(self.threads.is_behind()).into());
        let loading = self.state.lock().volumes_loading();
        sink.gauge("live_sets_loading", "Volumes whose live set is not yet whole", loading as f64);
        let has_lease = u8::from(!self.running_leases().is_empty()).into();
        sink.gauge("read_lease", "Whether it answers for the other nodes' marks", has_lease);
        let disk = self.disk.condition();
        let failing = disk.reads_fail || disk.writes_fail;
        sink.gauge(
            "disk_failing",
            "Whether reads or writes fail or hang",
            u8::from(failing).into(),
        );
        sink.gauge(
            "scrub_age_seconds",
            "Since a pass read all, the start, or the scrub's last rest",
            unscrubbed.as_secs_f64(),
        );
        sink.counter("rotten_slivers", "Slivers that failed their checksum", stats.rotten);
        let help = "Slivers that could not be read or found, and have proved sound";
        sink.counter("recovered_slivers", help, stats.recovered);
        sink.counter("scrubs", "Finished passes over the disk", self.counts.scrubs.load(Relaxed));
        sink.counter(
            "whole_stripe_decodes",
            "Stripes fetched whole by their holder, as a last resort",
            self.counts.whole_stripe_decodes.load(Relaxed),
        );
        sink.counter(
            "survivor_decodes",
            "Stripes decoded here for all the holders that lacked them",
            self.counts.survivor_decodes.load(Relaxed),
        );
    }
}
