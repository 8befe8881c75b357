//! What all calls between processes have in common.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The bit of a kind that marks a `Vouched` call. A plain call's kind is less than it.
pub(crate) const VOUCHED: u16 = 1 << 9;
/// The bit of a kind that marks a `Many` to a node, and an `OnBehalf` to a coordinator.
pub(crate) const WRAPPED: u16 = 1 << 10;
/// Every call's kind is less than this.
pub const KINDS: u16 = WRAPPED << 1;

/// A request, tied to the type of its reply. Either may travel with a body of raw bytes.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells this call from the others that the same role serves.
    const KIND: u16;
    const PURPOSE: Purpose;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Calls of one kind, batched into one RPC and carried out in turn. Each answer comes with the
/// length of its part of the body.
#[derive(Debug, Serialize, Deserialize)]
pub struct Many<C>(pub Vec<C>);

impl<C: Call> Call for Many<C> {
    const KIND: u16 = C::KIND | WRAPPED;
    const PURPOSE: Purpose = C::PURPOSE;
    type Reply = Vec<Result<(C::Reply, u32), RpcError>>;
}

/// Fails to compile for a kind that would pass for a wrapped call's.
pub(crate) const fn plain(kind: u16) -> u16 {
    assert!(kind < VOUCHED);
    kind
}

/// Declares calls, one a line: `kind: Request => Reply, Purpose;`.
macro_rules! calls {
    ($($kind:literal: $call:ty => $reply:ty, $purpose:ident;)*) => {$(
        impl $crate::Call for $call {
            const KIND: u16 = $crate::call::plain($kind);
            const PURPOSE: $crate::Purpose = $crate::Purpose::$purpose;
            type Reply = $reply;
        }
    )*};
}
pub(crate) use calls;

/// Bounds the stripes that one call has looked up or read. A set of all four billion takes
/// only a few bytes to send.
pub fn check_stripe_count(stripes: u64) -> Result<(), RpcError> {
    const MOST: u64 = 1 << 16;
    match stripes {
        ..=MOST => Ok(()),
        _ => Err(RpcError::Invalid(format!("a call may name at most {MOST} stripes"))),
    }
}

/// Why bytes are moved, for the counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Purpose {
    Control,
    Upload,
    Download,
    Copy,
    Rebuild,
    Scrub,
}

impl Purpose {
    pub const ALL: [Purpose; 6] =
        [Self::Control, Self::Upload, Self::Download, Self::Copy, Self::Rebuild, Self::Scrub];

    pub fn label(self) -> &'static str {
        match self {
            Self::Control => "control",
            Self::Upload => "upload",
            Self::Download => "download",
            Self::Copy => "copy",
            Self::Rebuild => "rebuild",
            Self::Scrub => "scrub",
        }
    }
}

/// A call that arrived and was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RpcError {
    /// The same call may work later, or elsewhere.
    #[error("{0}")]
    Unavailable(String),
    /// The call is wrong, and would be wrong again.
    #[error("{0}")]
    Invalid(String),
}

impl RpcError {
    pub fn unavailable(why: impl ToString) -> RpcError {
        RpcError::Unavailable(why.to_string())
    }

    pub fn invalid(why: impl ToString) -> RpcError {
        RpcError::Invalid(why.to_string())
    }
}
