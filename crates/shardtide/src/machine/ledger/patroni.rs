//! Patroni, which runs this machine's PostgreSQL, and promotes it when its turn comes.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use reqwest::{Method, Response};
use serde_json::{Value, json};
use tokio::{process::Command, sync::Notify, time::sleep};
use tokio_util::sync::CancellationToken;

use super::{
    Access, ETCD_PORT, FOLDER, PATRONI_PORT, POSTGRES, access::postgres_programs,
    directory::Directory, etcd::Etcd, founding, lag, tuning,
};
use crate::machine::{
    hosts::Role,
    supervisor::{keep_running, output, retry},
    up::Machine,
};

/// As `deploy/patroni/shardtide_ha.py` names them in its log.
const REPAIRS: [&str; 4] = ["take_over", "replace_standby", "copy_anew", "undo_rewind"];

fn repair_in(line: &str) -> Option<&'static str> {
    let (action, _) = line.split_once("WARNING: repair ")?.1.split_once(':')?;
    REPAIRS.into_iter().find(|it| *it == action)
}

pub struct Patroni<'a> {
    machine: &'a Machine,
    access: &'a Access,
    file: PathBuf,
    repairs: Family<[(&'static str, &'static str); 1], Counter>,
}

impl<'a> Patroni<'a> {
    pub fn configure(machine: &'a Machine, access: &'a Access) -> Result<Patroni<'a>> {
        let file = machine.data.join(FOLDER).join("patroni.yml");
        let patroni = Patroni { machine, access, file, repairs: Family::default() };
        access.write(&patroni.copier(), include_str!("copy-standby.sh"))?;
        // JSON is YAML too.
        access.write(&patroni.file, &format!("{:#}\n", patroni.settings()?))?;
        Ok(patroni)
    }

    pub fn register(&self, registry: &mut Registry) {
        for action in REPAIRS {
            drop(self.repairs.get_or_create(&[("action", action)]));
        }
        let help = "What this server has done by itself about a fault of the ledger";
        registry.register("ledger_repairs", help, self.repairs.clone());
    }

    pub async fn run(&self, etcd: &Etcd<'_>, stop: &CancellationToken) {
        let stopping = Arc::new(Notify::new());
        let (notify_of_stop, repairs) = (stopping.clone(), self.repairs.clone());
        let filter = move |line: &str| {
            if let Some(action) = repair_in(line) {
                repairs.get_or_create(&[("action", action)]).inc();
            }
            if line.contains("received smart shutdown request") {
                notify_of_stop.notify_one();
            }
            // These come every second: from Patroni's loop, and from the coordinators' checks.
            !line.contains("INFO: no action.")
                && !line.contains("could not receive data from client")
        };
        let name = server_name(&self.machine.host.name);
        let chores = async {
            tokio::join!(
                self.require_standby(),
                lag::excuse(etcd, &name, || self.server()),
                self.finish_stop_when(&stopping)
            )
        };
        tokio::join!(
            keep_running("ledger", stop, filter, async || self.command(etcd).await),
            stop.run_until_cancelled(chores)
        );
    }

    pub async fn is_alive(&self) -> bool {
        self.call(Method::GET, "liveness", Value::Null).await.is_ok()
    }

    /// By `Disk` in `deploy/patroni/shardtide_watch.py`.
    pub async fn finds_disk_failing(&self) -> bool {
        self.server().await.is_ok_and(|it| it["tags"]["failing_disk"] == true)
    }

    async fn server(&self) -> Result<Value> {
        Ok(self.call(Method::GET, "patroni", Value::Null).await?.json().await?)
    }

    fn has_standbys(&self) -> bool {
        self.machine.hosts.with(Role::Ledger).count() > 1
    }

    /// Until etcd names a primary, whichever Patroni came first would become it, even with an
    /// empty or a stale database.
    async fn command(&self, etcd: &Etcd<'_>) -> Result<Command> {
        let version = output(self.access.command("patroni").arg("--version")).await;
        check_version(&version.context("install shardtide-ledger")?)?;
        let directory = Directory { machine: self.machine, access: self.access };
        directory.tidy()?;
        if !etcd.has_key(lag::SYNC).await? && !etcd.has_key(lag::LEADER).await? {
            if self.has_standbys() {
                let servers = founding::ask_all(self.machine, self.access).await?;
                let (founder, own) = (founding::founder(&servers)?, &self.machine.host.name);
                ensure!(founder == own, "waiting for {founder} to be the primary");
            }
            if !etcd.has_key("/service/shardtide/initialize").await? {
                directory.create().await?;
            }
        }
        let mut patroni = self.access.command("patroni");
        patroni.arg(&self.file);
        Ok(patroni)
    }

    fn copier(&self) -> PathBuf {
        self.file.with_file_name("copy-standby.sh")
    }

    async fn call(&self, method: Method, path: &str, body: Value) -> Result<Response> {
        let url = format!("https://{}:{PATRONI_PORT}/{path}", self.machine.host.name);
        let request = self.access.https.request(method, url);
        let answer = if body.is_null() { request } else { request.json(&body) }.send().await;
        answer.ok().filter(|it| it.status().is_success()).context("waiting for Patroni")
    }

    /// What is under `bootstrap` never reaches a ledger that began with one server, or with an
    /// earlier release.
    async fn require_standby(&self) {
        if self.has_standbys() {
            let strict = json!({
                "synchronous_mode": true,
                "synchronous_mode_strict": true,
                // No WAL piles up for a standby that is away.
                "member_slots_ttl": 0,
            });
            retry("ledger", async || self.call(Method::PATCH, "config", strict.clone()).await)
                .await;
        }
    }

    /// After a SIGTERM from somebody else, PostgreSQL takes no connection and may never end. Patroni
    /// takes it for a server that is starting.
    async fn finish_stop_when(&self, stopping: &Notify) {
        let folder = self.machine.data.join(POSTGRES);
        let pid_file =
            || std::fs::read_to_string(folder.join("postmaster.pid")).unwrap_or_default();
        loop {
            stopping.notified().await;
            sleep(Duration::from_secs(1)).await;
            let before = pid_file();
            sleep(Duration::from_secs(10)).await;
            if before.contains("\nstopping")
                && pid_file() == before
                && let Ok(programs) = postgres_programs(&folder)
            {
                let mut stop = self.access.command(programs.join("pg_ctl"));
                output(stop.args(["stop", "--mode=immediate", "-D"]).arg(&folder)).await.ok();
            }
        }
    }

    fn settings(&self) -> Result<Value> {
        let Patroni { machine, access, .. } = self;
        let Access { authority, certificate, key, password, .. } = access;
        let (host, port) = (&machine.host.name, Role::Ledger.port());
        let user = json!({
            "username": "shardtide", "password": password,
            // Patroni calls its own server `localhost`, which no certificate names.
            "sslmode": "verify-ca", "sslrootcert": authority,
        });
        let shared = json!({
            // The least that Patroni 3.2 and later allow.
            "ttl": 20,
            "loop_wait": 1,
            "retry_timeout": 9,
            // A PostgreSQL that has crashed is waited for no longer than a lost machine.
            "master_start_timeout": 20,
            // A commit waits for a standby even when there is none, and only that one takes over.
            "synchronous_mode": self.has_standbys(),
            "synchronous_mode_strict": self.has_standbys(),
            "postgresql": {
                "use_pg_rewind": true,
                "parameters": {
                    // Commits stall for this long when the synchronous standby is lost.
                    "wal_sender_timeout": "5s",
                    "wal_receiver_timeout": "5s",
                    // A new primary commits nothing until a standby has found it.
                    "wal_retrieve_retry_interval": "500ms",
                    "max_slot_wal_keep_size": "16GB",
                    "autovacuum_naptime": "10s",
                    "autovacuum_max_workers": 6,
                },
            },
        });
        let programs = postgres_programs(&machine.data.join(POSTGRES))?;
        let copier = self.copier().display().to_string().replace('\'', r"'\''");
        let postgresql = json!({
            "listen": machine.listen(port),
            "connect_address": format!("{host}:{port}"),
            "bin_dir": programs,
            "data_dir": machine.data.join(POSTGRES),
            "pgpass": machine.data.join(FOLDER).join("pgpass"),
            "authentication": { "superuser": user, "replication": user },
            "pg_hba": [
                "hostssl all shardtide all scram-sha-256",
                "hostssl replication shardtide all scram-sha-256",
            ],
            "parameters": {
                "ssl": "on", "ssl_cert_file": certificate, "ssl_key_file": key,
                "unix_socket_directories": "",
                "lc_messages": "C",
                // A recovery may lose the end of the WAL, so Patroni must see each one.
                "restart_after_crash": "off",
            },
            // These overrule etcd's, which are the same for all servers, and from the first start.
            "own_parameters": tuning::of_this_machine(&machine.data.join(FOLDER))?,
            "create_replica_methods": ["draft"],
            "draft": { "command": format!("sh '{copier}'"), "programs": programs },
            "remove_data_directory_on_rewind_failure": true,
        });
        Ok(json!({
            "scope": "shardtide",
            "name": server_name(host),
            "etcd3": {
                "protocol": "https", "hosts": format!("{host}:{ETCD_PORT}"),
                // Only this machine's member, so that no call waits for a machine that is lost.
                "use_proxies": true,
                "cacert": authority, "cert": certificate, "key": key,
            },
            "restapi": {
                "listen": machine.listen(PATRONI_PORT),
                "connect_address": format!("{host}:{PATRONI_PORT}"),
                "cafile": authority, "certfile": certificate, "keyfile": key,
                "verify_client": "required",
            },
            "ctl": { "cacert": authority, "certfile": certificate, "keyfile": key },
            "watchdog": { "mode": "off" },
            "bootstrap": { "dcs": shared },
            "postgresql": postgresql,
        }))
    }
}

