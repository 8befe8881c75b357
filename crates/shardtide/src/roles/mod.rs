//! The commands that run a cluster's processes, on any machine.

mod discovery;
mod log;
mod mount;
pub mod secret;
pub mod service;

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use protocol::{
    fleet::Schedule,
    processes::{Register, Service as Role},
};
use serde::{Deserialize, Serialize};

use self::{
    discovery::{Discovery, registration},
    service::{Service, announce_ready, bind},
};
use crate::{failure::usage, memory, parameters::ClusterParameters, process};

/// Beyond one for each worker: a node's disk work must go on while a scan or a sync is slow.
const SPARE_DISK_THREADS: usize = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a new cluster's join secret, which its coordinators and gateways need, or a node's own
    Secret(secret::Command),
    /// Run a storage node, on one data directory
    Node(Node),
    /// Run a coordinator, which stands between the cluster and its ledger
    Coordinator(Coordinator),
    /// Run a gateway, which serves editors over HTTP and S3
    Gateway(Gateway),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Secret(secret) => secret.run(),
            Command::Node(node) => node.run(),
            Command::Coordinator(coordinator) => coordinator.run(),
            Command::Gateway(gateway) => gateway.run(),
        }
    }
}

#[derive(
    Clone, Copy, Default, PartialEq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum DiskKind {
    #[default]
    Auto,
    Hdd,
    Flash,
}

#[derive(clap::Args)]
pub struct Node {
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Refuse to start unless a file system is mounted on the data directory
    #[arg(long)]
    require_mount: bool,
    #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = crate::text::address)]
    coordinators: Vec<String>,
    /// Unique in the cluster [default: the host's name]
    #[arg(long)]
    name: Option<String>,
    #[arg(long, default_value = "0.0.0.0:7420", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where others reach it [default: --listen, with the host's name for 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// What it is likely to fail with, such as its rack [default: the host's name]
    #[arg(long)]
    domain: Option<String>,
    /// How much it may store, such as 18TB [default: the size of its disk]
    #[arg(long, value_name = "BYTES")]
    capacity: Option<ByteSize>,
    /// Whether its disk seeks
    #[arg(long, value_enum, default_value_t, value_name = "KIND")]
    disk_kind: DiskKind,
    /// With --threads 1, let calls gather for up to 0.14 s while the processors are full
    // It saves processor time where dozens of nodes share each core, and `local` turns it on there.
    // Where other programs fill the processors it would only add delay (`journal/full-processors.md`).
    #[arg(long)]
    batch_calls: bool,
    #[command(flatten)]
    service: Service,
}

impl Node {
    fn run(self) -> Result<()> {
        if self.require_mount {
            mount::require(&self.data_dir)?;
        }
        let Node {
            data_dir,
            coordinators,
            name,
            listen,
            advertise,
            domain,
            capacity,
            disk_kind,
            batch_calls,
            service,
            ..
        } = self;
        let host = host_name()?;
        let address = advertise.unwrap_or_else(|| reachable(listen, &host));
        let name = name.unwrap_or(host.clone());
        let about =
            registration(Role::Node, &name, host_in(&address).unwrap_or(&host), service.metrics);
        let discovery = Discovery::load(coordinators, Some(data_dir.join("coordinators")));
        let coordinators = discovery.addresses();
        let config = node::Config {
            name,
            data_dir,
            address,
            domain: domain.unwrap_or(host),
            capacity: capacity.map(|capacity| capacity.0),
            disk_kind: match disk_kind {
                DiskKind::Auto => None,
                DiskKind::Hdd => Some(node::DiskKind::Hdd),
                DiskKind::Flash => Some(node::DiskKind::Flash),
            },
            coordinators,
        };
        let mut runtime = service.runtime();
        runtime.max_blocking_threads(service.threads() + SPARE_DISK_THREADS);
        if batch_calls {
            host::moderate_this_thread().context("--batch-calls needs the scheduler's counters")?;
        }
        host::run_with_standby(&runtime.build()?, async move {
            let (secrets, network) = service.network(listen, secret::read_any)?;
            crate::privacy::hide(&config.data_dir);
            let node = node::Node::open(config, &secrets, network.clone())?;
            let (listener, stop) = service.listen(listen, |to| node.register(to)).await?;
            tokio::spawn(discovery.run(network, node.coordinators().clone(), about));
            let joining = node.clone();
            tokio::spawn(async move {
                joining.wait_until_joined().await;
                announce_ready();
            });
            node.run(listener, stop).await
        })?
    }
}

#[derive(clap::Args)]
pub struct Coordinator {
    /// sqlite://PATH or postgres://USER@HOST/DATABASE; keep one with a password in --config
    #[arg(long, value_name = "URL")]
    ledger: String,
    /// What `status` calls it [default: the host's name and the port]
    #[arg(long)]
    name: Option<String>,
    #[arg(long, default_value = "0.0.0.0:7410", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where others reach it [default: --listen, with the host's name for 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where the ledger's machines serve metrics, for /v1/targets
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = crate::text::address)]
    ledger_metrics: Vec<String>,
    #[command(flatten)]
    service: Service,
    #[command(flatten, next_help_heading = "If the ledger is new")]
    parameters: ClusterParameters,
    /// How often the epoch changes by itself, or `never`
    #[arg(long, default_value = "7d", value_name = "EVERY")]
    auto_epoch: Schedule,
}

