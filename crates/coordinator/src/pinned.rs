//! Every record that this crate stores.

use crate::{
    edit_notes::{Edited, Written},
    first_tries::Started,
    liveness::Liveness,
    old_signatures::SignedRequest,
    pass_lease::PassLease,
    processes::table::ProcessTable,
    told::Told,
    tries::{Alike, Tries},
};

#[test]
fn stored_records_are_as_pinned() {
    pins::check! { "stored":
        // An edit's outcome is stored too, and is pinned as the reply to its call.
        Liveness, PassLease, ProcessTable, Told, Edited, Alike, Tries<()>, Written<()>,
        Started, SignedRequest,
    }
}
