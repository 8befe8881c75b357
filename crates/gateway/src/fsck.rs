//! `fsck` jobs, and reports on fixity.

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{Path, Query},
    http::{StatusCode, Version, header},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use protocol::{
    ContentId, EventCursor,
    catalog::{
        CatalogError, GetObject, Name, PAGE, Walk,
        walk::{self, Page, Source},
    },
    events::{FoundEvents, ListEvents},
    fixity::{Fixity, FixityPage, GetFixity, ListFixity, ObjectFixity},
    fsck::{CancelFsck, Finding, FsckJob, GetFsck, ListFindings, ListFscks, StartFsck},
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Inspector, Lister, Operator},
    json::Json,
    problem::Problem,
};

/// Short enough for a bar of progress to move.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Start an fsck
///
/// The nodes read and check what the scope names. The job goes on in the background, through the
/// loss of any process.
#[utoipa::path(post, path = "/v1/fsck", responses((status = 202, body = FsckJob)))]
pub async fn start(
    operator: Operator,
    Json(call): Json<StartFsck>,
) -> Result<(StatusCode, Json<FsckJob>), Problem> {
    let gateway = operator.unscoped()?;
    // A job can start while too few nodes are up to vouch for the ledger, since it is needed most
    // then. But no blob or bucket is denied without them (rule 6).
    let id = match gateway.client.command(call.clone()).await {
        Err(client::Error::Denied(denial)) if denial.is_absence() => {
            gateway.client.check_may_deny().await?;
            gateway.client.command(call).await?
        }
        outcome => outcome?,
    };
    let job = gateway.client.call_with_retries(&GetFsck { id }).await?;
    Ok((StatusCode::ACCEPTED, Json(job.map_err(client::Error::from)?)))
}

/// List the running fscks and the latest others, oldest first
#[utoipa::path(get, path = "/v1/fsck", responses((status = 200, body = [FsckJob])))]
pub async fn jobs(operator: Operator) -> Answer<Vec<FsckJob>> {
    let gateway = operator.unscoped()?;
    Ok(Json(gateway.client.call(&ListFscks {}).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// Wait up to two seconds for it to end.
    #[serde(default)]
    wait: bool,
}

/// See how far an fsck has come
///
/// It has passed only if it is `finished`, has found nothing degraded, and has no `unchecked_nodes`.
#[utoipa::path(
    get, path = "/v1/fsck/{job}", params(("job" = u32, Path), Wait),
    responses((status = 200, body = FsckJob)),
)]
pub async fn job(
    operator: Operator,
    Path(id): Path<u32>,
    Query(Wait { wait }): Query<Wait>,
) -> Answer<FsckJob> {
    let gateway = operator.unscoped()?;
    let time_limit = if wait { LONGEST_WAIT } else { Duration::ZERO };
    Ok(Json(gateway.client.await_fsck(id, time_limit).await?))
}

