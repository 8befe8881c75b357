//! Calls that any of several servers can answer.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use protocol::{Call, Refusal};
use tokio::time::timeout;

use crate::Network;

/// Stays with one server for as long as that answers. The first is drawn at random, which
/// spreads the callers.
#[derive(Clone)]
pub struct AnyOf {
    network: Network,
    addresses: Arc<[String]>,
    favourite: Arc<AtomicUsize>,
}

impl AnyOf {
    pub fn new(network: &Network, addresses: &[String]) -> AnyOf {
        let first = RandomState::new().hash_one(()) as usize % addresses.len().max(1);
        AnyOf {
            network: network.clone(),
            addresses: addresses.into(),
            favourite: Arc::new(first.into()),
        }
    }

    /// Tries each server once, at most. The call must be safe to repeat.
    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply, Refusal> {
        self.call_impatiently(call, Duration::MAX).await
    }

    /// The same, but it moves on from a server that has not answered within `patience`, unless
    /// that is the last.
    pub async fn call_impatiently<C: Call>(
        &self,
        call: &C,
        patience: Duration,
    ) -> Result<C::Reply, Refusal> {
        let mut why = Refusal::invalid("no address was given");
        let (first, count) = (self.favourite.load(Relaxed), self.addresses.len());
        for (tried, at) in (0..count).map(|tried| (tried, (first + tried) % count)) {
            let peer = self.network.peer(&self.addresses[at]);
            let patience = if tried + 1 < count { patience } else { Duration::MAX };
            let slow = |_| crate::Error::Unreachable(format!("{} is slow", self.addresses[at]));
            match timeout(patience, peer.call(call)).await.map_err(slow).flatten() {
                Ok(reply) => {
                    self.favourite.store(at, Relaxed);
                    return Ok(reply);
                }
                Err(crate::Error::Refused(wrong @ Refusal::Invalid(_))) => return Err(wrong),
                // A server's own reason says more than another's silence.
                Err(crate::Error::Unreachable(_)) if tried > 0 => {}
                Err(error) => why = error.into(),
            }
        }
        Err(why)
    }
}
