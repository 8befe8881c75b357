//! Patroni, which runs this machine's PostgreSQL, and promotes it when its turn comes.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::{process::Command, sync::Notify, time::sleep};
use tokio_util::sync::CancellationToken;

use super::{
    Access, ETCD_PORT, FOLDER, PATRONI_PORT, POSTGRES, access::postgres_programs, etcd::Etcd,
    founding,
};
use crate::machine::{
    hosts::Role,
    supervisor::{keep_running, retry},
    up::Machine,
};

pub struct Patroni<'a> {
    machine: &'a Machine,
    access: &'a Access,
    file: PathBuf,
}

impl<'a> Patroni<'a> {
    pub fn configure(machine: &'a Machine, access: &'a Access) -> Result<Patroni<'a>> {
        let patroni =
            Patroni { machine, access, file: machine.data.join(FOLDER).join("patroni.yml") };
        // JSON is YAML too.
        access.write(&patroni.file, &format!("{:#}\n", patroni.settings()?))?;
        Ok(patroni)
    }

    pub async fn run(&self, etcd: &Etcd<'_>, stop: &CancellationToken) {
        let stranded = Arc::new(Notify::new());
        let notify = stranded.clone();
        let filter = move |line: &str| {
            if line.contains("from WAL stream") && line.contains("has already been removed") {
                notify.notify_waiters();
            }
            // These come every second: from Patroni's loop, and from the coordinators' checks.
            !line.contains("INFO: no action.")
                && !line.contains("could not receive data from client")
        };
        let chores = async { tokio::join!(self.require_standby(), self.copy_anew_when(&stranded)) };
        tokio::join!(
            keep_running("ledger", stop, filter, async || self.command(etcd).await),
            stop.run_until_cancelled(chores)
        );
    }

    fn has_standbys(&self) -> bool {
        self.machine.hosts.with(Role::Ledger).count() > 1
    }

    /// Until etcd names a primary, whichever Patroni came first would become it, even with an
    /// empty or a stale database.
    async fn command(&self, etcd: &Etcd<'_>) -> Result<Command> {
        if !etcd.has_key("/service/shardtide/sync").await?
            && !etcd.has_key("/service/shardtide/leader").await?
            && self.has_standbys()
        {
            let founder = founding::founder(&founding::ask_all(self.machine, self.access).await?)?;
            ensure!(founder == self.machine.host.name, "waiting for {founder} to be the primary");
        }
        self.remove_stale_pid_file();
        let mut patroni = self.access.command("patroni");
        patroni.arg(&self.file);
        Ok(patroni)
    }

    /// After a power cut its pid may be any other process's, which PostgreSQL would take for a server.
    fn remove_stale_pid_file(&self) {
        let folder = self.machine.data.join(POSTGRES);
        let file = folder.join("postmaster.pid");
        let inode = |path: PathBuf| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        if let Some(pid) = fs::read_to_string(&file).unwrap_or_default().lines().next()
            // It is negative for a server in single-user mode.
            && inode(format!("/proc/{}/cwd", pid.trim_start_matches('-')).into()) != inode(folder)
        {
            fs::remove_file(file).ok();
        }
    }

    async fn call(&self, method: Method, path: &str, body: Value) -> Result<()> {
        let url = format!("https://{}:{PATRONI_PORT}/{path}", self.machine.host.name);
        let answer = self.access.https.request(method, url).json(&body).send().await;
        ensure!(answer.is_ok_and(|it| it.status().is_success()), "waiting for Patroni");
        Ok(())
    }

    /// A ledger that began with one server has these off.
    async fn require_standby(&self) {
        if self.has_standbys() {
            let strict = json!({ "synchronous_mode": true, "synchronous_mode_strict": true });
            retry("ledger", async || self.call(Method::PATCH, "config", strict.clone()).await)
                .await;
        }
    }

    /// Patroni leaves a standby waiting for ever for WAL that the primary no longer has. It refuses
    /// this call on a primary, and while there is none.
    async fn copy_anew_when(&self, stranded: &Notify) {
        loop {
            stranded.notified().await;
            if self.call(Method::POST, "reinitialize", json!({})).await.is_ok() {
                eprintln!("ledger: this standby can't catch up, so it is copied anew");
                // The old server may repeat its complaint while it stops.
                sleep(Duration::from_secs(10)).await;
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
                    "wal_keep_size": "1GB",
                    "max_slot_wal_keep_size": "16GB",
                    "autovacuum_naptime": "10s",
                    "autovacuum_max_workers": 6,
                },
            },
        });
        let postgresql = json!({
            "listen": machine.listen(port),
            "connect_address": format!("{host}:{port}"),
            "bin_dir": postgres_programs(&machine.data)?,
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
            },
            "basebackup": { "checkpoint": "fast" },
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
            "bootstrap": { "dcs": shared, "initdb": ["data-checksums", { "encoding": "UTF8" }] },
            "postgresql": postgresql,
        }))
    }
}

/// PostgreSQL cuts a standby's name at 63 bytes.
fn server_name(host: &str) -> String {
    match host.len() {
        ..=63 => host.into(),
        _ => format!("{}-{:.16}", &host[..46], blake3::hash(host.as_bytes()).to_hex()),
    }
}
