//! A survivor's side of a decode: it decodes a stripe once, for all the holders that lack it.
//!
//! It keeps nothing afterwards. Holders drift hours apart, so no cache would be large enough.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use erasure::Plan;
use futures::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, NodeId, Party, RpcError, Stripe, StripeId, StripeSet, Volume,
    to_coordinator::{GetRoster, Roster},
    to_survivor::{Decode, Decoded, Deliver},
};
use store::Sliver;
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot, watch},
    time::{Instant, sleep, timeout},
};
use wire::{Error, Peer};

use super::{inbox::too_early, plan::state_of};
use crate::{Node, answer::check_shards, background, heal::availability::AvailabilityMap};

/// What a survivor may have fetched for others. In a storm that is about three stripes, at times
/// eight. The largest sum is a row of 50 slivers, or a few rows.
const MEMORY: usize = 256 << 20;

/// What it may keep besides, for holders that have yet to begin healing. Any more is dropped, and
/// those holders ask for it again.
const KEPT_FOR_LATER: usize = 64 << 20;

/// A holder that takes longer to store its slivers may have a disk that hangs.
const DELIVER_WITHIN: Duration = Duration::from_secs(10);

/// Within an epoch a roster changes little, and callers say which of its nodes have gone silent.
const ROSTER_FOR: Duration = Duration::from_secs(60);

/// A caller may have heard of a switch before this node's coordinator has. That one is asked this
/// often, and for this long, before the caller is left to try the next decoder.
const CATCH_UP: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));

/// What a node has in hand for others.
pub struct Survivor {
    memory: Semaphore,
    kept_for_later: Semaphore,
    decoding: Mutex<BTreeMap<StripeId, watch::Receiver<Option<Outcome>>>>,
    rosters: tokio::sync::Mutex<BTreeMap<Volume, (Instant, Roster)>>,
}

type Outcome = Result<Served, RpcError>;

#[derive(Clone)]
struct Served {
    /// The nodes that said what they lack.
    answered: BTreeSet<NodeId>,
    /// Those of them that are sent slivers.
    sent_to: BTreeSet<NodeId>,
    /// Those of them that have not taken theirs, and won't be sent them again.
    missed: Arc<Mutex<BTreeSet<NodeId>>>,
}

impl Served {
    fn stands_for(&self, holder: NodeId) -> bool {
        self.sent_to.contains(&holder) && !self.missed.lock().contains(&holder)
    }
}

impl Default for Survivor {
    fn default() -> Survivor {
        let (decoding, rosters) = Default::default();
        let [memory, kept_for_later] = [MEMORY, KEPT_FOR_LATER].map(Semaphore::new);
        Survivor { memory, kept_for_later, decoding, rosters }
    }
}

impl Survivor {
    pub async fn memory(&self, bytes: usize) -> Result<SemaphorePermit<'_>, RpcError> {
        if bytes > MEMORY {
            return Err(RpcError::invalid("that is too much to ask for in one call"));
        }
        Ok(self.memory.acquire_many(bytes as u32).await.expect("it is never closed"))
    }

    /// After a failure, since nodes may have moved or come back.
    pub async fn forget_roster(&self, volume: Volume) {
        self.rosters.lock().await.remove(&volume);
    }
}

