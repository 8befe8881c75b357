//! A bucket's versioning, Object Lock, tags, lifecycle rules and CORS rules.

use std::{collections::BTreeMap, time::UNIX_EPOCH};

use futures::FutureExt;
use protocol::{
    RpcError,
    catalog::{Bucket, BucketSetting, BucketSettings, CatalogError, CorsRule, Rule, Versioning},
    edits::Outcome,
    mirrored::SettingSource,
};
use serde::de::DeserializeOwned;
use sqlx::query_scalar;

use crate::{Prefetch, Reader, Result, Txn, decode, encode, sql::sql};

/// Each setting's name, and that of the row which says where its value came from.
const SOURCE_ROWS: [(&str, &str); 4] = [
    (BucketSetting::VERSIONING, "source of versioning"),
    (BucketSetting::TAGS, "source of tags"),
    (BucketSetting::LIFECYCLE, "source of lifecycle"),
    (BucketSetting::CORS, "source of cors"),
];

impl Prefetch {
    pub fn versioning(bucket: &str) -> Prefetch {
        Prefetch::bucket_setting(bucket, BucketSetting::VERSIONING)
    }

    /// What [`Txn::bucket_settings`] reads.
    pub fn bucket_settings(bucket: &str) -> Vec<Prefetch> {
        let all = SOURCE_ROWS.into_iter().flat_map(<[_; 2]>::from);
        all.map(|row| Prefetch::bucket_setting(bucket, row))
            .chain([Prefetch::bucket(bucket)])
            .collect()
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
        let mut sources = BTreeMap::new();
        for (setting, row) in SOURCE_ROWS {
            let source = self.value(Prefetch::bucket_setting(bucket, row)).await?;
            sources.extend(source.map(|it| (setting.into(), it)));
        }
        Ok(BucketSettings {
            sources,
            cluster: Some(self.fleet().cluster),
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
        let source = self.source_of_setting(name, &setting).await?;
        self.apply(Outcome::BucketConfigured { bucket, setting, source }).await
    }

    pub(crate) fn store_bucket_setting(&mut self, bucket: &Bucket, setting: &BucketSetting) {
        let body = match setting {
            BucketSetting::Versioning(versioning) => encode(versioning),
            BucketSetting::Tags(tags) => encode(tags),
            BucketSetting::Lifecycle(rules) => encode(rules),
            BucketSetting::Cors(rules) => encode(rules),
        };
        self.store_setting_row(bucket, setting.name(), body);
    }

    pub(crate) fn store_setting_source(
        &mut self,
        bucket: &Bucket,
        name: &str,
        source: &SettingSource,
    ) {
        for (_, row) in SOURCE_ROWS.into_iter().filter(|it| it.0 == name) {
            self.store_setting_row(bucket, row, encode(source));
        }
    }

    fn store_setting_row(&mut self, bucket: &Bucket, row: &'static str, body: Vec<u8>) {
        self.db.write(sql!(
            "INSERT INTO bucket_settings VALUES ($1, $2, $3, $4) ON CONFLICT (bucket, setting)
             DO UPDATE SET created_ns = excluded.created_ns, body = excluded.body",
            bucket.name.as_bytes(),
            row,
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
