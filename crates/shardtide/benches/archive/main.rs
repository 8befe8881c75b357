//! The bookkeeping of an archive of 40 PB, without its bytes. journal/benchmarks-ledger.md has results.
//!
//! ```text
//! cargo bench -p shardtide --bench archive [-- rows | starts | load | control] [--help]
//! ```
//!
//! The coordinators and two of the nodes are the real program. The other nodes and the gateways are
//! stand-ins that make the same calls. PostgreSQL has four cores to itself and a synchronous
//! standby, and keeps its files under `$TMPDIR`, which should be on a disk with 10 GB free.

mod control;
mod editors;
mod fill;
mod load;
mod nodes;
mod programs;
mod rig;
mod rows;
mod starts;
mod uploads;

use std::fmt::Display;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::rig::{Rig, Servers};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Parser)]
pub struct Options {
    /// [default: all of them]
    parts: Vec<Part>,
    /// Blobs in the archive, all of which are in the live sets
    #[arg(long, default_value_t = 45_000_000)]
    blobs: u64,
    /// Those of them that also get their rows, at about 7 KB each on either server
    #[arg(long, default_value_t = 135_000)]
    with_rows: u64,
    /// [default: 4000, and for `control` 10000]
    #[arg(long)]
    nodes: Option<usize>,
    /// How long each load is measured for
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Cargo passes it
    #[arg(long, hide = true)]
    bench: bool,
}

impl Options {
    fn nodes(&self) -> usize {
        self.nodes.unwrap_or(4000)
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    /// What a blob takes, and what calls cost as the tables grow
    Rows,
    /// How long a coordinator and a node take to start, and in how much memory
    Starts,
    /// What editors feel of a change, of restarts, and of ten times the load
    Load,
    /// What a larger fleet costs the coordinators and the lock, idle and through a change
    Control,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    for part in if options.parts.is_empty() { Part::value_variants() } else { &options.parts } {
        let nodes = options.nodes.or(matches!(part, Part::Control).then_some(10_000));
        let options = Options { nodes, ..options.clone() };
        let servers = Servers::start()?;
        // A runtime for each part, so that no stand-in outlives it.
        tokio::runtime::Runtime::new()?.block_on(async {
            let rig = Rig::found(servers, &options).await?;
            match part {
                Part::Rows => rows::run(rig, &options).await,
                Part::Starts => starts::run(rig, &options).await,
                Part::Load => load::run(rig, &options).await,
                Part::Control => control::run(rig, &options).await,
            }
        })?;
        let load = std::fs::read_to_string("/proc/loadavg")?;
        println!("load average {}\n", load.split(' ').next().unwrap_or_default());
    }
    Ok(())
}

/// Prints a figure's bar, and whether it is met.
pub fn bar(what: impl Display, is_met: bool) {
    println!("  {} {what}", if is_met { "met:" } else { "MISSED:" });
}
