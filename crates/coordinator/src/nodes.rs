//! The RPCs that nodes make: joining, heartbeats, and what they need to know to heal.

use std::sync::Arc;

use futures::FutureExt;
use ledger::LedgerCache;
use protocol::{
    CommitNumber, HighWaterMark, Incarnation, LiveSetPage, NodeId, Party, RpcError, Stripe,
    StripeSet, Volume, check_stripe_count,
    fleet::{Fault, Fleet},
    to_coordinator::{
        Describe, GetNewStripes, GetRoster, Heartbeat, HeartbeatResponse, Join, Joined, Roster,
    },
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    Coordinator,
    callers::{has_ended, unsealed},
    reconcile::lag_limit,
    rollback_check::RollbackCheck,
    strangers::same_cluster,
};

/// Joins that may be in the ledger's queue. A restart walks the committee, so when the whole fleet
/// restarts, editors would otherwise wait for seconds behind thousands of them.
pub const JOINS_AT_ONCE: usize = 200;

fn check_not_missed(fleet: &Fleet, call: &Join, seen: HighWaterMark) -> Result<(), RpcError> {
    same_cluster(seen.cluster, fleet)?;
    if fleet.history.missed(fleet.find(&call.profile.name), call.disk, seen.commit_number) {
        return Err(RpcError::invalid(
            "the ledger was rebuilt without this node's data directory, which may hold blobs that \
             it lacks; rebuild it again with this node, or empty the directory",
        ));
    }
    Ok(())
}

/// A directory whose identity has rotted is judged by an earlier mark. If it has slivers and not even
/// that, it may be of any age.
fn check_if_markless(fleet: &Fleet, call: &Join) -> Result<(), RpcError> {
    let seen = match (call.high_water_mark, call.earlier_mark) {
        (None, Some(it)) => same_cluster(it.cluster, fleet).map(|()| it.commit_number)?,
        (None, None) if call.stored_bytes > 0 => CommitNumber(0),
        _ => return Ok(()),
    };
    let name = &call.profile.name;
    if fleet.history.missed(fleet.find(name), call.disk, seen) || fleet.has_forgotten(name, seen) {
        return Err(RpcError::invalid(
            "this data directory's identity has rotted, and the ledger may have been rebuilt without \
             it, or its node forgotten; if no blob is missing, empty it, or else rebuild with it",
        ));
    }
    Ok(())
}

/// That is no restart, though the node is a member, and the change is running.
fn is_first_join_after_a_rebuild(fleet: &Fleet, name: &str) -> bool {
    let member = || fleet.find(name).map(|node| fleet.member(node));
    (fleet.history.rebuilt().is_some() || fleet.history.catch_up.is_some())
        && member().is_some_and(|it| it.process.is_none() && !it.is_dead())
}

/// Refuses a secret that has ended, and gives the answer for one whose node has retired.
fn join_as_retired(
    caller: &Party,
    fleet: &Fleet,
    retired: impl FnOnce() -> Option<NodeId>,
) -> Result<Option<(NodeId, Incarnation)>, RpcError> {
    if has_ended(caller, fleet) {
        return Err(RpcError::invalid(
            "this node's secret has ended, or is too old to be taken as new; make it another, \
             with `shardtide secret node`",
        ));
    }
    Ok(retired().map(|node| (node, Incarnation::RETIRED)))
}

impl Coordinator {
    pub(crate) async fn join(
        self: Arc<Self>,
        call: Join,
        caller: Party,
    ) -> Result<Result<Joined, Incarnation>, RpcError> {
        if !caller.may_be_called(&call.profile.name) {
            return Err(RpcError::invalid("this node's secret was made for another name"));
        }
        call.profile.check()?;
        self.check_joining(&call, &caller)?;
        let seen = call.high_water_mark;
        let is_believed =
            seen.is_some_and(|it| self.believes(&caller, it.cluster, it.commit_number, call.seal));
        let admitted = match self.join_from_cache(&call, &caller, is_believed).await? {
            Some(retired) => Ok(retired),
            None => self.admit(call, caller, is_believed).await?,
        };
        self.with_cache(|cache| {
            let (fleet, commit_number) = (&cache.view().fleet, cache.commit_number());
            admitted.map(|(node, incarnation)| Joined {
                node,
                incarnation,
                cluster: fleet.cluster,
                code: fleet.code,
                commit_number,
                seal: Some(self.seal_keys.seal(fleet.cluster, commit_number)),
                rebuilt: fleet.history.rebuilt(),
            })
        })
    }

