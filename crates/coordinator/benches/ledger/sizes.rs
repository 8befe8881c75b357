//! How calls slow down as the ledger grows. Each size has a server of its own, and they take
//! turns, so that whatever else the machine does falls on all alike.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::testing::Postgres;
use protocol::{Call, ContentId, Extent, Volume, catalog::Idempotent, to_coordinator::*};
use sqlx::{Connection, PgConnection, query_scalar};

use crate::{
    fill::{self, Filling},
    rig::{Bench, NODES, STRIPES_OF_A_MASTER, commit_blob, load_average, spread},
};

const REPLACED: usize = 160;

/// As many as a healer asks for at a time.
const PAGE: u32 = 2048;

struct Size {
    bench: Bench,
    /// The first so many blobs have as many stripes as those of the smallest size.
    alike: u64,
    volumes: u16,
    /// Every volume has the stripes with numbers below this.
    numbers: u32,
    megabytes: i64,
    started_in: Duration,
    _postgres: Postgres,
}

impl Size {
    /// Each step grows the ledger to so many blobs, the new ones with so many stripes each.
    async fn grow(steps: &[(u64, u64)]) -> Result<Size> {
        let postgres = Postgres::start_with("-c shared_buffers=2GB");
        let url = postgres.url();
        let fleet = Bench::found(&url).await?;
        let volumes = fleet.committee.len() as u64;
        let (mut blobs, mut alike, mut stripes) = (0, 0, 0);
        for &(total, stripes_each) in steps {
            Filling { code: fleet.code, volumes, stripes_each }.add(&url, blobs..total).await?;
            stripes += (total - blobs) * stripes_each;
            blobs = total;
            alike = if stripes_each == steps[0].1 { total } else { alike };
        }
        let mut db = PgConnection::connect(&url).await?;
        let size = query_scalar("SELECT pg_database_size(current_database()) / 1000000");
        let (megabytes, began) = (size.fetch_one(&mut db).await?, Instant::now());
        let bench = Bench::start(&url).await?;
        let started_in = began.elapsed();
        bench.join(0..NODES + REPLACED).await?;
        bench.until_rollback_checked().await;
        let (volumes, numbers) = (volumes as u16, (stripes / volumes) as u32);
        Ok(Size { bench, alike, volumes, numbers, megabytes, started_in, _postgres: postgres })
    }

    fn page(&self) -> Describe {
        let first = rand::random_range(..self.numbers.saturating_sub(PAGE).max(1));
        Describe(
            Volume(rand::random_range(..self.volumes)),
            (first..first + PAGE).map(|it| Extent(it.into()).stripe(0)).collect(),
        )
    }

    /// Asks for pages as many healers would, and gives the stripes described a second.
    async fn describe_flat_out(&self, pages: &[Describe]) -> Result<f64> {
        let began = Instant::now();
        let pages = stream::iter(pages).map(|page| self.bench.peer.call(page));
        let pages: Vec<_> = pages.buffer_unordered(8).try_collect().await?;
        Ok(pages.iter().map(Vec::len).sum::<usize>() as f64 / began.elapsed().as_secs_f64())
    }
}

pub async fn compare(args: &[String]) -> Result<()> {
    let (mut steps, mut sizes) = (vec![], vec![]);
    for arg in args {
        let (total, each) = arg.split_once('x').context("expected BLOBSxSTRIPES")?;
        steps.push((total.parse()?, each.parse()?));
        sizes.push(Size::grow(&steps).await?);
    }
    show("p50 / p99", args.iter().cloned());
    show("database, MB", sizes.iter().map(|size| size.megabytes.to_string()));
    show("start a coordinator", sizes.iter().map(|size| format!("{:.0?}", size.started_in)));
    save(&sizes).await?;

    let known = |size: &Size| Lookup(fill::blob_id(rand::random_range(..size.alike)));
    let few = || Lookup(fill::blob_id(rand::random_range(..100)));
    let found = in_turns(&sizes, "look up", 3000, |at, _| known(&sizes[at])).await?;
    ensure!(found.iter().all(Option::is_some));
    in_turns(&sizes, "look up one of 100", 3000, |_, _| few()).await?;
    in_turns(&sizes, "not found", 3000, |_, _| Lookup(ContentId(rand::random()))).await?;
    let pages = |size: &Size| Vec::from_iter((0..200).map(|_| size.page()));
    let pages: Vec<_> = sizes.iter().map(pages).collect();
    for what in ["described a second", "the same again"] {
        let mut rates = vec![];
        for (size, pages) in sizes.iter().zip(&pages) {
            rates.push(format!("{:.0}", size.describe_flat_out(pages).await?));
        }
        show(what, rates);
    }
    let page = |at: usize, nth: usize| Describe(pages[at][nth].0, pages[at][nth].1.clone());
    in_turns(&sizes, "describe a page", 200, page).await?;

    for size in &sizes {
        let names = (0..REPLACED).map(|n| format!("node-{n}")).collect();
        size.bench.peer.call(&Idempotent::new(Retire { names, undo: false })).await??;
    }
    in_turns(&sizes, "plan", 21, |_, _| PlanEpoch).await?;
    // Only the first moves anything, but each plans, and writes the whole committee.
    in_turns(&sizes, "switch", 21, |_, _| Advance { supersede: true, ..Advance::default() })
        .await?;
    Ok(())
}

async fn save(sizes: &[Size]) -> Result<()> {
    const FLOODED: usize = 300;
    let mut uploads = vec![];
    for size in sizes {
        uploads.push(size.bench.uploads(FLOODED as u64 + 30, STRIPES_OF_A_MASTER).await?);
    }
    let single = |at: usize, nth: usize| uploads[at][FLOODED + nth % 30][nth / 30].clone();
    let verdicts = in_turns(sizes, "certify", 30 * STRIPES_OF_A_MASTER, single).await?;
    ensure!(verdicts.iter().all(Result::is_ok));

    let mut spent = vec![Duration::ZERO; sizes.len()];
    for first in (0..FLOODED).step_by(60) {
        for (at, size) in sizes.iter().enumerate() {
            let earlier = uploads[at][first..][..60].iter().flat_map(|all| &all[..all.len() - 1]);
            spent[at] += size.bench.flood(earlier.cloned().collect()).await?;
        }
    }
    let count = (FLOODED * (STRIPES_OF_A_MASTER - 1)) as f64;
    show(
        "certified a second",
        spent.iter().map(|time| format!("{:.0}", count / time.as_secs_f64())),
    );
    let kept = in_turns(sizes, "keep", FLOODED, |at, nth| commit_blob(&uploads[at][nth])).await?;
    ensure!(kept.iter().all(Result::is_ok));
    Ok(())
}

/// Makes one call at each size, and then the next.
async fn in_turns<C: Call>(
    sizes: &[Size],
    what: &str,
    count: usize,
    call: impl Fn(usize, usize) -> C,
) -> Result<Vec<C::Reply>> {
    let (mut times, mut replies) = (vec![vec![]; sizes.len()], vec![]);
    for nth in 0..count {
        for at in (0..sizes.len()).map(|at| (at + nth) % sizes.len()) {
            let (time, reply) = sizes[at].bench.time(&call(at, nth)).await?;
            times[at].push(time);
            replies.push(reply);
        }
    }
    show(what, times.into_iter().map(spread));
    Ok(replies)
}

fn show(what: &str, cells: impl IntoIterator<Item = String>) {
    let cells: String = cells.into_iter().map(|cell| format!("{cell:>24}")).collect();
    println!("{what:<20}{cells}   load {}", load_average());
}
