//! Noting when each request came, so that one which was held up undoes no later edit (rule 9).

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, StatusCode},
};
use client::{CLIENT_WAITS_FOR, Client};
use http_body_util::BodyExt;
use protocol::{
    IdempotencyKey, Role,
    catalog::{Attempt, Signed, Since},
};
use telemetry::{Arrival, Origin, RequestContext};
use tokio::time::Instant;

use crate::{Answer, Via, auth::Reader, json::Json, problem::Problem};

/// After a stall or a pause, bytes may come from buffers whose client has long gone. Not for this long.
const DRAINED_AFTER: Duration = Duration::from_secs(60);

const OLDEST: IdempotencyKey = IdempotencyKey([0; 16]);

/// A connection may have waited in the kernel's queue since then, as when the gateway has too many.
/// Its first request is that old.
#[derive(Clone, Copy)]
pub struct Queued(Instant);

impl Queued {
    /// `None` if the queue was empty so lately that any client would still be waiting.
    pub fn since(was_empty: Instant) -> Option<Queued> {
        (was_empty.elapsed() >= CLIENT_WAITS_FOR).then_some(Queued(was_empty))
    }
}

/// Get the ledger's time, to send with an edit
///
/// A request that has it in the header `Shardtide-Since` gets 503, and changes nothing, if it would
/// undo an edit that has been made since. So a try that was given up can't take effect later, wherever
/// it was held up. Get another for each try. It lasts for an hour. An advance should give `from` instead.
#[utoipa::path(get, path = "/v1/since", responses((status = 200, body = Since)))]
pub async fn since(State(gateway): Via, reader: Reader) -> Answer<Since> {
    let stamp = gateway.client.exact_stamp(reader.0.role == Role::Admin).await?;
    let too_old =
        || Problem::new(StatusCode::NOT_FOUND, "the coordinators are of an earlier version");
    Ok(Json(Since { since: stamp.ok_or_else(too_old)?.key }))
}

/// Gives the request back, with a body that notes its bytes' arrival.
pub fn note(client: &Arc<Client>, context: &RequestContext, request: Request) -> Request {
    let headers = request.headers();
    // One that makes no sense is as old as can be.
    let since = headers.get(Since::HEADER).map(|value| value.to_str().ok()?.parse().ok());
    let queued = request.extensions().get().map(|&Queued(at)| Arrival { at, heard: Some(OLDEST) });
    context.set_origin(Origin {
        began: Instant::now(),
        since: since.map(|since| since.unwrap_or(OLDEST)),
        attempt: attempt(headers),
        signed: s3::signed_at(headers).map(|date| Signed { date, taken: Duration::ZERO }),
        arrival: queued.unwrap_or_else(|| client.arrival()).into(),
    });
    let (client, context, mut resumed) = (client.clone(), context.clone(), None);
    let note_bytes = move |_: &_| {
        let mut arrival = context.origin().expect("it was set above").arrival.lock();
        if client.is_recent(*arrival)
            || resumed.get_or_insert_with(Instant::now).elapsed() > DRAINED_AFTER
        {
            (*arrival, resumed) = (client.arrival(), None);
        }
    };
    request.map(|body| Body::new(body.inspect_frame(note_bytes)))
}

/// AWS's SDKs send one ID with every try of a call, and `attempt=N` among other things.
fn attempt(headers: &HeaderMap) -> Option<Attempt> {
    let id = headers.get("amz-sdk-invocation-id").filter(|id| !id.is_empty())?;
    let mut call = blake3::Hasher::new_keyed(blake3::hash(id.as_bytes()).as_bytes());
    // Or a client that used an ID twice would have another copy taken for the first.
    call.update(headers.get("x-amz-copy-source").map_or(&[], |source| source.as_bytes()));
    let words = headers.get("amz-sdk-request").and_then(|value| value.to_str().ok());
    let mut words = words.unwrap_or_default().split(';');
    let number = words.find_map(|word| word.trim().strip_prefix("attempt=")?.parse().ok());
    Some(Attempt {
        call: call.finalize().into(),
        number: number.unwrap_or(1),
        request: rand::random(),
    })
}
