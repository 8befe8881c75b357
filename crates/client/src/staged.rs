//! Committing a blob once its stripes are on the nodes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use protocol::{
    Cause, Certificate, ContentId, MultipartId, Stripe, StripeId, Volume,
    catalog::{CatalogError, Checked, CommitBlob, CommittedBlob, Duplicate, Reference, Source},
    fleet::Fleet,
    to_coordinator::{Certify, RetryReason},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Client, Error, LEDGER_TIMEOUT, REFRESH_WITHIN, Result, SILENT_AFTER, audit::Age,
    deliver::Delivery, health::Silent, last_stripe::Reports, order::ConflictRetries,
    outage::Patience, saving::Saving, session::Claim,
};

/// How long a commit waits for a volume that is away, if it can't copy its stripes from there. That is
/// less than S3's clients wait.
const WAIT_FOR_VOLUME: Duration = Duration::from_secs(45);

/// About what copying a stripe takes. A commit first waits as long as its copies would, in case the
/// volume comes back.
const COPY_TAKES: Duration = Duration::from_millis(100);

const TOO_WEAK: &str =
    "some of the upload is on too few shards to be safe; send it again, or wait for repair";

/// A blob whose stripes are all on the nodes. Nothing is promised until it is committed, and
/// dropping this abandons it.
pub struct Staged {
    pub id: ContentId,
    pub size: u64,
    pub(crate) client: Arc<Client>,
    pub(crate) claim: Claim,
    pub(crate) patience: Patience,
    pub(crate) earlier: Earlier,
    /// The last is certified in the transaction that commits the blob, and may have to be sent
    /// again.
    pub(crate) last: Delivery,
    pub(crate) quorum: Certify,
    pub(crate) reports: Reports,
}

/// All of a blob's stripes but the last.
pub(crate) enum Earlier {
    Own(Saving),
    /// These are certified.
    OfParts(MultipartId, Vec<StripeId>),
}

impl Staged {
    /// It waits through an outage of the ledger, but its place in the order of edits stays that of
    /// its request's last byte (rule 9).
    #[crate::boxed]
    pub async fn commit_blob(mut self, reference: Reference) -> Result<CommittedBlob> {
        let (id, patience, client) = (self.id, self.patience, &*self.client.clone());
        let (mut duplicate, mut retries) = (Duplicate::Unexamined, ConflictRetries::new());
        let mut stranded_since = None;
        loop {
            let (multipart, earlier, uncertified) = match &self.earlier {
                Earlier::OfParts(multipart, stripes) => (Some(*multipart), stripes.clone(), vec![]),
                Earlier::Own(saving) => {
                    let saved = self.last.meanwhile(saving.ready()).await?;
                    (None, saved.ids(), saved.uncertified)
                }
            };
            let view = client.view()?;
            let checked =
                Some(Checked { view: view.commit_number, margin: client.margin_of(&view.fleet) });
            // They serve only the first try.
            let reports = std::mem::take(&mut self.reports);
            let stripes = [&earlier[..], &[self.quorum.stripe.id]].concat();
            let (began, mut away) = (Instant::now(), self.volumes_away(&stripes)?);
            if let Err(why) = self.check_stripes(&stripes, &reports).await {
                away.extend(self.volumes_away(&stripes)?);
                self.leave(away, why, *stranded_since.get_or_insert(began)).await?;
                continue;
            }
            let is_last_alone = uncertified.is_empty();
            let source = Source {
                stripes: stripes.clone(),
                upload: self.claim.id,
                multipart,
                last: self.quorum,
                duplicate,
                checked,
                uncertified,
            };
            let commit_blob = CommitBlob { id, source: Some(source), reference: reference.clone() };
            let (slot, asked) = (self.last.slot().clone(), Instant::now());
            let decided =
                client.decide_patiently(&mut retries, commit_blob, reports.collected, patience);
            let (edit, outcome) = slot.await_ledger(decided).await?;
            match outcome {
                outcome if retries.should_retry(&outcome) => {}
                // Any other reason may be another stripe's, and is given again if it is the last's too.
                Err(Error::Denied(CatalogError::Retry(retry_reason))) => {
                    client.certifier.hurry();
                    if is_last_alone || matches!(retry_reason, RetryReason::Switched(_)) {
                        self.last.recover_from(retry_reason).await?
                    }
                    if let Earlier::Own(saving) = &self.earlier {
                        self.last.meanwhile(saving.certified()).await?;
                    }
                }
                Err(Error::Denied(CatalogError::Doubt)) => {
                    duplicate = patience.wait(client, || client.choose_copy(id, &stripes)).await?
                }
                Err(Error::Denied(CatalogError::NoSuchPart)) => {
                    return Err(Error::unavailable(
                        Cause::Other,
                        "a part was sent again meanwhile",
                    ));
                }
                outcome => {
                    // All uploads share the rounds that follow, so a slow one would fill the pools.
                    drop((self.last, self.earlier));
                    let was_slow = began.elapsed() > SILENT_AFTER;
                    let confirm = || client.confirm_blob(&edit, asked, outcome.clone());
                    let outcome = slot.await_marks(patience.wait(client, confirm)).await;
                    slot.done();
                    multipart.into_iter().for_each(|id| client.session.end_multipart(id));
                    // The nodes were asked before the wait, and the ledger may have heard nothing since.
                    let has_waited =
                        client.session.was_away_since(began) || began.elapsed() > LEDGER_TIMEOUT;
                    let committed = outcome?;
                    if has_waited || was_slow {
                        slot.release();
                        // A ledger that is only slow is asked nothing more, unless the nodes give cause.
                        if has_waited || !client.is_still_readable(&committed).await {
                            patience.wait(client, || client.check_has_survived(id)).await?;
                        }
                    }
                    return Ok(committed);
                }
            }
            self.quorum = self.last.reach_quorum().await?;
            self.last.free_memory(true);
        }
    }

