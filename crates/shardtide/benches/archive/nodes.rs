//! Stand-ins for nodes. Each has its own connection, and joins, sends heartbeats and reads live sets
//! as a node does. But it keeps only its cursors, since 4,000 live sets fit on no one machine.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use protocol::{
    CommitNumber, Cursor, DiskId, Epoch, HighWaterMark, Incarnation, Marks, NodeIdentity, Secrets,
    Serial, Space, StripeSet, Volume,
    fleet::{NodeAssignments, Profile, Readiness},
    to_coordinator::{Describe, Heartbeat, Join, Joined, Vitals},
    to_node::Probe,
};
use rand::seq::IndexedRandom;
use tokio::{
    net::TcpListener,
    time::{Instant, interval, sleep, sleep_until},
};
use wire::{AnyOf, Network, Router};

use crate::rig::{SECRET, until};

pub const CAPACITY: u64 = 24_000_000_000_000;
const HEARTBEAT: Duration = Duration::from_secs(1);

/// A secret of its own takes a port and another connection, and a process may open only so many.
const OWN_SECRET_EVERY: usize = 5;

/// A healer's page.
const DESCRIBED_AT_ONCE: usize = 2048;

pub fn name_of(nth: usize) -> String {
    format!("node-{nth}")
}

pub fn domain_of(nth: usize) -> String {
    format!("machine-{}", nth / 2)
}

#[derive(Clone)]
pub struct StandIns(Arc<Shared>);

#[derive(Default)]
pub struct Shared {
    coordinators: Vec<String>,
    /// Where one server answers the probes of all that have the join secret.
    address: String,
    /// They have all that has moved to them.
    pub have_healed: AtomicBool,
    /// They restart whenever this rises.
    restarts: AtomicUsize,
    /// They pretend to have their live sets as of this commit number.
    skipped_to: AtomicU64,
    /// Those that lack some of their live sets.
    pub loading: AtomicUsize,
    pub live_set_bytes: AtomicU64,
    pub longest_silence_ms: AtomicU64,
    pub described: AtomicU64,
}

impl std::ops::Deref for StandIns {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl StandIns {
    pub async fn serve(coordinators: &[String]) -> Result<StandIns> {
        let (address, coordinators) = (answer_probes(&SECRET.into()).await?, coordinators.to_vec());
        Ok(StandIns(Arc::new(Shared { coordinators, address, ..Shared::default() })))
    }

    pub fn start(&self, nodes: Range<usize>) {
        nodes.for_each(|nth| drop(tokio::spawn(self.clone().run(nth))));
    }

    pub fn restart_all(&self) {
        self.restarts.fetch_add(1, Relaxed);
    }

    /// As if they had been following while the ledger was filled.
    pub fn skip_to(&self, commit_number: u64) {
        self.skipped_to.store(commit_number, Relaxed);
    }

    /// Gives them time to hear that there is something to load.
    pub async fn until_loaded(&self) -> Result<()> {
        sleep(2 * HEARTBEAT).await;
        until("live sets to load", async || self.loading.load(Relaxed) == 0).await
    }

    /// Asks about these stripes at this rate for ever, as so many healing nodes would.
    pub async fn describe(self, stripes: Vec<StripeSet>, nodes: usize, stripes_a_second: f64) {
        let mut pages = vec![];
        for (volume, stripes) in (0..).map(Volume).zip(stripes) {
            let numbers = Vec::from_iter(stripes.iter());
            let chunks = numbers.chunks(DESCRIBED_AT_ONCE);
            pages.extend(chunks.map(|page| Describe(volume, page.iter().copied().collect())));
        }
        let period = DESCRIBED_AT_ONCE as f64 * nodes as f64 / stripes_a_second;
        let heal = async |_| {
            sleep(Duration::from_secs_f64(period * rand::random::<f64>())).await;
            let (ledger, mut due) = (self.connect(), interval(Duration::from_secs_f64(period)));
            loop {
                due.tick().await;
                let page = pages.choose(&mut rand::rng()).expect("some blobs have rows");
                let found = ledger.call(page).await.map_or(0, |found| found.len());
                self.described.fetch_add(found as u64, Relaxed);
            }
        };
        futures::future::join_all((0..nodes).map(heal)).await;
    }

    fn connect(&self) -> AnyOf {
        AnyOf::new(&Network::new(&SECRET.into()), &self.coordinators)
    }

