//! Looking at, tagging and deleting one of S3's objects. Its bytes are read by their content ID.
//!
//! A key goes in the query, since clients and proxies would resolve a `..` in the path.

use axum::{
    extract::{Path, Query},
    http::{HeaderMap, StatusCode},
};
use futures::future::try_join_all;
use percent_encoding::percent_decode;
use protocol::{
    Cause, VersionId,
    catalog::{
        CatalogError, ChangeVersion, DeleteObjects, Expect, FoundVersion, GetVersion, KeyToDelete,
        ListVersions, Name, Version, VersionChange, VersionName, Versioning, Walk,
    },
    mirrored::Lineage,
    objects::{KeyVersion, NewTags, ObjectDetails, ObjectSummary, UNLESS_EDITED, VersionPage},
};
use s3::validation;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Answer, Gateway,
    auth::{Reader, Writer},
    json::Json,
    problem::Problem,
};

/// Each takes a lookup, and may have 20 KB of attributes.
const VERSIONS_IN_A_PAGE: usize = 16;

/// Each further one takes another removal, at just the wrong moment.
const MOST_LISTINGS: usize = 5;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    key: String,
    /// The current one, if none is given.
    version: Option<VersionId>,
}

/// See an object's content ID, metadata and tags
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/object", params(("bucket" = String, Path), Which),
    responses((status = 200, body = ObjectDetails)),
)]
pub async fn get_object(
    reader: Reader,
    Path(bucket): Path<String>,
    Query(Which { key, version }): Query<Which>,
) -> Answer<ObjectDetails> {
    let gateway = reader.for_keys(&bucket, &key)?;
    let get = GetVersion(validation::name(&bucket, &key)?, version.map(VersionName::Id));
    Ok(Json(details(gateway, key, gateway.client.ask(&get).await?.as_asked(&get)).await?))
}

