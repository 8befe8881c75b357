//! Read leases: nine nodes keep the marks that were collected from all, so that a gateway need ask only
//! those (rule 6). `journal/read-leases.md` has the argument, and `tests/model/read_leases.rs` checks it.
//!
//! To renew a lease, a gateway takes a nonce from each member of the [`Group`], collects the nodes' marks
//! with [`Promise`], and grants them to the members. A writer stores its mark on nodes of which at least
//! one has answered that renewal. Either that node had the mark then, or it names the group to the
//! writer, who tells the members or waits until the promise has ended.
//!
//! Times are the node's own, by a clock that runs through a suspend. No other process's clock counts.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{ClusterId, CommitNumber, Epoch, Marks, NodeId, Seal, call::calls};

calls! {
    // To nodes.
    170: BeginRenewal => Option<Nonce>, Control;
    171: Promise => PromisedMarks, Control;
    172: GrantLease => (), Control;
    173: GetLeasedMarks => Option<LeasedMarks>, Control;
    174: TellMember => (), Control;
}

pub const MEMBERS: usize = 9;

/// Two quorums share three members, so two may be put back with their memory.
pub const QUORUM: usize = 6;

/// From a member's nonce.
pub const LEASE_LASTS: Duration = Duration::from_secs(3);

/// From a node's answer, which comes after the nonces. The extra is for clocks that differ in rate.
pub const PROMISE_LASTS: Duration = Duration::from_secs(4);

/// A lease with less than this left is renewed. Hearing 1,000 busy nodes can take a second.
const RENEW_WITH_LEFT: Duration = Duration::from_millis(1200);

/// After this, another gateway may take a renewal over.
pub const RENEWAL_TAKES: Duration = Duration::from_secs(1);

/// Of a node's promises, and of a member's leases. One group takes four, and groups seldom change.
const MOST_AT_ONCE: usize = 64;

/// A lease gains a mark for each run of commits that writers can't merge. With more it ends early.
const MOST_MARKS: usize = 1024;

/// A hash of the members' names and addresses. Another ledger may have the same numbers for other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    pub id: GroupId,
    pub members: Vec<NodeId>,
}

/// A lease serves only views that have its group and its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseKey {
    pub group: GroupId,
    pub epoch: Epoch,
}

/// Starts a lease's time on a member. The reply is `None` if the member has too many.
#[derive(Debug, Serialize, Deserialize)]
pub struct BeginRenewal {
    pub cluster: ClusterId,
    pub node: String,
    pub key: LeaseKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    pub value: u64,
    /// If not, another gateway has just been given the same, and should be left to it.
    pub is_first: bool,
}

/// Like [`GetMarks`](crate::to_node::GetMarks), and for [`PROMISE_LASTS`] the node names the group to
/// whoever stores a later mark.
#[derive(Debug, Serialize, Deserialize)]
pub struct Promise {
    pub cluster: ClusterId,
    pub node: String,
    pub group: Group,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PromisedMarks {
    pub marks: Marks,
    /// A node that can't promise still shows its marks, since a request may be waiting for them.
    pub is_promised: bool,
}

/// Gives a member the highest of the marks that enough nodes have shown since its nonce. A ledger has
/// been found to have them all, so that one stands for the others.
#[derive(Debug, Serialize, Deserialize)]
pub struct GrantLease {
    pub cluster: ClusterId,
    pub node: String,
    pub nonce: u64,
    pub mark: CommitNumber,
    pub seal: Seal,
}

/// The reply is `None` if the member has no such lease.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetLeasedMarks {
    pub cluster: ClusterId,
    pub node: String,
    pub key: LeaseKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeasedMarks {
    pub marks: Marks,
    pub is_due_for_renewal: bool,
}

/// Adds a mark to all of a member's leases. A quorum of nodes must have stored it already, since a lease
/// that begins later gets it only from them.
#[derive(Debug, Serialize, Deserialize)]
pub struct TellMember {
    pub cluster: ClusterId,
    pub node: String,
    pub mark: CommitNumber,
    pub seal: Seal,
    /// Recent commits of one ledger, of which the member need keep only one.
    pub one_history: Marks,
}

/// What a node has promised.
#[derive(Default)]
pub struct Promises(Vec<Promised>);

struct Promised {
    /// `None` stands for all that an earlier process may have promised.
    group: Option<Group>,
    /// The node's high-water mark then. The renewal has that, or one that stands for it.
    mark: CommitNumber,
    ends: Duration,
}

impl Promises {
    /// For a node that has ever promised. So single promises need no disk.
    pub fn after_restart(now: Duration) -> Promises {
        Promises(vec![Promised { group: None, mark: CommitNumber(0), ends: now + PROMISE_LASTS }])
    }

