//! The catalog's calls. Each takes a transaction, so that no answer is stale (rule 5).

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use ledger::{Error, Txn};
use protocol::{Refusal, Tick, catalog::*};
use wire::Routes;

use crate::{Coordinator, edits::Decide};

type Reply<T> = Result<Answer<T>, Refusal>;

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    routes
        .call(Coordinator::edit::<Keep>)
        .call(Coordinator::edit::<DropHolds>)
        .call(Coordinator::edit::<ChangeRetention>)
        .call(Coordinator::edit::<CreateBucket>)
        .call(Coordinator::edit::<DeleteBucket>)
        .call(Coordinator::edit::<DeleteObjects>)
        .call(Coordinator::edit::<BeginMultipart>)
        .call(Coordinator::edit::<AddPart>)
        .call(Coordinator::edit::<AbortMultipart>)
        .call(|me, GetStanding(id)| me.consult(move |txn| txn.standing(id).boxed()))
        .call(|me, GetRetention| me.consult(|txn| txn.retention().boxed()))
        .call(|me, ListBuckets| me.consult(|txn| txn.buckets().boxed()))
        .call(|me, GetBucket(name)| me.consult(|txn| bucket(txn, name).boxed()))
        .call(|me, GetObject(name)| me.consult(|txn| object(txn, name).boxed()))
        .call(|me, get: GetMultipart| me.consult(|txn| multipart(txn, get).boxed()))
        .call(Coordinator::list_blobs)
        .call(Coordinator::list_objects)
        .call(Coordinator::list_multiparts)
}

impl Coordinator {
    async fn consult<T: Send + 'static>(
        self: Arc<Self>,
        decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, ledger::Result<T>> + Send + 'static,
    ) -> Reply<T> {
        self.require_witnesses()?;
        Ok(answer(self.ledger.transact(decide).await)?)
    }

    async fn edit<E: Decide>(self: Arc<Self>, edit: Once<E>) -> Reply<E::Outcome> {
        self.consult(|txn| once(txn, edit).boxed()).await
    }

    async fn list_blobs(self: Arc<Self>, list: ListBlobs) -> Reply<Vec<Listed>> {
        self.require_witnesses()?;
        let now = self.current(|mirror| mirror.tick()).await?;
        Ok(Ok(self.ledger.reader().blobs(now, list).await?))
    }

    async fn list_objects(self: Arc<Self>, list: ListObjects) -> Reply<Page<Object>> {
        Ok(match self.tick_with_bucket(&list.0).await? {
            Ok(now) => Ok(self.ledger.reader().objects(now, list).await?),
            Err(denial) => Err(denial),
        })
    }

    async fn list_multiparts(self: Arc<Self>, list: ListMultiparts) -> Reply<Page<Multipart>> {
        Ok(match self.tick_with_bucket(&list.0).await? {
            Ok(now) => Ok(self.ledger.reader().multiparts(now, list).await?),
            Err(denial) => Err(denial),
        })
    }

    async fn tick_with_bucket(self: &Arc<Self>, walk: &Walk) -> Reply<Tick> {
        let name = walk.bucket.clone();
        let found = self.clone().consult(|txn| bucket(txn, name).boxed()).await?;
        Ok(found.map(|()| self.ledger.mirror().tick()))
    }
}

/// Tells a denial, which is an answer, from a failure to get one.
fn answer<T>(outcome: ledger::Result<T>) -> ledger::Result<Answer<T>> {
    match outcome {
        Err(Error::Denied(denial)) => Ok(Err(denial)),
        other => other.map(Ok),
    }
}

async fn once<E: Decide>(
    txn: &mut Txn,
    Once(receipt, edit): Once<E>,
) -> ledger::Result<E::Outcome> {
    if let Some(first) = txn.answer_to::<Answer<E::Outcome>>(receipt).await? {
        return Ok(first?);
    }
    // A denial is noted too, or a copy of the call that was held up might yet succeed.
    let answer = answer(edit.decide(txn).await)?;
    txn.note_answer(receipt, &answer).await?;
    Ok(answer?)
}

async fn bucket(txn: &mut Txn, name: String) -> ledger::Result<()> {
    txn.require_bucket(&name).await
}

async fn object(txn: &mut Txn, name: Name) -> ledger::Result<(Object, Attributes)> {
    if let Some(found) = txn.object(&name).await? {
        return Ok(found);
    }
    txn.require_bucket(&name.bucket).await?;
    Err(Denial::NoSuchKey.into())
}

async fn multipart(txn: &mut Txn, get: GetMultipart) -> ledger::Result<(Multipart, Vec<Part>)> {
    Ok((txn.multipart(get.id).await?, txn.parts(get.id, get.after, get.limit.min(PAGE)).await?))
}
