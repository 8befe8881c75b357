//! Keeping track of the gateways, the coordinators and the ledger's standbys, for operators.
//!
//! A gateway calls one coordinator, so they pool what they have heard in a document of the ledger.
//! That changes every few seconds, and so is no part of the fleet's state, which gateways follow.

mod directory;
pub(crate) mod table;
mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::FutureExt;
use ledger::Prefetch;
use parking_lot::Mutex;
use protocol::{
    Bottleneck, RpcError,
    processes::{Announce, ProcessRole, ProcessState, ProcessStatus},
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::table::{MOST_PROCESSES, ProcessTable, Standbys};
use crate::{Coordinator, warnings::list};

const DOCUMENT: &str = "processes";

const LONGEST_NAME: usize = 100;

/// The table is written every few seconds, and a machine may have an address for each container.
const MOST_HOSTS: usize = 16;

/// A stop doesn't wait longer than this for a ledger that may be stopping too.
const GOODBYE_WITHIN: Duration = Duration::from_secs(1);

type Heard = BTreeMap<(ProcessRole, String), (Instant, Announce)>;

#[derive(Default)]
pub struct Processes {
    /// Since this coordinator last wrote to the ledger.
    heard: Mutex<Heard>,
    /// As of then.
    report: Mutex<Vec<ProcessStatus>>,
    recorded_runs: Mutex<BTreeSet<u64>>,
    /// Held for each write, so that reports are adopted in order.
    writing: tokio::sync::Mutex<()>,
    /// This coordinator's own.
    address: OnceLock<String>,
    pub directory: directory::Directory,
}

impl Processes {
    pub fn report(&self) -> Vec<ProcessStatus> {
        self.report.lock().clone()
    }

    fn adopt(&self, report: Vec<ProcessStatus>) {
        let before = std::mem::replace(&mut *self.report.lock(), report.clone());
        for ProcessStatus { role, name, state, .. } in report {
            let was = before.iter().find(|old| old.role == role && old.name == name);
            let role = role.label();
            match state {
                _ if was.is_some_and(|old| old.state == state) => {}
                ProcessState::Running => tracing::info!("the {role} {name} is running"),
                ProcessState::Stopped => tracing::info!("the {role} {name} has stopped"),
                ProcessState::Dead => tracing::warn!("the {role} {name} counts as dead"),
            }
        }
    }
}

fn just_heard(role: ProcessRole, mut announce: Announce) -> Heard {
    announce.name.truncate(announce.name.floor_char_boundary(LONGEST_NAME));
    announce.hosts.retain(|host| host.len() <= LONGEST_NAME);
    announce.hosts.truncate(MOST_HOSTS);
    [((role, announce.name.clone()), (Instant::now(), announce))].into()
}

fn report_of(table: &ProcessTable, txn: &ledger::Txn) -> Vec<ProcessStatus> {
    // Twice a node's timeout, since a gateway's announcements are sent and recorded half as often.
    table.report(txn.now(), 2 * txn.fleet().dead_after(txn.now()))
}

impl Coordinator {
    pub(crate) async fn announce(self: Arc<Self>, announce: Announce) -> Result<(), RpcError> {
        // Without the ledger it can't record the announcement, and the gateway should try another.
        self.with_cache(|_| ())?;
        let is_new = !self.processes.recorded_runs.lock().contains(&announce.run);
        // A stop won't be announced again, and an upgrade's finish goes by the ledger alone.
        if announce.stopping || is_new {
            return Ok(self
                .pool(just_heard(ProcessRole::Gateway, announce), Standbys::default())
                .await?);
        }
        let mut heard = self.processes.heard.lock();
        if heard.len() < MOST_PROCESSES {
            heard.extend(just_heard(ProcessRole::Gateway, announce));
        }
        Ok(())
    }

    /// Keeps the table current, with this coordinator in it under a name, until it has stopped.
    pub async fn track_processes(
        &self,
        name: String,
        address: String,
        hosts: Vec<String>,
        stop: CancellationToken,
    ) {
        self.processes.address.get_or_init(|| address.clone());
        let run = rand::random();
        let news = |stopping| {
            let mut heard = std::mem::take(&mut *self.processes.heard.lock());
            let announce = Announce {
                name: name.clone(),
                run,
                stopping,
                unready: None,
                hosts: hosts.clone(),
                can_read: false,
                shedding: None,
                address: Some(address.clone()),
                newest_version: protocol::ClusterVersion::newest(),
            };
            heard.extend(just_heard(ProcessRole::Coordinator, announce));
            heard
        };
        let pause = || sleep(2 * self.fleet().settings.heartbeat());
        // Apart from the rest, or a server that is away would make this coordinator seem dead.
        let (servers, streaming) = (self.ledger.servers(), Mutex::new(vec![]));
        let ask_servers = async {
            while servers.len() > 1 {
                let found = self.ledger.reader().streaming_servers().await;
                *streaming.lock() = found;
                pause().await;
            }
        };
        let keep_current = async {
            loop {
                let standbys = if servers.len() > 1 {
                    Standbys::among(servers, self.ledger.primary(), &streaming.lock())
                } else {
                    let streaming = self.ledger.reader().standbys().await.unwrap_or_default();
                    Standbys { streaming, ..Standbys::default() }
                };
                self.pool(news(false), standbys).await.ok();
                pause().await;
            }
        };
        stop.run_until_cancelled(async { tokio::join!(keep_current, ask_servers) }).await;
        timeout(GOODBYE_WITHIN, self.pool(news(true), Standbys::default())).await.ok();
    }

    async fn pool(&self, heard: Heard, standbys: Standbys) -> ledger::Result<()> {
        let _turn = self.processes.writing.lock().await;
        let report = self.ledger.transact(vec![Prefetch::document(DOCUMENT)], |txn| {
            async move {
                let now = txn.now();
                let mut table: ProcessTable = txn.document(DOCUMENT).await?.unwrap_or_default();
                for ((role, _), (when, announce)) in heard {
                    table.hear(role, announce, now.saturating_sub(when.elapsed()));
                }
                table.hear_standbys(standbys, now);
                table.prune(now);
                txn.set_short_document(DOCUMENT, &table);
                Ok((report_of(&table, txn), table.addresses().collect(), table.runs().collect()))
            }
            .boxed()
        });
        let (report, addresses, runs) = report.await?;
        *self.processes.recorded_runs.lock() = runs;
        self.processes.directory.confirm(addresses);
        self.processes.adopt(report);
        Ok(())
    }
}

/// Those that they have announced, and those in their names: `HOST:PORT`, or `NAME at HOST` for a
/// standby that isn't in the ledger's URL.
pub fn hosts(processes: &[ProcessStatus]) -> impl Iterator<Item = &str> {
    let wanted = processes.iter().filter(|process| process.state != ProcessState::Stopped);
    wanted.flat_map(|ProcessStatus { name, hosts, .. }| {
        let named = match name.split_once(" at ") {
            Some((_, host)) => host.split(' ').next().unwrap_or(host),
            None => name.rsplit_once(':').map_or(&name[..], |(host, _)| host),
        };
        hosts.iter().map(String::as_str).chain([named])
    })
}

/// One warning for each role that has dead processes, one for gateways that aren't ready, and one
/// for each bottleneck.
pub fn warnings(processes: &[ProcessStatus]) -> Vec<String> {
    let dead = ProcessRole::ALL.into_iter().filter_map(|role| {
        let dead = processes.iter().filter(|p| p.role == role && p.state == ProcessState::Dead);
        let names = few(dead.map(|process| process.name.clone()))?;
        Some(match role {
            ProcessRole::Gateway => format!("Dead gateways: {names}. Start them again."),
            ProcessRole::Coordinator => format!("Dead coordinators: {names}. Start them again."),
            ProcessRole::Standby => format!(
                "Standbys of the ledger that no longer stream: {names}. Start them again, or \
                 replace one that was promoted."
            ),
        })
    });
    let unready = processes.iter().filter_map(|process| {
        Some(format!("{} (cause: {})", process.name, process.unready?.label()))
    });
    let unready = few(unready)
        .map(|names| format!("Gateways that can't save uploads: {names}. Their /readyz says why."));
    let shedding = Bottleneck::ALL.into_iter().filter_map(|bottleneck| {
        let gateways = processes.iter().filter(|process| process.shedding == Some(bottleneck));
        let names = few(gateways.map(|process| process.name.clone()))?;
        Some(format!("Gateways are shedding load: {names}. The bottleneck is {bottleneck}."))
    });
    dead.chain(unready).chain(shedding).collect()
}

fn few(names: impl Iterator<Item = String>) -> Option<String> {
    Some(list(&Vec::from_iter(names))).filter(|names| !names.is_empty())
}
