//! Collecting the nodes' high-water marks, before an editor is told that something is absent, or
//! what a name is, or that an upload is saved (rule 6).
//!
//! A ledger can go back without any sign, and only the nodes' high-water marks then show what it
//! lacks. So they are collected after the request has come, and go with the question.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::select_ok, stream::FuturesUnordered};
use parking_lot::Mutex;
use protocol::{
    Call, Cause, CommitNumber, Marks, NodeId, Party, RpcError,
    fleet::Fleet,
    read_leases::{Group, Promise, PromisedMarks},
    to_coordinator::{CheckMarks, NodeMarks, View, Vouched},
    to_node::GetMarks,
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    Client, Error, PAUSE, Result, SILENT_AFTER,
    failures::{NodeFailures, TIMED_OUT},
    lanes::Lane,
    single_flight::SingleFlight,
    with_retries,
};

/// A round waits this long for nodes that are silent.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

/// A read by ID waits longer, since nodes that are only busy must not get it refused.
const READ_WAITS: Duration = Duration::from_secs(8);

const TOO_FEW: &str = "too few nodes can vouch that the ledger has not gone back";

/// Rounds for reads and denials begin this far apart for each node that they ask, and [`PAUSE`] at
/// most. So a flood of those makes 10,000 calls a second. Those that a read lease answers need no pause.
const PAUSE_FOR_EACH_NODE: Duration = Duration::from_micros(100);

/// A revocation takes about as long to reach a gateway in any case.
const TOKENS_GOOD_FOR: Duration = Duration::from_secs(1);

/// How many nodes a round must hear. Within f all hear the same.
#[derive(Clone, Copy, PartialEq)]
pub enum MarkQuorum {
    /// All that [`Fleet::mark_tally`] asks for, since a denial can wait.
    ForNotFound,
    /// If some of those stay silent, all but 2f shards will do, since reads go on with 2f down.
    ForRead,
    /// The same, with no pause between rounds. An edit also has nodes store a mark, which costs more
    /// than a round does, and has no pause either.
    ForEdit,
    /// For a token. Failing that, those of any volume will do, since they all have each revocation.
    OfAnyVolume,
}

#[derive(Clone)]
pub struct CollectedMarks {
    pub node_marks: NodeMarks,
    pub allows_not_found: bool,
    /// Enough of the nodes have also promised, so the marks may go into a read lease.
    pub is_promised: bool,
}

#[derive(Default)]
pub struct MarkRounds {
    /// By [`MarkQuorum`], so that no read waits behind a round that is going to fail.
    queues: [Queue; 4],
    tokens_checked: LastCheck,
    unknown_tokens_checked: LastCheck,
    newest_checked: AtomicU64,
}

impl MarkRounds {
    /// A mark that the ledger has been found to have.
    pub fn newest_checked(&self) -> CommitNumber {
        CommitNumber(self.newest_checked.load(SeqCst))
    }
}

/// A check of the ledger, which serves the requests that came before this time.
#[derive(Default)]
struct LastCheck(SingleFlight<(Instant, Result<()>)>);

impl LastCheck {
    async fn or(&self, check: impl Future<Output = Result<()>>) -> Result<()> {
        let came = Instant::now();
        let check = async {
            let began = Instant::now();
            let outcome = check.await;
            (if outcome.is_ok() { began + TOKENS_GOOD_FOR } else { Instant::now() }, outcome)
        };
        self.0.get_or_run(|(until, _)| came < *until, check).await.1
    }
}

/// One round is in flight at a time, and the next serves all requests that came meanwhile. Those
/// wait here, so a gateway's connections bound them, and they take no place on a link.
#[derive(Default)]
struct Queue {
    begun: AtomicU64,
    next_at: Mutex<Option<Instant>>,
    /// Each with its place among those begun.
    rounds: SingleFlight<(u64, Result<CollectedMarks>)>,
}

/// For a ledger with no committee, whose own word is all that there is.
pub fn check_is_new(fleet: &Fleet) -> Result<()> {
    fleet.doubt().map_or(Ok(()), |why| Err(Error::unavailable(Cause::Coordinator, why)))
}

