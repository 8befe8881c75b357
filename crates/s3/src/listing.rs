//! The four lists of a bucket, which are one walk in different words.

use std::{
    collections::BTreeSet,
    time::{SystemTime, UNIX_EPOCH},
};

use axum::http::Extensions;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::{
    ContentId,
    catalog::{
        self, GetObject, ListMultiparts, ListObjects, ListVersions, ListedVersion, PAGE, Page,
        Version, Walk,
    },
};
use s3s::{S3Request, S3Response, dto::*, s3_error};

use crate::{
    Archive, checksum,
    old_rclone::OldRclone,
    read::to_the_second,
    s5cmd::{Bookmark, S5cmd},
    terms::{self, Reply, Result, etag, fail, initiator, owner},
    version_page::{Entry, VersionPage},
    versioning, xml,
};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// A walk, and how its answer is to be written.
struct Listing {
    walk: Walk,
    /// XML can't carry every key, so clients may ask for them as in a URL.
    escape: bool,
    /// Its [`Bookmark`]'s, if it has had to wait.
    began: Option<SystemTime>,
}

/// A page in S3's terms.
struct Shown<T> {
    entries: Option<Vec<T>>,
    folders: Option<Vec<CommonPrefix>>,
    /// The last key or folder, if there are more.
    last: Option<String>,
}

/// The four inputs have these fields in common, but no trait.
macro_rules! listing {
    ($input:ident, after: $after:expr, limit: $limit:expr) => {{
        let walk = Walk {
            bucket: $input.bucket.clone(),
            prefix: $input.prefix.clone().unwrap_or_default(),
            delimiter: $input.delimiter.clone().unwrap_or_default(),
            after: $after.clone().unwrap_or_default(),
            limit: limit($limit)?,
        };
        Listing::new(walk, $input.encoding_type.as_ref())?
    }};
}

pub fn limit(asked: Option<i32>) -> Result<usize> {
    let negative = |_| s3_error!(InvalidArgument, "a list's length can't be negative");
    Ok(asked.map_or(Ok(PAGE), usize::try_from).map_err(negative)?.min(PAGE))
}

impl Listing {
    fn new(walk: Walk, encoding: Option<&EncodingType>) -> Result<Listing> {
        if encoding.is_some_and(|encoding| encoding.as_str() != EncodingType::URL) {
            fail!(InvalidArgument, "the only encoding-type is url");
        }
        Ok(Listing { walk, escape: encoding.is_some(), began: None })
    }

    fn resume(&mut self, bookmark: Option<Bookmark>) {
        if let Some(Bookmark { began, after }) = bookmark {
            (self.began, self.walk.after) = (Some(began), after);
        }
    }

    /// For the page after `last`, if this one has come by a bookmark.
    fn bookmark(&self, last: Option<&String>) -> Option<String> {
        Some(Bookmark { began: self.began?, after: last?.clone() }.write())
    }

    fn write(&self, key: &str) -> String {
        if self.escape { utf8_percent_encode(key, ESCAPED).to_string() } else { key.into() }
    }

    /// S3 may give fewer keys than were asked for, and clients go by `IsTruncated`.
    fn fit<T>(&self, mut page: Page<T>) -> Page<T> {
        page.shorten(|key| self.write(key).chars().map(xml::most_bytes).sum());
        page
    }

    fn maybe(&self, key: Option<&String>) -> Option<String> {
        key.map(|key| self.write(key))
    }

    fn prefix(&self) -> Option<String> {
        Some(self.write(&self.walk.prefix))
    }

    fn delimiter(&self) -> Option<String> {
        self.maybe(Some(&self.walk.delimiter).filter(|delimiter| !delimiter.is_empty()))
    }

    fn show<T, U>(&self, page: Page<T>, entry: impl Fn(Option<String>, T) -> U) -> Shown<U> {
        let last = page.entries.last().filter(|_| page.truncated).map(|(key, _)| key.clone());
        let (mut entries, mut folders) = (vec![], vec![]);
        for (key, value) in page.entries {
            match (Some(self.write(&key)), value) {
                (key, Some(value)) => entries.push(entry(key, value)),
                (prefix, None) => folders.push(CommonPrefix { prefix }),
            }
        }
        Shown { entries: Some(entries), folders: Some(folders), last }
    }
}

