//! The calls that take slivers to their holders, for one stripe or for several at once.

use std::{
    pin::pin,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{Ack, Many, NodeId, Shard, fleet::Fleet, to_node::Put};
use tokio::{
    sync::{Notify, mpsc},
    time::timeout,
};
use wire::Peer;

use crate::{Client, SILENT_AFTER, failures::flatten};

/// A holder, what it was asked about, and its acknowledgement or why it gave none.
pub type Answer = (NodeId, Vec<Shard>, Result<Ack, String>);

/// What a [round](crate::round) shares with the tasks that call its holders.
#[derive(Clone)]
pub struct Caller {
    pub answer_to: mpsc::UnboundedSender<Answer>,
    /// Has the calls that failed made again.
    pub again: Arc<Notify>,
    /// A round that fails sets none.
    pub end: Arc<OnceLock<End>>,
}

#[derive(PartialEq)]
pub enum End {
    /// Those who have yet to acknowledge are owed their slivers.
    Quorum,
    /// The calls are not to go on.
    Withdrawn,
}

/// What one round has for one holder.
pub struct Parcel {
    pub put: Put,
    pub body: Vec<Bytes>,
    pub caller: Caller,
}

impl Client {
    /// Makes one call to each of these nodes.
    pub(crate) fn send_all(
        self: &Arc<Self>,
        fleet: &Fleet,
        calls: impl Iterator<Item = (NodeId, Vec<Parcel>)>,
    ) {
        // A task that is spawned from outside the runtime wakes a worker, which costs more than its call.
        const CALLS_PER_TASK: usize = 64;
        let send = |(node, parcels)| {
            self.clone().send(node, self.writing.member(fleet.member(node)), parcels)
        };
        let mut calls = calls.map(send).peekable();
        while calls.peek().is_some() {
            host::spawn(FuturesUnordered::from_iter(calls.by_ref().take(CALLS_PER_TASK)).count());
        }
    }

    async fn send(self: Arc<Self>, node: NodeId, peer: Peer, mut parcels: Vec<Parcel>) {
        while let Some(acks) = self.call_while_wanted(&peer, &parcels).await {
            let mut acks = acks.into_iter();
            parcels.retain(|Parcel { put, caller, .. }| {
                let ack = acks.next().unwrap_or_else(|| Err("it left a stripe out".into()));
                let ack = ack.and_then(|ack| match ack.node == node {
                    true => Ok(ack),
                    false => Err("another node has its address".into()),
                });
                let has_failed = ack.is_err();
                caller.answer_to.send((node, [&put.sent[..], &put.sent_before].concat(), ack)).ok();
                has_failed
            });
            loop {
                let Some(Parcel { caller, .. }) = parcels.first() else { return };
                tokio::select! {
                    biased;
                    () = caller.answer_to.closed() => {}
                    () = caller.again.notified() => break,
                }
                self.owe(node, parcels.extract_if(.., |it| it.caller.answer_to.is_closed()));
            }
        }
        self.owe(node, parcels.into_iter());
    }

    fn owe(self: &Arc<Self>, node: NodeId, missed: impl Iterator<Item = Parcel>) {
        for it in missed.filter(|it| it.caller.end.get() == Some(&End::Quorum)) {
            self.redeliver(node, it.put, it.body);
        }
    }

    /// Once every round has ended, the call goes on if memory allows, since a sliver delivered now is
    /// far cheaper than one rebuilt later. Otherwise this gives nothing.
    async fn call_while_wanted(
        &self,
        peer: &Peer,
        parcels: &[Parcel],
    ) -> Option<Vec<Result<Ack, String>>> {
        let ends = async {
            for parcel in parcels {
                parcel.caller.answer_to.closed().await;
            }
        };
        let mut call = pin!(put(peer, parcels));
        tokio::select! {
            biased;
            acks = &mut call => return Some(acks),
            () = ends => {}
        }
        let len = parcels.iter().flat_map(|it| &it.body).map(Bytes::len).sum();
        if !parcels.iter().any(|it| it.caller.end.get() == Some(&End::Withdrawn))
            && peer.quiet_for() < SILENT_AFTER
            && let Some(_permit) = self.memory.straggling.try_take(len)
        {
            return timeout(Put::WITHIN, call).await.ok();
        }
        None
    }
}

/// Gives an answer for each parcel.
async fn put(peer: &Peer, parcels: &[Parcel]) -> Vec<Result<Ack, String>> {
    let body = parcels.iter().flat_map(|it| it.body.iter().cloned()).collect();
    if let [only] = parcels {
        let reply = peer.within(Put::WITHIN, peer.exchange(&only.put, body)).await;
        return vec![flatten(reply).map(|(ack, _)| ack)];
    }
    let call = Many(parcels.iter().map(|it| it.put.clone()).collect());
    // Boxed, so that a lone stripe's thousand calls stay small.
    match flatten(Box::pin(peer.within(Put::WITHIN, peer.exchange(&call, body))).await) {
        Ok((acks, _)) => {
            acks.into_iter().map(|it| it.map(|(ack, _)| ack).map_err(|it| it.to_string())).collect()
        }
        Err(why) => vec![Err(why); parcels.len()],
    }
}
