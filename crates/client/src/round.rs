//! One try at a quorum of acknowledgements for one stripe.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use erasure::SliverIndex;
use futures::future::{OptionFuture, join_all};
use protocol::{
    Ack, Axis, Bottleneck, Cause, Code, NodeId, PutTiming, Sealed, Shard, Stripe, StripeId,
    fleet::Fleet,
    to_node::{Put, PutQuery, Withdraw},
};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Error, Result, SILENT_AFTER, compute,
    deliver::Room,
    failures::NodeFailures,
    grouping::Seat,
    send::{Caller, End, Parcel},
    upload::OVERHEAD,
};

/// It outlives an upload that is abandoned, and keeps the stripe's room until the nodes have either
/// done their part or dropped it.
pub struct Round {
    pub client: Arc<Client>,
    /// Without it, the holders are only asked to acknowledge what they have.
    pub sealed: Option<Arc<Sealed>>,
    pub stored_on: Vec<Option<NodeId>>,
    pub query: Option<PutQuery>,
    pub seat: Option<Seat>,
    pub room: Arc<Room>,
}

impl Round {
    /// Asks every holder to acknowledge, sending only the slivers that it isn't known to have.
    pub async fn run(&mut self, fleet: &Arc<Fleet>, stripe: Stripe) -> Result<Vec<Ack>> {
        let mut puts = BTreeMap::<NodeId, Put>::new();
        let (epoch, code) = (fleet.epoch, fleet.code);
        for (shard, assignment) in (0..).map(Shard).zip(fleet.assignments(stripe.id.volume)) {
            let empty = || Put {
                epoch,
                stripe,
                sent: vec![],
                sent_before: vec![],
                cluster: Some(fleet.cluster),
                query: self.query.clone(),
            };
            let put = puts.entry(assignment.holder).or_insert_with(empty);
            match self.sealed.is_none() || self.stored_on[shard.index()] == Some(assignment.holder)
            {
                true => put.sent_before.push(shard),
                false => put.sent.push(shard),
            }
        }

        let (answer_to, mut answers) = mpsc::unbounded_channel();
        let (again, end) = (Arc::new(Notify::new()), Arc::new(OnceLock::new()));
        let caller = Caller { answer_to, again: again.clone(), end: end.clone() };
        let (client, sealed, holders) = (self.client.clone(), self.sealed.clone(), fleet.clone());
        let room = Arc::downgrade(&self.room);
        let seat = self.seat.take();
        let departure = seat.as_ref().map(Seat::departure);
        let encode = compute(move || {
            if is_abandoned(&room) {
                return Ok(());
            }
            let sealed = sealed.filter(|_| puts.values().any(|put| !put.sent.is_empty()));
            let slivers = sealed.map(|sealed| sealed.slivers(&stripe, code));
            let mut slivers = slivers.transpose().map_err(|why| client.memory.note_fault(why))?;
            let parcels = puts.into_iter().map(|(node, put)| {
                // Each has a buffer of its own, so a slow node holds on to nobody else's.
                let take = |it| slivers.as_mut().expect("one is sent").take(it).into();
                let body = slivers_of(code, &stripe, &put.sent).into_iter().map(take).collect();
                (node, Parcel { put, body, caller: caller.clone() })
            });
            match seat {
                Some(seat) => seat.take(holders, parcels.collect()),
                None => client.send_all(&holders, parcels.map(|(node, it)| (node, vec![it]))),
            }
            Ok::<_, Error>(())
        });
        self.room.slot.time(Bottleneck::GatewayProcessors, encode).await??;
        OptionFuture::from(departure).await;

        let (sent, room) = (Instant::now(), Arc::downgrade(&self.room));
        let (mut acks, mut acknowledged, mut failed) = (vec![], 0, BTreeSet::new());
        let (mut failures, mut middle) = (NodeFailures::default(), None);
        let client = self.client.clone();
        let mut is_left = pin!(client.leaving_of(stripe.id.volume));
        let mut silence = pin!(sleep(SILENT_AFTER));
        while acknowledged < code.quorum().to_write() {
            // To withdraw takes as many calls again, so it is only worth it if they are late.
            if is_abandoned(&room) && sent.elapsed() >= SILENT_AFTER {
                end.get_or_init(|| End::Withdrawn);
                drop(answers);
                self.room.slot.note(Bottleneck::Nodes, sent.elapsed());
                self.withdraw(fleet, stripe.id).await;
                return Err(Error::unavailable(Cause::Other, "the upload was abandoned"));
            }
            // Putting a timer off takes no lock, and setting one takes a lock that every thread shares.
            silence.as_mut().reset(Instant::now() + SILENT_AFTER);
            let answer = match failed.len() <= code.tolerance() {
                true => tokio::select! {
                    biased;
                    answer = answers.recv() => Ok(answer),
                    () = &mut silence => Err(()),
                    () = &mut is_left => return Err(failures.into_error(fleet, "the volume is away")),
                },
                false => Ok(None),
            };
            // The rest may have hung disks, and those that failed may be back, or be replaced.
            let Ok(answer) = answer else {
                if self.client.view()?.fleet.epoch > epoch {
                    return Err(Error::unavailable(Cause::Nodes, "the committee has changed"));
                }
                // Those that have said no could be sent the slivers.
                if self.sealed.is_none() && !failed.is_empty() {
                    return Err(failures.into_error(fleet, "too few holders have the stripe"));
                }
                // A node whose disk hangs still beats. With more missing, no detour would help.
                if acknowledged >= code.quorum().to_read() && fleet.settings.auto_epoch.is_some() {
                    self.client.verdicts.probe_soon(self.awaited(fleet, stripe.id));
                }
                self.make_way(code, stripe, acknowledged);
                again.notify_waiters();
                continue;
            };
            let Some((node, asked, ack)) = answer else {
                let outcome = format!(
                    "{} shards of volume {} can't be written, and at most {} may fail",
                    failed.len(),
                    stripe.id.volume,
                    code.tolerance()
                );
                return Err(failures.into_error(fleet, outcome));
            };
            // The coordinator would discard it, and the rest would be too few.
            let ack = ack.and_then(|ack| {
                let is_genuine =
                    ack.is_genuine(self.client.writing.secrets(), fleet, epoch, &stripe);
                is_genuine.then_some(ack).ok_or_else(|| "its acknowledgement is not its own".into())
            });
            failures.forget(node);
            for shard in asked {
                let stored = ack.as_ref().is_ok_and(|ack| ack.shards.contains(&shard));
                self.stored_on[shard.index()] = stored.then_some(node);
                if stored {
                    acknowledged += 1;
                    failed.remove(&shard);
                } else {
                    failed.insert(shard);
                    failures.note(node, ack.as_ref().err().map_or("it kept too few", |why| why));
                }
            }
            acks.extend(ack);
            if middle.is_none() && 2 * acknowledged >= code.shards() {
                middle = Some(Instant::now());
                self.make_way(code, stripe, acknowledged);
            }
        }
        end.get_or_init(|| End::Quorum);
        self.room.slot.note_slower_nodes(middle.map_or(Duration::ZERO, |at| at.elapsed()));
        let timings = acks.iter_mut().filter_map(|ack| ack.timing.take());
        for (at, delay) in split_delay(sent.elapsed(), timings.collect()) {
            self.room.slot.note(at, delay);
        }
        Ok(acks)
    }

