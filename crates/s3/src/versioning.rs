//! A bucket's versioning, and the IDs of versions.

use axum::http::HeaderMap;
use protocol::catalog::{
    BucketSetting, BucketSettings, CatalogError, ChangeVersion, ConfigureBucket, FoundVersion,
    GetBucketSettings, GetVersion, VersionChange, VersionName, Versioning,
};
use s3s::{S3Request, S3Response, dto::*, s3_error};

use crate::{
    Archive,
    incoming::Incoming,
    read::http_date,
    terms::{self, Reply, Result, fail, set},
};

pub const VERSION_ID: &str = "x-amz-version-id";

pub fn parse(id: Option<&str>) -> Result<Option<VersionName>> {
    let invalid = |_| s3_error!(InvalidArgument, "that is no version's ID");
    Ok(id.map(str::parse).transpose().map_err(invalid)?)
}

pub fn show(version: Option<VersionName>) -> Option<String> {
    version.map(|version| version.to_string())
}

/// The answer to a write names no null version.
pub fn written(object: &protocol::catalog::Object) -> Option<String> {
    show(Some(object.version_name()).filter(|it| *it != VersionName::Null))
}

/// The version that a request is about. The inputs have these fields in common, but no trait.
macro_rules! version_of {
    ($input:expr) => {
        protocol::catalog::GetVersion(
            $crate::terms::name(&$input.bucket, &$input.key)?,
            $crate::versioning::parse($input.version_id.as_deref())?,
        )
    };
}
pub(crate) use version_of;

/// A delete marker is a 404 if it is only the current version, and a 405 if it was asked for.
pub fn refusal(why: client::Error, asked: Option<VersionName>) -> terms::Error {
    let client::Error::Denied(CatalogError::DeleteMarker(marker)) = why else { return why.into() };
    let (mut refusal, mut headers) = (terms::Error::from(why).0, HeaderMap::new());
    if asked.is_some() {
        refusal = s3_error!(MethodNotAllowed, "that version is a delete marker");
        set(&mut headers, "allow", "DELETE");
        set(&mut headers, "last-modified", &http_date(marker.at.into()));
    }
    set(&mut headers, "content-type", "application/xml");
    set(&mut headers, "x-amz-delete-marker", "true");
    set(&mut headers, VERSION_ID, &marker.name().to_string());
    refusal.set_headers(headers);
    refusal.into()
}

impl Archive {
    pub async fn version(&self, get: GetVersion) -> Result<FoundVersion> {
        let found = self.client.ask(&get).await.map_err(|why| refusal(why, get.1))?;
        Ok(found.as_asked(&get))
    }

    /// Gives the version's ID, if its bucket shows those.
    pub async fn change_version(
        &self,
        GetVersion(name, version): GetVersion,
        change: VersionChange,
    ) -> Result<Option<String>> {
        let changed = self.client.edit(ChangeVersion { name, version, change }).await;
        changed.map(show).map_err(|why| refusal(why, version))
    }

    pub async fn settings(&self, bucket: String) -> Result<BucketSettings> {
        Ok(self.client.ask(&GetBucketSettings(bucket)).await?)
    }

    pub async fn configure<T: Default>(&self, bucket: String, setting: BucketSetting) -> Reply<T> {
        self.client.edit(ConfigureBucket { bucket, setting }).await?;
        Ok(S3Response::new(T::default()))
    }

    pub async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        let status = match self.settings(request.input.bucket).await?.versioning {
            Versioning::Off => None,
            Versioning::Suspended => Some(BucketVersioningStatus::SUSPENDED),
            Versioning::Enabled | Versioning::Locking(_) => Some(BucketVersioningStatus::ENABLED),
        };
        let status = status.map(BucketVersioningStatus::from_static);
        Ok(S3Response::new(GetBucketVersioningOutput { status, mfa_delete: None }))
    }

    pub async fn put_bucket_versioning(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutBucketVersioningInput>,
    ) -> Reply<PutBucketVersioningOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let VersioningConfiguration { status, mfa_delete } = input.versioning_configuration;
        if mfa_delete.is_some_and(|it| it.as_str() != MFADelete::DISABLED) {
            fail!(NotImplemented, "MFA delete is not supported");
        }
        let versioning = match status.as_ref().map(BucketVersioningStatus::as_str) {
            Some(BucketVersioningStatus::ENABLED) => Versioning::Enabled,
            Some(BucketVersioningStatus::SUSPENDED) => Versioning::Suspended,
            Some(_) => fail!(MalformedXML, "the status is Enabled or Suspended"),
            None => fail!(IllegalVersioningConfigurationException, "the request gives no status"),
        };
        self.configure(input.bucket, BucketSetting::Versioning(versioning)).await
    }
}
