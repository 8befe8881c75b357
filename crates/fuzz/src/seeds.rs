//! Sound input of every kind, for mutation to start from.

use std::time::SystemTime;

use protocol::{
    AckKey, Axis, Blob, Call, Certificate, CertifiedStripe, ClusterId, Code, CommitNumber,
    ContentId, Epoch, Grant, HighWaterMark, IdempotencyKey, Incarnation, Lease, Manifest, Many,
    MultipartId, NodeId, Notary, Role, Sealed, Secret, Session, Shard, Stripe, StripeId,
    StripeNumber, StripeSet, SubtreeHasher, TokenHash, UploadId, Volume,
    catalog::*,
    edits::*,
    encoding,
    fixity::*,
    fleet::{Condition, Loss, Profile, Readiness, Setting},
    fsck::*,
    keys, read_leases, rights,
    snapshot::*,
    to_coordinator::*,
    to_node::*,
    to_survivor::*,
};

use crate::Rig;

const ATTEMPT: Attempt = Attempt { call: [7; 32], number: 2, request: 1 };

pub const SECRET: Secret = Secret([1; 32]);
const VOLUME: Volume = Volume(0);
const BLOB: ContentId = ContentId([2; 32]);
const UPLOAD: UploadId = UploadId { session: Session(1), serial: 0 };

fn stripe() -> Stripe {
    Sealed::new(vec![0; 1000], None).named(StripeId { volume: VOLUME, number: StripeNumber(0) })
}

fn shards() -> Vec<Shard> {
    (0..4).map(Shard).collect()
}

/// With a regular extent in it, and an irregular one.
fn numbers() -> StripeSet {
    (0..9).chain([70_000]).map(StripeNumber).collect()
}

pub fn inventory_query() -> InventoryQuery {
    InventoryQuery { node: NodeId(0), volume: VOLUME, stripes: numbers() }
}

pub fn renew() -> Renew {
    Renew {
        session: UPLOAD.session,
        leases: vec![(Lease::of(stripe().id), 0)],
        wanted: vec![VOLUME],
        uploads: vec![UPLOAD.serial],
        unreachable: [NodeId(9)].into(),
        next_upload: 1,
    }
}

pub fn certificate() -> Certificate {
    let stripes = vec![CertifiedStripe { stripe: stripe(), epoch: Epoch(1), shards: 3 }];
    let blob = Blob { id: BLOB, size: 1000, stripes };
    Notary::new(&SECRET).sign(ClusterId([3; 16]), protocol::Quorum::new(4, 1).unwrap(), blob)
}

fn spell<C: Call>(role: u8, call: C) -> Vec<u8> {
    [vec![role], C::KIND.to_le_bytes().into(), wire::head::encode(&call)].concat()
}