    /// Deals with a secret that works no more. That takes no probe, and no transaction unless it has
    /// a true mark to show.
    async fn join_from_cache(
        &self,
        call: &Join,
        caller: &Party,
        is_believed: bool,
    ) -> Result<Option<(NodeId, Incarnation)>, RpcError> {
        let view = self.ledger.cache().view().clone();
        let answer =
            join_as_retired(caller, &view.fleet, || self.derived.of(&view).retired(caller));
        if answer != Ok(None) {
            check_if_markless(&view.fleet, call)?;
        }
        if let Some(seen) = call.high_water_mark.filter(|_| answer != Ok(None)) {
            check_not_missed(&view.fleet, call, seen)?;
            self.require_commits(is_believed.then_some(seen.commit_number).into_iter().collect())
                .await?;
        }
        if let Ok(Some((node, _))) = answer {
            self.note_retired_restart(&view.fleet, node);
        }
        answer
    }

    async fn admit(
        &self,
        call: Join,
        caller: Party,
        is_believed: bool,
    ) -> Result<Result<(NodeId, Incarnation), Incarnation>, RpcError> {
        // A node that has just started always names the first, and can be told from the cache.
        let next = self.with_cache(|it| it.view().fleet.next_incarnation(&call.profile.name));
        if let (Incarnation(0), Ok(next @ Incarnation(1..))) = (call.incarnation, next) {
            return Ok(Err(next));
        }
        let (fleet, liveness) = (self.ledger.cache().view().fleet.clone(), self.liveness());
        let is_unreachable = match fleet.find(&call.profile.name).map(|node| fleet.member(node)) {
            // It may yet die, and so lose its diagnosis, before this join is decided.
            Some(known) if known.profile.address == call.profile.address && !known.is_dead() => {
                known.fault() == Some(Fault::Unreachable)
            }
            // Nobody else would call a newcomer before it had been given shards. And a dead node's
            // silence may hide that it can't be called.
            _ => !self.prober.probe(&call.profile, caller.serial()).await,
        };
        let name_is_free = self.check_name(&call, &caller, &fleet, &liveness).await;
        let _turn = self.joins.acquire().await;
        sleep_until(self.rewrites.next(fleet.members.len(), Instant::now())).await;
        let admit = self.ledger.decide(move |txn| {
            txn.fleet().version.check_known_to(call.newest_version).map_err(RpcError::invalid)?;
            check_if_markless(txn.fleet(), &call)?;
            if call.earlier_mark.is_some_and(|it| txn.lacks(it.commit_number)) {
                return Err(unsealed());
            }
            if let Some(seen) = call.high_water_mark {
                let fleet = txn.fleet();
                check_not_missed(fleet, &call, seen)?;
                let has_strayed = (fleet.find(&call.profile.name))
                    .is_some_and(|node| fleet.history.has_strayed(node, seen.commit_number));
                if !is_believed && (has_strayed || txn.lacks(seen.commit_number)) {
                    return Err(unsealed());
                }
                let forgotten = fleet.has_forgotten(&call.profile.name, seen.commit_number);
                txn.check_rollback(seen.commit_number);
                if has_strayed {
                    txn.note_rollback();
                }
                if forgotten {
                    return Err(RpcError::invalid(
                        "this data directory is that of a node that was retired long ago, and has \
                         been forgotten; empty it, to join as a new node",
                    ));
                }
            }
            let admitted =
                txn.fleet().find(&call.profile.name).map(|it| (it, txn.fleet().member(it)));
            // The cache may have been behind.
            let retired = || {
                let (serial, (node, member)) = caller.serial().zip(admitted)?;
                (member.serial == Some(serial) && txn.fleet().has_retired(node)).then_some(node)
            };
            if let Some(retired) = join_as_retired(&caller, txn.fleet(), retired)? {
                return Ok(Ok(retired));
            }
            if let Some((node, member)) = admitted.filter(|it| it.1.process == Some(call.process)) {
                return Ok(Ok((node, member.incarnation)));
            }
            let found = admitted.map(|(node, _)| node);
            let (now, commit_number) = (txn.now(), txn.changes());
            let found =
                found.or_else(|| txn.fleet_mut().make_room(&call.profile, now, commit_number));
            let next = found.map_or(Incarnation(0), |it| txn.fleet().member(it).incarnation.next());
            if call.incarnation != next {
                return Ok(Err(next));
            }
            // Checked only now, so that a node which is rejected can still reveal a restored
            // ledger.
            name_is_free?;
            txn.fleet_mut().forget_stranger(&call.profile.name);
            let is_first = is_first_join_after_a_rebuild(txn.fleet(), &call.profile.name);
            if caller.serial().is_none() {
                txn.fleet_mut().end_predecessors_secret(&call.profile.name, call.disk);
            }
            let (node, incarnation) = txn.fleet_mut().join_as(found, call.profile);
            let drive = call.drive.filter(|_| txn.fleet().version >= protocol::ClusterVersion::V13);
            let member = &mut txn.fleet_mut().members[node.index()];
            member.drive = drive.map(|it| it.tamed().into());
            (member.process, member.disk) = (Some(call.process), call.disk);
            member.newest_version = call.newest_version;
            member.failed_in.take_if(|_| is_first);
            txn.fleet_mut().note_secret(node, caller.serial());
            let on_disk = call.high_water_mark.map(|seen| seen.commit_number);
            if incarnation > Incarnation(0) && liveness.evidence.disk_went_back(node, on_disk) {
                txn.fleet_mut().note_lost_disk(node);
            } else if liveness.evidence.may_have_forgotten_damage(node) {
                txn.fleet_mut().require_read_back(node);
            }
            if is_unreachable {
                txn.fleet_mut().note_unreachable(node, now);
            }
            Ok(Ok((node, incarnation)))
        });
        Ok(admit.await?)
    }

