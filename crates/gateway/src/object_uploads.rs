//! Making one of S3's objects: from bytes that are sent, from a [resumable] upload, or from a blob
//! that the cluster has. Each is checked against the content ID that the client gives.

use std::{str::FromStr, sync::Arc};

use axum::{
    extract::Path,
    http::{HeaderMap, StatusCode},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use client::{Client, Error::Denied, RequestStart, Transfer};
use protocol::{
    CommitNumber, IdempotencyKey, Right,
    catalog::{
        Attributes, CatalogError, CommitBlob, CommittedBlob, Duplicate, Ending, Expect, GetObject,
        Name, Naming, Object, Placement, Reference, Refusal, RefuseWrite, SIZE_HEADER, Since,
    },
    objects::{NameBlob, NewObject, ObjectSummary, SavedObject},
};
use s3::{BackgroundMd5, validation};
use telemetry::{Fetched, RequestContext};

use crate::{
    Answer, Gateway,
    auth::Adder,
    blobs::{Bytes, Incoming},
    etag::{self, EtagHasher},
    json::Json,
    objects::unless_edited,
    problem::Problem,
    resumable,
};

/// A request for an object, which has been checked and dated.
struct ObjectWrite {
    name: Name,
    new: NewObject,
    attributes: Attributes,
    expect: Expect,
    start: RequestStart,
    /// A later edit of this overtakes it, as of a copy's source.
    copy_of: Option<Name>,
}

impl ObjectWrite {
    async fn begin(adder: &Adder, bucket: &str, new: NewObject) -> Result<ObjectWrite, Problem> {
        let client = &adder.for_keys(bucket, &new.key)?.client;
        let (name, attributes) =
            (validation::name(bucket, &new.key)?, new.attributes.clone().into());
        validation::attributes(&attributes)?;
        new.etag.as_deref().map(validation::etag).transpose()?;
        let expect = if adder.grant.covers(Right::Write, bucket, &new.key) {
            Expect::Anything
        } else {
            Expect::NoOther
        };
        match client.start_of_put(&name, None).await {
            Err(refusal @ Denied(_)) => Err(match refuse(client, &name).await? {
                Refusal::Stands => refusal.into(),
                _ => Denied(CatalogError::Overtaken).into(),
            }),
            start => {
                Ok(ObjectWrite { name, new, attributes, expect, start: start?, copy_of: None })
            }
        }
    }

    /// Takes in when its upload began, if the client says. That was no later than this request.
    fn resume(&mut self, headers: &HeaderMap) -> Result<Option<CommitNumber>, Problem> {
        let Some(began) = parsed(headers, Since::BEGAN_HEADER)? else {
            // Bytes that come with a date, as a mirror's do, may be of any age. So no upload goes before them.
            if self.new.modified.is_some() {
                self.start.forget_time();
            }
            return Ok(None);
        };
        let at: Option<IdempotencyKey> = parsed(headers, Since::BEGAN_AT_HEADER)?;
        self.start.move_back(CommitNumber(began), at.map(|it| it.issued()));
        Ok(Some(self.start.began_in))
    }

    /// `etag` is what the bytes have given.
    fn object(&mut self, size: u64, etag: String) -> client::Result<Object> {
        if self.new.etag.as_ref().is_some_and(|given| *given != etag) {
            return Err(client::Error::Invalid(
                "that ETag is not the one that the bytes give".into(),
            ));
        }
        self.attributes.parts = etag::layout(&self.new, size)?;
        Ok(Object {
            blob: self.new.id,
            size,
            etag,
            checksum: None,
            modified: self.modified(),
            multipart: None,
            named: None,
            began_in: self.start.began_in,
        })
    }

    fn modified(&self) -> std::time::SystemTime {
        let now = self.start.date;
        self.new.modified.map_or(now, |given| now.min(given.into()))
    }

    fn reference(&self, object: Object) -> Reference {
        let (name, attributes, expect) =
            (self.name.clone(), self.attributes.clone(), self.expect.clone());
        Reference::Name(
            Naming {
                name,
                object,
                attributes,
                expect,
                copy_of: self.copy_of.clone(),
                original: None,
                is_of_copied_parts: false,
            }
            .into(),
        )
    }

    async fn current(&self, client: &Client) -> client::Result<Option<(Object, Attributes)>> {
        match client.ask_with_retries(&GetObject(self.name.clone())).await {
            Err(Denied(CatalogError::NoSuchKey)) => Ok(None),
            found => found.map(Some),
        }
    }

    /// If the key has these bytes already, only its attributes change. So it keeps its ETag, its
    /// checksum and its parts, also when the bytes were lost and are sent again.
    fn keep(&mut self, current: Option<(Object, Attributes)>) -> Option<Object> {
        let (same, attributes) = current.filter(|(it, _)| {
            it.blob == self.new.id && self.new.etag.as_ref().is_none_or(|etag| *etag == it.etag)
        })?;
        self.attributes.parts = attributes.parts;
        let began_in = self.start.began_in;
        Some(Object { modified: self.modified(), multipart: None, began_in, ..same })
    }

    fn answer(self, object: Object) -> Answer<ObjectSummary> {
        Ok(Json(ObjectSummary::new(self.name.key, object, false)))
    }
}

fn parsed<T: FromStr>(headers: &HeaderMap, name: &str) -> Result<Option<T>, Problem> {
    let why =
        || Problem::new(StatusCode::BAD_REQUEST, format!("{name} must be from GET /v1/since"));
    headers
        .get(name)
        .map(|it| it.to_str().ok().and_then(|it| it.parse().ok()).ok_or_else(why))
        .transpose()
}

async fn refuse(client: &Client, name: &Name) -> client::Result<Refusal> {
    client
        .refuse_write(RefuseWrite { name: name.clone(), size: None, upload: None, unmet: None })
        .await
}

fn object_in(committed: CommittedBlob) -> Object {
    committed.object.expect("it was given a name")
}

/// Save a blob as an object
///
/// The answer comes only once the blob is certified. It is 400 if the bytes don't hash to the ID.
#[utoipa::path(
    put, path = "/v1/buckets/{bucket}/object",
    params(
        ("bucket" = String, Path),
        ("Shardtide-Object" = String, Header, description = "A `NewObject`, as JSON in Base64"),
        ("Shardtide-Began" = Option<u64>, Header,
            description = "For a retry: `began`, from `GET /v1/since` before the first try"),
        ("Shardtide-Began-At" = Option<String>, Header, description = "`since`, from the same answer"),
    ),
    request_body(content = Bytes, content_type = "application/octet-stream"),
    responses((status = 200, body = ObjectSummary)),
)]
pub async fn put_object(
    adder: Adder,
    Path(bucket): Path<String>,
    headers: HeaderMap,
    mut incoming: Incoming,
) -> Answer<ObjectSummary> {
    let gateway = adder.for_bucket(&bucket)?;
    let json = headers.get(NewObject::HEADER).and_then(|it| BASE64_STANDARD.decode(it).ok());
    let new = serde_json::from_slice(&json.unwrap_or_default()).map_err(|why| {
        let why = format!("Shardtide-Object must describe the object, as JSON in Base64: {why}");
        Problem::new(StatusCode::BAD_REQUEST, why)
    })?;
    gateway.client.screen(Transfer::Upload)?;
    let mut write = ObjectWrite::begin(&adder, &bucket, new).await?;
    write.resume(&headers)?;
    let kept = write.keep(write.current(&gateway.client).await?);
    // Bytes that pass through get their MD5, whatever their size.
    let mut hasher = if kept.is_some() { None } else { EtagHasher::of(&write.new, 0)? };
    let md5 = hasher.take_if(|it| !it.is_of_parts()).map(|_| BackgroundMd5::start());
    let mut upload = gateway.client.upload().await?.beside(Some(&write.name));
    while let Some(bytes) = upload.wait_for(incoming.next()).await?? {
        hasher.iter_mut().for_each(|it| it.update(&bytes));
        if let Some(md5) = &md5 {
            md5.update(bytes.clone()).await;
        }
        upload.write(bytes).await?;
    }
    let staged = upload.stage_for_name().await?;
    if staged.id != write.new.id {
        return Err(client::Error::WrongId { expected: write.new.id, actual: staged.id }.into());
    }
    let etag = match md5 {
        Some(md5) => hex::encode(md5.finish().await),
        None => hasher.map_or_else(|| etag::from_id(staged.id), EtagHasher::finish),
    };
    let object = kept.map_or_else(|| write.object(staged.size, etag), Ok)?;
    let reference = write.reference(object);
    let object = object_in(staged.commit_blob(reference).await?);
    gateway.meters.uploaded.inc_by(object.size);
    write.answer(object)
}