fn to_node() -> Vec<Vec<u8>> {
    let fetch = || Fetch { portion: Portion::Primary, wanted: vec![(stripe(), shards())] };
    let symbols = Symbols {
        volume: VOLUME,
        axis: Axis::Secondary,
        checksums_from: shards(),
        stripes: numbers(),
        from: vec![Shard(0), Shard(1)],
        targets: vec![Shard(2)],
        lost: [3].into_iter().collect(),
        point: Some(protocol::to_node::ScanPoint(4)),
        is_troubled: false,
    };
    let (terms, checksums_from) = (vec![(Shard(0), NodeId(0))], (Shard(1), NodeId(1)));
    let recipe = Recipe { stripe: stripe(), target: Shard(2), terms, checksums_from };
    let decode = Decode {
        address: "node:1".into(),
        epoch: Epoch(1),
        stripe: stripe(),
        caller: NodeId(1),
        wanted: vec![Shard(1)],
        lost: [Shard(1), Shard(3)].into_iter().collect(),
        silent: [NodeId(9)].into(),
    };
    let decode_checksums = DecodeChecksums {
        epoch: decode.epoch,
        stripe: stripe(),
        caller: decode.caller,
        shards: decode.wanted.clone(),
        lost: decode.lost.clone(),
        silent: decode.silent.clone(),
    };
    let (sent, sent_before) = (shards()[..3].into(), vec![Shard(3)]);
    let put =
        Put { epoch: Epoch(1), stripe: stripe(), sent, sent_before, cluster: None, query: None };
    vec![
        spell(b'n', Many(vec![put.clone()])),
        spell(b'n', put),
        spell(b'n', fetch()),
        spell(b'n', Withdraw { stripe: stripe().id }),
        spell(b'n', Recheck { stripe: stripe(), shards: shards(), were_read_directly: false }),
        spell(b'n', DegradedRead { stripe: stripe(), shards: shards(), rows: vec![0, 1] }),
        spell(b'n', Handoff(fetch())),
        spell(b'n', FetchAhead { fetch: fetch() }),
        spell(b'n', FetchForDecode(fetch())),
        spell(b'n', Many(vec![inventory_query()])),
        spell(b'n', Many(vec![symbols])),
        spell(b'n', Scrub { node: NodeId(0), since: CommitNumber(1) }),
        spell(
            b'n',
            Check { node: NodeId(0), stripes: vec![(VOLUME, numbers())], read: true, since: None },
        ),
        spell(
            b'n',
            protocol::parity::Summarize { node: NodeId(0), volume: VOLUME, stripes: numbers() },
        ),
        spell(
            b'n',
            protocol::parity::Compare {
                node: NodeId(0),
                stripe: stripe(),
                axis: Axis::Primary,
                shards: shards(),
            },
        ),
        spell(b'n', AddUp { recipes: vec![recipe], addresses: [(NodeId(1), "x".into())].into() }),
        spell(b'n', decode),
        spell(b'n', decode_checksums),
        spell(b'n', GetLatePeers {}),
        spell(b'n', Deliver { stripe: stripe(), shards: vec![Shard(0)] }),
        spell(b'n', Audit(inventory_query())),
        spell(b'n', GetRevocations { known: 1 }),
        spell(b'n', IsGarbage { stripe: stripe().id, node: NodeId(0) }),
        spell(b'n', Probe("node-0".into())),
        spell(b'n', Echo {}),
        spell(b'n', GetFitness { cluster: protocol::ClusterId([0; 16]), node: "node-0".into() }),
        spell(b'n', ListLost { node: NodeId(0) }),
        spell(b'n', HasJoined("node-0".into())),
        spell(
            b'n',
            DescribeHeld {
                node: NodeId(0),
                slice: stripe().id.slice(Shard(0)),
                stripes: numbers(),
            },
        ),
        spell(b'n', TakeInventory {}),
        spell(b'n', Mend { stripe: stripe(), shards: vec![Shard(0)], name: "node-0".into() }),
    ]
}

fn certify() -> Certify {
    let vouch = |node| AckKey::new(&SECRET).vouch(NodeId(node), Epoch(1), &stripe(), shards());
    Certify { upload: UPLOAD, stripe: stripe(), epoch: Epoch(1), acks: (0..4).map(vouch).collect() }
}

