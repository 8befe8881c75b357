//! Bringing a ledger that is behind up to date from the record of edits alone, while nodes, gateways and
//! coordinators run.
//!
//! It [surveys](survey) what the ledger lacks, [fences](protocol::fence) every other copy, and surveys
//! again, since only then can nothing more be confirmed. It enters the [blobs](copies) that the rows have
//! saved, replays them as a scan would, and goes on from the [fleet] of the last switch.
//!
//! It gives up nothing. Where the record doesn't explain all, it leaves the ledger to the
//! [scan](crate::recover). A run that is interrupted is repeated from its beginning.

mod copies;
mod fleet;
mod survey;
mod unattended;

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures::future::{BoxFuture, join_all};
use ledger::{Remains, Replay};
use protocol::{
    CatchUp, CommitNumber, Lease, SealKeys, Secrets,
    fence::{Fence, is_superseded},
    fixity::Stamp,
    fleet::Fleet,
    read_leases::PROMISE_LASTS,
    to_node::Allegiance,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wire::Network;

use self::survey::Survey;
pub use self::unattended::catch_up_after_promotions;
use crate::{
    Abandoned, BLOCKS_SKIPPED, Config, Report, Status, claims, date,
    fleet::COMMITS_SKIPPED,
    progress::{Progress, Stage},
};

/// For a node to answer, before the others go on without it.
const COMMANDS_PATIENCE: Duration = Duration::from_secs(10);

/// Nodes take a heartbeat to find that their ledger has gone.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);

/// Blobs that one transaction settles.
const SETTLED_AT_ONCE: usize = 1024;

/// Why only a scan can rebuild this ledger.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NeedsScan(String);

/// Why this copy must not catch up unasked.
#[derive(Debug, thiserror::Error)]
#[error("another copy of the ledger has taken this one's place")]
struct Superseded;

fn needs_scan<T>(why: impl Into<String>) -> Result<T> {
    Err(NeedsScan(why.into()).into())
}

/// Fails with [`NeedsScan`] if that is what it takes. As a rule nothing has been changed then.
pub fn catch_up<'a>(
    config: &'a Config,
    secrets: &'a Secrets,
    show: &'a mut (dyn FnMut(Status) + Send),
) -> BoxFuture<'a, Result<Report>> {
    Box::pin(async move {
        let Config { ledger, nodes, consent, .. } = config;
        if consent.retired.is_some() {
            return needs_scan("only a scan takes --retired");
        } else if ledger::owner_of(ledger).await?.is_none() {
            return needs_scan("there is no backup");
        }
        let run = Run {
            network: Network::new(secrets),
            listed: nodes,
            patience: COMMANDS_PATIENCE,
            runner: None,
            tell: &consent.tell,
        };
        run.catch_up(survey::open(ledger, &run).await?, show).await
    })
}

struct Run<'a> {
    network: Network,
    /// Nodes' addresses, beside those that the ledger and the record have.
    listed: &'a [String],
    patience: Duration,
    /// Names a run that a coordinator has begun unasked.
    runner: Option<u64>,
    tell: &'a (dyn Fn(String) + Send + Sync),
}

