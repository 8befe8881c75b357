//! This node's part in [read leases](protocol::read_leases): its promises, and its leases as a member.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use protocol::{
    ClusterVersion, CommitNumber, RpcError,
    read_leases::{
        BeginRenewal, GetLeasedMarks, GrantLease, Group, GroupId, LeaseKey, LeasedMarks, Leases,
        MEMBERS, Nonce, Promise, PromisedMarks, Promises, TellMember,
    },
    to_node::StoreMark,
};
use store::Store;
use tokio::time::{sleep, timeout};

use crate::{Node, serve::unblock};

/// A call that waits for a promise to end takes up capacity that reads need. It may be made again.
const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// A read may be waiting for the answer, and reads need no disk.
const RECORD_WITHIN: Duration = Duration::from_millis(200);

pub struct ReadLeases {
    promises: Mutex<Promises>,
    leases: Mutex<Leases>,
    /// One at a time, or a disk that hangs would take every thread.
    recording: Arc<tokio::sync::Mutex<()>>,
}

impl ReadLeases {
    pub fn new(store: &Store) -> ReadLeases {
        let promises = store.has_promised().then(|| Promises::after_restart(host::boot_time()));
        ReadLeases {
            promises: Mutex::new(promises.unwrap_or_default()),
            leases: Mutex::default(),
            recording: Arc::default(),
        }
    }

    /// This and the next two go by a mark that the node shows already, so that later promises carry it.
    pub fn oldest_promise(&self) -> Option<CommitNumber> {
        self.promises.lock().oldest_mark(host::boot_time())
    }

    pub fn wait_for(&self, mark: CommitNumber, told: &[GroupId]) -> Duration {
        self.promises.lock().wait_for(mark, told, host::boot_time())
    }

    /// The groups that a writer has to tell. One that won't, or can't be told which, is kept waiting.
    pub async fn groups_to_tell(
        &self,
        mark: CommitNumber,
        will_tell: bool,
        told: &[GroupId],
    ) -> Result<BTreeSet<Group>, RpcError> {
        let named = self.promises.lock().lacking(mark, host::boot_time());
        if let Some(groups) = named.filter(|it| will_tell || it.is_empty()) {
            return Ok(groups);
        }
        sleep(self.wait_for(mark, told).min(LONGEST_HOLD)).await;
        let has_ended = self.wait_for(mark, told).is_zero();
        has_ended.then(BTreeSet::new).ok_or_else(|| RpcError::unavailable(StoreMark::BUSY))
    }

    /// Their marks may be of a history that has been lost. Promises stand.
    pub fn drop_leases(&self) {
        *self.leases.lock() = Leases::default();
    }
}

impl Node {
    pub(crate) async fn promise(self: Arc<Self>, call: Promise) -> Result<PromisedMarks, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        if call.group.members.len() != MEMBERS {
            return Err(RpcError::invalid("that is no group"));
        }
        // In this order, a mark that is stored meanwhile is in the answer, or finds the promise.
        let mark = self.store.high_water_mark().map_or(CommitNumber(0), |it| it.commit_number);
        let is_promised = self.may_promise().await
            && self.read_leases.promises.lock().make(call.group, mark, host::boot_time());
        Ok(PromisedMarks { marks: self.all_seen(), is_promised })
    }

    /// Only once the disk would tell the next process, and keep an older program off.
    async fn may_promise(&self) -> bool {
        if !self.store.has_promised()
            && self.store.cluster_version() >= ClusterVersion::V13
            && let Ok(turn) = self.read_leases.recording.clone().try_lock_owned()
        {
            let store = self.store.clone();
            let record = unblock(move || (store.record_promising(), turn));
            timeout(RECORD_WITHIN, record).await.ok();
        }
        self.store.has_promised()
    }

    pub(crate) async fn begin_renewal(
        self: Arc<Self>,
        call: BeginRenewal,
    ) -> Result<Option<Nonce>, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        Ok(self.read_leases.leases.lock().begin(call.key, rand::random(), host::boot_time()))
    }

    pub(crate) async fn grant_lease(self: Arc<Self>, call: GrantLease) -> Result<(), RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        self.check_since_rebuild(call.mark)?;
        let mut leases = self.read_leases.leases.lock();
        let is_running = leases.grant(call.nonce, call.mark, call.seal, host::boot_time());
        is_running.then_some(()).ok_or_else(|| RpcError::unavailable("that lease has ended"))
    }

    pub(crate) async fn leased_marks(
        self: Arc<Self>,
        call: GetLeasedMarks,
    ) -> Result<Option<LeasedMarks>, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        Ok(self.read_leases.leases.lock().marks(call.key, host::boot_time()))
    }

    pub(crate) async fn tell_member(self: Arc<Self>, call: TellMember) -> Result<(), RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        self.check_since_rebuild(call.mark)?;
        let mut leases = self.read_leases.leases.lock();
        leases.tell(call.mark, call.seal, &call.one_history, host::boot_time());
        Ok(())
    }

    /// Each with its highest mark. For the metrics, and for the simulator's checks.
    pub fn running_leases(&self) -> Vec<(LeaseKey, CommitNumber)> {
        self.read_leases.leases.lock().running(host::boot_time())
    }
}
