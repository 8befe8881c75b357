//! The stages that list stripes, and mend those that are weak or disputed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use ledger::{Flawed, Found};
use protocol::{CertifiedStripe, Extent, Lease, Root, Stripe, StripeId, Volume};

use super::{MENDED_A_PAGE, Rebuild, VOLUMES_AT_ONCE};
use crate::{
    claims, mend,
    progress::{Progress, Stage},
    scan::Scanner,
};

impl Rebuild {
    pub(super) async fn scan(&mut self, mut places: BTreeMap<Volume, Extent>) -> Result<Progress> {
        let (nodes, progress, given_up) = (&self.nodes, &self.progress, &self.consent.volumes);
        let scanner =
            &Scanner { nodes, progress, given_up, client: self.client.clone(), page: self.page };
        let begun = std::iter::from_fn(|| places.pop_first()).take(VOLUMES_AT_ONCE);
        let listed = try_join_all(begun.map(|(volume, from)| scanner.list(volume, from))).await?;
        let mut scans = vec![];
        for (copies, span) in listed {
            places.extend(span.next.map(|next| (span.volume, next)));
            scans.push(scanner.scan((copies, span), self.remains.sound_stripes(span).await?));
        }
        let pages = try_join_all(scans).await?;

        let count = pages.iter().map(|page| page.stripes.len()).sum();
        let same = (!places.is_empty()).then_some(Stage::Scanning(places));
        let mut progress = self.progress.advanced(count, same, Stage::Indexing);
        pages.iter().for_each(|page| progress.count(page));
        self.remains.collect(&pages, &progress).await?;
        Ok(progress)
    }

    pub(super) async fn decide(&mut self) -> Result<Progress> {
        let mut decided = claims::decide(&self.progress, &self.consent);
        // One of each volume, since the operator would otherwise have to scan again for each.
        let mut unread = BTreeMap::new();
        for Stripe { id, root, .. } in self.progress.unread.clone() {
            if !self.consent.volumes.contains(&id.volume) && !self.can_read_a_copy(root).await? {
                unread.insert(id.volume, format!("stripe {id}"));
            }
        }
        if !unread.is_empty() {
            let volumes = Vec::from_iter(unread.keys().map(ToString::to_string)).join(",");
            decided = Err(anyhow!(
                "can't read {}; look at the nodes' disks. If it has rotted, add \
                 --abandon-volumes {volumes}",
                Vec::from_iter(unread.into_values()).join(", nor ")
            ));
        }
        let progress = match decided {
            Ok(()) => self.progress.advanced(0, None, Stage::Clearing),
            Err(_) => Progress { is_refused: true, ..self.progress.clone() },
        };
        self.remains.note_progress(&progress).await?;
        decided.map(|()| progress)
    }

    /// The scan has read only their manifests.
    async fn can_read_a_copy(&mut self, root: Root) -> Result<bool> {
        let copies = self.remains.stripes_with_root(root).await?;
        let scanner = self.scanner();
        let read = try_join_all(copies.chunks(1).map(|it| scanner.read_back(it))).await;
        Ok(read.context("run it again to go on")?.concat().iter().any(|it| it.is_readable))
    }

    /// Either of two stripes with one number may be the certified one, so both are kept.
    pub(super) async fn renumber(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let flawed = self.remains.flawed(after, MENDED_A_PAGE).await?;
        let same = flawed.last().map(|last| Stage::Renumbering(Some(last.found.stripe.id)));
        let mut progress = self.progress.advanced(flawed.len(), same, Stage::NotingClaims(None));
        let (quorum, mut copies) = (self.nodes.high_water_mark.code.quorum(), vec![]);
        for (nth, rival) in (0..).zip(flawed.into_iter().flat_map(|it| it.rivals)) {
            let old @ StripeId { volume, .. } = rival.stripe.id;
            let number = Lease { volume, block: self.unused_block() }.extent(nth).stripe(0);
            let new = StripeId { volume, number };
            // Also if it fails, since some nodes may have taken it.
            progress.last_block = Lease::of(new).block;
            match mend::renumber(&self.client, quorum, rival, new).await {
                Ok(copy) => copies.push(copy),
                Err(why) => {
                    let what = format!(
                        "another stripe with the number {old}, which can't be copied ({why:#})"
                    );
                    // Leave to drop fragments is not enough: a fleet always needs that, and the
                    // fault may pass.
                    ensure!(
                        self.consent.volumes.contains(&volume),
                        "there is {what}. Run it again, or give that up with --abandon-volumes {volume}"
                    );
                    (self.consent.tell)(format!("Giving up {what}"));
                    progress.fragments += 1;
                }
            }
        }
        copies.iter().for_each(|copy| progress.count(copy));
        self.remains.collect(&copies, &progress).await?;
        Ok(progress)
    }

