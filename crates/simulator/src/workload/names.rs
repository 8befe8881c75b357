//! Objects, which editors put, delete, read, list and bring back, several at a time under one name.
//!
//! The judge looks for an order that explains the answers. That a version outlasts its deletion by the
//! grace period is checked here.

use std::{
    cell::Cell,
    collections::BTreeMap,
    rc::Rc,
    sync::{Arc, Mutex},
};

use client::{Client, Error, Result};
use futures::future::join_all;
use protocol::{ContentId, catalog::*};
use rand::{random, random_range};
use testkit::history::{self, Answer, Body, Condition, Effort, Outcome, Request};

use super::{
    calls::{self, Content, Reply},
    retries,
};
use crate::{
    cluster::{Cluster, eventually},
    report::fail,
    world::now,
};

pub const BUCKET: &str = "reels";

/// The judge's search grows quickly with the requests for one name that had no clear answer.
const EDITS_OF_A_NAME: usize = 6;

/// All that has been sent under any name. Each request that is under way has a clone.
type Contents = Arc<Mutex<BTreeMap<ContentId, Arc<Content>>>>;

pub struct Names {
    cluster: Rc<Cluster>,
    contents: Contents,
    edits: Cell<usize>,
}

impl Names {
    pub async fn begin(cluster: &Rc<Cluster>) -> Names {
        let create = async |client: Arc<Client>| match client
            .edit(CreateBucket(Bucket { name: BUCKET.into(), created: host::now() }))
            .await
        {
            Err(Error::Denied(CatalogError::BucketExists)) => Ok(()),
            made => made.map(drop),
        };
        eventually("a new cluster takes a bucket", 60.0, async || cluster.ask(create).await).await;
        Names { cluster: cluster.clone(), contents: Contents::default(), edits: Cell::new(0) }
    }

    pub async fn edit(&self) {
        let name = (self.edits.replace(self.edits.get() + 1) / EDITS_OF_A_NAME).to_string();
        let seen = match random_range(0..6) {
            0 | 1 => return drop(self.put(&name, Condition::Anything).await),
            2 => return drop(self.perform(Request::DeleteName { name }, Effort::Retried).await),
            3 => return self.delete_and_undelete(name).await,
            4 => self.perform(Request::ListName { name: name.clone() }, Effort::Retried).await,
            _ => self.perform(Request::ReadName { name: name.clone() }, Effort::Retried).await,
        };
        let condition = match seen.body {
            Body::Bytes { blob, .. } => Condition::Blob(blob),
            Body::Listed(blobs) => {
                blobs.first().cloned().map_or(Condition::Nothing, Condition::Blob)
            }
            _ => Condition::Nothing,
        };
        self.put(&name, condition).await;
    }

    /// Has the judge check every name, and then deletes them all.
    pub async fn finish(&self) {
        eventually("once faults stop, edits of names end", 60.0, async || {
            let others = Arc::strong_count(&self.contents) - 1;
            (others == 0).then_some(()).ok_or(format!("gateways are still at {others}"))
        })
        .await;
        let names = (0..self.edits.get().div_ceil(EDITS_OF_A_NAME)).map(|it| it.to_string());
        join_all(names.map(async |name| {
            if self.cluster.data_lost_at.get().is_none() {
                self.perform(Request::ReadName { name: name.clone() }, Effort::Audit).await;
            }
            self.perform(Request::DeleteName { name }, Effort::Retried).await;
        }))
        .await;
        // A rebuild puts a hold of its own on all that it finds.
        let ids = Vec::from_iter(self.contents.lock().unwrap().keys().copied());
        for id in ids.into_iter().filter(|_| self.cluster.ledger.was_restored_after(0.0)) {
            let release =
                async move |client: Arc<Client>| match client.edit(DropHolds(id, None)).await {
                    Err(Error::Denied(why)) if why.is_absence() => Ok(()),
                    dropped => dropped.map(drop),
                };
            eventually("a hold can be dropped", 120.0, async || self.cluster.ask(release).await)
                .await;
        }
    }

    /// Gives the blob if it was saved.
    async fn put(&self, name: &str, condition: Condition) -> Option<Arc<Content>> {
        let bytes = Vec::from_iter((0..random_range(16..100)).map(|_| random::<u8>()));
        let id = ContentId(blake3::hash(&bytes).into());
        let content = Arc::new(Content { id, bytes: bytes.into(), parts: BTreeMap::new() });
        self.contents.lock().unwrap().insert(id, content.clone());
        let put = Request::PutName { name: name.into(), blob: content.blob(), condition };
        self.perform(put, Effort::Retried).await.is_success().then_some(content)
    }

