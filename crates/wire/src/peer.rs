//! Calling another process.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{Call, RpcError, encoding};

use crate::{
    frame::Outgoing,
    link::{Link, Place},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] RpcError),
    /// No answer came. The call may have been carried out all the same.
    #[error("{0}")]
    Unreachable(String),
}

impl From<Error> for RpcError {
    fn from(error: Error) -> RpcError {
        match error {
            Error::Refused(rpc_error) => rpc_error,
            Error::Unreachable(why) => RpcError::Unavailable(why),
        }
    }
}

/// The process at one address.
#[derive(Clone)]
pub struct Peer(pub(crate) Arc<Link>);

impl Peer {
    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply, Error> {
        Ok(self.exchange(call, Vec::new()).await?.0)
    }

    /// A call with bytes each way. The server gets the pieces of `body` joined.
    ///
    /// Dropping the future frees the body, and the call is never sent, unless writing has begun.
    pub async fn exchange<C: Call>(
        &self,
        call: &C,
        body: Vec<Bytes>,
    ) -> Result<(C::Reply, Bytes), Error> {
        self.exchange_holding(call, body, None).await
    }

    pub(crate) async fn exchange_holding<C: Call>(
        &self,
        call: &C,
        body: Vec<Bytes>,
        place: Place,
    ) -> Result<(C::Reply, Bytes), Error> {
        let frame = Outgoing::new(call, body)?;
        let answer = self.0.send(C::KIND, C::PURPOSE, frame, place).await;
        let answer = answer.map_err(Error::Unreachable)?;
        let reply: Result<C::Reply, RpcError> = encoding::decode(&answer.head)
            .map_err(|error| RpcError::Invalid(format!("the reply can't be read: {error}")))?;
        Ok((reply?, answer.body))
    }

    /// Whether the last connection or attempt failed, and none has succeeded since. A peer that is
    /// down is dialled in the background for as long as somebody keeps asking.
    pub fn is_down(&self) -> bool {
        self.0.is_down()
    }

    /// How long calls have waited without a byte from it; zero when none wait. A call that was
    /// sent waits until it is answered, even if its caller has lost interest.
    pub fn quiet_for(&self) -> Duration {
        self.0.quiet_for()
    }

    /// Connects in the background if need be, and counts as use.
    pub fn warm(&self) {
        self.0.warm();
    }
}
