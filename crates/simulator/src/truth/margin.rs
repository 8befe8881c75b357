//! The margin that the disks really have: f, less the shards of the worst stripe that no working
//! node can serve.
//!
//! No cluster can know of a fault at once. So a shard whose copies are all on disabled nodes counts
//! after [`Scenario::time_to_notice`], and one with no copy after [`TIME_TO_MISS`]. Both begin anew
//! when a coordinator or the ledger has a fault, and the second when the holder has one. Rot counts once the sliver has been read.

use std::collections::BTreeMap;

use protocol::{Axis, Code, Shard, StripeId};
use testkit::history::Moment;

use super::copies::{Copies, Key};
use crate::{cluster::Cluster, scenario::Scenario, server::Disabled, world::now};

/// In seconds. A node gives a gateway 3 s to deliver a sliver and itself 5 s to repair it, and
/// then tells a coordinator.
const TIME_TO_MISS: f64 = 10.0;

pub struct Margin {
    code: Code,
    longest_notice: f64,
    missing: BTreeMap<StripeId, BTreeMap<Shard, Absence>>,
}

#[derive(Debug)]
struct Absence {
    since: Moment,
    /// Of the nodes that have the sliver, the one that was disabled last. `None` if none has it.
    cause: Option<Disabled>,
}

impl Absence {
    /// When `status` must count it.
    fn due(&self) -> Moment {
        match self.cause {
            Some(Disabled { since, noticed_by }) if since >= self.since - 0.5 => noticed_by,
            // The last good copy went, and left only an old one on a node that was disabled before.
            Some(Disabled { noticed_by, .. }) => noticed_by.max(self.since + TIME_TO_MISS),
            None => self.since + TIME_TO_MISS,
        }
    }
}

impl Margin {
    pub fn new(scenario: &Scenario) -> Margin {
        Margin {
            code: scenario.code,
            longest_notice: scenario.longest_time_to_notice().max(TIME_TO_MISS),
            missing: BTreeMap::new(),
        }
    }

    pub fn update(
        &mut self,
        cluster: &Cluster,
        copies: &Copies,
        stripes: impl Iterator<Item = StripeId>,
    ) {
        let Some(fleet) = cluster.fleet() else { return };
        let mut before = std::mem::take(&mut self.missing);
        let servers = cluster.servers();
        let disabled =
            servers.iter().filter_map(|it| Some((it.name(), it.disabled(&cluster.scenario)?)));
        let disabled = BTreeMap::from_iter(disabled);
        for stripe in stripes {
            let mut before = before.remove(&stripe).unwrap_or_default();
            let absence = |shard: Shard| {
                let holders = copies.holders(Key::new(stripe, shard, Axis::Primary)).iter();
                let causes = holders.map(|node| disabled.get(&**node).copied());
                let causes = causes.collect::<Option<Vec<_>>>()?.into_iter();
                let holder = fleet
                    .assignments(stripe.volume)
                    .get(shard.index())
                    .map(|assignment| &*fleet.member(assignment.holder).profile.name);
                let cause = causes.max_by(|a, b| a.noticed_by.total_cmp(&b.noticed_by));
                let is_disturbed = || {
                    cause.is_none()
                        && holder
                            .and_then(|name| cluster.server(name))
                            .is_some_and(|it| it.was_impaired_after(now() - 0.5))
                };
                let same = before.remove(&shard).filter(|it| it.cause == cause && !is_disturbed());
                Some((shard, same.unwrap_or(Absence { since: now(), cause })))
            };
            let shards = (0..self.code.shards() as u16).map(Shard);
            self.missing.insert(stripe, shards.filter_map(absence).collect());
        }
    }

    pub fn check(&self, claimed: i64, asked: Moment, blind_until: Moment) -> Result<(), String> {
        let is_overdue = |it: &Absence| it.due().max(blind_until + self.longest_notice) <= asked;
        for (stripe, shards) in &self.missing {
            let overdue: Vec<_> = shards.iter().filter(|(_, it)| is_overdue(it)).collect();
            if claimed > self.code.tolerance() as i64 - overdue.len() as i64 {
                return Err(format!("it claims {claimed}, and stripe {stripe} lacks {overdue:?}"));
            }
        }
        Ok(())
    }
}
