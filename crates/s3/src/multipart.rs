//! A multipart upload, up to its completion.

use std::time::UNIX_EPOCH;

use futures::{StreamExt, TryStreamExt};
use protocol::Right;
use protocol::{
    MultipartId,
    catalog::{Algorithm, BeginMultipart, CatalogError, GetMultipart, GetVersion, Multipart, Name},
};
use s3s::{S3Request, S3Response, dto::*};

use crate::{
    Archive,
    checksum::{self, fields},
    early::{self, Early},
    incoming::{Incoming, Verified},
    listing,
    terms::{self, Reply, Result, etag, fail, owner},
    versioning,
};

/// An upload, as a request names it.
pub struct Target {
    pub id: MultipartId,
    pub name: Name,
}

impl Target {
    pub fn new(bucket: &str, key: &str, id: &str) -> Result<Target> {
        let id = id.parse().map_err(|_| CatalogError::NoSuchUpload)?;
        Ok(Target { id, name: terms::name(bucket, key)? })
    }

    /// A URL that was signed for one key must not reach another key's upload.
    pub fn check(&self, found: &Multipart) -> Result<()> {
        if found.name.as_ref() != Some(&self.name) {
            return Err(CatalogError::NoSuchUpload.into());
        }
        Ok(())
    }
}

