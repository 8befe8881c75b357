//! The record of edits, by which buckets, names, holds and tokens outlive the ledger (rule 8).
//!
//! The ledger adds a row in each transaction that edits any of them. A gateway has nodes store the
//! rows before it answers, the holders of the first volume copy them all, and `ledger rebuild`
//! replays those that its backup lacks.

use std::{
    borrow::Cow,
    collections::BTreeSet,
    fmt,
    ops::{Range, RangeInclusive},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, CommitNumber, ContentId, DiskId, Grant, IdempotencyKey, Moment, Notary, PublicKey,
    SavedBlob, Serial, TokenHash, VersionId,
    call::calls,
    catalog::{
        Attributes, Bucket, BucketSetting, CallId, Clocks, DeleteMarker, Name, Object, ObjectLock,
        Removal, Retention, Subject, Tags,
    },
    encrypted_rows::{self, Encryption},
    events::Event,
    fixity::Date,
    fleet::{Profile, Setting},
    keys::{DataKey, DataKeys, MissingKey},
    ledger_row::LedgerRow,
    snapshot::{Piece, Snapshot},
};

calls! {
    // To coordinators.
    7: CopyEdits => CopiedEdits, Control;
    321: CopyUnsaved => CopiedEdits, Control;
    27: FindEdit => Option<FoundEdit>, Control;
    28: GetUnsaved => Unsaved, Control;
    // To nodes.
    43: ListEdits => ListedEdits, Control;
}

/// The age of the oldest backup that is promised to do.
pub const PROMISED_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

/// The holder for which a rebuild keeps a blob whose own holds and names may be lost.
pub const REBUILT: &str = "(rebuilt)";

/// Nanoseconds since 1970, and random bits. Each row's is above that of the row before it, whatever
/// the clocks say. So they order one history exactly, and two by the time.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RowId(pub [u8; 16]);

impl RowId {
    pub const MAX: RowId = RowId([u8::MAX; 16]);

    fn new(nanos: u64, rest: u64) -> RowId {
        RowId((u128::from(nanos) << 64 | u128::from(rest)).to_be_bytes())
    }

    /// What the first row follows, in a ledger that had this commit before it kept a record.
    pub fn origin(began: CommitNumber) -> RowId {
        RowId::new(0, began.0)
    }

    pub fn next(self, now: SystemTime) -> RowId {
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        RowId::new(now.max(self.nanos().saturating_add(1)), rand::random())
    }

    /// Every row that was made from this time on has a higher ID.
    pub fn before(time: SystemTime) -> RowId {
        let nanos = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        RowId::new(nanos.saturating_sub(1), u64::MAX)
    }

    /// The end of a range that has nothing after this row.
    pub fn just_after(self) -> RowId {
        RowId(u128::from_be_bytes(self.0).saturating_add(1).to_be_bytes())
    }

    pub fn is_origin(self) -> bool {
        self.nanos() == 0
    }

    /// By the clocks of the coordinators that made them.
    pub fn since(self, earlier: RowId) -> Duration {
        Duration::from_nanos(self.nanos().saturating_sub(earlier.nanos()))
    }

    fn nanos(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 64) as u64
    }
}

