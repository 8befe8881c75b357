//! A machine with its role, and a supervisor that starts its process again whenever that ends.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use client::Client;
use coordinator::Coordinator;
use node::Node;
use parking_lot::Mutex;
use prometheus_client::{encoding::text, registry::Registry};
use protocol::{CommitNumber, NodeIdentity, Secret, Secrets, Serial, read_leases::LeaseKey};
use store::{Store, memory::MemoryDisk};
use testkit::{
    fault::{Kind, Role},
    history::{Event, Moment},
};
use tokio::{task::spawn_local, time::sleep};
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::{
    cluster::Cluster,
    scenario::Scenario,
    world::{Machine, Process, now},
};

/// After a process has ended by itself.
const RESTART_AFTER: Duration = Duration::from_millis(500);

const GATEWAY_MEMORY: usize = 256 << 20;

pub fn secrets() -> Secrets {
    Secret([1; 32]).into()
}

/// One node in four has the join secret, as in a fleet that is moving over.
fn secrets_of_node(name: &str) -> Secrets {
    let number = name.trim_start_matches('n').parse().expect("nodes are numbered");
    let serial = Serial { date: 0, random: number };
    match number % 4 {
        3 => secrets(),
        _ => secrets().for_node(NodeIdentity { name: name.into(), serial }),
    }
}

pub fn address_of(name: &str) -> String {
    format!("{name}:1")
}

#[derive(Clone)]
pub enum Program {
    Node {
        domain: String,
        capacity: u64,
    },
    Coordinator,
    /// The client library, which is all of a gateway but HTTP.
    Gateway,
}

pub struct Server {
    pub machine: Arc<Machine>,
    /// The operator means to undo its retirement, so it is not to be unplugged.
    pub will_return: Cell<bool>,
    /// The node that a gateway's latest bad link was to.
    pub bad_link_to: RefCell<String>,
    pub address: RefCell<String>,
    /// It is, or has been, at one that was another node's.
    pub has_taken_an_address: Cell<bool>,
    /// Its identity has rotted or a rebuild has left it out, and it has not joined since.
    pub is_estranged: Cell<bool>,
    /// The operator has retired it while `status` named it as left out, and it has not joined since.
    pub is_written_off: Cell<bool>,
    program: Program,
    process: RefCell<Option<Arc<Process>>>,
    /// Set by each process, once it has opened them.
    handles: Arc<Mutex<Handles>>,
    /// It runs while each stop has had its start.
    stops: Cell<usize>,
    faults: RefCell<BTreeMap<Kind, Fault>>,
    /// When each kind of fault was last healed.
    ended: RefCell<BTreeMap<Kind, Moment>>,
    /// Its disk may have lost bytes, so its store may lose slivers at any later time.
    damaged: Cell<bool>,
    /// And only reading them would show it.
    spoiled: Cell<bool>,
    /// The files that the last fault of that kind has deleted or cut.
    pub harmed_files: RefCell<BTreeSet<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Disabled {
    pub since: Moment,
    pub noticed_by: Moment,
}

struct Fault {
    since: Moment,
    for_good: bool,
}

#[derive(Default)]
struct Handles {
    store: Option<Store>,
    metrics: Registry,
    client: Option<Arc<Client>>,
    node: Option<Arc<Node>>,
    /// How many processes have opened the store.
    openings: u64,
    is_open: bool,
    /// The node has joined, or the coordinator has opened the ledger.
    has_started: bool,
}

impl Server {
    /// It has yet to be started.
    pub fn new(machine: Arc<Machine>, program: Program) -> Rc<Server> {
        let (process, handles, faults, ended, damaged, will_return) = Default::default();
        let stops = Cell::new(1);
        Rc::new(Server {
            address: address_of(&machine.name).into(),
            has_taken_an_address: Cell::new(false),
            is_estranged: Cell::new(false),
            is_written_off: Cell::new(false),
            spoiled: Cell::new(false),
            harmed_files: RefCell::default(),
            machine,
            will_return,
            bad_link_to: RefCell::default(),
            program,
            process,
            handles,
            stops,
            faults,
            ended,
            damaged,
        })
    }

    pub fn name(&self) -> &str {
        &self.machine.name
    }

    pub fn role(&self) -> Role {
        match self.program {
            Program::Node { .. } => Role::Node,
            Program::Coordinator => Role::Coordinator,
            Program::Gateway => Role::Gateway,
        }
    }

    pub fn process(&self) -> Option<Arc<Process>> {
        self.process.borrow().clone()
    }

    /// That of the last process, which still shows what was durable when that ended.
    pub fn store(&self) -> Option<Store> {
        self.handles.lock().store.clone()
    }

    pub fn openings(&self) -> u64 {
        self.handles.lock().openings
    }

    /// Whether the process that is running has opened its store.
    pub fn is_open(&self) -> bool {
        self.handles.lock().is_open
    }

    /// Whether the process that is running has got through its start.
    pub fn has_started(&self) -> bool {
        self.handles.lock().has_started
    }