impl Node {
    /// Callers who ask for a stripe that is in hand wait for that decode. Its last deliveries can go on
    /// for seconds after its answer, which then stands only for the holders that it has sent slivers.
    pub(crate) async fn decode(
        self: Arc<Self>,
        call: Decode,
        from: Party,
    ) -> Result<Decoded, RpcError> {
        if !from.may_act_as(self.known.serial_of(call.caller)) {
            return Err(RpcError::invalid("the call is in another node's name"));
        }
        let code = self.grid()?;
        check_shards(code, &call.wanted)?;
        let (id, caller, address) = (call.stripe.id, call.caller, call.address.clone());
        let start = || {
            let (tell, outcome) = watch::channel(None);
            let (node, own) = (self.clone(), outcome.clone());
            host::spawn_on(background::runtime, async move {
                let _in_hand = scopeguard::guard((), |()| {
                    let mut decoding = node.healing.survivor.decoding.lock();
                    if decoding.get(&id).is_some_and(|it| it.same_channel(&own)) {
                        decoding.remove(&id);
                    }
                });
                let tell = |outcome| _ = tell.send_replace(Some(outcome));
                if let Err(why) = node.decode_for_all(code, &call, |it| tell(Ok(it))).await {
                    node.healing.survivor.forget_roster(id.volume).await;
                    tell(Err(why));
                }
            });
            outcome
        };
        let may_serve = |it: &watch::Receiver<Option<Outcome>>| match &*it.borrow() {
            Some(outcome) => outcome.as_ref().is_ok_and(|it| it.stands_for(caller)),
            None => true,
        };
        let mut outcome = {
            let mut decoding = self.healing.survivor.decoding.lock();
            if !decoding.get(&id).is_some_and(may_serve) {
                decoding.insert(id, start());
            }
            decoding[&id].clone()
        };
        let answer = {
            let outcome = outcome.wait_for(Option::is_some).await.map_err(RpcError::unavailable)?;
            let served =
                outcome.as_ref().expect("it waited for one").as_ref().map_err(Clone::clone)?;
            let sent_to_caller = served.sent_to.contains(&caller);
            served.answered.contains(&caller).then_some(Decoded { sent_to_caller })
        };
        if answer.is_none() {
            // Only if it has moved. One that can't be called asks hundreds of decoders a second.
            let mut rosters = self.healing.survivor.rosters.lock().await;
            let known = rosters.get(&id.volume).and_then(|(_, it)| it.addresses.get(caller));
            if known != Some(&address) {
                rosters.remove(&id.volume);
            }
        }
        answer.ok_or_else(|| RpcError::unavailable("the decoder could not call back"))
    }

    /// Calls `answer` once nine tenths of the holders have stored their slivers. That keeps the
    /// callers to the pace of the rest, and yet one slow disk holds up nobody. It falls behind
    /// alone, and a lone loss costs only a sum.
    async fn decode_for_all(
        &self,
        code: Code,
        call: &Decode,
        answer: impl FnOnce(Served),
    ) -> Result<(), RpcError> {
        let Decode { stripe, lost, silent, .. } = call;
        let memory = self.healing.survivor.memory(stripe.tree_range().end).await?;
        let stripes = StripeSet::from_iter([stripe.id.number]);
        let roster = self.roster_for(stripe.id.volume, call.epoch, call.caller).await?;
        let mut availability = AvailabilityMap::new(stripe.id.volume, stripes, roster);
        let is_small = self.is_small_decode(code, *stripe, &availability);
        let in_step = || OptionFuture::from(is_small.then(|| self.healing.in_step.tick()));
        let query = async {
            in_step().await;
            availability.query_unsettled(self, lost, silent).await
        };
        // It may have been deleted, and then its caller tries the other decoders too.
        tokio::try_join!(self.check_root_to_decode(*stripe), query.map(Ok))?;

        let mut state = state_of(&availability, stripe.id.number);
        state.wanted.extend(
            call.wanted.iter().copied().filter(|&it| availability.awaits(it, stripe.id.number)),
        );
        let slivers = match state.plan(code, *stripe) {
            Plan::Decode => {
                let wanted = state.wanted.iter().collect();
                let slivers =
                    self.decode_whole(&availability, *stripe, Axis::Primary, wanted).await?;
                self.counts.decoded_for_holders();
                slivers
            }
            Plan::Sums(_) | Plan::Symbols(_) => vec![],
            Plan::TooFew => return Err(RpcError::unavailable("too few nodes have the stripe")),
        };

        in_step().await;
        let mut by_holder = BTreeMap::<NodeId, Vec<Sliver>>::new();
        for sliver in slivers {
            by_holder.entry(availability.holder(sliver.shard)).or_default().push(sliver);
        }
        let missed = &Arc::<Mutex<BTreeSet<_>>>::default();
        let served = Served {
            missed: missed.clone(),
            answered: availability.answered().clone(),
            sent_to: by_holder.keys().copied().collect(),
        };
        let bytes = by_holder.values().map(|all| all.iter().map(|it| it.bytes.len()).sum());
        let at_rate = self.receiving.time_for(bytes.max().unwrap_or(0));
        let (awaited, mut tries) = (&watch::Sender::new(by_holder.len()), vec![]);
        let deliveries =
            FuturesUnordered::from_iter(by_holder.into_iter().map(|(holder, slivers)| {
                let peer = self.peer(holder, availability.address(holder));
                let (trying, tried) = oneshot::channel::<()>();
                tries.push((holder, tried));
                let tried = move || {
                    drop(trying);
                    awaited.send_modify(|it| *it -= 1);
                };
                self.send(peer, *stripe, slivers, tried)
                    .map(move |is_taken| missed.lock().extend((!is_taken).then_some(holder)))
            }));
        // Of fewer than ten it waits for all. So callers that fall behind must be able to leave one out.
        let note_late = self.healing.speeds.gather(tries, at_rate, |_, _| false);
        tokio::join!(deliveries.count(), async {
            let mut awaited = awaited.subscribe();
            tokio::select! {
                biased;
                _ = awaited.wait_for(|&it| it <= served.sent_to.len() / 10) => {}
                _ = note_late => {}
            }
            drop(memory);
            answer(served);
        });
        Ok(())
    }

