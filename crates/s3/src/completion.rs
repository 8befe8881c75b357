//! Completing a multipart upload.

use std::{collections::BTreeSet, time::Duration};

use axum::http::HeaderMap;
use base64::{Engine, prelude::BASE64_STANDARD};
use md5::{Digest, Md5};
use protocol::CommitNumber;
use protocol::catalog::{
    CatalogError, Checksum, GetBucketSettings, GetCompleted, GetObject, Multipart, Name, Naming,
    Object, Part, PartLayout, Reference, RefuseWrite,
};
use s3s::{
    S3Request,
    dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart},
    header::CONTENT_MD5,
};

use crate::{
    Archive,
    checksum::{self, ALGORITHMS, Hasher, fields},
    early::{self, Early},
    incoming::Incoming,
    location,
    multipart::Target,
    terms::{self, Error, Reply, Result, about, etag, fail},
};

type Request = S3Request<CompleteMultipartUploadInput>;

/// Of every part but the last, as in S3.
const LEAST_PART: u64 = 5 << 20;

/// How long a completion may keep its status and headers open. Clients wait for 30 s.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);

impl Archive {
    pub async fn complete_multipart_upload(
        &self,
        request: Request,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let (bucket, key) = (request.input.bucket.clone(), request.input.key.clone());
        let location =
            Some(location::of(request.uri.path(), &request.headers, &request.extensions));
        let archive = self.clone();
        let complete = async move |early| {
            let object = archive.complete_once(request, early).await?;
            let mut output = CompleteMultipartUploadOutput {
                location,
                bucket: Some(bucket),
                key: crate::xml::repeated(key),
                e_tag: etag(&object.etag),
                version_id: crate::versioning::written(&object),
                checksum_type: object.checksum.as_ref().map(|c| checksum::kind(c.parts.is_some())),
                ..Default::default()
            };
            checksum::fill(fields!(output &mut), object.checksum.as_ref());
            Ok(about(object.blob, output))
        };
        early::answer(complete, |output| output).await
    }

    /// A client whose answer was lost asks again, and gets the same. One that asks for another
    /// object than was made doesn't.
    async fn complete_once(self, request: Request, early: Early) -> Result<Object> {
        let input = &request.input;
        // Its checksums are the object's, and not its own body's.
        let md5 = request.headers.get(CONTENT_MD5);
        let md5 = HeaderMap::from_iter(md5.map(|md5| (CONTENT_MD5, md5.clone())));
        Incoming::verify_xml(&request.extensions, md5).await?;
        let target = Target::new(&input.bucket, &input.key, &input.upload_id)?;
        // Asked first, since that the upload is gone is a denial, which would wait for the nodes.
        if let Some(object) = self.completed(&target, &request).await? {
            return Ok(object);
        }
        let refusal = match self.complete(&target, &request, early).await {
            Err(Error(why)) if why.status_code().is_some_and(|code| code.is_client_error()) => why,
            outcome => return outcome,
        };
        // In this order, since until the refusal is noted another try may succeed.
        let refusal = self.noted(target.write(None), refusal.into()).await;
        self.completed(&target, &request).await?.ok_or(refusal)
    }

    /// The object, if an earlier try of this request has made it.
    async fn completed(&self, target: &Target, request: &Request) -> Result<Option<Object>> {
        let get = GetCompleted { id: target.id, name: target.name.clone() };
        match self.client.call_with_retries(&get).await? {
            Some(object) if is_asked(&object, request) => {
                match self.client.confirm_again(object.blob).await {
                    // Somebody has taken its name away since, and its grace is over.
                    Err(client::Error::Denied(CatalogError::Deleted)) => {}
                    confirmed => confirmed?,
                }
                Ok(Some(object))
            }
            _ => Ok(None),
        }
    }