    fn volumes_away(&self, stripes: &[StripeId]) -> Result<BTreeSet<Volume>> {
        let well = self.client.volumes_to_write()?;
        Ok(stripes.iter().map(|it| it.volume).filter(|it| !well.contains(it)).collect())
    }

    /// For stripes that have failed their check. If their volumes are away, or a change has replaced
    /// nodes that had them, it copies them or waits a moment. A part's stripes are not this request's to replace.
    async fn leave(&mut self, away: BTreeSet<Volume>, why: Error, since: Instant) -> Result<()> {
        let is_readable = matches!(&why, Error::Unavailable(_, why) if why == TOO_WEAK);
        let mut stranded: Vec<(usize, Stripe)> = vec![];
        self.last.slot().release();
        if is_readable && let Earlier::Own(saving) = &self.earlier {
            stranded = self.stranded_among(saving).await?;
        }
        if away.is_empty() && stranded.is_empty() {
            return Err(why);
        }
        self.claim.check()?;
        let due = (COPY_TAKES * stranded.len() as u32).min(WAIT_FOR_VOLUME);
        match &mut self.earlier {
            // Links that flap would have it copy for ever.
            _ if since.elapsed() > 2 * WAIT_FOR_VOLUME => return Err(why),
            Earlier::Own(saving) if !stranded.is_empty() && since.elapsed() >= due => {
                for (nth, stripe) in stranded {
                    saving.replace(nth, self.last.for_copy_of(&self.claim, stripe).await?);
                }
            }
            _ if since.elapsed() > WAIT_FOR_VOLUME => return Err(why),
            _ if !self.client.writes_to(self.last.id().volume) => {}
            _ => sleep(SILENT_AFTER).await,
        }
        // That moves it too, if need be.
        self.quorum = self.last.reach_quorum().await?;
        self.last.free_memory(true);
        Ok(())
    }

    /// The earlier stripes of which a new copy would be safer, with their places.
    async fn stranded_among(&self, saving: &Saving) -> Result<Vec<(usize, Stripe)>> {
        let (client, fleet) = (&self.client, self.client.view()?.fleet);
        let all = Vec::from_iter(saving.certified().await?.stripes.iter().map(|it| it.stripe));
        let takes_copies =
            |it: &StripeId| client.writes_to(it.volume) && !client.is_away(&fleet, it.volume);
        let in_reach = Vec::from_iter(all.iter().map(|it| it.id).filter(takes_copies));
        let weak = client.unsafe_among(&in_reach, Age::Fresh, Silent::HasNothing).await?;
        let is_stranded = |it: &Stripe| weak.contains(&it.id) || !client.writes_to(it.id.volume);
        Ok(all.into_iter().enumerate().filter(|(_, it)| is_stranded(it)).collect())
    }

    /// A slow upload may have outlasted a loss, and a disk may take what it can't give back.
    async fn check_stripes(&self, stripes: &[StripeId], reports: &Reports) -> Result<()> {
        let (client, earlier) = (&self.client, &stripes[..stripes.len() - 1]);
        // The last stripe's quorum speaks for its own volume. It may have gone round the others'.
        let is_away = |fleet: &Fleet, volume| {
            volume != self.quorum.stripe.id.volume && client.is_away(fleet, volume)
        };
        // Nearly every upload passes here, so silence is judged by the margin, and not by doubt,
        // which any change raises.
        let is_suspect = |fleet: &Fleet, volume| fleet.margin() < 0 || is_away(fleet, volume);
        let found_in = reports.have_just_found(earlier).then_some(self.quorum.stripe.id.volume);
        let unseen =
            Vec::from_iter(earlier.iter().copied().filter(|id| Some(id.volume) != found_in));
        let (fleet, lost) = client.lost_or_suspect(&unseen, Age::Fresh, is_suspect).await?;
        let volumes = BTreeSet::from_iter(earlier.iter().map(|it| it.volume));
        let must_be_safe =
            client.is_emergency()? || volumes.into_iter().any(|it| is_away(&fleet, it));
        let why = if !lost.stripes.is_empty() {
            "some of the upload was lost after it had been saved"
        } else if must_be_safe && !self.is_safe(stripes).await? {
            TOO_WEAK
        } else {
            return Ok(());
        };
        // The nodes may have deleted them before the gateway heard that the upload had expired.
        timeout(REFRESH_WITHIN, client.session.next_renewal()).await.ok();
        self.claim.check()?;
        Err(Error::unavailable(Cause::Nodes, why))
    }

    async fn is_safe(&self, stripes: &[StripeId]) -> Result<bool> {
        let client = &self.client;
        let weak = client.unsafe_among(stripes, Age::Fresh, Silent::HasNothing).await?;
        if weak.is_empty() {
            return Ok(true);
        }
        // Slivers beyond the first n − f may still be on their way.
        sleep(SILENT_AFTER).await;
        let weak = Vec::from_iter(weak);
        Ok(client.unsafe_among(&weak, Age::Fresh, Silent::HasNothing).await?.is_empty())
    }

    /// Commits it with a hold in a token's name. Returns its certificate, and whether it is new.
    pub async fn hold(self, holder: String) -> Result<(Certificate, bool)> {
        let CommittedBlob { certificate, created, .. } =
            self.commit_blob(Reference::Hold(holder)).await?;
        let gone =
            || Error::unavailable(Cause::Other, "the blob was saved, and has been deleted since");
        Ok((certificate.ok_or_else(gone)?, created))
    }
}