    /// A running node's, as Prometheus would get them.
    pub fn metrics(&self) -> String {
        let mut page = String::new();
        text::encode(&mut page, &self.handles.lock().metrics).expect("a string takes any text");
        page
    }

    pub fn client(&self) -> Option<Arc<Client>> {
        self.handles.lock().client.clone()
    }

    /// A node's, by its own clock, each with its highest mark.
    pub fn running_leases(&self) -> Vec<(LeaseKey, CommitNumber)> {
        let running = self.process().zip(self.handles.lock().node.clone());
        running.map_or(vec![], |(process, node)| host::enter(process, || node.running_leases()))
    }

    pub fn has_fault(&self, like: impl Fn(Kind) -> bool) -> bool {
        self.faults.borrow().keys().copied().any(like)
    }

    /// By the fault that `status` should notice first.
    pub fn disabled(&self, scenario: &Scenario) -> Option<Disabled> {
        let faults = self.faults.borrow();
        let disabling = faults.iter().filter(|(kind, _)| kind.disables());
        let each = disabling.map(|(&kind, &Fault { since, .. })| {
            let ended = self.ended.borrow();
            let hidden_until =
                ended.iter().filter(|(other, _)| other.resets(kind)).map(|(_, at)| *at);
            let is_hidden = faults.keys().any(|other| other.hides(kind));
            let masked = faults.iter().filter(|(other, _)| other.masks(kind));
            let anew = hidden_until.chain(masked.map(|(_, it)| it.since));
            let from = if is_hidden { now() } else { anew.fold(since, f64::max) };
            Disabled { since, noticed_by: from + scenario.time_to_notice(kind) }
        });
        each.min_by(|a, b| a.noticed_by.total_cmp(&b.noticed_by))
    }

    pub fn is_beyond_repair(&self) -> bool {
        self.faults.borrow().values().any(|fault| fault.for_good)
    }

    /// Whether it has a fault that can get in its way, or has had one since this moment.
    pub fn was_impaired_after(&self, moment: Moment) -> bool {
        self.has_fault(|kind| kind != Kind::Clock)
            || self.ended.borrow().iter().any(|(kind, at)| *kind != Kind::Clock && *at > moment)
    }

    /// The same, but a slow disk is no failure.
    pub fn failed_after(&self, moment: Moment) -> bool {
        let fails = |kind| !matches!(kind, Kind::Clock | Kind::SlowDisk);
        self.has_fault(fails)
            || self.ended.borrow().iter().any(|(&kind, &at)| fails(kind) && at > moment)
    }

    pub fn had_after(&self, kind: Kind, moment: Moment) -> bool {
        self.has_fault(|other| other == kind) || self.ended.borrow().get(&kind) > Some(&moment)
    }

    /// Whether a gateway has had a bad link to this node since this moment.
    pub fn had_bad_link(&self, node: &Server, moment: Moment) -> bool {
        self.had_after(Kind::BadLink, moment) && *self.bad_link_to.borrow() == node.name()
    }

    pub fn note_fault(&self, kind: Kind, for_good: bool) {
        self.faults.borrow_mut().insert(kind, Fault { since: now(), for_good });
    }

    pub fn note_healed(&self, kind: Kind) {
        self.faults.borrow_mut().remove(&kind);
        self.ended.borrow_mut().insert(kind, now());
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged.get()
    }

    pub fn note_damaged(&self) {
        self.damaged.set(true);
    }

    pub fn is_spoiled(&self) -> bool {
        self.spoiled.get()
    }

    pub fn note_spoiled(&self) {
        self.spoiled.set(true);
    }

    /// It must have been stopped.
    pub fn replace_disk(&self, disk: MemoryDisk) {
        self.handles.lock().store = None;
        disk.state().cut_power();
        std::mem::swap(&mut *self.machine.disk.state(), &mut disk.state());
    }

    /// Kills the process, and keeps it from being started again.
    pub fn stop(&self) {
        self.stops.set(self.stops.get() + 1);
        if std::mem::take(&mut self.handles.lock().has_started) {
            self.is_estranged.set(false);
            self.is_written_off.set(false);
        }
        self.handles.lock().is_open = false;
        self.handles.lock().client = None;
        self.handles.lock().node = None;
        self.handles.lock().metrics = Registry::default();
        if let Some(process) = self.process.take() {
            process.kill();
        }
    }

    pub fn start(self: &Rc<Self>, cluster: &Rc<Cluster>) {
        self.stops.set(self.stops.get() - 1);
        self.launch(cluster);
    }