impl Archive {
    pub async fn create_multipart_upload(
        &self,
        S3Request { input, headers, .. }: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let name = terms::name(&input.bucket, &input.key)?;
        let server_side_encryption = self.encryption(&headers)?;
        self.precheck_overwrite(&name, &terms::expect(&headers, &self.grant, &name)?, None).await?;
        let attributes = self.attributes(&name, &headers, input.metadata).await?;
        let algorithm = input.checksum_algorithm.map(|name| checksum::named(name.as_str()));
        let algorithm = algorithm.transpose()?;
        let is_crc = algorithm.and_then(checksum::crc_of).is_some();
        let may_compose = algorithm.is_some_and(|algorithm| algorithm != Algorithm::Crc64Nvme);
        let composite = match input.checksum_type.as_ref().map(ChecksumType::as_str) {
            None => may_compose,
            Some(ChecksumType::COMPOSITE) if may_compose => true,
            Some(ChecksumType::FULL_OBJECT) if is_crc => false,
            Some(other) => fail!(InvalidRequest, "that checksum can't be of the type {other}"),
        };
        // The time comes first, so that a key's uploads are listed in the order that they began.
        let began = self.date_of(&headers).await?;
        let micros = began.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let id = MultipartId((micros << 72 | rand::random::<u128>() >> 56).to_be_bytes());
        let multipart = Multipart {
            id,
            name: Some(name),
            began,
            attributes,
            algorithm,
            composite,
            began_in: Default::default(),
            by: None,
        };
        self.client.edit(BeginMultipart(multipart)).await?;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: crate::xml::repeated(input.key),
            upload_id: Some(id.to_string()),
            server_side_encryption,
            checksum_algorithm: algorithm.map(checksum::name_of),
            checksum_type: algorithm.map(|_| checksum::kind(composite)),
            ..Default::default()
        }))
    }

    pub async fn upload_part(
        &self,
        request: S3Request<UploadPartInput>,
    ) -> Reply<UploadPartOutput> {
        let S3Request { input, headers, trailing_headers, .. } = request;
        let target = Target::new(&input.bucket, &input.key, &input.upload_id)?;
        let server_side_encryption = self.encryption(&headers)?;
        let incoming = Incoming::sent(input.body, &headers, trailing_headers)?;
        let part = self.save_part(target, input.part_number, incoming, None).await?;
        let output = UploadPartOutput {
            e_tag: etag(&hex::encode(part.md5.await)),
            server_side_encryption,
            ..Default::default()
        };
        let mut response = S3Response::new(output);
        if let Some(it) = &part.checksum {
            terms::set(
                &mut response.headers,
                &checksum::header_of(it.algorithm),
                &checksum::text(it),
            );
        }
        Ok(response)
    }

    /// A stripe has one owner, so the bytes are read and saved again.
    pub async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        let copy = |early| self.clone().copy_part(request, early);
        early::answer(copy, |output| output.copy_part_result.unwrap_or_default()).await
    }

    async fn copy_part(
        self,
        S3Request { input, headers, .. }: S3Request<UploadPartCopyInput>,
        early: Early,
    ) -> Reply<UploadPartCopyOutput> {
        let target = Target::new(&input.bucket, &input.key, &input.upload_id)?;
        let (GetVersion(name, _), found) = match self.source(&headers).await {
            Err(refusal) if refusal.is_final() => {
                let (number, source) =
                    (input.part_number as u32, crate::read::source_name(&headers)?.0);
                self.client.refuse_copy_of_part(target.id, number, source).await?;
                return Err(refusal);
            }
            source => source?,
        };
        let (copy_source_version_id, source) = (versioning::show(found.shown_name()), found.object);
        let range = match input.copy_source_range.as_deref().map(Range::parse) {
            None => 0..source.size,
            Some(Ok(Range::Int { first, last: Some(last) })) if last < source.size => {
                first..last + 1
            }
            _ => fail!(InvalidArgument, "the range must be bytes=FIRST-LAST, within the source"),
        };
        let size = range.end - range.start;
        let fetched = crate::read::fetched(name.clone(), &source, size, true);
        telemetry::RequestContext::note_fetched(fetched);
        let blob = self.client.find_with_retries(source.blob).await?;
        let incoming = Incoming::of(self.client.open(blob, range).await?.err_into().boxed(), size)?;
        let part = self.save_part(target, input.part_number, incoming, Some((name, early))).await?;
        let mut result = CopyPartResult {
            e_tag: etag(&hex::encode(part.md5.await)),
            last_modified: Some(self.client.date().into()),
            ..Default::default()
        };
        checksum::fill(fields!(result &mut), part.checksum.as_ref());
        let copy_part_result = Some(result);
        Ok(S3Response::new(UploadPartCopyOutput {
            copy_part_result,
            copy_source_version_id,
            ..Default::default()
        }))
    }

    async fn save_part(
        &self,
        to: Target,
        number: i32,
        mut incoming: Incoming,
        copy: Option<(Name, Early)>,
    ) -> Result<Verified> {
        let number = number.try_into().unwrap_or(0);
        let mut part = self.client.upload_part(to.id, number, incoming.size).await?;
        to.check(&part.multipart)?;
        if let Some(algorithm) = part.multipart.algorithm {
            incoming.require(algorithm)?;
        }
        let (source, early) = copy.unzip();
        part.copy_of = source;
        let fill = async {
            while let Some(bytes) = part.wait_for(incoming.next()).await?? {
                part.write(bytes).await?;
            }
            Result::Ok(())
        };
        match early {
            Some(early) => early.if_slow(fill).await?,
            None => fill.await?,
        }
        let verified = incoming.verify().await?;
        part.start_saving_rest().await?;
        part.finish(Some(verified.md5.clone().await), verified.checksum.clone()).await?;
        Ok(verified)
    }

    pub async fn list_parts(
        &self,
        S3Request { input, .. }: S3Request<ListPartsInput>,
    ) -> Reply<ListPartsOutput> {
        let target = Target::new(&input.bucket, &input.key, &input.upload_id)?;
        let (id, limit) = (target.id, listing::limit(input.max_parts)?);
        let after = input.part_number_marker.unwrap_or(0).max(0) as u32;
        let (upload, parts) = self.client.list_parts(&GetMultipart { id, after, limit }).await?;
        target.check(&upload)?;
        let may = |right| self.grant.covers(right, &input.bucket, &input.key);
        if !may(Right::Read) && !upload.is_open_to(&self.grant) {
            return Err(protocol::catalog::CatalogError::Forbidden.into());
        }
        if may(Right::Write) {
            self.client.relay(&protocol::catalog::PeekMultipart { id, may_resume: true }).await?;
        }
        let last = parts.last().map_or(after, |part| part.number);
        let beyond = GetMultipart { id, after: last, limit: 1 };
        let truncated =
            parts.len() == limit && !self.client.list_parts(&beyond).await?.1.is_empty();
        let parts = self.client.surviving(parts).await?.into_iter().map(|found| {
            let mut part = Part {
                part_number: Some(found.number as i32),
                size: Some(found.size as i64),
                e_tag: found.md5.and_then(|md5| etag(&hex::encode(md5))),
                last_modified: Some(found.modified.into()),
                ..Default::default()
            };
            checksum::fill(fields!(part &mut), found.checksum.as_ref());
            part
        });
        let mut response = S3Response::new(ListPartsOutput {
            bucket: Some(input.bucket),
            key: crate::xml::repeated(input.key),
            upload_id: Some(input.upload_id),
            checksum_algorithm: upload.algorithm.map(checksum::name_of),
            checksum_type: upload.algorithm.map(|_| checksum::kind(upload.composite)),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            owner: owner(),
            initiator: terms::initiator(),
            max_parts: Some(limit as i32),
            part_number_marker: Some(after as i32),
            next_part_number_marker: Some(last as i32),
            is_truncated: Some(truncated),
            parts: Some(parts.collect()),
            ..Default::default()
        });
        // An upload's attributes are fixed, so whoever resumes it must know which date it will give the file.
        let mtime = upload.attributes.metadata.get("mtime").and_then(|it| it.parse().ok());
        if let Some(mtime) = mtime {
            response.headers.insert("x-amz-meta-mtime", mtime);
        }
        Ok(response)
    }

    pub async fn abort_multipart_upload(
        &self,
        S3Request { input, .. }: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let target = Target::new(&input.bucket, &input.key, &input.upload_id)?;
        target.check(
            &self.client.ask(&GetMultipart { id: target.id, after: 0, limit: 0 }).await?.0,
        )?;
        self.client.abort_multipart(target.id).await?;
        // Another copy of the ledger may yet complete it.
        self.client.attest_every_edit().await?;
        Ok(S3Response::new(Default::default()))
    }
}