    async fn complete(&self, target: &Target, request: &Request, early: Early) -> Result<Object> {
        let named = request.input.multipart_upload.iter().flat_map(|it| it.parts.iter().flatten());
        let named = BTreeSet::from_iter(named.filter_map(|part| part.part_number));
        let is_named = |number| named.contains(&(number as i32));
        let (mut upload, saved, _permit) = self.client.chosen_parts(target.id, is_named).await?;
        target.check(&upload)?;
        let listed = listed(request)?;
        let parts = choose(&saved, listed)?;
        let size: u64 = parts.iter().map(|part| part.size).sum();
        let checksum = checksum_of(&upload, &parts);
        check_claims(request, size, checksum.as_ref(), upload.composite)?;
        let name = target.name.clone();
        let expect = terms::expect(&request.headers, &self.grant, &name)?;
        self.precheck(&target.write(Some(size)), &expect).await?;

        let md5s: Vec<_> = parts.iter().filter_map(|part| part.md5).collect();
        let delay = self.delay_early_answer(&name, &upload);
        let id = early.if_slower_than(delay, self.client.identify(target.id, &parts)).await?;
        let staged = self.client.assemble_named(target.id, Some(&name), &parts, id).await?;
        let has_copy = parts.iter().any(|part| part.is_copy);
        let object = Object {
            blob: staged.id,
            size,
            etag: etag_of(&md5s),
            checksum,
            modified: upload.began,
            multipart: Some(target.id),
            named: None,
            began_in: if has_copy { CommitNumber(0) } else { upload.began_in },
        };
        // Its length counts from now.
        if let Some(retention) = &mut upload.attributes.lock.retention {
            retention.set_at.date = self.client.date().into();
        }
        let sizes = Vec::from_iter(parts.iter().map(|part| part.size));
        let digests = parts.iter().map(|part| Some(&part.checksum.as_ref()?.digest[..]));
        upload.attributes.parts =
            PartLayout::new(&sizes, object.checksum.as_ref().and_then(|_| digests.collect()));
        let naming = Naming {
            name,
            object: object.clone(),
            attributes: upload.attributes,
            expect,
            copy_of: None,
            original: None,
            is_of_copied_parts: parts.iter().all(|part| part.is_copy),
        };
        Ok(staged.commit_blob(Reference::Name(naming.into())).await?.object.unwrap_or(object))
    }

    /// An answer that has begun can give neither a version's ID nor a refusal. A value that began later
    /// refuses the upload unless it has the same bytes, which only their hash tells.
    async fn delay_early_answer(&self, name: &Name, upload: &Multipart) {
        let wait = async {
            let found = self.client.call(&GetObject(name.clone())).await;
            let settings = self.client.call(&GetBucketSettings(name.bucket.clone())).await;
            if matches!(found, Ok(Ok((it, _))) if it.began_in > upload.began_in)
                || matches!(settings, Ok(Ok(it)) if it.versioning.is_enabled())
            {
                std::future::pending().await
            }
        };
        tokio::time::timeout(LONGEST_SILENCE, wait).await.ok();
    }
}

impl Target {
    fn write(&self, size: Option<u64>) -> RefuseWrite {
        RefuseWrite { name: self.name.clone(), size, upload: Some(self.id), unmet: None }
    }
}

/// Whether this request would have made that object. Its parts are gone, but its ETag and a
/// composite checksum are hashes of theirs.
fn is_asked(object: &Object, request: &Request) -> bool {
    let Ok(listed) = listed(request) else { return false };
    let md5 = |part: &CompletedPart| hex::FromHex::from_hex(part.e_tag.as_ref()?.value()).ok();
    let md5s: Option<Vec<_>> = listed.iter().map(md5).collect();
    let composite = object.checksum.as_ref().filter(|checksum| checksum.parts.is_some());
    md5s.is_some_and(|md5s| etag_of(&md5s) == object.etag)
        && composite.is_none_or(|composite| may_compose(listed, composite))
        && check_claims(request, object.size, object.checksum.as_ref(), composite.is_some()).is_ok()
}

