//! `ls s3://…`: buckets, and the objects in one.

use std::pin::pin;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use protocol::objects::{BucketSummary, ObjectSummary};
use serde_json::json;

use crate::{
    api::Api,
    bucket::Bucket,
    failure::Failure,
    output::{self, Output, printable},
};

pub async fn list(api: &Api, url: &str, recursive: bool, output: Output) -> Result<()> {
    if url == "s3://" {
        let buckets: Vec<BucketSummary> = api.get("/v1/buckets").await?;
        let show =
            |it: &BucketSummary| output.show(it, format!("{}  s3://{}", it.created, it.name));
        return buckets.iter().try_for_each(show);
    }
    let (bucket, prefix) = Bucket::parse(url)?;
    let mut pages = pin!(bucket.pages(api, prefix, if recursive { "" } else { "/" }));
    let mut exists = prefix.is_empty();
    while let Some(page) = pages.try_next().await? {
        let folders = page.folders.iter().map(|it| (it, json!({"prefix": it}), folder_line(it)));
        let objects = page.objects.iter().map(|it| (&it.key, json!(it), line(it)));
        for (_, answer, line) in itertools::merge_join_by(folders, objects, |a, b| a.0 < b.0)
            .map(|either| either.into_inner())
        {
            exists = true;
            if !output.offer(&answer, printable(line))? {
                return Ok(());
            }
        }
    }
    ensure!(exists, Failure::NotFound(format!("no key begins with {}", bucket.url(prefix))));
    Ok(())
}

fn folder_line(prefix: &str) -> String {
    format!("{:>35}  {prefix}", "folder")
}

fn line(ObjectSummary { key, size, modified, lost, .. }: &ObjectSummary) -> String {
    let size = if *lost { "LOST".into() } else { output::size(*size) };
    format!("{modified}  {size:>9}  {key}")
}
