//! Every record that this crate stores.

use crate::gc::saved::Saved;

#[test]
fn stored_records_are_as_pinned() {
    pins::check! { "stored":
        Saved, protocol::Manifest,
    }
}
