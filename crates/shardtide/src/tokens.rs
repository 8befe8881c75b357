//! `token create`, `token list`, `token s3` and `token revoke`.

use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use protocol::{
    AccessKey, Grant, Role, TokenHash, new_token,
    report::{Created, Revoked},
    to_coordinator::GrantToken,
};
use reqwest::{Method, Url};

use crate::{
    api::Connection,
    coordinators::command_and_save,
    output::{Output, table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token and print it. The cluster keeps only its hash
    Create {
        /// Whose it is
        name: String,
        #[arg(long, default_value = "write", value_parser = roles())]
        role: Role,
        /// Give it the holds that a revoked token has left under this name
        #[arg(long)]
        take_over_holds: bool,
        /// Ask the coordinators directly, with the join secret: for a cluster's first token
        #[arg(long, value_name = "FILE", requires = "coordinators")]
        secret_file: Option<PathBuf>,
        /// Goes with --secret-file
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
        coordinators: Vec<String>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Show the tokens' names and roles
    List {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Print your token's key for S3, as settings for a shell. It has the token's role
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
    PossibleValuesParser::new(["read", "write", "admin"])
        .try_map(|role| serde_json::from_value(role.into()))
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Create {
                name,
                role,
                take_over_holds,
                secret_file,
                coordinators,
                output,
                cluster,
            } => {
                let grant = Grant { name, role };
                let created = match secret_file {
                    None => {
                        let path = format!("/v1/tokens?take_over_holds={take_over_holds}");
                        cluster.open()?.for_commands().await?.post(&path, &grant).await?
                    }
                    Some(path) => {
                        let token = new_token();
                        let call =
                            GrantToken { token: TokenHash::of(&token), grant, take_over_holds };
                        // A cluster's first token is often asked for while it is starting.
                        command_and_save(&path, &coordinators, call).await?;
                        Created { token }
                    }
                };
                output.deliver(&created, &created.token)
            }
            Command::List { output, cluster } => {
                let mut grants: Vec<Grant> = cluster.open()?.get("/v1/tokens").await?;
                grants.sort_by(|a, b| a.name.cmp(&b.name));
                let row = |g: &Grant| [g.name.clone(), format!("{:?}", g.role).to_lowercase()];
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
