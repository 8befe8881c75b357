//! The RPCs that a coordinator serves. Any coordinator serves any of them, and all may be retried
//! when their answer is lost. Those whose late copy could do harm travel in an
//! [`Idempotent`](crate::catalog::Idempotent).
//!
//! Once a gateway has known a committee, the body of each of its calls is its [`ClusterId`], and a
//! coordinator of another cluster refuses them all.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use crate::roster::{Addresses, Roster};
pub use crate::view::{View, ViewDigests, ViewUpdate, Watch};
use crate::{
    Ack, Blob, Call, Certificate, ClusterId, ClusterVersion, Code, CommitNumber, ContentId, Cursor,
    DiskId, Epoch, Extent, Grant, HighWaterMark, Incarnation, Lease, LiveSetPage, Marks, Memo,
    Moment, NodeId, PageSize, Purpose, Revocations, Seal, Session, Slice, Space, Spared, Stripe,
    StripeId, StripeSet, TokenHash, UploadId, Volume,
    call::calls,
    delta::{Digest, Update},
    edits::RowId,
    fleet::{Condition, NodeAssignments, Profile, Readiness, Roll, RollDelta, Word},
    report::{Forecast, Status},
};

calls! {
    // From nodes.
    1: Join => Result<Joined, Incarnation>, Control;
    2: Heartbeat => Option<HeartbeatResponse>, Control;
    3: GetRoster => Roster, Control;
    4: Describe => Vec<Stripe>, Control;
    104: GetNewStripes => Option<(StripeSet, Option<u32>)>, Control;
    // From gateways, for editors.
    20: Watch => Option<ViewUpdate>, Control;
    21: Renew => Renewed, Control;
    22: Certify => Result<(), RetryReason>, Control;
    110: CertifyMany => Vec<Result<(), RetryReason>>, Control;
    24: Lookup => Option<FoundBlob>, Control;
    322: LookupOnStandby => Option<FoundBlob>, Control;
    25: GetCertificate => Option<(Certificate, Moment)>, Control;
    26: Attest => Attested, Control;
    29: CheckMarks => bool, Control;
    125: OpenDetour => (), Control;
    // From gateways, for operators.
    40: GetStatus => Status, Control;
    41: PlanEpoch => Forecast, Control;
    42: Advance => Epoch, Control;
    47: GetLive => (StripeSet, Option<Extent>), Control;
    48: PreviewEpoch => Forecast, Control;
}

/// A node's first call after it starts. If it doesn't name the node's next incarnation, it does
/// nothing and is told which that is. So a copy that arrives late, as from a coordinator that was
/// frozen, can't take the place of the node that is running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub profile: Profile,
    pub incarnation: Incarnation,
    /// The ledger that the node's data directory last saw.
    pub high_water_mark: Option<HighWaterMark>,
    pub stored_bytes: u64,
    /// Drawn at random when the node starts. A join that is repeated, because its answer was lost,
    /// keeps its incarnation, and so doesn't pass for a restart.
    pub process: u64,
    /// That of the high-water mark.
    #[serde(default)]
    pub seal: Option<Seal>,
    /// One that it once had, if the high-water mark has been lost with its identity files.
    #[serde(default)]
    pub earlier_mark: Option<HighWaterMark>,
    #[serde(default)]
    pub disk: Option<DiskId>,
    /// The newest that its program knows.
    pub newest_version: ClusterVersion,
    #[serde(default)]
    pub drive: Option<crate::fleet::Drive>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Joined {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub cluster: ClusterId,
    pub code: Code,
    pub commit_number: CommitNumber,
    #[serde(default)]
    pub seal: Option<Seal>,
    /// [`History::rebuilt`](crate::History::rebuilt).
    pub rebuilt: Option<CommitNumber>,
}

