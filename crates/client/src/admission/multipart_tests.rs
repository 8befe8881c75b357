//! Uploads in parts, as boto3 sends them, through a slow link and in virtual time.

use std::{cell::Cell, time::UNIX_EPOCH};

use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use tokio::time::{sleep, sleep_until};

use super::{tests::assert_is_empty, *};

const SECOND: Duration = Duration::from_secs(1);

/// What a part of 8 MiB takes at 200 Mbit/s.
const PART: Duration = Duration::from_millis(555);

struct Link {
    /// Each try of a request goes to the next.
    gateways: Vec<Admission>,
    timeout: Duration,
    at_once: Cell<usize>,
    free_at: Cell<Instant>,
    saved: Cell<u32>,
}

impl Link {
    fn new(gateways: usize, timeout: u32, at_once: usize) -> Link {
        Link {
            gateways: (0..gateways).map(|_| Admission::default()).collect(),
            timeout: timeout * SECOND,
            at_once: at_once.into(),
            free_at: Instant::now().into(),
            saved: 0.into(),
        }
    }

    async fn save(&self, account: Account, mut admitted: Option<Admitted>) -> Result<()> {
        let slot = account.slot(admitted.as_mut(), 2 * FIXED_COST).await?;
        self.free_at.update(|at| at.max(Instant::now()) + PART);
        let done = sleep_until(self.free_at.get());
        let work = async move {
            slot.time(Bottleneck::Network, done).await;
            slot.done()
        };
        tokio::spawn(work).await.unwrap();
        self.saved.update(|it| it + 1);
        Ok(())
    }

    /// Makes five tries.
    async fn request(
        &self,
        token: usize,
        send: impl AsyncFn(&Admission) -> Result<()>,
    ) -> Result<(), ()> {
        for (nth, gateway) in (0..5).zip(self.gateways.iter().cycle().skip(token)) {
            let request = RequestContext::new("PUT", "/", None);
            request.set_token(TokenHash::of(&token.to_string()));
            let mut sending = Box::pin(request.scope(send(gateway)));
            match timeout(self.timeout, &mut sending).await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(_)) => {}
                Err(_) => request.set_hung_up(),
            }
            drop(sending);
            sleep(SECOND / 2 * (1 << nth)).await;
        }
        Err(())
    }

    async fn put(&self, token: usize) -> bool {
        let put = async |gateway: &Admission| {
            let account = gateway.account(Transfer::Upload);
            let admitted = account.admit(Some(1000)).await?;
            self.save(account, Some(admitted)).await
        };
        self.request(token, put).await.is_ok()
    }

    /// One request of many stripes, each of which takes its editor so long to send.
    async fn long_put(&self, token: usize, stripes: u32, pause: Duration, let_in: &Cell<usize>) {
        let request = RequestContext::new("PUT", "/", None);
        request.set_token(TokenHash::of(&token.to_string()));
        let put = async {
            let account = self.gateways[0].account(Transfer::Upload);
            let mut admitted = loop {
                match account.admit(Some(u64::from(stripes) * SHORT)).await {
                    Ok(admitted) => break Some(admitted),
                    Err(_) => sleep(SECOND).await,
                }
            };
            let_in.update(|it| it + 1);
            for _ in 0..stripes {
                sleep(pause).await;
                self.save(account.clone(), admitted.take()).await.unwrap();
            }
        };
        request.scope(put).await
    }

    /// It fails if any part does.
    async fn upload(&self, token: usize, nth: usize, parts: u32, has_begun: bool) -> bool {
        let (id, began) =
            (MultipartId((nth as u128).to_be_bytes()), UNIX_EPOCH + nth as u32 * SECOND);
        let has_begun = &Cell::new(has_begun);
        let send = |number| {
            self.request(token, async move |gateway: &Admission| {
                let account = gateway.account_for_part(id, began, number);
                let admitted = account.admit_part(has_begun.get()).await?;
                self.save(account, admitted).await.inspect(|()| has_begun.set(true))
            })
        };
        let complete = async |it: &Admission| self.save(it.account_for_completion(id), None).await;
        stream::iter(1..=parts)
            .map(Ok)
            .try_for_each_concurrent(self.at_once.get(), send)
            .await
            .is_ok()
            && self.request(token, complete).await.is_ok()
    }

    /// Gives how many of them finish.
    async fn masters(&self, editors: usize, tokens: usize, parts: u32) -> usize {
        let uploads = (0..editors).map(|nth| self.upload(nth % tokens, nth, parts, true));
        join_all(uploads).await.into_iter().filter(|&it| it).count()
    }
}

