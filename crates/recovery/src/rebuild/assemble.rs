//! The stage that puts blobs together from their manifests.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use ledger::FoundManifest;
use protocol::{CertifiedStripe, ContentId, Lease, StripeId};

use super::{MENDED_A_PAGE, Rebuild};
use crate::{
    blobs::{self, Wanted},
    mend,
    progress::{Progress, Stage},
    scan::{ReadBack, Scanner},
};

impl Rebuild {
    pub(super) async fn assemble(&mut self, after: Option<ContentId>) -> Result<Progress> {
        let mut manifests = self.remains.manifests(after, self.page).await?;
        let same = manifests.last().map(|last| Stage::Assembling(Some(last.manifest.id)));
        let mut progress =
            self.progress.advanced(manifests.len(), same, Stage::KeepingSpares(None));
        if let (Some(first), Some(last)) = (manifests.first(), manifests.last())
            && progress.has_every_edit
        {
            // An old disk or a spare copy can have all of one, however long ago it was deleted.
            let deleted = self.remains.deleted_blobs(first.manifest.id, last.manifest.id).await?;
            let deleted = BTreeSet::from_iter(deleted);
            manifests.retain(|it| !deleted.contains(&it.manifest.id));
            for id in deleted {
                (self.consent.tell)(format!(
                    "Leaving out blob {id}, which the backup has as deleted"
                ));
            }
        }
        let read = self.read_alternatives(&manifests).await?;
        let weak = self.renew(read).await?;
        let mut incomplete = BTreeSet::from_iter(manifests.iter().map(|it| it.manifest.id));
        let ruined = self.ruined_garbage(&manifests).await?;
        manifests.retain(|it| !ruined.contains(&it.manifest.id));
        let is_readable = |id| weak.get(&id) != Some(&false);
        let quorum = self.nodes.high_water_mark.code.quorum();
        let (mut assembled, wanted) = blobs::assemble(
            &manifests,
            self.remains.candidates(&manifests).await?,
            quorum,
            is_readable,
        );
        if !wanted.is_empty() {
            self.unshare(wanted).await?;
            progress.last_block = self.progress.last_block;
            let candidates = self.remains.candidates(&manifests).await?;
            (assembled, _) = blobs::assemble(&manifests, candidates, quorum, is_readable);
        }
        for it in assembled.blobs.iter().flat_map(|blob| &blob.stripes) {
            let id @ StripeId { volume, .. } = it.stripe.id;
            if !weak.contains_key(&id) {
                continue;
            }
            progress.weak_volumes.insert(volume);
            if !self.consent.volumes.contains(&volume) {
                // The fault may pass, and the choice would be blind.
                ensure!(
                    is_readable(id),
                    "no copy of stripe {id} can be read. Look at the nodes' disks and run it again. \
                     If they have all rotted, add --abandon-volumes {volume}"
                );
                (self.consent.tell)(format!("Keeping stripe {id} on only {} shards", it.shards));
                progress.abandoned.weak_stripes += 1;
            }
        }
        for id in assembled.shared.keys() {
            (self.consent.tell)(format!("Sharing stripe {id}, which can't be copied"));
        }
        progress.blobs += assembled.blobs.len() as u64;
        progress.bytes += assembled.blobs.iter().map(|blob| blob.size).sum::<u64>();
        assembled.blobs.iter().for_each(|blob| _ = incomplete.remove(&blob.id));
        for id in &incomplete {
            (self.consent.tell)(format!("Giving up blob {id}, which lacks a stripe"));
        }
        progress.abandoned.incomplete_blobs += incomplete.len() as u64;
        progress.abandoned.note(incomplete.into_iter());
        self.remains.add_blobs(assembled, progress.holds_all(), &progress).await?;
        Ok(progress)
    }

    /// The blobs that nothing holds or names, and that have a weak stripe which has turned out to be a
    /// fragment. Nobody hands garbage over or scrubs it, so that happens within f.
    async fn ruined_garbage(&mut self, of: &[FoundManifest]) -> Result<BTreeSet<ContentId>> {
        let knows_every_claim = self.progress.has_a_record && !self.may_lack_a_blob();
        if self.progress.abandoned.weak_stripes == 0 || !knows_every_claim {
            return Ok(BTreeSet::new());
        }
        let quorum = self.nodes.high_water_mark.code.quorum();
        let mut stripes = self.remains.stripes_for(of).await?;
        let weak = stripes.iter().copied().filter(|it| !it.has_quorum(quorum)).collect();
        let unreadable = self.scanner().unreadable(weak).await?;
        let listed = blobs::whole(of, stripes.clone());
        stripes.retain(|it| !unreadable.contains(&it.stripe.id));
        let mut ruined = &listed - &blobs::whole(of, stripes);
        let ids = Vec::from_iter(ruined.clone());
        let checked = self.remains.check_claims(&ids, |claims| {
            claims.iter().for_each(|it| _ = ruined.remove(&it.blob));
            &self.progress
        });
        checked.await?;
        if let Some(id) = ruined.first().filter(|_| !self.consent.fragments) {
            bail!(
                "blob {id} has no hold or name, and too few sound slivers to be read. Look at the \
                 nodes' disks and run it again. If they are well, --abandon-fragments goes on without it"
            );
        }
        Ok(ruined)
    }

