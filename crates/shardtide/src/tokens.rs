//! `token create`, `token list`, `token s3` and `token revoke`.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use protocol::{
    AccessKey, Grant, Role, Scope,
    objects::BucketSummary,
    report::{Created, NewToken, Revoked},
};
use reqwest::{Method, Url};

use crate::{
    api::{Api, Connection},
    coordinators::grant_and_try_to_save,
    output::{Output, printable, table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token and print it. The cluster keeps only its hash
    Create {
        /// Whose it is
        name: String,
        /// `add` can't delete or overwrite. `monitor` sees the fleet, `operator` runs it, and neither reads content
        #[arg(long, default_value = "write", value_parser = roles())]
        role: Role,
        /// Limit it to a bucket, or to the keys that begin with a prefix. It can be given again
        #[arg(long, value_name = "BUCKET[/PREFIX]")]
        scope: Vec<Scope>,
        /// Have it stop working after this time, such as 12h
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        expires: Option<Duration>,
        /// Let it lock versions for compliance for this long, such as 90d, whatever a bucket's default
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        longest_lock: Option<Duration>,
        /// Give it the holds and unfinished uploads that a revoked token has left under this name
        #[arg(long)]
        take_over_holds: bool,
        /// Ask the coordinators directly, with the join secret: for a cluster's first token
        #[arg(long, value_name = "FILE", requires = "coordinators")]
        secret_file: Option<PathBuf>,
        /// Goes with --secret-file
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
        #[arg(value_parser = crate::text::address)]
        coordinators: Vec<String>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Show the tokens' names, roles, scopes and expiry
    List {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Print your token's key for S3, as settings for a shell. It can do what the token can
    S3 {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Make a token stop working
    Revoke {
        name: String,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

fn roles() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["read", "add", "write", "monitor", "operator", "admin"])
        .try_map(|role| serde_json::from_value(role.into()))
}

/// A slip in a scope would otherwise show only when an editor is refused. This is only for a note, so it
/// gives none if the buckets can't be listed.
async fn absent_buckets(api: &Api, scopes: &[Scope]) -> Vec<String> {
    if scopes.is_empty() {
        return vec![];
    }
    let listed = api.retrying_for(Duration::ZERO).get::<Vec<BucketSummary>>("/v1/buckets").await;
    let Ok(buckets) = listed else { return vec![] };
    let names = scopes.iter().map(|it| it.bucket_and_prefix().0).unique();
    names.filter(|name| buckets.iter().all(|it| it.name != *name)).map(String::from).collect()
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Create {
                name,
                role,
                scope,
                expires,
                longest_lock,
                take_over_holds,
                secret_file,
                coordinators,
                output,
                cluster,
            } => {
                let [expires_in_seconds, longest_lock_seconds] =
                    [expires, longest_lock].map(|it| Some(it?.as_secs_f64().ceil() as u64));
                let new = NewToken {
                    name,
                    role,
                    scopes: scope.clone(),
                    expires_in_seconds,
                    longest_lock_seconds,
                };
                let mut absent = vec![];
                let created: Created = match secret_file {
                    None => {
                        let path = format!("/v1/tokens?take_over_holds={take_over_holds}");
                        let api = cluster.open()?;
                        absent = absent_buckets(&api, &scope).await;
                        api.for_commands().await?.post(&path, &new).await?
                    }
                    Some(path) => {
                        // A cluster's first token is often asked for while it is starting.
                        grant_and_try_to_save(&path, &coordinators, new, take_over_holds).await?
                    }
                };
                for name in absent {
                    eprintln!(
                        "Note: there is no bucket {name}. The token covers it once it is made."
                    );
                }
                for scope in scope {
                    if let (_, prefix) = scope.bucket_and_prefix()
                        && !prefix.is_empty()
                        && !prefix.ends_with('/')
                    {
                        eprintln!(
                            "Note: with no `/` at its end, {0} covers {0}2 too.",
                            printable(&scope)
                        );
                    }
                }
                output.deliver(&created, &created.token)
            }
            Command::List { output, cluster } => {
                let mut grants: Vec<Grant> = cluster.open()?.get("/v1/tokens").await?;
                grants.sort_by(|a, b| a.name.cmp(&b.name));
                let row = |it: &Grant| {
                    let scopes = Vec::from_iter(it.scopes.iter().map(printable)).join(" ");
                    let until = it.expires.map(|date| format!("until {date}")).unwrap_or_default();
                    let role = match it.longest_lock_seconds {
                        Some(seconds @ 1..) => {
                            let time = humantime::format_duration(Duration::from_secs(seconds));
                            format!("{}, locks for {time}", it.role)
                        }
                        _ => it.role.to_string(),
                    };
                    [it.name.clone(), role, until, scopes]
                };
                output.show(&grants, table(&grants.iter().map(row).collect::<Vec<_>>()))
            }
            Command::S3 { output, cluster } => {
                let key: AccessKey = cluster.open()?.get("/v1/access-key").await?;
                let settings = format!(
                    "export AWS_ACCESS_KEY_ID={} AWS_SECRET_ACCESS_KEY={} AWS_DEFAULT_REGION={}",
                    key.access_key,
                    key.secret_key,
                    s3::REGION
                );
                output.show(&key, settings)
            }
            Command::Revoke { name, output, cluster } => {
                // A name may hold characters that a path must escape.
                let mut url = Url::parse("http://gateway/v1/tokens")?;
                url.path_segments_mut().expect("it has a path").push(&name);
                let api = cluster.open()?.for_commands().await?;
                let done: Revoked = api.tell(Method::DELETE, url.path(), &()).await?;
                output.show(&done, format!("{} is revoked.", done.revoked))
            }
        }
    }
}
