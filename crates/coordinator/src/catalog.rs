//! The catalog's RPCs. Each takes a transaction, so that no answer is stale (rule 5), but for a read by
//! name that brings the nodes' marks.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use ledger::{ByName, Prefetch, Txn};
use protocol::{
    Call, CommitNumber, RpcError, catalog::*, rehashed::KeepSubtrees, to_coordinator::Vouched,
};
use tokio::sync::Semaphore;
use wire::Routes;

use crate::{
    Coordinator,
    edits::{Decide, carry_out, prefetches_of},
    idempotency::answer,
};

pub type Reply<T> = Result<Answer<T>, RpcError>;

/// Batch deletions take turns to join the ledger's queue.
pub struct Batches {
    places: Semaphore,
    turns: Semaphore,
}

impl Batches {
    const AT_ONCE: usize = 4;
    /// Each of them takes one of the 1,024 calls of its gateway's connection.
    const MOST_WAITING: usize = 512;

    pub fn new() -> Batches {
        Batches { places: Semaphore::new(Self::MOST_WAITING), turns: Semaphore::new(Self::AT_ONCE) }
    }

    async fn turn(&self) -> Result<impl Sized, RpcError> {
        let busy = |_| RpcError::unavailable("too many deletions are waiting");
        Ok((self.places.try_acquire().map_err(busy)?, self.turns.acquire().await))
    }
}

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    let routes = routes.call(Coordinator::start_put).call(Coordinator::cors_rules);
    let routes = routes.call(Coordinator::start_try).call(Coordinator::doubt_id);
    let routes = Vouchable(routes.call(Coordinator::stamp).call(Coordinator::completed))
        .call(Coordinator::commit_blob)
        .call(Coordinator::edit::<DropHolds>)
        .call(Coordinator::edit::<CreateBucket>)
        .call(Coordinator::delete_bucket)
        .call(Coordinator::edit::<CreateLockedBucket>)
        .call(Coordinator::edit::<ConfigureBucket>)
        .call(Coordinator::edit::<ChangeVersion>)
        .call(Coordinator::delete_objects)
        .call(Coordinator::undelete)
        .call(Coordinator::refuse_write)
        .call(Coordinator::edit::<ConfirmObject>)
        .call(Coordinator::edit::<BeginMultipart>)
        .call(Coordinator::add_part)
        .call(Coordinator::refusal)
        .call(Coordinator::edit::<AbortMultipart>)
        .call(|me, GetReferences(id)| {
            me.consult(
                [&Prefetch::size_of(id)[..], &[Prefetch::retention()]].concat(),
                move |txn| txn.references(id).boxed(),
            )
        })
        .call(|me, ListBuckets| me.consult(vec![], |txn| txn.buckets().boxed()))
        .by_name(|me, GetBucket(name)| me.bucket(name))
        .by_name(|me, GetObject(name)| {
            me.consult(vec![Prefetch::object(&name), Prefetch::bucket(&name.bucket)], |txn| {
                object(txn, name).boxed()
            })
        })
        .by_name(|me, GetVersion(name, version)| {
            me.consult(Prefetch::to_find(&name, version), move |txn| {
                async move { txn.find_version(&name, version).await }.boxed()
            })
        })
        .call(|me, GetBucketSettings(bucket)| {
            me.consult(Prefetch::bucket_settings(&bucket), |txn| {
                async move { txn.bucket_settings(&bucket).await }.boxed()
            })
        })
        .call(Coordinator::list_versions)
        .call(Coordinator::get_multipart)
        .call(Coordinator::peek_multipart)
        .call(Coordinator::list_blobs)
        .call(Coordinator::find_in_scope)
        .call(Coordinator::list_objects)
        .call(Coordinator::list_hidden)
        .call(Coordinator::list_events)
        .call(Coordinator::is_etag_taken)
        .call(Coordinator::list_multiparts)
        .call(Coordinator::fixity)
        .call(Coordinator::list_fixity);
    routes
        .0
        .call(Coordinator::keep_subtrees)
        .call(|me, GetRetention| me.consult(vec![], |txn| txn.retention().boxed()))
}

/// Routes for calls that are served both as they are and as a [`Vouched`].
struct Vouchable(Routes<Coordinator>);

impl Vouchable {
    fn call<C: Call, F>(self, handler: fn(Arc<Coordinator>, C) -> F) -> Vouchable
    where
        F: Future<Output = Result<C::Reply, RpcError>> + Send + 'static,
    {
        Vouchable(self.0.call(handler).call(move |me, call| answer_vouched(me, call, handler)))
    }

