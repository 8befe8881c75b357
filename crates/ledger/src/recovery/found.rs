//! What the nodes hold, collected in scratch tables. The database matches manifests with stripes, which
//! would not fit in memory.

use std::{collections::BTreeMap, ops::Range};

use protocol::{
    CertifiedStripe, ContentId, Extent, Manifest, Root, Stripe, StripeId, StripeNumber, Volume,
};
use serde::{Deserialize, Serialize};
use sqlx::{AssertSqlSafe, query_as};

use super::{Remains, claims};
use crate::{
    Result, decode, encode,
    sql::{Sql, sql},
};

pub const TABLES: &[&str] = &["found_stripes", "found_manifests", "found_flaws", "found_edits"];

const NUMBER_BITS: u32 = 50;

/// One page of what the nodes hold.
#[derive(Default)]
pub struct Found {
    /// It takes the place of whatever an earlier look had found here.
    pub span: Option<Span>,
    /// Those that can be read, each with the number of shards that have all its slivers.
    pub stripes: Vec<CertifiedStripe>,
    pub fragments: Vec<StripeId>,
    pub manifests: Vec<(StripeId, FoundManifest)>,
    pub flawed: Vec<Flawed>,
    /// Fragments that enough nodes list, and whose manifests couldn't be read.
    pub unread: Vec<Stripe>,
    /// Numbers of an earlier page, whose stripes these have replaced. They become fragments.
    pub vacated: Vec<StripeId>,
}

/// A volume's extents from one on, and up to another unless they are the last.
#[derive(Clone, Copy)]
pub struct Span {
    pub volume: Volume,
    pub from: Extent,
    pub next: Option<Extent>,
}

impl Span {
    fn keys(self) -> Range<i64> {
        let first =
            |extent: Extent| key(StripeId { volume: self.volume, number: extent.stripe(0) });
        first(self.from)..self.next.map_or(first(Extent(0)) + (1 << NUMBER_BITS), first)
    }
}

/// A stripe that can be read, but lacks a quorum or has strays.
#[derive(Clone, Serialize, Deserialize)]
pub struct Flawed {
    pub found: CertifiedStripe,
    /// Slivers of another stripe under its number, from a ledger that had gone back.
    pub has_strays: bool,
    /// Those other stripes that are on so many shards that they too may have been certified.
    pub rivals: Vec<CertifiedStripe>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FoundManifest {
    pub manifest: Manifest,
    /// Of the stripe that carries it.
    pub last: Root,
}

impl FoundManifest {
    pub fn roots(&self) -> impl Iterator<Item = Root> + Clone {
        self.manifest.earlier.iter().copied().chain([self.last])
    }
}

/// A stripe with a root that some manifest names.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub certified: CertifiedStripe,
    /// By a blob of an earlier page.
    pub is_taken: bool,
}

fn key(StripeId { volume, number }: StripeId) -> i64 {
    i64::from(volume.0) << NUMBER_BITS | number.0 as i64
}

fn stripe_id(key: i64) -> StripeId {
    let number = StripeNumber(key as u64 & ((1 << NUMBER_BITS) - 1));
    StripeId { volume: Volume((key >> NUMBER_BITS) as u16), number }
}

/// A stripe's rank is minus its number of shards, until a blob takes it.
const EVERY_RANK: i64 = -65536;
const TAKEN_RANKS: i64 = 1;

/// Puts a stripe that a blob has taken behind its duplicates.
pub fn mark_taken(id: StripeId) -> Sql {
    sql!("UPDATE found_stripes SET rank = rank + 65536 WHERE id = $1", key(id))
}

fn prefix(root: Root) -> i64 {
    i64::from_le_bytes(*root.0.first_chunk().expect("32 bytes"))
}

