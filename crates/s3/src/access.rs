//! Who is asking, whether they may, and whether all that they ask is supported.

use std::sync::Arc;

use axum::http::{HeaderMap, Uri, header::CONTENT_RANGE};
use client::Client;
use protocol::{Access, AccessKey, Grant, Right, Secrets, TokenHash};
use s3s::{
    S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    s3_error,
};
use telemetry::RequestContext;
use wire::Ticket;

use crate::{
    body::HeldBody,
    detour::Verified,
    form::FormFile,
    links,
    old_rclone::{self, OldRclone},
    operations::{self, ONLY, Operation, in_any_place},
    s5cmd::S5cmd,
    scalars, signing,
    terms::{Error, Result, fail, header, parameters},
};

/// After a reader's access key, it asks for listings that have lost objects.
const RESCUE: &str = "-rescue";

#[derive(Clone)]
pub struct Keys {
    pub client: Arc<Client>,
    pub secrets: Secrets,
}

impl Keys {
    async fn find(&self, key: &str) -> Result<(AccessKey, TokenHash, Grant)> {
        let key = key.strip_suffix(RESCUE).unwrap_or(key);
        let is_revoked = |access: &Access| access.has_revoked_key(key);
        match self
            .client
            .recognise(|access| access.check_key(key, &self.secrets), is_revoked)
            .await?
        {
            Some(found) => Ok(found),
            None => fail!(InvalidAccessKeyId, "the access key is wrong, or has been revoked"),
        }
    }
}

#[async_trait::async_trait]
impl S3Auth for Keys {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Ok(self.find(access_key).await?.0.secret_key.into())
    }
}

#[async_trait::async_trait]
impl S3Access for Keys {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let earlier = request.extensions_mut().get::<Verified>().cloned();
        let signer = request
            .credentials()
            .map(|it| it.access_key.clone())
            .or(earlier.as_ref().map(|it| it.access_key.clone()));
        let signer = signer.ok_or(s3_error!(AccessDenied, "sign the request"))?;
        let (key, token, grant) = self.find(&signer).await?;
        if links::is_from_own_page(request.headers(), &key) {
            RequestContext::current().inspect(RequestContext::set_link_is_own);
        }
        let is_form = request.extensions_mut().get::<FormFile>().is_some();
        // A second pass no longer has the link's signature.
        let as_sent = earlier.as_ref().map_or(request.uri(), |it| &it.uri);
        let (link_end, dates) = (signing::end_of_link(as_sent), self.client.dates());
        // `s3s` judges a link by this machine's clock, which may be slow.
        if link_end.is_some_and(|end| end < dates.latest()) {
            fail!(AccessDenied, "Request has expired");
        }
        if link_end.is_some() || is_form || grant.expires.is_some() {
            match request.method().is_safe() {
                true => dates.check_compared_for_read().map_err(Error::from)?,
                false => dates.check_compared().map_err(Error::from)?,
            }
        }
        let connection = request.extensions_mut().get::<Arc<Ticket>>().map(Arc::as_ref);
        self.client.authenticate(token, &grant, connection).map_err(Error::from)?;
        let grant = Arc::new(grant);
        request.extensions_mut().insert(grant.clone());
        if !grant.may(Right::Add) && signer.ends_with(RESCUE) {
            request.extensions_mut().insert(crate::listing::Rescue);
        }
        if old_rclone::may_be_sender(request.headers(), request.uri()) {
            request.extensions_mut().insert(OldRclone);
        }
        if let Some(release) = S5cmd::of(request.headers()) {
            request.extensions_mut().insert(release);
        }
        let body = request.extensions_mut().get::<HeldBody>().cloned();
        let asked = request.s3_op().name();
        RequestContext::current().inspect(|context| context.set_operation(asked));
        let Some(operation) = operations::find(asked) else {
            fail!(NotImplemented, "{asked} is not supported");
        };
        if !grant.may(operation.right) {
            let name = &grant.name;
            fail!(AccessDenied, "the key of the token {name} lacks the role that {asked} takes");
        }
        let (headers, uri) = match &earlier {
            Some(as_sent) => (&as_sent.headers, &as_sent.uri),
            None => (request.headers(), request.uri()),
        };
        require_supported(&operation, headers, uri)?;
        if crate::checksum::is_from_version_13(headers)
            && !self.client.has_version(protocol::ClusterVersion::V13).map_err(Error::from)?
        {
            fail!(NotImplemented, "the checksum XXHASH64 takes `shardtide upgrade --finish` first");
        }
        // The processes that are forked from one that has started this SDK all draw the same IDs.
        if !request.method().is_safe()
            && header(headers, "user-agent").is_some_and(|it| it.contains("aws-sdk-cpp/"))
        {
            self.client.doubt_id().await.map_err(Error::from)?;
        }
        let carries_object = matches!(asked, "PutObject" | "UploadPart");
        let body = body.expect("`front` holds every body");
        match carries_object {
            true => body.release_stream(),
            false => body.release_xml(asked, request.headers(), &self.client).await?,
        }
        Ok(())
    }
}

fn require_supported(operation: &Operation, headers: &HeaderMap, uri: &Uri) -> Result<()> {
    // A part of a file would be taken for the whole (RFC 9110, section 14.5).
    if !operation.is_read() && headers.contains_key(CONTENT_RANGE) {
        fail!(InvalidRequest, "Content-Range is not supported; send the whole, or upload in parts");
    }
    // Only the last coding is undone, and the others' bytes would be stored.
    if header(headers, "transfer-encoding").is_some_and(|it| !it.eq_ignore_ascii_case("chunked")) {
        fail!(NotImplemented, "the only Transfer-Encoding is chunked");
    }
    let headers = headers.iter().map(|(name, value)| (name.to_string(), value.as_bytes().into()));
    let headers = headers.filter(|(name, _)| name.starts_with("x-amz-") || name.starts_with("if-"));
    let parameters = parameters(uri).map(|(name, v)| (format!("?{name}"), v.as_bytes().to_vec()));
    for (word, value) in headers.chain(parameters) {
        scalars::check_header(&word, &value)?;
        if !operation.knows(&word) {
            if operation.ignores(&word) {
                continue;
            }
            fail!(NotImplemented, "{word} is not supported here");
        }
        if word.starts_with("x-amz-meta-") && has_empty_encoded_word(&value) {
            fail!(InvalidArgument, "{word} is not encoded as RFC 2047 says");
        }
        let spellings = [in_any_place(&word), word.to_ascii_lowercase()];
        if let Some((_, only)) =
            ONLY.iter().find(|(setting, _)| spellings.iter().any(|it| it == setting))
            && !only.iter().any(|allowed| allowed.as_bytes() == value)
        {
            fail!(NotImplemented, "{word} can only be {:?}", only[0]);
        }
    }
    Ok(())
}

/// `s3s` takes `=?=` for both ends of an encoded word, and panics.
fn has_empty_encoded_word(value: &[u8]) -> bool {
    let value = str::from_utf8(value).unwrap_or_default().trim();
    value.starts_with("=?")
        && value.ends_with("?=")
        && value.split_whitespace().any(|word| word == "=?=")
}
