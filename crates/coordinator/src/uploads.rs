//! The RPCs that gateways make for editors: leases, certifying stripes, recording and finding
//! blobs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::{LedgerCache, Owner, Prefetch, Txn};
use protocol::{
    AckKeys, Blob, Certificate, CertifiedStripe, ContentId, Moment, RpcError, Stripe, StripeId,
    UploadId,
    catalog::{CatalogError, Checked, Duplicate, Source},
    fleet::NoQuorum,
    to_coordinator::{
        Certify, CertifyMany, FoundBlob, GetCertificate, Lookup, LookupOnStandby, Renew, Renewed,
        RetryReason, ViewUpdate, Watch,
    },
};

use crate::{Coordinator, STALE_AFTER, liveness::OUT_OF_TOUCH, space};

/// Short enough that a gateway soon leaves a coordinator that has lost the ledger.
const WATCH_FOR: Duration = STALE_AFTER;

impl Coordinator {
    pub(crate) async fn watch(
        self: Arc<Self>,
        call: Watch,
    ) -> Result<Option<ViewUpdate>, RpcError> {
        let newer = |cache: &LedgerCache| {
            (cache.view().commit_number > call.known).then(|| self.derived.of(cache.view()))
        };
        let newer = if call.at_once {
            self.current(newer).await?
        } else {
            let mut views = self.ledger.views();
            let news = async { drop(views.wait_for(|view| view.commit_number > call.known).await) };
            tokio::time::timeout(WATCH_FOR, news).await.ok();
            self.with_cache(newer)?
        };
        let Some(newer) = newer else { return Ok(None) };
        self.walk_fleet(move || Some(newer.view_update(call.base.unwrap_or_default()))).await
    }

    pub(crate) async fn renew(self: Arc<Self>, mut call: Renew) -> Result<Renewed, RpcError> {
        let (this, unreachable) = (self.clone(), std::mem::take(&mut call.unreachable));
        self.reconciler.lock().note_gateway(unreachable.clone());
        let wanted = self.ledger.cache().view().fleet.volumes().filter(|v| call.wanted.contains(v));
        let prefetches =
            wanted.map(Prefetch::last_lease).chain([Prefetch::uploads_of(call.session)]).collect();
        let renewed = self.prove(prefetches, move |txn| {
            Box::pin(async move {
                // No part can be saved, though a deletion can be undone.
                if this.check_durable(txn.unsafe_setting()).is_err() {
                    txn.pause_uploads(txn.now().saturating_sub(OUT_OF_TOUCH)).await?;
                }
                renew(txn, call).await
            })
        });
        let renewed = renewed.await?;
        self.reconciler.lock().note_renewal(unreachable);
        let fill = self.reconciler.lock().fill;
        let liveness = self.liveness();
        // That transaction has brought it up to date, however slowly.
        let cache = self.ledger.cache();
        let mut reports = liveness.vitals.iter().zip(&cache.view().fleet.members);
        let has_losses = reports.any(|(it, member)| !it.lost.is_empty() && !member.is_dead());
        let refusal = self.lasting_refusal(cache.unsafe_setting()).unwrap_or_default();
        let has_hard_disks = space::has_hard_disks(&cache.view().fleet, &liveness);
        let volume_bytes = cache.volume_bytes();
        Ok(Renewed { volume_bytes, fill, has_losses, refusal, has_hard_disks, ..renewed })
    }

    pub(crate) async fn certify(
        self: Arc<Self>,
        mut call: Certify,
    ) -> Result<Result<(), RetryReason>, RpcError> {
        self.discard_forgeries(&mut call).await?;
        // The call comes back, so that its 900 acknowledgements aren't freed under the lock.
        let certified = self.ledger.transact(vec![], |txn| {
            Box::pin(async move { Ok((certify_all(txn, vec![&call]).await?, call)) })
        });
        Ok(certified.await?.0)
    }

    pub(crate) async fn certify_many(
        self: Arc<Self>,
        CertifyMany { mut stripes }: CertifyMany,
    ) -> Result<Vec<Result<(), RetryReason>>, RpcError> {
        self.discard_forgeries_among(&mut stripes).await?;
        let certified = self.ledger.transact(vec![], |txn| {
            Box::pin(async move {
                let verdicts = certify_each(txn, stripes.iter().map(Arc::as_ref).collect()).await?;
                Ok((verdicts, stripes))
            })
        });
        Ok(certified.await?.0)
    }

