//! Moving blobs to or from the cluster, and checking their content IDs at this end.

mod batch;
mod case_clashes;
mod cuts;
mod destination;
mod download;
mod folders;
mod get_objects;
mod hash;
mod hash_list;
mod inputs;
mod into_file;
mod meter;
mod mtime;
mod part_plan;
mod partial;
mod parts;
mod put;
mod source;
mod spool;
mod upload;
mod window;

pub use self::{
    batch::{Batch, Job},
    destination::Destination,
    download::Remainder,
    get_objects::{Fetched, get_folder, get_object},
    hash::copy_and_hash,
    into_file::{Download, is_standard_output},
    meter::Meter,
    put::{Put, Receipt},
    upload::{Content, Upload, unless_absent},
    window::SendWindow,
};

/// So that a signal can end the command meanwhile.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("it doesn't panic")
}
