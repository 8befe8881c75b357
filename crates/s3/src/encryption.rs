//! S3's words for encryption with the store's own keys. From cluster version 13 all new bytes have that,
//! whether or not a request asks.

use std::sync::Arc;

use axum::http::HeaderMap;
use client::Client;
use protocol::{ClusterVersion, ContentId};
use s3s::{S3Request, dto::*, s3_error};

use crate::{
    Archive,
    terms::{CONTENT_ID, Reply, Result, fail, header, set},
};

pub const ENCRYPTION: &str = "x-amz-server-side-encryption";
pub const AES256: &str = ServerSideEncryption::AES256;

/// For an answer that shows its object's content ID.
pub async fn show(client: &Arc<Client>, headers: &mut HeaderMap) {
    if let Some(id) = header(headers, CONTENT_ID).and_then(|it| it.parse().ok())
        && client.is_encrypted(id).await
    {
        set(headers, ENCRYPTION, AES256);
    }
}

impl Archive {
    /// What new bytes get. It fails if the request asks for more.
    pub fn encryption(&self, asked: &HeaderMap) -> Result<Option<ServerSideEncryption>> {
        let encrypts = self.client.has_version(ClusterVersion::V13)?;
        if !encrypts && asked.contains_key(ENCRYPTION) {
            fail!(NotImplemented, "nothing is encrypted before `shardtide upgrade --finish`");
        }
        Ok(encrypts.then(|| ServerSideEncryption::from_static(AES256)))
    }

    /// A copy shares its source's bytes.
    pub async fn check_copy_is_as_asked(&self, asked: &HeaderMap, source: ContentId) -> Result<()> {
        if asked.contains_key(ENCRYPTION)
            && !self.client.find_with_retries(source).await?.is_encrypted()
        {
            fail!(
                NotImplemented,
                "the source is stored plain until it is uploaded again or rewritten"
            );
        }
        Ok(())
    }

    pub async fn get_bucket_encryption(
        &self,
        S3Request { input, headers, .. }: S3Request<GetBucketEncryptionInput>,
    ) -> Reply<GetBucketEncryptionOutput> {
        let configured = self.encryption(&headers)?.map(|sse_algorithm| {
            let by_default =
                ServerSideEncryptionByDefault { sse_algorithm, kms_master_key_id: None };
            let rules = vec![ServerSideEncryptionRule {
                apply_server_side_encryption_by_default: Some(by_default),
                ..Default::default()
            }];
            let server_side_encryption_configuration =
                Some(ServerSideEncryptionConfiguration { rules });
            GetBucketEncryptionOutput { server_side_encryption_configuration }
        });
        let none =
            s3_error!(ServerSideEncryptionConfigurationNotFoundError, "no bucket is encrypted");
        self.if_bucket_exists(input.bucket, configured.ok_or(none)).await
    }
}