    pub(crate) async fn discard_forgeries(&self, call: &mut Certify) -> Result<(), RpcError> {
        self.keep_genuine(vec![call]).await
    }

    pub(crate) async fn discard_forgeries_among(
        &self,
        calls: &mut [Arc<Certify>],
    ) -> Result<(), RpcError> {
        if calls.len() > Certify::MOST_AT_ONCE {
            return Err(RpcError::invalid("those are too many stripes to certify at once"));
        }
        self.keep_genuine(calls.iter_mut().map(Arc::make_mut).collect()).await
    }

    async fn keep_genuine(&self, calls: Vec<&mut Certify>) -> Result<(), RpcError> {
        let fleet = self.ledger.cache().view().fleet.clone();
        let mut keys = AckKeys::new(self.network.secrets(), &fleet);
        let mut is_genuine = |call: &Certify| {
            call.acks.iter().all(|ack| keys.is_genuine(ack, call.epoch, &call.stripe))
        };
        if !calls.iter().all(|call| is_genuine(call)) {
            // A node may have joined with a new secret only this moment, at another coordinator.
            let fleet = self.current(|cache| cache.view().fleet.clone()).await?;
            let mut keys = AckKeys::new(self.network.secrets(), &fleet);
            for Certify { acks, epoch, stripe, .. } in calls {
                acks.retain(|ack| keys.is_genuine(ack, *epoch, stripe));
            }
        }
        Ok(())
    }

    pub(crate) async fn lookup(
        self: Arc<Self>,
        Lookup(id): Lookup,
    ) -> Result<Option<FoundBlob>, RpcError> {
        if self.ledger.cache().is_restored() {
            return Err(ledger::Error::Restored.into());
        }
        match self.ledger.reader().found_blob(id).await {
            Ok(Some(blob)) => Ok(Some(blob)),
            Err(away @ ledger::Error::Unreachable(_)) => Err(away.into()),
            // If the server is not the one expected, a transaction tells why.
            _ => {
                // The gateway denies nothing on this alone. It asks why, and hears that it exists.
                let found = self.prove(prefetches_of_blob(id), move |txn| {
                    Box::pin(async move {
                        let blob =
                            if txn.is_given_up(id).await? { None } else { txn.blob(id).await? };
                        let Some(blob) = blob else { return Ok(None) };
                        let is_taken_down = txn.is_taken_down(id).await?;
                        Ok(Some(FoundBlob { is_taken_down, ..FoundBlob::new(blob, true) }))
                    })
                });
                Ok(found.await?)
            }
        }
    }

    pub(crate) async fn lookup_on_standby(
        self: Arc<Self>,
        LookupOnStandby { id }: LookupOnStandby,
    ) -> Result<Option<FoundBlob>, RpcError> {
        if self.ledger.cache().is_restored() {
            return Err(ledger::Error::Restored.into());
        }
        Ok(self.ledger.reader().found_on_a_standby(id).await)
    }

    pub(crate) async fn certificate(
        self: Arc<Self>,
        GetCertificate(id): GetCertificate,
    ) -> Result<Option<(Certificate, Moment)>, RpcError> {
        let prefetches = [prefetches_of_blob(id), vec![Prefetch::last_referenced(id)]].concat();
        let found = self.prove(prefetches, move |txn| {
            Box::pin(async move {
                let epoch = txn.fleet().epoch;
                let referenced = txn.last_referenced(id).await?;
                let moment =
                    referenced.map(|it| Moment { commit_number: txn.commits().lasting(it), epoch });
                Ok(txn.blob(id).await?.zip(moment))
            })
        });
        found.await?.map(|(blob, moment)| Ok((self.sign(blob)?, moment))).transpose()
    }

