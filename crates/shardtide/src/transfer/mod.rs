//! Moving a blob to or from the cluster, and checking its content ID at this end.

mod download;
mod folder;
mod into_file;
mod parts;
mod source;
mod upload;

pub use self::{
    download::download,
    folder::Folder,
    into_file::{download_into, is_standard_output},
    source::{Source, Stamp},
    upload::upload,
};

/// Of a file that is being sent, this much goes at a time. It is little enough to show progress on
/// a very slow line.
const CHUNK: u64 = 128 << 10;
