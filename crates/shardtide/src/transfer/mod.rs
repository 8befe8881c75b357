//! Moving a blob to or from the cluster, and checking its content ID at this end.

mod download;
mod into_file;
mod parts;
mod upload;

pub use self::{download::download, into_file::download_into, upload::upload};

/// Of a file that is being sent, this much goes at a time.
const CHUNK: u64 = 1 << 20;
