//! What gateways ask for editors: leases, certifying stripes, recording and finding blobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use ledger::{Fact, Mirror, Owner, Txn};
use protocol::{
    Blob, Certificate, CertifiedStripe, ContentId, Lease, Moment, Refusal, StripeId, UploadId,
    catalog::{Denial, Source, Twin},
    fleet::NoQuorum,
    to_coordinator::{Certify, GetCertificate, Lookup, Renew, Renewed, Setback, View, Watch},
};

use crate::{Coordinator, STALE_AFTER, space};

/// Short enough that a gateway soon leaves a coordinator that has lost the ledger.
const WATCH_FOR: Duration = STALE_AFTER;

impl Coordinator {
    pub(crate) async fn watch(self: Arc<Self>, call: Watch) -> Result<Option<View>, Refusal> {
        let newer = |mirror: &Mirror| Some(mirror.view().clone()).filter(|v| v.tick > call.known);
        if call.at_once {
            return self.current(newer).await;
        }
        let mut views = self.ledger.views();
        let news = async { drop(views.wait_for(|view| view.tick > call.known).await) };
        tokio::time::timeout(WATCH_FOR, news).await.ok();
        self.mirrored(newer)
    }

    pub(crate) async fn renew(self: Arc<Self>, mut call: Renew) -> Result<Renewed, Refusal> {
        self.rounds.lock().note_gateway(std::mem::take(&mut call.unreachable));
        let wanted =
            self.ledger.mirror().view().fleet.volumes().filter(|v| call.wanted.contains(v));
        let facts = wanted.map(Fact::last_lease).chain([Fact::uploads_of(call.session)]).collect();
        let leases = self.prove(facts, |txn| renew(txn, call).boxed()).await?;
        let census = self.census();
        self.mirrored(|mirror| Renewed {
            leases,
            volume_bytes: mirror.volume_bytes(),
            fill: space::fill(mirror, &census),
        })
    }

    pub(crate) async fn certify(
        self: Arc<Self>,
        mut call: Certify,
    ) -> Result<Result<(), Setback>, Refusal> {
        self.discard_forgeries(&mut call);
        Ok(self.ledger.transact(vec![], |txn| certify(txn, call).boxed()).await?)
    }

    pub(crate) fn discard_forgeries(&self, Certify { acks, epoch, stripe, .. }: &mut Certify) {
        acks.retain(|ack| self.ack_keys.iter().any(|key| key.made(ack, *epoch, stripe)));
    }

    pub(crate) async fn lookup(
        self: Arc<Self>,
        Lookup(id): Lookup,
    ) -> Result<Option<Blob>, Refusal> {
        if self.ledger.mirror().is_restored() {
            return Err(ledger::Error::Restored.into());
        }
        match self.ledger.reader().blob(id).await? {
            Some(blob) => Ok(Some(blob)),
            None => Ok(self.prove(facts_of_blob(id), move |txn| txn.blob(id).boxed()).await?),
        }
    }

    pub(crate) async fn certificate(
        self: Arc<Self>,
        GetCertificate(id): GetCertificate,
    ) -> Result<Option<(Certificate, Moment)>, Refusal> {
        let facts = [facts_of_blob(id), vec![Fact::last_kept(id)]].concat();
        let found = self.prove(facts, move |txn| {
            Box::pin(async move {
                let epoch = txn.fleet().epoch;
                let moment = txn.last_kept(id).await?.map(|tick| Moment { tick, epoch });
                Ok(txn.blob(id).await?.zip(moment))
            })
        });
        found.await?.map(|(blob, moment)| Ok((self.sign(blob)?, moment))).transpose()
    }

    pub(crate) fn sign(&self, blob: Blob) -> Result<Certificate, Refusal> {
        let fleet = self.ledger.mirror().view().fleet.clone();
        if !fleet.keys.contains(&self.notary.public_key()) {
            return Err(Refusal::unavailable("this coordinator's key is not in the ledger yet"));
        }
        Ok(self.notary.sign(fleet.cluster, fleet.code, blob))
    }
}

pub fn facts_of_blob(id: ContentId) -> Vec<Fact> {
    vec![Fact::blob(id), Fact::stripes_of(Owner::Blob(id))]
}

async fn renew(txn: &mut Txn, call: Renew) -> ledger::Result<BTreeMap<Lease, u32>> {
    let Renew { session, leases: in_use, wanted, uploads, next_upload, .. } = call;
    txn.renew_session(session);
    for upload @ UploadId { serial, .. } in txn.uploads_of(session).await? {
        if serial < next_upload && !uploads.contains(&serial) {
            txn.drop_stripes_of(upload.into()).await?;
        }
    }
    let mut open = BTreeMap::new();
    for lease in txn.leases_of(session) {
        if in_use.contains(&lease) {
            open.insert(lease, txn.live_stripes(lease).await?);
        } else {
            txn.close_lease(lease).await?;
        }
    }
    for volume in txn.fleet().volumes().filter(|volume| wanted.contains(volume)) {
        open.insert(txn.grant_lease(session, volume).await?, 0);
    }
    Ok(open)
}

