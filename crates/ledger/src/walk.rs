//! Listing a bucket, by seeks in an index: a page costs the same however many keys lie around
//! it, or inside its folders.

use protocol::{
    MultipartId,
    catalog::{Multipart, Object, PAGE, Page, Walk},
};
use serde::de::DeserializeOwned;
use sqlx::{AnyConnection, query_as};

use crate::{Result, decode};

pub fn path(bucket: &str, key: &str) -> Vec<u8> {
    format!("{bucket}/{key}").into()
}

/// No key has a NUL, so these sort by key and then by ID.
pub fn multipart_path(bucket: &str, key: &str, id: MultipartId) -> Vec<u8> {
    [&path(bucket, key)[..], &[0], &id.0].concat()
}

/// Sorts after every path that begins with these characters, since UTF-8 has no such byte.
pub fn beyond(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[0xff]].concat()
}

/// The least that sorts after this path.
fn next(path: &[u8]) -> Vec<u8> {
    [path, &[0]].concat()
}

pub async fn objects(db: &mut AnyConnection, walk: Walk) -> Result<Page<Object>> {
    let sql =
        "SELECT path, body FROM objects WHERE path >= $1 AND path < $2 ORDER BY path LIMIT $3";
    page(db, sql, &walk, path(&walk.bucket, &walk.after)).await
}

pub async fn multiparts(
    db: &mut AnyConnection,
    walk: Walk,
    after: Option<MultipartId>,
) -> Result<Page<Multipart>> {
    let sql =
        "SELECT path, body FROM multiparts WHERE path >= $1 AND path < $2 ORDER BY path LIMIT $3";
    let after = multipart_path(&walk.bucket, &walk.after, after.unwrap_or(MultipartId([0xff; 16])));
    page(db, sql, &walk, after).await
}

async fn page<T: DeserializeOwned>(
    db: &mut AnyConnection,
    sql: &'static str,
    walk: &Walk,
    after: Vec<u8>,
) -> Result<Page<T>> {
    let (prefix, limit) = (path(&walk.bucket, &walk.prefix), walk.limit.min(PAGE));
    let mut from = next(&after).max(prefix.clone());
    let mut entries: Vec<(String, Option<T>)> = vec![];
    // All that is read of a large folder but its first row is wasted. So a batch is twice as long
    // as what the last one gave, and one entry beyond the limit shows that there are more.
    let mut batch = if walk.delimiter.is_empty() { limit + 1 } else { 16 };
    while entries.len() <= limit {
        let (had, asked) = (entries.len(), batch.min(limit + 1 - entries.len()));
        let rows: Vec<(Vec<u8>, Vec<u8>)> = query_as(sql)
            .bind(from.clone())
            .bind(beyond(&prefix))
            .bind(asked as i64)
            .fetch_all(&mut *db)
            .await?;
        for (row, body) in &rows {
            if *row < from {
                continue;
            }
            let key = row[walk.bucket.len() + 1..].split(|&byte| byte == 0).next();
            let key = String::from_utf8_lossy(key.unwrap_or_default());
            if let Some(folder) = folder_of(&key, walk) {
                from = beyond(&path(&walk.bucket, folder));
                entries.extend((folder > &*walk.after).then(|| (folder.into(), None)));
            } else {
                from = next(row);
                entries.push((key.into(), Some(decode(body)?)));
            }
        }
        if rows.len() < asked {
            break;
        }
        batch = 2 * (entries.len() - had).max(1);
    }
    let truncated = entries.len() > limit;
    entries.truncate(limit);
    Ok(Page { entries, truncated })
}

fn folder_of<'a>(key: &'a str, Walk { prefix, delimiter, .. }: &Walk) -> Option<&'a str> {
    let at = key.get(prefix.len()..)?.find(delimiter).filter(|_| !delimiter.is_empty())?;
    Some(&key[..prefix.len() + at + delimiter.len()])
}
