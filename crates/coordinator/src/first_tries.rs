//! When an SDK's call began. Its first try may never reach its commit, and its retry is no newer a write
//! for that (rule 9).

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{Prefetch, Result, Txn};
use protocol::{RpcError, catalog::*};
use serde::{Deserialize, Serialize};

use crate::{Coordinator, tries::Try};

/// Bytes a second. A call's note is kept for as much longer as its body may take.
const SLOWEST_LINE: u64 = 50_000;

/// See [`Note::of_first_try`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Started {
    by: Try,
    at: FirstTry,
}

#[derive(Debug, PartialEq)]
enum Relation {
    /// This one begins a call, as far as anybody knows.
    NewCall,
    Retry,
    /// It was sent no later than the noted one, which stays.
    Earlier,
}

/// A forked process draws the same IDs, so a first try is never taken for a retry.
fn relation(this: Try, noted: Try) -> Relation {
    match this.number {
        _ if this.signed < noted.signed => Relation::Earlier,
        1 if this.signed == noted.signed => Relation::Earlier,
        1 => Relation::NewCall,
        _ => Relation::Retry,
    }
}

impl Coordinator {
    pub(crate) async fn start_try(self: Arc<Self>, call: StartTry) -> Result<StartedTry, RpcError> {
        let notes =
            [Note::of_first_try(&call), Note::of_written_by(call.attempt, call.token, &call.name)];
        let mut prefetches = Vec::from(notes.map(Prefetch::note));
        prefetches.push(Prefetch::bucket(&call.name.bucket));
        let (has_bucket, first) =
            self.prove(prefetches, move |txn| start(txn, call, notes).boxed()).await?;
        Ok(StartedTry { stamp: self.stamp(GetStamp { is_exact: false }).await?, has_bucket, first })
    }

    pub(crate) async fn doubt_id(self: Arc<Self>, call: DoubtId) -> Result<(), RpcError> {
        let note = Note::of_reused_id(call.attempt, call.token);
        let doubt = self.prove(vec![], move |txn| {
            txn.note(note, &());
            async { Ok(()) }.boxed()
        });
        Ok(doubt.await?)
    }
}

async fn start(
    txn: &mut Txn,
    StartTry { name, size, attempt: Attempt { number, request, .. }, signed, .. }: StartTry,
    [note, written]: [Note; 2],
) -> Result<(bool, Option<FirstTry>)> {
    let (this, written) = (Try { number, signed, request }, txn.noted_at(written).await?);
    let unfinished = txn.noted::<Started>(note).await?.filter(|it| written < Some(it.at.came_by));
    let relation = unfinished.map_or(Relation::NewCall, |it| relation(this, it.by));
    let first = unfinished.filter(|_| relation == Relation::Retry);
    if relation != Relation::Earlier {
        let at = FirstTry { began_in: txn.commit_number().next(), came_by: txn.now() };
        let longer =
            Duration::from_secs(size.unwrap_or(0).min(Multipart::MOST_PART_BYTES) / SLOWEST_LINE);
        txn.note_for(longer, note, &first.unwrap_or(Started { by: this, at }));
    }
    Ok((txn.has_bucket(&name.bucket).await?, first.map(|it| it.at)))
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::{Relation::*, *};

    #[test]
    fn only_a_later_try_takes_over_its_calls_beginning() {
        let of = |(number, date)| Try {
            number,
            signed: Some(UNIX_EPOCH + Duration::from_secs(date)),
            request: 0,
        };
        for (noted, this, expected) in [
            ((1, 5), (2, 5), Retry),
            ((1, 5), (3, 9), Retry),
            ((0, 5), (0, 9), Retry),
            ((1, 5), (1, 9), NewCall),
            ((1, 5), (1, 5), Earlier),
            ((2, 5), (1, 1), Earlier),
            ((1, 5), (2, 1), Earlier),
        ] {
            assert_eq!(relation(of(this), of(noted)), expected, "{this:?} after {noted:?}");
        }
    }
}
