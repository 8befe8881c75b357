//! Giving symbols to nodes that rebuild under Red Stuff.
//!
//! A symbol takes a read of the whole sliver that it comes from. So the first rebuilder to ask
//! about a stripe has symbols computed for all the lost shards, and the others, who walk the
//! volume in the same order, find theirs waiting. The [line](crate::line) keeps them together.
//!
//! A change needs those slivers read back as well, and one read does for both.

mod kept;
mod scan;

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use protocol::{
    Code, Many, RpcError, Scheme, Shard, StripeId, check_stripe_count,
    to_node::{Gave, Symbols},
};
use store::DiskKind;
use tokio::time::Instant;

pub use self::kept::{IDLE_AFTER, Scans};
use self::{
    kept::Slot,
    scan::{Gift, Scan, Slivers},
};
use crate::{
    Node,
    answer::{Answer, AnswerMany, distinct, each, fits_a_reply},
    heal::BYTES_RESERVED,
    helper_schedule::HelperSchedule,
    line::Turn,
    throttle::LARGEST_BATCH,
};

/// Stripes that one call waits for at a time, so that small ones can share a trip to the disk.
const RUN: usize = 32;

/// The same where the rate lets a hard disk read a whole batch of the usual slivers. It fetches an
/// extent whole, and so twice if a run ends within it.
const HARD_DISK_RUN: usize = 128;