impl fmt::Display for RowId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        Date(self.nanos() / 1_000_000).fmt(f)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub id: RowId,
    /// By this a gap shows.
    pub previous: RowId,
    /// In the order in which they were decided.
    pub outcomes: Vec<Outcome>,
    #[serde(default)]
    pub retirements: Vec<Retirement>,
    /// No longer written: `tokens` has taken its place.
    #[serde(default)]
    pub tokens_from: Option<RowId>,
    /// Of the rows that lead up to this one, those of these commits were stored on the nodes before any
    /// other copy of the ledger had confirmed an edit. No edit that [needs it](crate::catalog::EditClass::is_attested)
    /// is confirmed until the nodes have such a row. Before version 12, only one with a [`Premise`] did.
    #[serde(default)]
    pub attests: Option<RangeInclusive<CommitNumber>>,
    #[serde(default)]
    pub leavers: Vec<Leaver>,
    /// All that work after a rebuild which may have dropped others. Nobody can revoke those any more, so
    /// no later rebuild may bring them back.
    #[serde(default)]
    pub tokens: Option<BTreeSet<TokenHash>>,
    /// A rebuild made it, in a ledger that had no other. So no row that is missing before it has expired
    /// there.
    #[serde(default)]
    pub begins_anew: bool,
    /// The commit of its retirements and leavers, by which a memo is known to have missed them.
    #[serde(default)]
    pub retired_in: Option<CommitNumber>,
    /// Who has asked for its outcomes, and for any commands.
    #[serde(default)]
    pub events: Vec<Event>,
    /// The cluster's, if it has outcomes or events. The memos hear of an upgrade only a heartbeat later.
    #[serde(default)]
    pub version: crate::ClusterVersion,
    /// The commit number of the last rebuild before it. Earlier versions don't say.
    #[serde(default)]
    pub rebuilt: Option<CommitNumber>,
    /// By this an attestation covers it. A row of only holds leaves it out, and is covered with the next.
    #[serde(default)]
    pub commit_number: Option<CommitNumber>,
    /// A rebuild made it that may have lacked the last edits, which no gap would show to the next.
    #[serde(default)]
    pub follows_a_loss: bool,
    /// So that a secret can be ended though a rebuild has left its node out, and no backup has it.
    #[serde(default)]
    pub enrolled: Vec<Enrolled>,
    /// The rebuild that made it was the first to find these rows, which an earlier one had gone on
    /// without. The pages that showed that go as their nodes are replaced.
    #[serde(default)]
    pub found_late: Vec<Range<RowId>>,
    /// The [`Fleet`](crate::fleet::Fleet) just after a switch or a detour, encoded and deflated.
    #[serde(default)]
    pub fleet: Option<bytes::Bytes>,
    /// The memos hear of that a heartbeat later, when the leavers may have been unplugged.
    #[serde(default)]
    pub finish: Option<crate::fleet::Finish>,
    /// A rebuild made it that lacked no confirmed edit. Of the [living](crate::chain) rows that it
    /// found, these are the last of each branch. An earlier release ignores them, and merges as ever.
    #[serde(default)]
    pub tips: Vec<RowId>,
}

/// A node that has joined with a secret of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolled {
    pub profile: Profile,
    pub serial: Serial,
}

impl Row {
    /// One that was made before any node had vouched for the ledger.
    pub fn has_an_unchecked_hold(&self) -> bool {
        self.outcomes.iter().any(|it| matches!(it, Outcome::Held { was_held: Some(_), .. }))
    }
}

/// What an edit's condition was judged by, perhaps in a ledger that had gone back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Premise {
    pub commit_number: CommitNumber,
    /// What the name stood for.
    pub blob: Option<ContentId>,
}

/// A node's secret has ended, or will when the node has left. A rebuild needs that before it plans
/// its committee, so it isn't replayed as an [`Outcome`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    pub serial: Serial,
    /// The node is to stay after all.
    pub is_undone: bool,
}

/// The [`Retirement`] of a data directory, whose node may have no secret of its own, and may be dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaver {
    pub disk: DiskId,
    pub is_undone: bool,
}

