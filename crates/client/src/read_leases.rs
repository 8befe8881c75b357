//! Using, renewing and obeying [read leases](protocol::read_leases).
//!
//! Nothing here is safe by this gateway's clock or memory. A pause at any point only costs a lease.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use protocol::{
    Call, ClusterId, CommitNumber, Marks, NodeId,
    fleet::Fleet,
    read_leases::{
        BeginRenewal, GetLeasedMarks, GrantLease, Group, LeaseKey, LeasedMarks, Nonce, QUORUM,
        RENEWAL_TAKES, TellMember,
    },
    to_coordinator::{CheckMarks, NodeMarks, View},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Result, SILENT_AFTER,
    node_marks::{CollectedMarks, MarkQuorum},
};

/// After this, a gateway goes to all the nodes as well as waiting for the members.
pub const MEMBERS_PATIENCE: Duration = Duration::from_millis(250);

/// How long a renewal waits for the other members' nonces, once it has a quorum's.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ReadLeases {
    /// That of the last fleet for which it was needed. It takes a hash of each holder's name.
    group: Mutex<(Weak<Fleet>, Option<Arc<Group>>)>,
    /// Held during a renewal. It has the time at which the last one failed, if it did.
    renewing: tokio::sync::Mutex<Option<Instant>>,
    is_due: Notify,
    is_running: AtomicBool,
    counts: [AtomicU64; 4],
}

/// What the metrics count.
#[derive(Clone, Copy)]
pub enum LeaseEvent {
    /// The group has answered for all the nodes.
    Used,
    /// There was a group, but a request had to hear all the nodes.
    Missed,
    Renewed,
    /// A write couldn't tell a group in time, and has gone on to wait for the promises to end.
    Awaited,
}

impl ReadLeases {
    /// Whether the next collection of marks will probably take only the group.
    pub fn is_running(&self) -> bool {
        self.is_running.load(Relaxed)
    }

    /// For a new epoch, which the lease doesn't serve.
    pub fn renew_if_running(&self) {
        if self.is_running() {
            self.is_due.notify_waiters();
        }
    }

    pub fn note(&self, event: LeaseEvent) {
        self.counts[event as usize].fetch_add(1, Relaxed);
    }

    fn group_of(&self, fleet: &Arc<Fleet>) -> Option<Arc<Group>> {
        let mut last = self.group.lock();
        if last.0.as_ptr() != Arc::as_ptr(fleet) {
            *last = (Arc::downgrade(fleet), fleet.lease_group().map(Arc::new));
        }
        last.1.clone()
    }
}

enum GroupAnswer {
    Leased(Marks),
    /// A quorum answers, and so could be given a lease.
    Lapsed,
    TooFew,
}

fn key_of(fleet: &Fleet, group: &Group) -> LeaseKey {
    LeaseKey { group: group.id, epoch: fleet.epoch }
}

impl Client {
    pub fn count_of(&self, event: LeaseEvent) -> u64 {
        self.read_leases.counts[event as usize].load(Relaxed)
    }

    /// From the group if it has a lease, and otherwise from the mark replicas.
    pub(crate) async fn collect_by_lease(
        &self,
        view: &View,
        quorum: MarkQuorum,
    ) -> Result<CollectedMarks> {
        let View { commit_number, fleet, .. } = view;
        let leases = &self.read_leases;
        let from_replicas = || self.collect_from_replicas(view, quorum, None);
        let Some(group) = leases.group_of(fleet) else {
            leases.is_running.store(false, Relaxed);
            return from_replicas().await;
        };
        let use_lease = |mut marks: Marks| {
            leases.is_running.store(true, Relaxed);
            leases.note(LeaseEvent::Used);
            marks.extend([*commit_number]);
            let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
            Ok(CollectedMarks { node_marks, allows_not_found: true, is_promised: false })
        };
        let mut asking = pin!(self.ask_group(fleet, &group));
        let answer = match timeout(MEMBERS_PATIENCE, &mut asking).await {
            Ok(GroupAnswer::Leased(marks)) => return use_lease(marks),
            answer => answer,
        };
        leases.is_running.store(false, Relaxed);
        leases.note(LeaseEvent::Missed);
        match answer {
            Ok(GroupAnswer::Lapsed) => match self.renew(view, &group, quorum).await {
                Some(collected) => collected,
                None => from_replicas().await,
            },
            Ok(_) => from_replicas().await,
            Err(_) => tokio::select! {
                GroupAnswer::Leased(marks) = asking => use_lease(marks),
                collected = from_replicas() => collected,
            },
        }
    }

