//! Gateways in virtual time, before a cluster that has capacity to spare and yet turns slow.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
};

use futures::{StreamExt, stream::FuturesUnordered};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, sleep_until};

use super::*;

const GATEWAYS: usize = 4;

/// Uploads a second, of one stripe each.
const PEAK: f64 = 64.0;

/// When the cluster is unwell, in seconds.
const FAULT: Range<f64> = 60.0..120.0;

#[derive(Clone, Copy)]
struct Scenario {
    /// While it is unwell: uploads a second that are offered, and that it can save.
    offered: f64,
    capacity: f64,
    /// When a stripe that reached the nodes at this time has its quorum at the earliest, on average.
    answered: fn(f64) -> f64,
    /// The seconds that a client gives each try.
    patience: f64,
    /// Only the slower half of the nodes is unwell.
    is_tail: bool,
}

const WELL: Scenario = Scenario {
    offered: PEAK,
    capacity: 1.6 * PEAK,
    answered: |at| at + 0.5,
    patience: 60.0,
    is_tail: true,
};

struct Upload {
    began: f64,
    took: f64,
    refusals: u32,
    is_saved: bool,
}

struct Run {
    scenario: Scenario,
    zero: Instant,
    dice: RefCell<StdRng>,
    free_at: Cell<f64>,
    gateways: [Admission; GATEWAYS],
    /// When each stripe reached the nodes, and how long it queued there.
    queued: RefCell<Vec<(f64, f64)>>,
}

impl Run {
    fn now(&self) -> f64 {
        self.zero.elapsed().as_secs_f64()
    }

    fn at(&self, seconds: f64) -> Instant {
        self.zero + Duration::from_secs_f64(seconds)
    }

    fn state_at(&self, seconds: f64) -> Scenario {
        if FAULT.contains(&seconds) { self.scenario } else { WELL }
    }

    fn draw(&self, range: Range<f64>) -> f64 {
        self.dice.borrow_mut().random_range(range)
    }

    async fn try_once(&self) -> Result<()> {
        let gateway = &self.gateways[self.draw(0.0..GATEWAYS as f64) as usize];
        let (account, len) = (gateway.account(Transfer::Upload), self.draw(1e6..8e6) as usize);
        let mut admitted = account.admit(Some(len as u64)).await?;
        admitted.announce();
        sleep(Duration::from_millis(30)).await;
        let slot = account.slot(Some(&mut admitted), FIXED_COST + len).await?;
        let (now, state) = (self.now(), self.state_at(self.now()));
        self.free_at.update(|at| at.max(now) + 1.0 / state.capacity);
        let queued = self.free_at.get() - now;
        self.queued.borrow_mut().push((now, queued));
        let answered = now + queued + ((state.answered)(now) - now) * self.draw(0.6..1.4);
        let middle = if self.scenario.is_tail { answered.min(now + 0.3) } else { answered };
        slot.time(Bottleneck::Network, sleep_until(self.at(middle))).await;
        let guard = scopeguard::guard(Instant::now(), |at| slot.note_slower_nodes(at.elapsed()));
        slot.time(Bottleneck::Network, sleep_until(self.at(answered))).await;
        drop(guard);
        slot.done();
        admitted.end();
        Ok(())
    }

    /// Its client sends again when it is told to, or has waited too long, and gives up after 30 s.
    async fn upload(&self, began: f64) -> Upload {
        sleep_until(self.at(began)).await;
        let (mut refusals, mut is_saved) = (0, false);
        while !is_saved && self.now() < began + 30.0 {
            let request = RequestContext::new("PUT", "/", None);
            request.set_hung_up();
            let patience = Duration::from_secs_f64(self.scenario.patience);
            let outcome = request.scope(timeout(patience, self.try_once())).await;
            is_saved = matches!(outcome, Ok(Ok(())));
            if let Some(seconds) = request.retry_after() {
                refusals += 1;
                sleep(Duration::from_secs(seconds)).await;
            }
        }
        Upload { began, took: self.now() - began, refusals, is_saved }
    }
}

struct Outcome {
    uploads: Vec<Upload>,
    queued: Vec<(f64, f64)>,
}