impl Remains {
    /// Forgets what an earlier rebuild had found.
    pub async fn start_over(&mut self, progress: &impl Serialize) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        db.write(sql!("DROP INDEX IF EXISTS found_by_root"));
        db.truncate(TABLES);
        db.truncate(claims::TABLES);
        self.commit_collected(db, progress).await
    }

    /// The same, but keeps the edits, and each page of stripes until it is collected again.
    pub async fn look_again(&mut self, progress: &impl Serialize) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        db.write(sql!("DROP INDEX IF EXISTS found_by_root"));
        db.truncate(claims::TABLES);
        self.commit_collected(db, progress).await
    }

    /// Those in which an earlier look found no flaw.
    pub async fn sound_stripes(&mut self, span: Span) -> Result<Vec<CertifiedStripe>> {
        let select = query_as(
            "SELECT body FROM found_stripes WHERE id >= $1 AND id < $2 AND body IS NOT NULL
               AND id NOT IN (SELECT id FROM found_flaws WHERE id >= $1 AND id < $2)",
        );
        let select = select.bind(span.keys().start).bind(span.keys().end);
        let rows: Vec<(Vec<u8>,)> = select.fetch_all(self.db()).await?;
        rows.iter().map(|(body,)| decode(body)).collect()
    }

    pub async fn collect(&mut self, pages: &[Found], progress: &impl Serialize) -> Result<()> {
        const INSERT: &str = "INSERT INTO found_stripes VALUES ($1, $2, $3, $4)";
        let mut db = self.begin_collecting().await?;
        for Range { start, end } in pages.iter().filter_map(|it| it.span).map(Span::keys) {
            db.write(sql!("DELETE FROM found_stripes WHERE id >= $1 AND id < $2", start, end));
            db.write(sql!("DELETE FROM found_flaws WHERE id >= $1 AND id < $2", start, end));
        }
        for id in pages.iter().flat_map(|it| &it.vacated).copied().map(key) {
            let vacate =
                "UPDATE found_stripes SET root = NULL, rank = 0, body = NULL WHERE id = $1";
            db.write(sql!(vacate, id));
            db.write(sql!("DELETE FROM found_flaws WHERE id = $1", id));
        }
        for Found { stripes, fragments, manifests, flawed, .. } in pages {
            for found @ CertifiedStripe { stripe, shards, .. } in stripes {
                let (root, rank) = (prefix(stripe.root), -i64::from(*shards));
                _ = db.write_row(sql!(INSERT, key(stripe.id), root, rank, encode(found)));
                db.send_if_long().await?;
            }
            for &id in fragments {
                _ = db.write_row(sql!(INSERT, key(id), None::<i64>, 0, None::<i64>));
                db.send_if_long().await?;
            }
            for it in flawed {
                let id = key(it.found.stripe.id);
                _ = db.write_row(sql!("INSERT INTO found_flaws VALUES ($1, $2)", id, encode(it)));
                db.send_if_long().await?;
            }
            for (id, found) in manifests {
                _ = db.write_row(sql!(
                    "INSERT INTO found_manifests VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                    found.manifest.id.0,
                    key(*id),
                    encode(found)
                ));
                db.send_if_long().await?;
            }
        }
        self.commit_collected(db, progress).await
    }

    /// One sort at the end costs far less than a random insertion for each stripe.
    pub async fn index_roots(&mut self, progress: &impl Serialize) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        db.write(sql!("CREATE INDEX found_by_root ON found_stripes (root, rank, id)"));
        db.write(sql!("ANALYZE found_stripes"));
        self.commit_collected(db, progress).await
    }

    /// The next in order.
    pub async fn flawed(&mut self, after: Option<StripeId>, limit: usize) -> Result<Vec<Flawed>> {
        let select = query_as("SELECT body FROM found_flaws WHERE id > $1 ORDER BY id LIMIT $2");
        let select = select.bind(after.map_or(-1, key)).bind(limit as i64);
        let rows: Vec<(Vec<u8>,)> = select.fetch_all(self.db()).await?;
        rows.iter().map(|(body,)| decode(body)).collect()
    }

    /// Records on how many shards these stripes are now. They may be new, and no blob has taken them.
    pub async fn note_mended(
        &mut self,
        stripes: &[CertifiedStripe],
        progress: &impl Serialize,
    ) -> Result<()> {
        const UPSERT: &str = "INSERT INTO found_stripes VALUES ($1, $2, $3, $4)
                              ON CONFLICT (id) DO UPDATE SET rank = excluded.rank, body = excluded.body";
        let mut db = self.begin_collecting().await?;
        for found @ CertifiedStripe { stripe, shards, .. } in stripes {
            let (root, rank) = (prefix(stripe.root), -i64::from(*shards));
            db.write(sql!(UPSERT, key(stripe.id), root, rank, encode(found)));
            db.send_if_long().await?;
        }
        self.commit_collected(db, progress).await
    }

    /// All the manifests of the next blobs, in the order of their IDs, until they name about this
    /// many stripes.
    pub async fn manifests(
        &mut self,
        after: Option<ContentId>,
        stripes: usize,
    ) -> Result<Vec<FoundManifest>> {
        let after = after.map_or(vec![], |id| id.0.into());
        let select = query_as(
            "SELECT blob, CAST(length(body) AS BIGINT) FROM found_manifests
             WHERE blob > $1 ORDER BY blob LIMIT $2",
        );
        let select = select.bind(after.clone()).bind(stripes.div_ceil(8) as i64);
        let sizes: Vec<(Vec<u8>, i64)> = select.fetch_all(self.db()).await?;
        let (mut last, mut bytes) = (after.clone(), 0);
        for (blob, len) in sizes {
            (last, bytes) = (blob, bytes + len as usize);
            if bytes >= stripes * size_of::<Root>() {
                break;
            }
        }
        let select = query_as(
            "SELECT body FROM found_manifests WHERE blob > $1 AND blob <= $2 ORDER BY blob, stripe",
        );
        let rows: Vec<(Vec<u8>,)> = select.bind(after).bind(last).fetch_all(self.db()).await?;
        rows.iter().map(|(body,)| decode(body)).collect()
    }

    pub async fn manifests_of(&mut self, blob: ContentId) -> Result<Vec<FoundManifest>> {
        let select = query_as("SELECT body FROM found_manifests WHERE blob = $1");
        let rows: Vec<(Vec<u8>,)> = select.bind(blob.0.to_vec()).fetch_all(self.db()).await?;
        rows.iter().map(|(body,)| decode(body)).collect()
    }

    /// The stripes with the roots that these name: of each root, all or more than it is needed, and
    /// always the best.
    pub async fn stripes_for(
        &mut self,
        manifests: &[FoundManifest],
    ) -> Result<Vec<CertifiedStripe>> {
        const AT_ONCE: usize = 1000;
        let mut needed = BTreeMap::<Root, usize>::new();
        for root in manifests.iter().flat_map(FoundManifest::roots) {
            *needed.entry(root).or_default() += 1;
        }
        let mut found: Vec<CertifiedStripe> = vec![];
        for chunk in Vec::from_iter(&needed).chunks(AT_ONCE) {
            let limit = 4 * chunk.len();
            let roots = chunk.iter().map(|(root, _)| **root);
            let rows = self.select_by_roots(roots, EVERY_RANK, limit).await?;
            if rows.len() < limit {
                found.extend(rows);
                continue;
            }
            // Some root is common, as that of a stripe of zeros is.
            for (root, needed) in chunk {
                let root = || [**root].into_iter();
                let mut rows = self.select_by_roots(root(), EVERY_RANK, **needed + 8).await?;
                // All that are left may be weaker than one that has been taken.
                let taken = self.select_by_roots(root(), TAKEN_RANKS, 1).await?.pop();
                rows.extend(taken.filter(|it| !rows.contains(it)));
                found.extend(rows);
            }
        }
        // Two roots may begin alike.
        found.retain(|it| needed.contains_key(&it.stripe.root));
        Ok(found)
    }

    /// The best few.
    pub async fn stripes_with_root(&mut self, root: Root) -> Result<Vec<CertifiedStripe>> {
        let mut alike = self.select_by_roots([root].into_iter(), EVERY_RANK, 8).await?;
        alike.retain(|it| it.stripe.root == root);
        Ok(alike)
    }

    async fn select_by_roots(
        &mut self,
        roots: impl Iterator<Item = Root>,
        from_rank: i64,
        limit: usize,
    ) -> Result<Vec<CertifiedStripe>> {
        let roots = Vec::from_iter(roots.map(|root| prefix(root).to_string())).join(",");
        let select = format!(
            "SELECT body FROM found_stripes WHERE root IN ({roots}) AND rank >= {from_rank}
             ORDER BY root, rank, id LIMIT {limit}"
        );
        let select = query_as(AssertSqlSafe(select)).persistent(false);
        let rows: Vec<(Vec<u8>,)> = select.fetch_all(self.db()).await?;
        rows.iter().map(|(body,)| decode(body)).collect()
    }

    /// The next stripes in order, and for each its row, unless it is a fragment.
    pub(super) async fn stripes_after(
        &mut self,
        after: Option<StripeId>,
        limit: usize,
    ) -> Result<Vec<(StripeId, Option<Vec<u8>>)>> {
        let select =
            query_as("SELECT id, body FROM found_stripes WHERE id > $1 ORDER BY id LIMIT $2");
        let select = select.bind(after.map_or(-1, key)).bind(limit as i64);
        let rows: Vec<(i64, Option<Vec<u8>>)> = select.fetch_all(self.db()).await?;
        Ok(rows.into_iter().map(|(key, body)| (stripe_id(key), body)).collect())
    }
}
