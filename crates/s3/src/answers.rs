//! Answers that are made whole, on either of a gateway's ports, and may then lie unread.

use std::sync::{Arc, Weak};

use axum::{
    body::{Body, HttpBody, to_bytes},
    response::Response,
};
use bytes::Bytes;
use client::{Client, MemoryPermit};
use protocol::Cause;
use tokio::time::sleep;

/// An answer may take this much within its connection's own allowance. So no page of a listing
/// waits for memory, whatever others hold.
const SMALL: u64 = 640 << 10;

struct Charged {
    bytes: Bytes,
    _permit: Arc<MemoryPermit>,
}

/// Travels in the extensions of an answer that has been charged.
#[derive(Clone)]
pub struct LargeAnswer(Weak<MemoryPermit>);

impl LargeAnswer {
    /// Waits until it has been sent, or another token needs its memory. Says if that is why.
    pub async fn is_recalled(self) -> bool {
        loop {
            sleep(MemoryPermit::CHECK_EVERY).await;
            match self.0.upgrade() {
                None => return false,
                Some(permit) if permit.is_recalled() => return true,
                Some(_) => {}
            }
        }
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Counts a large answer against the gateway's memory, until the last of it has been sent.
pub async fn charge_answer(client: &Client, answer: Response) -> client::Result<Response> {
    let Some(len) = answer.body().size_hint().exact().filter(|&len| len > SMALL) else {
        return Ok(answer);
    };
    let _permit = Arc::new(client.reserve_for_answer(len as usize).await?);
    let (mut head, body) = answer.into_parts();
    head.extensions.insert(LargeAnswer(Arc::downgrade(&_permit)));
    let bytes = to_bytes(body, usize::MAX).await;
    let bytes = bytes.map_err(|why| client::Error::unavailable(Cause::Other, why))?;
    Ok(Response::from_parts(head, Bytes::from_owner(Charged { bytes, _permit }).into()))
}

/// For a 304. A body whose length is known would be announced, and some clients then wait for it.
pub fn no_body() -> Body {
    Body::from_stream(futures::stream::empty::<Result<Bytes, axum::Error>>())
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use protocol::Secret;
    use tokio::time::Instant;
    use wire::Network;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_answers_keep_their_memory_until_they_are_sent_and_few_wait_for_it() {
        let client = Client::new(Network::new(&Secret([1; 32]).into()), &[], 64_000_000);
        let answer = |len| charge_answer(&client, Response::new(vec![7; len].into()));
        let unsent = to_bytes(answer(2_000_000).await.unwrap().into_body(), usize::MAX).await;
        answer(SMALL as usize).await.unwrap();

        let began = Instant::now();
        let refusal = async |_| (answer(1_000_000).await.unwrap_err().cause(), began.elapsed());
        let refusals = join_all((0..50).map(refusal)).await;
        assert!(refusals.iter().all(|(cause, _)| *cause == Cause::Overload));
        assert_eq!(refusals.iter().filter(|(_, waited)| !waited.is_zero()).count(), 32);
        drop(unsent);
        answer(1_000_000).await.unwrap();
    }
}