/// What an edit came to. Once confirmed it is replayed with no condition, so a replay can be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    BucketMade {
        bucket: Bucket,
    },
    BucketDeleted {
        name: String,
        #[serde(default)]
        removal: Option<Removal>,
    },
    Named {
        name: Name,
        object: Box<Object>,
        attributes: Attributes,
        #[serde(default)]
        premise: Option<Premise>,
        /// For whatever value it takes the place of. Earlier versions hid none.
        #[serde(default)]
        removal: Option<Removal>,
    },
    Unnamed {
        name: Name,
        #[serde(default)]
        premise: Option<Premise>,
        #[serde(default)]
        removal: Option<Removal>,
        /// Without one, the key's null version goes.
        #[serde(default)]
        marker: Option<DeleteMarker>,
    },
    Held {
        blob: ContentId,
        holder: String,
        /// Only if no node had vouched for the ledger: whether that had this hold already.
        #[serde(default)]
        was_held: Option<bool>,
        /// The one that is charged for it. From version 13.
        #[serde(default)]
        group: Option<String>,
    },
    /// With no holder it is everybody's, and a takedown. Before release 0.4 that was also recorded of a blob
    /// that had a name, which stays as it is.
    Dropped {
        blob: ContentId,
        holder: Option<String>,
    },
    Granted {
        token: TokenHash,
        grant: Grant,
    },
    Revoked {
        token: TokenHash,
    },
    Retention {
        retention: Retention,
    },
    /// A rebuild needs it to plan its first change, and so also reads it before the replay.
    Setting {
        setting: Setting,
    },
    BucketConfigured {
        bucket: Bucket,
        setting: BucketSetting,
        /// With none the setting keeps its own. From version 14.
        #[serde(default)]
        source: Option<crate::mirrored::SettingSource>,
    },
    VersionRemoved {
        name: Name,
        version: VersionId,
        /// As the ledger knew it. Another history may have had a stronger one.
        lock: ObjectLock,
        removal: Option<Removal>,
    },
    Tagged {
        name: Name,
        version: VersionId,
        tags: Tags,
        /// The version's from now on. From version 14.
        #[serde(default)]
        provenance: Option<crate::mirrored::Provenance>,
    },
    /// It has the whole version, and so brings back one that another history has removed.
    Locked {
        name: Name,
        object: Box<Object>,
        attributes: Attributes,
        was: ObjectLock,
        removal: Option<Removal>,
    },
    /// Its grace has ended. The nodes keep its slivers for a while yet, and a rebuild would find them.
    Purged {
        blob: ContentId,
    },
    PieceSaved {
        piece: Piece,
    },
    SnapshotTaken {
        snapshot: Snapshot,
    },
    /// A value that is hidden at once, since a later write has passed its upload. From version 13.
    Passed {
        name: Name,
        object: Box<Object>,
        attributes: Attributes,
        removal: Option<Removal>,
    },
    /// A client has been told how this stands, by an answer that changed nothing. From version 13.
    Unchanged {
        subject: Subject,
    },
    /// An SDK's call has taken effect, by the outcomes before this. From version 13.
    Called {
        id: CallId,
    },
    /// The blob is these stripes from now on. Only a ledger that catches up replays it.
    Saved {
        blob: SavedBlob,
    },
    /// With none it is deleted. From version 13.
    GroupSet {
        name: String,
        group: Option<crate::rights::Group>,
    },
    /// From version 13.
    QuotaSet {
        account: crate::usage::Account,
        quota: Option<crate::usage::Quota>,
    },
    /// From version 13.
    IssuerSet {
        issuer: Option<crate::sign_on::Issuer>,
    },
    /// A put has found its value under the key, and is confirmed with that version. From version 14.
    Renewed {
        name: Name,
        version: VersionId,
        /// A lifecycle rule's days count from this.
        at: Clocks,
        began_in: CommitNumber,
    },
    /// A hidden version's grace has ended. From version 14.
    VersionForgotten {
        name: Name,
        version: VersionId,
        /// The date of its last removal. A replay may meet it after a later one.
        removed: Date,
    },
    /// A dropped hold no longer counts towards any quota. From version 14.
    HoldForgotten {
        blob: ContentId,
        holder: String,
    },
    /// From version 14.
    Maintenance {
        nodes: Vec<String>,
        /// A date, since a rebuild sets the ledger's clock back. With none it is ended.
        until: Option<Date>,
    },
}

impl Outcome {
    /// An older program can't read a row that has it.
    pub fn takes_version_14(&self) -> bool {
        matches!(
            self,
            Outcome::Renewed { .. }
                | Outcome::VersionForgotten { .. }
                | Outcome::HoldForgotten { .. }
                | Outcome::Maintenance { .. }
        )
    }

    pub fn is_about(&self, asked: &Subject) -> bool {
        match (self, asked) {
            (Outcome::Unchanged { subject }, _) => subject == asked,
            (_, Subject::Key { name }) => self.name() == Some(name),
            (_, Subject::Bucket { name }) => self.name().is_none() && self.bucket() == Some(name),
        }
    }

    /// The key whose versions it changes.
    pub fn name(&self) -> Option<&Name> {
        match self {
            Outcome::Named { name, .. }
            | Outcome::Unnamed { name, .. }
            | Outcome::VersionRemoved { name, .. }
            | Outcome::Tagged { name, .. }
            | Outcome::Locked { name, .. }
            | Outcome::Renewed { name, .. }
            | Outcome::Passed { name, .. } => Some(name),
            Outcome::BucketMade { .. }
            | Outcome::BucketConfigured { .. }
            | Outcome::BucketDeleted { .. }
            | Outcome::Held { .. }
            | Outcome::Dropped { .. }
            | Outcome::Granted { .. }
            | Outcome::GroupSet { .. }
            | Outcome::IssuerSet { .. }
            | Outcome::QuotaSet { .. }
            | Outcome::Purged { .. }
            | Outcome::PieceSaved { .. }
            | Outcome::SnapshotTaken { .. }
            | Outcome::Saved { .. }
            | Outcome::Revoked { .. }
            | Outcome::Retention { .. }
            | Outcome::Setting { .. }
            | Outcome::Unchanged { .. }
            | Outcome::VersionForgotten { .. }
            | Outcome::HoldForgotten { .. }
            | Outcome::Maintenance { .. }
            | Outcome::Called { .. } => None,
        }
    }