/// A node's whole state, over and over, so that a lost call loses nothing. The answer is `None`
/// if a later incarnation has taken the node's place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The commit number of the high-water mark on its disk, which a gateway may have sent it.
    pub high_water: CommitNumber,
    /// The commit number of its last heartbeat response.
    pub commit_number: CommitNumber,
    /// How much it has of each volume's live set. Responses up to that one gave it all.
    pub cursors: BTreeMap<Volume, Cursor>,
    pub readiness: Readiness,
    pub condition: Condition,
    pub vitals: Vitals,
    /// The ledger's time in its last heartbeat response.
    pub sent_after: Duration,
    /// All the marks on its disk. A ledger that has them and `commit_number` lacks nothing that the
    /// node had seen when it learned of that commit, and so the node vouches for it.
    pub marks: Marks,
    /// The view that last condemned more of its slivers. They wait for a later commit.
    pub condemned_by: CommitNumber,
    /// The digest of the [`Revocations`] that it has.
    pub revocations: u64,
    /// Of the [`Roll`] that it has.
    pub roll: Digest,
    /// Of the [`NodeView`] that it has.
    pub view: Digest,
    /// Counts its process's heartbeats from 1, since they may overtake each other. 0 is in no order.
    #[serde(default)]
    pub number: u64,
    /// The lowest high-water mark with which it has made a [promise](crate::read_leases) that is running.
    #[serde(default)]
    pub oldest_promise: Option<CommitNumber>,
}

impl Heartbeat {
    /// That of a node which has just joined, and has nothing to report.
    pub fn first(Joined { cluster, node, incarnation, commit_number, .. }: Joined) -> Heartbeat {
        Heartbeat {
            cluster,
            node,
            incarnation,
            high_water: commit_number,
            commit_number,
            cursors: BTreeMap::new(),
            readiness: Readiness::default(),
            condition: Condition::default(),
            vitals: Vitals::default(),
            sent_after: Duration::ZERO,
            marks: Marks::default(),
            condemned_by: CommitNumber(0),
            revocations: 0,
            roll: Digest::default(),
            view: Digest::default(),
            number: 0,
            oldest_promise: None,
        }
    }

    /// Cuts the lists that go into the ledger, at lengths that no sound node reaches.
    pub fn bounded(mut self) -> Heartbeat {
        const MOST: usize = 1 << 15;
        self.vitals.lost.truncate(MOST / 8);
        self.vitals.missing.truncate(MOST);
        self.condition.behind.truncate(MOST);
        self.condition.up_to_date.truncate(MOST);
        self.condition.has_new_stripes.1.truncate(MOST);
        self.condition.peers.truncate(MOST);
        self
    }

    pub fn word(&self) -> Word {
        Word { sent_after: self.sent_after, report_version: self.readiness.version }
    }

    /// Every commit that the ledger must have.
    pub fn all_seen(&self) -> impl Iterator<Item = CommitNumber> {
        self.marks.iter().chain([self.high_water, self.commit_number])
    }
}

/// Figures for operators, and for judging how full the fleet is. No blob's safety depends on them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    pub stored_bytes: u64,
    pub space: Option<Space>,
    /// Bytes a second that its disk can give to repair, beside the editors.
    pub disk_rate: Option<u64>,
    /// Stripes that it saw live, and that the ledger has neither kept nor remembers dropping.
    pub forgotten_stripes: u64,
    /// The slivers that each unready slice lacks. In order.
    pub missing: Vec<(Slice, u64)>,
    /// A few of the stripes that it lacks, and that too few nodes have for any repair.
    pub lost: Vec<StripeId>,
    /// The epoch whose slices those are.
    pub epoch: Epoch,
    /// Since that epoch began, or since the node started if that was later.
    pub copied_bytes: u64,
    pub rebuilt_bytes: u64,
    /// The slivers that it has yet to read back.
    #[serde(default)]
    pub unread: u64,
    /// Of the rows in its copy of the record of edits. It has many twice.
    #[serde(default)]
    pub edits_bytes: u64,
    /// The same for nodes that share one, and so get the room that each other's garbage takes.
    #[serde(default)]
    pub file_system: Option<u64>,
    /// How many stripes `lost` is a few of.
    #[serde(default)]
    pub lost_count: u64,
    /// It has only just started, and doesn't know yet how much is condemned.
    #[serde(default)]
    pub is_weighing: bool,
    /// Seeks a second that a hard disk can give to repair.
    #[serde(default)]
    pub seek_rate: Option<u64>,
    /// A few of the peers that its repair has lately found much slower than the rest.
    #[serde(default)]
    pub slow_peers: Vec<NodeId>,
    #[serde(default)]
    pub has_hard_disk: bool,
    /// Those of `edits_bytes` that a successor has to fetch from the ledger.
    #[serde(default)]
    pub plain_edits_bytes: u64,
}

