//! Reading and editing the catalog, and having a blob kept once its stripes are saved.

use std::sync::Arc;

use protocol::{
    Call, Cause, Certificate, ContentId, MultipartId, StripeId,
    catalog::{Answer, Denial, Edit, Keep, Keeper, Kept, Once, Source, Twin},
    to_coordinator::{Certify, GetCertificate},
};

use crate::{Client, Error, Result, deliver::Delivery, memory::Room, session::Claim};

impl Client {
    pub async fn ask<T>(&self, question: &impl Call<Reply = Answer<T>>) -> Result<T> {
        Ok(self.call(question).await??)
    }

    /// Has an edit carried out once, however many tries that takes.
    pub async fn edit<E: Edit>(&self, edit: E) -> Result<E::Outcome> {
        Ok(self.call_patiently(&Once::new(edit)).await??)
    }

    /// The same for an operator, who is told at once if the ledger is away.
    pub async fn order<E: Edit>(&self, order: E) -> Result<E::Outcome> {
        self.ask(&Once::new(order)).await
    }

    /// Gives a blob a hold or a name, on which the editor can rely from then on.
    pub async fn keep(&self, keep: Keep) -> Result<Kept> {
        let id = keep.id;
        let kept = self.edit(keep).await?;
        self.found.forget(id);
        self.have_witnessed(kept.moment).await?;
        Ok(kept)
    }

    pub async fn certificate(&self, id: ContentId) -> Result<Certificate> {
        let Some((certificate, moment)) = self.call(&GetCertificate(id)).await? else {
            return Err(self.why_absent(id).await);
        };
        // The gateway that had it recorded may have stopped before it got this far.
        self.have_witnessed(moment).await?;
        Ok(certificate)
    }
}

/// A blob whose stripes are all on the nodes. Nothing is promised until it is kept, and dropping
/// this abandons it.
pub struct Staged {
    pub id: ContentId,
    pub size: u64,
    pub(crate) client: Arc<Client>,
    pub(crate) claim: Claim,
    pub(crate) multipart: Option<MultipartId>,
    /// All but the last stripe, which are certified.
    pub(crate) earlier: Vec<StripeId>,
    /// The last is certified in the transaction that keeps the blob, and may have to be sent again.
    pub(crate) last: Delivery,
    pub(crate) quorum: Certify,
    pub(crate) _room: Option<Room>,
}

impl Staged {
    pub async fn keep(mut self, keeper: Keeper) -> Result<Kept> {
        let Staged { id, multipart, .. } = self;
        let mut twin = Twin::Unexamined;
        loop {
            self.check_earlier().await?;
            let stripes = [&self.earlier[..], &[self.quorum.stripe.id]].concat();
            let source =
                Source { stripes, upload: self.claim.id, multipart, last: self.quorum, twin };
            let keep = Keep { id, source: Some(source), keeper: keeper.clone() };
            match self.client.keep(keep).await {
                Err(Error::Denied(Denial::Setback(setback))) => {
                    self.last.recover_from(setback).await?
                }
                Err(Error::Denied(Denial::Doubt)) => twin = self.client.examine(id).await?,
                Err(Error::Denied(Denial::NoSuchPart)) => {
                    return Err(Error::unavailable(
                        Cause::Other,
                        "a part was sent again meanwhile",
                    ));
                }
                kept => return kept,
            }
            self.quorum = self.last.reach_quorum().await?;
        }
    }

    /// A slow upload may have outlasted a loss. Nearly every upload passes here, so it goes by
    /// the margin, and not by doubt, which any large change raises.
    async fn check_earlier(&self) -> Result<()> {
        if self.earlier.is_empty() {
            return Ok(());
        }
        let fleet = self.client.view()?.fleet;
        if fleet.margin() < 0 && !self.client.lost_among(&fleet, &self.earlier).await?.is_empty() {
            return Err(Error::unavailable(
                Cause::Nodes,
                "some of the upload was lost after it had been saved",
            ));
        }
        Ok(())
    }

    /// Keeps it by a hold in a token's name. Gives its certificate, and whether it is new.
    pub async fn hold(self, holder: String) -> Result<(Certificate, bool)> {
        let Kept { certificate, created, .. } = self.keep(Keeper::Hold(holder)).await?;
        let gone =
            || Error::unavailable(Cause::Other, "the blob was saved, and has been deleted since");
        Ok((certificate.ok_or_else(gone)?, created))
    }
}
