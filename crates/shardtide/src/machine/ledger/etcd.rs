//! This machine's member of etcd, in which the Patronis agree on the primary.
//!
//! One server founds a cluster of one. Every other joins it as a new member, and so does one that
//! has lost its disk: under its old identity it could vote twice.

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::select_ok;
use reqwest::Url;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::process::Command;
use tokio_util::sync::CancellationToken;

use super::{
    Access, ETCD_PEER_PORT, ETCD_PORT,
    founding::{self, Contents},
};
use crate::{
    log_queue::log,
    machine::{hosts::Role, supervisor::keep_running, up::Machine},
};

pub struct Etcd<'a> {
    pub machine: &'a Machine,
    pub access: &'a Access,
}

pub struct Entry {
    pub value: Value,
    /// How often it has been written.
    pub version: u64,
}

#[derive(Deserialize)]
struct Members {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    #[serde(rename = "ID")]
    id: String,
    /// It has none until it has started.
    name: Option<String>,
    #[serde(rename = "peerURLs")]
    urls: [String; 1],
}

impl Member {
    fn host(&self) -> String {
        let url = Url::parse(&self.urls[0]).ok();
        url.and_then(|url| url.host_str().map(str::to_owned)).unwrap_or_default()
    }

    fn is_on(&self, host: &str) -> bool {
        self.host().eq_ignore_ascii_case(host)
    }
}

fn peer_url(host: &str) -> String {
    format!("https://{host}:{ETCD_PEER_PORT}")
}