impl Vitals {
    pub const MOST_SLOW_PEERS: usize = 8;

    /// Or a fleet with much garbage would pass for full whenever its nodes restart.
    pub fn following(mut self, earlier: &Vitals) -> Vitals {
        if let (true, Some(space), Some(earlier)) =
            (self.is_weighing, &mut self.space, earlier.space)
        {
            space.condemned = space.condemned.max(earlier.condemned.min(space.stored));
        }
        self
    }
}

/// One snapshot of the ledger, as far as it concerns one node.
#[derive(Debug, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    pub commit_number: CommitNumber,
    pub assignments: NodeAssignments,
    /// Enough nodes have reported their high-water marks to show that the ledger is not a restored
    /// backup (rule 6).
    pub rollback_checked: bool,
    /// What follows its cursors, up to about `page_size` in all. A volume is whole as of this
    /// snapshot only if it has a page here that says so.
    pub live_sets: Vec<LiveSetPage>,
    /// There is more, and it is this node's turn to ask for it at once. Or the ledger needs a
    /// fresher [`Word`] of it, or is waiting for it to vouch.
    pub ask_again: bool,
    pub page_size: PageSize,
    pub repair_rate: u64,
    pub heartbeat: Duration,
    pub delete_after: Duration,
    pub dead_after: Duration,
    /// The ledger's time, for the next heartbeat to repeat.
    pub now: Duration,
    /// [`Fleet::returns`](crate::fleet::Fleet::returns).
    pub returns: u32,
    /// The newest commit that enough nodes have vouched for.
    pub vouched: CommitNumber,
    /// The node's last response is too old for the ledger to tell that it was of this history. So
    /// its cursors are void, and it loads its live sets anew.
    pub start_over: bool,
    /// When the running change is due, in the ledger's time.
    #[serde(default)]
    pub due: Option<Duration>,
    /// With its digest. Left out if the node has it.
    pub view: Option<(Digest, NodeView)>,
    /// Unless the node has them.
    pub revocations: Option<Revocations>,
    /// [`History::rebuilt`](crate::History::rebuilt).
    #[serde(default)]
    pub rebuilt: Option<CommitNumber>,
    /// That of `commit_number`.
    #[serde(default)]
    pub seal: Option<Seal>,
    /// With the digest of the result. Left out if the node has that.
    pub roll: Option<(Digest, Update<Roll, RollDelta>)>,
    /// It changes when a previous holder of one of the node's slices restarts, or is released.
    #[serde(default)]
    pub previous_holders_runs: u64,
    /// [`Fleet::spared`](crate::fleet::Fleet::spared).
    #[serde(default)]
    pub spared: Spared,
    /// When the running change began, in the ledger's time.
    #[serde(default)]
    pub began: Duration,
    /// [`Fleet::volumes_to_copy`](crate::fleet::Fleet::volumes_to_copy).
    #[serde(default)]
    pub to_copy: Vec<Volume>,
    /// The time that the running change's bound has for handing on the record of edits.
    #[serde(default)]
    pub for_edits: Option<Duration>,
}

/// The part of a heartbeat's response that names other nodes. It is long, and seldom changes.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct NodeView {
    /// The node gives it each response's commit number.
    pub memo: Memo,
    /// The peers that it is to [watch](crate::fleet::Fleet::watched).
    pub watched: Vec<Watched>,
    /// For it to store.
    #[serde(default)]
    pub keys: crate::keys::Keyring,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Watched {
    pub node: NodeId,
    pub name: String,
    pub address: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetRoster(pub Volume);

/// Those of these stripes that are live, in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Describe(pub Volume, pub StripeSet);

/// No volume can take this gateway's stripes. If the coordinator finds the same, it opens one on the
/// other nodes, which the next view has.
#[derive(Debug, Serialize, Deserialize)]
pub struct OpenDetour {
    pub away: BTreeSet<NodeId>,
}

/// Some of a volume's stripes that were certified in an epoch, and the block to go on from. There is
/// no answer unless the change to that epoch is running.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetNewStripes {
    pub epoch: Epoch,
    pub from: Lease,
}

