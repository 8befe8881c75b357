//! Moving a blob to or from the cluster, and checking its content ID at this end.

mod download;
mod into_file;
mod partial;
mod parts;
mod put;
mod source;
mod upload;

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    path::Path,
};

use indicatif::ProgressBar;
use protocol::ContentId;

pub use self::{
    download::download,
    into_file::{download_into, is_standard_output},
    put::put,
    upload::upload,
};
use crate::output::{self, printable};

/// Of a file that is being sent, this much goes at a time. It is little enough to show progress on
/// a very slow line.
const CHUNK: u64 = 128 << 10;

fn bar(path: &Path) -> ProgressBar {
    let name = printable(path.file_name().unwrap_or_default().display());
    output::bar(name, "{decimal_bytes_per_sec}, {eta} left")
}

/// Gives the ID and the size of what has passed.
pub fn copy_and_hash(from: impl Read, mut to: impl Write) -> io::Result<(ContentId, u64)> {
    let (mut from, mut hasher) = (BufReader::with_capacity(1 << 20, from), blake3::Hasher::new());
    loop {
        let len = match from.fill_buf() {
            Ok([]) => return Ok((ContentId(hasher.finalize().into()), hasher.count())),
            Ok(bytes) => {
                hasher.update(bytes);
                to.write_all(bytes).map(|()| bytes.len())?
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            Err(error) => return Err(error),
        };
        from.consume(len);
    }
}

/// So that a signal can end the command meanwhile.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("it doesn't panic")
}
