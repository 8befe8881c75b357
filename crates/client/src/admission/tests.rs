//! Gateways in virtual time, before a bottleneck that does one piece of work after another.

use std::cell::{Cell, RefCell};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{interval, sleep, sleep_until};

use super::*;
use crate::reader_clock::ReaderClock;

const SECOND: Duration = Duration::from_secs(1);

/// Stripes a second.
const CAPACITY: u32 = 20;

struct Cluster {
    free_at: Cell<Instant>,
    /// Each with what it has been through.
    outcomes: RefCell<Vec<(&'static str, Outcome)>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Done,
    Refused,
    HungUp,
}

fn account(gateway: &Admission, transfer: Transfer, token: &str) -> Account {
    Account { token: Some(TokenHash::of(token)), ..gateway.account(transfer) }
}

impl Cluster {
    fn new() -> Cluster {
        Cluster { free_at: Instant::now().into(), outcomes: RefCell::default() }
    }

    async fn work(&self, account: &Account, of: &mut Admitted) {
        let slot = account.slot(Some(of), FIXED_COST).await.unwrap();
        self.free_at.update(|at| at.max(Instant::now()) + SECOND / CAPACITY);
        // Once it has begun it can't be taken back.
        let done = sleep_until(self.free_at.get());
        tokio::spawn(async move {
            slot.time(Bottleneck::Disks, done).await;
            slot.done()
        })
        .await
        .unwrap();
    }

    /// Its editor takes `pause` over each stripe, and hangs up on one that takes 10 s.
    async fn transfer(&self, who: &'static str, account: &Account, stripes: u32, pause: Duration) {
        let account =
            &Account { token: account.token, ..account.admission.account(account.transfer) };
        let transfer = async {
            let mut deadline = Instant::now() + 10 * SECOND + pause;
            let admitted =
                tokio::time::timeout_at(deadline, account.admit(Some(u64::from(stripes) * SHORT)))
                    .await;
            let mut admitted = admitted.or(Err(Outcome::HungUp))?.or(Err(Outcome::Refused))?;
            for _ in 0..stripes {
                sleep(pause).await;
                tokio::time::timeout_at(deadline, self.work(account, &mut admitted))
                    .await
                    .or(Err(Outcome::HungUp))?;
                deadline = Instant::now() + 10 * SECOND + pause;
            }
            admitted.end();
            Ok(())
        };
        // Once it is admitted, it fails in no other way.
        let request = RequestContext::new("PUT", "/", None);
        request.set_hung_up();
        let outcome = request.scope(transfer).await.err().unwrap_or(Outcome::Done);
        self.outcomes.borrow_mut().push((who, outcome));
    }

    /// Transfers of one stripe that come at this rate for a minute, whatever becomes of the others.
    async fn offer(&self, who: &'static str, account: &Account, per_second: f64) {
        let arrivals =
            futures::stream::unfold(interval(SECOND.div_f64(per_second)), async |mut it| {
                it.tick().await;
                Some(((), it))
            });
        let transfer = |()| self.transfer(who, account, 1, SECOND / 100);
        arrivals.take((60.0 * per_second) as usize).for_each_concurrent(None, transfer).await;
    }