    pub(crate) async fn heartbeat(
        self: Arc<Self>,
        call: Heartbeat,
        caller: Party,
    ) -> Result<Option<HeartbeatResponse>, RpcError> {
        let call = call.bounded();
        self.check_beating(&call, &caller)?;
        // The others may refuse it too, and this coordinator be the first to get the lock.
        let refuse = |call: Heartbeat, why| {
            if caller.may_act_as(self.derived().roll().latest().of(call.node)) {
                self.reconciler.lock().hear_unchecked(call);
            }
            Err(why)
        };
        let fleet = match self.with_cache(|cache| cache.view().fleet.clone()) {
            Ok(fleet) => fleet,
            Err(why) => return refuse(call, why),
        };
        if fleet.history.was_scanned_after(call.commit_number) {
            return Ok(None); // Its number may be another node's now.
        } else if fleet.history.was_recovered_after(call.commit_number) {
            return Err(RpcError::unavailable(protocol::fence::CAUGHT_UP));
        }
        // Told that, a node tries the next coordinator, and so is heard by one that can say so.
        let slow = || RpcError::unavailable("the ledger is slow");
        let is_lagging = self.reconciler.lock().is_lagging(fleet.settings.dead_after);
        let believed = |&it: &_| self.believes(&caller, call.cluster, it, call.marks.seal_of(it));
        let checked = self.require_commits(call.all_seen().filter(believed).collect());
        let checked = match is_lagging {
            true => checked.now_or_never(),
            // A node waits for the last coordinator that it tries, and is silent meanwhile.
            false => timeout(lag_limit(fleet.settings.dead_after), checked).await.ok(),
        };
        let Some(checked) = checked else { return refuse(call, slow()) };
        checked?;
        self.index_nodes().await;
        let (rollback_check, vouched) = {
            let reconciler = self.reconciler.lock();
            (reconciler.rollback_check, reconciler.liveness.vouched)
        };
        let (mut response, fleet, is_retired) = self.with_cache(|cache| {
            same_cluster(call.cluster, &cache.view().fleet)?;
            if call.all_seen().any(|it| cache.lacks(it)) {
                return Err(unsealed());
            }
            let (fleet, derived) = (&cache.view().fleet, self.derived.of(cache.view()));
            let is_retired = derived.retired(&caller) == Some(call.node);
            let is_current = fleet.members.get(call.node.index()).is_some_and(|member| {
                caller.may_act_as(member.serial) && member.incarnation == call.incarnation
            });
            let response = (is_current || is_retired)
                .then(|| self.heartbeat_response(cache, &call, rollback_check, vouched));
            Ok((response, fleet.clone(), is_retired))
        })??;
        if is_retired {
            let node = call.node;
            self.hear_retired(&fleet, call)?;
            self.probe_if_due(&fleet, node);
            response.iter_mut().for_each(|it| it.ask_again = false);
        } else if response.is_some() {
            self.probe_if_due(&fleet, call.node);
            self.reconciler.lock().hear(call);
        }
        if is_lagging { Err(slow()) } else { Ok(response) }
    }

    /// Each heartbeat that came while a new view was being indexed would otherwise block a thread, and
    /// keep commits from the cache. The view may change again meanwhile.
    async fn index_nodes(&self) {
        for _ in 0..3 {
            if self.derived().has_node_index() {
                return;
            }
            let _turn = self.indexing.lock().await;
            let derived = self.derived();
            if !derived.has_node_index() {
                self.walk_fleet(move || _ = (derived.roll(), derived.node_index())).await.ok();
            }
        }
    }

