//! Calling another process.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{Call, Party, Purpose, RpcError, Serial};
use tokio::time::{error::Elapsed, timeout};

use crate::{
    frame::Outgoing,
    head,
    link::{Expected, Link, Place},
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
pub struct Peer {
    link: Arc<Link>,
    expected: Expected,
}

impl Peer {
    pub(crate) fn new(link: Arc<Link>) -> Peer {
        Peer { link, expected: Expected::Anybody }
    }

    /// Calls are sent only to a holder of the join secret, or of the node's secret with this serial.
    pub fn expecting(self, serial: Option<Serial>) -> Peer {
        Peer { expected: Expected::Holder(serial), ..self }
    }

    /// Also says who has answered.
    pub async fn call_with_party<C: Call>(
        &self,
        call: &C,
    ) -> Result<(C::Reply, Arc<Party>), Error> {
        let (reply, _, party) = self.exchange_holding(call, Vec::new(), None).await?;
        Ok((reply, party))
    }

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
        let (reply, body, _) = self.exchange_holding(call, body, None).await?;
        Ok((reply, body))
    }

    pub(crate) async fn exchange_holding<C: Call>(
        &self,
        call: &C,
        body: Vec<Bytes>,
        place: Place,
    ) -> Result<(C::Reply, Bytes, Arc<Party>), Error> {
        let (frame, recode) = (Outgoing::new(call, body)?, head::make_extensible::<C>);
        let answer = self.link.send(C::KIND, C::PURPOSE, self.expected, frame, recode, place).await;
        let (answer, party, encoding) = answer.map_err(Error::Unreachable)?;
        let reply: Result<C::Reply, RpcError> = encoding
            .decode(&answer.head)
            .map_err(|error| RpcError::Invalid(format!("the reply can't be read: {error}")))?;
        Ok((reply?, answer.body, party))
    }

    /// Sends a call of this kind that has no fields, and gives the refusal if there is one.
    pub async fn knock(&self, kind: u16) -> Result<(), Error> {
        let (frame, recode) = (Outgoing::default(), head::make_extensible::<()>);
        let sent = self.link.send(kind, Purpose::Control, self.expected, frame, recode, None);
        let (answer, _, encoding) = sent.await.map_err(Error::Unreachable)?;
        Ok(encoding.decode(&answer.head).unwrap_or(Ok::<(), RpcError>(()))?)
    }

    /// A timeout for a call to this peer. The time that frames spend moving over a slow line is not
    /// the peer's delay, so it doesn't count, up to ten times the limit.
    pub async fn within<T>(
        &self,
        limit: Duration,
        call: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        const STEPS: u32 = 5;
        let (mut call, mut counted, mut excused) = (pin!(call), 0, 0);
        loop {
            let before = self.link.traffic();
            let outcome = timeout(limit / STEPS, &mut call).await;
            if outcome.is_ok() {
                return outcome;
            }
            let mut directions = before.into_iter().zip(self.link.traffic());
            match directions.any(|((before, _), (now, is_due))| is_due && now > before) {
                true if excused < 10 * STEPS => excused += 1,
                _ => counted += 1,
            }
            if counted == STEPS {
                return outcome;
            }
        }
    }

    /// Whether the last connection or attempt failed, and none has succeeded since. A peer that is
    /// down is dialled in the background for as long as somebody keeps asking.
    pub fn is_down(&self) -> bool {
        self.link.is_down()
    }

    /// Where its address has led, once it has been reached.
    pub fn ip(&self) -> Option<std::net::IpAddr> {
        self.link.ip()
    }

    /// How long calls have waited without a byte from it; zero when none wait. A call that was
    /// sent waits until it is answered, even if its caller has lost interest.
    pub fn quiet_for(&self) -> Duration {
        self.link.quiet_for()
    }

    /// Connects in the background if need be, and counts as use.
    pub fn warm(&self) {
        self.link.warm();
    }
}
