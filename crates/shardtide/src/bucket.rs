//! The HTTP API's calls about one bucket.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{Stream, stream};
use itertools::Itertools;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::{
    ContentId, EventCursor, VersionId,
    catalog::{BlobReferences, HiddenPage, SIZE_HEADER, Since},
    events::EventPage,
    objects::{
        BucketDetails, KeyPage, KeyVersion, NameBlob, NewBucket, NewObject, NewTags, ObjectDetails,
        ObjectPage, ObjectSummary, SavedObject, UNLESS_EDITED, VersionPage,
    },
};
use reqwest::{Method, RequestBuilder};

use crate::{
    api::{Api, Gateway},
    failure::{is_conflict, is_not_found, usage},
    fsck::bucket_and_prefix,
    output::printable,
    transfer::unless_absent,
    tries::begun,
};

pub struct Bucket {
    pub name: String,
}

/// The prefix of the keys in a folder, which may be written without its last slash.
pub fn as_folder(prefix: &str) -> String {
    if prefix.is_empty() || prefix.ends_with('/') { prefix.into() } else { format!("{prefix}/") }
}

/// `None` if the cluster has no such blob, or shows this token none.
pub async fn references(api: &Api, id: ContentId) -> Result<Option<BlobReferences>> {
    unless_absent(api.get(&format!("/v1/blobs/{id}/references")).await)
}

/// Buckets and keys. What looks like a version's ID may be part of the key, so that gives both.
pub fn names_in(references: &BlobReferences) -> impl Iterator<Item = (&str, &str)> {
    let names = references.names.iter().flat_map(|name| {
        let version =
            name.rsplit_once("?versionId=").filter(|it| it.1.parse::<VersionId>().is_ok());
        version.map(|it| it.0).into_iter().chain([&**name])
    });
    names.filter_map(|it| it.split_once('/'))
}

impl Bucket {
    /// Also gives what follows the bucket in an `s3://` URL.
    pub fn parse(url: &str) -> Result<(Bucket, &str)> {
        let (name, rest) = bucket_and_prefix(url)?;
        s3::validation::bucket(name).map_err(usage)?;
        Ok((Bucket { name: name.into() }, rest))
    }

    /// For a terminal.
    pub fn url(&self, key: &str) -> String {
        printable(format!("s3://{}/{key}", self.name))
    }

