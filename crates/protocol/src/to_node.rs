//! The calls that a node serves.
//!
//! An address may pass to another node. So a call whose answer is believed, and not verified, names
//! the node that it is for, and any other refuses it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Ack, Axis, ClusterId, Code, CommitNumber, DiskId, EncodedSuccessors, Epoch, Extent,
    HighWaterMark, Marks, Memo, NodeId, Revocations, RpcError, Runs, Seal, Shard, Slice,
    StoredMark, Stripe, StripeId, StripeNumber, StripeSet, Successors, Volume,
    call::calls,
    edits::RowPage,
    fixity::Date,
    fleet::{DiskCondition, Profile},
    read_leases::GroupId,
};

calls! {
    1: Put => Ack, Upload;
    2: Fetch => Fetched, Download;
    3: Handoff => Fetched, Copy;
    4: FetchForDecode => Fetched, Rebuild;
    5: InventoryQuery => Vec<Holding>, Rebuild;
    6: Symbols => Gave, Rebuild;
    7: Scrub => ScrubProgress, Scrub;
    8: Audit => Vec<Holding>, Scrub;
    9: StoreMark => StoredMark, Control;
    10: DegradedRead => Vec<Shard>, Download;
    11: Probe => (), Control;
    385: Echo => (), Control;
    12: HasJoined => bool, Control;
    13: Recheck => (), Download;
    14: FetchAhead => Fetched, Download;
    15: Withdraw => (), Control;
    58: DescribeHeld => Vec<Stripe>, Control;
    33: IsGarbage => bool, Control;
    37: GetRevocations => Option<Revocations>, Control;
    19: Check => Vec<SliceCheck>, Scrub;
    20: TakeInventory => Inventory, Control;
    21: Identify => Vec<Stripe>, Control;
    22: ListHeld => Vec<HeldPage>, Control;
    29: GetMarks => Marks, Control;
    40: SumRoots => u64, Control;
    41: DropStrays => (), Control;
    42: Mend => (), Rebuild;
    47: NoteRootsChecked => (), Control;
    55: ListLost => Vec<StripeId>, Control;
    56: GetFitness => Fitness, Control;
}

/// Stores a high-water mark, unless the node has a higher one. It answers after the fsync, with all
/// that it has seen.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreMark {
    /// The name of the node that is meant.
    pub node: String,
    pub mark: HighWaterMark,
    /// Recent commits of one ledger, of which the node need keep only one.
    pub one_history: Marks,
    /// Rows of the record of edits, which are stored too.
    #[serde(default)]
    pub edits: Option<Arc<RowPage>>,
    /// Only in a gateway's first round of an epoch.
    #[serde(default)]
    pub successors: Option<EncodedSuccessors>,
    #[serde(default)]
    pub seal: Option<Seal>,
    /// The caller will tell the [groups](crate::read_leases) that the answer names. If not, the node
    /// answers only once its promises to them have ended.
    #[serde(default)]
    pub will_tell: bool,
    /// Those that have the mark already, and so need no waiting for.
    #[serde(default)]
    pub told: Vec<GroupId>,
}

impl StoreMark {
    /// The refusal of a node that has long been storing other gateways' marks, or waiting for a promise
    /// to end. It may be asked again.
    pub const BUSY: &str = "the disk is slow";
}

/// Asks what a node has seen of the ledger.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetMarks {
    pub cluster: ClusterId,
    pub node: String,
}

/// Stores slivers, and acknowledges once they are durable.
///
/// The body is the slivers of `sent`, in order, for each of the code's axes in turn.
/// From cluster version 13 several may come as a [`Many`](crate::Many), whose body is theirs in turn,
/// and which takes one sync.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub epoch: Epoch,
    pub stripe: Stripe,
    pub sent: Vec<Shard>,
    /// Shards that were sent in an earlier epoch, to be acknowledged again if they are still held.
    pub sent_before: Vec<Shard>,
    /// Another cluster may have the same join secret, and one of this one's addresses.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
    #[serde(default)]
    pub query: Option<PutQuery>,
}

/// Goes with a blob's last stripe, and spares the gateway a second call to each of its holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutQuery {
    /// The blob's earlier stripes in the same volume.
    pub earlier: StripeSet,
    /// It keeps the place of a field of release 0.2.0.
    pub unused_1: bool,
}

impl Put {
    /// The timeout: how long a live node may take to acknowledge. Both ends apply it.
    pub const WITHIN: Duration = Duration::from_secs(20);

    /// In one call. With more, the call's own cost would be a small share already.
    pub const MOST_AT_ONCE: usize = 8;
}

/// Has a node drop the [`Put`]s of a stripe that are still waiting for its disk, since their upload
/// has been abandoned. They fail. Nothing that has been written is touched.
#[derive(Debug, Serialize, Deserialize)]
pub struct Withdraw {
    pub stripe: StripeId,
}