    /// The bucket that it changes, or in which it changes a key.
    pub fn bucket(&self) -> Option<&String> {
        match self {
            Outcome::BucketMade { bucket } | Outcome::BucketConfigured { bucket, .. } => {
                Some(&bucket.name)
            }
            Outcome::BucketDeleted { name, .. } => Some(name),
            other => other.name().map(|name| &name.bucket),
        }
    }

    /// With the name that it is about.
    pub fn premise(&self) -> Option<(&Name, Premise)> {
        match self {
            Outcome::Named { name, premise, .. } | Outcome::Unnamed { name, premise, .. } => {
                Some((name, (*premise)?))
            }
            Outcome::BucketMade { .. }
            | Outcome::BucketDeleted { .. }
            | Outcome::Held { .. }
            | Outcome::Dropped { .. }
            | Outcome::Granted { .. }
            | Outcome::GroupSet { .. }
            | Outcome::IssuerSet { .. }
            | Outcome::QuotaSet { .. }
            | Outcome::Purged { .. }
            | Outcome::PieceSaved { .. }
            | Outcome::SnapshotTaken { .. }
            | Outcome::Saved { .. }
            | Outcome::Revoked { .. }
            | Outcome::Retention { .. }
            | Outcome::Setting { .. }
            | Outcome::BucketConfigured { .. }
            | Outcome::VersionRemoved { .. }
            | Outcome::Tagged { .. }
            | Outcome::Locked { .. }
            | Outcome::Passed { .. }
            | Outcome::Unchanged { .. }
            | Outcome::Renewed { .. }
            | Outcome::VersionForgotten { .. }
            | Outcome::HoldForgotten { .. }
            | Outcome::Maintenance { .. }
            | Outcome::Called { .. } => None,
        }
    }

    /// The blob that it gives a hold or a name.
    pub fn claims(&self) -> Option<ContentId> {
        match self {
            Outcome::Named { object, .. }
            | Outcome::Locked { object, .. }
            | Outcome::Passed { object, .. } => Some(object.blob),
            Outcome::Held { blob, .. } => Some(*blob),
            Outcome::BucketMade { .. }
            | Outcome::BucketDeleted { .. }
            | Outcome::Unnamed { .. }
            | Outcome::Dropped { .. }
            | Outcome::Granted { .. }
            | Outcome::GroupSet { .. }
            | Outcome::IssuerSet { .. }
            | Outcome::QuotaSet { .. }
            | Outcome::Purged { .. }
            | Outcome::PieceSaved { .. }
            | Outcome::SnapshotTaken { .. }
            | Outcome::Saved { .. }
            | Outcome::Revoked { .. }
            | Outcome::Retention { .. }
            | Outcome::Setting { .. }
            | Outcome::BucketConfigured { .. }
            | Outcome::VersionRemoved { .. }
            | Outcome::Tagged { .. }
            | Outcome::Unchanged { .. }
            | Outcome::Renewed { .. }
            | Outcome::VersionForgotten { .. }
            | Outcome::HoldForgotten { .. }
            | Outcome::Maintenance { .. }
            | Outcome::Called { .. } => None,
        }
    }
}

/// All the rows that a ledger had after one and up to another. A coordinator signs it, since a node
/// could otherwise make up a row that grants it a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowPage {
    /// The commit number at which that ledger was last rebuilt, which may have put rows between others.
    pub rebuilt: CommitNumber,
    pub after: RowId,
    pub through: RowId,
    /// Each is a [`Row`], in the bytes that the ledger has. Or one has them all, encrypted.
    #[serde(serialize_with = "serialize_rows")]
    pub rows: Vec<Vec<u8>>,
    key: PublicKey,
    #[serde(serialize_with = "serialize_whole")]
    signature: Vec<u8>,
    /// A node's own note, which isn't signed: no page up to this one in its files has a later row.
    #[serde(default)]
    pub newest_stored: Option<RowId>,
    /// From version 13.
    #[serde(default)]
    pub(crate) encryption: Option<Encryption>,
    /// Likewise. The signature also covers the first three fields.
    #[serde(default)]
    signs_bounds: bool,
}