    /// Those of a blob's names that are in this bucket, and begin so. Those of current versions come first.
    pub fn keys_among<'a>(&self, references: &'a BlobReferences, prefix: &str) -> Vec<&'a str> {
        let names = names_in(references);
        names
            .filter(|it| it.0 == self.name && it.1.starts_with(prefix))
            .map(|it| it.1)
            .unique()
            .collect()
    }

    pub fn request(&self, to: &Gateway, method: Method, what: &str) -> RequestBuilder {
        to.request(method, &format!("/v1/buckets/{}{what}", self.name))
    }

    pub async fn details(&self, api: &Api) -> Result<BucketDetails> {
        api.ask(|to| self.request(to, Method::GET, "")).await
    }

    /// Unless it exists.
    pub async fn make(&self, api: &Api, enable_versioning: bool) -> Result<BucketDetails> {
        api.ask(|to| self.request(to, Method::PUT, "").json(&NewBucket { enable_versioning })).await
    }

    /// Fails if a quota would refuse that object. Any other answer is for the upload itself to get.
    pub async fn check_room(&self, api: &Api, key: &str, id: ContentId, size: u64) -> Result<()> {
        let query = [("key", key.into()), ("id", id.to_string()), ("size", size.to_string())];
        let ask = async |to: &Gateway| {
            to.send(self.request(to, Method::GET, "/room").query(&query)).await
        };
        match api.attempt(ask).await {
            Err(why) if crate::failure::is_forbidden(&why) => Err(why),
            _ => Ok(()),
        }
    }

    pub async fn page(
        &self,
        api: &Api,
        prefix: &str,
        delimiter: &str,
        after: Option<&str>,
    ) -> Result<ObjectPage> {
        let query = [("prefix", Some(prefix)), ("delimiter", Some(delimiter)), ("after", after)];
        api.ask(|to| self.request(to, Method::GET, "/objects").query(&query)).await
    }

    pub fn pages(
        &self,
        api: &Api,
        prefix: &str,
        delimiter: &str,
    ) -> impl Stream<Item = Result<ObjectPage>> {
        stream::try_unfold(Some(String::new()), move |after| async move {
            let Some(after) = after else { return Ok(None) };
            let page = self.page(api, prefix, delimiter, Some(&after)).await?;
            let next = page.next.clone();
            Ok(Some((page, next)))
        })
    }

    pub async fn keys(&self, api: &Api, prefix: &str, after: &str) -> Result<KeyPage> {
        let query = [("prefix", prefix), ("after", after)];
        api.ask(|to| self.request(to, Method::GET, "/keys").query(&query)).await
    }

    pub async fn object(&self, api: &Api, key: &str) -> Result<Option<ObjectDetails>> {
        self.version(api, key, None).await
    }

    pub async fn version(
        &self,
        api: &Api,
        key: &str,
        version: Option<VersionId>,
    ) -> Result<Option<ObjectDetails>> {
        match api.ask(|to| self.about(to, Method::GET, key, version)).await {
            Err(error) if is_not_found(&error) => Ok(None),
            found => found.map(Some),
        }
    }

    /// The oldest first.
    pub async fn versions(&self, api: &Api, key: &str) -> Result<Vec<KeyVersion>> {
        let (mut versions, mut after) = (vec![], None);
        loop {
            let page = self.version_page(api, key, after).await?;
            versions.extend(page.versions);
            after = page.next;
            if after.is_none() {
                versions.reverse();
                return Ok(versions);
            }
        }
    }

    /// The newest first.
    pub async fn version_page(
        &self,
        api: &Api,
        key: &str,
        after: Option<VersionId>,
    ) -> Result<VersionPage> {
        let request = |to: &Gateway| self.request(to, Method::GET, "/versions");
        api.ask(|to| request(to).query(&[("key", key)]).query(&[("after", after)])).await
    }

    pub async fn hidden(
        &self,
        api: &Api,
        prefix: &str,
        after: Option<(String, VersionId)>,
    ) -> Result<HiddenPage> {
        let (key, version) = after.unzip();
        api.ask(|to| {
            let request = self.request(to, Method::GET, "/hidden").query(&[("prefix", prefix)]);
            request.query(&[("after_key", &key)]).query(&[("after_version", version)])
        })
        .await
    }

    /// They may be of an earlier bucket with this name too.
    pub async fn events(
        &self,
        api: &Api,
        prefix: &str,
        after: Option<EventCursor>,
        since_seconds: Option<u64>,
    ) -> Result<EventPage> {
        let filter = [("bucket", &*self.name), ("prefix", prefix)];
        api.ask(|to| {
            let request = to.request(Method::GET, "/v1/events").query(&filter);
            request.query(&[("after", after)]).query(&[("since_seconds", since_seconds)])
        })
        .await
    }

    /// A page whose `next` is after every event so far, whatever the clocks say.
    pub async fn end_of_events(&self, api: &Api, prefix: &str) -> Result<EventPage> {
        let mut page = self.events(api, prefix, None, Some(0)).await?;
        while page.has_more {
            page = self.events(api, prefix, Some(page.next), None).await?;
        }
        Ok(page)
    }

    /// With when its upload `began`, it replaces no later one.
    pub async fn name_blob(
        &self,
        api: &Api,
        object: &NewObject,
        parts_and_size: Option<(u32, u64)>,
        began: Option<Since>,
    ) -> Result<ObjectSummary> {
        let request = |to: &Gateway| {
            let began = began.or(to.began());
            let (parts, size) = parts_and_size.unzip();
            let body = NameBlob { object: object.begun(began), parts };
            let request = self.request(to, Method::POST, "/object").json(&body);
            begun(
                size.into_iter().fold(request, |it, size| it.header(SIZE_HEADER, size)),
                object,
                began,
            )
        };
        let name = async |to: &Gateway| loop {
            match to.send(request(to)).await {
                Err(why) if why.to_string().starts_with(NewObject::STILL_READING) => {
                    to.progress.note()
                }
                answer => return crate::api::json(answer?).await,
            }
        };
        api.attempt(name).await
    }

    /// Whether the key still has these bytes. If so, no edit that has been held up will take them away.
    pub async fn confirm(&self, api: &Api, key: &str, id: ContentId) -> Result<bool> {
        let body = SavedObject { key: key.into(), id };
        let request = |to: &Gateway| self.request(to, Method::POST, "/object/confirm").json(&body);
        // It undoes nothing, so it is no try of a put.
        match api.for_one_edit().ask::<ObjectSummary>(request).await {
            Err(error) if is_not_found(&error) || is_conflict(&error) => Ok(false),
            found => found.map(|_| true),
        }
    }

    pub async fn tag(
        &self,
        api: &Api,
        key: &str,
        version: VersionId,
        tags: &BTreeMap<String, String>,
    ) -> Result<()> {
        let body = NewTags { tags: tags.clone() };
        let request = |to: &Gateway| self.about(to, Method::PATCH, key, Some(version)).json(&body);
        api.attempt(async |to| to.send(request(to)).await.map(drop)).await
    }

    pub async fn delete(&self, api: &Api, key: &str, version: Option<VersionId>) -> Result<()> {
        let request = |to: &Gateway| self.about(to, Method::DELETE, key, version);
        api.attempt(async |to| to.send(request(to)).await.map(drop)).await
    }

    /// Unless the key has been edited at all since the [stamp](Api::as_of_now).
    pub async fn remove_as_planned(&self, api: &Api, key: &str, version: VersionId) -> Result<()> {
        unless_edited(api, key, |to| self.about(to, Method::DELETE, key, Some(version))).await
    }

    /// Gives a key's blob another name, on the same condition.
    pub async fn copy_as_planned(&self, api: &Api, key: &str, object: NewObject) -> Result<()> {
        let body = NameBlob { object, parts: None };
        unless_edited(api, key, |to| self.request(to, Method::POST, "/object").json(&body)).await
    }

    fn about(
        &self,
        to: &Gateway,
        method: Method,
        key: &str,
        version: Option<VersionId>,
    ) -> RequestBuilder {
        self.request(to, method, "/object").query(&[("key", key)]).query(&[("version", version)])
    }
}

async fn unless_edited(
    api: &Api,
    key: &str,
    request: impl Fn(&Gateway) -> RequestBuilder,
) -> Result<()> {
    let key = utf8_percent_encode(key, NON_ALPHANUMERIC).to_string();
    let request = |to: &Gateway| request(to).header(UNLESS_EDITED, &key);
    api.attempt(async |to| to.send(request(to)).await.map(drop)).await
}