    fn launch(self: &Rc<Self>, cluster: &Rc<Cluster>) {
        if self.stops.get() > 0 || self.process.borrow().is_some() {
            return;
        }
        let process = self.machine.start_process();
        let main = process.spawn(self.main(cluster, process.clone()));
        self.process.replace(Some(process));
        let (this, cluster, launched) = (self.clone(), cluster.clone(), now());
        spawn_local(async move {
            // If it was killed, then whoever did that sees to the rest.
            let Ok(ended) = main.await else { return };
            let had_started = this.has_started();
            this.stop();
            let how = ended.err().map_or("it stopped".into(), |error| format!("{error:#}"));
            tracing::info!("{} has exited: {how}", this.name());
            if this.is_written_off.get() && how.contains("secret has ended") {
                return cluster.unplug(&this);
            } else if this.may_be_turned_away(&cluster) && how.contains("empty")
                || this.has_lost_its_identity() && how.contains("lost its identity")
            {
                this.turn_away(&cluster, launched).await;
            } else {
                if !this.may_exit(&cluster, had_started) {
                    cluster.record(Event::Crashed { name: this.name().into(), how });
                }
                sleep(RESTART_AFTER).await;
            }
            this.start(&cluster);
        });
    }

    /// No fault ends a process that has started, but for the crash that halts its disk.
    fn may_exit(&self, cluster: &Cluster, had_started: bool) -> bool {
        let disk = self.machine.disk.state();
        let disk_fails = |kind| matches!(kind, Kind::FullDisk | Kind::NoWrites | Kind::NoReads);
        let cannot_start = match self.role() {
            Role::Node => self.has_fault(disk_fails) || disk.fail_at.is_some(),
            _ => cluster.ledger.is_restored(),
        };
        disk.is_halted() || !had_started && cannot_start
    }

    /// Nothing shows whose directory it is, or that the last rebuild had it.
    fn may_be_turned_away(&self, cluster: &Cluster) -> bool {
        self.is_estranged.get() && (self.is_damaged() || cluster.ledger.was_restored_after(0.0))
    }

    /// A fault has struck three of the four files that have it, and a crash has torn the last.
    fn has_lost_its_identity(&self) -> bool {
        let harmed = self.harmed_files.borrow();
        let count = |kind| harmed.iter().filter(|it| it.starts_with(kind)).count();
        let has_crashed = self.ended.borrow().keys().any(|kind| kind.restarts());
        (count("identity"), count("checkpoint")) == (1, 2)
            && has_crashed
            && !self.machine.disk.state().has_a_sound_identity()
    }

    /// The operator does as the refusal says, unless the node is no longer part of the cluster.
    async fn turn_away(&self, cluster: &Cluster, at: Moment) {
        self.is_estranged.set(false);
        if cluster.server(self.name()).is_none() {
            return std::future::pending().await;
        }
        let (name, kind) = (String::from(self.name()), Kind::Wipe);
        tracing::info!("{name} is emptied");
        cluster.truth.note_destroyed(cluster, self);
        self.replace_disk(MemoryDisk::drawn(rand::random()));
        cluster.record(Event::Fault { at, name: name.clone(), role: Role::Node, kind });
        self.ended.borrow_mut().insert(kind, now());
        cluster.record(Event::Healed { at: now(), name, kind });
    }

    fn main(
        &self,
        cluster: &Cluster,
        process: Arc<Process>,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (program, machine, handles) =
            (self.program.clone(), self.machine.clone(), self.handles.clone());
        let Scenario { code, settings, symbol_cache, .. } = cluster.scenario;
        let (ledger, coordinators) = (cluster.ledger.url(), cluster.coordinator_addresses());
        let address = self.address.borrow().clone();
        async move {
            let name = machine.name.clone();
            let is_node = matches!(program, Program::Node { .. });
            let secrets = if is_node { secrets_of_node(&name) } else { secrets() };
            let (network, never) = (Network::new(&secrets), CancellationToken::new());
            let listener = process.listen(&address);
            match program {
                Program::Node { domain, capacity } => {
                    let (data_dir, capacity) = (name.clone().into(), Some(capacity));
                    let config = node::Config {
                        name,
                        data_dir,
                        address,
                        domain,
                        capacity,
                        disk_kind: None,
                        coordinators,
                    };
                    let node = Node::open_on(machine.disk.clone(), config, &secrets, network)?;
                    symbol_cache.inspect(|&bytes| node.scale_symbol_cache(bytes));
                    handles.lock().store = Some(node.store().clone());
                    node.register(&mut handles.lock().metrics);
                    handles.lock().node = Some(node.clone());
                    handles.lock().openings += 1;
                    handles.lock().is_open = true;
                    let joining = node.clone();
                    host::spawn(async move {
                        joining.wait_until_joined().await;
                        handles.lock().has_started = true;
                    });
                    node.run(listener, never).await
                }
                Program::Coordinator => {
                    let config = coordinator::Config { ledger: ledger.clone(), code, settings };
                    let coordinator = Coordinator::open(config, &secrets, network.clone()).await?;
                    handles.lock().has_started = true;
                    let watched = coordinator.clone();
                    let is_behind = move || watched.is_behind_by_a_promotion();
                    host::spawn(recovery::catch_up_after_promotions(ledger, network, is_behind));
                    coordinator.run(listener, never).await
                }
                Program::Gateway => {
                    let client = Client::new(network, &coordinators, GATEWAY_MEMORY);
                    handles.lock().client = Some(client.clone());
                    tokio::join!(client.run(), client.keep_attesting());
                    Ok(())
                }
            }
        }
    }
}