    /// Only one that says what it shows does without the lock. Its gateway asks again if that is unsaved.
    fn by_name<Q, F>(self, handler: fn(Arc<Coordinator>, Q) -> F) -> Vouchable
    where
        Q: ByName<Found: Send> + Call<Reply = Answer<<Q as ByName>::Found>>,
        F: Future<Output = Reply<Q::Found>> + Send + 'static,
    {
        let vouched = move |me: Arc<Coordinator>, it: Vouched<Q>| async move {
            if let Some(shown) = &it.shows
                && let Some(reply) = me.read_without_lock(&it.node_marks, &it.call, shown).await?
            {
                return Ok(reply);
            }
            answer_vouched(me, it, handler).await
        };
        Vouchable(self.0.call(handler).call(vouched))
    }
}

async fn answer_vouched<C: Call, F: Future<Output = Result<C::Reply, RpcError>>>(
    me: Arc<Coordinator>,
    Vouched { node_marks, call, shows }: Vouched<C>,
    handler: fn(Arc<Coordinator>, C) -> F,
) -> Result<Option<C::Reply>, RpcError> {
    let answer = me.vouched(node_marks, handler(me.clone(), call)).await?;
    let Some(shown) = shows else { return Ok(answer) };
    let since = me.ledger.cache().commit_number();
    let is_unsaved = me.ledger.reader().has_unsaved(since, &shown).await?;
    Ok(answer.filter(|_| !is_unsaved))
}

