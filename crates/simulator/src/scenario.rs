//! What a seed decides before anything runs: the cluster, the workload and the mix of faults.

use std::time::Duration;

use protocol::{
    Code, PageSize, Quorum, Scheme,
    fleet::{ReadLeases, Settings},
};
use rand::{random_bool, random_range, seq::IndexedRandom};
use testkit::fault::Kind;

use crate::{
    faults::Restoring,
    world::{Latency, Timing, seconds},
};

#[derive(Clone, Debug)]
pub struct Scenario {
    pub code: Code,
    pub nodes: usize,
    /// How many failure domains there are, unless each node is its own.
    pub domains: Option<usize>,
    /// Each node's capacity is up to this many times the smallest.
    pub size_spread: u64,
    /// The bytes of symbols that a helper keeps, if fewer than a real one does.
    pub symbol_cache: Option<usize>,
    pub coordinators: usize,
    pub gateways: usize,
    pub settings: Settings,
    /// From the last release of a blob to its deletion.
    pub grace_seconds: u64,
    pub timing: Timing,
    pub load: Load,
    pub changes: Changes,
    pub faults: FaultMix,
}

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub requests_per_second: f64,
    pub largest_blob: usize,
    /// Beyond this many, editors release old blobs.
    pub blobs_kept: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Changes {
    pub count: u64,
    /// The most nodes that an ordinary change replaces.
    pub replaced: usize,
    /// So many of each change's leavers crash during it, and never return. If there are any, each
    /// change replaces exactly `replaced` nodes.
    pub crashes: usize,
    /// The chances that a change is superseded, that its leavers are brought back by the next, and
    /// that it doubles or halves the fleet.
    pub superseding: f64,
    pub undoing: f64,
    pub resizing: f64,
    /// The chance that a node goes into maintenance before a change.
    pub maintaining: f64,
    /// The operator adds and retires nodes, but leaves the changes to the schedule.
    pub unattended: bool,
}

#[derive(Clone, Debug, Default)]
pub struct FaultMix {
    pub kinds: Vec<Kind>,
    pub per_second: f64,
    /// Whether coordinators and gateways have faults too, and the ledger has outages.
    pub every_role: bool,
    /// Whether more than f shards may be down at once, and whether so many may lose their data.
    pub beyond_f: bool,
    pub loses_data: bool,
    /// Whether the old committee and the new may each lose f shards, and not only f between them.
    pub f_in_each_committee: bool,
    /// The chance that a fault goes on for minutes, and so outlasts the product's timeouts.
    pub long: f64,
    /// The chance that a fault which disables a node is never healed.
    pub lasting: f64,
    /// How often the ledger is restored from a backup.
    pub restores: usize,
    pub restoring: Restoring,
    /// Whether those are failovers instead, to a server that lacks commits.
    pub fails_over: bool,
    /// Whether a node is wiped the moment that the ledger has been recovered.
    pub wipes_after_recovery: bool,
    /// Whether an operator has each node that rots checked by an `fsck`.
    pub fscks_rot: bool,
    /// Whether gateways get bursts of uploads whose editors hang up.
    pub floods: bool,
    /// Whether the holders of over f shards often go away together, for seconds.
    pub outages: bool,
}

const KINDS: [Kind; 21] = {
    use Kind::*;
    [
        Kill, PowerCut, Freeze, Restart, CrashLoop, Wipe, Rollback, Rot, SlowDisk, FullDisk,
        NoWrites, NoReads, Partition, OneWay, Uncallable, Split, BadLink, Clock, Stale, LostFiles,
        Moved,
    ]
};

pub fn one_of<T: Clone>(choices: &[T]) -> T {
    choices.choose(&mut rand::rng()).expect("there is a choice").clone()
}

pub fn code(n: usize, f: usize, scheme: Scheme) -> Code {
    Quorum::new(n, f)
        .and_then(|quorum| Code::new(quorum, scheme))
        .unwrap_or_else(|why| panic!("{why}"))
}