impl Run<'_> {
    async fn catch_up(
        &self,
        mut remains: Remains,
        show: &mut (dyn FnMut(Status) + Send),
    ) -> Result<Report> {
        let mut show = |stage, doing, done, total| show(Status { stage, doing, done, total });
        show(1, "reading the edits that the ledger lacks", 0, 0);
        let mut first = Survey::take(self, &mut remains, None).await?;
        if first.has_a_working_ledger() {
            sleep(LEAVE_WITHIN).await;
            first = Survey::take(self, &mut remains, None).await?;
        }
        ensure!(
            !first.has_a_working_ledger(),
            "nothing was changed: each node says that it follows a ledger that works. To replace that \
             one, stop its coordinators"
        );
        let own_term =
            remains.fleet.as_ref().map(|it| it.history.last_rebuild()).unwrap_or_default();
        let is_newer = |term| is_superseded(own_term, &first.progress.terms, term);
        if self.runner.is_some() && first.nodes.all.iter().any(|it| is_newer(it.term))
            || remains.was_serving && first.lacks_an_attested_row && first.progress.terms.is_empty()
        {
            return Err(Superseded.into());
        }

        show(2, "fencing every other copy of the ledger", 0, 0);
        let (term, fenced, leases_end) = self.fence(&mut remains, &mut first).await?;
        let survey = Survey::take(self, &mut remains, Some((term, &fenced))).await?;
        remains.set_date(date::by_vote(&survey.nodes, self.tell).await);
        let mut progress = Progress { stage: Stage::Replaying(None), ..survey.progress.clone() };
        let mut fleet = fleet::updated(&survey, &remains, self.network.secrets());
        let count = fleet.history.catch_up.map_or(0, |it| it.count) + 1;
        let (rows, was_unattended) = (survey.rows_lacked, self.runner.is_some());
        fleet.history.note_catch_up(CatchUp { term, at: remains.now, rows, was_unattended, count });
        remains.take_over(fleet.clone(), term, &progress).await?;

        let seen =
            survey.nodes.all.iter().map(|it| it.last_block).chain([survey.copies.last_block]);
        let block = seen.fold(remains.last_block, u32::max).saturating_add(BLOCKS_SKIPPED);
        let mut suspects = remains.end_uploads(block, &progress).await?;
        let mut show_blobs = |done, total| show(4, "entering their blobs", done, total);
        survey.copies.enter(&survey.nodes, &mut remains, &progress, &mut show_blobs).await?;
        show(6, "replaying the edits", 0, 0);
        self.replay(&mut remains, &mut progress).await?;
        for blobs in Vec::from_iter(survey.copies.named()).chunks(SETTLED_AT_ONCE) {
            if let Some(id) = remains.settle_blobs(blobs, &progress).await?.first() {
                return needs_scan(format!("no row says where blob {id} is"));
            }
        }

        show(7, "finishing", 0, 0);
        progress.record_chain(&mut remains).await?;
        sleep_until(leases_end).await;
        for lease in &mut suspects {
            let first = survey.copies.first_blocks.get(&lease.volume);
            let (from, to) = (first.map_or(lease.block, |&it| it.min(lease.block)), block);
            let extent = |block| Lease { block, ..*lease }.extent(0);
            fleet.spared.add_last(lease.volume, extent(from)..extent(to));
        }
        let ((blobs, bytes), edits_bytes) = (remains.totals().await?, remains.edits_bytes().await?);
        let usage = fleet::usage(&fleet, &survey.nodes, blobs);
        let began = Stamp { commit_number: term, date: remains.earliest_date().into() };
        let fleet = |now| {
            // Nodes may have joined an earlier catch-up's ledger, which was lost at once.
            while fleet.epoch.0 + Fleet::EPOCHS_SKIPPED <= survey.nodes.latest_epoch().0 {
                fleet.epoch.0 += Fleet::EPOCHS_SKIPPED;
            }
            fleet.begin_term(began, &usage, now);
            fleet.allow_for_fetching_edits(edits_bytes);
            fleet
        };
        let command =
            if was_unattended { "ledger rebuild, after a failover" } else { "ledger rebuild" };
        let lacks_edits = remains.lacks_edits.is_some();
        let (kept_for, access) = remains.finish(fleet, None, None, command.into()).await?;
        Ok(Report {
            nodes: survey.nodes.all.len(),
            blobs,
            bytes,
            caught_up_rows: Some(rows),
            spare_stripes: 0,
            abandoned_fragments: 0,
            abandoned: Abandoned::default(),
            empty_nodes: survey.nodes.empty,
            resumed: false,
            lacks_edits,
            has_every_revocation: !lacks_edits,
            access,
            kept_seconds: kept_for.as_secs(),
        })
    }

    /// Gives the new term, the addresses of the nodes that have stored it, and when no read lease can
    /// answer without it.
    async fn fence(
        &self,
        remains: &mut Remains,
        Survey { nodes, progress, .. }: &mut Survey,
    ) -> Result<(CommitNumber, BTreeSet<String>, Instant)> {
        let (cluster, marks) = (nodes.high_water_mark.cluster, nodes.high_water_mark.commit_number);
        let newest =
            progress.terms.iter().copied().fold(marks.max(remains.commit_number), Ord::max);
        // Its last bits tell idempotency keys of this term from others.
        let term = CommitNumber(newest.0 + COMMITS_SKIPPED + rand::random_range(0..1 << 32));
        // First, or a run that is interrupted would take its own term for another copy's.
        progress.terms.push(term);
        remains.mark_as_restored(progress).await?;
        let seal = SealKeys::new(self.network.secrets()).seal(cluster, term);
        let fences = nodes.all.iter().map(async |node| {
            let fence =
                Fence { cluster, node: node.profile.name.clone(), term, seal, over: node.term };
            let answer = timeout(self.patience, node.call(&fence)).await;
            answer.ok()?.ok().map(|wait| (node.address.clone(), wait.min(PROMISE_LASTS)))
        });
        let (fenced, waits): (_, Vec<_>) = join_all(fences).await.into_iter().flatten().unzip();
        Ok((term, fenced, Instant::now() + waits.into_iter().max().unwrap_or_default()))
    }

    async fn replay(&self, remains: &mut Remains, progress: &mut Progress) -> Result<()> {
        // Only a fork has conditions that may be false, or holds that were never answered.
        let mut noting = (!progress.is_one_history).then_some(None);
        while let Some(after) = noting {
            let noted = claims::note(remains, progress, after).await?;
            noting = if let Stage::NotingClaims(next) = noted.stage { Some(next) } else { None };
            progress.refuted = noted.refuted;
        }
        let in_vain = progress.verdicts.iter().flat_map(|it| it.held_in_vain.iter().copied());
        for blobs in Vec::from_iter(in_vain).chunks(SETTLED_AT_ONCE) {
            claims::void_holds(remains, progress, blobs, self.tell).await?;
        }
        // Every blob is the ledger's own, and none has been recovered anew.
        let cleared = CommitNumber(i64::MAX as u64);
        let is_one_history = progress.is_one_history;
        let how = Replay { cleared, is_one_history, lacks_edits: false, holds_all: false };
        while let Stage::Replaying(after) = progress.stage {
            *progress = claims::replay(remains, progress, how, after, self.tell).await?;
        }
        Ok(())
    }
}

impl Survey {
    /// Whether the nodes are content with some copy of the ledger, which must then not be deposed.
    fn has_a_working_ledger(&self) -> bool {
        self.is_fenced_by(|node| node.allegiance == Allegiance::Following)
    }
}