/// Reads slivers for an editor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub portion: Portion,
    pub wanted: Vec<(Stripe, Vec<Shard>)>,
}

/// How much of what a shard stores is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Portion {
    /// A sliver as it is stored, which can be verified alone.
    Whole(Axis),
    /// Only the primary, which is all that a read or a decode uses.
    Primary,
}

impl Portion {
    pub fn axis(self) -> Axis {
        match self {
            Portion::Whole(axis) => axis,
            Portion::Primary => Axis::Primary,
        }
    }
}

impl Fetch {
    /// The timeout of this RPC and of a [`DegradedRead`]. Both ends apply it.
    pub const WITHIN: Duration = Duration::from_secs(15);

    /// What a node reads to answer it.
    pub fn bytes(&self, code: Code) -> usize {
        let axis = self.portion.axis();
        self.wanted.iter().map(|(stripe, shards)| stripe.bytes_on(code, axis, shards)).sum()
    }

    /// The slivers or primaries that an answer holds. Whole slivers are verified.
    pub fn unpack(
        &self,
        code: Code,
        Fetched(lens): &Fetched,
        mut body: Bytes,
    ) -> Result<Vec<(Stripe, Shard, Bytes)>, RpcError> {
        let wanted =
            self.wanted.iter().flat_map(|(stripe, shards)| shards.iter().map(|&s| (*stripe, s)));
        let mut slivers = vec![];
        for ((stripe, shard), len) in wanted.zip(lens) {
            let Some(len) = *len else { continue };
            let bytes = body.split_to(body.len().min(len as usize));
            let is_right = match self.portion {
                Portion::Whole(axis) => stripe.verify(code, axis, shard, &bytes).is_ok(),
                Portion::Primary => {
                    bytes.len() == stripe.layout(code).primary_len(stripe.sliver_on(code, shard))
                }
            };
            if !is_right {
                return Err(RpcError::invalid("a node sent a wrong sliver"));
            }
            slivers.push((stripe, shard, bytes));
        }
        Ok(slivers)
    }
}

/// Reads slivers for an editor who will go on to much of their extent, so the node reads that too.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchAhead {
    pub fetch: Fetch,
}

/// Reads, for an editor, what these shards contribute to some rows of the payload that their own
/// holders don't give.
///
/// The reply names the shards that the node has, and the body has their contributions in that order.
#[derive(Debug, Serialize, Deserialize)]
pub struct DegradedRead {
    pub stripe: Stripe,
    pub shards: Vec<Shard>,
    /// In rising order.
    pub rows: Vec<u16>,
}

/// Reports shards that went into a range that failed the stripe's tree. The node forgets those of
/// their slivers that fail their own checksums too, and then repairs them. Primaries that were read
/// directly it also compares with a decode.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recheck {
    pub stripe: Stripe,
    pub shards: Vec<Shard>,
    /// Then few nodes are told, and each can afford to fetch the stripe.
    #[serde(default)]
    pub were_read_directly: bool,
}

/// Asks, in place of the ledger, for those of these stripes that a node has in a slice, in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct DescribeHeld {
    pub node: NodeId,
    pub slice: Slice,
    pub stripes: StripeSet,
}

/// Reads slivers for their new holder, at the repair rate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Handoff(pub Fetch);

/// Reads slivers for a node that has to decode a whole stripe, at the repair rate.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchForDecode(pub Fetch);

/// The length of each sliver asked for, in order, or `None` for "ask elsewhere". The body is
/// those that there are.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fetched(pub Vec<Option<u32>>);

/// Asks which of these stripes a node has, for each slice of the volume that it has at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryQuery {
    pub node: NodeId,
    pub volume: Volume,
    pub stripes: StripeSet,
}

/// An inventory query for a gateway. A node answers it even when it is too busy for repairs.
#[derive(Debug, Serialize, Deserialize)]
pub struct Audit(pub InventoryQuery);

/// Whether the node has heard that a stripe has been dropped, or can never be certified (rule 2).
#[derive(Debug, Serialize, Deserialize)]
pub struct IsGarbage {
    pub stripe: StripeId,
    pub node: NodeId,
}

/// Asks which tokens the node has heard to be revoked, unless that list has this digest.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetRevocations {
    pub known: u64,
}

/// Shards of one node that lack the same stripes. Most lack none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    pub shards: Vec<Shard>,
    pub lacks_primary: StripeSet,
    pub lacks_secondary: StripeSet,
    /// The node may yet find more in its log, of any slice. It says so in a holding with no shards,
    /// since it may list no slice at all.
    #[serde(default)]
    pub is_salvaging: bool,
    /// What it has under those numbers may be another upload's, from before a rebuild.
    #[serde(default)]
    pub is_unchecked: bool,
    /// The node's disk fails its reads, so it lists nothing. It says so in a holding with no shards.
    #[serde(default)]
    pub reads_fail: bool,
}