impl Coordinator {
    fn run(self) -> Result<()> {
        let Coordinator {
            ledger,
            name,
            listen,
            advertise,
            ledger_metrics,
            service,
            parameters,
            auto_epoch,
        } = self;
        let (code, settings) = parameters.check(auto_epoch)?;
        // Transactions run where the ledger was opened. With a thread to itself, one that has the lock
        // never waits behind heartbeats.
        let mut transactions = tokio::runtime::Builder::new_multi_thread();
        let transactions =
            transactions.worker_threads(1).thread_name("ledger").enable_all().build()?;
        service.runtime().build()?.block_on(async {
            let (secrets, network) = service.network(listen, secret::read)?;
            crate::privacy::hide_ledger(&ledger);
            ::ledger::start_writers_with(&["ledger", "writer"]);
            let config = coordinator::Config { ledger: ledger.clone(), code, settings };
            let its_network = network.clone();
            let open =
                async move { coordinator::Coordinator::open(config, &secrets, its_network).await };
            let coordinator = transactions.spawn(open).await??;
            if std::env::var_os("SHARDTIDE_UNSAFE_LEDGER").is_some_and(|it| it == "1") {
                coordinator.allow_unsafe_ledger();
            }
            if let Err(refusal) = parameters.compare(settings, &coordinator.fleet()) {
                coordinator.close().await;
                return Err(refusal);
            }
            let code = coordinator.fleet().code;
            let (shards, tolerate, scheme) = (code.shards(), code.tolerance(), code.scheme());
            let grid_column = scheme.column();
            tracing::info!(shards, tolerate, grid_column, "the ledger's code is {}", scheme.name());
            let (listener, stop) = service.listen(listen, |to| coordinator.register(to)).await?;
            announce_ready();
            let (name, host) = (name_or_default(name, listen)?, host_name()?);
            let address = advertise.unwrap_or(reachable(listener.local_addr()?, &host));
            let host = host_in(&address).unwrap_or(&host);
            let about = registration(Role::Coordinator, &name, host, service.metrics);
            if !ledger_metrics.is_empty() {
                let warned = coordinator.clone();
                let warn = move |warnings| warned.warn_of_ledger_machines(warnings);
                tokio::spawn(crate::machine::watch_ledger_machines(ledger_metrics.clone(), warn));
            }
            let watched = coordinator.clone();
            let is_behind = move || watched.is_behind_by_a_promotion();
            tokio::spawn(recovery::catch_up_after_promotions(ledger, network.clone(), is_behind));
            let own = vec![reachable(listener.local_addr()?, "localhost")];
            let (peers, about) =
                (wire::AnyOf::new(&network, &own), Register { ledger_metrics, ..about });
            tokio::spawn(Discovery::load(own, None).run(network, peers, about));
            let track = coordinator.track_processes(name, address, hosts(listen)?, stop.clone());
            let (outcome, ()) = tokio::join!(coordinator.clone().run(listener, stop), track);
            coordinator.close().await;
            outcome
        })
    }
}

#[derive(clap::Args)]
pub struct Gateway {
    #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = crate::text::address)]
    coordinators: Vec<String>,
    /// Where it remembers the other coordinators that it learns of. The folder FILE.reads has its record of
    /// reads [default: in $XDG_STATE_HOME/shardtide, ~/.local/state/shardtide, or for root /var/lib/shardtide]
    #[arg(long, value_name = "FILE")]
    coordinators_file: Option<PathBuf>,
    /// What `status` calls it [default: the host's name and the port]
    #[arg(long)]
    name: Option<String>,
    #[arg(long, default_value = "0.0.0.0:7400", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where it serves S3 [default: the port after --listen]
    #[arg(long, value_name = "IP:PORT")]
    s3_listen: Option<SocketAddr>,
    #[command(flatten)]
    s3_domains: S3Domains,
    /// For the stripes in transit; transfers beyond it wait their turn
    /// [default: a quarter of the machine's]
    #[arg(long, value_name = "BYTES")]
    memory: Option<ByteSize>,
    /// Serve HTTPS, with this chain of certificates
    #[arg(long, value_name = "FILE.pem")]
    tls_certificate: Option<PathBuf>,
    #[arg(long, value_name = "FILE.pem")]
    tls_key: Option<PathBuf>,
    /// Refuse to start without a certificate, unless it listens only on loopback addresses
    #[arg(long)]
    require_tls: bool,
    /// Serve other machines without a certificate, on a network that nobody else can listen to. It overrules --require-tls
    #[arg(long)]
    allow_plain_http: bool,
    /// Take the client's address from `X-Forwarded-For`, if a request comes from one of these
    #[arg(long, value_name = "CIDR", value_delimiter = ',')]
    trusted_proxies: Vec<protocol::AddressRange>,
    #[command(flatten)]
    service: Service,
}

