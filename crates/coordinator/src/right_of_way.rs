//! Keeping changes of an object's tags and locks from starving its replacement (rule 9).
//!
//! A put or a delete that says when it was sent passes no later edit, and tags may change more often than it
//! can arrive. So once one has been refused for them, they wait a little for its next try.

use std::time::Duration;

use ledger::{Prefetch, Result, Txn};
use protocol::catalog::Note;

/// A command pauses for 3 s at most between tries. An edit that has waited this long can still begin again.
const LASTS: Duration = Duration::from_secs(4);

fn claim_on(name: Note) -> Note {
    Note(blake3::keyed_hash(&name.0, b"right of way").into())
}

pub fn prefetches(name: Note) -> Vec<Prefetch> {
    [name, claim_on(name)].map(Prefetch::note).into()
}

pub fn claim(txn: &mut Txn, name: Note) {
    txn.note(claim_on(name), &());
}

/// Any edit of the name ends a claim.
pub async fn must_wait(txn: &mut Txn, name: Note, has_waited: Duration) -> Result<bool> {
    let Some(claimed) = txn.noted_at(claim_on(name)).await? else { return Ok(false) };
    let has_ended = txn.now() > claimed + LASTS || txn.noted_at(name).await? >= Some(claimed);
    Ok(!has_ended && has_waited < LASTS)
}
