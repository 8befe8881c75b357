//! Every record that this crate stores.

use protocol::{
    Access, CertifiedStripe, ClusterVersion,
    catalog::*,
    edits::Row,
    events::Event,
    fixity::ScrubRecord,
    fleet::{Fleet, FleetDelta},
    fsck::Finding,
    reads::ReadBatch,
    snapshot::PieceBody,
};

use crate::{
    ReplacedCatalog,
    catalog_pages::{CatalogRows, PlaceInCatalog},
    fscks::FsckRow,
    packed::{Order, StripeRow},
    promotion::Server,
    recovery::found::{Flawed, FoundManifest},
    retention::{Forgotten, Keeping},
    snapshots::NextSnapshot,
    usage::{HoldCharge, Place, UploadCharge},
    view_log::ViewLog,
};

#[test]
fn stored_records_are_as_pinned() {
    pins::check! { "stored":
        Fleet, Access, ClusterVersion, ViewLog, FleetDelta, Keeping, Row, Event, StripeRow, Order,
        Bucket, BucketSetting, Object, Version, Attributes, Removal, Multipart, Part,
        FsckRow, Finding, ScrubRecord, CertifiedStripe, Flawed, FoundManifest, Forgotten,
        NextSnapshot, PlaceInCatalog, CatalogRows, PieceBody, ReplacedCatalog, Server,
        Place, HoldCharge, UploadCharge, ReadBatch,
    }
}