/// Fails unless a transaction finds this commit in the ledger, and all that the nodes which stored
/// its high-water mark have seen (rule 6).
#[derive(Debug, Serialize, Deserialize)]
pub struct Attest {
    pub commit_number: CommitNumber,
    pub marks: Marks,
    /// Those nodes have stored the record of edits up to this row, as one of those commits had it.
    #[serde(default)]
    pub saved: Option<RowId>,
    /// Enough nodes were heard after they had stored the mark, and the record is to
    /// [say so](crate::edits::Row::attests).
    #[serde(default)]
    pub is_to_be_recorded: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Attested {
    /// The ledger's latest few commits.
    pub latest: Marks,
    /// The commit that has recorded it.
    #[serde(default)]
    pub recorded: Option<CommitNumber>,
    /// The rows that the nodes lack as of that commit, unless they are many.
    #[serde(default)]
    pub unsaved: Option<crate::edits::Unsaved>,
}

/// What enough of one epoch's mark replicas have seen of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeMarks {
    pub cluster: ClusterId,
    pub epoch: Epoch,
    pub marks: Marks,
}

/// A call that only a ledger with all those marks answers (rule 6). The reply is `None` if the
/// ledger is in another epoch, so that other nodes must be asked.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vouched<C> {
    pub node_marks: NodeMarks,
    pub call: C,
    /// The reply is `None` too if the nodes may lack an edit of this.
    #[serde(default)]
    pub shows: Option<crate::catalog::Shown>,
}

impl<C: Call> Call for Vouched<C> {
    const KIND: u16 = C::KIND | crate::call::VOUCHED;
    const PURPOSE: Purpose = C::PURPOSE;
    type Reply = Option<C::Reply>;
}

/// The check of a [`Vouched`] alone, which takes no transaction if the coordinator knows the marks.
/// The answer is whether those were the right nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckMarks {
    pub node_marks: NodeMarks,
}

/// Keeps a gateway's session alive. What it no longer lists is closed or abandoned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub session: Session,
    /// Each with how many of its first extents are finished with.
    pub leases: Vec<(Lease, u32)>,
    /// Volumes in which it needs another lease.
    pub wanted: Vec<Volume>,
    pub uploads: Vec<u64>,
    /// Uploads from this serial number on began after the list was made.
    pub next_upload: u64,
    /// The living nodes that it can't call.
    pub unreachable: BTreeSet<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Renewed {
    /// All the session's open leases.
    pub leases: BTreeSet<Lease>,
    /// Some volume that was wanted has no block left to lease.
    pub exhausted: bool,
    /// What each volume stores, so that the emptier ones can be favoured.
    pub volume_bytes: Vec<u64>,
    /// See [`Fleet::fill`](crate::fleet::Fleet::fill).
    pub fill: f64,
    /// The session's uploads that own stripes. One that has lost its own has expired.
    #[serde(default)]
    pub with_stripes: Option<BTreeSet<u64>>,
    /// Some living node reports a stripe as lost.
    #[serde(default)]
    pub has_losses: bool,
    /// Any ledger that has this commit has those leases.
    #[serde(default)]
    pub moment: Option<Moment>,
    /// Why the coordinator would confirm no upload, so that none need be sent in vain.
    #[serde(default)]
    pub refusal: Option<String>,
    /// Most nodes have one, so small blobs should share extents.
    #[serde(default)]
    pub has_hard_disks: bool,
}

/// Makes a stripe live, on a quorum of acknowledgements.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certify {
    pub upload: UploadId,
    pub stripe: Stripe,
    pub epoch: Epoch,
    pub acks: Vec<Ack>,
}

impl Certify {
    /// In one call. That is an extent of full stripes, and about a megabyte of acknowledgements.
    pub const MOST_AT_ONCE: usize = Extent::FULL_STRIPES;
}

/// The same for stripes of any uploads, in one transaction. Each has its own answer. It takes cluster
/// version 13.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifyMany {
    pub stripes: Vec<Arc<Certify>>,
}

/// Why a stripe was not certified, though it still can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetryReason {
    /// The committee has changed, and this epoch's has to acknowledge.
    Switched(Epoch),
    /// The stripe's slivers may be garbage by now, or its number is another's. It needs a new one.
    LeaseClosed,
    /// Too few of the acknowledgements count, as when a node has since joined with a new secret.
    TooFew,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Lookup(pub ContentId);

/// For when the ledger is away. What it finds may have been deleted since, and `None` says nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupOnStandby {
    pub id: ContentId,
}

