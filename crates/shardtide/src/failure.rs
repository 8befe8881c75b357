//! Failures that scripts tell apart, and their exit codes.

use std::time::Duration;

use protocol::RpcError;

pub const EXIT_CODES: &str =
    "Exit codes: 0 done, 1 failed, 2 bad usage, 3 not found, 75 try again later.";

/// A conflict and a refusal exit with 1, as any other error does.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Usage(String),
    #[error("{0}")]
    NotFound(String),
    /// It was there, and has been deleted.
    #[error("{0}")]
    Gone(String),
    /// With the time for which a gateway has asked to be left alone.
    #[error("{0}")]
    Later(String, Duration),
    /// The same, for an outage of the ledger.
    #[error("{0}")]
    LedgerAway(String, Duration),
    /// The connection has failed, or a proxy has answered. It may pass too.
    #[error("{0}")]
    Unanswered(String),
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    Forbidden(String),
    /// A gateway has refused the request for what it is.
    #[error("{0}")]
    Invalid(String),
    /// What an edit [rests on](crate::api::Api::as_of_now) may have changed, and has to be read again.
    #[error("{0}")]
    Overtaken(String),
    /// With its exit code.
    #[error("some of it failed")]
    Reported(i32),
}

/// A command with several arguments tries them all, reports each that fails, and ends with the
/// worst code.
#[derive(Default)]
pub struct Failures(Vec<i32>);

impl Failures {
    pub fn note<T>(&mut self, outcome: anyhow::Result<T>) -> Option<T> {
        outcome.map_err(|error| self.0.push(exit_code(Err(error)))).ok()
    }

    pub fn into_result(self) -> anyhow::Result<()> {
        // A script that is told to try again will hear of the others then.
        let worst = self.0.into_iter().max_by_key(|&code| (code == 75, code != 3));
        worst.map_or(Ok(()), |code| Err(Failure::Reported(code).into()))
    }
}

pub fn usage(why: impl ToString) -> anyhow::Error {
    Failure::Usage(why.to_string()).into()
}

pub fn later(why: impl ToString) -> anyhow::Error {
    Failure::Later(why.to_string(), Duration::ZERO).into()
}

pub fn may_pass(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Later(..) | Failure::Unanswered(_)))
        || matches!(error.downcast_ref(), Some(RpcError::Unavailable(_)))
        || is_ledger_away(error)
}

pub fn is_ledger_away(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::LedgerAway(..)))
}

pub fn is_unanswered(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Unanswered(_)))
}

pub fn retry_after(error: &anyhow::Error) -> Duration {
    match error.downcast_ref() {
        Some(&(Failure::Later(_, pause) | Failure::LedgerAway(_, pause))) => pause,
        _ => Duration::ZERO,
    }
}

pub fn is_not_found(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::NotFound(_))) || is_gone(error)
}

pub fn is_gone(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Gone(_)))
}

pub fn is_forbidden(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Forbidden(_)))
}

pub fn is_conflict(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Conflict(_)))
}

pub fn is_invalid(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Invalid(_)))
}

pub fn is_overtaken(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Overtaken(_)))
}

/// Reports an error on one line, which is how `local` finds it in a child's log.
pub fn exit_code(outcome: anyhow::Result<()>) -> i32 {
    let Err(error) = outcome else { return 0 };
    if let Some(&Failure::Reported(code)) = error.downcast_ref() {
        return code;
    }
    eprintln!("error: {error:#}");
    match error.downcast_ref() {
        Some(Failure::Usage(_)) => 2,
        _ if is_not_found(&error) => 3,
        _ if may_pass(&error) => 75,
        _ => 1,
    }
}
