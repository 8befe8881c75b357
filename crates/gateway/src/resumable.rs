//! Uploads in parts, which can be resumed through any gateway.
//!
//! One is named by its token and the blob's content ID. So a client needs to remember nothing:
//! it hashes its file, and asks what has arrived.

use std::sync::Arc;

use axum::{
    extract::Path,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use client::{Client, MemoryPermit};
use protocol::{
    Cause, ContentId, MultipartId, Stripe,
    catalog::{
        CatalogError, CheckDurable, Destination, Multipart, Name, Part, SIZE_HEADER, SavedPart,
    },
    report::Saved,
};
use serde::Deserialize;
use utoipa::ToSchema;

use crate::{
    auth::Adder,
    blobs::{self, Bytes, Incoming},
    json::Json,
    problem::Problem,
};

pub fn upload_of(adder: &Adder, blob: ContentId) -> MultipartId {
    let mut id = MultipartId([0; 16]);
    blake3::Hasher::new_keyed(&blob.0)
        .update(adder.grant.name.as_bytes())
        .finalize_xof()
        .fill(&mut id.0);
    id
}

/// Save a part of a blob
///
/// Parts are numbered from 1 to 10,000, and may come in any order, or again. Finishing is quickest
/// if all but the last have one size, or each gives its offset. Parts that go through one gateway
/// lie together on the nodes' disks.
#[utoipa::path(
    put, path = "/v1/uploads/{id}/parts/{number}",
    params(("id" = ContentId, Path), ("number" = u32, Path),
        ("Shardtide-Offset" = Option<u64>, Header, description = "Where in the blob it will lie"),
        ("Shardtide-Destination" = Option<String>, Header,
            description = "The `BUCKET/KEY` that the blob is to get, percent-encoded. Quotas then allow for what it will replace")),
    request_body(content = Bytes, content_type = "application/octet-stream"),
    responses((status = 204, description = "It is kept until the upload ends or expires")),
)]
pub async fn save_part(
    adder: Adder,
    Path((id, number)): Path<(ContentId, u32)>,
    headers: HeaderMap,
    mut incoming: Incoming,
) -> Result<StatusCode, Problem> {
    let gateway = adder.any_scope();
    let meant_for = Destination { blob: id, name: destination_in(&headers)? };
    let (id, size) = (upload_of(&adder, id), incoming.size());
    let size = size.ok_or(Problem::new(StatusCode::LENGTH_REQUIRED, "a part needs a length"))?;
    let offset = bytes_in(&headers, Multipart::OFFSET_HEADER)?;
    let (began, attributes) = (gateway.client.date(), Default::default());
    let upload = Multipart {
        id,
        name: None,
        began,
        attributes,
        algorithm: None,
        composite: false,
        began_in: Default::default(),
        by: None,
    };
    gateway.client.begin_multipart_for_part(upload).await?;
    let mut part = gateway.client.upload_part_at(id, number, size, offset).await?;
    part.meant_for = Some(meant_for);
    while let Some(bytes) = part.wait_for(incoming.next()).await?? {
        part.write(bytes).await?;
    }
    part.finish(None, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub fn bytes_in(headers: &HeaderMap, name: &str) -> Result<Option<u64>, Problem> {
    let wrong =
        || Problem::new(StatusCode::BAD_REQUEST, format!("{name} must be a number of bytes"));
    headers
        .get(name)
        .map(|it| it.to_str().ok().and_then(|it| it.parse().ok()).ok_or_else(wrong))
        .transpose()
}

fn destination_in(headers: &HeaderMap) -> Result<Option<Name>, Problem> {
    let Some(given) = headers.get(Multipart::DESTINATION_HEADER) else { return Ok(None) };
    let text = percent_encoding::percent_decode(given.as_bytes()).decode_utf8().unwrap_or_default();
    let wrong =
        || Problem::new(StatusCode::BAD_REQUEST, "Shardtide-Destination must be BUCKET/KEY");
    let (bucket, key) = text.split_once('/').ok_or_else(wrong)?;
    Ok(Some(s3::validation::name(bucket, key)?))
}

/// See which parts of a blob this token has saved
///
/// Any that the nodes have lost since are left out. The `Shardtide-Part-Size` header gives the size
/// of part that fills a stripe. A 503 has it too if the parts' nodes are away or too few have them,
/// and sending every part again would work.
#[utoipa::path(
    get, path = "/v1/uploads/{id}", params(("id" = ContentId, Path)),
    responses((status = 200, body = [SavedPart])),
)]
pub async fn parts(adder: Adder, Path(id): Path<ContentId>) -> Result<impl IntoResponse, Problem> {
    let gateway = adder.any_scope();
    let parts = match gateway.client.list_all_parts(upload_of(&adder, id)).await {
        Err(client::Error::Denied(CatalogError::NoSuchUpload)) => Ok(vec![]),
        Err(away @ client::Error::Unavailable(Cause::Nodes, _))
            if gateway.client.check_cluster(client::Service::Uploads).is_ok() =>
        {
            Err(Problem::from(away))
        }
        found => Ok(found?),
    };
    let show = |part: Part| SavedPart {
        number: part.number,
        size: part.size,
        offset: Some(part.subtrees.start()),
    };
    let parts = parts.map(|parts| Json(Vec::from_iter(parts.into_iter().map(show))));
    let part_size = Stripe::capacity(gateway.client.view()?.fleet.code) / 1024 * 1024;
    Ok(([(Multipart::PART_SIZE_HEADER, part_size)], parts))
}