fn to_coordinator(cluster: ClusterId) -> Vec<Vec<u8>> {
    let (epoch, incarnation, commit_number) = (Epoch(1), Incarnation(0), CommitNumber(0));
    let high_water_mark =
        HighWaterMark { cluster, code: Code::red_stuff(4, 1).unwrap(), epoch, commit_number };
    let marks = || protocol::Marks::from_iter([commit_number]);
    let name = || "x".to_owned();

    let profile = Profile { name: name(), address: name(), domain: name(), capacity: 1 << 40 };
    let group = read_leases::Group {
        id: read_leases::GroupId([1; 16]),
        members: (0..9).map(NodeId).collect(),
    };
    let key = read_leases::LeaseKey { group: group.id, epoch: protocol::Epoch(1) };
    let slice = stripe().id.slice(Shard(0));
    let heartbeat = Heartbeat {
        roll: Default::default(),
        view: Default::default(),
        number: 1,
        oldest_promise: Some(commit_number),
        cluster,
        node: NodeId(4),
        incarnation,
        high_water: commit_number,
        marks: marks(),
        condemned_by: commit_number,
        revocations: 1,
        commit_number,
        cursors: [(VOLUME, protocol::Cursor::Before(CommitNumber(1), 1))].into(),
        readiness: Readiness {
            unread: vec![stripe().id.slice(Shard(1))],
            lacks_edits: vec![stripe().id.slice(Shard(1))],
            scope_revision: 1,
            excused: vec![slice],
            damage: vec![protocol::fleet::SliceDamage {
                slice: stripe().id.slice(Shard(1)),
                blocks: [0].into(),
            }],
            version: 1,
            epoch,
            unready: vec![slice],
            lost: vec![Loss { slice, asked: vec![NodeId(0)], returns: 0 }],
        },
        condition: Condition { behind: vec![VOLUME], ..Condition::default() },
        vitals: Vitals::default(),
        sent_after: Default::default(),
    };
    let source = Source {
        stripes: vec![stripe().id],
        upload: UPLOAD,
        multipart: None,
        last: certify(),
        uncertified: vec![],
        duplicate: Duplicate::Unexamined,
        checked: None,
    };
    let (row, notary) = (RowId([1; 16]), protocol::Notary::new(&protocol::Secret([1; 32])));
    let (last, piece) =
        (protocol::PieceId([1; 16]), DescribePiece { upload: UPLOAD, stripes: vec![] });
    let page = RowPage::sign(&notary, cluster, commit_number, row, vec![(row, vec![1])]);
    let (name, slice) = (|| "node-0".into(), stripe().id.slice(Shard(0)));
    let identify = || Identify { slice, stripes: numbers(), name: name(), high_water_mark };
    vec![
        spell(b'n', identify()),
        spell(b'n', SumRoots { of: identify() }),
        spell(b'n', DropStrays { stripes: vec![stripe()], name: name(), high_water_mark }),
        spell(
            b'c',
            Join {
                profile,
                incarnation,
                high_water_mark: Some(high_water_mark),
                stored_bytes: 0,
                process: 1,
                seal: None,
                earlier_mark: None,
                disk: None,
                newest_version: protocol::ClusterVersion::newest(),
                drive: None,
            },
        ),
        spell(
            b'n',
            protocol::fence::Fence {
                cluster: high_water_mark.cluster,
                node: "node-0".into(),
                term: CommitNumber(1),
                seal: Default::default(),
                over: CommitNumber(0),
            },
        ),
        spell(
            b'n',
            NoteRootsChecked {
                name: "node-0".into(),
                high_water_mark,
                rebuilt: protocol::LastRebuild {
                    commit_number: CommitNumber(1),
                    epoch: high_water_mark.epoch,
                    disks: Some(1),
                    id: None,
                },
            },
        ),
        spell(
            b'n',
            StoreMark {
                node: "node-0".into(),
                mark: high_water_mark,
                one_history: marks(),
                edits: page.map(Into::into),
                successors: Some(protocol::EncodedSuccessors::new(&Default::default())),
                seal: None,
                will_tell: true,
                told: vec![group.id],
            },
        ),
        spell(b'n', GetMarks { cluster, node: "node-0".into() }),
        spell(b'n', read_leases::BeginRenewal { cluster, node: "node-0".into(), key }),
        spell(b'n', read_leases::Promise { cluster, node: "node-0".into(), group }),
        spell(b'n', read_leases::GetLeasedMarks { cluster, node: "node-0".into(), key }),
        spell(
            b'n',
            read_leases::GrantLease {
                cluster,
                node: "node-0".into(),
                nonce: 1,
                mark: commit_number,
                seal: Default::default(),
            },
        ),
        spell(
            b'n',
            read_leases::TellMember {
                cluster,
                node: "node-0".into(),
                mark: commit_number,
                seal: Default::default(),
                one_history: marks(),
            },
        ),
        spell(
            b'n',
            protocol::removals::GetRemovals {
                key: None,
                cluster,
                node: "node-0".into(),
                blobs: [protocol::ContentId([1; 32])].into(),
            },
        ),
        spell(
            b'n',
            ListHeld {
                name: name(),
                high_water_mark,
                volume: VOLUME,
                from: protocol::Extent(0),
                stripes: 9,
                read: None,
            },
        ),
        spell(b'c', heartbeat),
        spell(b'c', GetRoster(VOLUME)),
        spell(b'c', protocol::repair_turns::TakeRepairTurn { node: NodeId(0) }),
        spell(b'c', protocol::repair_turns::EndRepairTurn { node: NodeId(0) }),
        spell(b'c', Watch { known: commit_number, ..Watch::WHOLE }),
        spell(b'c', renew()),
        spell(b'c', certify()),
        spell(b'c', CertifyMany { stripes: vec![certify().into()] }),
        edit(CommitBlob { id: BLOB, source: Some(source), reference: Reference::Hold(name()) }),
        spell(b'c', Describe(VOLUME, numbers())),
        spell(b'c', OpenDetour { away: [protocol::NodeId(0)].into() }),
        spell(b'c', GetNewStripes { epoch: Epoch(1), from: protocol::Lease::of(stripe().id) }),
        spell(b'c', Lookup(BLOB)),
        spell(b'c', LookupOnStandby { id: BLOB }),
        spell(b'c', GetCertificate(BLOB)),
        spell(
            b'c',
            Attest { commit_number, marks: marks(), saved: Some(row), is_to_be_recorded: false },
        ),
        spell(b'c', FindEdit { key: Idempotent::new(CancelFsck { id: 1 }).0 }),
        spell(b'c', CheckMarks { node_marks: NodeMarks { cluster, epoch, marks: marks() } }),
        spell(b'c', GetUnsaved {}),
        spell(b'n', keys::StoreKeys { cluster, node: "node-0".into(), ring: Default::default() }),
        spell(b'c', keys::GetKeys {}),
        spell(
            b'c',
            keys::ChangeKeys::AddRecovery { to: keys::Recipient::of(&Secret([3; 32])), era: 0 },
        ),
        spell(b'c', GetSnapshotTask { worker: UPLOAD.session }),
        spell(b'c', ReadCatalog { since: commit_number, cursor: Default::default() }),
        spell(b'c', piece.clone()),
        spell(b'c', AddPiece { previous: last, piece, next: None, seen: commit_number }),
        spell(b'c', FinishSnapshot { last }),
        spell(b'c', protocol::plain::TakePlainBlobs { session: UPLOAD.session, gives_back: None }),
        spell(b'c', {
            let blob =
                protocol::Blob { id: protocol::ContentId([1; 32]), size: 0, stripes: vec![] };
            let read = protocol::SavedBlob::new(&blob, false);
            protocol::plain::ReplacePlain { read, upload: UPLOAD, stripes: vec![] }
        }),
        spell(b'c', protocol::edits::CopyUnsaved { seen: commit_number, after: row }),
        spell(b'c', CopyEdits { seen: commit_number, rebuilt: commit_number, after: row }),
        spell(b'c', protocol::handed_edits::FindRows { seen: commit_number, rows: vec![row] }),
        spell(b'n', protocol::handed_edits::HandOnEdits { after: row, from: Place::default() }),
        spell(b'n', ListEdits { after: row, from: Place::default() }),
        spell(
            b'c',
            Vouched {
                node_marks: NodeMarks { cluster, epoch, marks: marks() },
                call: GetObject(Name { bucket: name(), key: name() }),
                shows: Some(protocol::catalog::Shown::Blobs),
            },
        ),
        spell(
            b'c',
            protocol::processes::Announce {
                can_read: true,
                shedding: None,
                name: name(),
                run: 1,
                stopping: true,
                unready: None,
                hosts: vec![],
                address: None,
                newest_version: protocol::ClusterVersion::newest(),
            },
        ),
        spell(b'c', GetStatus),
        spell(
            b'c',
            FindInScope {
                id: BLOB,
                holder: name(),
                is_to_restore: true,
                scopes: "reels/a".parse().into_iter().collect(),
            },
        ),
        spell(b'c', protocol::processes::GetTargets {}),
        spell(
            b'c',
            protocol::processes::Register {
                service: protocol::processes::Service::Node,
                name: name(),
                version: name(),
                metrics: Some(name()),
                ledger_metrics: vec![],
            },
        ),
        spell(b'c', PlanEpoch),
        spell(b'c', PreviewEpoch {}),
        spell(b'c', Advance { supersede: true, ..Advance::default() }),
        edit(Retire { names: vec![name()], undo: false }),
        spell(b'c', OnBehalf(Requester::default(), Advance::default())),
        spell(
            b'c',
            protocol::events::ListEvents {
                by: Some(name()),
                under: Some((name(), name())),
                ..Default::default()
            },
        ),
        edit(Maintain { names: vec![name()], seconds: 60 }),
        spell(b'c', protocol::upgrade::GetUpgrade {}),
        edit(protocol::upgrade::FinishUpgrade { version: protocol::ClusterVersion::newest() }),
        edit(ChangeSetting { setting: Setting::RepairRate(Some(1 << 40)) }),
        edit(GrantToken::new(TokenHash::of("x"), Grant::new(name(), Role::Read))),
        edit(rights::SetGroup {
            name: name(),
            permits: "write:reels".parse().ok().map(|it| vec![it]),
        }),
        edit(rights::EditToken {
            name: name(),
            change: rights::TokenChange { add_groups: vec![name()], ..Default::default() },
            now: Default::default(),
        }),
        spell(
            b'c',
            rights::NoteUses { uses: vec![rights::Use { alias: [1; 16], at: Default::default() }] },
        ),
        spell(b'c', rights::GetUses {}),
        edit(protocol::usage::SetQuota {
            account: "reels".parse().unwrap(),
            quota: Some(protocol::usage::Quota { bytes: 1 << 40, objects: None }),
        }),
        spell(b'c', protocol::usage::GetUsage { after: None }),
        spell(
            b'c',
            protocol::usage::CheckRoom {
                token: None,
                name: Name { bucket: "reels".into(), key: name() },
                size: 1,
                upload: None,
            },
        ),
        edit(protocol::sign_on::SetIssuer { settings: None }),
        edit(protocol::sign_on::SignIn {
            issuer: TokenHash::of("x"),
            subject: name(),
            name: name(),
            groups: [name()].into(),
            proved_at: Default::default(),
        }),
        spell(
            b'c',
            protocol::reads::SaveReads {
                id: protocol::BatchId([1; 16]),
                batch: protocol::reads::ReadBatch {
                    gateway: name(),
                    reads: vec![],
                    missed: 1,
                    follows_a_loss: false,
                },
                after: None,
            },
        ),
        spell(b'c', protocol::reads::HasReads { id: protocol::BatchId([1; 16]) }),
        spell(b'c', protocol::reads::FindReads { under: Some(name()), ..Default::default() }),
        edit(protocol::links::RevokeLink { link: protocol::LinkId([1; 8]) }),
        edit(protocol::mirrored::MirrorAccess {
            entries: vec![protocol::mirrored::Mirrored::Revoked { token: TokenHash::of("x") }],
        }),
        edit(RevokeToken(name())),
        spell(b'c', GetLive { volume: VOLUME, from: protocol::Extent(0) }),
        spell(b'c', SyncScrubs { save: vec![(slice, ScrubRecord::default())], load: vec![slice] }),
        edit(StartFsck { scope: FsckScope::Blobs(vec![BLOB]) }),
        spell(b'c', GetFsck { id: 1 }),
        spell(b'c', ListFscks {}),
        spell(b'c', CheckDurable {}),
        spell(
            b'c',
            protocol::rehashed::KeepSubtrees { multipart: MultipartId([0; 16]), parts: vec![] },
        ),
        spell(
            b'c',
            GetCompleted {
                id: MultipartId([0; 16]),
                name: Name { bucket: "b".into(), key: "k".into() },
            },
        ),
        spell(b'c', GetStamp { is_exact: true }),
        spell(
            b'c',
            protocol::clocks::ReportClocks {
                shown: std::time::UNIX_EPOCH,
                ahead_ms: 9000,
                gateway: None,
            },
        ),
        spell(b'c', StartPut { bucket: "reels".into() }),
        spell(b'c', DoubtId { token: None, attempt: ATTEMPT }),
        spell(
            b'c',
            StartTry {
                name: Name { bucket: "reels".into(), key: "cut".into() },
                size: Some(9),
                token: None,
                attempt: ATTEMPT,
                signed: None,
            },
        ),
        spell(b'c', ListFindings { id: 1, from: 0 }),
        edit(CancelFsck { id: 1 }),
    ]
}

