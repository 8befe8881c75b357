//! etcd's leader gives its role away while its disk is slow.
//!
//! etcd itself does so only after a second's silence. Until then every call waits for that disk, and a
//! failover of PostgreSQL makes many in a row (`journal/bugs/r3-operator-10.md`).

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::etcd::Etcd;
use crate::{log_queue::log, machine::hosts::Role};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// In seconds. It is below what makes a primary late, so etcd has moved before that is replaced.
const SLOW: f64 = 0.25;

/// A stall that all share moves nothing.
const FACTOR: f64 = 4.0;

/// A member's syncs since its start.
#[derive(Clone, Copy)]
struct Syncs {
    seconds: f64,
    count: f64,
}

impl Syncs {
    fn parse(metrics: &str) -> Option<Syncs> {
        let field = |name: &str| {
            let prefix = format!("etcd_disk_wal_fsync_duration_seconds_{name} ");
            metrics.lines().find_map(|it| it.strip_prefix(&prefix)?.parse().ok())
        };
        Some(Syncs { seconds: field("sum")?, count: field("count")? })
    }

    fn mean_since(self, earlier: Syncs) -> Option<f64> {
        let count = self.count - earlier.count;
        (count > 0.0).then(|| (self.seconds - earlier.seconds) / count)
    }
}

/// By host.
type Sample<'a> = BTreeMap<&'a str, Syncs>;

/// The host to which `leader` should give its role.
fn relief<'a>(leader: &str, earlier: &Sample<'a>, now: &Sample<'a>) -> Option<&'a str> {
    let mean = |host: &str| now.get(host)?.mean_since(*earlier.get(host)?);
    let own = mean(leader).filter(|it| *it > SLOW)?;
    let means = now.keys().filter_map(|&host| Some((mean(host)?, host)));
    let (quickest, host) = means.min_by(|a, b| a.0.total_cmp(&b.0))?;
    (FACTOR * quickest < own).then_some(host)
}

pub async fn leave_a_slow_disk(etcd: &Etcd<'_>) {
    let (own, mut earlier) = (&etcd.machine.host.name, Sample::new());
    let syncs_of = async |host| {
        let metrics = timeout(LOOK_EVERY, etcd.metrics(host)).await.ok()?.ok()?;
        Some((host, Syncs::parse(&metrics)?))
    };
    loop {
        sleep(LOOK_EVERY).await;
        if !etcd.leads().await.unwrap_or(false) {
            earlier.clear();
            continue;
        }
        let answers = join_all(etcd.machine.hosts.with(Role::Ledger).map(&syncs_of)).await;
        let now = Sample::from_iter(answers.into_iter().flatten());
        if let Some(host) = relief(own, &earlier, &now) {
            log!("etcd: this machine's disk is slow, so {host} is asked to lead");
            // If it fails, the next look tries again.
            etcd.hand_lead_to(host).await.ok();
        }
        earlier = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slow_leader_gives_way_and_only_to_a_far_quicker_member() {
        let sample = |seconds: [f64; 3], count: u32| {
            let name = "etcd_disk_wal_fsync_duration_seconds";
            let page = |it| format!("{name}_sum {it}\n{name}_count {count}\n");
            let syncs = seconds.map(|it| Syncs::parse(&page(it)).unwrap());
            Sample::from_iter(["a", "b", "c"].into_iter().zip(syncs))
        };
        let after = |seconds, count| relief("a", &sample([0.0; 3], 5), &sample(seconds, count));
        assert_eq!(after([1.4, 0.2, 0.01], 7), Some("c"));
        assert_eq!(after([0.4, 0.01, 0.01], 7), None);
        assert_eq!(after([1.4, 0.8, 0.6], 7), None);
        assert_eq!(after([1.4, 0.01, 0.01], 2), None, "they have restarted");
    }
}