impl RowPage {
    /// There is none without rows.
    pub fn sign(
        notary: &Notary,
        cluster: ClusterId,
        rebuilt: CommitNumber,
        after: RowId,
        rows: Vec<(RowId, Vec<u8>)>,
    ) -> Option<RowPage> {
        let rows = Vec::from_iter(rows.into_iter().map(LedgerRow::from));
        RowPage::sign_under(None, notary, cluster, rebuilt, after, &rows)
    }

    /// The same, and encrypts them if it is given a key.
    pub fn sign_under(
        data_key: Option<&DataKey>,
        notary: &Notary,
        cluster: ClusterId,
        rebuilt: CommitNumber,
        after: RowId,
        rows: &[LedgerRow],
    ) -> Option<RowPage> {
        let through = rows.last()?.id;
        let (rows, encryption) = match data_key.map(|key| encrypted_rows::encrypt(rows, key)) {
            Some((all, how)) => (vec![all], Some(how)),
            None => (rows.iter().map(|it| it.bytes().to_vec()).collect(), None),
        };
        let (key, signs_bounds) = (notary.public_key(), data_key.is_some());
        let (signature, newest_stored) = (vec![], None);
        let page = RowPage {
            rebuilt,
            after,
            through,
            rows,
            key,
            signature,
            newest_stored,
            encryption,
            signs_bounds,
        };
        Some(RowPage { signature: notary.signature(&page.message(cluster)), ..page })
    }

    /// Whether its rows are the cluster's own.
    pub fn is_signed(&self, cluster: ClusterId, trusted: &[PublicKey]) -> bool {
        trusted.contains(&self.key) && self.key.has_signed(&self.message(cluster), &self.signature)
    }

    /// Only such a page is [handed on](crate::handed_edits).
    pub fn has_signed_bounds(&self) -> bool {
        self.signs_bounds
    }

    fn message(&self, cluster: ClusterId) -> Vec<u8> {
        let mut message = message(cluster, &self.rows, self.encryption.as_ref());
        if self.signs_bounds {
            message.extend(
                [&self.rebuilt.0.to_le_bytes()[..], &self.after.0, &self.through.0].concat(),
            );
        }
        message
    }

    pub fn data_key(&self) -> Option<crate::keys::KeyId> {
        self.encryption.as_ref().map(|it| it.key)
    }

    /// Each is a [`Row`]. The page is not at fault for a missing key, if it [is signed](RowPage::is_signed).
    pub fn plain_rows(&self, keys: &DataKeys) -> Result<Cow<'_, [Vec<u8>]>, MissingKey> {
        let Some(Encryption { key, .. }) = self.encryption else { return Ok(self.rows[..].into()) };
        let opened = keys.get(key)?;
        let rows = self.rows.first().and_then(|all| encrypted_rows::decrypt(all, opened));
        rows.map(Cow::Owned).ok_or(MissingKey(key))
    }
}

/// A node encodes all its recent rows for each mark, so they are copied whole, and not byte by byte.
/// The result is the same.
fn serialize_rows<S: serde::Serializer>(rows: &[Vec<u8>], to: S) -> Result<S::Ok, S::Error> {
    struct Whole<'a>(&'a [u8]);
    impl Serialize for Whole<'_> {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            serialize_whole(self.0, to)
        }
    }
    to.collect_seq(rows.iter().map(|row| Whole(row)))
}

fn serialize_whole<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    match bytes.len() {
        crate::encoding::ESCAPED_LEN => to.collect_seq(bytes),
        _ => to.serialize_bytes(bytes),
    }
}

fn message(cluster: ClusterId, rows: &[Vec<u8>], encryption: Option<&Encryption>) -> Vec<u8> {
    let mut hasher = blake3::Hasher::new();
    for row in rows {
        hasher.update(&(row.len() as u64).to_le_bytes()).update(row);
    }
    let data_key = encryption.map_or(&[][..], |it| &it.key.0);
    [&b"shardtide 1 edits"[..], &cluster.0, hasher.finalize().as_bytes(), data_key].concat()
}

/// Asks for a commit that covers the edit with this key and all before it. The answer is `None` if
/// the ledger has decided no such edit.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindEdit {
    pub key: IdempotencyKey,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FoundEdit {
    pub moment: Moment,
    /// As of that commit or a later one, if they are few. It spares the gateway a [`GetUnsaved`].
    pub unsaved: Option<Unsaved>,
}

/// Asks for the first of the rows that no quorum of nodes is known to have.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetUnsaved {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unsaved {
    /// A ledger that has this commit has those rows.
    pub moment: Moment,
    pub page: Option<RowPage>,
    pub has_more: bool,
}

