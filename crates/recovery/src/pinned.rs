//! Every record that this crate stores.

use crate::progress::Progress;

#[test]
fn stored_records_are_as_pinned() {
    pins::check! { "stored":
        Progress,
    }
}