    /// Says whether there was room for it.
    #[must_use]
    pub fn make(&mut self, group: Group, mark: CommitNumber, now: Duration) -> bool {
        self.0.retain(|it| now < it.ends);
        let has_room = self.0.len() < MOST_AT_ONCE;
        let ends = now + PROMISE_LASTS;
        self.0.extend(has_room.then_some(Promised { group: Some(group), mark, ends }));
        has_room
    }

    fn running(&self, now: Duration) -> impl Iterator<Item = &Promised> {
        self.0.iter().filter(move |it| now < it.ends)
    }

    /// The lowest mark that any running promise was made with.
    pub fn oldest_mark(&self, now: Duration) -> Option<CommitNumber> {
        self.running(now).map(|it| it.mark).min()
    }

    /// The groups whose leases may lack this mark. `None` if the node can't name them all.
    pub fn lacking(&self, mark: CommitNumber, now: Duration) -> Option<BTreeSet<Group>> {
        self.running(now).filter(|it| it.mark < mark).map(|it| it.group.clone()).collect()
    }

    /// How long until no lease lacks this mark, but for those of the groups that have been `told`.
    pub fn wait_for(&self, mark: CommitNumber, told: &[GroupId], now: Duration) -> Duration {
        let is_told = |it: &Promised| it.group.as_ref().is_some_and(|it| told.contains(&it.id));
        let lacking = self.running(now).filter(|it| it.mark < mark && !is_told(it));
        lacking.map(|it| it.ends - now).max().unwrap_or_default()
    }
}

/// A member's leases, oldest first, with those that have yet to be granted.
#[derive(Default)]
pub struct Leases(Vec<Lease>);

struct Lease {
    key: LeaseKey,
    nonce: u64,
    began: Duration,
    is_granted: bool,
    marks: Marks,
}

impl Lease {
    fn left(&self, now: Duration) -> Duration {
        (self.began + LEASE_LASTS).saturating_sub(now)
    }
}

impl Leases {
    pub fn begin(&mut self, key: LeaseKey, random: u64, now: Duration) -> Option<Nonce> {
        self.0.retain(|it| !it.left(now).is_zero());
        if let Some(it) = self.0.iter().find(|it| it.key == key && now < it.began + RENEWAL_TAKES) {
            return Some(Nonce { value: it.nonce, is_first: false });
        }
        let marks = Marks::default();
        (self.0.len() < MOST_AT_ONCE).then(|| {
            self.0.push(Lease { key, nonce: random, began: now, is_granted: false, marks });
            Nonce { value: random, is_first: true }
        })
    }

    /// Says whether that lease is running now.
    pub fn grant(&mut self, nonce: u64, mark: CommitNumber, seal: Seal, now: Duration) -> bool {
        let Some(lease) = self.0.iter_mut().find(|it| it.nonce == nonce) else { return false };
        lease.marks.insert(mark, Some(seal));
        lease.is_granted = true;
        !lease.left(now).is_zero()
    }

    pub fn tell(&mut self, mark: CommitNumber, seal: Seal, one_history: &Marks, now: Duration) {
        self.0.retain(|it| !it.left(now).is_zero() && it.marks.iter().len() < MOST_MARKS);
        for lease in &mut self.0 {
            lease.marks.insert(mark, Some(seal));
            lease.marks.merge(one_history);
        }
    }

    pub fn marks(&self, key: LeaseKey, now: Duration) -> Option<LeasedMarks> {
        let lease = self.0.iter().rfind(|it| it.key == key && it.is_granted)?;
        let left = Some(lease.left(now)).filter(|it| !it.is_zero())?;
        Some(LeasedMarks { marks: lease.marks.clone(), is_due_for_renewal: left < RENEW_WITH_LEFT })
    }

