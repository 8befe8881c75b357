//! The [record of reads](protocol::reads): noting each, and searching them.

mod line_keys;
mod recorder;
mod spool;

use std::time::Duration;

use axum::{extract::Query, http::StatusCode};
use protocol::{
    BatchId, ContentId, Right,
    catalog::{Bucket, ListBuckets},
    fixity::Date,
    reads::{FindReads, FoundReads, Read},
};
pub use recorder::Recorder;
use serde::Deserialize;
use telemetry::{Fetched, RequestContext};
use tokio::time::timeout;
use utoipa::IntoParams;

use crate::{
    Answer, Gateway, auth::Auditor, json::Json, problem::Problem, tokens::require_upgrade,
};

/// A search first saves its own gateway's reads. After this long it is told to try again.
const SAVE_WITHIN: Duration = Duration::from_secs(8);

impl Gateway {
    /// For a request that has not been refused.
    pub(crate) fn record_read(&self, request: &RequestContext) {
        request.take_fetched().into_iter().for_each(|it| self.record(request, it));
    }

    pub(crate) fn record(&self, request: &RequestContext, fetched: Fetched) {
        let Fetched { id, name, bytes, is_copy } = fetched;
        let (Some(by), Ok(view)) = (request.token_name(), self.client.view()) else { return };
        let read = Read {
            at: self.client.date().into(),
            by: by.into(),
            address: request.source().address,
            link: request.link().filter(|it| !it.is_own).map(|it| it.link),
            is_copy,
            id,
            is_by_id: name.is_none(),
            version: name.as_ref().map(|it| it.1),
            names: Vec::from_iter(name.map(|(it, _)| format!("{}/{}", it.bucket, it.key))),
            requests: 1,
            bytes,
        };
        self.reads.record(view.fleet.cluster, read);
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// The `next` of the page before.
    after: Option<BatchId>,
    /// Begin this long ago.
    since_seconds: Option<u64>,
    /// End this long ago.
    until_seconds: Option<u64>,
    /// A token's name.
    by: Option<String>,
    bucket: Option<String>,
    /// Only the bucket's keys that begin with this.
    prefix: Option<String>,
    /// Only this blob, by whatever name.
    id: Option<ContentId>,
}

/// List who has fetched or copied what
///
/// The oldest come first, to within half a minute. Other gateways' reads may take that long to show.
/// A page may be empty, and yet have more after it.
#[utoipa::path(get, path = "/v1/reads", params(Which), responses((status = 200, body = FoundReads)))]
pub async fn reads(auditor: Auditor, Query(which): Query<Which>) -> Answer<FoundReads> {
    let Which { after, since_seconds, until_seconds, by, bucket, prefix, id } = which;
    let wrong = |why| Err(Problem::new(StatusCode::BAD_REQUEST, why));
    let (gateway, under) = match (&bucket, prefix) {
        (None, Some(_)) => return wrong("prefix goes with bucket"),
        (None, None) => (auditor.unscoped()?, None),
        (Some(bucket), _) if bucket.contains('/') => return wrong("a bucket's name has no slash"),
        (Some(bucket), prefix) => {
            let prefix = prefix.unwrap_or_default();
            (auditor.for_keys(bucket, &prefix)?, Some(format!("{bucket}/{prefix}")))
        }
    };
    let client = &gateway.client;
    require_upgrade(client, "the record of reads").await?;
    let now = Date::from(client.date());
    let ago = |seconds: u64| Date(now.0.saturating_sub(seconds.saturating_mul(1000)));
    let (mut since, until) = (since_seconds.map(ago), until_seconds.map(ago));
    if since.zip(until).is_some_and(|(since, until)| since > until) {
        return wrong("the search would end before it begins");
    }
    // This also shows that the ledger has not gone back.
    let buckets: Vec<Bucket> = client.ask(&ListBuckets).await?;
    if !auditor.grant.may_everywhere(Right::Audit) {
        // An earlier bucket of that name may have been another project's.
        let own = buckets.into_iter().find(|it| Some(&it.name) == bucket.as_ref());
        let Some(own) = own else { return Ok(Json(FoundReads::default())) };
        since = since.max(Some(own.created.into()));
    }
    if after.is_none() {
        let behind = |_| {
            client::Error::unavailable(protocol::Cause::Other, "the gateway is still saving reads")
        };
        timeout(SAVE_WITHIN, gateway.reads.save(client)).await.map_err(behind)??;
    }
    let mut found = client.call(&FindReads { after, since, until, by, under, id }).await?;
    found.reads.sort_by_key(|it| it.at);
    Ok(Json(found))
}
