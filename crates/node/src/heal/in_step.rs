//! A survivor's small jobs go in step, so that they share their calls.
//!
//! A sum or a decode calls many nodes, and for a small stripe those calls cost far more than its bytes.
//! So each step of such a job waits for the node's next tick. The fetches for one helper then become one,
//! and the other calls share their packets.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{
    Code, NodeId, Scheme, Shard, Stripe,
    to_node::{Fetch, Portion},
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use wire::Peer;

use super::availability::AvailabilityMap;
use crate::Node;

/// Between ticks. A holder has 256 decodes under way in a volume, so at three ticks each the shortest gives
/// twice the speed that the bound needs. It grows while calls queue, since more then share each.
const TICKS: (Duration, Duration) = (Duration::from_millis(125), Duration::from_secs(1));

/// A job is small if each helper reads its part within this, at the repair rate.
const READ_WITHIN: Duration = Duration::from_millis(1);

/// And if it fetches no more than this in all, so that a survivor has the memory for many.
const LARGEST: usize = 256 << 10;

const JOBS_A_FETCH: usize = 64;

type Given = Vec<(Stripe, Shard, Bytes)>;
type Wish = (Vec<(Stripe, Vec<Shard>)>, oneshot::Sender<Given>);

pub struct InStep {
    began: Instant,
    /// How long calls have lately taken.
    lag: Mutex<Duration>,
    /// What each helper is to be asked for at the next tick: whole slivers, or only primaries.
    wishes: Mutex<BTreeMap<(NodeId, bool), Vec<Wish>>>,
}

impl Default for InStep {
    fn default() -> InStep {
        InStep { began: Instant::now(), lag: Mutex::default(), wishes: Mutex::default() }
    }
}

impl InStep {
    /// Each length is twice the last, so a longer tick falls on a shorter one.
    pub async fn tick(&self) {
        let (lag, mut tick) = (*self.lag.lock(), TICKS.0);
        while tick < lag.min(TICKS.1) {
            tick *= 2;
        }
        let past = self.began.elapsed().as_nanos() % tick.as_nanos();
        sleep(tick - Duration::from_nanos(past as u64)).await;
    }

    /// Gives nothing if the call that it shares fails.
    async fn fetch<F: Future<Output = Given>>(
        &self,
        helper: NodeId,
        fetch: Fetch,
        call: impl Fn(Fetch) -> F,
    ) -> Given {
        let key = (helper, matches!(fetch.portion, Portion::Primary));
        let (tell, given) = oneshot::channel();
        let is_first = {
            let mut all = self.wishes.lock();
            let wishes = all.entry(key).or_default();
            wishes.push((fetch.wanted.clone(), tell));
            wishes.len() == 1
        };
        if is_first {
            let take = || self.wishes.lock().remove(&key).unwrap_or_default();
            let unsent = scopeguard::guard((), |()| drop(take()));
            self.tick().await;
            scopeguard::ScopeGuard::into_inner(unsent);
            let mut wishes = take();
            // The rest ask by themselves.
            wishes.truncate(JOBS_A_FETCH);
            self.fetch_for_all(fetch.portion, wishes, &call).await;
        }
        match given.await {
            Ok(given) => given,
            // Also if the job that was to make the call has ended.
            Err(_) => call(fetch).await,
        }
    }

    async fn fetch_for_all<F: Future<Output = Given>>(
        &self,
        portion: Portion,
        wishes: Vec<Wish>,
        call: impl Fn(Fetch) -> F,
    ) {
        // By the whole of each stripe, so that one caller's wrong root spoils nobody else's.
        let key = |it: &Stripe| (it.id, it.root.0, it.data_len, it.manifest_len);
        let mut wanted = BTreeMap::new();
        for (stripe, shards) in wishes.iter().flat_map(|it| &it.0) {
            let (_, all): &mut (_, Vec<_>) = wanted.entry(key(stripe)).or_insert((*stripe, vec![]));
            all.extend(shards);
            all.sort_unstable();
            all.dedup();
        }
        let began = Instant::now();
        let given = call(Fetch { portion, wanted: wanted.into_values().collect() }).await;
        {
            let lag = &mut *self.lag.lock();
            *lag = (*lag * 7 + began.elapsed().min(TICKS.1 * 2)) / 8;
        }
        let given = BTreeMap::from_iter(given.into_iter().map(|it| ((key(&it.0), it.1), it)));
        for (wanted, caller) in wishes {
            let named = wanted.iter().flat_map(|(it, shards)| shards.iter().map(|&s| (key(it), s)));
            _ = caller.send(named.filter_map(|it| given.get(&it).cloned()).collect());
        }
    }
}

impl Node {
    /// For a job that fetches so many bytes in all, and at most so many from one helper.
    pub(super) fn is_small(&self, bytes: usize, from_one: usize) -> bool {
        bytes <= LARGEST && self.reading.time_for(from_one) < READ_WITHIN
    }

    pub(super) fn is_small_decode(&self, code: Code, stripe: Stripe, of: &AvailabilityMap) -> bool {
        let bytes = stripe.tree_range().end;
        code.scheme() != Scheme::RedStuff && self.is_small(bytes, bytes / of.holders())
    }

    /// Gives nothing if the helper fails.
    pub(super) async fn fetch_for_job(
        &self,
        helper: NodeId,
        peer: &Peer,
        fetch: Fetch,
        is_small: bool,
    ) -> Given {
        let call = async |it| self.fetch_to_rebuild(helper, peer, it).await.unwrap_or_default();
        match is_small {
            true => self.healing.in_step.fetch(helper, fetch, call).await,
            false => call(fetch).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use protocol::{Extent, Root, StripeId, Volume};

    use super::*;

    fn wish(extent: u64, shard: u16) -> Fetch {
        let id = StripeId { volume: Volume(0), number: Extent(extent).stripe(0) };
        let stripe = Stripe { id, root: Root([0; 32]), data_len: 1, manifest_len: 0 };
        Fetch { portion: Portion::Primary, wanted: vec![(stripe, vec![Shard(0), Shard(shard)])] }
    }

    async fn give(fetch: Fetch) -> Given {
        let each = |(stripe, shards): (_, Vec<_>)| {
            shards.into_iter().map(move |shard| (stripe, shard, Bytes::new()))
        };
        fetch.wanted.into_iter().flat_map(each).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_fetches_of_one_tick_share_a_call_for_each_helper_and_each_gets_its_own() {
        let (in_step, calls) = (&InStep::default(), &Mutex::new(vec![]));
        let ask = async |(helper, ms, shard)| {
            sleep(Duration::from_millis(ms)).await;
            let call = async |fetch: Fetch| {
                calls.lock().push((helper, fetch.wanted.len()));
                give(fetch).await
            };
            let given = in_step.fetch(NodeId(helper), wish(ms, shard), call).await;
            assert_eq!(given, give(wish(ms, shard)).await);
        };
        let others = [(2, 5, 1), (2, 5, 2), (2, 6, 1), (2, 130, 1)];
        join_all((0..65).map(|ms| (1, ms, 1)).chain(others).map(ask)).await;
        calls.lock().sort_unstable();
        assert_eq!(*calls.lock(), [(1, 1), (1, 64), (2, 1), (2, 2)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_that_ends_early_fails_no_other() {
        let in_step = InStep::default();
        let [mut first, mut second] =
            [0, 1].map(|it| in_step.fetch(NodeId(1), wish(it, 1), give).boxed());
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        drop(first);
        assert_eq!(second.await.len(), 2);
        assert_eq!(in_step.fetch(NodeId(1), wish(1, 1), give).await.len(), 2);
    }
}