    pub(crate) fn sign(&self, mut blob: Blob) -> Result<Certificate, RpcError> {
        let fleet = self.ledger.cache().view().fleet.clone();
        if !fleet.keys.contains(&self.notary.public_key()) {
            return Err(RpcError::unavailable("this coordinator's key is not in the ledger yet"));
        }
        // Ledger recovery found these on too few shards, and a ready slice has them (rule 3).
        for certified in blob.stripes.iter_mut().filter(|it| !it.has_quorum(fleet.code.quorum())) {
            let shards = fleet.sure_shards(certified.stripe.id.volume) as u16;
            (certified.epoch, certified.shards) = (fleet.epoch, shards);
            if !certified.has_quorum(fleet.code.quorum()) {
                return Err(RpcError::unavailable("the blob is on too few shards until it heals"));
            }
        }
        Ok(self.notary.sign(fleet.cluster, fleet.code.quorum(), blob))
    }
}

pub fn prefetches_of_blob(id: ContentId) -> Vec<Prefetch> {
    vec![Prefetch::blob(id), Prefetch::stripes_of(Owner::Blob(id))]
}

/// Leaves out what the ledger cache knows.
async fn renew(txn: &mut Txn, call: Renew) -> ledger::Result<Renewed> {
    let Renew { session, leases: in_use, wanted, uploads, next_upload, .. } = call;
    txn.renew_session(session);
    let with_stripes = txn.uploads_of(session).await?.iter().map(|(it, _)| it.serial).collect();
    let is_abandoned = |it: UploadId| it.serial < next_upload && !uploads.contains(&it.serial);
    txn.drop_uploads(session, is_abandoned).await?;
    for lease in txn.leases_of(session) {
        match in_use.iter().find(|(kept, _)| *kept == lease) {
            Some(&(_, finished)) => txn.close_extents(lease, finished).await?,
            None => txn.close_lease(lease).await?,
        }
    }
    let (mut exhausted, mut has_granted) = (false, false);
    for volume in txn.fleet().volumes().filter(|volume| wanted.contains(volume)) {
        match txn.grant_lease(session, volume).await? {
            Some(_) => has_granted = true,
            None => exhausted = true,
        }
    }
    let leases = txn.leases_of(session).into_iter().collect();
    let commit_number = if has_granted { txn.changes() } else { txn.commit_number() };
    Ok(Renewed {
        moment: Some(Moment { commit_number, epoch: txn.fleet().epoch }),
        leases,
        exhausted,
        with_stripes: Some(with_stripes),
        volume_bytes: vec![],
        fill: 0.0,
        has_losses: false,
        refusal: None,
        has_hard_disks: false,
    })
}

/// Certifies those that it can, and gives the reason of the first that it can't.
pub async fn certify_all(
    txn: &mut Txn,
    calls: Vec<&Certify>,
) -> ledger::Result<Result<(), RetryReason>> {
    Ok(certify_each(txn, calls).await?.into_iter().collect())
}

async fn certify_each(
    txn: &mut Txn,
    calls: Vec<&Certify>,
) -> ledger::Result<Vec<Result<(), RetryReason>>> {
    let live = txn.live_among(calls.iter().map(|it| it.stripe.id).collect()).await?;
    let mut verdicts = vec![];
    let mut taken = BTreeMap::from_iter(live.into_iter().map(|it| (it.id, it)));
    for call @ Certify { stripe, .. } in calls {
        let verdict = match taken.get(&stripe.id) {
            // An answer was lost or is still on its way, unless the number has been given twice.
            Some(live) if live == stripe => Ok(()),
            Some(_) => Err(RetryReason::LeaseClosed),
            None => certify(txn, call).await?,
        };
        taken.extend(verdict.is_ok().then_some((stripe.id, *stripe)));
        verdicts.push(verdict);
    }
    Ok(verdicts)
}

/// The transaction's lock keeps out the switch and the extent's closing (rules 1 and 2).
async fn certify(txn: &mut Txn, call: &Certify) -> ledger::Result<Result<(), RetryReason>> {
    let Certify { upload, stripe, epoch, ref acks } = *call;
    if txn.is_live(stripe.id).await? || txn.lessee(stripe.id).await? != Some(upload.session) {
        return Ok(Err(RetryReason::LeaseClosed));
    }
    let shards = match txn.fleet().quorum(stripe.id.volume, epoch, acks) {
        Ok(shards) => shards.len() as u16,
        Err(NoQuorum::OtherEpoch) => return Ok(Err(RetryReason::Switched(txn.fleet().epoch))),
        Err(NoQuorum::TooFew(_)) => return Ok(Err(RetryReason::TooFew)),
    };
    txn.add_stripes(upload.into(), &[CertifiedStripe { stripe, epoch, shards }]).await?;
    Ok(Ok(()))
}