    /// A copy that had been dropped has had no scrub and no repair since, so what the nodes list of it
    /// is no guide. Wherever there is a choice they read every copy. Gives those.
    async fn read_alternatives(&mut self, of: &[FoundManifest]) -> Result<Vec<ReadBack>> {
        let mut read = BTreeMap::new();
        // Of a common root only the best few are given, and those may then fall behind others.
        loop {
            let mut unread = blobs::alternatives(of, &self.remains.stripes_for(of).await?);
            unread.retain(|it| !read.contains_key(&it.stripe.id));
            if unread.is_empty() {
                return Ok(read.into_values().collect());
            }
            unread.sort_by_key(|it| it.stripe.id);
            let scanner = Scanner { given_up: &[], ..self.scanner() };
            let volumes = unread.chunk_by(|a, b| a.stripe.id.volume == b.stripe.id.volume);
            let counted = try_join_all(volumes.map(|it| scanner.read_back(it))).await;
            let counted = counted.context("run it again to go on")?.concat();
            read.extend(counted.iter().map(|it| (it.found.stripe.id, *it)));
            let news =
                counted.iter().map(|it| it.found).zip(unread).filter(|(now, before)| now != before);
            let news = Vec::from_iter(news.map(|(now, _)| now));
            if !news.is_empty() {
                self.remains.note_mended(&news, &self.progress).await?;
            }
        }
    }

    /// Makes those that lack a quorum anew, from the best with their root. Gives those that still
    /// lack one, and whether each could be read.
    async fn renew(&mut self, mut read: Vec<ReadBack>) -> Result<BTreeMap<StripeId, bool>> {
        let quorum = self.nodes.high_water_mark.code.quorum();
        let is_due = |it: &CertifiedStripe| {
            !it.has_quorum(quorum) && !self.consent.volumes.contains(&it.stripe.id.volume)
        };
        for page in mend::renew(&self.client, quorum, &mut read, is_due).await.chunks(MENDED_A_PAGE)
        {
            self.remains.note_mended(page, &self.progress).await?;
        }
        read.retain(|it| !it.found.has_quorum(quorum));
        self.check_nodes_of(read.iter().map(|it| it.found).filter(is_due).collect()).await?;
        Ok(read.into_iter().map(|it| (it.found.stripe.id, it.is_readable)).collect())
    }

    /// Makes a stripe for each place in a blob that would otherwise share one. All else takes a
    /// stripe to have one blob, which names it when it is lost, and drops it.
    async fn unshare(&mut self, mut wanted: Vec<Wanted>) -> Result<()> {
        wanted.sort_by_key(|it| it.best.stripe.root);
        let (block, mut copies) = (self.unused_block(), vec![]);
        for (nth, Wanted { best, free }) in (0..).zip(wanted) {
            let volume = best.stripe.id.volume;
            let new = StripeId { volume, number: Lease { volume, block }.extent(nth).stripe(0) };
            self.progress.last_block = Lease::of(new).block;
            copies.push((best, free.map_or(new, |it| it.stripe.id)));
        }
        for copies in copies.chunk_by(|a, b| a.0.stripe.root == b.0.stripe.root) {
            // One first, since there may be very many, and each would fail alike.
            let (first, others) = copies.split_at(1);
            for page in [first].into_iter().chain(others.chunks(MENDED_A_PAGE)) {
                if self.uncopied.contains(&page[0].0.stripe.root) {
                    break;
                }
                let ids = Vec::from_iter(page.iter().map(|&(_, id)| id));
                self.remains.reserve(&ids, &self.progress).await?;
                let made = mend::duplicate(&self.client, page).await;
                if made.len() < page.len() {
                    self.check_nodes_of(vec![page[0].0]).await?;
                }
                self.uncopied.extend(made.is_empty().then_some(page[0].0.stripe.root));
                self.remains.note_mended(&made, &self.progress).await?;
            }
        }
        Ok(())
    }
}
