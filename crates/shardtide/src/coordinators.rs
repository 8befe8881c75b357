//! A way to the coordinators that needs no gateway and no token, only the join secret.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use client::Client;
use protocol::{
    Call, TokenHash,
    catalog::{Edit, GetStamp, Idempotent, Order, Requester, Stamp},
    new_token,
    report::{Created, NewToken},
};
use tokio::time::sleep;
use wire::{AnyOf, Network};

use crate::{retry::RetryDeadline, roles::secret};

/// For a coordinator to reach its ledger.
pub const LEDGER_TIMEOUT: Duration = Duration::from_secs(20);

const UNSAVED: &str = "for now only the ledger has this, so a restore may lose it";

pub struct Coordinators(AnyOf);

impl Coordinators {
    pub fn new(secret_file: &Path, addresses: &[String]) -> Result<Coordinators> {
        let network = Network::new(&secret::read(secret_file)?);
        Ok(Coordinators(AnyOf::new(&network, addresses)))
    }

    pub async fn command<E: Edit>(&self, command: E, timeout: Duration) -> Result<E::Outcome> {
        Ok(self.ask(&self.begin(command, timeout).await?, timeout).await??)
    }

    /// A command that is held up on its way must undo no later one.
    async fn begin<E: Edit>(&self, command: E, timeout: Duration) -> Result<Idempotent<E>> {
        let Stamp { key, .. } = self.ask(&GetStamp { is_exact: true }, timeout).await?;
        let requester = Requester { order: Some(Order::since(key)), ..Requester::default() };
        Ok(Idempotent(key, command, Some(requester)))
    }

    pub async fn ask<C: Call>(&self, call: &C, timeout: Duration) -> Result<C::Reply> {
        let mut retry_deadline = RetryDeadline::new(timeout);
        loop {
            match self.0.call(call).await {
                Ok(reply) => return Ok(reply),
                Err(rpc_error) => retry_deadline.retry_or_fail(rpc_error.into())?,
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// It is never run, so it passes for no gateway, and it takes none of that memory.
pub fn client(network: Network, addresses: &[String]) -> Arc<Client> {
    Client::new(network, addresses, 1 << 28)
}

/// Gives a command as a gateway does, with every check that its class asks for.
pub async fn command_and_save<E: Edit>(
    secret_file: &Path,
    addresses: &[String],
    command: E,
) -> Result<E::Outcome> {
    let client = client(Network::new(&secret::read(secret_file)?), addresses);
    let client = &client;
    hear_dates(client).await;
    let send = |command| async move { Ok((client.relay(&command).await?, command)) };
    let (outcome, command) = client.command_by(command, send).await?;
    if !client.try_to_save(&command).await {
        eprintln!("Warning: {UNSAVED}.");
    }
    Ok(outcome)
}

/// Makes a token, and has the nodes store it. If they can't, it stands all the same, since this is the
/// way in when all else has failed.
pub async fn grant_and_try_to_save(
    secret_file: &Path,
    addresses: &[String],
    new: NewToken,
    take_over_holds: bool,
) -> Result<Created> {
    let network = Network::new(&secret::read(secret_file)?);
    let coordinators = Coordinators(AnyOf::new(&network, addresses));
    let stamp = || coordinators.ask(&GetStamp { is_exact: true }, LEDGER_TIMEOUT);
    stamp().await?;
    let client = client(network, addresses);
    hear_dates(&client).await;
    // The vote may take seconds, in which another command for this name would overtake an earlier stamp.
    let Stamp { key, .. } = stamp().await?;
    let (token, dates) = (new_token(), client.dates());
    let command = dates.grant(new, TokenHash::of(&token), take_over_holds)?;
    let (scopes, expires) = (command.grant.scopes.clone(), command.grant.expires);
    let order = Some(dates.date_order(Order::since(key)));
    let edit = Idempotent(key, command, Some(Requester { order, ..Requester::default() }));
    coordinators.ask(&edit, LEDGER_TIMEOUT).await??;
    let saved = async {
        client.refresh_view().await?;
        client.saved(&edit, Ok(())).await
    };
    if let Err(why) = saved.await {
        eprintln!("Warning: {UNSAVED}: {why}");
    }
    Ok(Created { token, scopes, expires })
}

/// With no view this machine's clock has to do, and the command itself will say what is wrong.
async fn hear_dates(client: &Client) {
    client.note_own_hosts(&crate::roles::hosts(([0; 4], 0).into()).unwrap_or_default());
    if client.refresh_view().await.is_ok() {
        client.hear_dates().await;
    }
}
