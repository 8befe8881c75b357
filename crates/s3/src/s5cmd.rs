//! Keeping `s5cmd sync --delete` from taking a listing that fails for an empty one. It would delete
//! every local file, and exit with 0.
//!
//! So in the place of a 503 it gets an empty page that says to go on from the same place, until the
//! listing can be served. And it is shown a lost object, whose download then fails.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::{
    extract::Request,
    http::{HeaderMap, Method, header::USER_AGENT},
    response::Response,
};
use s3s::{
    dto::{ListObjectsOutput, ListObjectsV2Output},
    xml::{Serialize, Serializer},
};

use crate::{
    Domains, dates,
    operations::is_subresource,
    terms::{header, parameters, set},
};

/// It asks for the next page at once.
const PAUSE: Duration = Duration::from_secs(2);

/// Marks a request of s5cmd's.
#[derive(Clone, Copy, PartialEq)]
pub enum S5cmd {
    /// 2.2, whose SDK earlier releases may share. Those delete a file whose download fails.
    Older,
    /// 2.3.
    Newer,
}

impl S5cmd {
    /// It names only its SDK. Other programs of that SDK may not read on after an empty page, so this
    /// takes just the versions that s5cmd is built with.
    pub fn of(headers: &HeaderMap) -> Option<S5cmd> {
        let (sdk, platform) = header(headers, USER_AGENT)?.split_once(" (")?;
        let release = match sdk {
            "aws-sdk-go/1.44.256" => S5cmd::Older,
            "aws-sdk-go/1.44.298" => S5cmd::Newer,
            _ => return None,
        };
        platform.ends_with(')').then_some(release)
    }
}

/// The token, or the marker, of a listing that has had to wait.
#[derive(Debug, PartialEq)]
pub struct Bookmark {
    /// By the client's clock. s5cmd passes over any object that is dated after its first page, and so
    /// deletes its copy. An upload that has waited out the same outage would be.
    pub began: SystemTime,
    pub after: String,
}

impl Bookmark {
    /// Longer than any key, so that no other marker is taken for one.
    const LEAST_LEN: usize = 1025;

    pub fn parse(text: &str) -> Option<Bookmark> {
        let text = Some(text).filter(|it| it.len() >= Bookmark::LEAST_LEN)?;
        let (seconds, after) = text.trim_end_matches('-').split_once('.')?;
        let began = UNIX_EPOCH + Duration::from_secs(seconds.parse::<u32>().ok()?.into());
        Some(Bookmark { began, after: String::from_utf8(hex::decode(after).ok()?).ok()? })
    }

    pub fn write(&self) -> String {
        let seconds = self.began.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let text = format!("{seconds}.{}", hex::encode(&self.after));
        format!("{text:-<len$}", len = Bookmark::LEAST_LEN)
    }
}

/// A request of s5cmd's for a page of objects.
pub struct PageRequest {
    is_version_2: bool,
    place: Bookmark,
}

impl PageRequest {
    pub fn of(request: &Request, domains: &Domains) -> Option<PageRequest> {
        let (uri, headers) = (request.uri(), request.headers());
        S5cmd::of(headers).filter(|_| request.method() == Method::GET)?;
        domains.bucket_of(uri, headers).filter(|_| !domains.names_object(uri, headers))?;
        // s5cmd sends neither of the two. With `max-keys` a program asks whether a folder has anything.
        let is_other =
            |name: &str| is_subresource(name) || ["max-keys", "start-after"].contains(&name);
        if parameters(uri).any(|(name, _)| is_other(&name)) {
            return None;
        }
        let given = |wanted| parameters(uri).find(|(name, _)| name == wanted).map(|(_, it)| it);
        let is_version_2 = given("list-type").is_some();
        let token =
            given(if is_version_2 { "continuation-token" } else { "marker" }).unwrap_or_default();
        let place = Bookmark::parse(&token).or_else(|| {
            let after =
                if is_version_2 { hex::decode(&*token).ok()? } else { token.as_bytes().into() };
            Some(Bookmark {
                began: dates::signed_at(headers)?,
                after: String::from_utf8(after).ok()?,
            })
        })?;
        Some(PageRequest { is_version_2, place })
    }

    /// It tells nothing of the bucket, so it may be given before the signature has been verified.
    pub async fn empty_page(self) -> Response {
        tokio::time::sleep(PAUSE).await;
        let (is_truncated, next, mut xml) = (Some(true), Some(self.place.write()), vec![]);
        let mut to = Serializer::new(&mut xml);
        let written = to.decl().and_then(|()| match self.is_version_2 {
            true => ListObjectsV2Output {
                is_truncated,
                key_count: Some(0),
                next_continuation_token: next,
                ..Default::default()
            }
            .serialize(&mut to),
            false => ListObjectsOutput { is_truncated, next_marker: next, ..Default::default() }
                .serialize(&mut to),
        });
        written.expect("plain text, written to memory");
        let mut page = Response::new(xml.into());
        set(page.headers_mut(), "content-type", "application/xml");
        set(page.headers_mut(), "cache-control", "no-store");
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asked(agent: &str, target: &str) -> Option<Bookmark> {
        let request = Request::get(target).header("host", "127.0.0.1").header(USER_AGENT, agent);
        let request = request.header("x-amz-date", "19700101T000100Z").body("".into()).unwrap();
        PageRequest::of(&request, &Domains::new(&[]).unwrap()).map(|it| it.place)
    }

    #[test]
    fn only_s5cmds_listings_of_objects_wait_and_each_keeps_its_place() {
        let s5cmd = "aws-sdk-go/1.44.298 (go1.22.10; linux; amd64)";
        let at = |seconds, after: &str| Bookmark {
            began: UNIX_EPOCH + Duration::from_secs(seconds),
            after: after.into(),
        };
        for (target, after) in [
            ("/reels?list-type=2&prefix=", ""),
            ("/reels?list-type=2&continuation-token=c3a4", "ä"),
            ("/reels?marker=7.c3a4-", "7.c3a4-"),
        ] {
            assert_eq!(asked(s5cmd, target), Some(at(60, after)));
        }
        for place in [at(7, ""), at(7, &"-".repeat(1024))] {
            assert_eq!(asked(s5cmd, &format!("/reels?marker={}", place.write())), Some(place));
        }
        for target in ["/", "/reels/a", "/reels?versions", "/reels?list-type=2&max-keys=1"] {
            assert_eq!(asked(s5cmd, target), None, "{target}");
        }
        for agent in
            ["aws-sdk-go/1.55.5 (go1.22.10; linux; amd64)", &format!("{s5cmd} Terraform/1")]
        {
            assert_eq!(asked(agent, "/reels?list-type=2"), None, "{agent}");
        }
    }
}
