//! Noticing that a request is too long to get through: on a line that keeps dropping, or past a proxy
//! that limits a request's time.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use anyhow::Result;
use reqwest::Method;

use crate::{api::Gateway, failure::is_unanswered};

/// One may be a gateway that has stopped.
const TOO_MANY: u32 = 2;

/// The same bytes are to be sent in shorter requests.
#[derive(Debug, thiserror::Error)]
#[error("requests of this size are cut off")]
pub struct TooLong;

/// How many tries of one request in a row have begun to send its body, and got no gateway's answer.
#[derive(Clone, Default)]
pub struct Cuts(Arc<AtomicU32>);

impl Cuts {
    /// It counts from now, since a try that stalls is dropped without an outcome.
    pub fn note_sending(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    pub fn note_outcome<T>(&self, outcome: &Result<T>) {
        if !outcome.as_ref().is_err_and(is_unanswered) {
            self.0.store(0, Relaxed);
        }
    }

    /// Whether the request is to blame. In an outage a short one gets no answer either.
    pub async fn are_too_many(&self, at: &Gateway) -> bool {
        self.0.load(Relaxed) >= TOO_MANY && {
            self.0.store(0, Relaxed);
            at.send(at.request(Method::GET, "/healthz")).await.is_ok()
        }
    }
}
