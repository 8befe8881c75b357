//! `put --to`: the keys that files get, and what is left to do for one that is there already.

use std::{
    ffi::{OsStr, OsString},
    path::PathBuf,
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use protocol::{
    Grant, Right,
    catalog::CatalogError,
    objects::{NewObject, ObjectAttributes},
};

use super::{
    Upload, mtime,
    upload::{Uploaded, safe_copy},
};
use crate::{
    api::Api,
    bucket::{Bucket, as_folder},
    failure::{is_overtaken, later, usage},
};

/// Of a key that others edit each time, between the lookup and the write.
const MOST_LOOKUPS: usize = 50;

pub struct Destination {
    bucket: Bucket,
    /// Unless it is a folder's, it is the key of the only file.
    prefix: String,
}

pub struct OpenDestination<'a> {
    bucket: &'a Bucket,
    /// Then no key need be looked up.
    was_empty: bool,
    grant: Grant,
}

impl Destination {
    pub fn new(url: &str, arguments: &[PathBuf], recursive: bool) -> Result<Destination> {
        let (bucket, prefix) = Bucket::parse(url)?;
        let prefix =
            if recursive || arguments.len() > 1 { as_folder(prefix) } else { prefix.into() };
        let is_nameless = !recursive && arguments.iter().any(|it| it.as_os_str() == "-");
        ensure!(
            !is_nameless || prefix != as_folder(&prefix),
            usage("standard input has no name, so put it alone, with --to s3://BUCKET/KEY")
        );
        Ok(Destination { bucket, prefix })
    }

    pub fn key(&self, names: &[OsString]) -> Result<String> {
        let mut key = self.prefix.clone();
        if key == as_folder(&key) {
            let path = names.join(OsStr::new("/"));
            key += path.to_str().context("its name is not UTF-8, as a key must be; rename it")?;
        }
        Ok(s3::validation::name(&self.bucket.name, &key)?.key)
    }

    /// Makes the bucket if need be.
    pub async fn open(&self, api: &Api) -> Result<OpenDestination<'_>> {
        let Destination { bucket, prefix } = self;
        bucket.make(api, false).await?;
        let (page, grant) =
            tokio::join!(bucket.page(api, prefix, "/", None), api.get::<Grant>("/v1/whoami"));
        let grant = grant?;
        let covers = |right| grant.covers(right, &bucket.name, prefix);
        let was_empty = match covers(Right::Add) && !covers(Right::Read) {
            true => false,
            false => page.map(|it| it.objects.is_empty() && it.folders.is_empty())?,
        };
        Ok(OpenDestination { bucket, was_empty, grant })
    }
}

impl OpenDestination<'_> {
    /// A file that its hash list lacks replaces no other, since nothing has shown it to be sound.
    pub async fn save(
        &self,
        upload: Upload<'_>,
        key: &str,
        modified: Option<SystemTime>,
        is_unlisted: bool,
    ) -> Result<Uploaded> {
        let (api, id) = (upload.api(), upload.id);
        let object = |attributes, etag| NewObject {
            key: key.into(),
            id,
            attributes,
            etag,
            part_sizes: vec![],
            modified: None,
        };
        let dated = |mut attributes| {
            modified.into_iter().for_each(|date| mtime::set(&mut attributes, date));
            object(attributes, None)
        };
        let [may_read, may_overwrite] =
            [Right::Read, Right::Write].map(|it| self.grant.covers(it, &self.bucket.name, key));
        let began = upload.begin().await?;
        // Attributes are written back only if nothing has been edited since before they were read.
        let mut as_of = None::<Upload>;
        for _ in 0..MOST_LOOKUPS {
            let found = match self.was_empty || !may_read {
                true => None,
                false => self.bucket.object(api, key).await?,
            };
            let same = match found {
                Some(found) if found.summary.id == id => found,
                Some(_) if !may_overwrite => bail!(CatalogError::MayNotOverwrite),
                Some(_) if is_unlisted => bail!(
                    "it is not in the list, and its key has another file, so it was not saved; \
                     put it without --mhl to replace that"
                ),
                _ => {
                    // Parts have no bucket, whose quota would refuse them only at the end.
                    if began.is_some() {
                        self.bucket.check_room(api, key, id, upload.size).await?;
                    }
                    let object = dated(attributes_for(key));
                    return upload.to(self.bucket, object).save_begun(began).await;
                }
            };
            let is_dated = modified.is_none() || mtime::get(&same.attributes) == modified;
            let known = safe_copy(api, id).await?;
            if known.is_some() && (is_dated || !may_overwrite) {
                if self.bucket.confirm(api, key, id).await? {
                    return Ok(Uploaded { certificate: known, was_sent: false });
                }
            } else if let Some(as_read) = as_of {
                let object = match may_overwrite {
                    true => dated(same.attributes),
                    // Such a token can restore lost bytes only by putting the very value that the key has.
                    false => object(same.attributes, Some(same.summary.etag)),
                };
                match as_read.to(self.bucket, object).save_given(known, began).await {
                    Err(error) if is_overtaken(&error) => {}
                    outcome => return outcome,
                }
            }
            as_of = Some(upload.as_of_now().await?);
        }
        Err(later("its key is being edited all the time"))
    }
}

fn attributes_for(key: &str) -> ObjectAttributes {
    let kind = mime_guess::from_path(key).first_raw();
    let headers = kind.map(|kind| ("content-type".into(), kind.into())).into_iter().collect();
    ObjectAttributes { headers, ..ObjectAttributes::default() }
}
