//! Live sets of any size, for benchmarks and tests. Their stripes exist nowhere else.

use protocol::{Lease, Places, StripeSet, Volume};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use sqlx::{AssertSqlSafe, query_as, raw_sql};

use crate::{Result, database::Database, dialect::Dialect, key, sql::sql};

#[derive(Clone, Copy, Debug)]
pub struct MadeUpLiveSets {
    pub volumes: u16,
    /// In each volume, counting those that have been deleted.
    pub extents: u64,
    pub share_deleted: f64,
    /// An extent has from one to this many stripes.
    pub most_stripes: usize,
    /// What each takes on the nodes.
    pub stripe_bytes: u64,
}

impl MadeUpLiveSets {
    /// Adds closed leases above all that there are, each last changed at some earlier commit. No
    /// coordinator may be running.
    pub async fn add_to(self, url: &str) -> Result<()> {
        let database = Database::new(url)?;
        let mut db = database.connect().await?;
        database.allow_pauses(&mut db).await?;
        let select = "SELECT commit_number,
                      (SELECT coalesce(max(id & 4294967295) + 1, 0) FROM leases) FROM head";
        let (newest, first): (i64, i64) = query_as(select).fetch_one(&mut db).await?;
        let (first, dialect) = (first as u32, Dialect::of(&db));
        let end = first + self.extents.div_ceil(Lease::EXTENTS.into()) as u32;
        let rng = &mut SmallRng::seed_from_u64(first.into());
        raw_sql("BEGIN").execute(&mut db).await?;
        for block in first..end {
            // Drawing the set is what takes time, so every volume gets the same.
            let (live, dropped) = self.draw(block, rng);
            let (set, stripes) = (live.to_bytes(), live.len() as i64);
            let bytes = stripes * self.stripe_bytes as i64;
            let rows = Vec::from_iter((0..self.volumes).map(|volume| {
                let (id, changed) = (key(Volume(volume), block), rng.random_range(1..=newest));
                sql!("($1, $2, $3, $4, $5, $6)", id, &set[..], bytes, changed, dropped, stripes)
                    .spell(dialect)
            }));
            let columns = "id, live, bytes, commit_number, dropped, live_stripes";
            let insert = format!("INSERT INTO leases ({columns}) VALUES {}", rows.join(","));
            raw_sql(AssertSqlSafe(insert)).execute(&mut db).await?;
        }
        raw_sql("COMMIT; ANALYZE leases").execute(&mut db).await?;
        Ok(())
    }

    /// A block's live stripes, and how many have been dropped.
    fn draw(self, block: u32, rng: &mut SmallRng) -> (StripeSet, i64) {
        let (lease, mut dropped) = (Lease { volume: Volume(0), block }, 0);
        let extents = (0..Lease::EXTENTS).filter_map(|nth| {
            let stripes = rng.random_range(1..=self.most_stripes);
            let is_deleted = rng.random_bool(self.share_deleted);
            dropped += if is_deleted { stripes as i64 } else { 0 };
            (!is_deleted).then(|| (lease.extent(nth), Places::first(stripes)))
        });
        (extents.collect(), dropped)
    }
}