/// Make an object of an upload's parts, or of a blob that the cluster has
///
/// If a part is missing or has been lost, the answer is 409. If the key has other bytes from an upload
/// that began later, it keeps them, and this object counts as put just before. Where it can't, the answer
/// is 400. If the object is to have a given ETag, its bytes are read for that.
/// A large one then gets 503 every few seconds, and the same request to the same gateway goes on from there.
#[utoipa::path(
    post, path = "/v1/buckets/{bucket}/object",
    params(
        ("bucket" = String, Path),
        ("Shardtide-Began" = Option<u64>, Header,
            description = "When the upload began, from `GET /v1/since`. Otherwise it did with its first part"),
        ("Shardtide-Began-At" = Option<String>, Header, description = "`since`, from the same answer"),
        ("Shardtide-Size" = Option<u64>, Header,
            description = "The blob's size, if each part has given its offset. It is 409 unless they join up to that"),
        ("Shardtide-Unless-Edited" = Option<String>, Header,
            description = "Another key, percent-encoded. It is 503 if that was edited after `Shardtide-Since`"),
    ),
    responses((status = 200, body = ObjectSummary)),
)]
pub async fn name_blob(
    adder: Adder,
    Path(bucket): Path<String>,
    headers: HeaderMap,
    Json(NameBlob { object, parts }): Json<NameBlob>,
) -> Answer<ObjectSummary> {
    let mut write = ObjectWrite::begin(&adder, &bucket, object).await?;
    write.copy_of =
        unless_edited(&headers)?.map(|key| validation::name(&bucket, &key)).transpose()?;
    let client = &adder.any_scope().client;
    let began_in = write.resume(&headers)?;
    // A rebuild forgets that a put has found the key's bytes saved, which may have been since.
    let history = &client.view()?.fleet.history;
    let may_be_older = began_in.is_some_and(|it| it.0 > 0 && history.was_recovered_after(it))
        && write.current(client).await?.is_some_and(|(it, _)| it.blob != write.new.id);
    let outcome = match parts {
        _ if may_be_older => Err(Denied(CatalogError::Superseded)),
        Some(parts) => {
            // For zero the ledger takes the upload's.
            write.start.began_in = began_in.unwrap_or_default();
            let size = resumable::bytes_in(&headers, SIZE_HEADER)?;
            name_parts(&adder, &mut write, parts, size).await
        }
        None => name_existing(adder.for_copy(write.new.id).await?, &mut write, began_in).await,
    };
    let object = match outcome {
        Err(Denied(why)) if why != CatalogError::Overtaken => {
            earlier_or(client, &write, why).await?
        }
        outcome => outcome?,
    };
    write.answer(object)
}

