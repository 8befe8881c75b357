//! Keeping an old rclone from taking a lost object for an empty folder, which it would then mirror.
//!
//! It does so whenever a `HEAD` fails. Through `crypt` the object and the folder have different names,
//! which no server can tie together. But they have the same parent.

use axum::http::{HeaderMap, header::USER_AGENT};
use protocol::catalog::{ListObjects, PAGE, Walk};

use crate::{
    Archive,
    terms::{Result, header},
};

/// The oldest that is known not to.
const SOUND_MINOR_VERSION: u32 = 75;

/// Marks its requests.
#[derive(Clone)]
pub struct OldRclone;

/// Debian's gives no version, and so counts as old.
pub fn is_sender(headers: &HeaderMap) -> bool {
    let version = header(headers, USER_AGENT).and_then(|it| it.strip_prefix("rclone/"));
    version.is_some_and(|it| {
        let numbers = it.trim_start_matches('v').split('.').map_while(|it| it.parse::<u32>().ok());
        numbers.lt([1, SOUND_MINOR_VERSION])
    })
}

impl Archive {
    /// Fails if the folder's parent has a lost object, even outside the token's scope. That names no key.
    pub async fn check_none_lost_beside(&self, Walk { bucket, prefix, .. }: &Walk) -> Result<()> {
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
