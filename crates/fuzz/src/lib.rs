//! Hostile input for every parser and every call. The tests here mutate sound input at random,
//! and `guided/` has the same two targets, [`parse`] and [`Rig::offer`], under libFuzzer.
//!
//! Frames, the store's files and the `Range` header have property tests in their own crates.

mod parsers;
mod rig;
mod seeds;

pub use parsers::parse;
pub use rig::Rig;

/// Applies a macro to every call, with the [`Rig`]'s field for whoever serves it.
macro_rules! each_call {
    ($apply:ident) => {{
        use protocol::{
            Many, Witness, catalog::*, processes::Announce, to_coordinator::*, to_node::*,
        };
        $apply! {
            node: Put, Fetch, Across, Handoff, Salvage, Many<Survey>, Many<Symbols>, Scrub, Audit,
                Witness, Probe, HasJoined, TakeInventory, Identify;
            coordinator: Join, Heartbeat, GetRoster, Describe, Watch, Renew, Certify, Lookup,
                GetCertificate, Attest, GetStatus, PlanEpoch, Advance, GetLive, BlobsOf, Announce;
            coordinator: Once<Retire>, Once<Maintain>, Once<SetRepairRate>, Once<GrantToken>,
                Once<RevokeToken>, OnBehalf<Advance>, OnBehalf<Once<Retire>>;
            coordinator: Once<Keep>, Once<DropHolds>, Once<ChangeRetention>, Once<CreateBucket>,
                Once<DeleteBucket>, Once<DeleteObjects>, Once<BeginMultipart>, Once<AddPart>,
                Once<AbortMultipart>, GetStanding, ListBlobs, GetRetention, ListBuckets, GetBucket,
                GetObject, ListObjects, ListMultiparts, GetMultipart;
        }
    }};
}
use each_call;
