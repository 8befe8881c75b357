//! Runs one machine's roles.

use std::{
    env,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::process::Command;
use tokio_util::sync::CancellationToken;
use toml::Table;

use super::{
    apart::apart,
    disks, files,
    hosts::{Host, Hosts, Role, loopback, metrics_port},
    ledger, pack, settings,
    supervisor::{keep_running, retry},
};
use crate::{log_queue::log, process};

#[derive(clap::Args)]
pub struct Up {
    /// This machine's folder from `pack`
    #[arg(value_name = "CONFIG")]
    folder: PathBuf,
    /// Where it keeps everything. The nodes' disks are mounted on DATA/node-0, DATA/node-1…
    data: PathBuf,
    /// Its line in the list [default: the one with its name, or one of its addresses]
    host: Option<String>,
    /// Run only these of its roles, as for a rebuild of the ledger
    #[arg(long, env = "SHARDTIDE_ONLY", value_name = "ROLE", value_delimiter = ',')]
    only: Vec<Role>,
}

pub struct Machine {
    pub config: PathBuf,
    pub data: PathBuf,
    pub hosts: Hosts,
    pub host: Host,
    /// By the list of hosts, whichever roles run now.
    is_coordinators: bool,
    /// By its path, so that a process that is restarted after an upgrade is the new program.
    program: PathBuf,
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let (config, data) = (disks::resolve(&self.folder)?, disks::resolve(&self.data)?);
        ensure!(config != data, "CONFIG and DATA must be two folders");
        let hosts = Hosts::read(&config)?;
        settings::check(&config)?;
        let mut host = find(&hosts, self.host, &config)?;
        let is_coordinators = host.roles.contains(&Role::Coordinator);
        host.roles.retain(|role| self.only.is_empty() || self.only.contains(role));

        let (stop, interruption) = (CancellationToken::new(), process::interruption()?);
        let stopper = stop.clone().drop_guard();
        tokio::spawn(async move {
            interruption.await;
            drop(stopper);
        });
        // CONFIG may be read-only, or be replaced by a new pack.
        let name = format!("mounts-{}", host.name);
        let notes = [config.join(&name), process::state_home().join("shardtide-fleet").join(&name)];
        let mounted = retry("fleet", async || disks::require(&data, &notes));
        let Some(()) = stop.run_until_cancelled(mounted).await else { return Ok(()) };
        disks::note(&data, &notes)?;
        let lock = fs::create_dir_all(&data).and_then(|()| File::create(data.join("lock")));
        let lock = lock.with_context(|| format!("can't write in {}", data.display()))?;
        lock.try_lock().with_context(|| format!("{} is in use", data.display()))?;
        let program = env::current_exe()?;
        // A thread that a disk holds may use it until the process ends.
        let machine = Machine { config, data, hosts, host, is_coordinators, program };
        Box::leak(Box::new(machine)).run(stop).await
    }
}

fn find(hosts: &Hosts, given: Option<String>, config: &Path) -> Result<Host> {
    let names = match given {
        Some(name) => vec![name],
        None => crate::roles::hosts((Ipv4Addr::UNSPECIFIED, 0).into())?,
    };
    let is_this = |host: &&Host| names.iter().any(|it| it.eq_ignore_ascii_case(&host.name));
    let missing = || format!("this machine ({}) isn't in {}/hosts", names[0], config.display());
    hosts.0.iter().find(is_this).cloned().with_context(missing)
}

impl Machine {
    pub fn listen(&self, port: u16) -> SocketAddr {
        (loopback(&self.host.name).unwrap_or(Ipv4Addr::UNSPECIFIED), port).into()
    }

    fn has(&self, role: Role) -> bool {
        self.host.roles.contains(&role)
    }

    /// Each role stops before those that it needs.
    async fn run(&'static self, stop: CancellationToken) -> Result<()> {
        let uses_ledger = self.hosts.with(Role::Ledger).count() > 0
            && (self.has(Role::Ledger) || self.is_coordinators);
        let access = uses_ledger.then(|| ledger::Access::prepare(self)).transpose()?;
        let access = access.map(|it| &*Box::leak(Box::new(it)));
        if self.is_coordinators && !self.has(Role::Coordinator) {
            // This writes its file, from which a rebuild takes the ledger's URL.
            self.coordinator(access)?;
        }
        let (drained, unused) = (CancellationToken::new(), CancellationToken::new());
        let gateway = async {
            if self.has(Role::Gateway) {
                keep_running(
                    "gateway",
                    &stop,
                    |_| true,
                    async || apart(async || self.gateway()).await,
                )
                .await;
            }
            stop.cancelled().await;
            drained.cancel();
        };
        let coordinator = async {
            if self.has(Role::Coordinator) {
                let prepare = async || apart(async move || self.coordinator(access)).await;
                keep_running("coordinator", &drained, |_| true, prepare).await;
            }
            drained.cancelled().await;
            unused.cancel();
        };
        let nodes = self.host.node_names().zip(0..);
        let nodes = join_all(nodes.map(|(name, disk)| self.run_node(name, disk, &drained)));
        let ledger = async {
            if let Some(access) = access.filter(|_| self.has(Role::Ledger)) {
                let unused = unused.clone();
                apart(async move || ledger::serve(self, access, &unused).await).await;
            }
        };
        tokio::join!(gateway, coordinator, nodes, ledger);
        Ok(())
    }