fn edit<E: Edit>(edit: E) -> Vec<u8> {
    spell(b'c', Idempotent(IdempotencyKey([0; 16]), edit, None))
}

/// What takes away comes first, so that a bucket, an object and an upload are left to be hit.
fn to_catalog() -> Vec<Vec<u8>> {
    let (id, modified) = (MultipartId([4; 16]), SystemTime::UNIX_EPOCH);
    let (bucket, key) = (|| "b".to_owned(), || "a/b/c".to_owned());
    let name = || Name { bucket: bucket(), key: key() };
    let attributes = || Attributes { headers: [(key(), key())].into(), ..Attributes::default() };
    let algorithm = Algorithm::Crc32;
    let checksum = || Some(Checksum { algorithm, digest: vec![0; 4], parts: Some(1) });
    let object = Object {
        blob: BLOB,
        size: 1000,
        etag: key(),
        checksum: checksum(),
        modified,
        multipart: Some(id),
        named: None,
        began_in: Default::default(),
    };
    let naming = Naming {
        name: name(),
        object,
        attributes: attributes(),
        expect: Expect::Anything,
        copy_of: None,
        original: None,
        is_of_copied_parts: false,
    };
    let multipart = Multipart {
        id,
        name: Some(name()),
        began: modified,
        attributes: attributes(),
        algorithm: Some(algorithm),
        composite: true,
        began_in: Default::default(),
        by: None,
    };
    let subtrees = SubtreeHasher::new(0, 0).finish();
    let part = Part {
        number: 1,
        size: 0,
        modified,
        md5: Some([5; 16]),
        checksum: checksum(),
        subtrees,
        stripes: vec![],
        is_copy: false,
    };
    let source = Source {
        stripes: vec![stripe().id],
        upload: UPLOAD,
        multipart: Some(id),
        last: certify(),
        uncertified: vec![],
        duplicate: Duplicate::Lost(stripe().id),
        checked: None,
    };
    let walk = || Walk {
        bucket: bucket(),
        prefix: "a/".into(),
        delimiter: "/".into(),
        after: "a".into(),
        limit: 10,
    };
    let (day, version) = (Some(24 * 3600), protocol::VersionId([1; 16]));
    vec![
        edit(ConfirmObject { name: name(), blob: BLOB }),
        edit(RefuseWrite {
            name: name(),
            size: Some(1),
            upload: Some(id),
            unmet: Some(Expect::Nothing),
        }),
        edit(DropHolds(BLOB, Some("x".into()))),
        edit(DeleteObjects::of(bucket(), vec![(key(), Expect::Etag(key()))])),
        edit(Undelete {
            bucket: bucket(),
            versions: vec![Restoration {
                key: key(),
                version,
                replaces: Some(version),
                key_state: None,
                undoing: None,
            }],
        }),
        spell(
            b'c',
            ListHidden {
                bucket: bucket(),
                prefix: "a/".into(),
                after: Some((key(), version)),
                now: None,
            },
        ),
        spell(
            b'c',
            IsEtagTaken {
                name: Name { bucket: bucket(), key: key() },
                etag: "0".repeat(32),
                blob: ContentId([7; 32]),
            },
        ),
        edit(CreateLockedBucket(Bucket { name: "locked".into(), created: modified })),
        edit(ConfigureBucket {
            bucket: "locked".into(),
            setting: BucketSetting::Lifecycle(vec![Rule::default()]),
        }),
        edit(ChangeVersion { name: name(), version: None, change: VersionChange::LegalHold(true) }),
        spell(b'c', GetVersion(name(), Some(VersionName::Id(version)))),
        spell(b'c', GetBucketSettings(bucket())),
        spell(b'c', GetCorsRules { bucket: bucket() }),
        spell(b'c', ListVersions(walk(), Some(VersionName::Null))),
        edit(AbortMultipart(id)),
        edit(DeleteBucket(bucket())),
        edit(ChangeRetention { grace_seconds: day, abandon_seconds: day }),
        edit(CreateBucket(Bucket { name: bucket(), created: modified })),
        edit(CommitBlob { id: BLOB, source: None, reference: Reference::Name(naming.into()) }),
        edit(CommitBlob { id: BLOB, source: Some(source), reference: Reference::Hold("x".into()) }),
        edit(BeginMultipart(multipart)),
        edit(AddPart {
            multipart: id,
            part,
            upload: UPLOAD,
            stripes: vec![],
            copy_of: None,
            uncertified: vec![certify().into()],
            meant_for: None,
        }),
        spell(b'c', GetReferences(BLOB)),
        spell(b'c', ListBlobs { holder: Some("x".into()), after: Some(BLOB) }),
        spell(b'c', GetRetention),
        spell(b'c', ListBuckets),
        spell(b'c', GetBucket(bucket())),
        spell(b'c', GetObject(name())),
        spell(b'c', ListObjects(walk())),
        spell(b'c', GetFixity { id: BLOB }),
        spell(b'c', ListFixity { walk: walk() }),
        spell(b'c', ListMultiparts(walk(), Some(id))),
        spell(b'c', GetMultipart { id, after: 0, limit: 10 }),
        spell(b'c', PeekMultipart { id, may_resume: false }),
    ]
}