impl Etcd<'_> {
    pub async fn run(&self, stop: &CancellationToken) {
        keep_running("etcd", stop, |_| true, async || self.command().await).await;
    }

    pub async fn has_key(&self, key: &str) -> Result<bool> {
        Ok(!self.find(key).await?.is_null())
    }

    /// Fails unless the key is there, and holds JSON.
    pub async fn read(&self, key: &str) -> Result<Entry> {
        let found = self.find(key).await?;
        let field = |name: &str| found[name].as_str().with_context(|| format!("etcd has no {key}"));
        let value = serde_json::from_slice(&BASE64_STANDARD.decode(field("value")?)?)?;
        Ok(Entry { value, version: field("version")?.parse()? })
    }

    /// Writes only if these keys have these versions, and says whether they had. An absent one has 0.
    pub async fn write_if(
        &self,
        versions: &[(&str, u64)],
        key: &str,
        value: &Value,
    ) -> Result<bool> {
        let encode = |text: &str| BASE64_STANDARD.encode(text);
        let compare = Vec::from_iter(versions.iter().map(|(key, version)| {
            json!({ "key": encode(key), "target": "VERSION", "result": "EQUAL", "version": version })
        }));
        let put = json!({ "key": encode(key), "value": encode(&value.to_string()) });
        let txn = json!({ "compare": compare, "success": [{ "request_put": put }] });
        let answer: Value = self.call(&self.machine.host.name, "kv/txn", txn).await?;
        Ok(answer["succeeded"] == true)
    }

    /// Whether this machine's member is etcd's leader.
    pub async fn leads(&self) -> Result<bool> {
        let own = &self.machine.host.name;
        let status: Value = self.call(own, "maintenance/status", json!({})).await?;
        Ok(status["leader"] == status["header"]["member_id"])
    }

    pub async fn hand_lead_to(&self, host: &str) -> Result<()> {
        let own = &self.machine.host.name;
        let Members { members } = self.call(own, "cluster/member/list", json!({})).await?;
        let member = members.iter().find(|it| it.is_on(host)).context("it is no member")?;
        let target = json!({ "targetID": member.id });
        self.call::<Value>(own, "maintenance/transfer-leadership", target).await.map(drop)
    }

    pub async fn metrics(&self, host: &str) -> Result<String> {
        let request = self.access.https.get(format!("https://{host}:{ETCD_PORT}/metrics"));
        Ok(request.send().await?.text().await?)
    }

    async fn find(&self, key: &str) -> Result<Value> {
        let range = json!({ "key": BASE64_STANDARD.encode(key) });
        let found: Value = self.call(&self.machine.host.name, "kv/range", range).await?;
        Ok(found["kvs"][0].clone())
    }

    async fn call<T: DeserializeOwned>(&self, host: &str, path: &str, body: Value) -> Result<T> {
        let request = self.access.https.post(format!("https://{host}:{ETCD_PORT}/v3/{path}"));
        let waiting = || format!("waiting for etcd on {host}");
        let answer = request.json(&body).send().await.with_context(waiting)?;
        ensure!(answer.status().is_success(), "{}: {}", waiting(), answer.text().await?.trim());
        Ok(answer.json().await?)
    }

    async fn command(&self) -> Result<Command> {
        let Etcd { machine, access } = self;
        let (host, folder) = (machine.host.name.to_lowercase(), machine.data.join(super::ETCD));
        // With data, etcd ignores what it is told of the cluster.
        let members = match Contents::of(&machine.data).has_etcd {
            true => vec![host.clone()],
            false => self.enter().await?,
        };
        let state = if members.len() == 1 { "new" } else { "existing" };
        let members = Vec::from_iter(members.iter().map(|it| format!("{it}={}", peer_url(it))));
        access.make_folder(&folder)?;
        let mut etcd = access.command("etcd");
        etcd.arg("--data-dir").arg(folder).args([
            format!("--name={host}"),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={state}"),
            // So that no member of an earlier cluster on these hosts is taken for one of this.
            format!("--initial-cluster-token={}", rand::random::<u64>()),
            format!("--initial-advertise-peer-urls={}", peer_url(&host)),
            format!("--listen-peer-urls=https://{}", machine.listen(ETCD_PEER_PORT)),
            format!("--advertise-client-urls=https://{host}:{ETCD_PORT}"),
            format!("--listen-client-urls=https://{}", machine.listen(ETCD_PORT)),
        ]);
        for side in ["--", "--peer-"] {
            etcd.arg(format!("{side}client-cert-auth"));
            etcd.arg(format!("{side}trusted-ca-file")).arg(&access.authority);
            etcd.arg(format!("{side}cert-file")).arg(&access.certificate);
            etcd.arg(format!("{side}key-file")).arg(&access.key);
        }
        // A machine may call from another address than its name has. Its certificate is checked.
        etcd.arg("--experimental-peer-skip-client-san-verification");
        etcd.args(["--auto-compaction-retention=1h", "--logger=zap", "--log-level=error"]);
        Ok(etcd)
    }

    /// Founds the cluster or joins it, and gives the members' hosts.
    async fn enter(&self) -> Result<Vec<String>> {
        let own = &self.machine.host.name;
        let lists = self.machine.hosts.with(Role::Ledger).map(|host| {
            Box::pin(async move {
                anyhow::Ok((host, self.call(host, "cluster/member/list", json!({})).await?))
            })
        });
        if let Ok(((through, Members { members }), _)) = select_ok(lists).await {
            return Ok(self.join(through, members).await?.iter().map(Member::host).collect());
        }
        let servers = founding::ask_all(self.machine, self.access).await?;
        ensure!(!servers.iter().any(|it| it.1.has_etcd), "waiting for the others to have a quorum");
        let founder = founding::founder(&servers)?;
        ensure!(founder == own, "waiting for {founder} to begin");
        Ok(vec![own.to_lowercase()])
    }

    async fn join(&self, through: &str, members: Vec<Member>) -> Result<Vec<Member>> {
        let own = self.machine.host.name.to_lowercase();
        let listed = Vec::from_iter(self.machine.hosts.with(Role::Ledger));
        let unlisted = members.iter().find(|it| !listed.iter().any(|host| it.is_on(host)));
        let predecessor = match (members.iter().find(|it| it.is_on(&own)), unlisted) {
            (Some(Member { name: None, .. }), _) => return Ok(members),
            (Some(namesake), _) => Some(namesake),
            (None, Some(unlisted)) => {
                // Otherwise it may be this machine that has been replaced, and has an old list.
                let host = unlisted.host();
                let is_gone = founding::ask(self.access, &host).await.is_err();
                ensure!(is_gone, "{host} isn't listed here; stop it, if this is to replace it");
                Some(unlisted)
            }
            (None, None) => None,
        };
        if let Some(member) = predecessor {
            let _: Value =
                self.call(through, "cluster/member/remove", json!({ "ID": member.id })).await?;
            log!("etcd: this machine replaces the member that was on {}", member.host());
        }
        let add = json!({ "peerURLs": [peer_url(&own)] });
        Ok(self.call::<Members>(through, "cluster/member/add", add).await?.members)
    }
}
