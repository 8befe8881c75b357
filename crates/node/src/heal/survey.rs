//! Finding out early what a handoff can't copy.
//!
//! Repair comes to each window in its turn, which can be a day away. But a stripe that no previous
//! holder has counts against f now. It may have been uploaded while this node was down.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use protocol::{
    Epoch, Extent, NodeId, StripeSet, Volume,
    to_coordinator::{GetRoster, Roster},
};
use tokio::time::{Instant, sleep};

use super::{availability::AvailabilityMap, missing::MissingSet};
use crate::{Node, helper_schedule::HelperSchedule, volume::NoCopy};

/// A survey ends when this many windows have had such stripes. It begins with those that repair
/// comes to last, so the node is behind for as long as if it had found them all.
const ENOUGH: usize = 16;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// For the news of a restart.
const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Node {
    /// Asks the previous holders about everything that this node lacks in a volume.
    pub(super) async fn survey(self: Arc<Self>, me: NodeId, epoch: Epoch, volume: Volume) {
        self.ask_about_all(me, epoch, volume, true).await;
    }

    /// The same whenever one of them restarts. That one can't tell what has gone from its log
    /// meanwhile, since it compares no kept slice with the live set.
    pub(super) async fn survey_again(self: Arc<Self>, me: NodeId, epoch: Epoch, volume: Volume) {
        let runs = || self.state.lock().previous_holders_runs;
        let mut known = runs();
        loop {
            sleep(LOOK_EVERY).await;
            let now = runs();
            if std::mem::replace(&mut known, now) != now {
                self.ask_about_all(me, epoch, volume, false).await;
            }
        }
    }

    /// The same if this node has restarted, and counts against f until it has asked. It waits for no
    /// previous holder that has failed, since that one's slices count anyway.
    pub(super) async fn survey_if_restarted(
        self: Arc<Self>,
        me: NodeId,
        epoch: Epoch,
        volume: Volume,
    ) {
        if self.state.lock().is_surveying {
            let began = self.ask_about_all(me, epoch, volume, false).await;
            if let Some(followed) = self.state.lock().volume_in(epoch, volume) {
                followed.note_surveyed(began);
            }
        }
    }

    /// Gives the time from which its findings count.
    async fn ask_about_all(
        &self,
        me: NodeId,
        epoch: Epoch,
        volume: Volume,
        is_first: bool,
    ) -> Instant {
        let (mut end, mut found, began) = (None, 0, Instant::now());
        // A roster has no address for a dead node, so each try needs a new one.
        loop {
            if let Ok(roster) = self.coordinators.call(&GetRoster(volume)).await {
                loop {
                    let next = self.missing_before(epoch, volume, end);
                    let Some((first, missing)) = next.filter(|_| found < ENOUGH) else {
                        return began;
                    };
                    let asked = missing.stripes();
                    let (no_copy, silent) = self.not_offered(me, volume, &roster, missing).await;
                    if is_first && !silent.is_empty() {
                        // Until the others answer, they may have none of it.
                        self.note_no_copy(epoch, volume, &asked, &no_copy, Instant::now());
                        break;
                    }
                    // One that has only just restarted may be slow to reach.
                    if silent.iter().any(|node| roster.readable.contains(node)) {
                        break;
                    }
                    self.note_no_copy(epoch, volume, &asked, &no_copy, began);
                    (end, found) = (Some(first), found + usize::from(!no_copy.stripes.is_empty()));
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// What no previous holder offers, and those that have not answered.
    async fn not_offered(
        &self,
        me: NodeId,
        volume: Volume,
        roster: &Roster,
        mut missing: MissingSet,
    ) -> (NoCopy, BTreeSet<NodeId>) {
        let mut availability = AvailabilityMap::new(volume, missing.stripes(), roster.clone());
        let previous_holders = availability.previous_holders_of(missing.shards());
        let asked = BTreeSet::from_iter(previous_holders.filter(|&node| node != me));
        availability.query_inventory(self, asked.clone(), HelperSchedule::AT_ONCE).await;
        availability.take_copies(&mut missing);
        (missing.without_copies(), &asked - availability.answered())
    }

    /// The last window before `end`, and where it begins.
    fn missing_before(
        &self,
        epoch: Epoch,
        volume: Volume,
        end: Option<Extent>,
    ) -> Option<(Extent, MissingSet)> {
        let mut state = self.state.lock();
        let (first, stripes) = state.volume_in(epoch, volume)?.gaps_before(end, &self.lacking())?;
        let assignments = &state.assignments;
        Some((first, MissingSet::of(&self.store, self.axes(), assignments, volume, &stripes)))
    }

    fn note_no_copy(
        &self,
        epoch: Epoch,
        volume: Volume,
        asked: &StripeSet,
        no_copy: &NoCopy,
        since: Instant,
    ) {
        if let Some(followed) = self.state.lock().volume_in(epoch, volume) {
            followed.note_no_copy(asked, no_copy, since, &self.lacking());
        }
    }
}