/// What becomes of an upload's stripes.
#[derive(Clone, Copy, PartialEq)]
pub enum DedupDecision {
    NewBlob,
    /// The blob is a duplicate. The existing stripes stay, since readers may be using them.
    Dropped,
    /// The editor has brought the only safe copy, or the only encrypted one, and is about to be told so.
    Replacement,
}

/// Changes nothing.
pub async fn dedup_decision(
    txn: &mut Txn,
    id: ContentId,
    source: &Source,
) -> ledger::Result<DedupDecision> {
    Blob::check_stripe_count(source.stripes.len())?;
    // The call may have waited while the fleet fell beyond f.
    let is_outdated =
        |it: Checked| it.view != txn.view_commit() && txn.fleet().margin() < it.margin.min(0);
    if source.checked.is_some_and(is_outdated) {
        return Err(CatalogError::Doubt.into());
    }
    if txn.is_given_up(id).await? {
        return Ok(DedupDecision::Replacement);
    }
    let Some(old) = txn.blob(id).await? else { return Ok(DedupDecision::NewBlob) };
    // It is no less safe than it would be as a new blob.
    if !old.is_encrypted() && stripes_sent(txn, source).await?.iter().all(|it| it.key().is_some()) {
        return Ok(DedupDecision::Replacement);
    }
    let fleet = txn.fleet();
    match source.duplicate {
        _ if !old.stripes.iter().all(|s| s.has_quorum(fleet.code.quorum())) => {
            Ok(DedupDecision::Replacement)
        }
        Duplicate::Lost(first) if first == old.stripes[0].stripe.id => {
            Ok(DedupDecision::Replacement)
        }
        // The ledger doesn't hear of every loss, and never at once.
        Duplicate::Unexamined => Err(CatalogError::Doubt.into()),
        _ => Ok(DedupDecision::Dropped),
    }
}

/// Those of a blob that has yet to be entered.
pub async fn stripes_sent(txn: &mut Txn, source: &Source) -> ledger::Result<Vec<Stripe>> {
    let uncertified = source.uncertified.iter().map(Arc::as_ref).chain([&source.last]);
    let mut all = BTreeMap::from_iter(uncertified.map(|it| (it.stripe.id, it.stripe)));
    for owner in [source.upload.into()].into_iter().chain(source.multipart.map(Owner::Multipart)) {
        all.extend(txn.stripes_of(owner).await?.iter().map(|it| (it.stripe.id, it.stripe)));
    }
    Ok(source.stripes.iter().filter_map(|it| all.get(it)).copied().collect())
}

/// Makes a blob of an owner's stripes, if the dedup decision says so. The caller must add a
/// reference to it.
pub async fn enter_blob(
    txn: &mut Txn,
    from: Owner,
    id: ContentId,
    stripes: &[StripeId],
    dedup: DedupDecision,
) -> ledger::Result<()> {
    if dedup == DedupDecision::Dropped {
        return txn.drop_stripes_of(from).await;
    }
    if stripes.is_empty() {
        return Err(RpcError::invalid("a blob has at least the stripe with its manifest").into());
    }
    let stripes = choose_stripes(txn, from, stripes).await?;
    let size = stripes.iter().map(|s| u64::from(s.stripe.data_len)).sum();
    let blob = Blob { id, size, stripes };
    if dedup == DedupDecision::Replacement {
        return txn.replace_stripes(&blob, from).await;
    }
    txn.add_blob(&blob, from);
    Ok(())
}

/// Leaves an owner with exactly these stripes, or refuses if it has lost any.
pub async fn choose_stripes(
    txn: &mut Txn,
    owner: Owner,
    stripes: &[StripeId],
) -> ledger::Result<Vec<CertifiedStripe>> {
    let owned = txn.stripes_of(owner).await?;
    let mut owned: BTreeMap<_, _> = owned.into_iter().map(|s| (s.stripe.id, s)).collect();
    let stripes: Option<Vec<_>> = stripes.iter().map(|id| owned.remove(id)).collect();
    let stripes = stripes.ok_or(CatalogError::Expired)?;
    txn.drop_stripes(&Vec::from_iter(owned.into_values())).await?;
    Ok(stripes)
}