    /// A node keeps to the disk that it began with, so a new one takes a restart.
    async fn run_node(&'static self, name: String, disk: u16, stop: &CancellationToken) {
        let label = format!("node-{disk}");
        let prepare = async || {
            let name = name.clone();
            apart(async move || self.node(&name, disk)).await
        };
        while !stop.is_cancelled() {
            let (over, path) = (stop.child_token(), self.data.join(&label));
            let watch = async {
                disks::swap_of(&apart(async || disks::resolve(&path).unwrap_or(path)).await).await;
                log!("{label}: another disk is mounted, so it is restarted");
                over.cancel();
            };
            tokio::join!(
                keep_running(&label, &over, |_| true, &prepare),
                over.run_until_cancelled(watch)
            );
        }
    }

    /// `add` puts in the role's file what is secret, and what the operator may overrule.
    fn command(
        &self,
        role: Role,
        port: u16,
        secret: &str,
        add: impl FnOnce(&mut Table),
    ) -> Result<Command> {
        let mut settings = settings::of_role(&self.config, role)?;
        add(&mut settings);
        let (file, text) = (self.data.join(role.settings_file()), settings.to_string());
        // A full disk must not keep a process from being restarted.
        if !fs::read_to_string(&file).is_ok_and(|old| old == text) {
            files::replace(&file, text)?;
        }
        let mut command = Command::new(&self.program);
        command.arg(role.name()).arg("--config").arg(file);
        command.arg("--secret-file").arg(self.config.join(secret));
        command.arg(format!("--listen={}", self.listen(port)));
        command.arg(format!("--metrics={}", self.listen(metrics_port(port))));
        if role != Role::Coordinator {
            command.arg(format!("--coordinators={}", self.hosts.addresses(Role::Coordinator)));
        }
        if role != Role::Node {
            command.arg(format!("--name={}:{port}", self.host.name));
        }
        Ok(command)
    }

    fn gateway(&self) -> Result<Command> {
        let identity = self.config.join(pack::GATEWAY_IDENTITY);
        let mut command = self.command(Role::Gateway, Role::Gateway.port(), "secret", |table| {
            if pack::certifies(table, &self.host.name) && identity.exists() {
                for key in ["tls-certificate", "tls-key"] {
                    table.insert(key.into(), identity.display().to_string().into());
                }
            }
        })?;
        command.arg("--require-tls").arg("--coordinators-file").arg(self.data.join("coordinators"));
        Ok(command)
    }

    fn coordinator(&self, ledger: Option<&ledger::Access>) -> Result<Command> {
        self.command(Role::Coordinator, Role::Coordinator.port(), "secret", |table| {
            table.extend(ledger.map(|it| ("ledger".into(), it.url(&self.hosts).into())));
            let address = format!("{}:{}", self.host.name, Role::Coordinator.port());
            table.insert("advertise".into(), address.into());
            let metrics = |host| format!("{host}:{}", metrics_port(Role::Ledger.port()));
            let metrics = Vec::from_iter(self.hosts.with(Role::Ledger).map(metrics));
            table.insert("ledger-metrics".into(), metrics.into());
        })
    }

    fn node(&self, name: &str, disk: u16) -> Result<Command> {
        let (directory, notes) =
            (self.data.join(format!("node-{disk}")), [self.data.join("mounts")]);
        disks::require(&directory, &notes)?;
        disks::note(&directory, &notes)?;
        // A folder that wasn't packed has only the join secret. `status` warns of that.
        let own = format!("{name}.secret");
        let secret = [&own, "secret"].into_iter().find(|it| self.config.join(it).exists());
        let port = Role::Node.port() + disk;
        let mut command = self.command(Role::Node, port, secret.unwrap_or(&own), |table| {
            table.entry("require-mount").or_insert(loopback(&self.host.name).is_none().into());
        })?;
        let Host { name: host, rack, .. } = &self.host;
        command.arg(format!("--name={name}")).arg(format!("--advertise={host}:{port}"));
        command.arg(format!("--domain={}", rack.as_ref().unwrap_or(host)));
        command.arg("--data-dir").arg(directory);
        Ok(command)
    }
}