#[derive(Deserialize, ToSchema)]
pub struct Finish {
    /// The blob is the parts from 1 to this.
    parts: u32,
}

/// Make a blob of the parts, and hold it
///
/// If one is missing or has been lost, the answer is 409. If they don't hash to the ID, it is 400
/// and they are dropped. If the upload is over and the token holds the blob, it is 200.
#[utoipa::path(
    post, path = "/v1/uploads/{id}",
    params(
        ("id" = ContentId, Path),
        ("Shardtide-Size" = Option<u64>, Header,
            description = "The blob's size, if each part has given its offset. It is 409 unless they join up to that"),
    ),
    responses((status = 201, body = Saved), (status = 200, body = Saved, description = "It existed")),
)]
pub async fn finish(
    adder: Adder,
    Path(id): Path<ContentId>,
    headers: HeaderMap,
    Json(finish): Json<Finish>,
) -> Result<Response, Problem> {
    let (gateway, size) = (adder.any_scope(), bytes_in(&headers, SIZE_HEADER)?);
    let make_blob = async {
        let (parts, _permit) = parts_of(&gateway.client, &adder, id, finish.parts, size).await?;
        let staged = gateway.client.assemble(upload_of(&adder, id), &parts, id).await?;
        staged.hold(adder.grant.name.clone()).await
    };
    let (certificate, created) = match make_blob.await {
        // An earlier try may have made it.
        Err(over @ client::Error::Denied(CatalogError::NoSuchUpload)) => {
            let held = gateway
                .client
                .certificate_if_held(id, adder.grant.name.clone())
                .await?
                .ok_or(over)?;
            check_durable(&gateway.client).await?;
            (held, false)
        }
        made => made?,
    };
    Ok(blobs::saved(gateway, &adder.grant, certificate, created))
}

/// A ledger that may lose a hold or a name makes it all the same, and only withholds the answer.
pub async fn check_durable(client: &Client) -> client::Result<()> {
    let why = client.call_with_retries(&CheckDurable {}).await?;
    why.map_or(Ok(()), |why| Err(client::Error::unavailable(Cause::Other, why)))
}

/// The first so many, if they hash to the ID. The permit is to be kept as long as they are.
pub async fn parts_of(
    client: &Arc<Client>,
    adder: &Adder,
    id: ContentId,
    count: u32,
    size: Option<u64>,
) -> client::Result<(Vec<Part>, Option<MemoryPermit>)> {
    let upload = upload_of(adder, id);
    let (_, parts, permit) = client.chosen_parts(upload, |it| it <= count).await?;
    // Two runs that send one file share its upload, and may cut it in other places.
    let end =
        parts.iter().try_fold(0, |at, it| (it.subtrees.start() == at).then_some(at + it.size));
    if parts.len() != count as usize || size.is_some() && end != size {
        return Err(CatalogError::NoSuchPart.into());
    }
    let actual = client.identify(upload, &parts).await?;
    if actual != id {
        // Nobody can tell which part is wrong, and a client that resumed would send none again.
        client.abort_multipart(upload).await?;
        return Err(client::Error::WrongId { expected: id, actual });
    }
    Ok((parts, permit))
}

/// Drop the parts that this token has saved of a blob
#[utoipa::path(
    delete, path = "/v1/uploads/{id}", params(("id" = ContentId, Path)),
    responses((status = 204)),
)]
pub async fn abort(adder: Adder, Path(id): Path<ContentId>) -> Result<StatusCode, Problem> {
    let gateway = adder.any_scope();
    gateway.client.abort_multipart(upload_of(&adder, id)).await?;
    Ok(StatusCode::NO_CONTENT)
}