    async fn delete_and_undelete(&self, name: String) {
        let (cluster, began) = (&self.cluster, now());
        let Some(content) = self.put(&name, Condition::Anything).await else { return };
        let delete = Request::DeleteName { name: name.clone() };
        if !self.perform(delete, Effort::Retried).await.is_success() {
            return;
        }
        let list =
            ListHidden { bucket: BUCKET.into(), prefix: name.clone(), after: None, now: None };
        let Ok(page) = cluster.ask(async move |client| client.ask(&list).await).await else {
            return;
        };
        let Some(hidden) = page.versions.iter().find(|it| it.id == content.id) else {
            // A coordinator that connects may move the ledger's clock on by a second.
            let is_in_grace = now() + 2.0 < began + cluster.scenario.grace_seconds as f64;
            if is_in_grace && page.next.is_none() && cluster.data_lost_at.get().is_none() {
                fail(
                    "a version is kept for the grace period",
                    format!("{name} had {}", content.id),
                );
            }
            return;
        };
        // To the judge it is a put of those bytes, if the name has none.
        let versions =
            vec![Restoration { replaces: None, key_state: None, ..hidden.restoration() }];
        let request =
            Request::PutName { name, blob: content.blob(), condition: Condition::Nothing };
        let make = |client: Arc<Client>| {
            let undelete = Undelete { bucket: BUCKET.into(), versions: versions.clone() };
            let under_way = self.contents.clone();
            async move {
                let answer = client.edit(undelete).await.map(|answers| answers[0]);
                drop(under_way);
                match answer {
                    Ok(Ok(())) => done(Body::Nothing),
                    Ok(Err(CatalogError::Unexpected)) => {
                        (Answer::new(Outcome::Unmet, Body::Nothing), None)
                    }
                    // Its grace is over, which says nothing of the name.
                    Ok(Err(_)) => (Answer::new(Outcome::NotSent, Body::Nothing), None),
                    Err(error) => calls::refusal(error),
                }
            }
        };
        let (operation, (answer, _)) =
            retries::perform_unrecorded(cluster, request, Effort::Once, make, || ()).await;
        // The judge would take that for a refusal, which it is only within the grace.
        let is_in_grace = now() < began + cluster.scenario.grace_seconds as f64;
        if answer.outcome != Outcome::NotSent || is_in_grace {
            retries::record(cluster, operation);
        }
    }

    async fn perform(&self, request: Request, effort: Effort) -> Answer {
        let make = |client| {
            let call = carry_out(client, self.contents.clone(), request.clone());
            async { call.await.unwrap_or_else(calls::refusal) }
        };
        retries::perform(&self.cluster, request.clone(), effort, make, || ()).await.0
    }
}

fn done(body: Body) -> Reply {
    (Answer::new(Outcome::Done, body), None)
}

/// As S3's routes do.
async fn carry_out(client: Arc<Client>, contents: Contents, request: Request) -> Result<Reply> {
    let content_of = |id| contents.lock().unwrap()[&id].clone();
    let name_of = |key| Name { bucket: BUCKET.into(), key };
    Ok(match request {
        Request::PutName { name, blob, condition } => {
            let (id, mut upload) = (blob.id.parse().expect("it is an ID"), client.upload().await?);
            upload.write(content_of(id).bytes.clone()).await?;
            let expect = match condition {
                Condition::Anything => Expect::Anything,
                Condition::Nothing => Expect::Nothing,
                Condition::Blob(blob) => Expect::Etag(blob.id),
                Condition::NotSuperseded(_) => unreachable!("no object is sent in parts"),
            };
            let (checksum, multipart, named, began_in, attributes, copy_of) = Default::default();
            let (size, etag, modified) = (blob.size, blob.id, host::now());
            let object =
                Object { blob: id, size, etag, checksum, modified, multipart, named, began_in };
            let naming = Naming {
                name: name_of(name),
                object,
                attributes,
                expect,
                copy_of,
                original: None,
                is_of_copied_parts: false,
            };
            upload.stage(None).await?.commit_blob(Reference::Name(naming.into())).await?;
            done(Body::Nothing)
        }
        Request::DeleteName { name } => {
            let keys = vec![(name, Expect::Anything)];
            client.edit(DeleteObjects::of(BUCKET.into(), keys)).await?.remove(0)?;
            done(Body::Nothing)
        }
        Request::ReadName { name } => loop {
            let (object, _): (Object, _) = client.ask(&GetObject(name_of(name.clone()))).await?;
            match calls::read(&client, &content_of(object.blob), None).await {
                // The name has been written since, and the grace was short.
                Err(Error::Denied(CatalogError::Deleted)) => {}
                read => break (read?, None),
            }
        },
        Request::ListName { name } => {
            let walk =
                Walk { bucket: BUCKET.into(), prefix: name.clone(), limit: 1, ..Walk::default() };
            let page: Page<Object> = client.ask(&ListObjects(walk)).await?;
            let found =
                page.entries.into_iter().filter(|(key, _)| *key == name).flat_map(|it| it.1);
            let blob = |it: Object| history::Blob { id: it.blob.to_string(), size: it.size };
            done(Body::Listed(found.map(blob).collect()))
        }
        other => unreachable!("no editor asks {other:?}"),
    })
}