/// Cancel an fsck. What it has found can still be listed
#[utoipa::path(
    delete, path = "/v1/fsck/{job}", params(("job" = u32, Path)),
    responses((status = 200, body = FsckJob)),
)]
pub async fn cancel(operator: Operator, Path(id): Path<u32>) -> Answer<FsckJob> {
    let gateway = operator.unscoped()?;
    gateway.client.command(CancelFsck { id }).await?;
    Ok(Json(gateway.client.relay(&GetFsck { id }).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Skip {
    /// How many the earlier pages had.
    #[serde(default)]
    from: u32,
}

/// List the blobs that an fsck has found degraded or unreadable
#[utoipa::path(
    get, path = "/v1/fsck/{job}/findings", params(("job" = u32, Path), Skip),
    responses((status = 200, body = [Finding], description = "Up to 1,000")),
)]
pub async fn findings(
    operator: Operator,
    Path(id): Path<u32>,
    Query(Skip { from }): Query<Skip>,
) -> Answer<Vec<Finding>> {
    let gateway = operator.unscoped()?;
    Ok(Json(gateway.client.relay(&ListFindings { id, from }).await?))
}

/// See when a blob was certified, and when all of it was last checked
#[utoipa::path(
    get, path = "/v1/blobs/{id}/fixity", params(("id" = ContentId, Path)),
    responses((status = 200, body = Fixity)),
)]
pub async fn fixity(inspector: Inspector, Path(id): Path<ContentId>) -> Answer<Fixity> {
    let gateway = inspector.for_blob(id).await?;
    let fixity = gateway.client.ask(&GetFixity { id }).await?;
    let lost = gateway.client.lost_blobs(vec![id]).await.ok().map(|lost| lost.contains(&id));
    Ok(Json(Fixity { lost, ..fixity }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    #[serde(default)]
    prefix: String,
    /// The last key of a report that was cut short.
    #[serde(default)]
    after: String,
    /// Give one page, in JSON.
    #[serde(default)]
    paged: bool,
}

/// Get the fixity of a bucket's objects, as CSV
///
/// The columns are `key`, `id`, `size`, `certified` and `last_checked`, which is empty if the blob
/// has not been checked yet, and `LOST` if it can't be read now. A report that can't go on ends without its last chunk. HTTP/1.0 has no
/// chunks, so there a report of over one page gets 400, and has to be asked for `paged`.
///
/// Objects that move to an earlier key meanwhile come last. With `paged` each page is a snapshot of its own, and
/// the bucket's events show what has moved between two.
///
/// A leading `'` is not part of the key: it keeps a spreadsheet from running that.
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/fixity", params(("bucket" = String, Path), Keys),
    responses((status = 200, content((String = "text/csv"), (FixityPage = "application/json")))),
)]
pub async fn report(
    lister: Lister,
    version: Version,
    Path(bucket): Path<String>,
    Query(Keys { prefix, after, paged }): Query<Keys>,
) -> Result<Response, Problem> {
    let gateway = lister.for_keys(&bucket, &prefix)?;
    let source = Fixities { client: gateway.client.clone(), bucket, has_answered: false };
    if paged {
        let (objects, next) = source.page(&prefix, &after).await?;
        return Ok(Json(FixityPage { objects, next }).into_response());
    }
    let mut walk = walk::Walk::new(source, prefix, after);
    let first = walk.next_page().await?.unwrap_or_default();
    let (head, has_more) =
        (format!("{}\n{}", ObjectFixity::COLUMNS, rows(&first)), walk.has_more());
    walk.source.has_answered = true;
    let rest = stream::try_unfold(walk, |mut walk| async move {
        Ok::<_, client::Error>(walk.next_page().await?.map(|page| (rows(&page), walk)))
    });
    let body = match has_more {
        false => Body::from(head),
        true if version == Version::HTTP_10 => {
            let why = "in HTTP/1.0 a report that is cut would pass for whole; use `shardtide fixity` \
                or `paged=true`, or have the proxy speak HTTP/1.1";
            return Err(Problem::new(StatusCode::BAD_REQUEST, why));
        }
        true => Body::from_stream(stream::iter([Ok(head)]).chain(rest)),
    };
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}

struct Fixities {
    client: Arc<client::Client>,
    bucket: String,
    /// It is then too late for a 503, so a page is tried again.
    has_answered: bool,
}

impl Source for Fixities {
    type Entry = ObjectFixity;
    type Error = client::Error;

    /// Fails if the nodes don't say what is lost, as a listing does.
    async fn page(&self, prefix: &str, after: &str) -> client::Result<Page<ObjectFixity>> {
        let [bucket, prefix, after] = [&self.bucket, prefix, after].map(String::from);
        let list = ListFixity {
            walk: Walk { bucket, prefix, delimiter: String::new(), after, limit: PAGE },
        };
        let page = match self.has_answered {
            true => self.client.ask_with_retries(&list).await?,
            false => self.client.ask(&list).await?,
        };
        let FixityPage { mut objects, next } = page.into();
        let lost = self.client.lost_blobs(objects.iter().map(|it| it.fixity.id).collect()).await?;
        objects.iter_mut().for_each(|it| it.fixity.lost = Some(lost.contains(&it.fixity.id)));
        Ok((objects, next))
    }

    async fn events(
        &self,
        prefix: &str,
        after: Option<EventCursor>,
    ) -> client::Result<FoundEvents> {
        let (within, under) =
            (after.is_none().then_some(Duration::ZERO), Some((self.bucket.clone(), prefix.into())));
        let list =
            ListEvents { after, within, by: None, under, now: Some(self.client.date().into()) };
        self.client.events_with_retries(&list).await
    }

    async fn blob(&self, key: &str) -> client::Result<Option<ContentId>> {
        let get = GetObject(Name { bucket: self.bucket.clone(), key: key.into() });
        match self.client.ask_with_retries(&get).await {
            Err(client::Error::Denied(CatalogError::NoSuchKey)) => Ok(None),
            found => Ok(Some(found?.0.blob)),
        }
    }
}

fn rows(objects: &[ObjectFixity]) -> String {
    objects.iter().map(|object| object.row() + "\n").collect()
}
