//! The record of who did what.
//!
//! An event is written in the transaction that it tells of. It travels in that transaction's row of
//! the [record of edits](crate::edits), and so outlives the ledger as the edit does.

use std::{fmt::Display, net::IpAddr, time::Duration};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ContentId, EventCursor, Grant, Moment, RequestId, VersionId,
    call::calls,
    catalog::*,
    edits::RowId,
    fixity::Date,
    fsck::{CancelFsck, FsckScope, StartFsck},
    mirrored::{Displaced, MirrorEdit},
    rights::{EditToken, SetGroup},
    sign_on::{SetIssuer, SignIn},
    to_coordinator::{Advance, ChangeSetting, GrantToken, Maintain, Retire, RevokeToken},
    upgrade::FinishUpgrade,
    usage::SetQuota,
};

calls! {
    260: ListEvents => Answer<FoundEvents>, Control;
}

/// A yearly audit can be a month late.
pub const KEPT_FOR: Duration = Duration::from_secs(400 * 24 * 3600);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Event {
    pub at: Date,
    /// A token's name. Null for the join secret, and for a lifecycle rule.
    pub by: Option<String>,
    pub what: EventKind,
    pub bucket: Option<String>,
    pub key: Option<String>,
    /// The blob that has gained or lost the name or the hold.
    pub id: Option<ContentId>,
    /// Of an object.
    pub size: Option<u64>,
    pub version: Option<VersionId>,
    /// The blob that the key stood for until it was overwritten.
    pub replaced: Option<ContentId>,
    /// Much as it would be typed.
    pub command: Option<String>,
    /// As in the gateway's access log.
    pub request: Option<RequestId>,
    /// Where the request came from. Only an admin or an auditor is shown it.
    #[schema(value_type = Option<String>)]
    pub address: Option<IpAddr>,
    /// Tells the bucket from others that have had its name.
    #[serde(default)]
    pub bucket_created: Option<Date>,
    /// Whose hold was dropped. Release 0.2.0 didn't record that.
    #[serde(default)]
    pub holder: Option<String>,
    /// A put that has sent no bytes, as with a copy, a rename or new metadata. False before version 13.
    #[serde(default)]
    pub is_copy: bool,
    /// If a mirror has made the edit. From version 14.
    #[serde(default)]
    pub mirror: Option<MirrorEdit>,
    /// From version 14.
    #[serde(default)]
    pub displaced: Option<Box<Displaced>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A put, a copy or a completed upload.
    Put,
    Delete,
    Undelete,
    CreateBucket,
    DeleteBucket,
    /// An upload by ID, or a hold on a blob that exists.
    Hold,
    DropHold,
    /// A token has been made, or a token or a group has been changed.
    Grant,
    Revoke,
    /// Any other command of an operator.
    Command,
    /// A version or a delete marker has been removed, by its ID or by a lifecycle rule. In a bucket
    /// without versioning that is a `delete`.
    DeleteVersion,
    /// A version's tags have changed.
    Tag,
    /// A version's retention or legal hold has changed.
    Lock,
    /// A bucket's versioning, Object Lock, tags or lifecycle rules have changed.
    ConfigureBucket,
    /// An upload has ended after a later write of its key, which keeps its value. It is a noncurrent
    /// version, or without versioning a hidden one.
    EarlierPut,
}

/// The request that has asked for an edit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestSource {
    pub id: RequestId,
    pub address: Option<IpAddr>,
    /// If it is a mirror's.
    #[serde(default)]
    pub mirror: Option<MirrorEdit>,
}

impl EventCursor {
    pub fn new(row: RowId, index: u32) -> EventCursor {
        let mut cursor = [0; 20];
        cursor[..16].copy_from_slice(&row.0);
        cursor[16..].copy_from_slice(&index.to_be_bytes());
        EventCursor(cursor)
    }

    pub fn row(self) -> RowId {
        RowId(*self.0.first_chunk().expect("it begins with one"))
    }

    pub fn end_of(row: RowId) -> EventCursor {
        EventCursor::new(row, u32::MAX)
    }
}

