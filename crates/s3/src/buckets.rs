//! Buckets.

use axum::http::Extensions;
use protocol::{
    Right,
    catalog::{
        self, BucketSetting, CatalogError, ConfigureBucket, CreateBucket, CreateLockedBucket,
        DeleteBucket, GetBucket, ListBuckets,
    },
};
use s3s::{S3Request, S3Response, dto::*};

use crate::{
    Archive, REGION,
    body::HeldBody,
    tagging,
    terms::{Reply, fail, owner},
    xml,
};

/// S3's first region, which clients use unless they are given another.
const DEFAULT_REGION: &str = "us-east-1";

/// Two names for the one region.
pub const REGIONS: [&str; 2] = [REGION, DEFAULT_REGION];

/// Where a request is told that the buckets are. Some clients refuse a bucket that is not in their own region.
#[derive(Clone, Copy)]
pub struct BucketRegion(&'static str);

impl BucketRegion {
    pub fn asked_in(credential: &str) -> BucketRegion {
        BucketRegion(if credential.split('/').nth(2) == Some(REGION) {
            REGION
        } else {
            DEFAULT_REGION
        })
    }

    fn of(request: &Extensions) -> &'static str {
        request.get().map_or(DEFAULT_REGION, |&BucketRegion(it)| it)
    }
}

impl Archive {
    pub async fn create_bucket(
        &self,
        S3Request { input, extensions, .. }: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        let body = extensions.get().map(HeldBody::plain_xml).unwrap_or_default();
        let CreateBucketConfiguration { bucket, location, location_constraint } =
            input.create_bucket_configuration.unwrap_or_default();
        if bucket.is_some() || location.is_some() {
            fail!(NotImplemented, "directory buckets are not supported");
        }
        if location_constraint
            .is_some_and(|region| !["", REGION, DEFAULT_REGION].contains(&region.as_str()))
        {
            fail!(
                InvalidLocationConstraint,
                "the only region is {REGION}, also called {DEFAULT_REGION}"
            );
        }
        let has_lock = input.object_lock_enabled_for_bucket == Some(true);
        // Tools make a bucket before they upload, just in case, and go on if it exists.
        if !has_lock && !self.grant.covers(Right::Add, &input.bucket, "") {
            return match self.client.ask(&GetBucket(input.bucket)).await {
                Ok(()) => Err(CatalogError::BucketExists.into()),
                Err(client::Error::Denied(_)) => Err(CatalogError::Forbidden.into()),
                Err(why) => Err(why.into()),
            };
        }
        let tags = tagging::of_new_bucket(&body)?;
        if !tags.is_empty() && !self.grant.covers(Right::Write, &input.bucket, "") {
            fail!(AccessDenied, "this token can't tag a bucket; make it without tags");
        }
        let location = Some(format!("/{}", input.bucket));
        let bucket = catalog::Bucket { name: input.bucket.clone(), created: self.client.date() };
        match has_lock {
            true => self.client.edit(CreateLockedBucket(bucket)).await?,
            false => _ = self.client.edit(CreateBucket(bucket)).await?,
        }
        if !tags.is_empty() {
            let setting = BucketSetting::Tags(tags);
            self.client.edit(ConfigureBucket { bucket: input.bucket, setting }).await?;
        }
        Ok(S3Response::new(CreateBucketOutput { location }))
    }

    pub async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        self.client.edit(DeleteBucket(request.input.bucket)).await?;
        Ok(S3Response::new(DeleteBucketOutput {}))
    }

    pub async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> Reply<HeadBucketOutput> {
        self.client.ask(&GetBucket(request.input.bucket)).await?;
        let bucket_region = Some(BucketRegion::of(&request.extensions).into());
        Ok(S3Response::new(HeadBucketOutput { bucket_region, ..Default::default() }))
    }

    /// S3 names its default region by leaving it out.
    pub async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        self.client.ask(&GetBucket(request.input.bucket)).await?;
        let region = Some(BucketRegion::of(&request.extensions)).filter(|&it| it != DEFAULT_REGION);
        let location_constraint = region.map(BucketLocationConstraint::from_static);
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint }))
    }

    pub async fn list_buckets(
        &self,
        S3Request { input, extensions, .. }: S3Request<ListBucketsInput>,
    ) -> Reply<ListBucketsOutput> {
        let limit = match input.max_buckets {
            None => usize::MAX,
            Some(limit @ 1..) => limit as usize,
            Some(_) => fail!(InvalidArgument, "max-buckets must be at least 1"),
        };
        let mut buckets = self.client.ask(&ListBuckets).await?;
        buckets.retain(|bucket| self.grant.sees(Right::Locate, &bucket.name));
        let (prefix, after) = (input.prefix.as_deref(), input.continuation_token.as_deref());
        buckets.retain(|b| b.name.starts_with(prefix.unwrap_or("")) && Some(&*b.name) > after);
        let continuation_token = (buckets.len() > limit).then(|| buckets[limit - 1].name.clone());
        let buckets = buckets.into_iter().take(limit).map(|bucket| Bucket {
            name: Some(bucket.name),
            creation_date: Some(bucket.created.into()),
            bucket_region: Some(BucketRegion::of(&extensions).into()),
        });
        let (buckets, prefix) = (Some(buckets.collect()), input.prefix.and_then(xml::repeated));
        Ok(S3Response::new(ListBucketsOutput {
            buckets,
            continuation_token,
            owner: owner(),
            prefix,
        }))
    }
}