impl Scenario {
    /// Each seed leaves out about half the kinds of fault, so that the others meet more often.
    pub fn draw() -> Scenario {
        let code = if random_bool(0.5) {
            let (n, f) = one_of(&[
                (4, 1),
                (5, 1),
                (7, 2),
                (7, 2),
                (10, 2),
                (10, 3),
                (13, 4),
                (20, 4),
                (31, 10),
            ]);
            code(n, f, Scheme::RedStuff)
        } else {
            // The last has rows as well as columns.
            let (n, f, column) = one_of(&[
                (4, 1, 2),
                (6, 1, 3),
                (8, 2, 2),
                (8, 2, 4),
                (10, 2, 5),
                (12, 3, 3),
                (20, 4, 5),
                (50, 10, 5),
            ]);
            code(n, f, Scheme::Grid { column })
        };
        let (n, f) = (code.shards(), code.tolerance());
        let nodes = n.div_ceil(f) + random_range(1..=6);
        let dead_after = seconds(one_of(&[2.0, 2.0, 3.0, 5.0]));
        let kinds = KINDS.into_iter().filter(|_| random_bool(0.5));
        let unattended = random_bool(0.15);
        let auto_epoch = match unattended {
            true => Some(seconds(random_range(0.5..3.0))),
            false => random_bool(0.2).then(|| seconds(random_range(3.0..30.0))),
        };
        let beyond_f = random_bool(0.25);
        let loses_data = beyond_f && random_bool(0.3);
        let largest_blob = one_of(&[2_000, 20_000, 20_000, 150_000]);
        // Up to enough that an upload fills an extent, and begins another.
        let stripe_size = largest_blob / one_of(&[1, 1, 4, 50]);
        Scenario {
            code: code.with_stripe_size(stripe_size),
            nodes,
            domains: random_bool(0.4).then(|| random_range(2..=nodes)),
            size_spread: one_of(&[1, 1, 2, 8]),
            symbol_cache: None,
            coordinators: random_range(1..=3),
            gateways: random_range(1..=3),
            settings: Settings {
                repair_rate: Some(one_of(&[100_000, 1 << 20, 1 << 30, 1 << 30])),
                dead_after,
                // Mostly none, since it would hide a deletion that should not have been decided.
                delete_after: one_of(&[Duration::ZERO, Duration::ZERO, dead_after]),
                auto_epoch,
                // By default no fleet of this size has a group.
                read_leases: one_of(&[ReadLeases::Always, ReadLeases::Always, ReadLeases::Auto]),
                rewrite_plain: false,
                // From a lease or an extent at a time.
                page_size: one_of(&[
                    PageSize(1),
                    PageSize(200),
                    PageSize(2000),
                    PageSize::default(),
                ]),
                least_grace: Duration::ZERO,
                longest_lock: Settings::LONGEST_LOCK,
                read_back_turns: Default::default(),
                scale_model: false,
            },
            grace_seconds: random_range(0..=3),
            timing: Timing {
                network: Latency(one_of(&[0, 1, 1, 5])),
                disk: Latency(one_of(&[0, 1, 3, 10])),
                ledger: Latency(one_of(&[0, 1, 3])),
                reordering: one_of(&[0.0, 0.05, 0.3]),
                cores: one_of(&[1, 8, 64]),
            },
            load: Load {
                requests_per_second: one_of(&[1.0, 2.0, 5.0]),
                largest_blob,
                blobs_kept: random_range(3..=12),
            },
            changes: Changes {
                count: random_range(30..=60),
                replaced: one_of(&[1, 1, 2, 4]),
                crashes: 0,
                superseding: one_of(&[0.0, 0.2, 0.6]),
                undoing: one_of(&[0.0, 0.0, 0.4]),
                resizing: one_of(&[0.0, 0.0, 0.1]),
                maintaining: one_of(&[0.0, 0.0, 0.4]),
                unattended,
            },
            faults: FaultMix {
                kinds: kinds.chain([one_of(&KINDS)]).collect(),
                per_second: one_of(&[0.5, 1.0, 3.0]),
                every_role: random_bool(0.7),
                beyond_f,
                loses_data,
                f_in_each_committee: false,
                long: 0.0,
                lasting: one_of(&[0.0, 0.0, 0.3]),
                // A rebuild would give up the blobs that are lost.
                restores: if loses_data { 0 } else { one_of(&[0, 0, 0, 1, 2]) },
                restoring: Restoring::DRAWN,
                fails_over: false,
                wipes_after_recovery: false,
                fscks_rot: false,
                floods: random_bool(0.25),
                outages: false,
            },
        }
    }

    /// The archive's weekly changes, back to back. Each replaces 8% of the nodes, and on 2,000
    /// nodes 30 of the leavers crash in the middle of it.
    pub fn archive(scheme: Scheme, nodes: usize, weeks: u64) -> Scenario {
        let shards = (nodes / 2).clamp(10, 1000);
        Scenario {
            code: code(shards, shards / 10, scheme),
            nodes,
            domains: Some(nodes.div_ceil(10).max(20)),
            size_spread: 1,
            symbol_cache: None,
            coordinators: 2,
            gateways: 1,
            settings: Settings {
                repair_rate: Some(1 << 20),
                dead_after: Duration::from_secs(8),
                delete_after: Duration::ZERO,
                auto_epoch: None,
                read_leases: Default::default(),
                rewrite_plain: false,
                page_size: Default::default(),
                least_grace: Duration::ZERO,
                longest_lock: Settings::LONGEST_LOCK,
                read_back_turns: Default::default(),
                scale_model: false,
            },
            grace_seconds: 1,
            timing: Timing {
                network: Latency(1),
                disk: Latency(3),
                ledger: Latency(1),
                reordering: 0.05,
                cores: 8,
            },
            load: Load { requests_per_second: 1.0, largest_blob: 200_000, blobs_kept: 20 },
            changes: Changes {
                // The first committee is a change too.
                count: weeks + 1,
                replaced: (nodes * 8).div_ceil(100),
                crashes: (nodes * 30).div_ceil(2000),
                superseding: 0.0,
                undoing: 0.0,
                resizing: 0.0,
                maintaining: 0.0,
                unattended: false,
            },
            faults: FaultMix::default(),
        }
    }

    /// The seconds that `status` may take to count a node that this fault has disabled. Each has
    /// two seconds for the news to go by heartbeat to one coordinator, and by the ledger to another.
    pub fn time_to_notice(&self, kind: Kind) -> f64 {
        let dead_after = self.settings.dead_after.as_secs_f64();
        2.0 + match kind {
            // Probes come every third of dead-after, and a dial takes 3 s to fail.
            Kind::Uncallable => dead_after * 4.0 / 3.0 + 3.0,
            // It takes four restarts, and a simulated loop needs up to 1.2 s for each.
            Kind::CrashLoop => dead_after.max(3.6) + 1.2,
            // An idle disk is checked when it has gone untried for dead-after, a quarter of that late.
            Kind::NoReads | Kind::NoWrites => dead_after * 1.25,
            _ => dead_after,
        }
    }

    pub fn longest_time_to_notice(&self) -> f64 {
        KINDS.into_iter().map(|kind| self.time_to_notice(kind)).fold(0.0, f64::max)
    }
}