/// Asks for a page of events, in the order in which they were committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListEvents {
    pub after: Option<EventCursor>,
    /// None that is older than this.
    pub within: Option<Duration>,
    pub by: Option<String>,
    /// A bucket, and a prefix of its keys.
    pub under: Option<(String, String)>,
    /// The date that `within` goes back from, since the coordinator's own may be wrong.
    #[serde(default)]
    pub now: Option<Date>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FoundEvents {
    pub events: Vec<(EventCursor, Event)>,
    /// How far the search has come.
    pub next: EventCursor,
    pub has_more: bool,
    /// The nodes have to store this commit before anybody is told, or a rebuild might take them back.
    pub unsaved: Option<Moment>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    pub events: Vec<ListedEvent>,
    /// The `after` of the next page, or of the next poll.
    pub next: EventCursor,
    /// False once the search has reached the present.
    pub has_more: bool,
    /// The cluster's time.
    pub now: Date,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ListedEvent {
    pub cursor: EventCursor,
    #[serde(flatten)]
    pub event: Event,
}

/// Every edit has to say what event it leaves, besides those of its [outcomes](crate::edits::Outcome).
pub trait Audited {
    /// The command much as it would be typed, and with no secret.
    fn command(&self) -> Option<(EventKind, String)>;
}

macro_rules! audited {
    (no command: $($plain:ty),*; $($edit:ty: $kind:ident, |$it:ident| $text:expr;)*) => {
        $(impl Audited for $plain {
            fn command(&self) -> Option<(EventKind, String)> {
                None
            }
        })*
        $(impl Audited for $edit {
            fn command(&self) -> Option<(EventKind, String)> {
                let $it = self;
                Some((EventKind::$kind, $text))
            }
        })*
    };
}

audited! {
    no command: CommitBlob, DropHolds, CreateBucket, DeleteBucket, DeleteObjects, Undelete,
        BeginMultipart, AddPart, AbortMultipart, CreateLockedBucket, ConfigureBucket, ChangeVersion,
        RefuseWrite, ConfirmObject;
    GrantToken: Grant, |it| {
        let Grant { name, role, scopes, expires, longest_lock_seconds, groups, .. } = &it.grant;
        let lock = longest_lock_seconds.filter(|&it| it > 0).map(|it| format!("{it}s"));
        let limits = option("--expires", *expires) + &option("--longest-lock", lock);
        let scopes = each("--scope", scopes) + &each("--group", groups);
        let places = each("--from", &it.grant.networks) + &flag("--no-links", it.grant.no_links);
        let holds = flag("--take-over-holds", it.take_over_holds);
        format!("token create {name} --role {role}{scopes}{limits}{places}{holds}")
    };
    EditToken: Grant, |it| [
        format!("token edit {}", it.name),
        option("--role", it.change.role),
        each("--scope", it.change.scopes.iter().flatten()),
        flag("--everything", it.change.everything),
        each("--add-group", &it.change.add_groups),
        each("--remove-group", &it.change.remove_groups),
        option("--expires", it.change.expires_in_seconds.map(|it| format!("{it}s"))),
        flag("--let-in", it.change.let_in),
        each("--from", it.change.networks.iter().flatten()),
        flag("--from-anywhere", it.change.networks.as_ref().is_some_and(Vec::is_empty)),
        flag("--no-links", it.change.no_links == Some(true)),
        flag("--allow-links", it.change.no_links == Some(false)),
        flag("--never-expires", it.change.never_expires),
        option("--longest-lock", it.change.longest_lock_seconds.map(|it| format!("{it}s"))),
    ].concat();
    SetGroup: Grant, |it| match &it.permits {
        Some(permits) => format!("group set {}{}", it.name, each("--allow", permits)),
        None => format!("group delete {}", it.name),
    };
    SetQuota: Command, |it| match it.quota {
        Some(quota) => format!("quota set {} {}{}", it.account, quota.bytes, option("--objects", quota.objects)),
        None => format!("quota clear {}", it.account),
    };
    SetIssuer: Grant, |it| match &it.settings {
        Some(it) => format!(
            "sign-on set {} --client-id {} --groups-claim {} --name-claim {} --session {}s",
            it.url, it.client_id, it.groups_claim, it.name_claim, it.session_seconds
        ),
        None => "sign-on off".into(),
    };
    SignIn: Grant, |it| format!("login {:?} --subject {:?}{}", it.name, it.subject, each("--group", &it.groups));
    RevokeToken: Revoke, |it| format!("token revoke {}", it.0);
    crate::links::RevokeLink: Revoke, |it| format!("token revoke-link {}", it.link);
    crate::mirrored::MirrorAccess: Grant, |it| format!("mirror s3://{}", each("--take", &it.entries));
    Advance: Command, |it| [
        "epoch advance".into(),
        option("--from", it.from),
        option("--max-bound", it.max_bound_seconds.map(|it| format!("{it:?}s"))),
        flag("--supersede", it.supersede),
        flag("--trust-ledger", it.trust_ledger),
        flag("--new-cluster", it.new_cluster),
    ].concat();
    Retire: Command, |it| format!("retire{} {}", flag("--undo", it.undo), it.names.join(" "));
    Maintain: Command, |it| match it.seconds {
        0 => format!("maintenance --end {}", it.names.join(" ")),
        seconds => format!("maintenance --for {seconds}s {}", it.names.join(" ")),
    };
    ChangeSetting: Command, |it| format!("settings {}", it.setting);
    FinishUpgrade: Command, |it| format!("upgrade --finish, to version {}", it.version);
    ChangeRetention: Command, |it| {
        let time = |name, seconds: Option<u64>| option(name, seconds.map(|it| format!("{it}s")));
        let abandon = time("--abandon-after", it.abandon_seconds);
        format!("retention{}{abandon}", time("--grace", it.grace_seconds))
    };
    StartFsck: Command, |it| match &it.scope {
        FsckScope::Everything => "fsck".into(),
        FsckScope::Prefix { bucket, prefix } => format!("fsck s3://{bucket}/{prefix}"),
        FsckScope::Blobs(ids) => format!("fsck of {} blobs", ids.len()),
        FsckScope::Nodes(names) => format!("fsck --nodes {}", names.join(" ")),
    };
    CancelFsck: Command, |it| format!("fsck --cancel {}", it.id);
}

fn flag(name: &str, given: bool) -> String {
    if given { format!(" {name}") } else { String::new() }
}

fn each(name: &str, values: impl IntoIterator<Item = impl Display>) -> String {
    values.into_iter().map(|it| option(name, Some(it))).collect()
}

fn option(name: &str, value: Option<impl Display>) -> String {
    value.map(|value| format!(" {name} {value}")).unwrap_or_default()
}