/// A request needn't give its parts' checksums.
fn may_compose(listed: &[CompletedPart], composite: &Checksum) -> bool {
    let mut hasher = Hasher::new(composite.algorithm);
    for part in listed {
        let mut claims = fields!(part &).into_iter().zip(ALGORITHMS);
        let Some((Some(claim), _)) =
            claims.find(|&(_, it)| it == checksum::field_of(composite.algorithm))
        else {
            return true;
        };
        hasher.update(&BASE64_STANDARD.decode(claim).unwrap_or_default());
    }
    hasher.finish().digest == composite.digest
}

fn etag_of(md5s: &[[u8; 16]]) -> String {
    format!("{}-{}", hex::encode(Md5::digest(md5s.as_flattened())), md5s.len())
}

/// What the request says of the object as a whole.
fn check_claims(
    S3Request { input, headers, .. }: &Request,
    size: u64,
    checksum: Option<&Checksum>,
    composite: bool,
) -> Result<()> {
    if input.mpu_object_size.is_some_and(|claimed| claimed != size as i64) {
        fail!(InvalidRequest, "the parts have {size} bytes, not what the request says");
    }
    if input.checksum_type.as_ref().is_some_and(|kind| *kind != checksum::kind(composite)) {
        fail!(InvalidRequest, "the upload was begun with another type of checksum");
    }
    if let Some((algorithm, claimed)) = checksum::given(headers)?
        && !checksum.is_some_and(|c| c.algorithm == algorithm && checksum::is(c, &claimed))
    {
        fail!(BadDigest, "the parts don't match the object's checksum");
    }
    Ok(())
}

fn listed(request: &Request) -> Result<&[CompletedPart]> {
    let upload = request.input.multipart_upload.as_ref();
    let listed = upload.and_then(|upload| upload.parts.as_deref()).unwrap_or_default();
    if listed.is_empty() || listed.iter().any(|p| p.part_number.is_none() || p.e_tag.is_none()) {
        fail!(MalformedXML, "the request must list parts, each with its number and its ETag");
    }
    if !listed.is_sorted_by(|a, b| a.part_number < b.part_number) {
        fail!(InvalidPartOrder, "the parts must be listed by rising number");
    }
    Ok(listed)
}

/// The parts that the request lists, if each is as it says.
fn choose(saved: &[Part], listed: &[CompletedPart]) -> Result<Vec<Part>> {
    let find = |listed: &CompletedPart| {
        let at = saved.binary_search_by_key(&listed.part_number, |part| Some(part.number as i32));
        let part = &saved[at.ok()?];
        let agrees = |(claimed, algorithm): (&Option<String>, _)| {
            let found =
                part.checksum.as_ref().filter(|it| checksum::field_of(it.algorithm) == algorithm);
            claimed.as_ref().is_none_or(|claimed| found.is_some_and(|c| checksum::is(c, claimed)))
        };
        let same = listed.e_tag.as_ref()?.value() == hex::encode(part.md5?)
            && fields!(listed &).into_iter().zip(ALGORITHMS).all(agrees);
        same.then(|| part.clone())
    };
    let parts: Vec<_> =
        listed.iter().map(find).collect::<Option<_>>().ok_or(CatalogError::NoSuchPart)?;
    if parts.iter().rev().skip(1).any(|part| part.size < LEAST_PART) {
        fail!(EntityTooSmall, "every part but the last must have at least 5 MiB");
    }
    Ok(parts)
}

/// An upload that was begun with no checksum still gets one, if its parts all have the same CRC.
fn checksum_of(upload: &Multipart, parts: &[Part]) -> Option<Checksum> {
    let algorithm = parts[0].checksum.as_ref()?.algorithm;
    let each = parts.iter().map(|part| {
        Some((part.checksum.as_ref().filter(|c| c.algorithm == algorithm)?, part.size))
    });
    let each: Vec<_> = each.collect::<Option<_>>()?;
    match upload.composite {
        true => Some(checksum::composite(algorithm, &each)),
        false => checksum::whole(algorithm, &each),
    }
}
