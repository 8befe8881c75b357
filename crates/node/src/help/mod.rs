//! Giving symbols to nodes that rebuild under Red Stuff.
//!
//! A symbol takes a read of the whole sliver that it comes from. So the first rebuilder to ask
//! about a stripe has symbols computed for all the lost shards, and the others, who walk the
//! volume in the same order, find theirs waiting.

mod kept;
mod scan;

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use protocol::{
    Code, Many, RpcError, Scheme, Shard, StripeId, check_stripe_count,
    to_node::{Gave, Symbols},
};

pub use self::kept::Scans;
use self::{
    kept::Locked,
    scan::{Gift, Scan},
};
use crate::{
    Node,
    answer::{Answer, AnswerMany, distinct, each, fits_a_reply},
    helper_schedule::HelperSchedule,
    throttle::LARGEST_BATCH,
};

/// Stripes that one call locks at a time, so that small ones can share a trip to the disk.
const RUN: usize = 32;

impl Node {
    /// For a scale model, whose symbols would all fit in the real cache.
    pub fn scale_symbol_cache(&self, bytes: usize) {
        self.scans.scaled_to.set(bytes).expect("it is scaled once");
    }

    pub(crate) async fn symbols(
        self: Arc<Self>,
        calls: Many<Symbols>,
        _: Bytes,
    ) -> AnswerMany<Symbols> {
        each(calls, |call| self.give_symbols(call)).await
    }

    async fn give_symbols(&self, call: Symbols) -> Answer<Gave> {
        let code = self.joined()?.code;
        if code.scheme() != Scheme::RedStuff {
            return Err(RpcError::invalid("the code has no symbols"));
        }
        let named = call.targets.iter().chain(&call.from).map(|shard| shard.0.into());
        if named.chain(call.lost.iter()).any(|shard| shard as usize >= code.shards()) {
            return Err(RpcError::invalid("there is no such shard"));
        }
        check_stripe_count(call.stripes.len())?;
        distinct(&call.from).and(distinct(&call.targets)).and(distinct(&call.checksums_from))?;
        let _busy = self.scans.begin_call();
        let lost = call.lost.iter().map(|shard| Shard(shard as u16));
        self.scans.note_lost(call.volume, lost.chain(call.targets.iter().copied()));

        let mut gift = Gift::new(&call);
        let id = |number| StripeId { volume: call.volume, number };
        for run in Vec::from_iter(call.stripes.iter().map(id)).chunks(RUN) {
            let mut slots = self.scans.lock(run, call.axis).await;
            self.fill(code, &call, &mut slots).await?;
            for (id, slot) in slots {
                gift.add(id.number, slot.as_ref());
                fits_a_reply(gift.bytes())?;
            }
        }
        Ok((gift.gave, vec![gift.body.into()]))
    }

    /// Reads the stripes whose symbols are not waiting already.
    async fn fill(
        &self,
        code: Code,
        call: &Symbols,
        slots: &mut [(StripeId, Locked)],
    ) -> Result<(), RpcError> {
        let unread =
            slots.iter_mut().filter(|(_, slot)| !slot.as_ref().is_some_and(|s| s.serves(call)));
        let mut unread: VecDeque<_> = unread.collect();
        while !unread.is_empty() {
            let ids: Vec<_> = unread.iter().map(|(id, _)| *id).collect();
            let (store, from, axis) = (self.store.clone(), call.from.clone(), call.axis);
            // At a low rate the main cost of a read is the wakeup, so reads are few and run one at
            // a time.
            let enough = self.reading.step_bytes();
            let _turn =
                if enough < LARGEST_BATCH { Some(self.scans.unpaid.lock().await) } else { None };
            let mut lost = self.scans.lost(call.volume);
            lost.extend(call.targets.iter().copied());
            let read = move || Scan::read(&store, code, &ids, axis, &from, lost, enough);
            let (scans, bytes) = self.read_for_repair(read).await?;
            for ((id, slot), scan) in unread.drain(..scans.len()).zip(scans) {
                self.scans.charge(*id, axis, scan.as_ref().map_or(0, Scan::bytes));
                **slot = scan;
            }
            // Charged to the repair rate afterwards, since only the disk knew the stripes' sizes.
            // RPCs come once in a period, so a period's budget may be saved up, and they needn't
            // wait.
            let schedule =
                HelperSchedule::new(code.shards() / call.from.len().max(1), self.reading.rate());
            self.reading.take_saved(bytes, schedule.period()).await;
        }
        Ok(())
    }
}
