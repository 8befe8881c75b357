//! Putting, copying and deleting objects.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::UNIX_EPOCH,
};

use axum::http::HeaderMap;
use protocol::catalog::{
    self, Answer, Attributes, CatalogError, CommitBlob, CommittedBlob, DeleteObjects, Deletion,
    Duplicate, Expect, FoundVersion, GetVersion, KeyToDelete, Name, Naming, Original, PAGE,
    Reference, RefuseWrite, VersionName, Versioning,
};
use protocol::{CommitNumber, ContentId};
use s3s::{S3Request, S3Response, dto::*};

use crate::{
    Archive,
    checksum::{self, fields},
    form,
    incoming::{Incoming, Verified},
    read::source_name,
    tagging,
    terms::{self, Reply, Result, Tag, about, code_of, etag, fail},
    versioning, xml,
};

/// A source that changes more often than this is copied as it was a moment before.
const MOST_REREADS: usize = 4;

/// A smaller put is sent in about the time that it takes to ask whether its quotas have room.
const WORTH_A_CHECK: u64 = 1 << 20;

enum Copied {
    Decided(client::Result<Box<S3Response<CopyObjectOutput>>>),
    /// Nothing was done.
    BytesGone(client::Error),
}

impl Archive {
    pub async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let S3Request { input, headers, trailing_headers, extensions, .. } = request;
        self.encryption(&headers)?;
        let is_form = extensions.get::<form::FormFile>().is_some();
        let name = terms::name(&input.bucket, &input.key)?;
        let expect = terms::expect(&headers, &self.grant, &name)?;
        let mut incoming = Incoming::sent(input.body, &headers, trailing_headers)?;
        let size = (!is_form).then_some(incoming.size);
        if is_form {
            incoming.allow_shorter();
        }
        let write = RefuseWrite { name: name.clone(), size, upload: None, unmet: None };
        let (attributes, start) =
            match self.start_put(&write, &expect, &headers, input.metadata).await {
                Err(refusal) if refusal.is_from_catalog() => {
                    return Err(self.noted(write, refusal).await);
                }
                started => started?,
            };

