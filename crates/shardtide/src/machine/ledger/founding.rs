//! Which server begins a cluster of etcd, and is Patroni's first primary.
//!
//! A machine with an empty disk can't tell a new fleet from one whose other servers are down. So
//! nothing is founded until every server has said what it has.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use axum::{Json, Router, extract::State, routing::get};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{Access, CONTENTS_PORT, ETCD, POSTGRES};
use crate::{
    machine::{apart::apart, hosts::Role, up::Machine},
    roles::service::serve_http,
};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Database {
    None,
    Standby,
    Primary,
}

/// What is on a server's disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Contents {
    pub has_etcd: bool,
    pub database: Database,
}

impl Contents {
    pub fn of(data: &Path) -> Contents {
        let replaced = format!("{POSTGRES}.replaced");
        // What can't be read is not known to be absent.
        let has = |folder: &str, file| data.join(folder).join(file).try_exists().unwrap_or(true);
        let database = match (has(POSTGRES, "PG_VERSION"), has(POSTGRES, "standby.signal")) {
            // It was being copied anew, and has the old copy aside.
            (false, _) if has(&replaced, "PG_VERSION") => Database::Standby,
            (false, _) => Database::None,
            (true, true) => Database::Standby,
            (true, false) => Database::Primary,
        };
        Contents { has_etcd: has(ETCD, "member/wal"), database }
    }
}

pub async fn serve_contents(machine: &Machine, access: &Access) -> Result<()> {
    let contents =
        async |State(data): State<PathBuf>| Json(apart(async move || Contents::of(&data)).await);
    let routes = Router::new().route("/", get(contents)).with_state(machine.data.clone());
    let tls = gateway::Tls { certificate: access.certificate.clone(), key: access.key.clone() };
    serve_http(machine.listen(CONTENTS_PORT), Some(&tls), routes).await
}

pub async fn ask(access: &Access, host: &str) -> Result<Contents> {
    let request = access.https.get(format!("https://{host}:{CONTENTS_PORT}/"));
    let answer = async { request.send().await?.json().await };
    answer.await.with_context(|| format!("waiting for {host}"))
}

/// Fails unless every server answers.
pub async fn ask_all<'a>(
    machine: &'a Machine,
    access: &Access,
) -> Result<Vec<(&'a str, Contents)>> {
    let one = async |host| Ok((host, ask(access, host).await?));
    join_all(machine.hosts.with(Role::Ledger).map(one)).await.into_iter().collect()
}

/// The one that has every commit, if there have been any.
pub fn founder<'a>(servers: &[(&'a str, Contents)]) -> Result<&'a str> {
    let with = |database| {
        Vec::from_iter(servers.iter().filter(|it| it.1.database == database).map(|it| it.0))
    };
    match (&with(Database::Primary)[..], &with(Database::Standby)[..]) {
        ([], []) => Ok(servers[0].0),
        ([primary], _) => Ok(primary),
        ([], standbys) => bail!(
            "there are only standbys ({}); remove DATA/{POSTGRES}/standby.signal on the one that is \
             furthest ahead",
            standbys.join(", ")
        ),
        (primaries, _) => bail!(
            "{} have each been the primary; move DATA/{POSTGRES} aside on all but the last to be so",
            primaries.join(" and ")
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_ledger_is_founded_beside_a_copy_that_is_set_aside() {
        let data = tempfile::tempdir().unwrap();
        let (empty, aside) =
            (Contents::of(data.path()), data.path().join("patroni/postgres.replaced"));
        std::fs::create_dir_all(&aside).unwrap();
        std::fs::write(aside.join("PG_VERSION"), "15").unwrap();
        let why = founder(&[("a", empty), ("b", Contents::of(data.path()))]).unwrap_err();
        assert!(why.to_string().contains("only standbys (b)"), "{why}");
    }

    #[test]
    fn no_empty_server_or_standby_founds_over_a_ledger() {
        use Database::{None as Empty, Primary, Standby};
        for (databases, expected) in [
            ([Empty, Empty, Empty], Some("a")),
            ([Empty, Standby, Primary], Some("c")),
            ([Empty, Standby, Empty], None),
            ([Primary, Primary, Standby], None),
        ] {
            let contents = databases.map(|database| Contents { has_etcd: false, database });
            let servers = Vec::from_iter(["a", "b", "c"].into_iter().zip(contents));
            assert_eq!(founder(&servers).ok(), expected);
        }
    }
}