impl Client {
    /// Calls a coordinator whose ledger has all that any editor had been told of by now.
    pub(crate) async fn call_vouched<C: Call + Clone>(&self, call: &C) -> Result<C::Reply> {
        self.call_vouched_in(Lane::of::<C>(), call).await
    }

    /// The same for work that waits for the ledger if that is away.
    pub async fn call_vouched_with_retries<C: Call + Clone>(&self, call: &C) -> Result<C::Reply> {
        with_retries(|| self.call_vouched(call)).await
    }

    pub(crate) async fn call_vouched_in<C: Call + Clone>(
        &self,
        lane: Lane,
        call: &C,
    ) -> Result<C::Reply> {
        Ok(self.call_with_fresh_marks(MarkQuorum::ForNotFound, lane, call).await?.0)
    }

    /// Also says whether the answer may be a denial.
    pub(crate) async fn call_with_fresh_marks<C: Call + Clone>(
        &self,
        quorum: MarkQuorum,
        lane: Lane,
        call: &C,
    ) -> Result<(C::Reply, bool)> {
        loop {
            match self.call_with_marks(self.collect_marks(quorum).await?, lane, call).await? {
                Some(answer) => return Ok(answer),
                None => drop(self.refresh_view().await?),
            }
        }
    }

    /// `None` if they were an earlier committee's.
    pub(crate) async fn call_with_marks<C: Call + Clone>(
        &self,
        CollectedMarks { node_marks, allows_not_found, .. }: CollectedMarks,
        lane: Lane,
        call: &C,
    ) -> Result<Option<(C::Reply, bool)>> {
        let reply = self
            .coordinators
            .call(lane, &Vouched { node_marks, call: call.clone(), shows: None })
            .await?;
        Ok(reply.map(|reply| (reply, allows_not_found)))
    }

    /// This precedes a put to a name. It may begin once the whole request has come, and
    /// so run while the last stripe is saved.
    pub(crate) async fn collect_marks_for_edit(&self) -> Option<CollectedMarks> {
        self.collect_marks(MarkQuorum::ForEdit).await.ok()
    }

    /// For a read by ID, whose bytes are right on any ledger. Its token may have been revoked in
    /// what the ledger has lost, so the nodes are heard once a second.
    pub(crate) async fn check_tokens(&self) -> Result<()> {
        self.mark_rounds.tokens_checked.or(self.check_marks(MarkQuorum::OfAnyVolume)).await
    }

    /// Before a token is called wrong, since the ledger may have lost it. Only the mark replicas
    /// can show that. Anybody can ask, so they too are heard only once a second.
    pub(crate) async fn check_unknown_tokens(&self) -> Result<()> {
        let check = async {
            if !self.check_ledger(MarkQuorum::ForRead).await? {
                let why = "the ledger doesn't have this token, and has no committee yet to vouch \
                           for it; if the cluster isn't new, see `shardtide ledger rebuild`";
                return Err(Error::unavailable(Cause::Coordinator, why));
            }
            Ok(())
        };
        self.mark_rounds.unknown_tokens_checked.or(check.boxed()).await
    }

    /// Before a token is made, or the retention changed. A rebuild would put the new one in the place
    /// of one that the ledger has lost.
    pub async fn check_no_edit_is_lost(&self) -> Result<()> {
        with_retries(|| self.check_ledger(MarkQuorum::ForRead)).await.map(drop)
    }

    /// For a denial that can't bring the nodes' marks with it.
    pub async fn check_may_deny(&self) -> Result<()> {
        self.check_ledger(MarkQuorum::ForNotFound).await.map(drop)
    }

    /// Says whether there was any committee to ask.
    #[crate::boxed]
    async fn check_ledger(&self, quorum: MarkQuorum) -> Result<bool> {
        let fleet = self.refresh_view().await?.fleet;
        match fleet.founded() {
            Some(_) => self.check_marks(quorum).await.map(|()| true),
            None => check_is_new(&fleet).map(|()| false),
        }
    }

