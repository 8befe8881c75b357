//! Reading and mending stripes that no ledger knows of, for its recovery.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use protocol::{
    CertifiedStripe, Manifest, NodeId, Shard, Stripe, StripeId, encoding,
    to_coordinator::View,
    to_node::{Mend, Put},
};
use tokio::time::timeout;

use crate::{Client, Error, Result, compute, round::slivers_of};

impl Client {
    /// Goes by this view, for want of a coordinator to give one.
    pub fn assume(&self, view: View) {
        self.adopt(view).ok();
    }

    /// The manifest that a blob's last stripe carries.
    pub async fn manifest(self: &Arc<Self>, last: &CertifiedStripe) -> Result<Manifest> {
        let bytes = last.stripe.data_len as usize..last.stripe.body_len();
        let bytes = self.clone().read(*last, bytes).await?.concat();
        encoding::decode(&bytes).map_err(|error| Error::Invalid(error.to_string()))
    }

    /// Decodes a stripe, and sends every holder its slivers, as those of `id`. Gives how many shards
    /// have stored them.
    pub async fn mend(self: &Arc<Self>, found: &CertifiedStripe, id: StripeId) -> Result<u16> {
        let (stripe, fleet) = (Stripe { id, ..found.stripe }, self.view()?.fleet);
        let sealed = self.clone().read_sealed(*found).await?;
        let (code, mut shards) = (fleet.code, BTreeMap::<NodeId, Vec<Shard>>::new());
        for (shard, assignment) in (0..).map(Shard).zip(fleet.assignments(stripe.id.volume)) {
            shards.entry(assignment.holder).or_default().push(shard);
        }
        let lists = Vec::from_iter(shards.values().map(|it| slivers_of(code, &stripe, it)));
        let encode = move || {
            let mut slivers = sealed.slivers(&stripe, code)?;
            let take = |list: Vec<_>| list.into_iter().map(|it| slivers.take(it).into()).collect();
            Ok(Vec::from_iter(lists.into_iter().map(take)))
        };
        let bodies = compute(encode).await?.map_err(|why| self.memory.note_fault(why))?;
        let send = async |((node, shards), body): ((_, _), Vec<Bytes>)| {
            let peer = self.writing.member(fleet.member(node));
            let call = Mend { stripe, shards, name: fleet.member(node).profile.name.clone() };
            let stored = timeout(Put::WITHIN, peer.exchange(&call, body)).await;
            if matches!(stored, Ok(Ok(_))) { call.shards.len() as u16 } else { 0 }
        };
        let calls = shards.into_iter().zip(bodies).map(send);
        Ok(join_all(calls).await.into_iter().sum())
    }
}