/// The transaction's lock keeps out the switch and the lease's closing (rules 1 and 2).
pub async fn certify(txn: &mut Txn, call: Certify) -> ledger::Result<Result<(), Setback>> {
    let Certify { upload, stripe, epoch, acks } = call;
    if txn.is_live(stripe.id).await? {
        return Ok(Ok(())); // The first answer was lost.
    }
    if txn.lessee(Lease::of(stripe.id)).await? != Some(upload.session) {
        return Ok(Err(Setback::LeaseClosed));
    }
    let shards = match txn.fleet().quorum(stripe.id.volume, epoch, &acks) {
        Ok(shards) => shards,
        Err(NoQuorum::OtherEpoch) => return Ok(Err(Setback::Switched(txn.fleet().epoch))),
        Err(NoQuorum::TooFew(shards)) => {
            return Err(Refusal::Invalid(format!("only {shards} shards acknowledged")).into());
        }
    };
    txn.add_stripe(upload.into(), &CertifiedStripe { stripe, epoch, shards }).await?;
    Ok(Ok(()))
}

/// What becomes of an upload's stripes.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    NewBlob,
    /// Those of its twin stay, since readers may be using them.
    Dropped,
    /// The editor has brought the only good copy, and is about to be told that it is safe.
    Replacement,
}

/// Changes nothing.
pub async fn fate_of(txn: &mut Txn, id: ContentId, source: &Source) -> ledger::Result<Fate> {
    // A blob must fit in one answer, with room to spare. At n = 1,000 this allows a terabyte.
    let most = wire::MAX_HEAD / 2 / (txn.fleet().code.shards() / 8 + 64);
    if source.stripes.len() > most {
        return Err(Refusal::Invalid(format!("a blob may have at most {most} stripes")).into());
    }
    let Some(old) = txn.blob(id).await? else { return Ok(Fate::NewBlob) };
    let fleet = txn.fleet();
    let volumes = BTreeSet::from_iter(old.stripes.iter().map(|s| s.stripe.id.volume));
    match source.twin {
        _ if !old.stripes.iter().all(|s| s.has_quorum(fleet.code)) => Ok(Fate::Replacement),
        Twin::Lost(first) if first == old.stripes[0].stripe.id => Ok(Fate::Replacement),
        Twin::Unexamined if volumes.into_iter().any(|volume| fleet.is_in_doubt(volume)) => {
            Err(Denial::Doubt.into())
        }
        _ => Ok(Fate::Dropped),
    }
}

/// Makes a blob of an upload's stripes, if that is their fate. The caller must keep it.
pub async fn enter_blob(
    txn: &mut Txn,
    upload: UploadId,
    id: ContentId,
    stripes: &[StripeId],
    fate: Fate,
) -> ledger::Result<()> {
    if fate == Fate::Dropped {
        return txn.drop_stripes_of(upload.into()).await.map(drop);
    }
    if stripes.is_empty() {
        return Err(Refusal::invalid("a blob has at least the stripe with its manifest").into());
    }
    let stripes = choose_stripes(txn, upload, stripes).await?;
    let size = stripes.iter().map(|s| u64::from(s.stripe.data_len)).sum();
    let blob = Blob { id, size, stripes };
    if fate == Fate::Replacement {
        return txn.replace_stripes(&blob, upload.into()).await;
    }
    txn.add_blob(&blob, upload.into());
    Ok(())
}

/// Leaves an upload with exactly these stripes, or refuses if it has lost any.
pub async fn choose_stripes(
    txn: &mut Txn,
    upload: UploadId,
    stripes: &[StripeId],
) -> ledger::Result<Vec<CertifiedStripe>> {
    let owned = txn.stripes_of(upload.into()).await?;
    let mut owned: BTreeMap<_, _> = owned.into_iter().map(|s| (s.stripe.id, s)).collect();
    let stripes: Option<Vec<_>> = stripes.iter().map(|id| owned.remove(id)).collect();
    let stripes = stripes.ok_or_else(expired)?;
    for unused in owned.values() {
        txn.drop_stripe(&unused.stripe).await?;
    }
    Ok(stripes)
}

pub fn expired() -> Refusal {
    Refusal::unavailable("the gateway was silent for so long that the upload expired")
}