    fn heartbeat_response(
        &self,
        cache: &LedgerCache,
        call: &Heartbeat,
        rollback_check: RollbackCheck,
        vouched: CommitNumber,
    ) -> HeartbeatResponse {
        let view = cache.view();
        let derived = self.derived.of(view);
        let assignments = derived.node_index()[call.node.index()].assignments.clone();
        let roll = derived.roll();
        let revocations = derived.revocations(&self.seal_keys).unless_known(call.revocations);
        let start_over = cache.commits().has_forgotten(call.commit_number);
        let (live_sets, has_more) = match start_over {
            true => (vec![], true),
            false => self.live_set_pages(cache, call, assignments.volumes()),
        };
        // Whoever made the skip holds its calls until the nodes have vouched for it.
        let ask_again = has_more || call.commit_number < view.fleet.history.last_skip();
        HeartbeatResponse {
            commit_number: cache.commit_number(),
            live_sets,
            ask_again: ask_again || call.sent_after < view.fleet.word_counts_from(cache.now()),
            page_size: view.fleet.settings.page_size,
            spared: view.fleet.spared.clone(),
            previous_holders_runs: view.fleet.runs_of_previous_holders(&assignments.held),
            to_copy: view.fleet.volumes_to_copy(&assignments.held),
            for_edits: view.fleet.change().map(|it| it.pace.for_edits()),
            assignments,
            rollback_checked: rollback_check.covers(cache.instance()),
            repair_rate: view.fleet.repair_rate(),
            heartbeat: view.fleet.settings.heartbeat(),
            delete_after: view.fleet.settings.delete_after,
            dead_after: view.fleet.settings.dead_after,
            now: cache.now(),
            returns: view.fleet.returns,
            view: derived.node_view(call.node, call.view),
            revocations,
            vouched,
            start_over,
            began: view.fleet.change().map(|change| change.began).unwrap_or_default(),
            due: view.fleet.change().map(|change| change.due),
            rebuilt: view.fleet.history.rebuilt(),
            seal: Some(self.seal_keys.seal(view.fleet.cluster, cache.commit_number())),
            roll: (call.roll != roll.digest()).then(|| (roll.digest(), roll.since(call.roll))),
        }
    }

    /// Also says whether the node is to ask for more at once.
    fn live_set_pages(
        &self,
        cache: &LedgerCache,
        call: &Heartbeat,
        volumes: Vec<Volume>,
    ) -> (Vec<LiveSetPage>, bool) {
        let cursor = |volume| (call.cursors.get(volume).copied().unwrap_or_default(), *volume);
        let has_turn = self.turns.lock().may_load(call.node, Instant::now());
        let pages = cache.pages_after(volumes.iter().map(cursor).collect(), has_turn);
        let whole = pages.iter().filter(|page| page.is_last()).count();
        let ask_again = has_turn && whole < volumes.len();
        self.turns.lock().note_served(call.node, ask_again, Instant::now());
        (pages, ask_again)
    }

    pub(crate) async fn roster(self: Arc<Self>, call: GetRoster) -> Result<Roster, RpcError> {
        let derived = self.with_cache(|cache| self.derived.of(cache.view()))?;
        let unknown = || RpcError::unavailable("this coordinator hasn't heard of that volume yet");
        derived.roster(call.0).cloned().ok_or_else(unknown)
    }

    pub(crate) async fn new_stripes(
        self: Arc<Self>,
        GetNewStripes { epoch, from }: GetNewStripes,
    ) -> Result<Option<(StripeSet, Option<u32>)>, RpcError> {
        // The node's live set may have come from a coordinator that is ahead of this one.
        let look = |cache: &LedgerCache| {
            let change = cache.view().fleet.change().filter(|it| it.epoch == epoch)?;
            Some((change.commit_number?, cache.commit_number()))
        };
        let Some((switch, known)) = self.current(look).await? else { return Ok(None) };
        Ok(Some(self.ledger.reader().stripes_certified_in(epoch, switch, from, known).await?))
    }

    pub(crate) async fn describe(self: Arc<Self>, call: Describe) -> Result<Vec<Stripe>, RpcError> {
        check_stripe_count(call.1.len())?;
        let found = self.ledger.reader().stripes(call.0, call.1).await?;
        Ok(found.into_iter().map(|(stripe, _)| stripe).collect())
    }
}