/// It begins like a [`Blob`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundBlob {
    pub id: ContentId,
    pub size: u64,
    pub stripes: Vec<crate::CertifiedStripe>,
    /// It has no hold or name, and may be deleted at any moment.
    #[serde(default)]
    pub is_in_grace: bool,
    /// An admin has begun that grace, and only admins may read it.
    #[serde(default)]
    pub is_taken_down: bool,
}

impl FoundBlob {
    /// Any other exists for at least this long after it was asked for.
    pub const FRESH_FOR: Duration = Duration::from_secs(1);

    pub fn new(Blob { id, size, stripes }: Blob, is_in_grace: bool) -> FoundBlob {
        FoundBlob { id, size, stripes, is_in_grace, is_taken_down: false }
    }
}

impl From<FoundBlob> for Blob {
    fn from(FoundBlob { id, size, stripes, .. }: FoundBlob) -> Blob {
        Blob { id, size, stripes }
    }
}

/// The answer also says when the blob last got a reference, or names a later commit if that is too
/// old to be attested. Nodes may not have stored it as their high-water mark yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetCertificate(pub ContentId);

#[derive(Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// The next change will go by the same figures of the disks, and so have the bound that this tells.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlanEpoch;

/// What a change would do now, for those who may not begin one. It decides nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreviewEpoch {}

/// A command that is no edit, with who gave it.
#[derive(Debug, Serialize, Deserialize)]
pub struct OnBehalf<C>(pub crate::catalog::Requester, pub C);

impl<C: Call> Call for OnBehalf<C> {
    const KIND: u16 = C::KIND | crate::call::WRAPPED;
    const PURPOSE: Purpose = C::PURPOSE;
    type Reply = C::Reply;
}

/// Starts a change, and answers with its epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Advance {
    /// Does nothing if the epoch is already past this one, which is what makes the command
    /// idempotent.
    pub from: Option<Epoch>,
    #[serde(default)]
    pub supersede: bool,
    /// Goes ahead though too few nodes are left to show that the ledger is not a restored backup.
    #[serde(default)]
    pub trust_ledger: bool,
    /// Forms a first committee, though nodes or gateways of another cluster have called.
    #[serde(default)]
    pub new_cluster: bool,
    /// Refuses a change with a longer bound. A plan's is for the fleet as it was then.
    #[serde(default)]
    pub max_bound_seconds: Option<f64>,
    /// Refuses a change in which other nodes would join or leave.
    #[serde(default)]
    pub previewed: Option<Previewed>,
}

/// The nodes that a plan has named. Its other figures change with every upload.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Previewed {
    pub joining: BTreeSet<String>,
    pub leaving: BTreeSet<String>,
}

impl Previewed {
    pub fn check(&self, plan: &Forecast) -> Result<(), crate::RpcError> {
        let set = |names: &[String]| BTreeSet::from_iter(names.iter().cloned());
        if self.joining == set(&plan.joining) && self.leaving == set(&plan.leaving) {
            return Ok(());
        }
        let why =
            "other nodes would now join or leave, so nothing was started; preview the change again";
        Err(crate::RpcError::invalid(why))
    }
}

/// Marks nodes to leave at the next epoch, or takes that back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Retire {
    pub names: Vec<String>,
    #[serde(default)]
    pub undo: bool,
}

/// Lets nodes be away without being replaced.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Maintain {
    pub names: Vec<String>,
    /// From now, and a day at most. Zero ends it.
    pub seconds: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangeSetting {
    pub setting: crate::fleet::Setting,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrantToken {
    pub token: TokenHash,
    pub grant: Grant,
    /// Holds go by name. Without this, a name under which an earlier token has left some is refused.
    pub take_over_holds: bool,
    /// Its gateway's date. Tokens that have expired by that and by the coordinator's are forgotten.
    pub now: crate::fixity::Date,
}

impl GrantToken {
    pub fn new(token: TokenHash, grant: Grant) -> GrantToken {
        GrantToken { token, grant, take_over_holds: false, now: Default::default() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeToken(pub String);

/// A page of a volume's live stripes, and the extent from which to ask for the next, if there may
/// be one. Each page is current when it is given, so together they are no snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetLive {
    pub volume: Volume,
    pub from: Extent,
}
