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
    ContentId,
    catalog::{PAGE, Walk},
    fixity::{Fixity, FixityPage, GetFixity, ListFixity, ObjectFixity},
    fsck::{CancelFsck, Finding, FsckJob, GetFsck, ListFindings, ListFscks, StartFsck},
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Inspector, Operator, Reader},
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
/// A leading `'` is not part of the key: it keeps a spreadsheet from running that.
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/fixity", params(("bucket" = String, Path), Keys),
    responses((status = 200, content((String = "text/csv"), (FixityPage = "application/json")))),
)]
pub async fn report(
    reader: Reader,
    version: Version,
    Path(bucket): Path<String>,
    Query(Keys { prefix, after, paged }): Query<Keys>,
) -> Result<Response, Problem> {
    let gateway = reader.for_keys(&bucket, &prefix)?;
    let walk = Walk { bucket, prefix, delimiter: String::new(), after, limit: PAGE };
    let first = gateway.client.ask(&ListFixity { walk: walk.clone() }).await?;
    let first = with_losses(&gateway.client, first.into()).await?;
    if paged {
        return Ok(Json(first).into_response());
    }
    let head = format!("{}\n{}", ObjectFixity::COLUMNS, rows(&first));
    let client = gateway.client.clone();
    let rest = stream::try_unfold(first.next.clone(), move |after| {
        let (client, walk) = (client.clone(), walk.clone());
        async move {
            let Some(after) = after else { return Ok::<_, client::Error>(None) };
            let list = ListFixity { walk: Walk { after, ..walk } };
            let page = with_losses(&client, client.ask_with_retries(&list).await?.into()).await?;
            Ok(Some((rows(&page), page.next)))
        }
    });
    let body = match first.next {
        None => Body::from(head),
        Some(_) if version == Version::HTTP_10 => {
            let why = "in HTTP/1.0 a report that is cut would pass for whole; use `shardtide fixity` \
                or `paged=true`, or have the proxy speak HTTP/1.1";
            return Err(Problem::new(StatusCode::BAD_REQUEST, why));
        }
        Some(_) => Body::from_stream(stream::iter([Ok(head)]).chain(rest)),
    };
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}

/// Fails if the nodes don't say, as a listing does.
async fn with_losses(
    client: &Arc<client::Client>,
    mut page: FixityPage,
) -> client::Result<FixityPage> {
    let lost = client.lost_blobs(page.objects.iter().map(|it| it.fixity.id).collect()).await?;
    page.objects.iter_mut().for_each(|it| it.fixity.lost = Some(lost.contains(&it.fixity.id)));
    Ok(page)
}

fn rows(page: &FixityPage) -> String {
    page.objects.iter().map(|object| object.row() + "\n").collect()
}
