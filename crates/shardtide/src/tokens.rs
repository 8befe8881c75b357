//! `token create`, `token edit`, `token list`, `token s3`, `token revoke` and `token revoke-link`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use protocol::{
    AccessKey, AddressRange, Grant, LinkId, Permit, Role, Scope,
    objects::BucketSummary,
    report::{Created, NewToken, Revoked},
    rights::{ListedToken, TokenChange},
};
use reqwest::{Method, Url};
use serde_json::json;

use crate::{
    api::{Api, Connection},
    coordinators::grant_and_try_to_save,
    failure::usage,
    groups::allowed,
    output::{Output, printable, table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token and print it. The cluster keeps only its hash
    Create {
        /// Whose it is
        name: String,
        /// `add` can't delete or overwrite, and `upload` can't read either. `audit` sees who did what, `monitor`
        /// sees the fleet and `operator` runs it [default: write, or with --group and no --scope, none]
        #[arg(long, value_parser = roles())]
        role: Option<Role>,
        /// Limit it to a bucket, or to the keys that begin with a prefix. It can be given again
        #[arg(long, value_name = "BUCKET[/PREFIX]")]
        scope: Vec<Scope>,
        /// Also give it what this group allows. It can be given again
        #[arg(long, value_name = "NAME")]
        group: Vec<String>,
        /// Have it stop working after this time, such as 12h
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        expires: Option<Duration>,
        /// Let it lock versions for compliance for this long, such as 90d, whatever a bucket's default
        #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
        longest_lock: Option<Duration>,
        /// Have it and its links work only from this network. It can be given again
        #[arg(long, value_name = "CIDR")]
        from: Vec<AddressRange>,
        /// Refuse the links and forms that its S3 key signs
        #[arg(long)]
        no_links: bool,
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
    /// Change a token's rights. It keeps its secret, its S3 key and its holds
    Edit {
        name: String,
        #[command(flatten)]
        change: Change,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Show the tokens' names, roles, expiry, last use, scopes and groups
    List {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Print your token's key for S3, as settings for a shell. It can do what the token can
    S3 {
        /// Print it for `credential_process` in AWS's config file
        #[arg(long)]
        credential_process: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Make a token stop working, or shut a person out
    Revoke {
        name: String,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Make one presigned link stop working
    RevokeLink {
        /// The whole link, or the ID that `reads` shows
        #[arg(value_parser = link_id)]
        link: LinkId,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

fn link_id(text: &str) -> Result<LinkId, &'static str> {
    let Ok(url) = Url::parse(text) else {
        return text.parse().map_err(|_| "that is neither a link nor the ID of one");
    };
    let signature = url.query_pairs().find(|it| it.0 == "X-Amz-Signature").map(|it| it.1);
    // One that was cut short would be revoked in vain.
    let signature =
        signature.filter(|it| it.len() == 64 && it.bytes().all(|it| it.is_ascii_hexdigit()));
    signature.map(|it| LinkId::of(&it)).ok_or("it has no whole X-Amz-Signature; put it in quotes")
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Change {
    /// With `none` it has only what its groups allow
    #[arg(long, value_parser = roles())]
    role: Option<Role>,
    /// Replace its scopes. It can be given again
    #[arg(long, value_name = "BUCKET[/PREFIX]")]
    scope: Vec<Scope>,
    /// Give it its role for every bucket and every blob
    #[arg(long, conflicts_with = "scope")]
    everything: bool,
    #[arg(long, value_name = "NAME")]
    add_group: Vec<String>,
    #[arg(long, value_name = "NAME")]
    remove_group: Vec<String>,
    /// Have it stop working this long from now
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    expires: Option<Duration>,
    #[arg(long, conflicts_with = "expires")]
    never_expires: bool,
    /// Let it lock versions for compliance for this long
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    longest_lock: Option<Duration>,
    /// Let a person who was revoked sign in again
    #[arg(long)]
    let_in: bool,
    /// Replace the networks that it works from. It can be given again
    #[arg(long, value_name = "CIDR")]
    from: Vec<AddressRange>,
    #[arg(long, conflicts_with = "from")]
    from_anywhere: bool,
    /// Refuse the links and forms that its S3 key signs, also those that exist
    #[arg(long)]
    no_links: bool,
    #[arg(long, conflicts_with = "no_links")]
    allow_links: bool,
}

impl From<Change> for TokenChange {
    fn from(change: Change) -> TokenChange {
        TokenChange {
            role: change.role,
            scopes: Some(change.scope).filter(|it| !it.is_empty()),
            everything: change.everything,
            add_groups: change.add_group,
            remove_groups: change.remove_group,
            expires_in_seconds: change.expires.map(seconds),
            never_expires: change.never_expires,
            longest_lock_seconds: change.longest_lock.map(seconds),
            let_in: change.let_in,
            networks: Some(change.from).filter(|it| change.from_anywhere || !it.is_empty()),
            no_links: (change.no_links || change.allow_links).then_some(change.no_links),
        }
    }
}

fn seconds(time: Duration) -> u64 {
    time.as_secs_f64().ceil() as u64
}

fn roles() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::NAMES).try_map(|role| role.parse())
}

/// A name may hold characters that a path must escape.
pub fn path_of(kind: &str, name: &str) -> Result<String> {
    // A URL would drop a tab or a newline, and so name another.
    let is_a_name = name.chars().any(|it| it != '.') && !name.contains(char::is_control);
    ensure!(is_a_name, usage("a name is a short line of text"));
    let mut url = Url::parse("http://gateway/v1")?;
    url.path_segments_mut().expect("it has a path").extend([kind, name]);
    Ok(url.path().into())
}

fn row(ListedToken { grant, last_used, subject, is_shut_out }: &ListedToken) -> [String; 5] {
    let role = match grant.longest_lock_seconds {
        Some(seconds @ 1..) => {
            let time = humantime::format_duration(Duration::from_secs(seconds));
            format!("{}, locks for {time}", grant.role)
        }
        _ => grant.role.to_string(),
    };
    let until = match (subject, grant.expires) {
        _ if *is_shut_out => "shut out".into(),
        (Some(_), _) => "a person".into(),
        (None, expires) => expires.map(|date| format!("until {date}")).unwrap_or_default(),
    };
    let used = last_used.map_or("never used".into(), |date| format!("used {date}"));
    let groups = grant.groups.iter().map(|it| format!("group:{it}"));
    let reach = grant.scopes.iter().map(Scope::to_string).chain(groups);
    let reach = reach.chain(grant.networks.iter().map(|it| format!("from:{it}")));
    let reach = reach.chain(grant.no_links.then(|| "no-links".into())).join(" ");
    [printable(&grant.name), role, until, used, printable(reach)]
}

pub fn describe(grant: &Grant) -> String {
    let own = grant.scopes.iter().cloned().map(Some).chain(grant.scopes.is_empty().then_some(None));
    let own =
        own.map(|scope| Permit { role: grant.role, scope }).filter(|it| it.role != Role::None);
    let all = Vec::from_iter(own.chain(grant.permits.iter().cloned()));
    let until = grant.expires.map(|date| format!(", until {date}")).unwrap_or_default();
    let from = Some(grant.networks.iter().join(" or ")).filter(|it| !it.is_empty());
    let from = from.map(|it| format!(", from {it}")).unwrap_or_default();
    let links = if grant.no_links { ", with no links" } else { "" };
    format!("{} is allowed {}{from}{links}{until}.", printable(&grant.name), allowed(&all))
}

pub async fn note_slips(api: Option<&Api>, kind: &str, scopes: &[Scope]) {
    if let Some(api) = api {
        for name in absent_buckets(api, scopes).await {
            eprintln!("Note: there is no bucket {name}. The {kind} covers it once it is made.");
        }
    }
    for scope in scopes {
        let (_, prefix) = scope.bucket_and_prefix();
        if !prefix.is_empty() && !prefix.ends_with('/') {
            eprintln!("Note: with no `/` at its end, {0} covers {0}2 too.", printable(scope));
        }
    }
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
                group,
                expires,
                longest_lock,
                from,
                no_links,
                take_over_holds,
                secret_file,
                coordinators,
                output,
                cluster,
            } => {
                let is_only_a_member = !group.is_empty() && scope.is_empty();
                ensure!(
                    !(is_only_a_member && role.is_some_and(Role::takes_scopes)),
                    usage(
                        "--role would hold everywhere, and not just in the groups, which have their own; leave it out, or give it a --scope"
                    )
                );
                let role = role.unwrap_or(if is_only_a_member { Role::None } else { Role::Write });
                let new = NewToken {
                    name,
                    role,
                    scopes: scope.clone(),
                    expires_in_seconds: expires.map(seconds),
                    longest_lock_seconds: longest_lock.map(seconds),
                    groups: group,
                    networks: from,
                    no_links,
                };
                let mut api = None;
                let created: Created = match secret_file {
                    None => {
                        let path = format!("/v1/tokens?take_over_holds={take_over_holds}");
                        api.insert(cluster.open()?).for_commands().await?.post(&path, &new).await?
                    }
                    Some(path) => {
                        // A cluster's first token is often asked for while it is starting.
                        grant_and_try_to_save(&path, &coordinators, new, take_over_holds).await?
                    }
                };
                note_slips(api.as_ref(), "token", &scope).await;
                output.deliver(&created, &created.token)
            }
            Command::Edit { name, change, output, cluster } => {
                let (api, path) = (cluster.open()?, path_of("tokens", &name)?);
                let (scopes, change) = (change.scope.clone(), TokenChange::from(change));
                let grant: Grant =
                    api.for_commands().await?.tell(Method::PATCH, &path, &change).await?;
                note_slips(Some(&api), "token", &scopes).await;
                output.show(&grant, describe(&grant))
            }
            Command::List { output, cluster } => {
                let mut tokens: Vec<ListedToken> = cluster.open()?.get("/v1/tokens").await?;
                tokens.sort_by(|a, b| a.grant.name.cmp(&b.grant.name));
                output.show(&tokens, table(&Vec::from_iter(tokens.iter().map(row))))
            }
            Command::S3 { credential_process: true, output, cluster } => {
                let api = cluster.open()?;
                let (key, grant): (AccessKey, Grant) =
                    tokio::try_join!(api.get("/v1/access-key"), api.get("/v1/whoami"))?;
                let mut keys = json!({"Version": 1, "AccessKeyId": key.access_key, "SecretAccessKey": key.secret_key});
                grant.expires.inspect(|date| keys["Expiration"] = date.to_string().into());
                output.show(&keys, &keys)
            }
            Command::S3 { output, cluster, .. } => {
                let key: AccessKey = cluster.open()?.get("/v1/access-key").await?;
                let settings = format!(
                    "export AWS_ACCESS_KEY_ID={} AWS_SECRET_ACCESS_KEY={} AWS_DEFAULT_REGION={}",
                    key.access_key,
                    key.secret_key,
                    s3::REGION
                );
                output.show(&key, settings)
            }
            Command::RevokeLink { link, output, cluster } => {
                let api = cluster.open()?.for_commands().await?;
                let done: Revoked =
                    api.tell(Method::DELETE, &format!("/v1/links/{link}"), &()).await?;
                output.show(&done, format!("The link {link} is revoked."))
            }
            Command::Revoke { name, output, cluster } => {
                let api = cluster.open()?.for_commands().await?;
                let done: Revoked =
                    api.tell(Method::DELETE, &path_of("tokens", &name)?, &()).await?;
                output.show(&done, format!("{} is revoked.", done.revoked))
            }
        }
    }
}
