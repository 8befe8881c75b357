//! The ledger's side of the [record of reads](protocol::reads). It takes no commit number.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use protocol::{
    BatchId, ContentId,
    catalog::PAGE,
    events::KEPT_FOR,
    reads::{FindReads, FoundReads, Read, ReadBatch, Term},
};
use sqlx::{query_as, query_scalar};

use crate::{
    Reader, Result, Txn, connection::SqlConnection, decode, encode, sql::sql,
    statement_batch::parse,
};

/// Of one read's names, besides the first.
const NAME_BYTES: usize = 4 << 10;

/// A search reads so many batches in one statement, and so many times for a page.
const BATCHES_AT_ONCE: usize = 16;
const READS_FOR_A_PAGE: usize = 8;

/// Blobs whose names are looked up in one turn.
const BLOBS_AT_ONCE: usize = 50;

impl Txn {
    /// Says whether the ledger has it now. Each new batch makes room by up to two that have expired.
    pub async fn save_reads(
        &mut self,
        id: BatchId,
        after: Option<BatchId>,
        body: Vec<u8>,
        terms: impl IntoIterator<Item = Term>,
    ) -> Result<bool> {
        let has = |id: BatchId| sql!("SELECT 1 FROM read_batches WHERE id = $1", id.0);
        let expired = sql!(
            "SELECT id, body FROM read_batches WHERE id < $1 AND at_ms < $2 ORDER BY id LIMIT 2",
            BatchId::end_of_expired(host::now()).0,
            self.ms_ago(KEPT_FOR),
        );
        let found = self.db.exchange(vec![has(id), has(after.unwrap_or(id)), expired]).await?;
        if !found[0].is_empty() || after.is_some() && found[1].is_empty() {
            return Ok(!found[0].is_empty());
        }
        for (old, body) in parse::<(Vec<u8>, Vec<u8>)>(&found[2])? {
            let terms = decode::<ReadBatch>(&body)?.terms().into_iter().map(|it| it.0);
            let terms = crate::sql::Value::Numbers(terms.collect());
            let delete = "DELETE FROM read_terms WHERE term IN ($1) AND batch = $2";
            self.db.write(sql!(delete, terms, &old[..]));
            self.db.write(sql!("DELETE FROM read_batches WHERE id = $1", old));
        }
        let now_ms = self.ms_ago(Duration::ZERO);
        self.db.write(sql!("INSERT INTO read_batches VALUES ($1, $2, $3)", id.0, now_ms, body));
        for Term(term) in terms {
            let insert = "INSERT INTO read_terms VALUES ($1, $2) ON CONFLICT DO NOTHING";
            _ = self.db.write_row(sql!(insert, term, id.0));
        }
        Ok(true)
    }
}

impl Reader {
    pub async fn has_reads(&self, id: BatchId) -> Result<bool> {
        let select = query_as("SELECT 1 FROM read_batches WHERE id = $1").bind(id.0.to_vec());
        let found: Option<()> =
            self.read(|db| async { Ok(select.fetch_optional(db).await?) }.boxed()).await?;
        Ok(found.is_some())
    }

    /// Gives each read by ID the names that its blob has now, and then the batch as it is stored.
    pub async fn name_reads(&self, batch: &mut ReadBatch) -> Result<Vec<u8>> {
        let by_id = batch.reads.iter().filter(|it| it.is_by_id);
        let mut names = BTreeMap::from_iter(by_id.map(|it| (it.id, vec![])));
        for ids in Vec::from_iter(names.keys().copied()).chunks(BLOBS_AT_ONCE) {
            let ids = ids.to_vec();
            names.extend(self.read_in_bulk(|db| names_of(db, ids).boxed()).await?);
        }
        for read in batch.reads.iter_mut().filter(|it| it.is_by_id) {
            read.names = names[&read.id].clone();
        }
        Ok(encode(batch))
    }

    pub async fn reads(&self, search: FindReads) -> Result<FoundReads> {
        let _turn = self.turn_to_list().await?;
        let (mut found, mut after) = (FoundReads::default(), search.start());
        for _ in 0..READS_FOR_A_PAGE {
            let term = search.term();
            let rows = self.read(move |db| batches_with(db, term, after).boxed()).await?;
            let is_last = rows.len() < BATCHES_AT_ONCE;
            for (id, body) in rows {
                after = decode(&id)?;
                found.add(&search, after, decode(&body)?);
                if found.reads.len() >= PAGE {
                    return Ok(FoundReads { next: Some(after), ..found });
                }
            }
            if is_last {
                return Ok(found);
            }
        }
        Ok(FoundReads { next: Some(after), ..found })
    }
}

async fn names_of(
    db: &mut SqlConnection,
    ids: Vec<ContentId>,
) -> Result<Vec<(ContentId, Vec<String>)>> {
    let mut all = vec![];
    for id in ids {
        let select = query_scalar(
            "SELECT path FROM objects WHERE blob = $1
             UNION ALL SELECT name FROM kept_versions WHERE blob = $1 LIMIT $2",
        );
        let select = select.bind(id.0.to_vec()).bind(Read::MOST_NAMES as i64);
        let (paths, mut names, mut bytes): (Vec<Vec<u8>>, Vec<String>, _) =
            (select.fetch_all(&mut *db).await?, vec![], 0);
        for name in paths.iter().map(|it| String::from_utf8_lossy(it).into_owned()) {
            if bytes <= NAME_BYTES && !names.contains(&name) {
                bytes += name.len();
                names.push(name);
            }
        }
        all.push((id, names));
    }
    Ok(all)
}

/// The next that have this term, or a gap.
async fn batches_with(
    db: &mut SqlConnection,
    Term(term): Term,
    after: BatchId,
) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let select = query_as(
        "SELECT batch, (SELECT body FROM read_batches WHERE id = batch) FROM (
             SELECT batch FROM (SELECT batch FROM read_terms
                 WHERE term = $1 AND batch > $3 ORDER BY batch LIMIT $4) AS matches
             UNION SELECT batch FROM (SELECT batch FROM read_terms
                 WHERE term = $2 AND batch > $3 ORDER BY batch LIMIT $4) AS gaps
             ORDER BY batch LIMIT $4
         ) AS found ORDER BY batch",
    );
    let select = select.bind(term).bind(Term::gap().0).bind(after.0.to_vec());
    Ok(select.bind(BATCHES_AT_ONCE as i64).fetch_all(db).await?)
}