/// As many as a rebuilder has batches on the way, so that the one furthest behind can have them all.
const READS_AT_ONCE: usize = BYTES_RESERVED / LARGEST_BATCH;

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
        // The calls are answered in order, and others may read for the later ones meanwhile.
        let first_runs = calls.0.iter().take(RUN).flat_map(|call| {
            let key = |number| (StripeId { volume: call.volume, number }, call.axis);
            call.stripes.iter().take(RUN).map(key)
        });
        let _awaited = self.scans.keep(first_runs.collect());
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
        gift.gave.lacks_lost = self.scans.lacks_lost(&call);
        let id = |number| StripeId { volume: call.volume, number };
        let reads_long =
            self.store.kind() == DiskKind::Hdd && self.reading.step_bytes() == LARGEST_BATCH;
        let run_len = if reads_long { HARD_DISK_RUN } else { RUN };
        for run in Vec::from_iter(call.stripes.iter().map(id)).chunks(run_len) {
            let mut slots = self.scans.slots(run, call.axis);
            while let Some((id, slot)) = slots.front() {
                // No slot is locked while its caller is in line, since it would hold up callers
                // that go before it.
                let turn = tokio::select! {
                    biased;
                    scan = self.scans.once_it_serves(slot, &call) => {
                        gift.add(id.number, scan.as_ref());
                        None
                    }
                    turn = self.turn_to_read(&call) => Some(turn),
                };
                let done = match turn {
                    Some(_turn) => self.read_step(code, &call, &slots, &mut gift).await?,
                    None => 1,
                };
                slots.drain(..done);
                fits_a_reply(gift.bytes())?;
            }
        }
        Ok((gift.gave, vec![gift.body.into()]))
    }

    async fn turn_to_read(&self, call: &Symbols) -> Turn<'_> {
        // At a low rate the main cost of a read is the wakeup, so reads are few and run one at a
        // time.
        let at_once = if self.reading.step_bytes() < LARGEST_BATCH { 1 } else { READS_AT_ONCE };
        let (line, lane) = (&self.scans.line, (call.volume, call.axis));
        match call.point {
            Some(point) if call.is_troubled => line.troubled_turn(lane, point, at_once).await,
            point => line.turn(lane, point, at_once).await,
        }
    }

    /// Reads the first of these stripes, and adds them to the gift. Says how many. If another
    /// caller has read the first meanwhile, it adds only that.
    async fn read_step(
        &self,
        code: Code,
        call: &Symbols,
        slots: &VecDeque<(StripeId, Slot)>,
        gift: &mut Gift<'_>,
    ) -> Result<usize, RpcError> {
        let mut lost = self.scans.lost(call.volume);
        lost.extend(call.targets.iter().copied());
        let (mut ids, mut locked, mut from) = (vec![], vec![], vec![]);
        for (id, slot) in slots {
            let scan = if ids.is_empty() { Some(slot.lock().await) } else { slot.try_lock().ok() };
            // Two callers that both came back for it would hand its lock to and fro for ever.
            if let Some(scan) = scan.as_ref().filter(|it| Scan::serves(it.as_ref(), call))
                && ids.is_empty()
            {
                gift.add(id.number, scan.as_ref());
                return Ok(1);
            }
            let Some(scan) = scan.filter(|it| !Scan::serves(it.as_ref(), call)) else { break };
            let unread = Scan::unread(scan.as_ref(), &call.from, &lost);
            if !ids.is_empty() && unread != from {
                break;
            }
            from = unread;
            ids.push(*id);
            locked.push((*id, scan));
        }

        let (axis, enough) = (call.axis, self.reading.step_bytes());
        let (switches, from_disk) = {
            let unread = &self.state.lock().unread;
            let mut slivers = ids.iter().flat_map(|&id| from.iter().map(move |&it| (id, it)));
            (unread.switches, slivers.any(|sliver| unread.has(axis.other(), sliver)))
        };
        let slivers = Slivers { store: self.store.clone(), code, from_disk };
        let read = move || Scan::read(&slivers, &ids, axis, &from, lost, enough);
        let (scans, bytes) = self.read_for_repair(read).await?;
        if from_disk {
            let sound = Vec::from_iter(scans.iter().flatten().flat_map(Scan::slivers));
            self.note_read_back(switches, axis.other(), &sound);
            if let Some(&(last, _)) = sound.last().filter(|_| call.point.is_some()) {
                self.state.lock().unread.note_scan(axis.other(), last, Instant::now());
            }
        }
        let count = scans.len();
        for ((id, mut slot), scan) in locked.into_iter().zip(scans) {
            if let Some(scan) = scan {
                *slot = Some(scan.joined_to(slot.take()));
            }
            self.scans.charge(id, axis, slot.as_ref().map_or(0, Scan::bytes));
            gift.add(id.number, slot.as_ref().filter(|it| it.is_for(&call.targets)));
        }
        self.scans.tell_of_read();
        // Charged to the repair rate afterwards, since only the disk knew the stripes' sizes. RPCs
        // come once in a period, so a period's budget may be saved up, and they needn't wait.
        let schedule =
            HelperSchedule::new(code.shards() / call.from.len().max(1), self.reading.rate());
        self.reading.take_saved(bytes, schedule.period()).await;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join;
    use protocol::{Axis, Extent, Runs, Volume};
    use tokio::time::timeout;

    use super::*;
    use crate::scrub::on_a_hard_disk;

    #[tokio::test]
    async fn two_callers_that_wait_for_a_third_ones_read_are_both_served() {
        let (node, _) = on_a_hard_disk(1).await;
        let id = StripeId { volume: Volume(0), number: Extent(0).stripe(0) };
        let call = Symbols {
            volume: id.volume,
            axis: Axis::Primary,
            stripes: [id.number].into(),
            from: vec![Shard(0)],
            targets: vec![Shard(1)],
            checksums_from: vec![],
            lost: Runs::default(),
            point: None,
            is_troubled: false,
        };
        let ask = async || node.give_symbols(call.clone()).await.unwrap().1;
        let symbols = ask().await;
        assert!(!symbols[0].is_empty());

        // The third has yet to let go of what it has read, so both take a turn and queue for it.
        let (_, slot) = node.scans.slots(&[id], call.axis).remove(0).unwrap();
        let reading = slot.lock().await;
        let mut both = std::pin::pin!(join(ask(), ask()));
        assert!(futures::poll!(&mut both).is_pending());
        drop(reading);
        let both = timeout(Duration::from_secs(20), both).await;
        assert_eq!(both.expect("they hand the lock to and fro"), (symbols.clone(), symbols));
    }
}
