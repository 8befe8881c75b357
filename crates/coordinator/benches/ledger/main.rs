//! What a distant ledger and a failover cost on PostgreSQL, with 2,000 nodes.
//!
//! ```text
//! TMPDIR=/dev/shm cargo bench -p coordinator --bench ledger -- distances 0 2 30
//! TMPDIR=/dev/shm cargo bench -p coordinator --bench ledger -- failover 1 2.5 6
//! ```
//!
//! Calls go over TLS to a real coordinator. The nodes are only names.

mod distances;
mod failover;
mod line;
mod rig;

use anyhow::{Result, bail};

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    match args.split_first() {
        None => distances::compare(&["2".into()]).await,
        Some((what, trips)) if what == "distances" => distances::compare(trips).await,
        Some((what, delays)) if what == "failover" => failover::compare(delays).await,
        Some(_) => bail!("expected `distances MILLISECONDS…` or `failover SECONDS…`"),
    }
}
