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
        use protocol::{to_coordinator::*, to_node::*};
        type Surveys = protocol::Many<Survey>;
        type ManySymbols = protocol::Many<Symbols>;
        $apply! {
            node: Put Fetch Handoff Salvage Surveys ManySymbols Scrub Audit Identify;
            coordinator: Join Heartbeat GetRoster Describe Watch Renew Certify Record Lookup
                GetCertificate GetStatus PlanEpoch Advance Retire SetRepairRate GrantToken
                RevokeToken GetLive BlobsOf Maintain;
        }
    }};
}
use each_call;
