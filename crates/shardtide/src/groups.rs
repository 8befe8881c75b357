//! `group set`, `group list` and `group delete`.

use anyhow::Result;
use itertools::Itertools;
use protocol::{
    Permit,
    rights::{ListedGroup, NewGroup},
};
use reqwest::Method;
use serde_json::json;

use crate::{
    api::Connection,
    output::{Output, few, printable, table},
    tokens::{note_slips, path_of},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a group, or replace all that it allows
    Set {
        name: String,
        /// Such as write:reels/show-a/, upload:inbox or 'audit:*'. It can be given again
        #[arg(long, value_name = "ROLE:SCOPE", required_unless_present = "nothing")]
        allow: Vec<Permit>,
        /// Have it allow nothing
        #[arg(long, conflicts_with = "allow")]
        nothing: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Show what each group allows, and who is in it
    List {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Delete a group that no token is in
    Delete {
        name: String,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

pub fn allowed(permits: &[Permit]) -> String {
    if permits.is_empty() { "nothing".into() } else { printable(permits.iter().join(" ")) }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Set { name, allow, nothing: _, output, cluster } => {
                let (api, new) = (cluster.open()?, NewGroup { permits: allow });
                let path = path_of("groups", &name)?;
                let set: NewGroup =
                    api.for_commands().await?.tell(Method::PUT, &path, &new).await?;
                let scopes = Vec::from_iter(new.permits.into_iter().filter_map(|it| it.scope));
                note_slips(Some(&api), "group", &scopes).await;
                output.show(&set, format!("{} allows {}.", printable(name), allowed(&set.permits)))
            }
            Command::List { output, cluster } => {
                let groups: Vec<ListedGroup> = cluster.open()?.get("/v1/groups").await?;
                let row = |it: &ListedGroup| {
                    [printable(&it.name), allowed(&it.permits), printable(few(&it.members, 5))]
                };
                output.show(&groups, table(&Vec::from_iter(groups.iter().map(row))))
            }
            Command::Delete { name, output, cluster } => {
                let (api, path) =
                    (cluster.open()?.for_commands().await?, path_of("groups", &name)?);
                api.attempt(async |to| to.send(to.request(Method::DELETE, &path)).await).await?;
                output.show(&json!({"deleted": name}), format!("{} is deleted.", printable(&name)))
            }
        }
    }
}
