//! Buckets, and the names in them.

use protocol::catalog::{Attributes, Bucket, Denial, Name, Object};
use sqlx::{query, query_as, query_scalar};

use crate::{
    Result, Txn, decode, encode,
    walk::{beyond, path},
};

/// S3's own limit. They are listed in one answer.
const MOST_BUCKETS: i64 = 10_000;

impl Txn {
    pub async fn buckets(&mut self) -> Result<Vec<Bucket>> {
        let rows: Vec<Vec<u8>> =
            query_scalar("SELECT body FROM buckets ORDER BY name").fetch_all(&mut self.db).await?;
        rows.iter().map(|row| decode(row)).collect()
    }

    pub async fn require_bucket(&mut self, name: &str) -> Result<()> {
        let found = query("SELECT body FROM buckets WHERE name = $1").bind(name.as_bytes());
        found.fetch_optional(&mut self.db).await?.map(drop).ok_or(Denial::NoSuchBucket.into())
    }

    pub async fn create_bucket(&mut self, bucket: &Bucket) -> Result<()> {
        let count: i64 =
            query_scalar("SELECT count(*) FROM buckets").fetch_one(&mut self.db).await?;
        if count >= MOST_BUCKETS {
            return Err(Denial::TooManyBuckets.into());
        }
        let created = query("INSERT INTO buckets VALUES ($1, $2) ON CONFLICT DO NOTHING")
            .bind(bucket.name.as_bytes())
            .bind(encode(bucket))
            .execute(&mut self.db)
            .await?;
        if created.rows_affected() == 0 {
            return Err(Denial::BucketExists.into());
        }
        self.changes();
        Ok(())
    }

    pub async fn delete_bucket(&mut self, name: &str) -> Result<()> {
        self.require_bucket(name).await?;
        let first = query("SELECT path FROM objects WHERE path >= $1 AND path < $2 LIMIT 1")
            .bind(path(name, ""))
            .bind(beyond(&path(name, "")));
        if first.fetch_optional(&mut self.db).await?.is_some() {
            return Err(Denial::BucketNotEmpty.into());
        }
        self.changes();
        query("DELETE FROM buckets WHERE name = $1")
            .bind(name.as_bytes())
            .execute(&mut self.db)
            .await?;
        self.abandon_multiparts_in(name).await
    }

    pub async fn object(&mut self, name: &Name) -> Result<Option<(Object, Attributes)>> {
        let row: Option<(Vec<u8>, Vec<u8>)> =
            query_as("SELECT body, attributes FROM objects WHERE path = $1")
                .bind(path(&name.bucket, &name.key))
                .fetch_optional(&mut self.db)
                .await?;
        row.map(|(object, attributes)| Ok((decode(&object)?, decode(&attributes)?))).transpose()
    }

    /// Gives a name to a blob that exists, and takes it from any other.
    pub async fn put_object(
        &mut self,
        name: &Name,
        object: &Object,
        attributes: &Attributes,
    ) -> Result<()> {
        self.delete_object(name).await?;
        query("INSERT INTO objects VALUES ($1, $2, $3, $4)")
            .bind(path(&name.bucket, &name.key))
            .bind(object.blob.0.to_vec())
            .bind(encode(object))
            .bind(encode(attributes))
            .execute(&mut self.db)
            .await?;
        self.reprieve(object.blob).await
    }

    pub async fn delete_object(&mut self, name: &Name) -> Result<()> {
        let blob: Option<Vec<u8>> =
            query_scalar("DELETE FROM objects WHERE path = $1 RETURNING blob")
                .bind(path(&name.bucket, &name.key))
                .fetch_optional(&mut self.db)
                .await?;
        match blob {
            Some(blob) => self.reconsider(decode(&blob)?).await,
            None => Ok(()),
        }
    }
}