    async fn check_marks(&self, quorum: MarkQuorum) -> Result<()> {
        loop {
            let node_marks = self.collect_marks(quorum).await?.node_marks;
            let newest = node_marks.marks.iter().max().unwrap_or_default();
            if self.call(&CheckMarks { node_marks }).await? {
                self.mark_rounds.newest_checked.fetch_max(newest.0, SeqCst);
                return Ok(());
            }
            self.refresh_view().await?;
        }
    }

    /// Fails if the ledger lacks a mark of theirs, however few they are.
    #[crate::boxed]
    pub(crate) async fn check_marks_of_whoever_answers(&self) -> Result<()> {
        let View { commit_number, fleet, .. } = &self.view()?;
        if fleet.founded().is_none() {
            return Ok(());
        }
        let (mut tallies, began) = (fleet.revocation_tallies(), Instant::now());
        let nodes = BTreeSet::from_iter(tallies.iter().flat_map(|it| it.replicas()));
        let ask = |node| async move { (node, self.marks_of(fleet, node, None, began).await) };
        let mut calls = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
        let mut marks = Marks::from_iter([*commit_number]);
        while !tallies.iter().any(|it| it.is_enough())
            && let Ok(Some((node, answer))) = timeout_at(began + GIVE_UP_AFTER, calls.next()).await
        {
            if let Ok(theirs) = answer {
                marks.extend(theirs.marks.iter());
                tallies.iter_mut().for_each(|it| it.count(node));
            }
        }
        let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
        self.call(&CheckMarks { node_marks }).await.map(drop)
    }

    /// From a round that begins after this call.
    #[crate::boxed]
    pub(crate) async fn collect_marks(&self, quorum: MarkQuorum) -> Result<CollectedMarks> {
        let Queue { begun, next_at, rounds } = &self.mark_rounds.queues[quorum as usize];
        let too_early = begun.load(SeqCst);
        let round = async {
            let due = *next_at.lock();
            if let Some(due) = due.filter(|&due| due > Instant::now()) {
                sleep_until(due).await;
            }
            let round = begun.fetch_add(1, SeqCst) + 1;
            if quorum != MarkQuorum::ForEdit {
                let nodes =
                    self.view().map_or(0, |it| it.fleet.mark_tally().replicas().len() as u32);
                *next_at.lock() = Some(Instant::now() + PAUSE.min(nodes * PAUSE_FOR_EACH_NODE));
            }
            let collected = self.collect_in_current_view(quorum).await;
            next_at.lock().take_if(|_| self.read_leases.is_running());
            (round, collected)
        };
        rounds.get_or_run(|(round, _)| *round > too_early, round).await.1
    }

    async fn collect_in_current_view(&self, quorum: MarkQuorum) -> Result<CollectedMarks> {
        let view = match self.view() {
            Ok(view) => view,
            Err(_) => self.refresh_view().await?,
        };
        let why = match self.collect_in(&view, quorum).await {
            Err(why) => why,
            collected => return collected,
        };
        // Since this view they may have been replaced, or found dead.
        match self.refresh_view().await? {
            newer if newer.commit_number == view.commit_number => Err(why),
            newer => self.collect_in(&newer, quorum).await,
        }
    }

    async fn collect_in(&self, view: &View, quorum: MarkQuorum) -> Result<CollectedMarks> {
        if quorum != MarkQuorum::OfAnyVolume {
            return self.collect_by_lease(view, quorum).await;
        }
        let replicas = self.collect_by_lease(view, MarkQuorum::ForRead);
        Ok(select_ok([replicas.boxed(), self.collect_from_any_volume(view).boxed()]).await?.0)
    }

    /// It asks the whole fleet, so it begins only once the mark replicas are overdue.
    async fn collect_from_any_volume(
        &self,
        View { commit_number, fleet, .. }: &View,
    ) -> Result<CollectedMarks> {
        sleep(SILENT_AFTER + PAUSE).await;
        let (mut tallies, began) = (fleet.revocation_tallies(), Instant::now());
        let mut awaited = BTreeSet::from_iter(tallies.iter().flat_map(|it| it.replicas()));
        let ask = |&node| async move { (node, self.marks_of(fleet, node, None, began).await) };
        let mut calls = FuturesUnordered::from_iter(awaited.iter().map(ask));
        let (mut marks, mut failures) =
            (Marks::from_iter([*commit_number]), NodeFailures::default());
        while !tallies.iter().any(|it| it.is_enough()) {
            let Ok(Some((node, answer))) = timeout_at(began + READ_WAITS, calls.next()).await
            else {
                awaited.into_iter().for_each(|node| failures.note(node, TIMED_OUT));
                return Err(failures.into_error(fleet, TOO_FEW));
            };
            awaited.remove(&node);
            match answer {
                Ok(theirs) => {
                    marks.extend(theirs.marks.iter());
                    tallies.iter_mut().for_each(|it| it.count(node));
                }
                Err(why) => failures.note(node, why),
            }
        }
        let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
        Ok(CollectedMarks { node_marks, allows_not_found: false, is_promised: false })
    }

