//! Every record that this crate stores.

use protocol::edits::RowPage;

use crate::{
    checkpoint::Checkpoint,
    identity, index_file,
    key::Entry,
    marks::LatestMarks,
    record::Header,
    slice_file::{Piece, SliceFile},
};

#[test]
fn stored_records_are_as_pinned() {
    pins::check! { "stored":
        identity::Saved, Checkpoint, Header, SliceFile, Vec<Piece>, Vec<Entry>, index_file::Frame,
        (LatestMarks, Vec<RowPage>), protocol::keys::Keyring,
    }
}
