//! What the nodes say of their disks.

use std::{collections::BTreeMap, time::Duration};

use ledger::LedgerSummary;
use protocol::{
    ClusterVersion, NodeId, Space,
    fleet::{Fleet, Usage},
    to_coordinator::Vitals,
};
use telemetry::Sink;

use crate::{liveness::Liveness, warnings::names};

/// How far below the fill limit `status` begins to warn, as the alert does, until the growth is known.
const WARN_BEFORE: f64 = 0.1;

/// What one slice of each volume stores.
pub fn slice_bytes(summary: &LedgerSummary) -> Vec<u64> {
    let shards = summary.view().fleet.code.shards() as u64;
    summary.volume_bytes().iter().map(|bytes| bytes / shards).collect()
}

pub fn usage(summary: &LedgerSummary, liveness: &Liveness) -> Usage {
    let sizes = liveness.vitals.iter().filter_map(|it| Some((it.stored_bytes, it.space?.stored)));
    let (slivers, taken) =
        sizes.fold((0.0, 0.0), |sum, it| (sum.0 + it.0 as f64, sum.1 + it.1 as f64));
    Usage {
        padding: (taken / f64::max(slivers, 1.0) - 1.0).max(0.0),
        growth: liveness.growth.rate(summary.now(), summary.totals().1),
        slice_bytes: slice_bytes(summary),
        disks: disks(&summary.view().fleet, liveness),
        disk_rates: liveness.vitals.iter().map(|vitals| vitals.disk_rate).collect(),
        seek_rates: liveness.vitals.iter().map(|vitals| vitals.seek_rate).collect(),
        // Only a plan needs them.
        extents: vec![],
        leases: vec![],
        blobs: summary.volume_blobs(),
        edits_bytes: liveness.vitals.iter().map(|vitals| vitals.edits_bytes).collect(),
        plain_edits_bytes: liveness.vitals.iter().map(|it| it.plain_edits_bytes).collect(),
    }
}

/// By [`NodeId`]. What a running neighbour on the same file system has condemned counts as free, like
/// a node's own, since it goes as soon as space is low there.
pub fn disks(fleet: &Fleet, liveness: &Liveness) -> Vec<Option<Space>> {
    let nodes = || fleet.nodes().zip(&liveness.vitals);
    let offered = |node, vitals: &Vitals| {
        let silence = liveness.updated.saturating_sub(liveness.evidence.heard_at(node));
        vitals.space.filter(|_| silence < fleet.settings.dead_after).map_or(0, |it| it.condemned)
    };
    let mut condemned = BTreeMap::<u64, u64>::new();
    for ((node, _), vitals) in nodes() {
        if let Some(total) = vitals.file_system.map(|it| condemned.entry(it).or_default()) {
            *total = total.saturating_add(offered(node, vitals));
        }
    }
    let disks = nodes().map(|((node, member), vitals)| {
        let others = vitals.file_system.map_or(0, |it| condemned[&it] - offered(node, vitals));
        Some(vitals.space?.with_more_free(others, member.profile.capacity))
    });
    disks.collect()
}

pub fn fill(summary: &LedgerSummary, liveness: &Liveness) -> f64 {
    summary.view().fleet.fill(&usage(summary, liveness))
}

/// The live nodes whose last heartbeat was like this.
fn nodes_with(fleet: &Fleet, liveness: &Liveness, like: impl Fn(&Vitals) -> bool) -> Vec<NodeId> {
    let heard = fleet.nodes().zip(&liveness.vitals);
    let chosen = heard.filter(|((_, member), vitals)| !member.is_dead() && like(vitals));
    chosen.map(|((node, _), _)| node).collect()
}

/// Whether most nodes have. An older node would write each blob of a shared extent by itself.
pub fn has_hard_disks(fleet: &Fleet, liveness: &Liveness) -> bool {
    let count = |is_hard| nodes_with(fleet, liveness, |it| it.has_hard_disk == is_hard).len();
    fleet.version >= ClusterVersion::V13 && count(true) > count(false)
}

fn is_low(vitals: &Vitals) -> bool {
    vitals.space.is_some_and(Space::is_low)
}

/// The most stripes that any node has seen the ledger forget.
fn forgotten_stripes(liveness: &Liveness) -> u64 {
    liveness.vitals.iter().map(|vitals| vitals.forgotten_stripes).max().unwrap_or(0)
}

