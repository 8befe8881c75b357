//! Answers that are made whole, on either of a gateway's ports, and may then lie unread.

use std::{
    collections::VecDeque,
    convert::Infallible,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
};

use axum::{
    body::{Body, HttpBody, to_bytes},
    response::Response,
};
use bytes::Bytes;
use client::{Client, MemoryPermit};
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use protocol::Cause;
use tokio::time::{Instant, sleep};

/// An answer may take this much within its connection's own allowance. So no page of a listing
/// waits for memory, whatever others hold.
const SMALL: u64 = 640 << 10;

/// A large answer gives its memory back in pieces of this size. A socket takes no less at a time.
const PIECE: usize = 64 << 10;

/// What is left of a large answer.
struct Unsent {
    len: usize,
    permit: MemoryPermit,
    /// When a piece was last sent, or else when the answer was ready.
    moved: Instant,
}

/// It is dropped once the connection has taken it.
struct Piece {
    bytes: Vec<u8>,
    of: Arc<Mutex<Unsent>>,
}

struct Pieces(VecDeque<Piece>);

/// Travels in the extensions of an answer that has been charged.
#[derive(Clone)]
pub struct LargeAnswer(Weak<Mutex<Unsent>>);

impl LargeAnswer {
    /// Waits until it has been sent, or lies unread while another token needs its memory. Says which.
    pub async fn is_recalled(self) -> bool {
        loop {
            sleep(MemoryPermit::CHECK_EVERY).await;
            match self.0.upgrade() {
                None => return false,
                Some(unsent) if unsent.lock().is_recalled() => return true,
                Some(_) => {}
            }
        }
    }
}

impl Unsent {
    fn is_recalled(&self) -> bool {
        self.moved.elapsed() >= MemoryPermit::RECALL_AFTER && self.permit.is_recalled()
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        let unsent = &mut *self.of.lock();
        (unsent.len, unsent.moved) = (unsent.len - self.bytes.len(), Instant::now());
        unsent.permit.shrink_to(unsent.len);
    }
}

impl HttpBody for Pieces {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(self.0.pop_front().map(|piece| Ok(Frame::data(Bytes::from_owner(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.0.iter().map(|piece| piece.bytes.len() as u64).sum())
    }
}

/// Counts each piece of a large answer against the gateway's memory, until that has been sent.
pub async fn charge_answer(client: &Client, answer: Response) -> client::Result<Response> {
    let Some(len) = answer.body().size_hint().exact().filter(|&len| len > SMALL) else {
        return Ok(answer);
    };
    let permit = client.reserve_for_answer(len as usize).await?;
    let (mut head, body) = answer.into_parts();
    let bytes = to_bytes(body, usize::MAX).await;
    let bytes = bytes.map_err(|why| client::Error::unavailable(Cause::Other, why))?;
    let unsent = Arc::new(Mutex::new(Unsent { len: bytes.len(), permit, moved: Instant::now() }));
    head.extensions.insert(LargeAnswer(Arc::downgrade(&unsent)));
    // Copies, since a slice would keep the whole of it allocated.
    let pieces = bytes.chunks(PIECE).map(|it| Piece { bytes: it.to_vec(), of: unsent.clone() });
    Ok(Response::from_parts(head, Body::new(Pieces(pieces.collect()))))
}

/// For a 304. A body whose length is known would be announced, and some clients then wait for it.
pub fn no_body() -> Body {
    Body::from_stream(futures::stream::empty::<Result<Bytes, axum::Error>>())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{StreamExt, TryStreamExt, future::join_all};
    use protocol::{Secret, TokenHash};
    use telemetry::RequestContext;
    use wire::Network;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_answers_keep_their_memory_until_they_are_sent_and_few_wait_for_it() {
        let client = Client::new(Network::new(&Secret([1; 32]).into()), &[], 64_000_000);
        let answer = |len| charge_answer(&client, Response::new(vec![7; len].into()));
        let frames = answer(2_000_000).await.unwrap().into_body().into_data_stream();
        let unsent: Vec<_> = frames.try_collect().await.unwrap();
        answer(SMALL as usize).await.unwrap();

        let began = Instant::now();
        let refusal = async |_| (answer(1_000_000).await.unwrap_err().cause(), began.elapsed());
        let refusals = join_all((0..50).map(refusal)).await;
        assert!(refusals.iter().all(|(cause, _)| *cause == Cause::Overload));
        assert_eq!(refusals.iter().filter(|(_, waited)| !waited.is_zero()).count(), 32);
        drop(unsent);
        answer(1_000_000).await.unwrap();
    }

    async fn answer_for(token: &str, client: &Client, bytes: &[u8]) -> client::Result<Response> {
        let request = RequestContext::new("POST", "/", None);
        request.set_token(TokenHash::of(token));
        request.scope(charge_answer(client, Response::new(bytes.to_vec().into()))).await
    }

    /// Gives what it has read when the answer ends or is recalled. It stops reading after `most` bytes.
    async fn read(mut answer: Response, bytes_a_second: u32, most: usize) -> Vec<u8> {
        let large = answer.extensions_mut().remove::<LargeAnswer>().unwrap();
        let (mut frames, mut got) = (answer.into_body().into_data_stream(), vec![]);
        let reading = async {
            while let Some(frame) = frames.next().await {
                for bytes in frame.unwrap().chunks(4096) {
                    if got.len() >= most {
                        std::future::pending::<()>().await;
                    }
                    sleep(Duration::from_secs(bytes.len() as u64) / bytes_a_second).await;
                    got.extend(bytes);
                }
            }
        };
        tokio::select! {
            () = reading => {}
            true = large.is_recalled() => {}
        }
        got
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_answer_that_lies_unread_is_cut_for_another_token() {
        let bytes = Vec::from_iter((0..1_500_000).map(|at| (at % 251) as u8));
        for (most, expected) in [(usize::MAX, bytes.len()), (0, 0), (PIECE, PIECE)] {
            // It has room for one such answer and a little more.
            let client = Client::new(Network::new(&Secret([1; 32]).into()), &[], 64_000_000);
            let slow = answer_for("slow", &client, &bytes).await.unwrap();
            assert_eq!(slow.body().size_hint().exact(), Some(bytes.len() as u64));
            let other = async {
                let began = Instant::now();
                answer_for("other", &client, &bytes[..900_000]).await.unwrap();
                began.elapsed()
            };
            let (got, waited) = tokio::join!(read(slow, 40_000, most), other);
            assert!(got == bytes[..expected], "it has read {} of {expected}", got.len());
            assert!(waited >= MemoryPermit::RECALL_AFTER, "{waited:?}");
        }
    }
}