    pub(crate) async fn collect_from_replicas(
        &self,
        View { commit_number, fleet, .. }: &View,
        quorum: MarkQuorum,
        promise_to: Option<&Group>,
    ) -> Result<CollectedMarks> {
        let (mut tally, began) = (fleet.mark_tally(), Instant::now());
        let mut awaited = tally.replicas();
        let ask = |node| async move { (node, self.marks_of(fleet, node, promise_to, began).await) };
        let mut calls = FuturesUnordered::from_iter(awaited.iter().copied().map(ask));
        // With this, the ledger checks that the view's committee is its own.
        let (mut marks, mut failures) =
            (Marks::from_iter([*commit_number]), NodeFailures::default());
        let mut promised = promise_to.map(|_| fleet.mark_tally());
        while !promised.as_ref().unwrap_or(&tally).is_enough() {
            let will_do =
                tally.is_enough() || quorum != MarkQuorum::ForNotFound && tally.meets_every_mark();
            let limit = began + if will_do { SILENT_AFTER } else { GIVE_UP_AFTER };
            let Ok(Some((node, answer))) = timeout_at(limit, calls.next()).await else {
                if will_do {
                    break;
                }
                awaited.into_iter().for_each(|node| failures.note(node, TIMED_OUT));
                return Err(failures.into_error(fleet, TOO_FEW));
            };
            awaited.remove(&node);
            match answer {
                Ok(theirs) => {
                    marks.extend(theirs.marks.iter());
                    tally.count(node);
                    promised
                        .iter_mut()
                        .filter(|_| theirs.is_promised)
                        .for_each(|it| it.count(node));
                }
                Err(why) => failures.note(node, why),
            }
        }
        let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
        let is_promised = promised.is_some_and(|it| it.is_enough());
        Ok(CollectedMarks { node_marks, allows_not_found: tally.is_enough(), is_promised })
    }

    /// Tries again for a moment, since the node may be starting.
    async fn marks_of(
        &self,
        fleet: &Fleet,
        node: NodeId,
        promise_to: Option<&Group>,
        began: Instant,
    ) -> Result<PromisedMarks, wire::Error> {
        let (cluster, member) = (fleet.cluster, fleet.member(node));
        loop {
            let (peer, node) = (self.reading.member(member), member.profile.name.clone());
            let answer = match promise_to.cloned() {
                Some(group) => peer.call_with_party(&Promise { cluster, node, group }).await,
                None => (peer.call_with_party(&GetMarks { cluster, node }).await)
                    .map(|(marks, party)| (PromisedMarks { marks, is_promised: false }, party)),
            };
            match answer
                .and_then(|(it, party)| self.check_seals(fleet, &party, &it.marks).map(|()| it))
            {
                Err(_) if began.elapsed() < SILENT_AFTER => sleep(PAUSE).await,
                answer => return answer,
            }
        }
    }

    /// A mark that the ledger lacks stops it. So a node counts only if it shows the seal of each,
    /// or has the join secret, with which it could make them.
    pub(crate) fn check_seals(
        &self,
        fleet: &Fleet,
        party: &Party,
        marks: &Marks,
    ) -> Result<(), wire::Error> {
        let is_sealed = |it| self.seal_keys.made(marks.seal_of(it), fleet.cluster, it);
        match *party == Party::Cluster || marks.iter().all(is_sealed) {
            true => Ok(()),
            false => Err(RpcError::unavailable("it shows a mark that has no seal").into()),
        }
    }
}