/// `ahead` is [`Fleet::fill_ahead`].
pub fn warnings(
    fleet: &Fleet,
    liveness: &Liveness,
    fill: f64,
    ahead: Option<(f64, Duration)>,
) -> Vec<String> {
    let mut warnings = vec![];
    let reporters = nodes_with(fleet, liveness, |vitals| vitals.forgotten_stripes > 0);
    if !reporters.is_empty() {
        warnings.push(format!(
            "The ledger has gone back: it doesn't remember dropping {} or more stripes that were \
             certified, according to {}. Stop the coordinators and run `shardtide ledger rebuild`, \
             before other nodes delete those stripes.",
            forgotten_stripes(liveness),
            names(fleet, &reporters)
        ));
    }
    if fill >= Fleet::REFUSE_UPLOADS_AT {
        warnings.push(format!(
            "The fleet is {:.0}% full, so uploads are refused. Add nodes and advance the epoch, \
             or delete blobs.",
            100.0 * fill
        ));
    } else if ahead.map_or(fill + WARN_BEFORE, |it| it.0) >= Fleet::REFUSE_UPLOADS_AT {
        let outlook = ahead.map(|(fill, time)| {
            let (fill, days) = (100.0 * fill, time.as_secs_f64() / 86_400.0);
            format!(" That can take {days:.1} days, and uploads like last week's would make it {fill:.0}%.")
        });
        warnings.push(format!(
            "The fleet is {:.0}% full, and uploads stop at {:.0}%. Add nodes now: they make room \
             only once a change has finished.{}",
            (100.0 * fill).floor(),
            100.0 * Fleet::REFUSE_UPLOADS_AT,
            outlook.unwrap_or_default()
        ));
    }
    let low = nodes_with(fleet, liveness, is_low);
    if !low.is_empty() {
        warnings.push(format!(
            "Under {:.0}% is free on {}, so garbage there is deleted without the delay. Add nodes.",
            100.0 * Space::LOW,
            names(fleet, &low)
        ));
    }
    warnings
}

pub fn measure(summary: &LedgerSummary, liveness: &Liveness, sink: &mut Sink) {
    let (fleet, usage) = (&summary.view().fleet, usage(summary, liveness));
    sink.gauge("fill_ratio", "How full the fleet is", fleet.fill(&usage));
    sink.gauge(
        "fill_ahead_ratio",
        "The fill until the next change can have made room, by last week's uploads; 0 if unknown",
        fleet.fill_ahead(&usage, summary.now()).map_or(0.0, |(fill, _)| fill),
    );
    sink.gauge(
        "refuse_uploads_at_ratio",
        "The fill from which uploads are refused",
        Fleet::REFUSE_UPLOADS_AT,
    );
    let low = nodes_with(fleet, liveness, is_low).len();
    sink.gauge("nodes_low_on_space", "Nodes that delete without the delay", low as f64);
    sink.gauge(
        "forgotten_stripes",
        "Certified stripes that the ledger has lost, at least",
        forgotten_stripes(liveness) as f64,
    );
}

#[cfg(test)]
mod tests {
    use protocol::{
        ClusterId, Code,
        fleet::{Profile, Settings},
    };

    use super::*;

    #[test]
    fn what_a_node_had_condemned_counts_until_it_has_looked_after_a_restart() {
        let vitals = |stored, condemned, is_weighing| Vitals {
            space: Some(Space { stored, condemned, free: 10 }),
            is_weighing,
            ..Vitals::default()
        };
        let condemned =
            |next: Vitals| next.following(&vitals(90, 80, false)).space.unwrap().condemned;
        let next = [vitals(90, 0, true), vitals(90, 0, false), vitals(0, 0, true)];
        assert_eq!(next.map(condemned), [80, 0, 0]);
    }

    #[test]
    fn status_warns_by_the_growth_once_that_is_known() {
        let fleet = crate::harms::tests::fleet(10, 10);
        let warning = |fill, ahead: Option<f64>| {
            let ahead = ahead.map(|it| (it, Duration::from_secs(13 * 86_400)));
            warnings(&fleet, &Liveness::default(), fill, ahead).concat()
        };
        assert!(warning(0.71, None).contains("Add nodes now"));
        assert!(
            warning(0.6, Some(0.83))
                .contains("13.0 days, and uploads like last week's would make it 83%")
        );
        assert_eq!([warning(0.69, None), warning(0.75, Some(0.79))], ["", ""]);
    }

    #[test]
    fn a_running_neighbours_garbage_counts_as_free_up_to_a_nodes_capacity() {
        let (dead_after, delete_after) = (Duration::from_secs(60), Duration::MAX);
        let (repair_rate, auto_epoch, page_size) = Default::default();
        let settings = Settings {
            repair_rate,
            dead_after,
            delete_after,
            auto_epoch,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size,
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(4, 1).unwrap(), settings);
        let mut liveness = Liveness::default();
        for (nth, (file_system, condemned, capacity)) in
            [(1, 45, 100), (1, 0, 100), (1, 0, 60), (2, 0, 100)].into_iter().enumerate()
        {
            let [name, address, domain] = [nth; 3].map(|it| it.to_string());
            fleet.join(Profile { name, address, domain, capacity });
            let space = Some(Space { stored: 45, condemned, free: 10 });
            liveness.vitals.push(Vitals {
                space,
                file_system: Some(file_system),
                ..Vitals::default()
            });
        }
        let free =
            |it: &Liveness| Vec::from_iter(disks(&fleet, it).iter().flatten().map(|it| it.free));
        assert_eq!(free(&liveness), [10, 55, 15, 10]);
        liveness.updated = dead_after;
        assert_eq!(free(&liveness), [10; 4], "a node that has stopped deletes nothing");
    }
}