    /// What it still has is the payload, and the slivers that have not been acknowledged.
    fn make_way(&self, code: Code, stripe: Stripe, acknowledged: usize) {
        let sliver = stripe.layout(code).stored_len().div_ceil(code.shards());
        let bytes = stripe.tree_range().end + sliver * (code.shards() - acknowledged) + OVERHEAD;
        self.room.make_way(&self.client.memory, bytes);
    }

    /// The holder of each shard that has yet to acknowledge.
    fn awaited(&self, fleet: &Fleet, stripe: StripeId) -> impl Iterator<Item = NodeId> {
        let holders = fleet.assignments(stripe.volume).iter().map(|it| it.holder);
        holders.zip(&self.stored_on).filter(|&(holder, on)| *on != Some(holder)).map(|it| it.0)
    }

    /// Calls that are still in the gateway have gone with their tasks. This stops the rest.
    async fn withdraw(&self, fleet: &Fleet, stripe: StripeId) {
        let calls = BTreeSet::from_iter(self.awaited(fleet, stripe)).into_iter().map(|node| {
            let peer = self.client.writing.member(fleet.member(node));
            async move { timeout(Put::WITHIN, peer.call(&Withdraw { stripe })).await }
        });
        join_all(calls).await;
    }
}

/// Whether the [`Delivery`](crate::deliver::Delivery) has gone, so that only its round has the room.
fn is_abandoned(room: &Weak<Room>) -> bool {
    room.strong_count() <= 1
}

/// Says where the wait for a quorum went, by what the nodes have timed.
fn split_delay(wait: Duration, timings: Vec<PutTiming>) -> [(Bottleneck, Duration); 3] {
    let mean = |part: fn(&PutTiming) -> u16| {
        let sum = timings.iter().map(|it| u64::from(part(it))).sum();
        Duration::from_millis(sum) / timings.len().max(1) as u32
    };
    let (disk, processor) = (mean(|it| it.disk), mean(|it| it.processor));
    // A node can't time the wait before it reads a call, and the quorum's last are slower than the
    // mean. So unless the nodes were nearly idle, the rest was of the same kinds.
    let in_nodes = if 8 * (disk + processor) > wait { wait } else { disk + processor };
    let on_disks = match disk.is_zero() {
        true => disk,
        false => in_nodes.mul_f64(disk.div_duration_f64(disk + processor)).min(in_nodes),
    };
    [
        (Bottleneck::Disks, on_disks),
        (Bottleneck::NodeProcessors, in_nodes - on_disks),
        (Bottleneck::Network, wait.saturating_sub(in_nodes)),
    ]
}

pub fn slivers_of(code: Code, stripe: &Stripe, sent: &[Shard]) -> Vec<(Axis, SliverIndex)> {
    let of = |&axis: &Axis| sent.iter().map(move |&shard| (axis, stripe.sliver_on(code, shard)));
    code.axes().iter().flat_map(of).collect()
}