/// A node asks for the rows that follow those it has.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyEdits {
    /// The ledger must have this commit.
    pub seen: CommitNumber,
    /// Unless this is the ledger's own [`RowPage::rebuilt`], the node gets the first rows.
    pub rebuilt: CommitNumber,
    pub after: RowId,
}

/// A node asks for the rows that no quorum is known to have, as it is about to act on them.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyUnsaved {
    /// The ledger must have this commit.
    pub seen: CommitNumber,
    /// The node has those up to this one.
    pub after: RowId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CopiedEdits {
    pub page: Option<RowPage>,
    /// Older rows have expired.
    pub oldest: RowId,
    pub newest: RowId,
}

/// A place in a node's copy of the record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub file: u32,
    pub offset: u64,
}

/// For a rebuild: the next of a node's pages that have any row after this one.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListEdits {
    pub after: RowId,
    pub from: Place,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListedEdits {
    /// In no order, and some rows more than once.
    pub pages: Vec<RowPage>,
    pub next: Option<Place>,
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Secret;

    #[test]
    fn a_row_follows_the_last_though_the_clock_has_gone_back() {
        let first = RowId::origin(CommitNumber(7)).next(UNIX_EPOCH + Duration::from_secs(9));
        assert!(!first.is_origin() && first.next(UNIX_EPOCH) > first);
    }

    #[test]
    fn only_the_rows_that_a_trusted_key_has_signed_for_this_cluster_are_believed() {
        let (notary, cluster) = (Notary::new(&Secret([1; 32])), ClusterId([2; 16]));
        let rows = vec![(RowId::MAX, vec![1, 2])];
        let page =
            RowPage::sign(&notary, cluster, CommitNumber(0), RowId::default(), rows).unwrap();
        let keys = [notary.public_key()];
        assert!(page.is_signed(cluster, &keys));
        assert!(!page.is_signed(cluster, &[]) && !page.is_signed(ClusterId([3; 16]), &keys));
        assert!(!RowPage { rows: vec![vec![1], vec![2]], ..page }.is_signed(cluster, &keys));
    }

    #[test]
    fn an_encrypted_page_shows_no_row_and_tells_a_missing_key_from_a_forgery() {
        let (notary, cluster, secrets) =
            (Notary::new(&Secret([1; 32])), ClusterId([2; 16]), Secret([1; 32]).into());
        let secrets = crate::keys::Unwrapper::new(&secrets);
        let ring = crate::keys::LedgerKeys::default().complete(&secrets).unwrap().unwrap();
        let (keys, trusted) = (DataKeys::of(&ring, &secrets), [notary.public_key()]);
        let plain = [b"dailies/reel-4.mov".to_vec(), vec![]];
        let rows = Vec::from_iter(plain.iter().map(|it| (RowId::MAX, it.clone()).into()));
        let (key, rebuilt) = (keys.iter().next().unwrap(), CommitNumber(0));
        let page =
            RowPage::sign_under(Some(key), &notary, cluster, rebuilt, RowId::default(), &rows)
                .unwrap();
        assert!(crate::encoding::encode(&page).windows(7).all(|it| it != b"dailies"));
        assert_eq!(*page.plain_rows(&keys).unwrap(), plain);
        assert_eq!(page.plain_rows(&DataKeys::default()), Err(MissingKey(key.id())));
        assert!(page.is_signed(cluster, &trusted));
        for key in [None, Some(crate::keys::KeyId([0; 6]))] {
            let encryption = key.map(|key| Encryption { key, removed: None });
            assert!(!RowPage { encryption, ..page.clone() }.is_signed(cluster, &trusted));
        }
    }

    #[test]
    fn rows_of_any_length_are_stored_as_lists_of_bytes() {
        #[derive(Serialize)]
        struct Page<T> {
            rows: T,
        }
        #[derive(Serialize)]
        #[serde(transparent)]
        struct Whole(#[serde(serialize_with = "serialize_rows")] Vec<Vec<u8>>);
        for len in (0..300).chain([16_383, 16_384, 70_000]) {
            for count in [1, 2, 125] {
                let rows = vec![vec![200; len]; count];
                let by_byte = crate::encoding::encode(&Page { rows: &rows });
                assert!(
                    crate::encoding::encode(&Page { rows: Whole(rows) }) == by_byte,
                    "{count} of {len}"
                );
            }
        }
    }
}