async fn details(
    gateway: &Gateway,
    key: String,
    FoundVersion { object, attributes, .. }: FoundVersion,
) -> client::Result<ObjectDetails> {
    let is_lost = !gateway.client.lost_blobs(vec![object.blob]).await?.is_empty();
    let summary = ObjectSummary::new(key, object, is_lost);
    Ok(ObjectDetails {
        summary,
        part_sizes: attributes.parts.runs(),
        attributes: attributes.into(),
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct WhichVersions {
    key: String,
    /// The `next` of the page before.
    after: Option<VersionId>,
}

/// List a key's versions, the newest first
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/versions", params(("bucket" = String, Path), WhichVersions),
    responses((status = 200, body = VersionPage)),
)]
pub async fn list_versions(
    reader: Reader,
    Path(bucket): Path<String>,
    Query(WhichVersions { key, after }): Query<WhichVersions>,
) -> Answer<VersionPage> {
    let gateway = reader.for_keys(&bucket, &key)?;
    let name = validation::name(&bucket, &key)?;
    // Most keys need no listing, of which a coordinator makes only a few at a time.
    match gateway.client.ask(&GetVersion(name.clone(), None)).await {
        Err(client::Error::Denied(CatalogError::NoSuchKey)) => return Ok(Json(Default::default())),
        Ok(only) if only.versioning == Versioning::Off && after.is_none() => {
            let lineage = Some(Lineage::of_object(&only.object, &only.attributes.tags));
            let (version, object) = (only.object.version(), details(gateway, key, only).await?);
            let versions =
                vec![KeyVersion { version, is_null: true, object: Some(object), lineage }];
            return Ok(Json(VersionPage { versions, next: None }));
        }
        Ok(_) | Err(client::Error::Denied(CatalogError::DeleteMarker(_))) => {}
        Err(why) => return Err(why.into()),
    }
    for _ in 0..MOST_LISTINGS {
        if let Some(page) = page_of_versions(gateway, &name, after).await? {
            return Ok(Json(page));
        }
    }
    Err(client::Error::unavailable(Cause::Other, "the key's newest version keeps being removed")
        .into())
}

/// `None` if the newest has gone between the listing and its lookup. Without it, the page would show a
/// value that the key may never have gone back to.
async fn page_of_versions(
    gateway: &Gateway,
    name: &Name,
    after: Option<VersionId>,
) -> client::Result<Option<VersionPage>> {
    let Name { bucket, key } = name.clone();
    let walk = Walk {
        bucket,
        prefix: key.clone(),
        delimiter: String::new(),
        after: after.map(|_| key.clone()).unwrap_or_default(),
        limit: VERSIONS_IN_A_PAGE,
    };
    let page = gateway.client.ask(&ListVersions(walk, after.map(VersionName::Id))).await?;
    let has_more = page.truncated && page.entries.last().is_some_and(|(last, _)| *last == key);
    let own = page.entries.into_iter().filter(|(listed, _)| *listed == key);
    let own = Vec::from_iter(own.filter_map(|(_, it)| Some(it?.version)));
    // A suspended key may be overwritten all the time, and any later null version is its newest too.
    let newest = own.first().filter(|_| after.is_none()).map(Version::id);
    let wanted =
        |it: &Version| if Some(it.id()) == newest { it.name() } else { VersionName::Id(it.id()) };
    let found = try_join_all(own.iter().map(|it| look_up(gateway, name, wanted(it)))).await?;
    let next = own.last().filter(|_| has_more).map(Version::id);
    let is_whole = newest.is_none() || found[0].is_some();
    Ok(is_whole.then(|| VersionPage { versions: found.into_iter().flatten().collect(), next }))
}

/// `None` if it has been removed since it was listed.
async fn look_up(
    gateway: &Gateway,
    name: &Name,
    wanted: VersionName,
) -> client::Result<Option<KeyVersion>> {
    let found = match gateway.client.ask(&GetVersion(name.clone(), Some(wanted))).await {
        Err(client::Error::Denied(CatalogError::NoSuchVersion)) => return Ok(None),
        Err(client::Error::Denied(CatalogError::DeleteMarker(it))) => {
            let (version, lineage) = (it.id, Some(Lineage::of_marker(&it)));
            return Ok(Some(KeyVersion { version, is_null: it.is_null, object: None, lineage }));
        }
        found => found?,
    };
    let (version, is_null) =
        (found.object.version(), found.object.version_name() == VersionName::Null);
    // As it is asked for by its ID, it no longer says that it was undeleted.
    let lineage = Some(Lineage::of_object(&found.object, &found.attributes.tags));
    let found = found.as_asked(&GetVersion(name.clone(), Some(VersionName::Id(version))));
    Ok(Some(KeyVersion {
        version,
        is_null,
        lineage,
        object: Some(details(gateway, name.key.clone(), found).await?),
    }))
}

/// Replace an object's tags
#[utoipa::path(
    patch, path = "/v1/buckets/{bucket}/object", params(("bucket" = String, Path), Which),
    responses((status = 204)),
)]
pub async fn tag_object(
    writer: Writer,
    Path(bucket): Path<String>,
    Query(Which { key, version }): Query<Which>,
    Json(NewTags { tags }): Json<NewTags>,
) -> Result<StatusCode, Problem> {
    let gateway = writer.for_keys(&bucket, &key)?;
    validation::tags(&tags)?;
    let (name, version) = (validation::name(&bucket, &key)?, version.map(VersionName::Id));
    gateway.client.edit(ChangeVersion { name, version, change: VersionChange::Tags(tags) }).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Delete an object, or one of its versions, as S3 does
#[utoipa::path(
    delete, path = "/v1/buckets/{bucket}/object",
    params(
        ("bucket" = String, Path),
        Which,
        ("Shardtide-Unless-Edited" = Option<String>, Header,
            description = "This key, percent-encoded. It is 503 if any version of it was made or removed after `Shardtide-Since`"),
    ),
    responses((status = 204)),
)]
pub async fn delete_object(
    writer: Writer,
    Path(bucket): Path<String>,
    headers: HeaderMap,
    Query(Which { key, version }): Query<Which>,
) -> Result<StatusCode, Problem> {
    let gateway = writer.for_keys(&bucket, &key)?;
    let (Name { bucket, key }, version) =
        (validation::name(&bucket, &key)?, version.map(VersionName::Id));
    let expect = match unless_edited(&headers)? {
        None => Expect::Anything,
        Some(own) if own == key => Expect::NoOther,
        Some(_) => {
            return Err(Problem::new(
                StatusCode::BAD_REQUEST,
                "a delete can rest only on its own key",
            ));
        }
    };
    let keys = vec![KeyToDelete { key, version, expect }];
    let delete = DeleteObjects { bucket, keys, bypass_governance: false };
    gateway.client.edit(delete).await?.remove(0).map_err(client::Error::from)?;
    Ok(StatusCode::NO_CONTENT)
}

pub fn unless_edited(headers: &HeaderMap) -> Result<Option<String>, Problem> {
    let key = headers.get(UNLESS_EDITED).map(|it| percent_decode(it.as_bytes()).decode_utf8());
    let invalid =
        |_| Problem::new(StatusCode::BAD_REQUEST, "Shardtide-Unless-Edited must be a key");
    Ok(key.transpose().map_err(invalid)?.map(String::from))
}