    /// Gives the members' answers as they come, and ends without those that fail.
    fn call_members<'a, C: Call>(
        &'a self,
        fleet: &'a Fleet,
        calls: impl Iterator<Item = (NodeId, C)>,
    ) -> impl Stream<Item = (NodeId, C::Reply)> + Unpin {
        let call = |(node, call)| async move {
            Some((node, self.marking.member(fleet.member(node)).call(&call).await.ok()?))
        };
        FuturesUnordered::from_iter(calls.map(call)).filter_map(std::future::ready)
    }

    async fn ask_group(&self, fleet: &Fleet, group: &Group) -> GroupAnswer {
        let key = key_of(fleet, group);
        let ask = async |&node: &NodeId| {
            let (cluster, name) = addressee(fleet, node);
            let peer = self.marking.member(fleet.member(node));
            let (leased, party) =
                peer.call_with_party(&GetLeasedMarks { cluster, node: name, key }).await.ok()?;
            leased.iter().try_for_each(|it| self.check_seals(fleet, &party, &it.marks)).ok()?;
            Some(leased)
        };
        let mut calls = FuturesUnordered::from_iter(group.members.iter().map(ask));
        let (mut marks, mut leased, mut answered) = (Marks::default(), 0, 0);
        while let Some(answer) = calls.next().await {
            answered += usize::from(answer.is_some());
            if let Some(LeasedMarks { marks: theirs, is_due_for_renewal }) = answer.flatten() {
                marks.extend(theirs.iter());
                leased += 1;
                if is_due_for_renewal {
                    self.read_leases.is_due.notify_waiters();
                }
            }
            if leased == QUORUM {
                return GroupAnswer::Leased(marks);
            } else if leased + calls.len() < QUORUM && answered >= QUORUM {
                return GroupAnswer::Lapsed;
            }
        }
        GroupAnswer::TooFew
    }

    /// Renews a lease that is in use, before it ends. An idle cluster has none. Never returns.
    pub(crate) async fn keep_read_lease(&self) {
        loop {
            self.read_leases.is_due.notified().await;
            if let Ok(view) = self.view()
                && let Some(group) = self.read_leases.group_of(&view.fleet)
            {
                self.renew(&view, &group, MarkQuorum::ForRead).await;
            }
            sleep(MEMBERS_PATIENCE).await;
        }
    }

    /// Gives what it has collected from the mark replicas, or `None` if it hasn't asked them.
    async fn renew(
        &self,
        view: &View,
        group: &Group,
        quorum: MarkQuorum,
    ) -> Option<Result<CollectedMarks>> {
        let mut failed = self.read_leases.renewing.try_lock().ok()?;
        // Promises hold up a ledger that catches up, so none is asked for while there is no ledger.
        if failed.is_some_and(|at| *self.view_confirmed.lock() < at + RENEWAL_TAKES) {
            return None;
        }
        let nonces = self.take_nonces(&view.fleet, group).await?;
        let collected = self.collect_from_replicas(view, quorum, Some(group)).await;
        let is_granted = match &collected {
            Ok(CollectedMarks { node_marks, is_promised: true, .. }) => {
                timeout(SILENT_AFTER, self.grant(&view.fleet, nonces, node_marks)).await == Ok(true)
            }
            _ => false,
        };
        *failed = (!is_granted).then(Instant::now);
        if is_granted {
            self.read_leases.is_running.store(true, Relaxed);
            self.read_leases.note(LeaseEvent::Renewed);
        }
        Some(collected)
    }

    /// `None` if too few give one, or another gateway is renewing.
    async fn take_nonces(&self, fleet: &Fleet, group: &Group) -> Option<Vec<(NodeId, Nonce)>> {
        let key = key_of(fleet, group);
        let begin = |&member| {
            let (cluster, node) = addressee(fleet, member);
            (member, BeginRenewal { cluster, node, key })
        };
        let (mut answers, mut nonces) =
            (self.call_members(fleet, group.members.iter().map(begin)), vec![]);
        let wait = |taken| if taken < QUORUM { SILENT_AFTER } else { STRAGGLERS_WAIT };
        while let Ok(Some((member, nonce))) = timeout(wait(nonces.len()), answers.next()).await {
            nonces.extend(nonce.map(|it| (member, it)));
        }
        // Gateways reach the members in different orders, so they all go by the same one.
        let (_, decisive) = nonces.iter().min_by_key(|(member, _)| *member)?;
        (decisive.is_first && nonces.len() >= QUORUM).then_some(nonces)
    }

    /// A thousand nodes have a thousand marks. The ledger's check lets the highest stand for them.
    async fn grant(&self, fleet: &Fleet, nonces: Vec<(NodeId, Nonce)>, heard: &NodeMarks) -> bool {
        let mark = heard.marks.iter().max().unwrap_or_default();
        if !matches!(self.call(&CheckMarks { node_marks: heard.clone() }).await, Ok(true)) {
            return false;
        }
        let seal = self.seal_keys.seal(fleet.cluster, mark);
        let grants = nonces.into_iter().map(|(member, Nonce { value: nonce, .. })| {
            let (cluster, node) = addressee(fleet, member);
            (member, GrantLease { cluster, node, nonce, mark, seal })
        });
        self.call_members(fleet, grants).take(QUORUM).count().await == QUORUM
    }

    /// Gives a stored mark to a quorum of each group, and yields those that have it.
    pub(crate) fn tell_groups<'a>(
        &'a self,
        fleet: &'a Fleet,
        groups: &'a BTreeSet<Group>,
        mark: CommitNumber,
        one_history: &'a Marks,
    ) -> impl Stream<Item = &'a Group> + Unpin {
        let seal = self.seal_keys.seal(fleet.cluster, mark);
        let tell = move |group: &'a Group| async move {
            let members = BTreeSet::from_iter(group.members.iter().copied());
            let calls = members.into_iter().map(|member| {
                let ((cluster, node), one_history) =
                    (addressee(fleet, member), one_history.clone());
                (member, TellMember { cluster, node, mark, seal, one_history })
            });
            (self.call_members(fleet, calls).take(QUORUM).count().await == QUORUM).then_some(group)
        };
        let known = groups.iter().filter(|it| fleet.knows_group(it));
        FuturesUnordered::from_iter(known.map(tell)).filter_map(std::future::ready)
    }
}

fn addressee(fleet: &Fleet, node: NodeId) -> (ClusterId, String) {
    (fleet.cluster, fleet.member(node).profile.name.clone())
}