/// Takes what `patroni --version` prints. Only the packaged one has `deploy/patroni/shardtide_ha.py`.
fn check_version(printed: &str) -> Result<()> {
    ensure!(
        printed.ends_with("+shardtide"),
        "PostgreSQL isn't started, since {printed} can lose commits in a failover; install this \
         release's shardtide-ledger"
    );
    Ok(())
}

/// PostgreSQL cuts a standby's name at 63 bytes.
fn server_name(host: &str) -> String {
    match host.len() {
        ..=63 => host.into(),
        _ => format!("{}-{:.16}", &host[..46], blake3::hash(host.as_bytes()).to_hex()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_patroni_that_keeps_commits_is_run() {
        for version in ["3.0.2", "4.0.6", "5.0.0", "", "unknown"] {
            assert!(check_version(&format!("patroni {version}")).is_err(), "{version}");
        }
        check_version("patroni 5.0.0+shardtide").unwrap();
    }

    #[tokio::test]
    async fn a_copy_gives_up_on_a_primary_that_never_answers() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let folder = tempfile::tempdir().unwrap();
        let mut copy = super::super::access::command("sh");
        copy.args(["-c", include_str!("copy-standby.sh"), "copy"]).args([
            format!("--programs={}", postgres_programs(folder.path()).unwrap().display()),
            format!("--datadir={}/postgres", folder.path().display()),
            format!("--connstring=postgres://shardtide@{}", silent.local_addr().unwrap()),
        ]);
        let ended = tokio::time::timeout(Duration::from_secs(120), copy.output()).await;
        let complaint = String::from_utf8(ended.expect("it still waits").unwrap().stderr).unwrap();
        assert!(complaint.contains("timeout expired"), "{complaint}");
    }
}
