//! Batches all of a node's requests to a helper into one RPC, sent in that helper's time slot.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{Call, Many, NodeId};
use tokio::sync::oneshot;
use wire::{Error, Peer};

use crate::helper_schedule::HelperSchedule;

type Answer<C> = Result<(<C as Call>::Reply, Bytes), Error>;
type Bag<C> = Vec<(C, oneshot::Sender<Answer<C>>)>;

/// The calls of one kind that are waiting for their helpers' time slots.
pub struct Batcher<C: Call>(Arc<Mutex<HashMap<NodeId, Bag<C>>>>);

impl<C: Call> Default for Batcher<C> {
    fn default() -> Self {
        Batcher(Arc::default())
    }
}

impl<C: Call> Batcher<C> {
    pub async fn ask(
        &self,
        helper: NodeId,
        peer: &Peer,
        schedule: HelperSchedule,
        call: C,
    ) -> Answer<C> {
        let (answer_to, answer) = oneshot::channel();
        let start_bag = || {
            let (bags, peer) = (self.0.clone(), peer.clone());
            host::spawn(async move {
                schedule.turn_of(helper).await;
                let bag = bags.lock().remove(&helper).unwrap_or_default();
                deliver(&peer, bag).await;
            });
            vec![]
        };
        self.0.lock().entry(helper).or_insert_with(start_bag).push((call, answer_to));
        answer.await.unwrap_or_else(|_| Err(Error::Unreachable("a helper gave no answer".into())))
    }
}

/// The batch fits in one RPC, since a node has only so many batches and bytes in flight. A caller
/// whose sender is dropped here learns that there is no answer.
async fn deliver<C: Call>(peer: &Peer, bag: Bag<C>) {
    let (calls, callers): (Vec<_>, Vec<_>) = bag.into_iter().unzip();
    let Ok((answers, mut body)) = peer.exchange(&Many(calls), vec![]).await else { return };
    for (answer, caller) in answers.into_iter().zip(callers) {
        let mut share = |len: u32| body.split_to(body.len().min(len as usize));
        caller.send(answer.map(|(reply, len)| (reply, share(len))).map_err(Error::Refused)).ok();
    }
}
