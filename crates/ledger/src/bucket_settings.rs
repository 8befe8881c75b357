//! A bucket's versioning, Object Lock, tags, lifecycle rules and CORS rules.

use std::time::UNIX_EPOCH;

use futures::FutureExt;
use protocol::{
    RpcError,
    catalog::{Bucket, BucketSetting, BucketSettings, CatalogError, CorsRule, Rule, Versioning},
    edits::Outcome,
};
use serde::de::DeserializeOwned;
use sqlx::query_scalar;

use crate::{Prefetch, Reader, Result, Txn, decode, encode, sql::sql};

impl Prefetch {
    pub fn versioning(bucket: &str) -> Prefetch {
        Prefetch::bucket_setting(bucket, BucketSetting::VERSIONING)
    }

    /// What [`Txn::bucket_settings`] reads.
    pub fn bucket_settings(bucket: &str) -> Vec<Prefetch> {
        let all = [
            BucketSetting::VERSIONING,
            BucketSetting::TAGS,
            BucketSetting::LIFECYCLE,
            BucketSetting::CORS,
        ];
        let all = all.map(|setting| Prefetch::bucket_setting(bucket, setting));
        all.into_iter().chain([Prefetch::bucket(bucket)]).collect()
    }

    fn bucket_setting(bucket: &str, setting: &'static str) -> Prefetch {
        let select = "SELECT body, 0 FROM bucket_settings WHERE bucket = $1 AND setting = $2";
        Prefetch::keyed("bucket_settings", sql!(select, bucket.as_bytes(), setting))
    }
}

fn created_ns(bucket: &Bucket) -> i64 {
    bucket.created.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as i64
}

impl Reader {
    pub async fn cors_rules(&self, bucket: String) -> Result<Vec<CorsRule>> {
        let select = query_scalar(
            "SELECT body FROM bucket_settings WHERE bucket = $1 AND setting = $2
             AND EXISTS (SELECT 1 FROM buckets WHERE name = $1)",
        );
        let select = select.bind(bucket.into_bytes()).bind(BucketSetting::CORS);
        let body: Option<Vec<u8>> =
            self.read(|db| async { Ok(select.fetch_optional(db).await?) }.boxed()).await?;
        body.map_or(Ok(vec![]), |body| decode(&body))
    }
}

impl Txn {
    pub(crate) async fn bucket_setting<T: DeserializeOwned + Default>(
        &mut self,
        bucket: &str,
        setting: &'static str,
    ) -> Result<T> {
        Ok(self.value(Prefetch::bucket_setting(bucket, setting)).await?.unwrap_or_default())
    }

    pub async fn versioning(&mut self, bucket: &str) -> Result<Versioning> {
        self.bucket_setting(bucket, BucketSetting::VERSIONING).await
    }

    pub async fn bucket_settings(&mut self, bucket: &str) -> Result<BucketSettings> {
        self.require_bucket(bucket).await?;
        Ok(BucketSettings {
            versioning: self.versioning(bucket).await?,
            tags: self.bucket_setting(bucket, BucketSetting::TAGS).await?,
            lifecycle: self.bucket_setting(bucket, BucketSetting::LIFECYCLE).await?,
            cors: self.bucket_setting(bucket, BucketSetting::CORS).await?,
        })
    }

    pub async fn configure_bucket(&mut self, name: &str, mut setting: BucketSetting) -> Result<()> {
        let bucket = self.bucket(name).await?.ok_or(CatalogError::NoSuchBucket)?;
        match &mut setting {
            BucketSetting::Versioning(wanted) => {
                if let Versioning::Locking(Some(default)) = wanted {
                    self.begin_retention(default.starting(self.clocks()))?;
                }
                *wanted = self.versioning(name).await?.change_to(*wanted)?;
            }
            BucketSetting::Lifecycle(rules) if rules.len() > Rule::MOST => {
                let why = format!("a bucket has at most {} lifecycle rules", Rule::MOST);
                return Err(RpcError::Invalid(why).into());
            }
            BucketSetting::Lifecycle(rules) => Rule::check_known_at(rules, self.fleet().version)?,
            BucketSetting::Tags(_) | BucketSetting::Cors(_) => {}
        }
        self.apply(Outcome::BucketConfigured { bucket, setting }).await
    }

    pub(crate) fn store_bucket_setting(&mut self, bucket: &Bucket, setting: &BucketSetting) {
        let body = match setting {
            BucketSetting::Versioning(versioning) => encode(versioning),
            BucketSetting::Tags(tags) => encode(tags),
            BucketSetting::Lifecycle(rules) => encode(rules),
            BucketSetting::Cors(rules) => encode(rules),
        };
        self.db.write(sql!(
            "INSERT INTO bucket_settings VALUES ($1, $2, $3, $4) ON CONFLICT (bucket, setting)
             DO UPDATE SET created_ns = excluded.created_ns, body = excluded.body",
            bucket.name.as_bytes(),
            setting.name(),
            created_ns(bucket),
            body,
        ));
    }

    pub(crate) fn drop_settings_of(&mut self, bucket: &Bucket) {
        let delete = "DELETE FROM bucket_settings WHERE bucket = $1 AND created_ns = $2";
        self.db.write(sql!(delete, bucket.name.as_bytes(), created_ns(bucket)));
    }

    pub(crate) fn drop_settings_of_earlier_buckets(&mut self, bucket: &Bucket) {
        let delete = "DELETE FROM bucket_settings WHERE bucket = $1 AND created_ns <> $2";
        self.db.write(sql!(delete, bucket.name.as_bytes(), created_ns(bucket)));
    }
}