impl Coordinator {
    pub(crate) async fn consult<T: Send + 'static>(
        self: Arc<Self>,
        prefetches: Vec<Prefetch>,
        decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, ledger::Result<T>> + Send + 'static,
    ) -> Reply<T> {
        Ok(answer(self.prove(prefetches, decide).await)?)
    }

    pub(crate) async fn edit<E: Decide>(self: Arc<Self>, call: Idempotent<E>) -> Reply<E::Outcome> {
        self.consult(prefetches_of(&call), |txn| carry_out(txn, call).boxed()).await
    }

    /// An edit like the others, but for the certificate, which is too big to store with an
    /// idempotency key.
    async fn commit_blob(
        self: Arc<Self>,
        mut call: Idempotent<CommitBlob>,
    ) -> Reply<CommittedBlob> {
        if let CommitBlob { source: None, reference: Reference::Hold(holder), .. } = &call.1 {
            self.hold_unless_checked(&call, holder).await?;
        }
        let CommitBlob { id, source, reference } = &mut call.1;
        if let Some(source) = source {
            self.discard_forgeries(&mut source.last).await?;
            self.discard_forgeries_among(&mut source.uncertified).await?;
        }
        let _freed_outside_the_lock = source.as_ref().map(|it| it.uncertified.clone());
        let signed = (source.is_some() && matches!(reference, Reference::Hold(_))).then_some(*id);
        let is_only_a_hold = source.is_none() && matches!(reference, Reference::Hold(_));
        let this = self.clone();
        let quotas = self.quota_prefetches(call.requester().token, call.1.write().map(|it| it.0));
        let prefetches =
            prefetches_of(&call).into_iter().chain(quotas).chain(Prefetch::tail()).collect();
        let decided = self.clone().consult(prefetches, move |txn| {
            Box::pin(async move {
                if let Err(refusal) = this.check_durable(txn.unsafe_setting()) {
                    // It may be all that keeps its blob until the ledger is mended.
                    if is_only_a_hold {
                        carry_out(txn, call).await?;
                    }
                    return Err(refusal.into());
                }
                let kept = carry_out(txn, call).await?;
                txn.keep_tail();
                Ok((kept, if let Some(id) = signed { txn.blob(id).await? } else { None }))
            })
        });
        Ok(match decided.await? {
            Ok((kept, blob)) => Ok(CommittedBlob {
                certificate: blob.map(|blob| self.sign(blob)).transpose()?,
                unsaved: self.cached_unsaved(kept.moment),
                ..kept
            }),
            Err(refusal) => Err(refusal),
        })
    }

    async fn add_part(self: Arc<Self>, mut call: Idempotent<AddPart>) -> Reply<()> {
        self.discard_forgeries_among(&mut call.1.uncertified).await?;
        let _freed_outside_the_lock = call.1.uncertified.clone();
        // Only its upload says which bucket it is for.
        let quotas = self.quota_prefetches(call.requester().token, None);
        let added = self.clone().consult([prefetches_of(&call), quotas].concat(), move |txn| {
            Box::pin(async move {
                self.check_durable(txn.unsafe_setting())?;
                carry_out(txn, call).await
            })
        });
        added.await
    }

    /// A hold denies and destroys nothing, and may be all that keeps its blob once the nodes are
    /// back. So it is made even on a ledger that nobody has vouched for. Only its answer waits.
    async fn hold_unless_checked(
        &self,
        call: &Idempotent<CommitBlob>,
        holder: &str,
    ) -> Result<(), RpcError> {
        let instance = self.ledger.cache().instance();
        if !self.reconciler.lock().rollback_check.covers(instance) {
            let (id, holder, call) = (call.1.id, holder.to_owned(), call.clone());
            let held = self.ledger.transact(prefetches_of(&call), move |txn| {
                Box::pin(async move {
                    let was_held = txn.has_hold(id, &holder).await?;
                    carry_out(txn, call).await.map(|_| txn.record_as_unchecked(id, was_held))
                })
            });
            answer(held.await)?.ok();
        }
        Ok(())
    }

    async fn delete_bucket(self: Arc<Self>, call: Idempotent<DeleteBucket>) -> Reply<()> {
        // The first search of a bucket that has been emptied visits every name that it had, and marks
        // them as dead. So that one is made without the lock.
        self.ledger.reader().seek_first_object(&call.1.0).await?;
        let name = call.1.0.clone();
        let answer = self.clone().edit(call).await?;
        let mut has_more = answer.is_ok();
        while has_more {
            let name = name.clone();
            let abandon = self.prove(vec![Prefetch::bucket(&name)], |txn| {
                async move { txn.abandon_multiparts_in(&name).await }.boxed()
            });
            has_more = abandon.await?;
        }
        Ok(answer)
    }

    /// One of these is as much work as a hundred other edits, so uploads wait behind only a few.
    async fn delete_objects(
        self: Arc<Self>,
        call: Idempotent<DeleteObjects>,
    ) -> Reply<Vec<Answer<Deletion>>> {
        let _turn = if call.1.keys.len() > 1 { Some(self.batches.turn().await?) } else { None };
        self.clone().edit(call).await
    }

    async fn undelete(self: Arc<Self>, call: Idempotent<Undelete>) -> Reply<Vec<Answer<()>>> {
        let _turn = self.batches.turn().await?;
        self.clone().edit(call).await
    }

    async fn completed(self: Arc<Self>, call: GetCompleted) -> Result<Option<Object>, RpcError> {
        let GetCompleted { id, name } = call;
        let prefetches =
            vec![Prefetch::object(&name), Prefetch::note(Note::of_completed(id, &name))];
        let found = self
            .prove(prefetches, move |txn| async move { txn.completed(id, &name).await }.boxed());
        Ok(found.await?)
    }

    async fn bucket(self: Arc<Self>, name: String) -> Reply<()> {
        let prefetches = vec![Prefetch::bucket(&name)];
        self.consult(prefetches, |txn| async move { txn.require_bucket(&name).await }.boxed()).await
    }

    async fn cors_rules(self: Arc<Self>, call: GetCorsRules) -> Result<Vec<CorsRule>, RpcError> {
        Ok(self.ledger.reader().cors_rules(call.bucket).await?)
    }

    async fn start_put(self: Arc<Self>, call: StartPut) -> Result<(Stamp, bool), RpcError> {
        let has_bucket = self.clone().bucket(call.bucket).await?.is_ok();
        Ok((self.stamp(GetStamp { is_exact: false }).await?, has_bucket))
    }

    async fn newest_commit_number(&self) -> ledger::Result<CommitNumber> {
        self.prove(vec![], |txn| async move { Ok(txn.commit_number()) }.boxed()).await
    }

    async fn get_multipart(self: Arc<Self>, get: GetMultipart) -> Reply<(Multipart, Vec<Part>)> {
        let now = self.newest_commit_number().await?;
        Ok(self.ledger.reader().multipart(Some(now), get).await?.ok_or(CatalogError::NoSuchUpload))
    }

    /// It comes before every part, so it takes no transaction unless the upload is not found, or has
    /// been idle and might expire while the part is arriving.
    async fn peek_multipart(self: Arc<Self>, peek: PeekMultipart) -> Reply<(Multipart, Vec<Part>)> {
        let (id, now) = (peek.id, self.with_cache(|cache| cache.now())?);
        if peek.may_resume {
            let note = self.ledger.decide(move |txn| {
                txn.note_resumption(id);
                Ok(())
            });
            note.await?;
        } else if self.ledger.reader().is_idle(id, now).await? {
            self.ledger
                .decide(move |txn| {
                    txn.touch_multipart(id);
                    Ok(())
                })
                .await?;
        }
        let get = || GetMultipart { id: peek.id, after: 0, limit: 1 };
        match self.ledger.reader().multipart(None, get()).await? {
            Some(found) => Ok(Ok(found)),
            None => self.get_multipart(get()).await,
        }
    }

    async fn keep_subtrees(self: Arc<Self>, call: KeepSubtrees) -> Result<(), RpcError> {
        let KeepSubtrees { multipart, parts } = call;
        if parts.len() > KeepSubtrees::MOST_PARTS {
            return Err(RpcError::invalid("those are too many parts"));
        }
        let prefetches = parts.iter().map(|it| Prefetch::part(multipart, it.number)).collect();
        let kept = self.ledger.transact(prefetches, move |txn| {
            Box::pin(async move {
                for part in parts {
                    txn.keep_subtrees(multipart, part).await?;
                }
                Ok(())
            })
        });
        Ok(kept.await?)
    }

    async fn find_in_scope(self: Arc<Self>, find: FindInScope) -> Reply<()> {
        let now = self.newest_commit_number().await?;
        let is_found = self.ledger.reader().is_in_scope(now, find).await?;
        Ok(is_found.then_some(()).ok_or(CatalogError::NoSuchBlob))
    }

    async fn list_blobs(self: Arc<Self>, list: ListBlobs) -> Reply<Vec<Listed>> {
        let now = self.newest_commit_number().await?;
        Ok(Ok(self.ledger.reader().blobs(now, list).await?))
    }

    pub(crate) async fn list_objects(self: Arc<Self>, list: ListObjects) -> Reply<Page<Object>> {
        Ok(match self.commit_number_with_bucket(&list.0).await? {
            Ok(now) => Ok(self.ledger.reader().objects(now, list).await?),
            Err(catalog_error) => Err(catalog_error),
        })
    }

    async fn list_versions(self: Arc<Self>, list: ListVersions) -> Reply<Page<ListedVersion>> {
        Ok(match self.commit_number_with_bucket(&list.0).await? {
            Ok(now) => Ok(self.ledger.reader().versions(now, list).await?),
            Err(catalog_error) => Err(catalog_error),
        })
    }

    async fn list_hidden(self: Arc<Self>, list: ListHidden) -> Reply<HiddenPage> {
        let newest =
            self.prove(vec![], |txn| async move { Ok((txn.commit_number(), txn.now())) }.boxed());
        let (since, now) = newest.await?;
        Ok(self.ledger.reader().hidden(since, now, list).await?.ok_or(CatalogError::NoSuchBucket))
    }

    async fn is_etag_taken(self: Arc<Self>, claim: IsEtagTaken) -> Result<bool, RpcError> {
        let IsEtagTaken { name, etag, blob } = claim;
        let last = self.prove(vec![Prefetch::object(&name)], |txn| {
            async move { txn.last_object(&name).await }.boxed()
        });
        Ok(last.await?.is_some_and(|it| it.etag.eq_ignore_ascii_case(&etag) && it.blob != blob))
    }

    async fn list_multiparts(self: Arc<Self>, list: ListMultiparts) -> Reply<Page<Multipart>> {
        Ok(match self.commit_number_with_bucket(&list.0).await? {
            Ok(now) => Ok(self.ledger.reader().multiparts(now, list).await?),
            Err(catalog_error) => Err(catalog_error),
        })
    }

    async fn commit_number_with_bucket(self: &Arc<Self>, walk: &Walk) -> Reply<CommitNumber> {
        let found = self.clone().bucket(walk.bucket.clone()).await?;
        Ok(found.map(|()| self.ledger.cache().commit_number()))
    }
}

async fn object(txn: &mut Txn, name: Name) -> ledger::Result<(Object, Attributes)> {
    if let Some(found) = txn.object(&name).await? {
        return Ok(found);
    }
    txn.require_bucket(&name.bucket).await?;
    Err(CatalogError::NoSuchKey.into())
}