/// Marks a request that asks to copy out what is left.
#[derive(Clone)]
pub struct Rescue;

struct Listed {
    object: catalog::Object,
    is_lost: bool,
}

/// `GLACIER` is S3's word for an object that exists and can't be read. A lost one has no ETag and is a
/// byte too long, so that no copy of it compares as equal, even by size alone.
fn object(
    key: Option<String>,
    Listed { object, is_lost }: &Listed,
    owner: Option<Owner>,
) -> Object {
    let class = if *is_lost { ObjectStorageClass::GLACIER } else { ObjectStorageClass::STANDARD };
    Object {
        key,
        size: Some(object.size as i64 + i64::from(*is_lost)),
        e_tag: etag(&object.etag).filter(|_| !is_lost),
        last_modified: Some(to_the_second(object.date()).into()),
        checksum_algorithm: object.checksum.as_ref().map(|c| vec![checksum::name_of(c.algorithm)]),
        checksum_type: object.checksum.as_ref().map(|c| checksum::kind(c.parts.is_some())),
        storage_class: Some(ObjectStorageClass::from_static(class)),
        owner,
        restore_status: None,
    }
}

/// s5cmd deletes its copy of what is `GLACIER`, and of what is dated after its listing `began`.
fn for_s5cmd(
    mut shown: Object,
    found: &Listed,
    release: S5cmd,
    began: Option<SystemTime>,
) -> Object {
    let mut date = to_the_second(found.object.date());
    // It must not try to fetch it over a good copy, but should upload that.
    if found.is_lost && release == S5cmd::Older {
        (shown.size, date) = (Some(found.object.size as i64), UNIX_EPOCH);
    }
    shown.last_modified = Some(date.min(began.unwrap_or(date)).into());
    shown.storage_class = Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD));
    shown
}

fn object_version(
    object: Object,
    version_id: Option<String>,
    is_latest: Option<bool>,
) -> ObjectVersion {
    ObjectVersion {
        key: object.key,
        size: object.size,
        e_tag: object.e_tag,
        last_modified: object.last_modified,
        checksum_algorithm: object.checksum_algorithm,
        checksum_type: object.checksum_type,
        version_id,
        is_latest,
        storage_class: object.storage_class.map(|it| it.as_str().to_owned().into()),
        owner: object.owner,
        restore_status: None,
    }
}

impl Archive {
    /// A page with a lost object is refused, since any answer would mislead a tool that syncs by it. It
    /// would skip the object if that were listed, delete its own copy if it were left out, and overwrite
    /// that if it were shown as different. So only a rescue, which has no copy yet, gets the last.
    /// s5cmd does the most harm when it is refused, so it gets the last too.
    async fn objects(
        &self,
        listing: &Listing,
        request: &Extensions,
        owner: Option<Owner>,
    ) -> Result<Shown<Object>> {
        let page = listing.fit(self.client.ask(&ListObjects(listing.walk.clone())).await?);
        let s5cmd = request.get::<S5cmd>();
        let blobs = page.entries.iter().filter_map(|(_, it)| Some(it.as_ref()?.blob));
        let lost = match s5cmd {
            Some(_) => self.client.lost_blobs(blobs.collect()).await?,
            None => {
                self.lost_in(listing, &page, |object| Some((object.blob, true)), request).await?
            }
        };
        Ok(listing.show(page, |key, found| {
            let found = Listed { is_lost: lost.contains(&found.blob), object: found };
            let shown = object(key, &found, owner.clone());
            match s5cmd {
                Some(&release) => for_s5cmd(shown, &found, release, listing.began),
                None => shown,
            }
        }))
    }

