//! `sign-on set`, `sign-on show` and `sign-on off`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use protocol::sign_on::IssuerSettings;
use reqwest::Method;
use serde_json::json;

use crate::{
    api::Connection,
    output::{Output, printable, time},
    text,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Trust an issuer of OpenID Connect, in the place of any other
    Set {
        /// Exactly as its ID tokens give it
        #[arg(value_name = "ISSUER_URL")]
        url: String,
        /// That of a public client, which has no secret
        #[arg(long, value_name = "ID")]
        client_id: String,
        /// The claim that lists a person's groups
        #[arg(long, default_value = "groups", value_name = "CLAIM")]
        groups_claim: String,
        /// The claim that names a person, when they first sign in
        #[arg(long, default_value = "preferred_username", value_name = "CLAIM")]
        name_claim: String,
        /// The scopes that get those claims, besides openid
        #[arg(long, default_value = "profile", value_name = "SCOPE", value_delimiter = ',')]
        ask_for: Vec<String>,
        /// How long a sign-in lasts
        #[arg(long, default_value = "12h", value_name = "TIME", value_parser = protocol::parse_duration)]
        session: Duration,
        /// The authority that signed the issuer's HTTPS certificate, if it isn't a public one
        #[arg(long, value_name = "FILE.pem")]
        issuer_ca_file: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Show the issuer's settings
    Show {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Trust no issuer, and end every session
    Off {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

fn show(output: Output, it: &IssuerSettings) -> Result<()> {
    let IssuerSettings { url, client_id, groups_claim, name_claim, .. } = it;
    let words = format!(
        "People sign in at {url} to the client {client_id}, for {}, with the claims {name_claim} and {groups_claim}.",
        time(it.session_seconds as f64)
    );
    output.show(it, printable(words))
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Set {
                url,
                client_id,
                groups_claim,
                name_claim,
                ask_for,
                session,
                issuer_ca_file,
                output,
                cluster,
            } => {
                let read = |path: PathBuf| {
                    text::read(&path).with_context(|| format!("can't read {}", path.display()))
                };
                let settings = IssuerSettings {
                    url,
                    client_id,
                    groups_claim,
                    name_claim,
                    scopes: ask_for.into_iter().filter(|it| !it.is_empty()).collect(),
                    session_seconds: session.as_secs(),
                    authorities: issuer_ca_file.map(read).transpose()?,
                };
                let api = cluster.open()?.for_commands().await?;
                show(output, &api.tell(Method::PUT, "/v1/issuer", &settings).await?)
            }
            Command::Show { output, cluster } => {
                show(output, &cluster.open()?.get("/v1/issuer").await?)
            }
            Command::Off { output, cluster } => {
                let api = cluster.open()?.for_commands().await?;
                api.attempt(async |to| to.send(to.request(Method::DELETE, "/v1/issuer")).await)
                    .await?;
                output.show(&json!({"is_on": false}), "Sign-on is off.")
            }
        }
    }
}
