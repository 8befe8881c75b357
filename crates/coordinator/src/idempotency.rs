//! Idempotent edits: each is applied once, however many copies of it arrive, and however late.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use ledger::{Error, Result, Txn};
use protocol::{
    IdempotencyKey, RpcError, TokenHash,
    catalog::{Answer, CatalogError, NewKey},
};
use serde::{Serialize, de::DeserializeOwned};

use crate::Coordinator;

/// A coordinator gives out keys through a short outage of the ledger, so that it is the edit that
/// waits. After a long one, the time that it last saw might make them too old for another's use.
const ISSUES_FOR: Duration = Duration::from_secs(60);

impl Coordinator {
    pub(crate) async fn new_key(self: Arc<Self>, _: NewKey) -> Result<IdempotencyKey, RpcError> {
        let cache = self.ledger.cache();
        if cache.age() > ISSUES_FOR && !cache.is_restored() {
            return Err(RpcError::unavailable("the ledger is unreachable"));
        }
        Ok(IdempotencyKey::issue(cache.now(), &cache.view().fleet.history))
    }
}

/// Separates a catalog error, which is an answer, from a failure to get an answer.
pub fn answer<T>(outcome: Result<T>) -> Result<Answer<T>> {
    match outcome {
        Err(Error::Denied(catalog_error)) => Ok(Err(catalog_error)),
        other => other.map(Ok),
    }
}

/// A gateway may have checked it long ago, or in an old view.
pub fn check_token(txn: &Txn, token: Option<TokenHash>) -> Answer<()> {
    match token {
        Some(token) if !txn.access().has(token) => Err(CatalogError::Revoked),
        _ => Ok(()),
    }
}

/// Runs the decision, unless an answer is already stored for this idempotency key, or the token
/// that asks has been revoked.
pub async fn apply_once<T: Serialize + DeserializeOwned>(
    txn: &mut Txn,
    idempotency_key: IdempotencyKey,
    token: Option<TokenHash>,
    decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, Result<T>>,
) -> Result<T> {
    if let Some(first) = txn.answer_to::<Result<Answer<T>, RpcError>>(idempotency_key).await? {
        return Ok(first??);
    }
    if txn.may_have_forgotten(idempotency_key) {
        let why = "the call arrived an hour late or after a rebuild, and may have been carried out";
        return Err(RpcError::unavailable(why).into());
    }
    check_token(txn, token)?;
    // A catalog error is stored too, or a delayed copy of the request might yet succeed.
    let first = match answer(decide(txn).await) {
        Err(Error::Refused(invalid @ RpcError::Invalid(_))) => Err(invalid),
        other => Ok(other?),
    };
    txn.note_answer(idempotency_key, &first);
    Ok(first??)
}
