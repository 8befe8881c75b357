use std::{
    io,
    ops::Range,
    sync::{Arc, LazyLock},
};

use axum::{Router, body::Body, http::HeaderMap, response::Response};
use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::*;

const ID: ContentId = ContentId([7; 32]);
const SIZE: u64 = LEAST_FOR_RANGES + 2 * RANGE_LEN + 12_345;

/// The blob repeats after this many bytes, which is a prime.
const PERIOD: u64 = 1_000_003;

fn bytes_at(at: u64, len: usize) -> Bytes {
    static TWICE: LazyLock<Bytes> = LazyLock::new(|| {
        Vec::from_iter((0..PERIOD).map(|_| rand::random::<u8>())).repeat(2).into()
    });
    TWICE.slice((at % PERIOD) as usize..).slice(..len)
}

/// Where each request that said to read ahead began.
type Asked = Arc<Mutex<Vec<u64>>>;

/// A gateway that sends the range that `answer` makes of the one asked for, or else refuses.
async fn serve(
    answer: impl Fn(Range<u64>) -> Option<Range<u64>> + Send + Sync + 'static,
) -> (Api, Asked) {
    let (asked, answer) = (Asked::default(), Arc::new(answer));
    let noted = asked.clone();
    let get = async move |headers: HeaderMap| {
        let wanted = headers.get(RANGE).map(|it| {
            let (first, last) = it.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
            first.parse().unwrap()..last.parse().map_or(SIZE, |last: u64| last + 1)
        });
        let status = if wanted.is_some() { 206 } else { 200 };
        let wanted = wanted.unwrap_or(0..SIZE);
        noted.lock().extend(headers.get(gateway::READ_AHEAD).map(|_| wanted.start));
        let head = Response::builder().header(gateway::ECHO, &headers[gateway::ECHO]);
        let Some(Range { start, end }) = answer(wanted) else {
            return head.status(503).body(Body::empty()).unwrap();
        };
        let chunk = move |at| io::Result::Ok(bytes_at(at, PERIOD.min(end - at) as usize));
        let body =
            Body::from_stream(stream::iter((start..end).step_by(PERIOD as usize).map(chunk)));
        let head = head.status(status).header(ETAG, ID.to_string());
        head.header("content-length", end - start).body(body).unwrap()
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let routes = Router::new().route("/v1/blobs/{id}", axum::routing::get(get));
    tokio::spawn(axum::serve(listener, routes).into_future());
    (Api::new(&[url], "token", None).unwrap(), asked)
}

fn whole(meter: &Meter) -> Remainder<'_> {
    Remainder { id: ID, from: 0, to: None, meter }
}

/// Checks each byte, and that no request is further ahead than memory allows.
fn check(taken: &mut u64, asked: &Asked) -> impl AsyncFnMut(Bytes) -> Result<()> {
    async move |chunk| {
        assert!(chunk == bytes_at(*taken, chunk.len()), "wrong bytes at {taken}");
        let furthest = *taken + (RANGES_AT_ONCE as u64 - 1) * RANGE_LEN;
        assert!(asked.lock().iter().all(|&start| start <= furthest));
        *taken += chunk.len() as u64;
        Ok(())
    }
}

#[tokio::test]
async fn a_long_blob_comes_whole_and_in_order() {
    let ((api, asked), mut taken) = (serve(Some).await, 0);
    whole(&Meter::hidden()).receive(&api, check(&mut taken, &asked)).await.unwrap();
    assert_eq!(taken, SIZE);
}

#[tokio::test]
async fn a_range_that_comes_short_leaves_no_gap() {
    let halved = |it: Range<u64>| Some(if it.start == 0 { 0..RANGE_LEN / 2 } else { it });
    let ((api, asked), mut taken) = (serve(halved).await, 0);
    whole(&Meter::hidden()).receive_in_ranges(SIZE, &api, check(&mut taken, &asked)).await.unwrap();
    assert_eq!((taken, asked.lock().len() as u64), (SIZE, SIZE.div_ceil(RANGE_LEN) + 1));
}

#[tokio::test]
async fn all_before_a_range_that_is_refused_is_kept_and_nothing_after_it() {
    let ((api, asked), mut taken) =
        (serve(|it| (it.start != 2 * RANGE_LEN).then_some(it)).await, 0);
    let meter = Meter::hidden();
    let outcome = whole(&meter).receive_in_ranges(SIZE, &api, check(&mut taken, &asked)).await;
    assert!(may_pass(&outcome.unwrap_err()));
    assert_eq!(taken, 2 * RANGE_LEN);
}

#[tokio::test]
async fn no_byte_past_the_end_of_a_range_is_taken() {
    let ((api, asked), mut taken) = (serve(|it| Some(it.start..SIZE)).await, 0);
    let range = Remainder { id: ID, from: 0, to: Some(1), meter: &Meter::hidden() };
    range.receive(&api, check(&mut taken, &asked)).await.unwrap_err();
    assert!(taken <= 1);
}
