//! Keeping an old rclone from taking an object for an empty folder, which it would then mirror.
//!
//! It does so whenever a `HEAD` fails. Through `crypt` the object and the folder have different names,
//! which no server can tie together. But they have the same parent.

use std::borrow::Cow;

use axum::http::{
    HeaderMap, Uri,
    header::{ACCEPT_ENCODING, USER_AGENT},
};
use protocol::catalog::{GetObject, ListObjects, PAGE, Walk};

use crate::{
    Archive,
    terms::{self, Result, fail, header, parameters},
};

/// The oldest that is known not to.
const SOUND_MINOR_VERSION: u32 = 75;

/// Marks its requests.
#[derive(Clone)]
pub struct OldRclone;

/// Debian's gives no version, and so counts as old. Under another name it is known by its SDK, which asks for
/// gzip alone and gives its calls no ID, and by asking for whole pages of a given length.
pub fn may_be_sender(headers: &HeaderMap, uri: &Uri) -> bool {
    let version = header(headers, USER_AGENT).and_then(|it| it.strip_prefix("rclone/"));
    let is_of_its_sdk = header(headers, ACCEPT_ENCODING) == Some("gzip")
        && !headers.contains_key("amz-sdk-invocation-id");
    // With one key or two, a program only asks whether a folder has anything.
    let is_whole_page = |(name, value): (Cow<str>, Cow<str>)| {
        name == "max-keys" && value.parse().is_ok_and(|it: u32| it > 2)
    };
    version.map_or(is_of_its_sdk && parameters(uri).any(is_whole_page), |it| {
        let numbers = it.trim_start_matches('v').split('.').map_while(|it| it.parse::<u32>().ok());
        numbers.lt([1, SOUND_MINOR_VERSION])
    })
}

impl Archive {
    /// For a listing that is empty.
    pub async fn check_is_no_object(
        &self,
        walk @ Walk { bucket, prefix, .. }: &Walk,
    ) -> Result<()> {
        let Some(folder) = prefix.strip_suffix('/') else { return Ok(()) };
        // Its `HEAD` may have failed only for an outage. `crypt` adds the ending, if it leaves names plain.
        for key in [folder.to_owned(), format!("{folder}.bin")] {
            if walk.after.is_empty()
                && self.grant.covers(protocol::Right::Read, bucket, &key)
                && let Ok(name) = terms::name(bucket, &key)
                && self.client.call_with_retries(&GetObject(name)).await?.is_ok()
            {
                fail!(
                    InvalidRequest,
                    "{key:?} is an object, which this rclone may take for an empty folder; \
                     run it again, or use rclone 1.{SOUND_MINOR_VERSION} or later. To begin a folder \
                     of this name, first put one file in it with another client"
                );
            }
        }
        self.check_none_lost_beside(walk).await
    }

    /// Fails if the folder's parent has a lost object, even outside the token's scope. That names no key.
    async fn check_none_lost_beside(&self, Walk { bucket, prefix, .. }: &Walk) -> Result<()> {
        let Some(folder) = prefix.strip_suffix('/') else { return Ok(()) };
        let parent = folder.trim_end_matches(|it| it != '/');
        if !self.client.may_have_losses()? {
            return Ok(());
        }
        let (bucket, prefix, delimiter) = (bucket.clone(), parent.into(), "/".into());
        let mut walk = Walk { bucket, prefix, delimiter, after: String::new(), limit: PAGE };
        loop {
            let mut page = self.client.ask(&ListObjects(walk.clone())).await?;
            let blobs = page.entries.iter().filter_map(|(_, it)| Some(it.as_ref()?.blob)).collect();
            if !self.client.lost_blobs(blobs).await?.is_empty() {
                let why = format!(
                    "{parent:?} has a lost object, which this rclone may take for an empty folder; \
                     use rclone 1.{SOUND_MINOR_VERSION} or later"
                );
                return Err(client::Error::unavailable(protocol::Cause::Nodes, why).into());
            }
            match page.entries.pop().filter(|_| page.truncated) {
                Some((last, _)) => walk.after = last,
                None => return Ok(()),
            }
        }
    }
}
