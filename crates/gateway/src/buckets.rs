//! S3's buckets and their listings, for a client that has only a token and this API's address.

use axum::extract::{Path, Query};
use protocol::{
    catalog::{
        Bucket, BucketSetting, CatalogError, ConfigureBucket, CreateBucket, GetBucketSettings,
        ListBuckets, ListObjects, ListVersions, PAGE, Page, Versioning, Walk,
    },
    objects::{
        BucketDetails, BucketSummary, KeyPage, NewBucket, ObjectPage, ObjectSummary,
        VersioningStatus,
    },
};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer, Gateway,
    auth::{Adder, Locator, Reader},
    json::Json,
    resumable,
};

/// List the buckets that this token sees
#[utoipa::path(get, path = "/v1/buckets", responses((status = 200, body = [BucketSummary])))]
pub async fn list_buckets(locator: Locator) -> Answer<Vec<BucketSummary>> {
    let buckets = locator.any_scope().client.ask(&ListBuckets).await?;
    let seen =
        buckets.into_iter().filter(|it| locator.grant.sees(protocol::Right::Locate, &it.name));
    Ok(Json(seen.map(|it| BucketSummary { name: it.name, created: it.created.into() }).collect()))
}

/// See a bucket's versioning and generation
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}", params(("bucket" = String, Path)),
    responses((status = 200, body = BucketDetails)),
)]
pub async fn get_bucket(locator: Locator, Path(bucket): Path<String>) -> Answer<BucketDetails> {
    Ok(Json(details(locator.for_bucket(&bucket)?, &bucket).await?))
}

async fn details(Gateway { client, .. }: &Gateway, name: &str) -> client::Result<BucketDetails> {
    s3::validation::bucket(name)?;
    let get = GetBucketSettings(name.into());
    let (settings, buckets) = futures::try_join!(client.ask(&get), client.ask(&ListBuckets))?;
    let bucket = buckets.iter().find(|it| it.name == name).ok_or(CatalogError::NoSuchBucket)?;
    let (fleet, created) =
        (client.refresh_view().await?.fleet, protocol::fixity::Date::from(bucket.created));
    Ok(BucketDetails {
        versioning: match settings.versioning {
            Versioning::Off => VersioningStatus::Off,
            Versioning::Suspended => VersioningStatus::Suspended,
            Versioning::Enabled | Versioning::Locking(_) => VersioningStatus::Enabled,
        },
        may_have_losses: client.may_have_losses()?,
        keeps_provenance: fleet.version >= protocol::ClusterVersion::V14,
        generation: format!(
            "{}-{:x}-{:x}",
            fleet.cluster,
            fleet.history.last_rebuild().0,
            created.0
        ),
    })
}

/// Make a bucket, unless it exists
///
/// The answer is 503 while the ledger can confirm no upload. What the bucket has may then be
/// unconfirmed too, and must not pass for saved.
#[utoipa::path(
    put, path = "/v1/buckets/{bucket}", params(("bucket" = String, Path)),
    responses((status = 200, body = BucketDetails)),
)]
pub async fn make_bucket(
    adder: Adder,
    Path(bucket): Path<String>,
    Json(wanted): Json<NewBucket>,
) -> Answer<BucketDetails> {
    let gateway = adder.for_bucket(&bucket)?;
    resumable::check_durable(&gateway.client).await?;
    gateway.client.confirm_every_edit().await?;
    let mut found = match details(gateway, &bucket).await {
        Err(client::Error::Denied(CatalogError::NoSuchBucket)) => {
            let create =
                CreateBucket(Bucket { name: bucket.clone(), created: gateway.client.date() });
            match adder.for_keys(&bucket, "")?.client.edit(create).await {
                Ok(_) | Err(client::Error::Denied(CatalogError::BucketExists)) => {}
                Err(why) => return Err(why.into()),
            }
            details(gateway, &bucket).await?
        }
        found => found?,
    };
    if wanted.enable_versioning && found.versioning != VersioningStatus::Enabled {
        // The ledger refuses all but an admin.
        let setting = BucketSetting::Versioning(Versioning::Enabled);
        gateway.client.edit(ConfigureBucket { bucket, setting }).await?;
        found.versioning = VersioningStatus::Enabled;
    }
    Ok(Json(found))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// Only keys that begin with this.
    #[serde(default)]
    prefix: String,
    /// Keys that have this beyond the prefix are rolled up into folders.
    #[serde(default)]
    delimiter: String,
    /// The `next` of the page before.
    #[serde(default)]
    after: String,
}

impl Which {
    fn walk(self, bucket: String) -> client::Result<Walk> {
        s3::validation::bucket(&bucket)?;
        let Which { prefix, delimiter, after } = self;
        Ok(Walk { bucket, prefix, delimiter, after, limit: PAGE })
    }
}

/// Gives the `next` of what is left.
fn shorten<T>(page: &mut Page<T>) -> Option<String> {
    page.shorten(|key| serde_json::Value::from(key).to_string().len());
    page.entries.last().filter(|_| page.truncated).map(|(key, _)| key.clone())
}

/// List objects, in the order of their keys
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/objects", params(("bucket" = String, Path), Which),
    responses((status = 200, body = ObjectPage)),
)]
pub async fn list_objects(
    reader: Reader,
    Path(bucket): Path<String>,
    Query(which): Query<Which>,
) -> Answer<ObjectPage> {
    let client = &reader.for_keys(&bucket, &which.prefix)?.client;
    let mut page = client.ask(&ListObjects(which.walk(bucket)?)).await?;
    let mut shown = ObjectPage { objects: vec![], folders: vec![], next: shorten(&mut page) };
    let blobs = page.entries.iter().filter_map(|(_, it)| Some(it.as_ref()?.blob));
    let lost = client.lost_blobs(blobs.collect()).await?;
    for (key, object) in page.entries {
        match object.map(|it| (lost.contains(&it.blob), it)) {
            Some((is_lost, object)) => shown.objects.push(ObjectSummary::new(key, object, is_lost)),
            None => shown.folders.push(key),
        }
    }
    Ok(Json(shown))
}

/// List the keys that have any version, even if it is under a delete marker
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/keys", params(("bucket" = String, Path), Which),
    responses((status = 200, body = KeyPage)),
)]
pub async fn list_keys(
    reader: Reader,
    Path(bucket): Path<String>,
    Query(which): Query<Which>,
) -> Answer<KeyPage> {
    let client = &reader.for_keys(&bucket, &which.prefix)?.client;
    let mut page = client.ask(&ListVersions(which.walk(bucket)?, None)).await?;
    let next = shorten(&mut page);
    let mut keys = Vec::from_iter(page.entries.into_iter().map(|(key, _)| key));
    keys.dedup();
    Ok(Json(KeyPage { keys, next }))
}
