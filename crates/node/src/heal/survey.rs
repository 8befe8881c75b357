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
    /// meanwhile, since it compares no kept slice with the live set. One that was away meanwhile is
    /// asked when it is back.
    pub(super) async fn survey_again(self: Arc<Self>, me: NodeId, epoch: Epoch, volume: Volume) {
        let runs = || self.state.lock().previous_holders_runs;
        let (mut known, mut away_at) = (runs(), None);
        loop {
            sleep(LOOK_EVERY).await;
            let now = runs();
            let may_be_back = away_at.is_some_and(|it| it < self.state.lock().returns);
            if std::mem::replace(&mut known, now) != now || may_be_back {
                (_, away_at) = self.ask_about_all(me, epoch, volume, false).await;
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
        let mut away_at = None;
        while self.state.lock().is_surveying || away_at.is_some() {
            // It is due again if the live set has had to be loaded anew.
            if self.state.lock().volume_in(epoch, volume).is_some_and(|it| it.awaits_survey()) {
                let began;
                (began, away_at) = self.ask_about_all(me, epoch, volume, false).await;
                if let Some(followed) = self.state.lock().volume_in(epoch, volume) {
                    followed.note_surveyed(began);
                }
            } else if away_at.is_some_and(|it| it < self.state.lock().returns) {
                (_, away_at) = self.ask_about_all(me, epoch, volume, false).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Gives the time from which its findings count. If it has gone on without somebody, also the
    /// `returns` of the roster that had that one away.
    async fn ask_about_all(
        &self,
        me: NodeId,
        epoch: Epoch,
        volume: Volume,
        is_first: bool,
    ) -> (Instant, Option<u32>) {
        let mut away_at = None;
        let (mut end, mut found, began) = (None, 0, Instant::now());
        // A roster has no address for a dead node, so each try needs a new one.
        loop {
            if let Ok(roster) = self.coordinators.call(&GetRoster(volume)).await {
                loop {
                    let next = self.missing_before(epoch, volume, end);
                    let Some((first, missing)) = next.filter(|_| found < ENOUGH) else {
                        return (began, away_at);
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
                    away_at = away_at.or((!silent.is_empty()).then_some(roster.returns));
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

#[cfg(test)]
mod tests {
    use std::{
        future::ready,
        sync::atomic::{AtomicBool, Ordering::SeqCst},
    };

    use protocol::{
        Code, Many, RpcError, Shard, Slice,
        to_node::{Holding, InventoryQuery},
    };
    use tokio::{task::yield_now, time::timeout};
    use wire::Router;

    use super::*;
    use crate::{answer::each, heal::stand_in, local_state::tests::respond};

    const LEAVER: NodeId = NodeId(9);

    #[tokio::test]
    async fn a_previous_holder_that_was_away_during_a_later_survey_is_asked_when_it_is_back() {
        let (code, is_back) = (Code::red_stuff(4, 1).unwrap(), Arc::new(AtomicBool::new(false)));
        let leaver = Router::new(is_back.clone()).exchange(
            |is_back: Arc<AtomicBool>, calls: Many<InventoryQuery>, _| {
                let has_all = Holding { shards: vec![Shard(0)], ..Holding::default() };
                each(calls, move |_| {
                    let answer = is_back.load(SeqCst).then(|| (vec![has_all.clone()], vec![]));
                    ready(answer.ok_or(RpcError::unavailable("the node's disk fails reads")))
                })
            },
        );
        let address = stand_in::serve(leaver.build()).await;
        let roster = move |is_back: Arc<AtomicBool>, _: GetRoster| {
            let mut roster = stand_in::first_roster(code, &address);
            roster.assignments[0].previous_holders.push(LEAVER);
            roster.addresses.insert(LEAVER, &address);
            roster.readable.extend(is_back.load(SeqCst).then_some(LEAVER));
            roster.returns = roster.readable.contains(&LEAVER).into();
            ready(Ok(roster))
        };
        let coordinator = Router::new(is_back.clone()).call(roster).build();
        let node = stand_in::node(code, stand_in::serve(coordinator).await);
        let is_behind_after_heartbeat = |previous_holders_runs| {
            let mut state = node.state.lock();
            let held = [Slice { volume: Volume(0), shard: Shard(0) }];
            respond(&mut state, &held, [Some(true), None], &[]);
            state.previous_holders_runs = previous_holders_runs;
            state.returns = is_back.load(SeqCst).into();
            !state.behind().is_empty()
        };
        let until = async |is_behind| {
            while is_behind_after_heartbeat(1) != is_behind {
                sleep(LOOK_EVERY / 5).await;
            }
        };

        assert!(!is_behind_after_heartbeat(0));
        tokio::spawn(node.clone().survey_again(stand_in::ME, Epoch(1), Volume(0)));
        yield_now().await;
        timeout(Duration::from_secs(60), until(true)).await.expect("nobody offers the stripe");
        is_back.store(true, SeqCst);
        timeout(Duration::from_secs(30), until(false)).await.expect("it is asked again");
    }
}
