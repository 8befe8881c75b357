//! JSON bodies, within bounds of size and time.
//!
//! Axum's own extractor has no deadline, and collects the pieces as they came. Each of those keeps
//! a whole read buffer alive, so a body that is sent a byte at a time takes gigabytes.

use std::time::Duration;

use axum::{
    extract::{FromRequest, Request},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{blobs::Incoming, problem::Problem};

/// Within a connection's own allowance, and enough to name 4,000 nodes.
const MOST_BYTES: usize = 256 << 10;

/// For the whole of a body.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Takes the place of axum's. It has the same name because `utoipa` knows a body by that.
#[derive(Clone)]
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let (head, body) = request.into_parts();
        let incoming = Incoming::from_request(Request::new(body), state).await?;
        let late =
            |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the body took too long to arrive");
        let body = timeout(TIMEOUT, gather(incoming)).await.map_err(late)??;
        match axum::Json::from_request(Request::from_parts(head, body.into()), state).await {
            Ok(axum::Json(value)) => Ok(Json(value)),
            Err(why) => Err(Problem::new(why.status(), why.body_text())),
        }
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

async fn gather(mut incoming: Incoming) -> Result<Vec<u8>, Problem> {
    let too_long =
        || Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "a body has at most 256 KiB of JSON");
    if incoming.size() > Some(MOST_BYTES as u64) {
        return Err(too_long());
    }
    let mut json = vec![];
    while let Some(piece) = incoming.next().await? {
        if json.len() + piece.len() > MOST_BYTES {
            return Err(too_long());
        }
        json.extend_from_slice(&piece);
    }
    Ok(json)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::Body;
    use futures::{StreamExt, stream};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_body_is_bounded_in_time_and_length() {
        let status = async |body: Body| {
            let request = Request::builder().header("content-type", "application/json");
            let parsed = Json::<u32>::from_request(request.body(body).unwrap(), &()).await;
            parsed.into_response().status()
        };
        let blanks = |pause| {
            Body::from_stream(stream::repeat(pause).then(async |pause| {
                sleep(pause).await;
                Ok::<_, Infallible>(" ".repeat(100))
            }))
        };
        assert_eq!(status("7".into()).await, 200);
        assert_eq!(status("x".into()).await, 400);
        assert_eq!(status(" ".repeat(MOST_BYTES + 1).into()).await, 413);
        assert_eq!(status(blanks(Duration::ZERO)).await, 413);
        assert_eq!(status(blanks(Duration::from_secs(1))).await, 408);
    }
}