#[derive(Clone, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct S3Domains {
    /// The DNS names in S3 clients' endpoints. Buckets are served at NAME/BUCKET and at BUCKET.NAME
    #[arg(long, default_value = "localhost", value_name = "NAME", value_delimiter = ',')]
    pub s3_domain: Vec<String>,
}

impl S3Domains {
    pub fn check(&self) -> Result<s3::Domains> {
        s3::Domains::new(&self.s3_domain).map_err(|why| usage(format!("--s3-domain: {why}")))
    }
}

impl Gateway {
    fn run(self) -> Result<()> {
        let Gateway {
            coordinators,
            coordinators_file,
            name,
            listen,
            s3_listen,
            s3_domains,
            memory,
            tls_certificate,
            tls_key,
            require_tls,
            allow_plain_http,
            trusted_proxies,
            service,
        } = self;
        let s3_listen = s3_listen.unwrap_or((listen.ip(), listen.port().wrapping_add(1)).into());
        let tls = match (tls_certificate, tls_key) {
            (Some(certificate), Some(key)) => Some(gateway::Tls { certificate, key }),
            (None, None) => None,
            _ => return Err(usage("--tls-certificate and --tls-key go together")),
        };
        let is_exposed = [listen, s3_listen].iter().any(|it| !it.ip().to_canonical().is_loopback());
        let is_for_loopback = !allow_plain_http && is_exposed && tls.is_none();
        if require_tls && is_for_loopback {
            return Err(usage(
                "tokens would cross the network in the clear; set tls-certificate and tls-key in \
                 gateway.toml, or else allow-plain-http = true",
            ));
        }
        let memory = memory.map_or(memory::gateways_share()?, |bytes| bytes.0).try_into()?;
        memory::keep_freed_memory(memory)?;
        let (threads, memory) = memory::afford_threads(service.threads(), memory);
        let service = service.with_threads(threads);
        erasure::WorkerPool::limit(threads);
        let (name, host) = (name_or_default(name, listen)?, host_name()?);
        let about =
            registration(Role::Gateway, &name, host_in(&name).unwrap_or(&host), service.metrics);
        let usual = process::state_home().join(format!("shardtide/coordinators-of-{listen}"));
        let coordinators_file = coordinators_file.unwrap_or(usual);
        let reads_folder = coordinators_file.with_added_extension("reads");
        let discovery = Discovery::load(coordinators, Some(coordinators_file));
        let coordinators = discovery.addresses();
        let config = gateway::Config {
            name,
            hosts: hosts(listen)?,
            coordinators,
            memory,
            tls,
            is_for_loopback,
            s3_domains: s3_domains.check()?,
            trusted_proxies,
            reads_folder,
        };
        let mut runtime = service.runtime();
        // They only compute, and each keeps its own encoders and its own heap.
        runtime.max_blocking_threads(service.threads() + 1).build()?.block_on(async {
            let (secrets, network) = service.network(listen, secret::read)?;
            let gateway = gateway::Gateway::open(config, secrets, network.clone())?;
            let (listener, stop) = service.listen(listen, |to| gateway.register(to)).await?;
            let s3_listener = bind(s3_listen).await?;
            tokio::spawn(discovery.run(network, gateway.coordinators().clone(), about));
            announce_ready();
            gateway.run(listener, s3_listener, stop).await
        })
    }
}

fn host_name() -> Result<String> {
    Ok(nix::unistd::gethostname()?.to_string_lossy().into_owned())
}

/// If the text is `HOST:PORT`.
fn host_in(address: &str) -> Option<&str> {
    address.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map(|(host, _)| host)
}

/// The address, with `host` for 0.0.0.0.
fn reachable(listen: SocketAddr, host: &str) -> String {
    match listen.ip().is_unspecified() {
        true => format!("{host}:{}", listen.port()),
        false => listen.to_string(),
    }
}

/// The same at each start, so that a process that comes back is not taken for another.
fn name_or_default(name: Option<String>, listen: SocketAddr) -> Result<String> {
    let host = nix::unistd::gethostname()?;
    Ok(name.unwrap_or_else(|| format!("{}:{}", host.to_string_lossy(), listen.port())))
}

/// All that a node on this machine may have for a host, the likeliest first.
pub fn hosts(listen: SocketAddr) -> Result<Vec<String>> {
    let name = host_name()?;
    // A service may be denied the list.
    let interfaces = nix::ifaddrs::getifaddrs().into_iter().flatten();
    let addresses = interfaces.filter_map(|interface| {
        let address = interface.address?;
        let v6 = || Some(address.as_sockaddr_in6()?.ip().into());
        address.as_sockaddr_in().map(|it| IpAddr::from(it.ip())).or_else(v6)
    });
    let addresses = [listen.ip()].into_iter().chain(addresses).filter(|it| !it.is_unspecified());
    Ok([name].into_iter().chain(addresses.map(|it| it.to_string())).collect())
}
