//! What each edit of the catalog does. All its checks come before its first change, since a
//! denial doesn't roll the transaction back.

use std::collections::BTreeSet;

use futures::FutureExt;
use ledger::{Fact, Owner, Result, Text, Txn};
use protocol::{Moment, MultipartId, Refusal, StripeId, UploadId, catalog::*};

use crate::{
    once::once,
    uploads::{Fate, certify, choose_stripes, enter_blob, expired, facts_of_blob, fate_of},
};

pub trait Decide: Edit {
    /// What it will read, if it is common enough for that to matter.
    fn facts(&self) -> Vec<Fact> {
        vec![]
    }

    fn decide(self, txn: &mut Txn) -> impl Future<Output = Result<Self::Outcome>> + Send;
}

pub fn facts_of(Once(receipt, edit): &Once<impl Decide>) -> Vec<Fact> {
    [edit.facts(), vec![Fact::answer_to(*receipt)]].concat()
}

pub async fn carry_out<E: Decide>(txn: &mut Txn, call: Once<E>) -> Result<E::Outcome> {
    once(txn, call.0, |txn| call.1.decide(txn).boxed()).await
}

impl Decide for Keep {
    fn facts(&self) -> Vec<Fact> {
        let mut facts = vec![Fact::blob(self.id)];
        if let Some(source) = &self.source {
            facts = facts_of_blob(self.id);
            facts.push(Fact::stripes_of(source.upload.into()));
            if let Some(id) = source.multipart {
                facts.extend([Fact::multipart(id), Fact::stripes_of(Owner::Multipart(id))]);
            }
        }
        if let Keeper::Name(naming) = &self.keeper {
            facts.extend([Fact::bucket(&naming.name.bucket), Fact::object(&naming.name)]);
        }
        facts
    }

    async fn decide(self, txn: &mut Txn) -> Result<Kept> {
        let Keep { id, source, keeper } = self;
        match &keeper {
            // The hold is added last, when it is too late to refuse its name.
            Keeper::Hold(holder) => _ = Text::new(holder)?,
            Keeper::Name(naming) => {
                txn.require_bucket(&naming.name.bucket).await?;
                naming.expect.check(found(txn, &naming.name, &naming.expect).await?.as_ref())?;
            }
        }
        let created = match source {
            None => txn.size_of(id).await.map(|_| false)?,
            Some(source) => {
                let fate = fate_of(txn, id, &source).await?;
                let Source { stripes, upload, multipart, last, .. } = source;
                // Should a check below fail, the stripe is the upload's, like the others.
                certify(txn, last).await?.map_err(Denial::Setback)?;
                if let Some(multipart) = multipart {
                    absorb(txn, multipart, upload, &stripes).await?;
                }
                enter_blob(txn, upload, id, &stripes, fate).await?;
                fate == Fate::NewBlob
            }
        };
        if !created {
            txn.keep_again(id);
        }
        match keeper {
            Keeper::Hold(holder) => txn.add_hold(id, Text::new(&holder)?),
            Keeper::Name(naming) => {
                let object = Object { blob: id, ..naming.object };
                txn.put_object(&naming.name, &object, &naming.attributes).await?
            }
        }
        let moment = Moment { tick: txn.changes(), epoch: txn.fleet().epoch };
        Ok(Kept { moment, created, certificate: None })
    }
}

/// What a name stands for, if the expectation depends on it.
async fn found(txn: &mut Txn, name: &Name, expect: &Expect) -> Result<Option<Object>> {
    Ok(match expect {
        Expect::Anything => None,
        _ => txn.object(name).await?.map(|(object, _)| object),
    })
}

/// Ends a multipart upload, and gives its stripes to the upload that has saved the manifest.
async fn absorb(
    txn: &mut Txn,
    multipart: MultipartId,
    upload: UploadId,
    stripes: &[StripeId],
) -> Result<()> {
    txn.multipart(multipart).await?;
    let mut owned_by = async |owner| -> Result<BTreeSet<_>> {
        Ok(txn.stripes_of(owner).await?.iter().map(|certified| certified.stripe.id).collect())
    };
    let (manifest, of_parts) = stripes.split_last().ok_or(Denial::NoSuchPart)?;
    if !owned_by(upload.into()).await?.contains(manifest) {
        return Err(expired().into());
    }
    let mut owned = owned_by(Owner::Multipart(multipart)).await?;
    if !of_parts.iter().all(|stripe| owned.remove(stripe)) {
        return Err(Denial::NoSuchPart.into());
    }
    txn.transfer_stripes(Owner::Multipart(multipart), upload.into());
    txn.end_multipart(multipart).await.map(drop)
}

impl Decide for DropHolds {
    fn facts(&self) -> Vec<Fact> {
        vec![Fact::blob(self.0), Fact::retention()]
    }

    async fn decide(self, txn: &mut Txn) -> Result<Standing> {
        let DropHolds(id, holder) = self;
        txn.size_of(id).await?;
        txn.drop_holds(id, holder).await?;
        txn.standing(id).await
    }
}

impl Decide for ChangeRetention {
    async fn decide(self, txn: &mut Txn) -> Result<Retention> {
        let old = txn.retention().await?;
        let new = Retention {
            grace_seconds: self.grace_seconds.unwrap_or(old.grace_seconds),
            abandon_seconds: self.abandon_seconds.unwrap_or(old.abandon_seconds),
        };
        txn.set_retention(new).await?;
        Ok(new)
    }
}

impl Decide for CreateBucket {
    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.create_bucket(&self.0).await
    }
}

impl Decide for DeleteBucket {
    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.delete_bucket(&self.0).await
    }
}

impl Decide for DeleteObjects {
    fn facts(&self) -> Vec<Fact> {
        let keys = self.keys.iter().take(DeleteObjects::MOST_KEYS);
        let names = keys.map(|(key, _)| Name { bucket: self.bucket.clone(), key: key.clone() });
        names.map(|name| Fact::object(&name)).chain([Fact::bucket(&self.bucket)]).collect()
    }

    async fn decide(self, txn: &mut Txn) -> Result<Vec<Answer<()>>> {
        if self.keys.len() > DeleteObjects::MOST_KEYS {
            return Err(Refusal::invalid("those are too many keys for one transaction").into());
        }
        txn.require_bucket(&self.bucket).await?;
        let mut answers = vec![];
        for (key, expect) in self.keys {
            let name = Name { bucket: self.bucket.clone(), key };
            let answer = expect.check(found(txn, &name, &expect).await?.as_ref());
            if answer.is_ok() {
                txn.delete_object(&name).await?;
            }
            answers.push(answer);
        }
        Ok(answers)
    }
}

impl Decide for BeginMultipart {
    async fn decide(self, txn: &mut Txn) -> Result<()> {
        if let Some(name) = &self.0.name {
            txn.require_bucket(&name.bucket).await?;
        }
        txn.begin_multipart(&self.0);
        Ok(())
    }
}

impl Decide for AddPart {
    fn facts(&self) -> Vec<Fact> {
        let part = Fact::part(self.multipart, self.part.number);
        vec![Fact::multipart(self.multipart), part, Fact::stripes_of(self.upload.into())]
    }

    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.multipart(self.multipart).await?;
        let stripes = choose_stripes(txn, self.upload, &self.stripes).await?;
        txn.add_part(self.multipart, &Part { stripes, ..self.part }, self.upload.into()).await
    }
}

impl Decide for AbortMultipart {
    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.multipart(self.0).await?;
        txn.end_multipart(self.0).await.map(drop)
    }
}
