//! Deleting what is no longer needed: blobs past their grace, and abandoned uploads.

use ledger::{Prefetch, Txn};

/// A reconcile pass stops deleting once it has dropped this many stripes, since uploads wait for
/// its lock.
const STRIPES_A_PASS: usize = 4096;

/// A blob's or an upload's own round trips cost about as much as this many stripes. So five passes a
/// second delete 160 small blobs or 85 of the archive's, which takes in 7.
const OVERHEAD: usize = 128;

/// What [`collect`] reads when nothing is due.
pub fn prefetches() -> Vec<Prefetch> {
    vec![Prefetch::retention(), Prefetch::longest_in_grace(), Prefetch::longest_silent_multipart()]
}

pub async fn collect(txn: &mut Txn) -> ledger::Result<()> {
    let retention = txn.retention().await?;
    let mut work = 0;
    while work < STRIPES_A_PASS {
        let blob = txn.delete_a_blob(retention.grace()).await?;
        let upload = txn.expire_a_multipart(retention.abandon_after()).await?;
        if blob.is_none() && upload.is_none() {
            break;
        }
        work += blob.into_iter().chain(upload).map(|stripes| OVERHEAD + stripes).sum::<usize>();
    }
    txn.forget_old_answers();
    Ok(())
}
