//! An answer that has to begin before its outcome is known, or its client would give up waiting.
//!
//! Its status is then 200 whatever happens. S3 puts a late error into the body, but SDKs differ in
//! what they notice there, and some take it for success. All notice a body that ends short of its
//! `Content-Length`, and so does a proxy in any version of HTTP. So the answer announces the length
//! of success, and nothing but success fills it.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, to_bytes},
    response::Response,
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use s3s::S3Error;
use telemetry::RequestContext;
use tokio::time::timeout;

use crate::terms::set;

/// Some clients give up on less than a byte a second.
const BLANK_EVERY: Duration = Duration::from_millis(250);

/// Enough for nine hours. Those that are left over are sent at the end.
const BLANKS: usize = 128 << 10;

type Work = BoxFuture<'static, Result<(), S3Error>>;

/// The work that has yet to make an answer true. It travels in that answer's extensions.
#[derive(Clone)]
pub struct Unfinished(Arc<Mutex<Option<Work>>>);

impl Unfinished {
    pub fn new(work: impl Future<Output = Result<(), S3Error>> + Send + 'static) -> Unfinished {
        let work = match RequestContext::current() {
            Some(request) => request.scope(work).boxed(),
            None => work.boxed(),
        };
        Unfinished(Arc::new(Mutex::new(Some(work))))
    }
}

/// Keeps back all but the XML declaration of an answer whose work is unfinished.
pub async fn hold_back(mut answer: Response) -> Response {
    let unfinished = answer.extensions_mut().remove::<Unfinished>();
    let Some(work) = unfinished.and_then(|it| it.0.lock().take()) else { return answer };
    let (mut head, body) = answer.into_parts();
    let mut document = to_bytes(body, usize::MAX).await.expect("it is in memory");
    set(&mut head.headers, "content-length", &(document.len() + BLANKS).to_string());
    // Or nginx would keep the blanks to itself.
    set(&mut head.headers, "x-accel-buffering", "no");
    let declared = document.array_windows().position(|it| it == b"?>").map_or(0, |at| at + 2);
    let declaration = document.split_to(declared);

    let rest = stream::try_unfold(Some((work, document, BLANKS)), |state| async move {
        let Some((mut work, document, blanks)) = state else { return Ok(None) };
        let Ok(outcome) = timeout(BLANK_EVERY, &mut work).await else {
            let blank = Bytes::from(vec![b' '; blanks.min(1)]);
            return Ok(Some((blank, Some((work, document, blanks.saturating_sub(1))))));
        };
        outcome.map(|()| Some(([&vec![b' '; blanks], &document[..]].concat().into(), None)))
    });
    Response::from_parts(head, Body::from_stream(stream::iter([Ok(declaration)]).chain(rest)))
}

#[cfg(test)]
mod tests {
    use s3s::s3_error;
    use tokio::time::sleep;

    use super::*;

    /// The length that is announced, what is sent, and whether that ends well.
    async fn answer(seconds: u64, outcome: Result<(), S3Error>) -> (usize, String, bool) {
        let mut answer = Response::new(Body::from("<?xml?><Saved/>"));
        let work = sleep(Duration::from_secs(seconds)).map(|()| outcome);
        answer.extensions_mut().insert(Unfinished::new(work));
        let (head, body) = hold_back(answer).await.into_parts();
        let pieces: Vec<_> = body.into_data_stream().collect().await;
        let sent = pieces.iter().flatten().map(|piece| str::from_utf8(piece).unwrap()).collect();
        let announced = head.headers["content-length"].to_str().unwrap().parse().unwrap();
        (announced, sent, pieces.iter().all(Result::is_ok))
    }

    #[tokio::test(start_paused = true)]
    async fn only_success_fills_the_length_of_an_early_answer() {
        for seconds in [0, 10, 10 * 3600] {
            let (announced, sent, is_whole) = answer(seconds, Ok(())).await;
            assert!(is_whole && sent.len() == announced);
            assert_eq!(sent.replace(' ', ""), "<?xml?><Saved/>");

            let (announced, sent, is_whole) = answer(seconds, Err(s3_error!(NoSuchUpload))).await;
            assert!(!is_whole && sent.len() < announced);
            assert_eq!(sent.trim_end(), "<?xml?>");
        }
    }
}
