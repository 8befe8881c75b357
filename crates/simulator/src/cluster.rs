//! The simulated cluster, and the history of what happens to it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use client::Client;
use protocol::{
    fleet::Fleet,
    fsck::{FsckJob, FsckScope, StartFsck},
};
use rand::random_range;
use testkit::{
    fault::Role,
    history::{Event, Moment},
};
use tokio::{sync::Notify, time::sleep};

use crate::{
    database::Database,
    report::fail,
    scenario::Scenario,
    server::{Program, Server, address_of},
    truth::Truth,
    world::{Machine, World, now, trace},
};

/// Far more than a run stores. Full disks are a fault of their own.
const LEAST_CAPACITY: u64 = 1 << 36;

pub struct Cluster {
    pub scenario: Scenario,
    pub world: Arc<World>,
    pub ledger: Database,
    pub truth: Truth,
    /// Tells of each switch and each upload as it begins, so that faults can be aimed at them.
    pub activity: Notify,
    /// The operator's gateway, which no fault is dealt to.
    pub console: Rc<Server>,
    /// When the newest upload that has succeeded began.
    pub last_saved: Cell<Moment>,
    /// When a fault first took more data than the promises allow for.
    pub data_lost_at: Cell<Option<Moment>>,
    /// The addresses that nodes have moved away from, and that no other has taken.
    pub vacancies: RefCell<Vec<String>>,
    servers: RefCell<BTreeMap<String, Rc<Server>>>,
    nodes_added: Cell<usize>,
    history: RefCell<Vec<Event>>,
}

impl Cluster {
    pub fn start(scenario: Scenario) -> Rc<Cluster> {
        let world = Arc::new(World::new(scenario.timing));
        let cluster = Rc::new(Cluster {
            console: Server::new(Machine::new(&world, "console"), Program::Gateway),
            truth: Truth::new(&scenario),
            scenario,
            world,
            ledger: Database::new(),
            activity: Notify::new(),
            last_saved: Cell::new(0.0),
            data_lost_at: Cell::new(None),
            vacancies: RefCell::default(),
            servers: RefCell::default(),
            nodes_added: Cell::new(0),
            history: RefCell::default(),
        });
        let Scenario { coordinators, gateways, nodes, .. } = cluster.scenario;
        (0..coordinators).for_each(|i| _ = cluster.add(format!("c{i}"), Program::Coordinator));
        (0..gateways).for_each(|i| _ = cluster.add(format!("g{i}"), Program::Gateway));
        (0..nodes).for_each(|_| _ = cluster.add_node());
        cluster.console.start(&cluster);
        cluster
    }

    pub fn add_node(self: &Rc<Self>) -> Rc<Server> {
        let number = self.nodes_added.replace(self.nodes_added.get() + 1);
        let domain = format!("rack{}", self.scenario.domains.map_or(number, |all| number % all));
        let capacity = LEAST_CAPACITY * random_range(1..=self.scenario.size_spread);
        self.add(format!("n{number}"), Program::Node { domain, capacity })
    }

    fn add(self: &Rc<Self>, name: String, program: Program) -> Rc<Server> {
        let server = Server::new(Machine::new(&self.world, &name), program);
        if let Some(address) = self.vacancies.borrow_mut().pop() {
            server.address.replace(address);
            server.has_taken_an_address.set(true);
        }
        self.servers.borrow_mut().insert(name, server.clone());
        server.start(self);
        server
    }

    /// Carries a node away for good, with its disk.
    pub fn unplug(&self, node: &Server) {
        node.stop();
        self.servers.borrow_mut().remove(node.name());
        self.world.network.forget(&node.address.borrow());
    }

    pub fn server(&self, name: &str) -> Option<Rc<Server>> {
        self.servers.borrow().get(name).cloned()
    }

    /// All but the console.
    pub fn servers(&self) -> Vec<Rc<Server>> {
        self.servers.borrow().values().cloned().collect()
    }

    pub fn all(&self, role: Role) -> Vec<Rc<Server>> {
        self.servers.borrow().values().filter(|it| it.role() == role).cloned().collect()
    }

    pub fn coordinator_addresses(&self) -> Vec<String> {
        (0..self.scenario.coordinators).map(|i| address_of(&format!("c{i}"))).collect()
    }

    /// As the console last heard of it.
    pub fn fleet(&self) -> Option<Arc<Fleet>> {
        Some(self.console.client()?.view().ok()?.fleet)
    }

    /// Makes an operator's calls, from the console.
    pub async fn ask<T: Send + 'static, F>(
        &self,
        calls: impl FnOnce(Arc<Client>) -> F,
    ) -> Result<T, String>
    where
        F: Future<Output = client::Result<T>> + Send + 'static,
    {
        let console = self.console.process().zip(self.console.client());
        let (process, client) = console.ok_or("the console is not running")?;
        let answer = process.spawn(calls(client)).await.map_err(|_| "the console has stopped")?;
        answer.map_err(|error| error.to_string())
    }

    /// Starts an `fsck`, and waits for it through whatever happens to the coordinators.
    pub async fn fsck(&self, scope: FsckScope) -> Result<FsckJob, String> {
        self.ask(async |client| {
            let id = client.command(StartFsck { scope }).await?;
            loop {
                match client.await_fsck(id, Duration::MAX).await {
                    Err(client::Error::Unavailable(..)) => sleep(Duration::from_millis(200)).await,
                    ended => return ended,
                }
            }
        })
        .await
    }

    pub fn record(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("plain data");
        tracing::debug!("{line}");
        trace::note_bytes(line.as_bytes());
        self.history.borrow_mut().push(event);
    }

    pub fn take_history(&self) -> Vec<Event> {
        self.history.take()
    }
}

/// Tries until it works. If it hasn't within the limit, in seconds, the run has failed.
pub async fn eventually<T>(
    what: &str,
    limit: f64,
    mut attempt: impl AsyncFnMut() -> Result<T, String>,
) -> T {
    let deadline = now() + limit;
    loop {
        match attempt().await {
            Ok(done) => return done,
            Err(why) if now() > deadline => fail(what, format!("after {limit:.0} s, {why}")),
            Err(_) => sleep(Duration::from_millis(200)).await,
        }
    }
}
