//! An answer that has to begin before its outcome is known, or its client would give up waiting.
//!
//! Its status is then 200 whatever happens. S3 puts a late error into the body, but SDKs differ in
//! what they notice there, and some take it for success. All notice a body that ends short of its
//! `Content-Length`, and so does a proxy in any version of HTTP. So the answer announces a
//! length, and nothing but success fills it.

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{body::Body, response::Response};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use s3s::{
    S3Error, S3Response, s3_error,
    xml::{Serialize, Serializer},
};
use telemetry::RequestContext;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    terms::{Reply, set},
    xml::{with_namespace, with_references},
};

/// Of moving bytes. Every other wait is short, and ends in a real status.
const SILENT_FOR: Duration = Duration::from_secs(2);

/// Some clients give up on less than a byte a second.
const BLANK_EVERY: Duration = Duration::from_millis(250);

const DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// Enough for nine hours. Those that are left over are sent at the end.
const BLANKS: usize = 128 << 10;

/// The document has at most a key, twice and escaped.
const DOCUMENT: usize = 32 << 10;

/// It gives the document of success.
type Work = BoxFuture<'static, Result<Bytes, S3Error>>;

/// Travels in the extensions of an answer whose body it has yet to make.
#[derive(Clone)]
struct Unfinished(Arc<Mutex<Option<Work>>>);

/// An operation's leave to have its answer begin early.
pub struct Early(oneshot::Sender<()>);

impl Early {
    /// For the one step that takes as long as its bytes are many.
    pub async fn if_slow<T>(self, step: impl Future<Output = T>) -> T {
        self.if_slower_than(async {}, step).await
    }

    /// The same, but once the step has proved slow, the answer also waits for `delay`.
    pub async fn if_slower_than<T>(
        self,
        delay: impl Future<Output = ()>,
        step: impl Future<Output = T>,
    ) -> T {
        let mut step = pin!(step);
        tokio::select! {
            biased;
            outcome = &mut step => return outcome,
            () = sleep(SILENT_FOR).then(|()| delay) => {}
        }
        self.0.send(()).ok();
        step.await
    }
}

/// Carries out an operation whose answer may begin early. That then has only its `document`.
pub async fn answer<T: Default + Send + 'static, D: Serialize + 'static, F>(
    operation: impl FnOnce(Early) -> F,
    document: fn(T) -> D,
) -> Reply<T>
where
    F: Future<Output = Reply<T>> + Send + 'static,
{
    let (early, is_slow) = oneshot::channel();
    let mut operation = operation(Early(early)).boxed();
    tokio::select! {
        biased;
        reply = &mut operation => return reply,
        Ok(()) = is_slow => {}
    }
    let work = async move {
        let (output, mut xml) = (operation.await?.output, vec![]);
        match document(output).serialize(&mut Serializer::new(&mut xml)) {
            Ok(()) => Ok(with_references(with_namespace(xml.into()))),
            Err(_) => Err(s3_error!(InternalError, "the answer could not be put into XML")),
        }
    };
    let work = match RequestContext::current() {
        Some(request) => request.scope(work).boxed(),
        None => work.boxed(),
    };
    let mut answer = S3Response::new(T::default());
    answer.extensions.insert(Unfinished(Arc::new(Mutex::new(Some(work)))));
    Ok(answer)
}

/// Gives an answer that has begun early its body.
pub fn fill_in(mut answer: Response) -> Response {
    let unfinished = answer.extensions_mut().remove::<Unfinished>();
    let Some(work) = unfinished.and_then(|it| it.0.lock().take()) else { return answer };
    let headers = answer.headers_mut();
    set(headers, "content-length", &(DECLARATION.len() + BLANKS + DOCUMENT).to_string());
    set(headers, "content-type", "application/xml");
    // Or nginx would keep the blanks to itself.
    set(headers, "x-accel-buffering", "no");

    let rest = stream::try_unfold(Some((work, BLANKS)), |state| async move {
        let Some((mut work, blanks)) = state else { return Ok::<_, S3Error>(None) };
        let Ok(document) = timeout(BLANK_EVERY, &mut work).await else {
            let blank = Bytes::from(vec![b' '; blanks.min(1)]);
            return Ok(Some((blank, Some((work, blanks.saturating_sub(1))))));
        };
        let document = crate::checksum::with_own_elements(document?);
        let spare = (blanks + DOCUMENT).checked_sub(document.len());
        let spare = spare.ok_or(s3_error!(InternalError, "the answer is too long"))?;
        Ok(Some(([&vec![b' '; spare], &document[..]].concat().into(), None)))
    });
    answer.map(|_| Body::from_stream(stream::iter([Ok(DECLARATION.into())]).chain(rest)))
}

#[cfg(test)]
mod tests {
    use s3s::dto::CopyPartResult;

    use super::*;

    /// The length that is announced, what is sent, and whether that ends well.
    async fn answer(seconds: u64, outcome: Result<(), S3Error>) -> (usize, String, bool) {
        let operation = async move |early: Early| {
            early.if_slow(sleep(Duration::from_secs(seconds))).await;
            Ok(outcome.map(|()| S3Response::new(CopyPartResult::default()))?)
        };
        let mut answer = Response::default();
        *answer.extensions_mut() = super::answer(operation, |it| it).await.unwrap().extensions;
        let (head, body) = fill_in(answer).into_parts();
        let pieces: Vec<_> = body.into_data_stream().collect().await;
        let sent = pieces.iter().flatten().map(|piece| str::from_utf8(piece).unwrap()).collect();
        let announced = head.headers["content-length"].to_str().unwrap().parse().unwrap();
        (announced, sent, pieces.iter().all(Result::is_ok))
    }

    #[tokio::test(start_paused = true)]
    async fn only_success_fills_the_length_of_an_early_answer() {
        for seconds in [3, 10 * 3600] {
            let (announced, sent, is_whole) = answer(seconds, Ok(())).await;
            assert!(is_whole && sent.len() == announced);
            assert!(sent.ends_with("</CopyPartResult>"));

            let (announced, sent, is_whole) = answer(seconds, Err(s3_error!(NoSuchUpload))).await;
            assert!(!is_whole && sent.len() < announced);
            assert_eq!(sent.trim_end().as_bytes(), DECLARATION);
        }
    }
}
