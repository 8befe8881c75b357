//! The last stages: the replay, forgetting what is gone, and handing the ledger over.

use std::collections::BTreeSet;

use anyhow::Result;
use ledger::{DroppedTokens, Replay};
use protocol::{
    ContentId, LastRebuild, Lease, Spared,
    catalog::BlobReferences,
    edits::RowId,
    fleet::{Fleet, Profile},
};

use super::Rebuild;
use crate::{
    Report, claims, mend,
    progress::{Progress, Stage},
};

impl Rebuild {
    pub(super) async fn replay(&mut self, after: Option<RowId>) -> Result<Progress> {
        let Progress { cleared, is_one_history, .. } = self.progress;
        let (lacks_edits, holds_all) =
            (self.progress.lacks_edits.is_some(), self.progress.holds_all());
        let how = Replay { cleared, is_one_history, lacks_edits, holds_all };
        claims::replay(&mut self.remains, &self.progress, how, after, &self.consent.tell).await
    }

    pub(super) async fn prune(&mut self, after: Option<ContentId>) -> Result<Progress> {
        let (cleared, lacks_nothing) = (self.progress.cleared, self.progress.lacks_nothing());
        let pruned = self.remains.prune(cleared, lacks_nothing, after, self.page, |ids, gone, purged| {
            let same = ids.last().map(|&last| Stage::Pruning(Some(last)));
            let mut progress = self.progress.advanced(ids.len(), same, Stage::Finishing);
            for (id, size) in purged {
                (self.consent.tell)(format!("Leaving out blob {id}, which had been deleted"));
                (progress.blobs, progress.bytes) = (progress.blobs - 1, progress.bytes - size);
            }
            for BlobReferences { id, holds, names, more_holds, more_names, .. } in gone {
                if holds.is_empty() && names.is_empty() {
                    (self.consent.tell)(format!("Forgetting blob {id}, which had been deleted"));
                    progress.abandoned.backed_up_blobs += 1;
                    continue;
                }
                let more = if *more_holds || *more_names { ", and more" } else { "" };
                (self.consent.tell)(format!(
                    "Giving up the backup's blob {id}, with the names {names:?} and holds {holds:?}{more}"
                ));
                progress.abandoned.lost_blobs += 1;
                progress.abandoned.note([*id].into_iter());
            }
            progress
        });
        Ok(pruned.await?)
    }

    /// The change begins only now, or the rebuild would have used up its time.
    pub async fn finish(mut self) -> Result<Report> {
        self.take_over().await?;
        self.remains.record_found_late(&self.progress.found_late, &self.progress).await?;
        self.progress.record_chain(&mut self.remains).await?;
        let disks = LastRebuild::sum(self.nodes.members().iter().map(|it| it.disk));
        let rebuild = LastRebuild {
            commit_number: self.fleet.commit_number,
            epoch: self.fleet.first_epoch(),
            disks: disks.filter(|_| !self.progress.is_beyond_f),
            id: self.fleet.rebuild_id(),
        };
        mend::note_roots_checked(&self.nodes, rebuild).await?;
        let block = self.unused_block();
        // What an earlier rebuild has gone without, this one may know nothing of.
        let has_all = self.progress.lacks_nothing()
            && self.progress.abandoned.lost_blobs == 0
            && !self.progress.has_lost_tokens;
        let Rebuild { remains, nodes, fleet, dropped, progress, consent, resumed, .. } = self;
        let Progress { blobs, spared, weak_volumes, .. } = progress;
        let is_weak = |volume| weak_volumes.contains(&volume);
        for name in fleet.sources_in(is_weak) {
            (consent.tell)(format!("{name} is needed again, until weak stripes have healed"));
        }
        for Profile { name, address, .. } in nodes.extras().iter().map(|it| &it.profile) {
            (consent.tell)(format!(
                "Of the nodes called {name}, the one at {address} has only been read from: \
                 stop it, and keep its directory until `fsck` has passed"
            ));
        }
        for name in &fleet.presumed_retired {
            (consent.tell)(format!(
                "Nothing shows whether {name} had retired, or that it has any shard. It is to \
                 leave: `shardtide retire --undo {name}` if it is to stay"
            ));
        }
        if !nodes.have_memos() && consent.retired.is_none() {
            let what = "These nodes have kept no note of who had retired since the backup, so any \
                        may get shards again. Erase none until `status` offers it anew";
            (consent.tell)(what.into());
        }
        if !fleet.has_a_plan {
            (consent.tell)("No plan fits these nodes, so no slice is moved. Add nodes".into());
        }
        let lacks_edits = [&progress.lacks_edits, &progress.lacked_edits, &remains.lacks_edits]
            .iter()
            .any(|it| it.is_some());
        let fleet = |now| {
            let fleet = fleet.switched(is_weak, blobs, now);
            // A node may yet find slivers that were in no list, as when its disk can be read again.
            let all = Spared::all_below(fleet.volumes().map(|volume| Lease { volume, block }));
            let has_all = has_all && !fleet.spared.may_be_needed;
            Fleet { spared: if has_all { spared } else { all }, ..fleet }
        };
        // With no record there is no gap, so only that row tells the next rebuild.
        let none = || DroppedTokens {
            but: BTreeSet::new(),
            is_gap_open: false,
            may_lack_last_edits: false,
        };
        let dropped = dropped.or_else(|| (!progress.has_a_record && !has_all).then(none));
        let (kept_for, access) = remains
            .finish(fleet, progress.lacks_edits.as_ref(), dropped, consent.command())
            .await?;
        Ok(Report {
            nodes: nodes.members().len(),
            blobs,
            bytes: progress.bytes,
            caught_up_rows: None,
            spare_stripes: progress.spare_stripes,
            abandoned_fragments: progress.fragments,
            abandoned: progress.abandoned,
            empty_nodes: nodes.empty,
            resumed,
            lacks_edits,
            has_every_revocation: progress.has_a_record
                && !lacks_edits
                && !progress.has_lost_tokens
                && progress.tokens_from.is_none(),
            access,
            kept_seconds: kept_for.as_secs(),
        })
    }
}