        let mut upload = self.client.upload().await?.beside(Some(&name));
        while let Some(bytes) = upload.wait_for(incoming.next()).await?? {
            upload.write(bytes).await?;
        }
        let Verified { md5, checksum } = incoming.verify().await?;
        let staged = upload.stage_for_name().await?;
        let object = catalog::Object {
            blob: staged.id,
            size: staged.size,
            etag: hex::encode(md5.await),
            checksum,
            modified: self.date_from(&start, &headers, staged.size),
            multipart: None,
            named: None,
            began_in: start.began_in,
        };
        let output = PutObjectOutput { e_tag: etag(&object.etag), ..Default::default() };
        let mut response = about(object.blob, output);
        checksum::show(&mut response.headers, object.checksum.as_ref());
        let naming = Naming {
            name,
            object,
            attributes,
            expect,
            copy_of: None,
            original: None,
            is_of_copied_parts: false,
        };
        let committed = staged.commit_blob(Reference::Name(naming.into())).await?;
        response.output.version_id = committed.object.as_ref().and_then(versioning::written);
        Ok(response)
    }

    /// All that a put asks the ledger before its body is read.
    async fn start_put(
        &self,
        write @ RefuseWrite { name, size, .. }: &RefuseWrite,
        expect: &Expect,
        headers: &HeaderMap,
        metadata: Option<Metadata>,
    ) -> Result<(Attributes, client::RequestStart)> {
        let attributes = self.attributes(name, headers, metadata).await?;
        let start = async { Ok(self.client.start_of_put(name, *size).await?) };
        let condition = async {
            match expect {
                Expect::Anything | Expect::NoOther => Ok(()),
                _ => self.precheck(write, expect).await,
            }
        };
        self.client.screen(client::Transfer::Upload)?;
        let room = async {
            // An earlier try may have taken the room.
            match size.filter(|&it| it >= WORTH_A_CHECK && !self.client.may_be_retry()) {
                Some(size) => Ok(self.client.check_room(name, size, None).await?),
                None => Ok(()),
            }
        };
        let (start, (), ()) = futures::try_join!(start, condition, room)?;
        if size.is_some() {
            self.precheck_overwrite(name, expect, *size).await?;
        }
        Ok((attributes, start))
    }

    /// Those of an object whose bytes are sent.
    pub async fn attributes(
        &self,
        name: &Name,
        headers: &HeaderMap,
        metadata: Option<Metadata>,
    ) -> Result<Attributes> {
        let (plain, tags) = (terms::attributes(headers, metadata)?, tagging::asked(headers)?);
        Ok(Attributes { tags, lock: self.lock_asked(&name.bucket, headers).await?, ..plain })
    }

    /// Only gives the source's blob another name.
    pub async fn copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> Reply<CopyObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let began_in = match terms::name(&input.bucket, &input.key) {
            Ok(name) => self.client.start_of_copy(&name).await?,
            Err(_) => CommitNumber(0),
        };
        match self.copy_newest(&input, &headers, began_in).await {
            Err(refusal) if refusal.is_final() => {
                let earlier = self.earlier_copy(&input, source_name(&headers)?.0).await?;
                earlier.map(|it| copied(it, None)).ok_or(refusal)
            }
            outcome => Ok(outcome??),
        }
    }

    /// The inner error is the ledger's, or says that the source's bytes have gone.
    async fn copy_newest(
        &self,
        input: &CopyObjectInput,
        headers: &HeaderMap,
        began_in: CommitNumber,
    ) -> Result<client::Result<S3Response<CopyObjectOutput>>> {
        let (mut failed, mut changes) = (None, 0);
        loop {
            let source = self.source(headers).await?;
            let version = (source.1.object.blob, source.1.object.modified);
            if let Some((_, why)) = failed.take().filter(|(tried, _)| *tried == version) {
                return Ok(Err(why));
            }
            match self.copy(input, headers, began_in, changes < MOST_REREADS, source).await? {
                Copied::Decided(Err(client::Error::Denied(CatalogError::SourceChanged)))
                    if changes < MOST_REREADS =>
                {
                    changes += 1
                }
                Copied::Decided(answer) => return Ok(answer.map(|it| *it)),
                // That may be only because it has just been deleted or replaced.
                Copied::BytesGone(why) => failed = Some((version, why)),
            }
        }
    }

    async fn copy(
        &self,
        input: &CopyObjectInput,
        headers: &HeaderMap,
        began_in: CommitNumber,
        may_reread: bool,
        (GetVersion(from, version), found): (GetVersion, FoundVersion),
    ) -> Result<Copied> {
        let name = terms::name(&input.bucket, &input.key)?;
        let fetched = crate::read::fetched(from.clone(), &found.object, found.object.size, true);
        telemetry::RequestContext::note_fetched(fetched);
        let mut expect = terms::expect(headers, &self.grant, &name)?;
        let shown = found.shown_name();
        let FoundVersion { object: source, attributes, versioning } = found;
        // To copy a version onto its key is how S3 restores it.
        let onto_itself = from == name && (version.is_none() || versioning == Versioning::Off);
        let (tags, keeps_tags) =
            match input.tagging_directive.as_ref().map(TaggingDirective::as_str) {
                Some(TaggingDirective::REPLACE) => (tagging::asked(headers)?, false),
                None | Some(TaggingDirective::COPY) => (attributes.tags.clone(), true),
                Some(other) => fail!(InvalidArgument, "{other} is no tagging directive"),
            };
        let attributes = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
            Some(MetadataDirective::REPLACE) => Attributes {
                parts: attributes.parts,
                ..terms::attributes(headers, input.metadata.clone())?
            },
            None | Some(MetadataDirective::COPY) if !onto_itself => attributes,
            None | Some(MetadataDirective::COPY) => {
                fail!(InvalidRequest, "a copy of an object onto itself must replace its metadata")
            }
            Some(other) => fail!(InvalidArgument, "{other} is no metadata directive"),
        };
        let lock = self.lock_asked(&name.bucket, headers).await?;
        let attributes = Attributes { tags, lock, ..attributes };
        if let Some(asked) = &input.checksum_algorithm
            && Some(checksum::named(asked.as_str())?)
                != source.checksum.as_ref().map(|c| c.algorithm)
        {
            fail!(NotImplemented, "a copy keeps the checksum of its source");
        }

        if let Duplicate::Lost(_) = self.client.examine(source.blob).await? {
            let why = "too few nodes have the source's bytes";
            return Ok(Copied::BytesGone(client::Error::unavailable(protocol::Cause::Nodes, why)));
        }

        self.check_copy_is_as_asked(headers, source.blob).await?;

        // The ledger would refuse it for an object that is lost, too.
        if let Expect::Nothing = expect {
            self.unmet(&name, &expect).await?;
        }

        // Or it would bring back the old bytes, if a put or a delete has come in between.
        if onto_itself {
            expect.check(Some(&source))?;
            expect = Expect::Etag(source.etag.clone());
        }
        let must_stand = may_reread || onto_itself;
        let original = Some(Original {
            asked: version,
            found: source.version(),
            shown,
            keeps_tags,
            must_stand,
        });

        let modified = self.date_of(headers).await?;
        let (id, object) =
            (source.blob, catalog::Object { modified, multipart: None, began_in, ..source });
        let naming = Naming {
            name,
            object,
            attributes,
            expect,
            copy_of: Some(from),
            original,
            is_of_copied_parts: false,
        };
        let reference = Reference::Name(naming.into());
        Ok(match self.client.commit_blob(CommitBlob { id, source: None, reference }).await {
            Err(client::Error::Denied(CatalogError::Unexpected)) if onto_itself => {
                fail!(ServiceUnavailable, "the object was replaced meanwhile")
            }
            Err(gone @ client::Error::Denied(CatalogError::Deleted)) => Copied::BytesGone(gone),
            outcome => Copied::Decided(outcome.map(|it| copied(it, shown.zip(Some(id))).into())),
        })
    }

    /// A try may be refused here though an earlier one has made the copy, or may yet. Only the
    /// ledger can tell the one and prevent the other, so it is asked for a copy that it must refuse.
    async fn earlier_copy(
        &self,
        input: &CopyObjectInput,
        from: Name,
    ) -> Result<Option<CommittedBlob>> {
        // No bytes are known to have this hash.
        let id = ContentId([0; 32]);
        let (size, etag, checksum, multipart, named) = Default::default();
        let naming = Naming {
            name: terms::name(&input.bucket, &input.key)?,
            object: catalog::Object {
                blob: id,
                size,
                etag,
                checksum,
                modified: UNIX_EPOCH,
                multipart,
                named,
                began_in: Default::default(),
            },
            attributes: Attributes::default(),
            // The earlier try may have had a condition, and is then to be confirmed as one with it.
            expect: Expect::Nothing,
            copy_of: Some(from),
            original: None,
            is_of_copied_parts: false,
        };
        let reference = Reference::Name(naming.into());
        match self.client.commit_blob(CommitBlob { id, source: None, reference }).await {
            Err(client::Error::Denied(why)) if why.is_absence() => Ok(None),
            earlier => Ok(Some(earlier?)),
        }
    }

    pub async fn delete_object(
        &self,
        S3Request { input, headers, .. }: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let name = terms::name(&input.bucket, &input.key)?;
        let version = versioning::parse(input.version_id.as_deref())?;
        let (expect, Name { bucket, key }) = (terms::expect(&headers, &self.grant, &name)?, name);
        let keys = vec![KeyToDelete { key, version, expect }];
        let bypass_governance = input.bypass_governance_retention == Some(true);
        let delete = DeleteObjects { bucket, keys, bypass_governance };
        let Deletion { marker } = self.client.edit(delete).await?.remove(0)?;
        Ok(S3Response::new(DeleteObjectOutput {
            delete_marker: marker.map(|_| true),
            version_id: versioning::show(version.or(marker)),
            ..Default::default()
        }))
    }

    pub async fn delete_objects(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        Incoming::verify_xml(&extensions, headers).await?;

        let Delete { objects, quiet } = input.delete;
        if !(1..=PAGE).contains(&objects.len()) {
            fail!(MalformedXML, "a request deletes 1 to {PAGE} objects");
        }
        let keys = objects.iter().map(|object| doomed(&input.bucket, object));
        let mut keys = keys.collect::<Result<Vec<_>>>()?;
        let is_covered = |key: &str| self.grant.covers(protocol::Right::Write, &input.bucket, key);
        keys.retain(|it| is_covered(&it.key));
        let bypass_governance = input.bypass_governance_retention == Some(true);
        let delete = |keys| {
            self.client.edit(DeleteObjects {
                bucket: input.bucket.clone(),
                keys,
                bypass_governance,
            })
        };
        let batches = batches_of(&keys);
        let answers = in_batches(&keys, &batches, delete).await?;
        let answers = BTreeMap::from_iter(batches.concat().into_iter().zip(answers));
        let mut answers = answers.into_values();

        let (mut deleted, mut errors) = (vec![], vec![]);
        for ObjectIdentifier { key, version_id, .. } in objects {
            let answer = if is_covered(&key) { answers.next() } else { None };
            match answer.unwrap_or(Err(CatalogError::Forbidden)) {
                Ok(_) if quiet == Some(true) => {}
                Ok(Deletion { marker }) => deleted.push(DeletedObject {
                    key: xml::repeated(key),
                    version_id,
                    delete_marker: marker.map(|_| true),
                    delete_marker_version_id: versioning::show(marker),
                }),
                Err(why) => {
                    let (code, shown) = (code_of(why).as_str().into(), xml::repeated(key.clone()));
                    let message = match shown {
                        Some(_) => why.to_string(),
                        None => format!("{}: {why}", xml::spell_out_illegal(&key)),
                    };
                    let (code, message) = (Some(code), Some(message));
                    errors.push(Error { code, key: shown, message, version_id });
                }
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }
}

/// Below version 12 the ledger doesn't say what was copied, so this takes the version that was `read`.
fn copied(
    committed: CommittedBlob,
    read: Option<(VersionName, ContentId)>,
) -> S3Response<CopyObjectOutput> {
    let object = &committed.object.expect("it was given a name");
    let read = read.filter(|it| it.1 == object.blob).map(|it| it.0);
    let copy_source_version_id = versioning::show(committed.original.map_or(read, |it| it.shown));
    let mut result = CopyObjectResult {
        e_tag: etag(&object.etag),
        last_modified: Some(object.modified.into()),
        ..Default::default()
    };
    checksum::fill(fields!(result &mut), object.checksum.as_ref());
    let (copy_object_result, version_id) = (Some(result), versioning::written(object));
    about(
        object.blob,
        CopyObjectOutput {
            copy_object_result,
            version_id,
            copy_source_version_id,
            ..Default::default()
        },
    )
}

/// Each edit's keys, by their places in the request. A call is noted under those, so every release has to group
/// them alike. But an edit that deletes a key by name goes before the others of that key, which would overtake it.
fn batches_of(keys: &[KeyToDelete]) -> Vec<Vec<usize>> {
    let places = Vec::from_iter(0..keys.len());
    let (mut waiting, mut batches) =
        (Vec::from_iter(places.chunks(DeleteObjects::MOST_KEYS)), vec![]);
    while !waiting.is_empty() {
        let overtakes_none = |batch: &&[usize]| {
            let own = BTreeSet::from_iter(batch.iter().map(|&nth| &keys[nth].key));
            let others = waiting.iter().filter(|it| *it != batch).copied().flatten();
            others
                .map(|&nth| &keys[nth])
                .all(|it| matches!(it.version, Some(VersionName::Id(_))) || !own.contains(&it.key))
        };
        let next = waiting.iter().position(overtakes_none).unwrap_or(0);
        batches.push(waiting.remove(next).into());
    }
    batches
}

/// A request that is refused has changed nothing. So once some keys have gone, a refusal, as of a
/// token that was revoked meanwhile, is the answer only for those that it spared.
async fn in_batches<K: Clone, T: Clone, F: Future<Output = client::Result<Vec<Answer<T>>>>>(
    keys: &[K],
    batches: &[Vec<usize>],
    delete: impl Fn(Vec<K>) -> F,
) -> client::Result<Vec<Answer<T>>> {
    let mut answers = vec![];
    for batch in batches {
        match delete(batch.iter().map(|&nth| keys[nth].clone()).collect()).await {
            Err(client::Error::Denied(why)) if !answers.is_empty() => {
                answers.resize(keys.len(), Err(why));
                break;
            }
            more => answers.extend(more?),
        }
    }
    Ok(answers)
}

fn doomed(bucket: &str, object: &ObjectIdentifier) -> Result<KeyToDelete> {
    let ObjectIdentifier { key, e_tag, last_modified_time, size, version_id } = object;
    if last_modified_time.is_some() || size.is_some() {
        fail!(NotImplemented, "an object is deleted on no condition but its ETag");
    }
    let expect = match e_tag {
        None => Expect::Anything,
        Some(ETag::Strong(any)) if any == "*" => Tag::Any.expected(),
        Some(ETag::Strong(etag)) => Tag::Strong(etag).expected(),
        Some(ETag::Weak(etag)) => Tag::Weak(etag).expected(),
    };
    // Some clients send an empty element for no version.
    let version = versioning::parse(version_id.as_deref().filter(|id| !id.is_empty()))?;
    Ok(KeyToDelete { key: terms::name(bucket, key)?.key, version, expect })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_delete_is_grouped_as_every_release_groups_it() {
        let keys = (0..150).chain([0]).map(|it| (format!("cut-{it}"), Expect::Anything));
        let DeleteObjects { keys, .. } = DeleteObjects::of("reels".into(), keys.collect());
        assert_eq!(batches_of(&keys), [Vec::from_iter(0..100), Vec::from_iter(100..151)]);
    }

    #[tokio::test]
    async fn a_batch_delete_that_is_refused_midway_says_which_keys_have_gone() {
        const BATCH: usize = DeleteObjects::MOST_KEYS;
        let keys = Vec::from_iter(0..3 * BATCH);
        let batches = Vec::from_iter(keys.chunks(BATCH).map(Vec::from));
        let revoked_at = |first_spared| {
            in_batches(&keys, &batches, move |batch| async move {
                match batch[0] < first_spared {
                    true => Ok(vec![Ok(()); batch.len()]),
                    false => Err(CatalogError::Revoked.into()),
                }
            })
        };
        assert!(revoked_at(0).await.is_err());
        let expected = [vec![Ok(()); BATCH], vec![Err(CatalogError::Revoked); 2 * BATCH]].concat();
        assert_eq!(revoked_at(BATCH).await.unwrap(), expected);
    }
}