impl Holding {
    pub fn lacks(&self, axis: Axis) -> &StripeSet {
        match axis {
            Axis::Primary => &self.lacks_primary,
            Axis::Secondary => &self.lacks_secondary,
        }
    }
}

/// Asks for the symbols that rebuild the `axis` slivers of `targets`, at the repair rate.
///
/// The reply's body has, for each stripe in turn and each shard of `from` that is neither absent
/// nor empty, one symbol for each target that is not empty. Each stripe ends with the checksums that
/// are carried by those of `checksums_from` that are not absent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Symbols {
    pub volume: Volume,
    pub axis: Axis,
    pub stripes: StripeSet,
    pub from: Vec<Shard>,
    pub targets: Vec<Shard>,
    /// Some of `from`, whose slivers carry the targets' checksums.
    pub checksums_from: Vec<Shard>,
    /// Shards that seem to be lost, whose rebuilders the same read can serve. The helper remembers.
    pub lost: Runs,
    /// Given if a change is waiting for these. The helper reads first for whoever is furthest behind.
    #[serde(default)]
    pub point: Option<ScanPoint>,
    /// The caller has failed during the change, and may be far behind. Only its like wait for it.
    #[serde(default)]
    pub is_troubled: bool,
}

/// How far through its volume a stripe is. Volumes are scanned side by side, and their stripes'
/// numbers can't be compared. The lower half of the range is for those that are urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanPoint(pub u16);

impl ScanPoint {
    const HALF: u16 = 1 << 15;

    pub fn of(number: StripeNumber, live: &StripeSet) -> ScanPoint {
        let part = live.rank(number) * u64::from(Self::HALF - 1) / live.len().max(1);
        ScanPoint(Self::HALF + part as u16)
    }

