//! The [data keys](protocol::keys) that this client has opened. They come with the view, so reads need
//! no ledger for them.

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::{
    Cause, ClusterVersion, Secrets, Stripe,
    keys::{DataKey, DataKeys, KeyId, KeyStatus, MissingKey, Unwrapper},
    to_coordinator::View,
};
use tokio::time::timeout;

use crate::{Client, Error, LEDGER_TIMEOUT, REFRESH_WITHIN, Result, high_water_mark::Commit};

pub struct Keys {
    secrets: Unwrapper,
    opened: Mutex<DataKeys>,
}

impl Keys {
    pub fn new(secrets: &Secrets) -> Keys {
        Keys { secrets: Unwrapper::new(secrets), opened: Mutex::default() }
    }

    fn get(&self, id: KeyId, view: &View) -> Result<Arc<DataKey>, MissingKey> {
        self.opened.lock().get_or_open(id, view.fleet.data_keys.stored(), &self.secrets)
    }

    /// `Some(None)` if the cluster's version has only plain stripes.
    pub fn current(&self, view: &View) -> Option<Option<Arc<DataKey>>> {
        match view.fleet.version >= ClusterVersion::V13 {
            true => self.get(view.fleet.data_keys.current()?, view).ok().map(Some),
            false => Some(None),
        }
    }
}

impl Client {
    /// Returns once no ledger that lacks these keys can go on unnoticed, and no other copy has taken the
    /// place of the one that has shown them (rule 6).
    pub async fn confirm_keys(&self, keys: &KeyStatus) -> Result<()> {
        match keys.as_of {
            Some(commit) => self.confirm_commit_unforked(Commit::numbered(commit), true).await,
            None => self.attest_every_edit().await,
        }
    }

    /// The key for a new stripe. It waits until the nodes have stored one, and never does without.
    pub(crate) async fn current_key(&self) -> Result<Option<Arc<DataKey>>> {
        let (mut views, mut key) = (self.view.subscribe(), None);
        let has_one = |view: &Option<View>| {
            key = view.as_ref().and_then(|it| self.keys.current(it));
            key.is_some()
        };
        timeout(LEDGER_TIMEOUT, views.wait_for(has_one)).await.ok();
        let why = "the nodes have stored no data key yet that this gateway's secret opens";
        key.ok_or_else(|| Error::unavailable(Cause::Nodes, why))
    }

    /// The key that a stripe takes, unless it is plain.
    pub(crate) async fn key_of(&self, stripe: &Stripe) -> Result<Option<Arc<DataKey>>> {
        let Some(id) = stripe.key() else { return Ok(None) };
        if self.keys.get(id, &self.view()?).is_err() {
            // Another gateway may have heard of a new one sooner.
            timeout(REFRESH_WITHIN, self.refresh_view()).await.ok();
        }
        self.keys.get(id, &self.view()?).map(Some).map_err(|why| unreadable(stripe, why))
    }
}

pub fn unreadable(stripe: &Stripe, why: MissingKey) -> Error {
    Error::unavailable(Cause::Other, format!("stripe {} can't be read: {why}", stripe.id))
}