#[tokio::test(start_paused = true)]
async fn however_many_uploads_in_parts_have_begun_some_finish_and_little_is_wasted() {
    for case @ (editors, tokens, (gateways, timeout, at_once), least) in [
        (24, 24, (1, 60, 10), 24),
        (24, 1, (1, 60, 10), 24),
        (24, 24, (3, 60, 10), 8),
        (24, 24, (1, 15, 10), 1),
        (200, 200, (1, 60, 1), 100),
        (200, 1, (1, 60, 1), 100),
        // A sweep takes as long as the timeout.
        (108, 108, (1, 60, 1), 100),
        (110, 1, (1, 60, 1), 100),
        (28, 1, (1, 15, 1), 20),
        (300, 300, (1, 60, 10), 1),
        (300, 1, (1, 60, 10), 1),
    ] {
        let (link, began) = (Link::new(gateways, timeout, at_once), Instant::now());
        let finished = link.masters(editors, tokens, 30).await;
        let used = (link.saved.get() * PART).div_duration_f64(began.elapsed());
        println!("{case:?}: {finished} finished, with {used:.2} of the capacity");
        assert!(finished >= least && used > 0.7);
        sleep(10 * SECOND).await;
        link.gateways.iter().for_each(assert_is_empty);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_in_parts_keep_no_other_token_out() {
    for (editors, at_once) in [(7, 4), (24, 10)] {
        let link = Link::new(1, 60, at_once);
        let newcomers = async {
            sleep(100 * SECOND).await;
            assert!(link.put(1000).await && link.upload(1001, 1001, 12, false).await);
            assert!(join_all((2000..2020).map(|token| link.put(token))).await.iter().all(|&it| it));
        };
        tokio::select! {
            _ = link.masters(editors, editors, 10_000) => panic!("the masters ended first"),
            () = newcomers => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_put_keeps_no_other_tokens_upload_in_parts_out() {
    // It has yet to bring its first stripe, or is between two.
    for pause in [3000 * SECOND, 150 * SECOND] {
        let (link, let_in) = (Link::new(1, 60, 2), Cell::new(0));
        let slow = sleep(100 * SECOND).then(|()| link.long_put(1000, 100, pause, &let_in));
        let newcomer = sleep(300 * SECOND).then(|()| link.upload(1001, 1001, 3, false));
        tokio::select! {
            _ = link.masters(40, 40, 10_000) => panic!("the masters ended first"),
            () = slow => panic!("the slow put ended first"),
            is_saved = newcomer => assert!(is_saved && let_in.get() == 1, "{pause:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_puts_come_in_only_until_they_add_up_to_a_fast_one() {
    for (pause, expected) in [(0, 1..=1), (5, 1..=1), (30, 2..=10)] {
        let (link, let_in) = (Link::new(1, 60, 2), Cell::new(0));
        let put = |token| link.long_put(token, 1000, pause * SECOND, &let_in);
        let puts = sleep(100 * SECOND).then(|()| join_all((1000..1050).map(put)));
        let both = async { tokio::join!(link.masters(40, 40, 10_000), puts) };
        timeout(600 * SECOND, both).await.unwrap_err();
        assert!(expected.contains(&let_in.get()), "{let_in:?} with pauses of {pause} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_clients_with_one_token_keep_no_new_one_waiting_for_ever() {
    let link = Link::new(1, 100_000, 4);
    let newcomer = async {
        sleep(100 * SECOND).await;
        timeout(30 * SECOND, link.put(0)).await
    };
    assert_eq!(tokio::join!(link.masters(7, 1, 100), newcomer), (7, Ok(true)));
}

#[tokio::test(start_paused = true)]
async fn a_rush_of_new_tokens_fails_no_upload_that_has_begun_and_is_reported() {
    let link = Link::new(1, 60, 10);
    let newcomer = async |nth| {
        sleep(nth as u32 * SECOND).await;
        link.upload(nth, nth, 60, false).await
    };
    assert_eq!(tokio::join!(link.masters(10, 10, 60), join_all((30..330).map(newcomer))).0, 10);

    let link = Link::new(1, 60, 10);
    let shedding = async {
        sleep(62 * SECOND).await;
        link.gateways[0].pressure(Transfer::Upload).shedding
    };
    assert_eq!(tokio::join!(link.masters(24, 24, 10), shedding).1, Some(Bottleneck::Network));
}

#[tokio::test(start_paused = true)]
async fn a_part_that_has_been_sent_again_gives_way_only_if_it_has_to_wait() {
    let gateway = Admission::default();
    let part = |number| gateway.account_for_part(MultipartId([0; 16]), UNIX_EPOCH, number);
    let (first, other) = (part(1), part(2));
    sleep(LONG_WAIT).await;
    let again = part(1);
    let all = first.slot(None, limit::FIRST).await.unwrap();
    let waits = join_all([first, other, again].map(async |it| it.slot(None, 1).await.is_ok()));
    assert_eq!(tokio::join!(biased; waits, async { drop(all) }).0, [false, true, true]);
    assert_is_empty(&gateway);
}

#[tokio::test(start_paused = true)]
async fn ten_parts_at_a_time_are_not_starved_by_single_parts_of_their_token() {
    for is_timing_out in [false, true] {
        let link = Link::new(1, 60, 1);
        let master = async {
            sleep(30 * SECOND).await;
            if is_timing_out {
                link.gateways[0].account(Transfer::Upload).queue().note_giving_up(60 * SECOND);
            }
            link.at_once.set(10);
            timeout(60 * SECOND, link.upload(0, 99, 10, true)).await
        };
        assert_eq!(tokio::join!(link.masters(20, 1, 30), master), (20, Ok(true)));
    }
}
