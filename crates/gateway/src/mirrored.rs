//! Giving tokens, groups and buckets' settings to a second site, and taking a first site's.

use axum::{
    extract::{Path, Query},
    http::{HeaderMap, StatusCode},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use protocol::{
    ClusterId, ClusterVersion,
    catalog::{BucketSettings, ConfigureBucket, GetBucketSettings, ListBuckets},
    encoding,
    mirrored::{Following, MirrorAccess, MirrorEdit, Mirrored, Parcel, Taken},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use telemetry::RequestContext;
use utoipa::IntoParams;

use crate::{
    Answer,
    auth::{Admin, Auditor, Reader},
    json::Json,
    problem::Problem,
    tokens::require_upgrade,
};

fn pack(contents: &impl Serialize) -> Parcel {
    Parcel { contents: BASE64_STANDARD.encode(encoding::encode(contents)) }
}

fn unpack<T: DeserializeOwned>(parcel: Parcel) -> Result<T, Problem> {
    let bytes = BASE64_STANDARD.decode(parcel.contents).ok().filter(|it| !it.is_empty());
    let wrong =
        || Problem::new(StatusCode::BAD_REQUEST, "that is not what another cluster has given");
    bytes.and_then(|it| encoding::decode(&it).ok()).ok_or_else(wrong)
}

/// Get the tokens, groups and issuer, for a second site
///
/// They have no secret, and none that runs the cluster. Give them to that site in this order.
#[utoipa::path(get, path = "/v1/mirror/access", responses((status = 200, body = [Parcel])))]
pub async fn give_access(auditor: Auditor) -> Answer<Vec<Parcel>> {
    let client = &auditor.unscoped()?.client;
    // That fails on a ledger which has gone back.
    client.ask(&ListBuckets).await?;
    let access = client.refresh_view().await?.access;
    Ok(Json(access.for_mirror(client.dates().earliest().into()).iter().map(pack).collect()))
}

/// Take some of a first site's tokens and groups
#[utoipa::path(post, path = "/v1/mirror/access", responses((status = 200, body = Taken)))]
pub async fn take_access(admin: Admin, Json(parcel): Json<Parcel>) -> Answer<Taken> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "mirroring tokens").await?;
    let MirrorAccess { mut entries } = unpack(parcel)?;
    if client.view()?.fleet.version < ClusterVersion::V14 {
        for entry in &mut entries {
            if let Mirrored::Issuer { issuer } = entry {
                issuer.groups = None;
            }
        }
    }
    let before = client.refresh_view().await?.access;
    let is_news = |it| before.is_news_from_mirror(it) == Ok(true);
    if entries.iter().any(is_news) {
        // A revocation among them may make news of what follows it.
        let open = entries.iter().filter(|it| before.is_news_from_mirror(it) != Ok(false));
        client.revise(MirrorAccess { entries: open.cloned().collect() }).await?;
    }
    let (after, mut taken) = (client.view()?.access, Taken::default());
    for entry in &entries {
        match after.is_news_from_mirror(entry) {
            Ok(false) => taken.changes += u64::from(is_news(entry)),
            Ok(true) => taken.left_out.push(format!(
                "an earlier token has left holds or uploads under the name of {entry}"
            )),
            Err(why) => taken.left_out.push(why),
        }
    }
    Ok(Json(taken))
}

/// Get a bucket's settings, for a second site
#[utoipa::path(
    get, path = "/v1/mirror/buckets/{bucket}", params(("bucket" = String, Path)),
    responses((status = 200, body = Parcel)),
)]
pub async fn give_settings(reader: Reader, Path(bucket): Path<String>) -> Answer<Parcel> {
    let client = &reader.for_keys(&bucket, "")?.client;
    s3::validation::bucket(&bucket)?;
    let settings: BucketSettings = client.ask(&GetBucketSettings(bucket)).await?;
    Ok(Json(pack(&settings)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct How {
    /// Also replace what an admin has set here.
    #[serde(default)]
    overwrite: bool,
}

/// Give a bucket the settings that it has at a first site
///
/// Each request changes one, so repeat it until none has changed. New lifecycle rules come disabled. A setting
/// that has been edited here is left out, and a default retention is only made stricter.
#[utoipa::path(
    post, path = "/v1/mirror/buckets/{bucket}", params(("bucket" = String, Path), How),
    responses((status = 200, body = Taken)),
)]
pub async fn take_settings(
    admin: Admin,
    Path(bucket): Path<String>,
    Query(How { overwrite }): Query<How>,
    Json(parcel): Json<Parcel>,
) -> Answer<Taken> {
    let client = &admin.unscoped()?.client;
    s3::validation::bucket(&bucket)?;
    require_upgrade(client, "mirroring a bucket's settings").await?;
    let own: BucketSettings = client.ask(&GetBucketSettings(bucket.clone())).await?;
    let original: BucketSettings = unpack(parcel)?;
    let keeps_sources = client.view()?.fleet.version >= ClusterVersion::V14;
    let Following { changes, conflicts, notes } = own.follow(&original, overwrite, keeps_sources);
    let mut taken = Taken { changes: 0, left_out: conflicts, notes };
    // One request makes one edit, so that its retries take effect once.
    if let Some((setting, id)) = changes.into_iter().next() {
        // Release 0.3.0 doesn't name its cluster.
        let cluster = original.cluster.unwrap_or(ClusterId([0; 16]));
        let mirror = MirrorEdit { id, ..MirrorEdit::from_cluster(cluster) };
        let context = RequestContext::current().expect("it serves a request");
        let edit = client.edit(ConfigureBucket { bucket, setting });
        context.with_mirror(Some(mirror)).scope(edit).await?;
        taken.changes = 1;
    }
    Ok(Json(taken))
}

/// With one that makes no sense, the edit counts as an editor's, which no mirror undoes.
pub fn edit_in(headers: &HeaderMap) -> Option<MirrorEdit> {
    headers.get(MirrorEdit::HEADER)?.to_str().ok()?.parse().ok()
}
