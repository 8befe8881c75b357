//! The tags of versions and of buckets.

use axum::http::{HeaderMap, StatusCode};
use protocol::catalog::{BucketSetting, Tags, VersionChange};
use s3s::{S3Request, S3Response, dto::*, xml::Deserializer};

use crate::{
    Archive,
    incoming::Incoming,
    terms::{Reply, Result, fail},
    versioning::{self, version_of},
    xml,
};

/// S3's limits.
pub const MOST_OF_OBJECT: usize = 10;
const MOST_OF_BUCKET: usize = 50;

pub fn parse(given: impl IntoIterator<Item = Tag>, most: usize) -> Result<Tags> {
    let mut tags = Tags::new();
    for Tag { key, value } in given {
        let (Some(key), Some(value)) = (key, value) else {
            fail!(MalformedXML, "a tag has a key and a value");
        };
        if !(1..=128).contains(&key.encode_utf16().count()) || value.encode_utf16().count() > 256 {
            fail!(InvalidTag, "a tag's key has 1 to 128 characters, and its value at most 256");
        }
        let mut characters = key.chars().chain(value.chars());
        if key.starts_with("aws:") || characters.any(|it| it.is_control() || !xml::is_legal(it)) {
            fail!(InvalidTag, "a tag can't begin with aws:, or have a control character");
        }
        if tags.insert(key, value).is_some() || tags.len() > most {
            fail!(InvalidTag, "there can be {most} tags at most, each with a key of its own");
        }
    }
    Ok(tags)
}

/// Those that a write gives its object.
pub fn asked(headers: &HeaderMap) -> Result<Tags> {
    let text = headers.get("x-amz-tagging").map(|it| it.as_bytes()).unwrap_or_default();
    if percent_encoding::percent_decode(text).decode_utf8().is_err() {
        fail!(InvalidTag, "tags are in UTF-8");
    }
    let pairs = form_urlencoded::parse(text).into_owned();
    parse(pairs.map(|(key, value)| Tag { key: Some(key), value: Some(value) }), MOST_OF_OBJECT)
}

/// Those in the body of `CreateBucket`, which `s3s` skips.
pub fn of_new_bucket(xml: &[u8]) -> Result<Tags> {
    let mut given: Vec<Tag> = vec![];
    let read = Deserializer::new(xml).for_each_element(|root, _| {
        root.for_each_element(|child, name| match name {
            b"Tags" => child.list_content::<Tag>("Tag").map(|tags| given.extend(tags)),
            _ => child.content::<String>().map(drop),
        })
    });
    if read.is_err() {
        fail!(MalformedXML, "a tag has a key and a value");
    }
    parse(given, MOST_OF_BUCKET)
}

pub fn show(tags: Tags) -> TagSet {
    tags.into_iter().map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
}

impl Archive {
    pub async fn get_object_tagging(
        &self,
        S3Request { input, .. }: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        let found = self.version(version_of!(input)).await?;
        let (version_id, tag_set) =
            (versioning::show(found.shown_name()), show(found.attributes.tags));
        Ok(S3Response::new(GetObjectTaggingOutput { tag_set, version_id }))
    }

    pub async fn put_object_tagging(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutObjectTaggingInput>,
    ) -> Reply<PutObjectTaggingOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let change = VersionChange::Tags(parse(input.tagging.tag_set, MOST_OF_OBJECT)?);
        let version_id = self.change_version(version_of!(input), change).await?;
        Ok(S3Response::new(PutObjectTaggingOutput { version_id }))
    }

    pub async fn delete_object_tagging(
        &self,
        S3Request { input, .. }: S3Request<DeleteObjectTaggingInput>,
    ) -> Reply<DeleteObjectTaggingOutput> {
        let change = VersionChange::Tags(Tags::new());
        let version_id = self.change_version(version_of!(input), change).await?;
        Ok(S3Response::new(DeleteObjectTaggingOutput { version_id }))
    }

    pub async fn get_bucket_tagging(
        &self,
        request: S3Request<GetBucketTaggingInput>,
    ) -> Reply<GetBucketTaggingOutput> {
        let tag_set = show(self.settings(request.input.bucket).await?.tags);
        if tag_set.is_empty() {
            fail!(NoSuchTagSet, "the bucket has no tags");
        }
        Ok(S3Response::new(GetBucketTaggingOutput { tag_set }))
    }

    pub async fn put_bucket_tagging(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutBucketTaggingInput>,
    ) -> Reply<PutBucketTaggingOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let tags = parse(input.tagging.tag_set, MOST_OF_BUCKET)?;
        let mut answer = self.configure(input.bucket, BucketSetting::Tags(tags)).await?;
        answer.status = Some(StatusCode::NO_CONTENT);
        Ok(answer)
    }

    pub async fn delete_bucket_tagging(
        &self,
        request: S3Request<DeleteBucketTaggingInput>,
    ) -> Reply<DeleteBucketTaggingOutput> {
        self.configure(request.input.bucket, BucketSetting::Tags(Tags::new())).await
    }
}
