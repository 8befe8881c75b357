//! `key list`, `key new` and `key recovery`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use client::Client;
use protocol::{
    Secret,
    keys::{ChangeKeys, GetKeys, KeyStatus, Recipient},
};
use serde_json::json;
use wire::Network;

use crate::{
    coordinators::{Coordinators, client},
    output::{Output, table},
    roles::secret,
};

/// For the ledger, and then for the nodes to store the keys.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the data keys, and whether the first secret in the file opens them all
    List {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Direct,
    },
    /// Encrypt all new data with a new key. What is stored keeps its own
    New {
        /// Keep the recovery keys that exist from opening this key, and later ones
        #[arg(long)]
        end_recovery_keys: bool,
        #[command(flatten)]
        cluster: Direct,
    },
    /// Make a recovery key and print it, to keep off the site
    ///
    /// With it and the nodes, everything can be read, also what is saved later. The cluster keeps no
    /// copy. Earlier ones go on working.
    Recovery {
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Direct,
    },
}

/// No token has any say over the keys.
#[derive(clap::Args)]
pub struct Direct {
    /// The join secret
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    #[arg(value_parser = crate::text::address)]
    coordinators: Vec<String>,
}

/// A ledger's keys, once the nodes have shown that it lacks nothing.
struct CheckedKeys {
    coordinators: Coordinators,
    client: Arc<Client>,
    status: KeyStatus,
}

impl CheckedKeys {
    async fn fetch(
        Direct { secret_file, coordinators: addresses }: &Direct,
    ) -> Result<CheckedKeys> {
        let coordinators = Coordinators::new(secret_file, addresses)?;
        // This one says what is wrong if there are no keys, or no coordinator.
        coordinators.ask(&GetKeys {}, PATIENCE).await?;
        let client = client(Network::new(&secret::read(secret_file)?), addresses);
        client.check_no_edit_is_lost().await?;
        let status = coordinators.ask(&GetKeys {}, PATIENCE).await?;
        Ok(CheckedKeys { coordinators, client, status })
    }

    /// Gives the keys once the change would outlive the ledger.
    async fn change(self, change: ChangeKeys) -> Result<KeyStatus> {
        let after = self.coordinators.ask(&change, PATIENCE).await?;
        self.client.confirm_keys(&after).await?;
        Ok(after)
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::List { output, cluster } => {
                let first = Recipient::of(secret::read(&cluster.secret_file)?.current());
                list(&CheckedKeys::fetch(&cluster).await?.status, first, output)
            }
            Command::New { end_recovery_keys: ends_recovery_keys, cluster } => {
                let keys = CheckedKeys::fetch(&cluster).await?;
                let begin =
                    ChangeKeys::Begin { after: keys.status.highest_rank(), ends_recovery_keys };
                let after = keys.change(begin).await?;
                after.current.inspect(|key| println!("New data is encrypted with the key {key}."));
                Ok(())
            }
            Command::Recovery { output, cluster } => {
                let (keys, key) = (CheckedKeys::fetch(&cluster).await?, Secret(rand::random()));
                let (to, era) = (Recipient::of(&key), keys.status.highest_rank().era);
                let after = keys.change(ChangeKeys::AddRecovery { to, era }).await?;
                ensure!(after.are_all_opened_by(to), "the keys have changed meanwhile; try again");
                output.deliver(&json!({ "recovery_key": key.reveal() }), key.reveal())
            }
        }
    }
}

fn list(status: &KeyStatus, first: Recipient, output: Output) -> Result<()> {
    let is_enough = status.are_all_opened_by(first);
    let keys = status.keys.iter().map(|key| {
        let (id, current) = (key.id.to_string(), Some(key.id) == status.current);
        json!({ "id": id, "current": current, "recovery_keys": key.recovery_keys.len() })
    });
    let listed = json!({ "keys": Vec::from_iter(keys), "first_secret_is_enough": is_enough });
    let mut rows = vec![["KEY", "FOR", "RECOVERY KEYS"].map(String::from)];
    rows.extend(status.keys.iter().map(|key| {
        let used_for = if Some(key.id) == status.current { "new data" } else { "reading" };
        [key.id.to_string(), used_for.into(), key.recovery_keys.len().to_string()]
    }));
    let verdict = match is_enough {
        true => "The first secret in the file is enough: with the nodes, it opens every key.",
        false => "The first secret in the file is NOT enough. Keep the others.",
    };
    output.show(&listed, table(&rows) + verdict)
}