/// The object that an earlier try has made, or else this refusal.
async fn earlier_or(
    client: &Arc<Client>,
    write: &ObjectWrite,
    refusal: CatalogError,
) -> client::Result<Object> {
    let id = write.new.id;
    let is_as_asked = |(it, attributes): (Object, Attributes)| {
        it.blob == id && attributes.is_same_but_for_lock(&write.attributes)
    };
    let object = match refuse(client, &write.name).await? {
        Refusal::Written { object, is_retry: true } if object.blob == id => *object,
        _ if refusal == CatalogError::NoSuchUpload
            && write.current(client).await?.is_some_and(is_as_asked) =>
        {
            client.confirm_object(write.name.clone(), id).await?
        }
        Refusal::Written { object, .. } if object.blob == id => {
            return Err(CatalogError::Overtaken.into());
        }
        _ => return Err(refusal.into()),
    };
    match client.confirm_again(id).await {
        // Somebody has taken its name away since, and its grace is over.
        Err(Denied(CatalogError::Deleted)) => {}
        confirmed => confirmed?,
    }
    resumable::check_durable(client).await.map(|()| object)
}

/// Make sure that a key has these bytes, before taking a file for saved
///
/// Unlike a look at the object, this keeps out any earlier deletion or put that has been held up. If the
/// key has other bytes, the answer is 409.
#[utoipa::path(
    post, path = "/v1/buckets/{bucket}/object/confirm", params(("bucket" = String, Path)),
    responses((status = 200, body = ObjectSummary)),
)]
pub async fn confirm_object(
    adder: Adder,
    Path(bucket): Path<String>,
    Json(SavedObject { key, id }): Json<SavedObject>,
) -> Answer<ObjectSummary> {
    let client = &adder.for_keys(&bucket, &key)?.client;
    let object = client.confirm_object(validation::name(&bucket, &key)?, id).await?;
    futures::try_join!(client.check_not_lost(id), resumable::check_durable(client))?;
    Ok(Json(ObjectSummary::new(key, object, false)))
}

