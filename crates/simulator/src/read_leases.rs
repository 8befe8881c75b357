//! Faults that are aimed at [read leases](protocol::read_leases), on 64 nodes.
//!
//! One gateway reads, and so keeps a lease, while another uploads. A stale answer would take a second
//! copy of the ledger too. So this looks into the members instead: once an upload is confirmed, no quorum
//! of them may have a lease that lacks it.

use std::{rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use client::{Client, LeaseEvent, Staged};
use protocol::{
    CommitNumber, Marks, Scheme, SealKeys,
    catalog::{ListBuckets, Reference},
    fleet::Fleet,
    read_leases::{LEASE_LASTS, PROMISE_LASTS, QUORUM, TellMember},
    to_coordinator::Retire,
};
use rand::{random, random_range};
use testkit::fault::Role;
use tokio::{task::spawn_local, time::sleep};
use wire::Network;

use crate::{
    cluster::{Cluster, eventually},
    report::{Failure, fail},
    rot::fleet,
    scenario::{Scenario, code},
    server::{Server, secrets},
    storm::{advance_once, await_status},
    world::{now, seconds},
};

const NODES: usize = 64;

const FRESH: &str = "no read lease lacks a confirmed upload";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Attack {
    /// None. Reads must then take only the group
    Calm,
    /// All the other nodes restart under a lease
    Restarts,
    /// The members are frozen during a renewal, until its promises have ended
    LateGrants,
    /// A change replaces every node
    Switch,
    /// The disks hang while a mark is stored, and the lease is renewed meanwhile
    SlowStore,
    /// The same, and meanwhile another ledger's writer tells the group of its mark
    Rival,
    /// Four members die
    DeadMembers,
    /// Five members are paused with their clocks
    StoppedClocks,
    /// Six are, which breaks the assumption, and so the check
    SixStoppedClocks,
}

struct Rig {
    cluster: Rc<Cluster>,
    reader: Rc<Server>,
    members: Vec<Rc<Server>>,
    others: Vec<Rc<Server>>,
}

impl Attack {
    pub async fn run(self) -> Option<Failure> {
        // With a small f, a mark often misses all the members.
        let f = if self == Attack::Restarts { 1 } else { 6 };
        let (code, domains) = (code(NODES, f, Scheme::RedStuff), None);
        let scenario = Scenario { code, domains, ..Scenario::archive(Scheme::RedStuff, NODES, 1) };
        let rig = Rig::start(scenario).await;
        match self {
            Attack::Calm => rig.stay_calm().await,
            Attack::Restarts => rig.restart_others().await,
            Attack::LateGrants => rig.delay_grants().await,
            Attack::Switch => rig.replace_every_node().await,
            Attack::SlowStore => rig.renew_during_a_store().await,
            Attack::Rival => rig.fork_during_a_store().await,
            Attack::DeadMembers => rig.kill_members().await,
            Attack::StoppedClocks => rig.stop_clocks(QUORUM - 1).await,
            Attack::SixStoppedClocks => rig.stop_clocks(QUORUM).await,
        }
        None
    }
}

async fn read(gateway: &Server) -> client::Result<()> {
    let (process, client) = gateway.process().zip(gateway.client()).expect("it is running");
    process.spawn(async move { client.check_may_deny().await }).await?
}

/// This takes no new view first.
async fn list(gateway: &Server) {
    let (process, client) = gateway.process().zip(gateway.client()).expect("it is running");
    process.spawn(async move { client.ask(&ListBuckets).await }).await.ok();
}

async fn stage(client: Arc<Client>) -> client::Result<Staged> {
    let mut upload = client.upload().await?;
    upload.write(Bytes::from(random::<[u8; 32]>().to_vec())).await?;
    upload.stage(None).await
}

impl Rig {
    async fn start(scenario: Scenario) -> Rig {
        let cluster = Cluster::start(scenario);
        await_status(&cluster, |status| status.nodes.len() == NODES).await;
        advance_once(&cluster, &mut None).await;
        await_status(&cluster, |status| !status.changing).await;
        // Until every node has heard of the cluster's version.
        sleep(Duration::from_secs(3)).await;
        let fleet = fleet(&cluster).await;
        let group = fleet.lease_group().expect("the fleet is large enough");
        let is_member = |it: &Rc<Server>| {
            group.members.contains(&fleet.find(it.name()).expect("it has joined"))
        };
        let (members, others) = cluster.all(Role::Node).into_iter().partition(is_member);
        Rig { reader: cluster.all(Role::Gateway).remove(0), cluster, members, others }
    }

    fn count(&self, event: LeaseEvent) -> u64 {
        let gateways = [&self.reader, &self.cluster.console];
        gateways.map(|it| it.client().expect("it is running").count_of(event)).iter().sum()
    }

    /// Lets every lease and promise end, and makes a new one.
    async fn begin_lease(&self) {
        sleep(PROMISE_LASTS).await;
        eventually("a read makes a lease", 30.0, async || {
            read(&self.reader).await.map_err(|why| why.to_string())?;
            sleep(Duration::from_millis(50)).await;
            let leased = self.members.iter().filter(|it| !it.running_leases().is_empty()).count();
            (leased == self.members.len()).then_some(()).ok_or(format!("{leased} have one"))
        })
        .await;
    }

    fn keep_reading(&self) {
        let reader = self.reader.clone();
        spawn_local(async move {
            loop {
                read(&reader).await.ok();
                sleep(Duration::from_millis(50)).await;
            }
        });
    }

    async fn stage(&self) -> Staged {
        eventually("uploads succeed", 60.0, async || self.cluster.ask(stage).await).await
    }

    async fn try_to_commit(&self, staged: Staged) -> Result<CommitNumber, String> {
        let commit = async |_| staged.commit_blob(Reference::Hold("editor".into())).await;
        Ok(self.cluster.ask(commit).await?.moment.commit_number)
    }

    async fn commit(&self, staged: Staged) -> CommitNumber {
        let confirmed = self.try_to_commit(staged).await;
        let confirmed = confirmed.unwrap_or_else(|why| fail("uploads succeed", why));
        self.check(confirmed);
        confirmed
    }

    fn check(&self, confirmed: CommitNumber) {
        let lacks_it = |it: &&Rc<Server>| it.running_leases().iter().any(|it| it.1 < confirmed);
        let stale = Vec::from_iter(self.members.iter().filter(lacks_it).map(|it| it.name()));
        if stale.len() >= QUORUM {
            fail(FRESH, format!("{stale:?} lack {confirmed}"));
        }
    }

    async fn stay_calm(&self) {
        self.begin_lease().await;
        let [missed, renewed] = [LeaseEvent::Missed, LeaseEvent::Renewed].map(|it| self.count(it));
        self.keep_reading();
        let began = now();
        while now() < began + 20.0 {
            self.commit(self.stage().await).await;
            sleep(seconds(random_range(0.0..0.3))).await;
        }
        let missed = self.count(LeaseEvent::Missed) - missed + self.count(LeaseEvent::Awaited);
        let renewed = self.count(LeaseEvent::Renewed) - renewed;
        if missed > 0 || renewed > 12 {
            fail("a lease in use lasts", format!("{missed} misses and {renewed} renewals"));
        }
    }

    async fn restart_others(&self) {
        for _ in 0..2 {
            self.begin_lease().await;
            for node in &self.others {
                node.stop();
                node.start(&self.cluster);
            }
            while !self.others.iter().all(|it| it.has_started()) {
                sleep(Duration::from_millis(10)).await;
            }
            self.commit(self.stage().await).await;
        }
    }

    async fn delay_grants(&self) {
        let (staged, reader) = (self.stage().await, self.reader.clone());
        sleep(2 * PROMISE_LASTS).await;
        // The renewal then waits at the ledger's check, which is its last step before the grants.
        let coordinators = self.cluster.all(Role::Coordinator);
        coordinators.iter().for_each(|it| it.machine.freeze());
        spawn_local(async move { list(&reader).await });
        sleep(Duration::from_millis(300)).await;
        self.members.iter().for_each(|it| it.machine.freeze());
        coordinators.iter().for_each(|it| it.machine.thaw());
        sleep(PROMISE_LASTS).await;
        self.members.iter().for_each(|it| it.machine.thaw());
        self.commit(staged).await;
    }

    async fn replace_every_node(&self) {
        let names = Vec::from_iter(self.cluster.all(Role::Node).iter().map(|it| it.name().into()));
        (0..NODES).for_each(|_| _ = self.cluster.add_node());
        await_status(&self.cluster, |status| status.nodes.len() == 2 * NODES).await;
        // The group is of nodes that aren't leaving, so its lease has to come first.
        self.begin_lease().await;
        let retire =
            async |client: Arc<Client>| client.command(Retire { names, undo: false }).await;
        self.cluster.ask(retire).await.expect("they have successors");
        let switched = advance_once(&self.cluster, &mut None).await;
        while now() < switched + LEASE_LASTS.as_secs_f64() {
            self.commit(self.stage().await).await;
        }
        let status = await_status(&self.cluster, |status| !status.changing).await;
        let change = status.changes.last().expect("it was made");
        if change.took_seconds > Some(change.bound_seconds) {
            fail("a change keeps its bound", format!("{change:?}"));
        }
    }

    /// Runs `meanwhile` once the ledger has the upload, and before any node has its mark.
    async fn commit_slowly(&self, meanwhile: impl Future) -> Result<CommitNumber, String> {
        self.begin_lease().await;
        let staged = self.stage().await;
        let hang = |hangs| {
            let nodes = self.members.iter().chain(&self.others);
            nodes.for_each(|it| it.machine.condition().disk_hangs = hangs);
        };
        // Or heartbeats would bring the nodes the upload's commit.
        let coordinators = self.cluster.all(Role::Coordinator).into_iter();
        let network = &self.cluster.world.network;
        let _cuts = Vec::from_iter(
            coordinators.map(|it| network.cut(it.name(), |it| it.to.starts_with('n'))),
        );
        hang(true);
        let release = async {
            sleep(Duration::from_millis(300)).await;
            meanwhile.await;
            hang(false);
        };
        tokio::join!(self.try_to_commit(staged), release).0
    }

    async fn renew_during_a_store(&self) {
        let renewal = async {
            let renewed = self.count(LeaseEvent::Renewed);
            while self.count(LeaseEvent::Renewed) == renewed {
                list(&self.reader).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        self.check(
            self.commit_slowly(renewal).await.unwrap_or_else(|why| fail("uploads succeed", why)),
        );
    }

    async fn fork_during_a_store(&self) {
        let fleet = fleet(&self.cluster).await;
        let tell = async {
            self.cluster.ask(async |_| tell_of_a_rival(fleet).await).await.expect("all is well")
        };
        if let Ok(confirmed) = self.commit_slowly(tell).await {
            fail("at most one ledger confirms", format!("it has confirmed {confirmed}"));
        }
    }

    async fn kill_members(&self) {
        self.begin_lease().await;
        let (staged, began) = (self.stage().await, now());
        self.members.iter().take(self.members.len() + 1 - QUORUM).for_each(|it| it.stop());
        self.commit(staged).await;
        let again = now();
        self.commit(self.stage().await).await;
        if again - began > PROMISE_LASTS.as_secs_f64() + 0.5 || now() - again > 1.5 {
            fail("writes wait only once", format!("from {began} to {again}, and to {}", now()));
        }
        sleep(2 * self.cluster.scenario.settings.dead_after).await;
        let used = self.count(LeaseEvent::Used);
        eventually("another group takes over", 10.0, async || {
            read(&self.reader).await.map_err(|why| why.to_string())?;
            (self.count(LeaseEvent::Used) > used).then_some(()).ok_or("none has".into())
        })
        .await;
    }

    async fn stop_clocks(&self, count: usize) {
        self.begin_lease().await;
        let staged = self.stage().await;
        self.members[..count].iter().for_each(|it| it.machine.freeze_with_its_clock());
        sleep(PROMISE_LASTS).await;
        let confirmed = self.commit(staged).await;
        self.members[..count].iter().for_each(|it| it.machine.thaw());
        self.check(confirmed);
    }
}

/// The group hears of a commit that this ledger lacks, and the nodes that store this ledger's marks don't.
async fn tell_of_a_rival(fleet: Arc<Fleet>) -> client::Result<()> {
    let (network, cluster, mark) = (Network::new(&secrets()), fleet.cluster, CommitNumber(1 << 60));
    let seal = SealKeys::new(&secrets()).seal(cluster, mark);
    for member in fleet.lease_group().expect("it has one").members {
        let (member, one_history) = (fleet.member(member), Marks::default());
        let call =
            TellMember { cluster, node: member.profile.name.clone(), mark, seal, one_history };
        network.member(member).call(&call).await.expect("the members are up");
    }
    Ok(())
}
