//! The parts of an object that is complete: reading one by its number, and `GetObjectAttributes`.

use std::ops::Range;

use axum::{
    body::to_bytes,
    http::{HeaderMap, StatusCode, Uri},
    response::Response,
};
use protocol::catalog::{Checksum, Multipart, Object, PartLayout, PlacedPart};
use s3s::{
    S3Error, S3ErrorCode, S3Request, S3Response,
    dto::{
        self, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts,
        ObjectAttributes, ObjectPart, StorageClass,
    },
};

use crate::{
    Archive,
    checksum::{self, fields},
    listing,
    terms::{Reply, Result, etag, fail, parameters, set},
    versioning::{self, version_of},
};

pub fn number_asked(uri: &Uri, headers: &HeaderMap) -> Result<Option<u32>> {
    let number = parameters(uri).find(|(name, _)| name == "partNumber");
    match number.map(|(_, number)| number.parse()) {
        None => Ok(None),
        Some(_) if headers.contains_key("range") => {
            fail!(InvalidRequest, "a request has a Range or a partNumber, but not both")
        }
        Some(Ok(number @ 1..=Multipart::MOST_PARTS)) => Ok(Some(number)),
        Some(_) => fail!(InvalidArgument, "parts have the numbers 1 to {}", Multipart::MOST_PARTS),
    }
}

/// Gives a part's bytes and checksum, and says in the answer's headers where it lies.
pub fn select(
    object: &Object,
    layout: &PartLayout,
    number: u32,
    headers: &mut HeaderMap,
) -> Result<(Range<u64>, Option<Checksum>)> {
    let (range, checksum) = match layout.iter().nth(number as usize - 1) {
        Some(part) => {
            set(headers, "x-amz-mp-parts-count", &layout.count().to_string());
            (part.range.clone(), checksum_of(object, &part))
        }
        None if number == 1 => (0..object.size, object.checksum.clone()),
        None => {
            let code = S3ErrorCode::Custom("InvalidPartNumber".into());
            let mut error = S3Error::with_message(code, format!("the object has no part {number}"));
            error.set_status_code(StatusCode::RANGE_NOT_SATISFIABLE);
            return Err(error.into());
        }
    };
    if !range.is_empty() {
        let shown = format!("bytes {}-{}/{}", range.start, range.end - 1, object.size);
        set(headers, "content-range", &shown);
    }
    Ok((range, checksum))
}

fn checksum_of(object: &Object, part: &PlacedPart) -> Option<Checksum> {
    let (algorithm, digest) = (object.checksum.as_ref()?.algorithm, part.digest?.into());
    Some(Checksum { algorithm, digest, parts: None })
}

/// Marks the one answer in which S3 gives an ETag without its quotes. `s3s` always writes them.
#[derive(Clone)]
struct BareEtag;

pub async fn unquote_etag(answer: Response) -> Response {
    if answer.extensions().get::<BareEtag>().is_none() {
        return answer;
    }
    let (head, body) = answer.into_parts();
    let xml = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let xml = String::from_utf8_lossy(&xml).replace("<ETag>\"", "<ETag>");
    Response::from_parts(head, xml.replace("\"</ETag>", "</ETag>").into())
}

impl Archive {
    pub async fn get_object_attributes(
        &self,
        S3Request { input, .. }: S3Request<GetObjectAttributesInput>,
    ) -> Reply<GetObjectAttributesOutput> {
        let found = self.version(version_of!(input)).await?;
        let object = &found.object;
        self.client.check_not_lost(object.blob).await?;
        let mut output = GetObjectAttributesOutput {
            last_modified: Some(object.modified.into()),
            version_id: versioning::show(found.shown_name()),
            ..Default::default()
        };
        for name in input.object_attributes.iter().flat_map(|list| list.as_str().split(',')) {
            match name.trim() {
                ObjectAttributes::ETAG => output.e_tag = etag(&object.etag),
                ObjectAttributes::OBJECT_SIZE => output.object_size = Some(object.size as i64),
                ObjectAttributes::CHECKSUM => output.checksum = object.checksum.clone().map(show),
                ObjectAttributes::OBJECT_PARTS => {
                    output.object_parts = page(object, &found.attributes.parts, &input)?;
                }
                ObjectAttributes::STORAGE_CLASS => {
                    output.storage_class = Some(StorageClass::from_static(StorageClass::STANDARD));
                }
                other => fail!(InvalidArgument, "an object has no attribute {other:?}"),
            }
        }
        let mut answer = S3Response::new(output);
        answer.extensions.insert(BareEtag);
        Ok(answer)
    }
}

/// Here a composite checksum doesn't end with its number of parts.
fn show(checksum: Checksum) -> dto::Checksum {
    let checksum_type = Some(checksum::kind(checksum.parts.is_some()));
    let mut shown = dto::Checksum { checksum_type, ..Default::default() };
    checksum::fill(fields!(shown &mut), Some(&Checksum { parts: None, ..checksum }));
    shown
}

fn page(
    object: &Object,
    layout: &PartLayout,
    input: &GetObjectAttributesInput,
) -> Result<Option<GetObjectAttributesParts>> {
    let (after, limit) = (input.part_number_marker.unwrap_or(0), listing::limit(input.max_parts)?);
    let listed = (1..).zip(layout.iter()).filter(|(number, _)| *number > after).take(limit);
    let parts = Vec::from_iter(listed.map(|(number, found)| {
        let size = Some((found.range.end - found.range.start) as i64);
        let mut part = ObjectPart { part_number: Some(number), size, ..Default::default() };
        checksum::fill(fields!(part &mut), checksum_of(object, &found).as_ref());
        part
    }));
    let (count, last) = (layout.count() as i32, parts.last().and_then(|part| part.part_number));
    Ok((count > 0).then(|| GetObjectAttributesParts {
        total_parts_count: Some(count),
        part_number_marker: Some(after),
        next_part_number_marker: last,
        max_parts: Some(limit as i32),
        is_truncated: Some(last.unwrap_or(after) < count),
        parts: Some(parts),
    }))
}