async fn play(scenario: Scenario, seed: u64) -> Outcome {
    let run = Run {
        scenario,
        zero: Instant::now(),
        dice: StdRng::seed_from_u64(seed).into(),
        free_at: Cell::default(),
        gateways: Default::default(),
        queued: RefCell::default(),
    };
    let next = |&at: &f64| Some(at - run.draw(1e-9..1.0).ln() / run.state_at(at).offered);
    let arrivals = std::iter::successors(Some(0.0), next).take_while(|&at| at < FAULT.end + 40.0);
    let uploads = FuturesUnordered::from_iter(arrivals.map(|at| run.upload(at)));
    let uploads = tokio::task::unconstrained(uploads.collect()).await;
    run.gateways.iter().for_each(tests::assert_is_empty);
    Outcome { uploads, queued: run.queued.into_inner() }
}

fn percentile(share: f64, values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[(share * values.len() as f64) as usize]
}

impl Outcome {
    fn p99(&self, during: Range<f64>) -> f64 {
        let uploads = self.uploads.iter().filter(|it| during.contains(&it.began));
        percentile(0.99, uploads.map(|it| it.took))
    }

    fn queued(&self, share: f64, during: Range<f64>) -> f64 {
        percentile(share, self.queued.iter().filter(|it| during.contains(&it.0)).map(|it| it.1))
    }

    fn refusals(&self) -> u32 {
        self.uploads.iter().map(|it| it.refusals).sum()
    }

    fn saved_a_second(&self, during: Range<f64>) -> f64 {
        let is_saved = |it: &&Upload| it.is_saved && during.contains(&(it.began + it.took));
        self.uploads.iter().filter(is_saved).count() as f64 / (during.end - during.start)
    }
}

const AFTER: Range<f64> = FAULT.end..FAULT.end + 40.0;

#[tokio::test(start_paused = true)]
async fn a_wait_for_slow_nodes_costs_no_more_than_that_wait() {
    let waits: [fn(f64) -> f64; 3] =
        [|at| at + 2.0, |at| at + 3.5, |at| at + 0.5 + (at - FAULT.start) / 20.0];
    for (seed, answered) in (0..).zip(waits) {
        let outcome = play(Scenario { answered, ..WELL }, seed).await;
        let longest = 1.4 * (answered(FAULT.end) - FAULT.end);
        assert_eq!(outcome.refusals(), 0, "with waits of up to {longest} s");
        assert!(outcome.p99(FAULT) < longest + 1.0, "{} s of {longest}", outcome.p99(FAULT));
        assert!(outcome.p99(AFTER) < 1.0, "{} s afterwards", outcome.p99(AFTER));
    }
}

/// The limit has to grow to these, so some uploads wait at the door first.
#[tokio::test(start_paused = true)]
async fn a_longer_wait_for_slow_nodes_has_nobody_refused() {
    let waits: [fn(f64) -> f64; 2] = [|at| at + 5.0, |at| at + 7.0];
    for answered in waits {
        let outcome = play(Scenario { answered, ..WELL }, 2).await;
        let wait = answered(0.0);
        assert_eq!(outcome.refusals(), 0, "with waits of {wait} s");
        assert!(outcome.p99(FAULT) < 3.0 * wait, "{} s for {wait}", outcome.p99(FAULT));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_whose_nodes_all_turn_slow_is_not_starved() {
    let outcome = play(Scenario { answered: |at| at + 3.0, is_tail: false, ..WELL }, 0).await;
    assert!(outcome.saved_a_second(FAULT) > 0.85 * PEAK, "{}", outcome.saved_a_second(FAULT));
}

/// The clients that wait at the door would each be let in just before they hang up.
#[tokio::test(start_paused = true)]
async fn the_backlog_of_a_stall_drains_though_its_clients_time_out_and_send_again() {
    let answered = |at: f64| (at + 0.5).max(FAULT.start + 9.0);
    for seed in 0..4 {
        let outcome = play(Scenario { answered, patience: 5.0, ..WELL }, seed).await;
        assert!(outcome.uploads.iter().all(|it| it.is_saved), "some gave up");
        assert!(outcome.p99(FAULT.start + 30.0..FAULT.end) < 1.0);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_nodes_that_are_the_bottleneck_are_not_swamped() {
    for (offered, patience) in [(4.0 * PEAK, 10.0), (1.9 * PEAK, 5.0)] {
        let outcome = play(Scenario { offered, patience, ..WELL }, 0).await;
        let (saved, queued) = (outcome.saved_a_second(FAULT), outcome.queued(0.99, FAULT));
        assert!(saved > 0.85 * WELL.capacity && queued < 6.5, "{saved} a second, after {queued} s");
    }
}
