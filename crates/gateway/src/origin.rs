//! Noting when each request came, so that one which was held up undoes no later edit (rule 9).

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::HeaderMap,
};
use client::{CLIENT_WAITS_FOR, Client, OLDEST};
use hyper::body::{Frame, SizeHint};
use protocol::{
    Right,
    catalog::{Attempt, Order, Signed, Since},
};
use telemetry::{Arrival, Origin, RequestContext};
use tokio::time::Instant;

use crate::{Answer, auth::Observer, json::Json};

/// After a stall or a pause, bytes may come from buffers whose client has long gone. Not for this long.
const DRAINED_AFTER: Duration = Duration::from_secs(60);

/// A connection may have waited in the kernel's queue since then, as when the gateway has too many.
/// Its first request may be that old.
#[derive(Clone, Copy)]
pub struct Queued {
    was_empty: Instant,
    accepted: Instant,
}

impl Queued {
    pub fn since(was_empty: Instant) -> Queued {
        Queued { was_empty, accepted: Instant::now() }
    }

    fn arrival(&self, client: &Client) -> Option<Arrival> {
        match self.accepted - self.was_empty >= CLIENT_WAITS_FOR {
            true => Some(Arrival { at: self.was_empty, heard: Some(OLDEST) }),
            false => client.before_pause_in(self.was_empty..self.accepted),
        }
    }
}

/// Get the ledger's time, to send with an edit
///
/// A request that has it in the header `Shardtide-Since` gets 503, and changes nothing, if it would
/// undo an edit that has been made since. So a try that was given up can't take effect later, wherever
/// it was held up. Get another for each try. It lasts for an hour. An advance should give `from` instead.
#[utoipa::path(get, path = "/v1/since", responses((status = 200, body = Since)))]
pub async fn since(observer: Observer) -> Answer<Since> {
    let gateway = observer.any_scope();
    let stamp = gateway.client.exact_stamp(observer.grant.may(Right::Operate)).await?;
    let date = Some(gateway.client.dates().of_object().into());
    Ok(Json(Since { since: stamp.key, began: stamp.commit_number.next().0, date }))
}

/// Gives the request back, with a body that notes its bytes' arrival.
pub fn note(client: &Arc<Client>, context: &RequestContext, request: Request) -> Request {
    let headers = request.headers();
    // One that makes no sense is as old as can be.
    let since = headers.get(Since::HEADER).map(|value| value.to_str().ok()?.parse().ok());
    let queued = request.extensions().get().and_then(|it: &Queued| it.arrival(client));
    let signature = headers.get("authorization").map(|it| blake3::hash(it.as_bytes()).into());
    context.set_origin(Origin {
        began: Instant::now(),
        date: s3::clients_date(headers),
        link_date: s3::link_date(request.uri()),
        since: since.map(|since| since.unwrap_or(OLDEST)),
        attempt: attempt(headers),
        signed: s3::signed_at(headers).map(|date| {
            let none = Duration::ZERO;
            client.dates().weigh(Signed { date, taken: none, signature, age: none, came: None })
        }),
        arrival: queued.unwrap_or_else(|| client.arrival()).into(),
        came_by: client.latest_ledger_time().into(),
        was_slow: false.into(),
        must_be_last: agent(headers).starts_with("rclone/").into(),
    });
    let (client, context) = (client.clone(), context.clone());
    request.map(|body| {
        let stretch = Stretch::from(client.arrival());
        Body::new(Arriving { body, client, context, stretch, waits_since: None, resumed: None })
    })
}

/// A body that notes when its bytes were sent, which may be long before they are read.
struct Arriving {
    body: Body,
    client: Arc<Client>,
    context: RequestContext,
    stretch: Stretch,
    waits_since: Option<Instant>,
    resumed: Option<Instant>,
}

/// What has been read since the last sign that the client was sending.
struct Stretch {
    began: Arrival,
    bytes: usize,
    waited: Duration,
}

