//! Tying a request to its token, so that it can do nothing once that has been revoked.

use std::time::Duration;

use protocol::{
    IdempotencyKey, TokenHash,
    catalog::{CatalogError, Edit, Idempotent},
    to_coordinator::View,
};
use telemetry::RequestContext;
use tokio::time::sleep;
use wire::Ticket;

use crate::{Client, Result};

/// How long a revoked token's connection stays open, for its request to be told why.
const LAST_WORDS: Duration = Duration::from_secs(2);

impl Client {
    /// The current request has shown this token. Its edits and its connection last only as long.
    pub fn authenticate(&self, token: TokenHash, connection: Option<&Ticket>) {
        RequestContext::current().inspect(|request| request.set_token(token));
        if let Some(connection) = connection {
            let revoked = self.revocation_of(token);
            connection.authenticate_until(async {
                revoked.await;
                sleep(LAST_WORDS).await;
            });
        }
    }

    /// Ends once the view no longer has this token.
    pub fn revocation_of(&self, token: TokenHash) -> impl Future<Output = ()> + use<> {
        let mut views = self.view.subscribe();
        async move { drop(views.wait_for(|view| lacks(view, token)).await) }
    }

    pub fn is_revoked(&self, token: TokenHash) -> bool {
        lacks(&self.view.borrow(), token)
    }

    /// Asks the ledger whether the current request's token still stands. An edit needs no such call.
    pub async fn confirm_token(&self) -> Result<()> {
        self.refresh_view().await?;
        match current_token().is_some_and(|token| self.is_revoked(token)) {
            true => Err(CatalogError::Revoked.into()),
            false => Ok(()),
        }
    }
}

/// An edit in the name of the current request's token, which the ledger checks as it applies it.
pub fn as_requested<E: Edit>(key: IdempotencyKey, edit: E) -> Idempotent<E> {
    Idempotent(key, edit, current_token())
}

fn current_token() -> Option<TokenHash> {
    RequestContext::current()?.token()
}

fn lacks(view: &Option<View>, token: TokenHash) -> bool {
    view.as_ref().is_some_and(|view| !view.access.has(token))
}