async fn name_parts(
    adder: &Adder,
    write: &mut ObjectWrite,
    parts: u32,
    size: Option<u64>,
) -> client::Result<Object> {
    let (gateway, id) = (adder.any_scope(), write.new.id);
    let client = &gateway.client;
    let kept = write.keep(write.current(client).await?);
    let (parts, _permit) = resumable::parts_of(client, adder, id, parts, size).await?;
    let object = match kept {
        Some(same) => same,
        None => {
            let stripes = Vec::from_iter(parts.iter().flat_map(|it| &it.stripes).copied());
            let etag = gateway.readings.etag_of(client, &write.new, &stripes).await?;
            write.object(parts.iter().map(|it| it.size).sum(), etag)?
        }
    };
    let staged = client.assemble(resumable::upload_of(adder, id), &parts, id).await?;
    let reference = write.reference(object);
    match staged.commit_blob(reference).await.map(object_in) {
        // Or every later upload of this file would resume it, and be refused too.
        Err(older @ Denied(CatalogError::Superseded)) => {
            client.abort_multipart(resumable::upload_of(adder, id)).await.and(Err(older))
        }
        made => made.inspect(|object| _ = gateway.meters.uploaded.inc_by(object.size)),
    }
}

/// With `began_in` it ends an upload that has no parts: it needed none, or another has taken them.
async fn name_existing(
    Gateway { client, readings, .. }: &Gateway,
    write: &mut ObjectWrite,
    began_in: Option<CommitNumber>,
) -> client::Result<Object> {
    let id = write.new.id;
    let blob = client.find_with_retries(id).await?;
    if let Duplicate::Lost(_) = client.examine(id).await? {
        let why = "too few nodes have the blob's bytes; upload it again";
        return Err(client::Error::unavailable(protocol::Cause::Nodes, why));
    }
    let current = write.current(client).await?;
    if let Some(began_in) = began_in {
        let ending = Ending {
            blob: id,
            began_in,
            came_by: write.start.came_by,
            date: write.modified(),
            has_condition: began_in.0 == 0 || !matches!(write.expect, Expect::Anything),
            must_be_last: false,
            is_long: true,
        };
        // This upload may have committed nothing, and then a later one has the same number.
        let is_tied = |it: &Object| ending.came_by.is_none() && it.began_in == began_in;
        let is_refused = |it: &Object| {
            ending.place(it, &[]) == Placement::Nowhere
                || began_in.0 > 0 && it.blob != id && is_tied(it)
        };
        if current.as_ref().is_some_and(|it| is_refused(&it.0)) {
            return Err(CatalogError::Superseded.into());
        }
    }
    let object = match write.keep(current) {
        Some(same) => same,
        None => {
            RequestContext::note_fetched(Fetched {
                id,
                name: None,
                bytes: blob.size,
                is_copy: true,
            });
            let etag = readings.etag_of(client, &write.new, &blob.stripes).await?;
            write.object(blob.size, etag)?
        }
    };
    let commit = CommitBlob { id, source: None, reference: write.reference(object) };
    client.commit_blob(commit).await.map(object_in)
}