impl Stretch {
    /// More than the sockets on the way hold.
    const BUFFERED: usize = 16 << 20;
    /// More than it takes to hand over what has come.
    const WAITED: Duration = Duration::from_millis(250);

    fn from(began: Arrival) -> Stretch {
        Stretch { began, bytes: 0, waited: Duration::ZERO }
    }

    /// Takes in a frame. If it is such a sign, gives a time since which the client has sent something.
    fn add(&mut self, bytes: usize, waited: Duration, now: Arrival) -> Option<Arrival> {
        self.bytes += bytes;
        self.waited += waited;
        let is_awaited = self.waited >= Self::WAITED;
        let sent = (is_awaited || self.bytes >= Self::BUFFERED).then_some(if is_awaited {
            now
        } else {
            self.began
        })?;
        *self = Stretch::from(now);
        Some(sent)
    }
}

impl HttpBody for Arriving {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let this = &mut *self;
        let since = *this.waits_since.get_or_insert_with(Instant::now);
        let next = ready!(Pin::new(&mut this.body).poll_frame(task));
        this.waits_since = None;
        if let Some(Ok(frame)) = &next
            && let bytes = frame.data_ref().map_or(0, Bytes::len)
            && let Some(sent) = this.stretch.add(bytes, since.elapsed(), this.client.arrival())
        {
            let origin = this.context.origin().expect("`note` has set it");
            origin.was_slow.fetch_or(origin.began.elapsed() > Order::SLOW_AFTER, Relaxed);
            let mut arrival = origin.arrival.lock();
            if this.client.is_recent(*arrival)
                || this.resumed.get_or_insert_with(Instant::now).elapsed() > DRAINED_AFTER
            {
                (*arrival, this.resumed) = (sent, None);
            }
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

fn agent(headers: &HeaderMap) -> &str {
    headers.get("user-agent").and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// AWS's SDKs send one ID with every try of a call, and `attempt=N` among other things. That for PHP long
/// had headers of its own, and counted from 0.
fn attempt(headers: &HeaderMap) -> Option<Attempt> {
    let id = headers.get("amz-sdk-invocation-id").or(headers.get("aws-sdk-invocation-id"));
    let id = id.filter(|id| !id.is_empty())?;
    let mut call = blake3::Hasher::new_keyed(blake3::hash(id.as_bytes()).as_bytes());
    // Or a client that used an ID twice would have another copy taken for the first.
    call.update(headers.get("x-amz-copy-source").map_or(&[], |source| source.as_bytes()));
    let words = headers.get("amz-sdk-request").and_then(|value| value.to_str().ok());
    let mut words = words.unwrap_or_default().split(';');
    let number = words.find_map(|word| word.trim().strip_prefix("attempt=")?.parse().ok());
    let retries = || headers.get("aws-sdk-retry")?.to_str().ok()?.split('/').next()?.parse().ok();
    let number = number.or_else(|| u32::checked_add(retries()?, 1));
    // AWS's CRT may give every try the number of the first.
    let number = number.filter(|_| !agent(headers).contains("CRTS3NativeClient"));
    Some(Attempt {
        call: call.finalize().into(),
        number: number.unwrap_or(0),
        request: rand::random(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_may_have_lain_in_a_socket_is_no_sign_of_its_client() {
        let start = Instant::now();
        let at = |seconds| Arrival { at: start + Duration::from_secs(seconds), heard: None };
        let mut stretch = Stretch::from(at(0));
        let mut read = |megabytes: usize, waited_ms, now| {
            let sent = stretch.add(megabytes << 20, Duration::from_millis(waited_ms), at(now));
            sent.map(|it| (it.at - start).as_secs())
        };
        assert_eq!(read(1, 0, 6), None);
        assert_eq!([read(1, 200, 7), read(1, 200, 8)], [None, Some(8)]);
        assert_eq!([read(16, 0, 9), read(16, 0, 10)], [Some(8), Some(9)]);
    }
}