    /// Before all that is not urgent, and in the same order as ever among what is.
    pub fn urgent(self) -> ScanPoint {
        ScanPoint(self.0 % Self::HALF)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Gave {
    /// Slivers that the helper turned out not to have.
    pub absent: Vec<(StripeNumber, Shard)>,
    /// A checksum of the roots that the symbols belong to, which are too long to send.
    pub roots: u64,
    /// It has had no list of [lost shards](Symbols::lost) since it started, or forgot them.
    #[serde(default)]
    pub lacks_lost: bool,
}

impl Gave {
    /// Counts in one sliver.
    pub fn tally(roots: u64, stripe: &Stripe) -> u64 {
        roots.wrapping_add(u64::from_le_bytes(*stripe.root.0.first_chunk().expect("32 bytes")))
    }
}

/// Has the node hurry to scrub every slice that it hasn't since a commit number. It is answered when
/// that is done, or after a few seconds, and the node slows down again unless it is repeated.
#[derive(Debug, Serialize, Deserialize)]
pub struct Scrub {
    pub node: NodeId,
    pub since: CommitNumber,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ScrubProgress {
    pub bytes: u64,
    /// `None` once it is done.
    pub left_bytes: Option<u64>,
}

/// Asks, for `fsck`, what a node lacks of these stripes, in each slice that it has at all.
#[derive(Debug, Serialize, Deserialize)]
pub struct Check {
    pub node: NodeId,
    pub stripes: Vec<(Volume, StripeSet)>,
    /// Whether to read their slivers, or to answer from memory.
    pub read: bool,
    /// Memory will then do only for slivers that a scrub has read since this commit number, and
    /// found sound. The others are read.
    #[serde(default)]
    pub since: Option<CommitNumber>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SliceCheck {
    pub slice: Slice,
    /// The stripes of which a sliver is missing or unsound.
    pub incomplete: StripeSet,
    /// Those whose primary is, or can't be read.
    pub no_primary: StripeSet,
    /// The disk gave an error that is no sign of rot.
    #[serde(default)]
    pub is_refused: bool,
    /// A restart of the node may forget some of this, unless the ledger knows that.
    #[serde(default)]
    pub is_unrecorded: bool,
}

/// Is answered at once by the node of this name, and refused by any other.
#[derive(Debug, Serialize, Deserialize)]
pub struct Probe(pub String);

/// Is answered at once with its own body, which shows that large packets pass both ways.
#[derive(Debug, Serialize, Deserialize)]
pub struct Echo {}

impl Echo {
    /// The most that comes back. It is more than a jumbo frame.
    pub const BYTES: usize = 10_000;
}

/// Asks for one stripe of each of the first extents in which the node has found any to be lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListLost {
    pub node: NodeId,
}

impl ListLost {
    pub const MOST: usize = 1024;
}

/// Asks what a gateway's requests would run into. Any node answers, joined or not.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetFitness {
    pub cluster: ClusterId,
    pub node: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fitness {
    /// It is the node that was meant, and has joined that cluster.
    pub has_joined: bool,
    pub disk: DiskCondition,
    /// By its machine's clock.
    pub date: Date,
    /// A write has been in its disk for seconds. It may yet end, so that is no fault.
    #[serde(default)]
    pub has_stuck_write: bool,
}

impl Fitness {
    /// The one test of a disk, by which gateways ask for a detour and coordinators open it.
    pub fn takes_stripes(&self) -> bool {
        self.has_joined && !self.disk.writes_fail && !self.disk.full && !self.has_stuck_write
    }
}

/// Asks whether the process that answers has joined the cluster under this name.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasJoined(pub String);

/// Asks what is on the disk, for a ledger to be rebuilt from.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeInventory {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub profile: Profile,
    pub high_water_mark: Option<HighWaterMark>,
    pub slices: Vec<SliceSummary>,
    pub memo: Memo,
    #[serde(default)]
    pub successors: Successors,
    /// It may yet find more in its log.
    #[serde(default)]
    pub is_salvaging: bool,
    #[serde(default)]
    pub disk: Option<DiskId>,
    /// As in its [`Vitals`](crate::to_coordinator::Vitals).
    #[serde(default)]
    pub disk_rate: Option<u64>,
    /// It has stored a page of the record of edits that ends with this row.
    #[serde(default)]
    pub last_edit: crate::edits::RowId,
    pub last_rebuild: Option<crate::LastRebuild>,
    /// The newest [term](crate::fence) that it knows of.
    #[serde(default)]
    pub term: CommitNumber,
    #[serde(default)]
    pub allegiance: Allegiance,
    /// The highest of which it has any sliver, in any volume.
    #[serde(default)]
    pub last_block: u32,
    #[serde(default)]
    pub keys: crate::keys::Keyring,
}

/// What a node has to do with any ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Allegiance {
    /// It has joined none, and stores and deletes only what a rebuild tells it to.
    #[default]
    None,
    Joined,
    /// Its last heartbeat was answered, by a ledger that has passed the rollback check.
    Following,
}

impl Allegiance {
    pub const NOT_NONE: &str = "it follows a ledger; restart it with no coordinator up";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceSummary {
    pub slice: Slice,
    pub primaries: u64,
    pub bytes: u64,
}

/// Asks for a page of each slice that a node has of a volume. It is refused unless the node still has
/// the name and the high-water mark of its [`Inventory`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ListHeld {
    pub name: String,
    pub high_water_mark: HighWaterMark,
    pub volume: Volume,
    pub from: Extent,
    /// About how many a page is to have. It has whole extents.
    pub stripes: u32,
    /// The page is to have just these, and only the slivers that read as sound now.
    #[serde(default)]
    pub read: Option<StripeSet>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HeldPage {
    pub shard: Shard,
    pub primaries: StripeSet,
    pub secondaries: StripeSet,
    /// Where the next page begins, if there is one.
    pub next: Option<Extent>,
    /// Those with a sliver that has failed a read. It must pass neither for absent nor for sound.
    #[serde(default)]
    pub doubted: StripeSet,
}

/// Those of these stripes that a node has in a slice. It is refused as [`ListHeld`] is.
#[derive(Debug, Serialize, Deserialize)]
pub struct Identify {
    pub slice: Slice,
    pub stripes: StripeSet,
    pub name: String,
    pub high_water_mark: HighWaterMark,
}

/// Asks for a checksum of what [`Identify`] would give, which is too long to get from every node.
#[derive(Debug, Serialize, Deserialize)]
pub struct SumRoots {
    pub of: Identify,
}

impl SumRoots {
    pub fn of<'a>(stripes: impl IntoIterator<Item = &'a Stripe>) -> u64 {
        // The same roots under other numbers must give another sum.
        let term = |it: &Stripe| Gave::tally(0, it).wrapping_mul(it.id.number.0 << 1 | 1);
        stripes.into_iter().map(term).fold(0, u64::wrapping_add)
    }
}

/// Has a node that follows no ledger delete the slivers that it has under these stripes' numbers,
/// but with other roots. It is refused as [`ListHeld`] is.
#[derive(Debug, Serialize, Deserialize)]
pub struct DropStrays {
    pub stripes: Vec<Stripe>,
    pub name: String,
    pub high_water_mark: HighWaterMark,
}

/// Tells a node that follows no ledger that this rebuild has left no stray on its disk. It is refused
/// as [`ListHeld`] is.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteRootsChecked {
    pub name: String,
    pub high_water_mark: HighWaterMark,
    pub rebuilt: crate::LastRebuild,
}

/// Stores slivers on a node that follows no ledger. The body is as that of a [`Put`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Mend {
    pub stripe: Stripe,
    pub shards: Vec<Shard>,
    /// Any other node refuses it.
    pub name: String,
}