    /// What to show a rescue as lost. Any other request fails if a current version is. `blob_of` also says whether one is current.
    async fn lost_in<T>(
        &self,
        listing: &Listing,
        page: &Page<T>,
        blob_of: fn(&T) -> Option<(ContentId, bool)>,
        request: &Extensions,
    ) -> Result<BTreeSet<ContentId>> {
        if page.entries.is_empty() || request.get::<Rescue>().is_none() {
            self.check_is_no_lost_object(&listing.walk).await?;
        }
        if page.entries.is_empty() && request.get::<OldRclone>().is_some() {
            self.check_is_no_object(&listing.walk).await?;
        }
        let blobs =
            || page.entries.iter().filter_map(|(key, it)| Some((key, blob_of(it.as_ref()?)?)));
        let lost = self.client.lost_blobs(blobs().map(|(_, (blob, _))| blob).collect()).await?;
        if request.get::<Rescue>().is_some() {
            return Ok(lost);
        }
        if let Some((key, _)) =
            blobs().find(|(_, (blob, is_current))| *is_current && lost.contains(blob))
        {
            let why = format!(
                "too few nodes have the bytes of {key:?}; unless they come back, upload it again; \
                 a reader's access key with `-rescue` added to it can copy the rest, into an empty folder"
            );
            return Err(client::Error::unavailable(protocol::Cause::Nodes, why).into());
        }
        Ok(BTreeSet::new())
    }

    /// rclone takes an object whose `HEAD` fails for a folder, and would mirror that as an empty one.
    async fn check_is_no_lost_object(&self, Walk { bucket, prefix, .. }: &Walk) -> Result<()> {
        if let Some(name) = prefix.strip_suffix('/').and_then(|key| terms::name(bucket, key).ok())
            && self.client.may_have_losses()?
            && let Ok((object, _)) = self.client.call(&GetObject(name)).await?
        {
            self.client.check_not_lost(object.blob).await?;
        }
        Ok(())
    }

    pub async fn list_objects(
        &self,
        S3Request { input, extensions, .. }: S3Request<ListObjectsInput>,
    ) -> Reply<ListObjectsOutput> {
        let mut listing = listing!(input, after: input.marker, limit: input.max_keys);
        listing.resume(input.marker.as_deref().and_then(Bookmark::parse));
        let shown = self.objects(&listing, &extensions, owner()).await?;
        Ok(S3Response::new(ListObjectsOutput {
            name: Some(input.bucket),
            prefix: listing.prefix(),
            delimiter: listing.delimiter(),
            marker: Some(listing.write(&listing.walk.after)),
            max_keys: Some(listing.walk.limit as i32),
            encoding_type: input.encoding_type,
            is_truncated: Some(shown.last.is_some()),
            next_marker: listing
                .bookmark(shown.last.as_ref())
                .or(listing.maybe(shown.last.as_ref())),
            contents: shown.entries,
            common_prefixes: shown.folders,
            ..Default::default()
        }))
    }

