//! Hostile input for every parser and every call. The tests here mutate sound input at random,
//! and `guided/` has the same two targets, [`parse`] and [`Rig::offer`], under libFuzzer.
//!
//! Frames, the store's files and the `Range` header have property tests in their own crates.

mod parsers;
#[cfg(test)]
mod pinned;
mod rig;
mod seeds;

pub use parsers::parse;
pub use rig::Rig;

/// Applies a macro to every call, with the [`Rig`]'s field for whoever serves it.
macro_rules! each_call {
    ($apply:ident) => {{
        use protocol::{
            Many, catalog::*, edits::*, events::ListEvents, fixity::*, fsck::*, processes::Announce, repair_turns::*, snapshot::*, to_coordinator::*, to_node::*,
            to_survivor::*,
        };
        $apply! {
            node: Put, Many<Put>, Fetch, FetchAhead, DegradedRead, Recheck, Withdraw, Handoff, FetchForDecode, Many<InventoryQuery>, Many<Symbols>, Scrub, Check, protocol::parity::Summarize, protocol::parity::Compare, Audit, IsGarbage, GetRevocations, protocol::removals::GetRemovals,
                StoreMark, GetMarks, protocol::fence::Fence, protocol::keys::StoreKeys, Probe, Echo, HasJoined, GetFitness, ListLost, TakeInventory, ListHeld, ListEdits, protocol::handed_edits::HandOnEdits, Identify, SumRoots, DropStrays, NoteRootsChecked, Mend, DescribeHeld, AddUp, Decode, DecodeChecksums, Deliver, GetLatePeers;
            node: protocol::read_leases::BeginRenewal, protocol::read_leases::Promise, protocol::read_leases::GrantLease,
                protocol::read_leases::GetLeasedMarks, protocol::read_leases::TellMember;
            coordinator: Join, Heartbeat, GetRoster, TakeRepairTurn, EndRepairTurn, Describe, GetNewStripes, Watch, Renew, Certify, CertifyMany, Lookup, LookupOnStandby,
                GetCertificate, Attest, CheckMarks, FindEdit, GetUnsaved, CopyEdits, protocol::edits::CopyUnsaved, protocol::handed_edits::FindRows, GetStatus, protocol::processes::Register, protocol::processes::GetTargets, OpenDetour, PlanEpoch, PreviewEpoch, Advance, GetLive, Announce, protocol::clocks::ReportClocks;
            coordinator: Idempotent<Retire>, Idempotent<Maintain>, Idempotent<ChangeSetting>, Idempotent<GrantToken>,
                Idempotent<RevokeToken>, OnBehalf<Advance>, protocol::upgrade::GetUpgrade, Idempotent<protocol::upgrade::FinishUpgrade>;
            coordinator: Idempotent<CommitBlob>, Idempotent<DropHolds>, Idempotent<ChangeRetention>, Idempotent<CreateBucket>,
                Idempotent<DeleteBucket>, Idempotent<DeleteObjects>, Idempotent<BeginMultipart>, Idempotent<AddPart>,
                Idempotent<AbortMultipart>, GetReferences, ListBlobs, GetRetention, ListBuckets, GetBucket,
                GetObject, ListObjects, ListMultiparts, GetMultipart, PeekMultipart, protocol::rehashed::KeepSubtrees, CheckDurable, GetStamp, StartPut, GetCompleted;
            coordinator: StartTry, DoubtId;
            coordinator: Idempotent<protocol::rights::EditToken>, Idempotent<protocol::rights::SetGroup>, protocol::rights::NoteUses, protocol::rights::GetUses;
            coordinator: Idempotent<protocol::usage::SetQuota>, protocol::usage::GetUsage, protocol::usage::CheckRoom;
            coordinator: GetSnapshotTask, ReadCatalog, DescribePiece, AddPiece, FinishSnapshot, protocol::keys::ChangeKeys, protocol::keys::GetKeys;
            coordinator: Idempotent<protocol::sign_on::SetIssuer>, Idempotent<protocol::sign_on::SignIn>;
            coordinator: protocol::plain::TakePlainBlobs, protocol::plain::ReplacePlain;
            coordinator: protocol::reads::SaveReads, protocol::reads::HasReads, protocol::reads::FindReads, Idempotent<protocol::links::RevokeLink>;
            coordinator: Idempotent<protocol::mirrored::MirrorAccess>;
            coordinator: Idempotent<RefuseWrite>, Idempotent<ConfirmObject>;
            coordinator: Idempotent<StartFsck>, Idempotent<CancelFsck>, GetFsck, ListFscks, ListFindings, SyncScrubs,
                Idempotent<Undelete>, ListHidden, ListEvents, IsEtagTaken, FindInScope, GetFixity, ListFixity, Vouched<GetObject>;
            coordinator: Idempotent<CreateLockedBucket>, Idempotent<ConfigureBucket>, Idempotent<ChangeVersion>,
                GetVersion, GetBucketSettings, GetCorsRules, ListVersions;
        }
    }};
}
use each_call;