    async fn run(self, nth: usize) {
        let (name, domain) = (name_of(nth), domain_of(nth));
        let (mut secrets, mut address) = (Secrets::from(SECRET), self.address.clone());
        if nth.is_multiple_of(OWN_SECRET_EVERY) {
            let serial = Serial { date: 1_800_000_000, random: rand::random() };
            secrets = secrets.for_node(NodeIdentity { name: name.clone(), serial });
            address = answer_probes(&secrets).await.expect("a port is free");
        }
        let profile = Profile { name, address, domain, capacity: CAPACITY };
        let mut join = Join {
            profile,
            incarnation: Incarnation(0),
            high_water_mark: None,
            stored_bytes: 0,
            process: 0,
            seal: None,
            earlier_mark: None,
            disk: Some(DiskId(rand::random())),
            newest_version: protocol::ClusterVersion::newest(),
            drive: None,
        };
        loop {
            let ledger = AnyOf::new(&Network::new(&secrets), &self.coordinators);
            let run = self.restarts.load(Relaxed);
            join.process = run as u64;
            self.loading.fetch_add(1, Relaxed);
            sleep(HEARTBEAT.mul_f64(rand::random())).await;
            let joined = loop {
                match ledger.call(&join).await {
                    Ok(Ok(joined)) => break joined,
                    Ok(Err(next)) => join.incarnation = next,
                    Err(_) => sleep(HEARTBEAT / 2).await,
                }
            };
            join.high_water_mark = Some(self.follow(&ledger, joined, run).await);
        }
    }

    /// Until the next restart.
    async fn follow(&self, ledger: &AnyOf, joined: Joined, run: usize) -> HighWaterMark {
        let Joined { cluster, code, .. } = joined;
        let space = Space { stored: 0, free: CAPACITY, condemned: 0 };
        let mut call = Heartbeat {
            vitals: Vitals { space: Some(space), ..Vitals::default() },
            ..Heartbeat::first(joined)
        };
        let (mut heard, mut is_loading, mut first_epoch) = (Instant::now(), true, None);
        while self.restarts.load(Relaxed) == run {
            let skipped_to = CommitNumber(self.skipped_to.load(Relaxed));
            if call.commit_number <= skipped_to {
                call.commit_number = skipped_to;
                call.cursors.values_mut().for_each(|cursor| *cursor = Cursor::Whole(skipped_to));
            }
            let Ok(Some(response)) =
                ledger.call_and_tell(&Arc::new(call.clone()), 2 * HEARTBEAT).await
            else {
                sleep(HEARTBEAT.mul_f64(rand::random_range(0.25..0.5))).await;
                continue;
            };
            self.longest_silence_ms.fetch_max(heard.elapsed().as_millis() as u64, Relaxed);
            (heard, call.sent_after) = (Instant::now(), response.now);
            (call.high_water, call.commit_number) =
                (response.commit_number, response.commit_number);
            call.roll = response.roll.as_ref().map_or(call.roll, |(digest, _)| *digest);
            (call.marks, call.number) = (Marks::default(), call.number + 1);
            call.marks.insert(response.commit_number, response.seal);
            if let Some((digest, view)) = &response.view {
                call.view = *digest;
                call.condition.peers = view.watched.iter().map(|it| (it.node, true)).collect();
            }
            for page in &response.live_sets {
                let bytes: usize = page.updates.iter().map(|update| update.live.len()).sum();
                self.live_set_bytes.fetch_add(bytes as u64, Relaxed);
                call.cursors.insert(page.volume, page.next);
            }
            let whole = response.live_sets.iter().filter(|page| page.is_last()).count();
            let was_loading = is_loading;
            is_loading = whole < response.assignments.volumes().len();
            match (was_loading, is_loading) {
                (true, false) => _ = self.loading.fetch_sub(1, Relaxed),
                (false, true) => _ = self.loading.fetch_add(1, Relaxed),
                _ => {}
            }
            if !is_loading {
                first_epoch.take_if(|_| self.have_healed.load(Relaxed));
                let had = first_epoch.get_or_insert_with(|| response.assignments.clone());
                call.readiness = readiness(had, &response.assignments).following(&call.readiness);
            }
            if !response.ask_again {
                sleep_until(heard + HEARTBEAT.mul_f64(rand::random_range(0.95..1.05))).await;
            }
        }
        self.loading.fetch_sub(is_loading.into(), Relaxed);
        let (epoch, commit_number) = (call.readiness.epoch, call.commit_number);
        HighWaterMark { cluster, code, epoch, commit_number }
    }
}

/// Gives the address.
async fn answer_probes(secrets: &Secrets) -> Result<String> {
    let (listener, network) = (TcpListener::bind("127.0.0.1:0").await?, Network::new(secrets));
    let address = listener.local_addr()?.to_string();
    let router = Router::new(Arc::new(())).call(|_, _: Probe| async { Ok(()) }).build();
    tokio::spawn(async move { network.serve(listener, router).await });
    Ok(address)
}

/// A slice that has moved to it stays unready, as it would for days.
fn readiness(had: &NodeAssignments, now: &NodeAssignments) -> Readiness {
    let has_moved = |slice: &_| now.epoch > Epoch(1) && !had.held.contains(slice);
    let unready = now.held.iter().copied().filter(has_moved).collect();
    Readiness { epoch: now.epoch, unready, ..Readiness::default() }
}