    pub async fn list_objects_v2(
        &self,
        S3Request { input, extensions, .. }: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let bookmark = input.continuation_token.as_deref().and_then(Bookmark::parse);
        let token = input.continuation_token.as_ref().filter(|token| !token.is_empty());
        let after = match token.filter(|_| bookmark.is_none()) {
            None => input.start_after.clone(),
            Some(token) => match hex::decode(token).map(String::from_utf8) {
                Ok(Ok(key)) => Some(key),
                _ => fail!(InvalidArgument, "the continuation token is not one of ours"),
            },
        };
        let mut listing = listing!(input, after: after, limit: input.max_keys);
        listing.resume(bookmark);
        let owner = owner().filter(|_| input.fetch_owner == Some(true));
        let shown = self.objects(&listing, &extensions, owner).await?;
        let count = shown.entries.iter().flatten().count() + shown.folders.iter().flatten().count();
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: listing.prefix(),
            delimiter: listing.delimiter(),
            start_after: listing.maybe(input.start_after.as_ref()),
            continuation_token: input.continuation_token,
            max_keys: Some(listing.walk.limit as i32),
            key_count: Some(count as i32),
            encoding_type: input.encoding_type,
            is_truncated: Some(shown.last.is_some()),
            next_continuation_token: listing
                .bookmark(shown.last.as_ref())
                .or(shown.last.map(hex::encode)),
            contents: shown.entries,
            common_prefixes: shown.folders,
            ..Default::default()
        }))
    }

    pub async fn list_object_versions(
        &self,
        S3Request { input, extensions, .. }: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        let listing = listing!(input, after: input.key_marker, limit: input.max_keys);
        let after =
            versioning::parse(input.version_id_marker.as_deref().filter(|id| !id.is_empty()))?;
        if after.is_some() && listing.walk.after.is_empty() {
            fail!(InvalidArgument, "version-id-marker goes with key-marker");
        }
        let page = listing.fit(self.client.ask(&ListVersions(listing.walk.clone(), after)).await?);
        let blob_of = |it: &ListedVersion| Some((it.version.object()?.blob, it.is_latest));
        let lost = self.lost_in(&listing, &page, blob_of, &extensions).await?;
        // Not `null`, which has no place among its key's versions once it has been removed.
        let last_version = page.entries.last().and_then(|(_, it)| Some(it.as_ref()?.version.id()));
        let shown = listing.show(page, |key, ListedVersion { version, is_latest, date }| {
            let (version_id, is_latest) = (Some(version.name().to_string()), Some(is_latest));
            let last_modified = Some(SystemTime::from(date.unwrap_or(version.date())).into());
            match version {
                Version::Object(found) => {
                    let listed = Listed { is_lost: lost.contains(&found.blob), object: *found };
                    let object = object(key, &listed, owner());
                    Entry::Version(object_version(object, version_id, is_latest).into())
                }
                Version::Marker(_) => Entry::Marker(DeleteMarkerEntry {
                    key,
                    version_id,
                    is_latest,
                    last_modified,
                    owner: owner(),
                }),
            }
        });
        let rest = ListObjectVersionsOutput {
            name: Some(input.bucket),
            prefix: listing.prefix(),
            delimiter: listing.delimiter(),
            key_marker: Some(listing.write(&listing.walk.after)),
            version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
            max_keys: Some(listing.walk.limit as i32),
            encoding_type: input.encoding_type,
            is_truncated: Some(shown.last.is_some()),
            next_key_marker: listing.maybe(shown.last.as_ref()),
            next_version_id_marker: shown.last.and(last_version).map(|id| id.to_string()),
            common_prefixes: shown.folders,
            ..Default::default()
        };
        let mut answer = S3Response::new(ListObjectVersionsOutput::default());
        answer.extensions.insert(VersionPage::new(&rest, &shown.entries.unwrap_or_default()));
        Ok(answer)
    }

    pub async fn list_multipart_uploads(
        &self,
        S3Request { input, .. }: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let listing = listing!(input, after: input.key_marker, limit: input.max_uploads);
        let after =
            input.upload_id_marker.as_ref().filter(|id| !id.is_empty()).map(|id| id.parse());
        let after = after.transpose().map_err(|_| s3_error!(InvalidArgument, "no such marker"))?;
        let page =
            listing.fit(self.client.ask(&ListMultiparts(listing.walk.clone(), after)).await?);
        let last_id = page.entries.last().and_then(|(_, upload)| Some(upload.as_ref()?.id));
        let shown = listing.show(page, |key, upload| MultipartUpload {
            key,
            upload_id: Some(upload.id.to_string()),
            initiated: Some(upload.began.into()),
            checksum_algorithm: upload.algorithm.map(checksum::name_of),
            checksum_type: upload.algorithm.map(|_| checksum::kind(upload.composite)),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            owner: owner(),
            initiator: initiator(),
        });
        Ok(S3Response::new(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: listing.prefix(),
            delimiter: listing.delimiter(),
            key_marker: Some(listing.write(&listing.walk.after)),
            upload_id_marker: Some(input.upload_id_marker.unwrap_or_default()),
            max_uploads: Some(listing.walk.limit as i32),
            encoding_type: input.encoding_type,
            is_truncated: Some(shown.last.is_some()),
            next_key_marker: listing.maybe(shown.last.as_ref()),
            next_upload_id_marker: shown.last.and(last_id).map(|id| id.to_string()),
            uploads: shown.entries,
            common_prefixes: shown.folders,
            ..Default::default()
        }))
    }
}
