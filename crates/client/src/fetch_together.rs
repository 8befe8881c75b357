//! Fetching the rows of several stripes, with one call to each node.
//!
//! In a large fleet a node has a few dozen kilobytes of a stripe, and its call costs more than its
//! bytes (`journal/long-reads.md`). This only saves calls: whatever it lacks, a read asks for as usual.

use std::{collections::BTreeMap, ops::Range, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use erasure::SliverIndex;
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    CertifiedStripe, Code, NodeId, Stripe,
    fleet::Fleet,
    to_node::{Fetch, Portion},
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use crate::{
    Client, SILENT_AFTER,
    fetch::rows_for,
    gather::{Gather, call_fetch},
    read_plan::{Load, ReadPlan},
};

/// With more, a call's own cost is lost among its bytes', and a node reads them on another thread.
const CALL_BYTES: usize = 256 << 10;

/// They take about 200 MB of the gateway's memory.
const MOST_STRIPES: usize = 4;

/// What has come of one stripe.
#[derive(Default)]
pub struct Prefetched {
    pub rows: Vec<(SliverIndex, NodeId, Bytes)>,
    /// Until the middle one of the answers.
    pub delay: Duration,
}

/// How many stripes like this one are worth fetching together.
pub fn stripes_per_call(fleet: &Fleet, stripe: &Stripe) -> usize {
    let nodes = fleet.members.len().clamp(1, fleet.code.shards());
    (CALL_BYTES * nodes / stripe.body_len().max(1)).clamp(1, MOST_STRIPES)
}

impl Client {
    /// Asks for the rows of these pieces from the nodes that each read would ask first.
    pub(crate) fn fetch_together(
        self: &Arc<Self>,
        fleet: Arc<Fleet>,
        pieces: Vec<(CertifiedStripe, Range<usize>)>,
        read_ahead: bool,
    ) -> Vec<oneshot::Receiver<Prefetched>> {
        let (senders, receivers): (Vec<_>, _) = pieces.iter().map(|_| oneshot::channel()).unzip();
        let client = self.clone();
        host::spawn(async move {
            let calls = client.plan_calls(&fleet, &pieces).into_iter().map(|(node, call)| {
                let (client, code) = (&client, fleet.code);
                let peer = client.reading.member(fleet.member(node));
                async move { (node, call_fetch(client, code, &peer, call, read_ahead).await) }
            });
            let mut calls = FuturesUnordered::from_iter(calls);
            let all = collect(&mut calls, client.hedging.after()).await;
            let stripes = Vec::from_iter(pieces.iter().map(|(it, _)| it.stripe));
            let fetched = sort_by_stripe(fleet.code, &stripes, all);
            senders.into_iter().zip(fetched).for_each(|(to, fetched)| _ = to.send(fetched));
            // So that a silent node is seen to stay silent.
            calls.count().await;
        });
        receivers
    }

    fn plan_calls(
        self: &Arc<Self>,
        fleet: &Fleet,
        pieces: &[(CertifiedStripe, Range<usize>)],
    ) -> BTreeMap<NodeId, Fetch> {
        let (code, now, mut calls) = (fleet.code, Instant::now(), BTreeMap::new());
        for (certified, bytes) in pieces {
            let (stripe, layout) = (certified.stripe, certified.stripe.layout(code));
            let wanted = rows_for(layout, &stripe, bytes.clone());
            let mut plan = ReadPlan::new(layout, wanted, self.hedging.after(), now);
            let load = Load { is_busy: true, hedge_credit: 0, has_room_to_decode: false };
            let nodes = Gather::new(self, fleet, certified, false);
            for (node, rows) in plan.next(&nodes, load, now).fetch {
                let empty = || Fetch { portion: Portion::Primary, wanted: vec![] };
                let shards = rows.into_iter().map(|row| stripe.shard_of(code, row)).collect();
                calls.entry(node).or_insert_with(empty).wanted.push((stripe, shards));
            }
        }
        calls
    }
}

/// Gives the answers, each with its delay. It waits `hedge_after` for the last tenth of them, since
/// they may never come. While more are missing, they are presumably waiting their turn.
async fn collect<A>(
    calls: &mut FuturesUnordered<impl Future<Output = A>>,
    hedge_after: Duration,
) -> Vec<(A, Duration)> {
    let (began, count, mut answers) = (Instant::now(), calls.len(), vec![]);
    let (mut timer, mut heard) = (pin!(sleep_until(began + SILENT_AFTER)), began);
    loop {
        tokio::select! {
            biased;
            answer = calls.next() => {
                let Some(answer) = answer else { return answers };
                heard = Instant::now();
                answers.push((answer, heard - began));
                if calls.len() == count.div_ceil(10) {
                    timer.as_mut().reset(heard + hedge_after.min(SILENT_AFTER));
                }
            }
            () = &mut timer => {
                if calls.len() <= count.div_ceil(10) || heard.elapsed() >= SILENT_AFTER {
                    return answers;
                }
                timer.as_mut().reset(heard + SILENT_AFTER);
            }
        }
    }
}

type Slivers = Result<Vec<(Stripe, protocol::Shard, Bytes)>, String>;

fn sort_by_stripe(
    code: Code,
    stripes: &[Stripe],
    answers: Vec<((NodeId, Slivers), Duration)>,
) -> Vec<Prefetched> {
    let delay = answers.get(answers.len() / 2).map_or(Duration::ZERO, |&(_, delay)| delay);
    let mut fetched = Vec::from_iter(stripes.iter().map(|_| Prefetched { rows: vec![], delay }));
    for ((node, slivers), _) in answers {
        for (stripe, shard, bytes) in slivers.into_iter().flatten() {
            let at = stripes.iter().position(|it| it.id == stripe.id).expect("it was asked for");
            fetched[at].rows.push((stripe.sliver_on(code, shard), node, bytes));
        }
    }
    fetched
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_waits_for_nodes_that_take_turns_and_not_for_silent_ones() {
        let late_after = |answering: u64, each: u64| {
            move |nth: u64| if nth < answering { each * (nth + 1) } else { 60_000 }
        };
        for (why, delay, answered, took) in [
            ("all answer", late_after(20, 1), 20, 20),
            ("a few are silent", late_after(18, 1), 18, 68),
            ("many are", late_after(10, 1), 10, 1010),
            ("all are", late_after(0, 1), 0, 1000),
            ("they share a slow link", late_after(20, 200), 18, 3650),
        ] {
            let (began, call) = (Instant::now(), |nth| sleep(Duration::from_millis(delay(nth))));
            let mut calls = FuturesUnordered::from_iter((0..20).map(call));
            let answers = collect(&mut calls, Duration::from_millis(50)).await;
            assert_eq!((answers.len(), began.elapsed().as_millis()), (answered, took), "{why}");
        }
    }
}
