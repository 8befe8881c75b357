//! [Going through a bucket](protocol::catalog::walk) by the HTTP API.

use std::marker::PhantomData;

use anyhow::{Context, Error, Result};
use protocol::{
    ContentId, EventCursor,
    catalog::walk::{Entry, Page, Source, Walk},
    events::FoundEvents,
};

use crate::{api::Api, bucket::Bucket};

/// An entry of one of the API's listings.
pub trait Listed: Entry + Sized {
    async fn page(api: &Api, bucket: &Bucket, prefix: &str, after: &str) -> Result<Page<Self>>;

    fn walk<'a>(
        api: &'a Api,
        bucket: &'a Bucket,
        prefix: &str,
        after: String,
    ) -> Walk<Listing<'a, Self>> {
        Walk::new(Listing { api, bucket, entry: PhantomData }, prefix.into(), after)
    }
}

pub struct Listing<'a, T> {
    api: &'a Api,
    bucket: &'a Bucket,
    entry: PhantomData<T>,
}

impl<T: Listed> Source for Listing<'_, T> {
    type Entry = T;
    type Error = Error;

    async fn page(&self, prefix: &str, after: &str) -> Result<Page<T>> {
        T::page(self.api, self.bucket, prefix, after).await
    }

    async fn events(&self, prefix: &str, after: Option<EventCursor>) -> Result<FoundEvents> {
        let page = self.bucket.events(self.api, prefix, after, after.is_none().then_some(0)).await;
        let page = page.context("can't tell what has been renamed meanwhile")?;
        let events = page.events.into_iter().map(|it| (it.cursor, it.event)).collect();
        Ok(FoundEvents { events, next: page.next, has_more: page.has_more, unsaved: None })
    }

    async fn blob(&self, key: &str) -> Result<Option<ContentId>> {
        Ok(self.bucket.object(self.api, key).await?.map(|it| it.summary.id))
    }
}
