//! Reading and editing the catalog, and having a blob kept once its stripes are saved.

use std::sync::Arc;

use protocol::{
    Call, ContentId, MultipartId, Receipt, StripeId,
    catalog::{Answer, Edit, Keep, Keeper, Kept, Once, Source},
};

use crate::{Client, Result, session::Claim};

impl Client {
    pub async fn ask<T>(&self, question: &impl Call<Reply = Answer<T>>) -> Result<T> {
        Ok(self.call(question).await??)
    }

    /// Has an edit carried out once, however many tries that takes.
    pub async fn edit<E: Edit>(&self, edit: E) -> Result<E::Outcome> {
        Ok(self.call_patiently(&Once(Receipt(rand::random()), edit)).await??)
    }
}

/// A blob whose stripes are all certified. Nothing is promised until it is kept, and dropping
/// this abandons it.
pub struct Staged {
    pub id: ContentId,
    pub size: u64,
    pub(crate) client: Arc<Client>,
    pub(crate) claim: Claim,
    pub(crate) stripes: Vec<StripeId>,
    pub(crate) multipart: Option<MultipartId>,
}

impl Staged {
    pub async fn keep(self, keeper: Keeper) -> Result<Kept> {
        let Staged { id, stripes, multipart, .. } = self;
        let source = Some(Source { stripes, upload: self.claim.id, multipart });
        let kept = self.client.edit(Keep { id, source, keeper }).await?;
        self.client.recorded(id, kept.tick);
        Ok(kept)
    }
}
