//! Recovers a lost or restored ledger from what the nodes hold.
//!
//! A ledger that only lacks the last edits can [catch up](catch_up()). The rest of this is about the
//! *scan*, which makes all blobs anew from the nodes' slivers.
//!
//! Nodes can't tell a certified stripe from one that wasn't, so every stripe that can be read is
//! kept, and is [given a quorum](mend). One that can't may be a certified stripe whose other slivers
//! are on a node that is away. So it stops the recovery until the operator gives it up, and so do
//! a [list that lacks too many nodes](coverage) and a [blob that is missed](claims). Giving up destroys
//! nothing at once: such a blob stays in the catalog, and fragments are [spared](protocol::Spared). A
//! disk that was away can't join the recovered ledger ([`protocol::History::missed`]).
//!
//! It goes through the [stages](Stage) a page at a time. Each page is a transaction that also saves
//! the place, so memory holds one page, and a run that is killed loses one page.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod blobs;
mod branches;
mod catch_up;
mod claims;
mod conflicts;
mod coverage;
mod date;
mod dead;
mod edits;
mod fleet;
mod histories;
mod keys;
mod mend;
mod nodes;
#[cfg(test)]
mod pinned;
mod progress;
mod rebuild;
mod retired;
mod roots;
mod scan;
mod settings;
mod snapshot;

use std::sync::Arc;

use anyhow::{Result, ensure};
use protocol::{Access, Secrets, Volume, fleet::Settings};
use serde::Serialize;

pub use crate::{
    catch_up::{NeedsScan, catch_up, catch_up_after_promotions},
    progress::Abandoned,
};
use crate::{progress::Stage, rebuild::Rebuild};

/// Blocks that are skipped above the highest that anything is known of, since a gateway that was
/// cut off may still use its leases.
const BLOCKS_SKIPPED: u32 = 1024;

pub struct Config {
    pub ledger: String,
    /// The address of every node that has data.
    pub nodes: Vec<String>,
    /// For those that are in neither a backup nor the record of edits.
    pub settings: Settings,
    pub consent: Consent,
}

/// What the operator lets a rebuild give up.
pub struct Consent {
    pub fragments: bool,
    /// Those that have a hold or a name.
    pub blobs: bool,
    /// Those in which to go on though more than f shards are missing.
    pub volumes: Vec<Volume>,
    /// Those that are newer than the backup, and that the nodes' record lacks.
    pub edits: bool,
    /// All edits, if there is no backup and the nodes have no record.
    pub record: bool,
    /// The names or addresses of nodes that have retired, and `None` if the operator hasn't said.
    pub retired: Option<Vec<String>>,
    /// The operator says that no others have.
    pub others_stay: bool,
    /// Gets a line for each thing that the rebuild does without or gives up, before it does.
    pub tell: Box<dyn Fn(String) + Send + Sync>,
}

impl Default for Consent {
    fn default() -> Consent {
        Consent {
            fragments: false,
            blobs: false,
            volumes: vec![],
            edits: false,
            record: false,
            retired: None,
            others_stay: false,
            tell: Box::new(drop),
        }
    }
}

impl Consent {
    /// Much as it would be typed.
    fn command(&self) -> String {
        let volumes = Vec::from_iter(self.volumes.iter().map(Volume::to_string)).join(",");
        let flags = [
            (self.fragments, " --abandon-fragments".into()),
            (self.blobs, " --abandon-blobs".into()),
            (!volumes.is_empty(), format!(" --abandon-volumes {volumes}")),
            (self.edits, " --abandon-edits".into()),
        ];
        let given = flags.into_iter().filter_map(|(is_given, flag)| is_given.then_some(flag));
        format!("ledger rebuild{}", String::from_iter(given))
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub nodes: usize,
    pub blobs: u64,
    pub bytes: u64,
    /// How many rows of the record of edits the ledger lacked, if it has caught up without a scan.
    pub caught_up_rows: Option<u64>,
    /// No blob needs them. They expire as an unfinished upload does.
    pub spare_stripes: u64,
    pub abandoned_fragments: u64,
    pub abandoned: Abandoned,
    /// Those that were listed, but have never joined a cluster.
    pub empty_nodes: Vec<String>,
    /// It went on from an earlier run.
    pub resumed: bool,
    /// Some edits of buckets, names, holds or tokens were in neither the backup nor the record.
    pub lacks_edits: bool,
    /// The backup and the record have every token that was ever revoked.
    #[serde(skip)]
    pub has_every_revocation: bool,
    #[serde(skip)]
    pub access: Arc<Access>,
    /// For how long the nodes keep the fragments and the spare stripes, for another rebuild.
    pub kept_seconds: u64,
}

/// Where a rebuild is, for people.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    /// From 1 to [`Status::STAGES`].
    pub stage: usize,
    pub doing: &'static str,
    pub done: u64,
    /// An estimate, and zero for a stage that is one step.
    pub total: u64,
}

impl Status {
    pub const STAGES: usize = 7;
}

/// Catches up if it can, and otherwise scans.
pub async fn rebuild(
    config: Config,
    must_scan: bool,
    secrets: &Secrets,
    mut show: impl FnMut(Status) + Send,
) -> Result<Report> {
    if !must_scan {
        let why = match catch_up(&config, secrets, &mut show).await {
            Ok(report) => return Ok(report),
            Err(why) => why.downcast::<NeedsScan>()?,
        };
        (config.consent.tell)(format!("It takes a scan of every disk, since {why}"));
    }
    ensure!(!config.nodes.is_empty(), "nothing was changed: a scan takes --nodes");
    recover(config, secrets, show).await
}

/// Scans. `show` is called before each page.
pub async fn recover(
    config: Config,
    secrets: &Secrets,
    mut show: impl FnMut(Status) + Send,
) -> Result<Report> {
    recover_boxed(config, secrets, &mut show).await
}

/// An async function is compiled anew in each crate that awaits it. A boxed one is compiled here.
fn recover_boxed<'a>(
    config: Config,
    secrets: &'a Secrets,
    show: &'a mut (dyn FnMut(Status) + Send),
) -> futures::future::BoxFuture<'a, Result<Report>> {
    Box::pin(async move {
        let mut rebuild = Rebuild::open(config, secrets).await?;
        loop {
            show(rebuild.status());
            if rebuild.progress.stage == Stage::Finishing {
                return rebuild.finish().await;
            }
            rebuild.progress = rebuild.step().await?;
        }
    })
}
