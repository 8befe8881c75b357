//! The catalog's calls. Each takes a transaction, so that no answer is stale (rule 5).

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use ledger::{Fact, Txn};
use protocol::{Refusal, Tick, catalog::*};
use wire::Routes;

use crate::{
    Coordinator,
    edits::{Decide, carry_out, facts_of},
    once::answer,
};

pub type Reply<T> = Result<Answer<T>, Refusal>;

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    routes
        .call(Coordinator::keep)
        .call(Coordinator::edit::<DropHolds>)
        .call(Coordinator::edit::<CreateBucket>)
        .call(Coordinator::edit::<DeleteBucket>)
        .call(Coordinator::edit::<DeleteObjects>)
        .call(Coordinator::edit::<BeginMultipart>)
        .call(Coordinator::edit::<AddPart>)
        .call(Coordinator::edit::<AbortMultipart>)
        .call(|me, GetStanding(id)| {
            me.consult(vec![Fact::blob(id), Fact::retention()], move |txn| txn.standing(id).boxed())
        })
        .call(|me, GetRetention| me.consult(vec![], |txn| txn.retention().boxed()))
        .call(|me, ListBuckets| me.consult(vec![], |txn| txn.buckets().boxed()))
        .call(|me, GetBucket(name)| me.bucket(name))
        .call(|me, GetObject(name)| {
            me.consult(vec![Fact::object(&name), Fact::bucket(&name.bucket)], |txn| {
                object(txn, name).boxed()
            })
        })
        .call(|me, get: GetMultipart| {
            me.consult(vec![Fact::multipart(get.id)], |txn| multipart(txn, get).boxed())
        })
        .call(Coordinator::list_blobs)
        .call(Coordinator::list_objects)
        .call(Coordinator::list_multiparts)
}

impl Coordinator {
    async fn consult<T: Send + 'static>(
        self: Arc<Self>,
        facts: Vec<Fact>,
        decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, ledger::Result<T>> + Send + 'static,
    ) -> Reply<T> {
        Ok(answer(self.prove(facts, decide).await)?)
    }

    pub(crate) async fn edit<E: Decide>(self: Arc<Self>, call: Once<E>) -> Reply<E::Outcome> {
        self.consult(facts_of(&call), |txn| carry_out(txn, call).boxed()).await
    }

    /// An edit like the others, but for the certificate, which is too big to keep with a receipt.
    async fn keep(self: Arc<Self>, mut call: Once<Keep>) -> Reply<Kept> {
        let Keep { id, source, keeper } = &mut call.1;
        source.iter_mut().for_each(|source| self.discard_forgeries(&mut source.last));
        let signed = (source.is_some() && matches!(keeper, Keeper::Hold(_))).then_some(*id);
        let decided = self.clone().consult(facts_of(&call), move |txn| {
            Box::pin(async move {
                let kept = carry_out(txn, call).await?;
                Ok((kept, if let Some(id) = signed { txn.blob(id).await? } else { None }))
            })
        });
        Ok(match decided.await? {
            Ok((kept, Some(blob))) => Ok(Kept { certificate: Some(self.sign(blob)?), ..kept }),
            other => other.map(|(kept, _)| kept),
        })
    }

    async fn bucket(self: Arc<Self>, name: String) -> Reply<()> {
        let facts = vec![Fact::bucket(&name)];
        self.consult(facts, |txn| async move { txn.require_bucket(&name).await }.boxed()).await
    }

    async fn list_blobs(self: Arc<Self>, list: ListBlobs) -> Reply<Vec<Listed>> {
        let now = self.prove(vec![], |txn| async move { Ok(txn.tick()) }.boxed()).await?;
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
        let found = self.clone().bucket(walk.bucket.clone()).await?;
        Ok(found.map(|()| self.ledger.mirror().tick()))
    }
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