    fn count(&self, who: &str, outcome: Outcome) -> u32 {
        self.outcomes.borrow().iter().filter(|&&it| it == (who, outcome)).count() as u32
    }
}

pub fn assert_is_empty(gateway: &Admission) {
    assert!(gateway.multiparts.is_empty());
    assert!(gateway.queues.lock().iter().all(Queue::is_empty));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_any_size_through_any_number_of_gateways_leaves_the_capacity() {
    // Ten gateways' first limits are 16 s of this cluster's work, which their editors don't wait for.
    for (gateways, times, seconds_saved) in
        [(1, 1.2, 57), (2, 5.0, 57), (2, 50.0, 57), (10, 1.5, 57), (10, 5.0, 40)]
    {
        let (cluster, each) = (Cluster::new(), times * f64::from(CAPACITY) / f64::from(gateways));
        let accounts = Vec::from_iter(
            (0..gateways).map(|_| account(&Admission::default(), Transfer::Upload, "a")),
        );
        join_all(accounts.iter().map(|account| cluster.offer("flood", account, each))).await;
        let done = cluster.count("flood", Outcome::Done);
        assert!(
            done >= seconds_saved * CAPACITY,
            "{times} times through {gateways}: {done} were saved"
        );
        assert!(cluster.count("flood", Outcome::Refused) > 0);
        sleep(10 * SECOND).await;
        for Account { admission, .. } in &accounts {
            assert_is_empty(admission);
            assert!(
                admission
                    .pressure(Transfer::Upload)
                    .shedding
                    .is_none_or(|it| it == Bottleneck::Disks)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_tokens_flood_starves_no_other_token_nor_a_long_upload_of_its_own() {
    let (cluster, gateway) = (Cluster::new(), Admission::default());
    let [flood, other] = ["a", "b"].map(|token| account(&gateway, Transfer::Upload, token));
    tokio::join!(
        cluster.transfer("long", &flood, 20, SECOND),
        cluster.offer("flood", &flood, 200.0),
        cluster.offer("other", &other, 3.0),
    );
    assert_eq!(
        [cluster.count("long", Outcome::Done), cluster.count("other", Outcome::Done)],
        [1, 180]
    );
    assert_eq!(gateway.pressure(Transfer::Upload).shedding, Some(Bottleneck::Disks));
    sleep(11 * SECOND).await;
    assert_eq!(gateway.pressure(Transfer::Upload).shedding, None);
}

#[tokio::test(start_paused = true)]
async fn reads_and_uploads_each_keep_a_share_when_the_other_floods() {
    for (per_second, least) in [([200.0, 3.0], 180), ([3.0, 200.0], 180), ([30.0, 300.0], 300)] {
        let (cluster, gateway) = (Cluster::new(), Admission::default());
        let accounts = Transfer::ALL.map(|it| account(&gateway, it, "a"));
        let offer =
            |at: usize| cluster.offer(Transfer::ALL[at].label(), &accounts[at], per_second[at]);
        tokio::join!(offer(0), offer(1));
        let done = Transfer::ALL.map(|it| cluster.count(it.label(), Outcome::Done));
        assert!(done.iter().all(|&it| it >= least), "{per_second:?}: {done:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn three_thousand_slow_editors_below_capacity_are_not_refused() {
    let (cluster, gateway) = (Cluster::new(), Admission::default());
    let account = account(&gateway, Transfer::Upload, "a");
    // They begin together, and bring three quarters of the capacity.
    let editor = |nth| cluster.transfer("slow", &account, 3, 200 * SECOND + nth * SECOND / 10);
    FuturesUnordered::from_iter((0..3000).map(editor)).count().await;
    assert_eq!(cluster.count("slow", Outcome::Done), 3000);
}

#[tokio::test(start_paused = true)]
async fn a_few_clients_flat_out_are_never_refused() {
    let (cluster, gateway) = (Cluster::new(), Admission::default());
    let account = account(&gateway, Transfer::Upload, "a");
    let client = async |_| {
        for _ in 0..20 {
            cluster.transfer("few", &account, 4, Duration::ZERO).await;
        }
    };
    join_all((1..CROWD).map(client)).await;
    assert_eq!(cluster.count("few", Outcome::Done), 20 * 31);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_fails_after_a_long_wait_has_others_refused_only_if_its_client_hung_up() {
    for hangs_up in [false, true] {
        let account = account(&Admission::default(), Transfer::Upload, "a");
        let client = async |_| {
            for _ in 0..10 {
                let Ok(mut admitted) = account.admit(Some(1)).await else { return true };
                let slot = account.slot(Some(&mut admitted), limit::FIRST).await.unwrap();
                slot.time(Bottleneck::Disks, sleep(4 * SECOND)).await;
                slot.done();
                admitted.end();
            }
            false
        };
        let request = RequestContext::new("PUT", "/", None);
        let failing = request.scope(async {
            sleep(30 * SECOND).await;
            let came = Instant::now();
            let _admitted = account.admit(Some(1)).await.unwrap();
            assert!(came.elapsed() > TARGET);
            if hangs_up {
                request.set_hung_up();
            }
        });
        let (were_refused, ()) = tokio::join!(join_all((0..8).map(client)), failing);
        assert_eq!(were_refused.contains(&true), hangs_up);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stall_is_no_overload() {
    let (cluster, gateway) = (Cluster::new(), Admission::default());
    let account = account(&gateway, Transfer::Upload, "a");
    // It has capacity to spare once it goes on.
    let resumes = Instant::now() + 8 * SECOND;
    let upload = async |nth| {
        sleep(nth * SECOND / 50).await;
        let mut admitted = account.admit(Some(1)).await.unwrap();
        let slot = account.slot(Some(&mut admitted), FIXED_COST).await.unwrap();
        slot.time(Bottleneck::Nodes, sleep_until(resumes.max(Instant::now()) + SECOND / 20)).await;
        slot.done();
        admitted.end();
    };
    FuturesUnordered::from_iter((0..1000).map(upload)).count().await;
    cluster.transfer("later", &account, 1, SECOND).await;
    assert_is_empty(&gateway);
}

#[tokio::test(start_paused = true)]
async fn work_that_is_dropped_just_as_it_gets_its_turn_gives_the_room_back() {
    let gateway = Admission::default();
    let account = account(&gateway, Transfer::Upload, "a");
    let all = account.slot(None, limit::FIRST).await.unwrap();
    let [mut early, mut late] = [(); 2].map(|()| account.slot(None, 1).boxed());
    assert!((&mut early).now_or_never().is_none() && (&mut late).now_or_never().is_none());
    assert!(account.try_slot(1).is_none());
    drop(early);
    drop(all);
    drop(late);
    assert_is_empty(&gateway);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_away_keeps_no_stripe_from_the_nodes() {
    let account = account(&Admission::default(), Transfer::Upload, "a");
    let (first, began) = (account.slot(None, limit::FIRST).await.unwrap(), Instant::now());
    let second = account.slot(None, 1).map(|_| began.elapsed());
    assert_eq!(tokio::join!(first.await_ledger(sleep(15 * SECOND)), second).1, 2 * TARGET);
}

/// Offers ten times the capacity in reads of one stripe, to a gateway whose processor both fetches and
/// sends. As in a download, a reader that looks slow has a turn for each piece, and others one for all.
/// Gives how many end before their clients hang up.
async fn served_of_a_flood(pieces: u32) -> u32 {
    let (gateway, free_at) = (Admission::default(), Cell::new(Instant::now()));
    let compute = async |work: Duration| {
        free_at.update(|at| at.max(Instant::now()) + work);
        sleep_until(free_at.get()).await;
    };
    let read = async || {
        let account = account(&gateway, Transfer::Read, "a");
        let mut admitted = account.admit(Some(2 * SHORT)).await?;
        admitted.announce();
        let (mut turn, mut is_slow, half) = (None, false, SECOND / CAPACITY / pieces / 2);
        for _ in 0..pieces {
            let cost = 4 * FIXED_COST / if is_slow { pieces as usize } else { 1 };
            let slot = match turn.take() {
                Some(slot) => slot,
                None => account.slot(Some(&mut admitted), cost).await?,
            };
            slot.time(Bottleneck::Nodes, compute(half)).await;
            slot.done();
            let mut clock = ReaderClock::start();
            for _ in 0..8 {
                clock.await_then_sample(compute(half / 8), compute(Duration::ZERO)).await;
            }
            slot.note(Bottleneck::GatewayProcessors, clock.for_gateway());
            is_slow = clock.for_reader() >= SECOND / 20;
            turn = (!is_slow).then_some(slot);
        }
        Ok::<_, Error>(())
    };
    let offer = async |nth| {
        sleep(nth * SECOND / (10 * CAPACITY)).await;
        timeout(10 * SECOND, read()).await.is_ok_and(|it| it.is_ok())
    };
    let outcomes = FuturesUnordered::from_iter((0..30 * 10 * CAPACITY).map(offer));
    outcomes.fold(0, async |sum, is_served| sum + u32::from(is_served)).await
}

/// On a starved gateway every frame waits, as it would for a slow reader.
#[tokio::test(start_paused = true)]
async fn a_flood_of_reads_is_served_at_capacity_however_small_their_pieces() {
    for pieces in [1, 64] {
        let served = served_of_a_flood(pieces).await;
        assert!(served >= 28 * CAPACITY, "{served} were served in {pieces} pieces");
    }
}