/// Some calls are stored too, in whole or in part.
fn as_stored(call: &[u8]) -> Option<Vec<u8>> {
    macro_rules! recode {
        ($($role:ident: $($call:ty),*;)*) => {$($(
            if call[0] == stringify!($role).as_bytes()[0] && call[1..3] == <$call>::KIND.to_le_bytes() {
                return Some(encoding::encode(&wire::head::decode::<$call>(&call[3..]).unwrap()));
            }
        )*)*};
    }
    crate::each_call!(recode);
    None
}

impl Rig {
    /// One call of each kind, for [`Rig::offer`]. In this order they save a blob.
    pub fn calls(&self) -> Vec<Vec<u8>> {
        let cluster = self.call(&self.coordinator, &GetStatus).unwrap().cluster;
        [to_node(), to_coordinator(cluster), to_catalog()].concat()
    }

    /// For [`crate::parse`]: those calls, the replies that they get, and what files hold.
    pub fn seeds(&self) -> Vec<Vec<u8>> {
        let exchange = |call: Vec<u8>| self.offer(&call).into_iter().chain([call[3..].into()]);
        let manifest = Manifest { id: BLOB, size: 1000, earlier: vec![stripe().root] };
        let view = self.call(&self.coordinator, &Watch::WHOLE);
        let files = [
            encoding::encode(&manifest),
            encoding::encode(&numbers()),
            encoding::encode(&view.unwrap().unwrap().whole().unwrap().fleet),
            encoding::encode(&certificate().stripes[0]),
            serde_json::to_vec(&certificate()).unwrap(),
            format!("{0}\n{0}\n", SECRET.reveal()).into(),
        ];
        let stored = Vec::from_iter(self.calls().iter().filter_map(|call| as_stored(call)));
        self.calls().into_iter().flat_map(exchange).chain(files).chain(stored).collect()
    }
}