    /// A holder that doesn't get its slivers goes on lacking them, and asks again. One that has yet
    /// to begin healing is sent them once more if it soon does, but nobody waits for that. Says whether
    /// they were taken.
    async fn send(
        &self,
        peer: Peer,
        stripe: Stripe,
        slivers: Vec<Sliver>,
        tried: impl FnOnce(),
    ) -> bool {
        let (shards, body): (_, Vec<_>) =
            slivers.into_iter().map(|it| (it.shard, it.bytes)).unzip();
        let call = Deliver { stripe, shards };
        let deliver = |body| {
            timeout(DELIVER_WITHIN + self.network.timeout_allowance(), peer.exchange(&call, body))
        };
        let mut answer = deliver(body.clone()).await;
        tried();
        let bytes = body.iter().map(|it| it.len() as u32).sum();
        if matches!(&answer, Ok(Err(Error::Refused(why))) if *why == too_early())
            && let Ok(_kept) = self.healing.survivor.kept_for_later.try_acquire_many(bytes)
            && matches!(deliver(vec![]).await, Ok(Ok(_)))
        {
            answer = deliver(body).await;
        }
        matches!(answer, Ok(Ok(_)))
    }

    /// An earlier epoch's roster doesn't name the new holders. The caller would go on to the next
    /// decoder, and later callers would have the stripe decoded here as well.
    pub(in crate::heal) async fn roster_for(
        &self,
        volume: Volume,
        epoch: Epoch,
        caller: NodeId,
    ) -> Result<Roster, RpcError> {
        let until = Instant::now() + CATCH_UP.1;
        let mut rosters = self.healing.survivor.rosters.lock().await;
        rosters.retain(|_, (fetched, _)| fetched.elapsed() < ROSTER_FOR);
        let serves = |roster: &Roster| roster.epoch >= epoch && roster.addresses.contains(caller);
        if !rosters.get(&volume).is_some_and(|(_, roster)| serves(roster)) {
            let mut roster = self.coordinators.call(&GetRoster(volume)).await?;
            while roster.epoch < epoch && Instant::now() < until {
                tracing::debug!(volume = volume.0, "a decode waits for its epoch's roster");
                sleep(CATCH_UP.0).await;
                roster = self.coordinators.call(&GetRoster(volume)).await?;
            }
            rosters.insert(volume, (Instant::now(), roster));
        }
        Ok(rosters[&volume].1.clone())
    }
}

#[cfg(test)]
mod tests;
