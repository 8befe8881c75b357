//! Live sets of any size, for benchmarks and tests. Their stripes exist nowhere else.

use futures::{StreamExt, TryStreamExt, stream};
use protocol::{Lease, Places, StripeSet, Volume};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use sqlx::{AssertSqlSafe, query_as, raw_sql};

use crate::{Result, database::Database, dialect::Dialect, key, sql::sql};

const ROWS_A_STATEMENT: u32 = 256;
const THREADS: usize = 4;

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
        let mut db = Database::new(url)?.connect().await?;
        let select = "SELECT commit_number,
                      (SELECT coalesce(max(id & 4294967295) + 1, 0) FROM leases) FROM head";
        let (newest, first): (i64, i64) = query_as(select).fetch_one(&mut db).await?;
        let (first, dialect) = (first as u32, Dialect::of(&db));
        let end = first + self.extents.div_ceil(Lease::EXTENTS.into()) as u32;
        let insert = move |(volume, from): (u16, u32)| {
            let rng = &mut SmallRng::seed_from_u64(key(Volume(volume), from) as u64);
            let leases = (from..end.min(from + ROWS_A_STATEMENT))
                .map(|block| Lease { volume: Volume(volume), block });
            let rows = Vec::from_iter(leases.map(|lease| self.row(lease, newest, rng, dialect)));
            let columns = "id, live, bytes, commit_number, dropped, live_stripes";
            format!("INSERT INTO leases ({columns}) VALUES {}", rows.join(","))
        };
        let batches = (first..end).step_by(ROWS_A_STATEMENT as usize);
        let batches = batches.flat_map(|from| (0..self.volumes).map(move |volume| (volume, from)));
        let statements = stream::iter(batches).map(|it| host::spawn_blocking(move || insert(it)));
        let mut statements = statements.buffered(THREADS);
        while let Some(statement) = statements.try_next().await.expect("it doesn't panic") {
            raw_sql(AssertSqlSafe(statement)).execute(&mut db).await?;
        }
        raw_sql("ANALYZE leases").execute(&mut db).await?;
        Ok(())
    }

    fn row(self, lease: Lease, newest: i64, rng: &mut SmallRng, dialect: &Dialect) -> String {
        let mut dropped = 0;
        let extents = (0..Lease::EXTENTS).filter_map(|nth| {
            let stripes = rng.random_range(1..=self.most_stripes);
            let is_deleted = rng.random_bool(self.share_deleted);
            dropped += if is_deleted { stripes as i64 } else { 0 };
            (!is_deleted).then(|| (lease.extent(nth), Places::first(stripes)))
        });
        let live: StripeSet = extents.collect();
        let (id, stripes) = (key(lease.volume, lease.block), live.len() as i64);
        let (bytes, changed) = (stripes * self.stripe_bytes as i64, rng.random_range(1..=newest));
        sql!("($1, $2, $3, $4, $5, $6)", id, live.to_bytes(), bytes, changed, dropped, stripes)
            .spell(dialect)
    }
}
