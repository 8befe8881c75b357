//! Which bytes an ETag has stood for.

use futures::{FutureExt, TryStreamExt};
use protocol::{
    CommitNumber,
    catalog::{IsEtagTaken, Object, Version},
};
use sqlx::query_as;

use crate::{Reader, Result, decode, kept_versions::beyond_versions, walk::path};

const EARLIER_VALUES: &str = "
    SELECT body, CAST(1 AS BIGINT) FROM versions WHERE id > $1 AND id < $2
    UNION ALL SELECT body, 0 FROM kept_versions WHERE path > $1 AND path < $2";

impl Reader {
    /// Searches the key's hidden and noncurrent versions.
    pub async fn is_etag_taken(&self, since: CommitNumber, claim: IsEtagTaken) -> Result<bool> {
        let select = query_as::<_, (Vec<u8>, i64)>(EARLIER_VALUES)
            .bind(path(&claim.name.bucket, &claim.name.key))
            .bind(beyond_versions(&claim.name));
        self.read_since(since, move |db| {
            async move {
                let (mut rows, mut is_taken) = (select.fetch(db), false);
                while let Some((body, is_hidden)) = rows.try_next().await? {
                    let version: Version = if is_hidden == 1 {
                        decode::<Object>(&body)?.into()
                    } else {
                        decode(&body)?
                    };
                    is_taken |= version.object().is_some_and(|it| claim.clashes_with(it));
                }
                Ok(is_taken)
            }
            .boxed()
        })
        .await
    }
}