    /// Each running lease, with its highest mark.
    pub fn running(&self, now: Duration) -> Vec<(LeaseKey, CommitNumber)> {
        let running = self.0.iter().filter(|it| it.is_granted && !it.left(now).is_zero());
        running.filter_map(|it| Some((it.key, it.marks.iter().max()?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: LeaseKey = LeaseKey { group: GroupId([1; 16]), epoch: Epoch(1) };

    fn at(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    fn group(id: u8) -> Group {
        Group { id: GroupId([id; 16]), members: vec![] }
    }

    fn marks(leases: &Leases, now: u64) -> Option<Vec<u64>> {
        Some(leases.marks(KEY, at(now))?.marks.iter().map(|it| it.0).collect())
    }

    #[test]
    fn a_lease_counts_from_its_nonce_however_late_it_is_granted() {
        let mut leases = Leases::default();
        leases.begin(KEY, 7, at(0));
        assert_eq!(marks(&leases, 1), None);
        assert!(!leases.grant(8, CommitNumber(10), Seal::default(), at(2900)));
        assert!(leases.grant(7, CommitNumber(10), Seal::default(), at(2900)));
        assert_eq!((marks(&leases, 2999), marks(&leases, 3000)), (Some(vec![10]), None));
        assert!(!leases.grant(7, CommitNumber(10), Seal::default(), at(3000)));
        assert!(leases.marks(LeaseKey { epoch: Epoch(2), ..KEY }, at(2999)).is_none());
    }

    #[test]
    fn a_lease_has_each_mark_that_was_told_since_its_nonce_unless_a_later_one_stands_for_it() {
        let (mut leases, seal) = (Leases::default(), Seal::default());
        leases.begin(KEY, 7, at(0));
        leases.tell(CommitNumber(20), seal, &Marks::default(), at(1));
        leases.grant(7, CommitNumber(10), seal, at(2));
        leases.tell(CommitNumber(15), seal, &Marks::default(), at(3));
        assert_eq!(marks(&leases, 4), Some(vec![10, 15, 20]));
        leases.tell(
            CommitNumber(30),
            seal,
            &[10, 20].map(CommitNumber).into_iter().collect(),
            at(5),
        );
        assert_eq!(marks(&leases, 6), Some(vec![15, 20, 30]));
    }

    #[test]
    fn a_lease_with_too_many_marks_ends() {
        let (mut leases, seal) = (Leases::default(), Seal::default());
        leases.begin(KEY, 7, at(0));
        leases.grant(7, CommitNumber(0), seal, at(0));
        for mark in (1..=MOST_MARKS as u64).map(CommitNumber) {
            assert!(marks(&leases, 1).is_some());
            leases.tell(mark, seal, &Marks::default(), at(1));
        }
        assert_eq!(marks(&leases, 1), None);
    }

    #[test]
    fn one_gateway_at_a_time_is_the_first_to_renew() {
        let mut leases = Leases::default();
        let nonces = [(7, 0), (8, 999), (9, 1000)].map(|(it, now)| leases.begin(KEY, it, at(now)));
        let nonces = nonces.map(|it| it.map(|it| (it.value, it.is_first)));
        assert_eq!(nonces, [(7, true), (7, false), (9, true)].map(Some));
    }

    #[test]
    fn a_promise_binds_only_the_marks_that_came_after_it() {
        let mut promises = Promises::default();
        assert!(promises.make(group(1), CommitNumber(10), at(0)));
        assert!(promises.make(group(2), CommitNumber(20), at(1000)));
        let lacking = |mark, now| promises.lacking(CommitNumber(mark), at(now)).unwrap().len();
        assert_eq!([lacking(10, 1000), lacking(20, 1000), lacking(21, 1000)], [0, 1, 2]);
        assert_eq!([lacking(21, 4000), lacking(21, 5000)], [1, 0]);
        let wait = |told: &[GroupId]| promises.wait_for(CommitNumber(21), told, at(1000));
        assert_eq!([wait(&[]), wait(&[group(2).id])], [at(4000), at(3000)]);
        let oldest = [3999, 4000, 5000].map(|now| promises.oldest_mark(at(now)).map(|it| it.0));
        assert_eq!(oldest, [Some(10), Some(20), None]);
    }

    #[test]
    fn after_a_restart_every_mark_waits() {
        let (promises, mark) = (Promises::after_restart(at(1000)), CommitNumber(1));
        assert_eq!(promises.lacking(mark, at(4999)), None);
        assert_eq!(promises.wait_for(mark, &[group(1).id], at(4999)), at(1));
        assert_eq!(promises.lacking(mark, at(5000)), Some(BTreeSet::new()));
    }
}