    pub(super) async fn mend(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let mut flawed = self.remains.flawed(after, MENDED_A_PAGE).await?;
        let same = flawed.last().map(|last| Stage::Mending(Some(last.found.stripe.id)));
        let count = flawed.len();
        if self.may_lack_a_blob() {
            self.give_way_to_strays(&mut flawed).await?;
        }
        let mut progress = self.progress.advanced(count, same, Stage::Assembling(None));

        let disputed = flawed.iter().filter(|it| it.has_strays).map(|it| it.found.stripe);
        let disputed = Vec::from_iter(disputed);
        for id in disputed.iter().map(|it| it.id) {
            (self.consent.tell)(format!(
                "Deleting another upload's slivers under the number of stripe {id}"
            ));
        }
        mend::drop_strays(&self.nodes, &disputed).await.context("run it again to go on")?;

        let quorum = self.nodes.high_water_mark.code.quorum();
        let weak = flawed.iter().map(|it| it.found).filter(|it| !it.has_quorum(quorum));
        // In a volume that lacks more than f shards that may be every stripe, which only the nodes
        // can repair in any useful time.
        let is_given_up =
            |it: &CertifiedStripe| self.consent.volumes.contains(&it.stripe.id.volume);
        // But no node can ask an extra directory.
        let needs_an_extra = |it: &CertifiedStripe| {
            usize::from(it.shards) < quorum.to_read()
                && self.nodes.having(it.stripe.id.volume).any(|node| node.is_extra)
        };
        let (left, weak): (Vec<_>, Vec<_>) =
            weak.partition(|it| is_given_up(it) && !needs_an_extra(it));
        progress.weak_volumes.extend(left.iter().map(|it| it.stripe.id.volume));
        let mended = mend::strengthen(&self.client, weak).await;
        let weak = Vec::from_iter(mended.iter().copied().filter(|it| !it.has_quorum(quorum)));
        self.check_nodes_of(weak.clone()).await?;
        for it in &weak {
            let id @ StripeId { volume, .. } = it.stripe.id;
            ensure!(
                is_given_up(it) || !needs_an_extra(it),
                "stripe {id} can't be copied from the second directory of a name to the nodes that \
                 stay. Look at their disks and run it again, or give it up with --abandon-volumes {volume}"
            );
            progress.weak_volumes.insert(volume);
            (self.consent.tell)(format!(
                "Keeping stripe {} on only {} shards",
                it.stripe.id, it.shards
            ));
            progress.abandoned.weak_stripes += 1;
        }
        self.remains.note_mended(&mended, &progress).await?;
        Ok(progress)
    }

    /// The rest of the strays' stripe may be on the missing disks. So the other is copied to a new number,
    /// and all that has the old one is spared as a fragment. Leaves those that can't be copied,
    /// but only in a volume that is given up.
    async fn give_way_to_strays(&mut self, flawed: &mut Vec<Flawed>) -> Result<()> {
        let (block, quorum) = (self.unused_block(), self.nodes.high_water_mark.code.quorum());
        let (disputed, mut copies) = (flawed.iter().filter(|it| it.has_strays), vec![]);
        for (nth, found) in (0..).zip(disputed.map(|it| it.found)) {
            let old @ StripeId { volume, .. } = found.stripe.id;
            let new = StripeId { volume, number: Lease { volume, block }.extent(nth).stripe(0) };
            self.progress.last_block = Lease::of(new).block;
            self.remains.reserve(&[new], &self.progress).await?;
            let copy = mend::renumber(&self.client, quorum, found, new).await.ok();
            let copy = copy.filter(|it| it.flawed.is_empty());
            ensure!(
                copy.is_some() || self.consent.volumes.contains(&volume),
                "stripe {old} can't be copied, so another upload's slivers under its number would be \
                 deleted. Look at the nodes' disks and run it again, or allow that with \
                 --abandon-volumes {volume}"
            );
            copies.extend(copy.map(|it| Found { vacated: vec![old], ..it }));
        }
        if !copies.is_empty() {
            flawed.retain(|it| copies.iter().all(|copy| copy.vacated != [it.found.stripe.id]));
            self.remains.collect(&copies, &self.progress).await?;
        }
        Ok(())
    }

    pub(super) async fn keep_spares(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let (before, limit) = (&self.progress, VOLUMES_AT_ONCE * self.page);
        let extent_of = |id: &StripeId| (id.volume, id.number.extent());
        // One on fewer could not be mended. The nodes might try to repair it in vain, and stay unready.
        let to_write = self.nodes.high_water_mark.code.quorum().to_write();
        let least = if self.may_lack_a_blob() { 0 } else { to_write };
        let added = self.remains.add_spares(after, limit, least, |ids, fragments, kept, weak| {
            for extent in fragments.chunk_by(|a, b| extent_of(a) == extent_of(b)) {
                let names = Vec::from_iter(extent.iter().map(StripeId::to_string)).join(" ");
                (self.consent.tell)(format!("Giving up the fragments of stripes {names}"));
            }
            let same = ids.last().map(|&last| Stage::KeepingSpares(Some(last)));
            let mut progress = before.advanced(ids.len(), same, Stage::Replaying(None));
            fragments.iter().for_each(|&id| progress.spared.add(id));
            progress.spare_stripes += kept;
            progress.fragments += weak;
            progress
        });
        Ok(added.await?)
    }
}
