//! What every error's XML has. `s3s` leaves the request's ID out of the errors that it makes itself,
//! and the message out of many.

use axum::{
    body::to_bytes,
    http::{StatusCode, header::CONTENT_RANGE},
    response::Response,
};
use telemetry::RequestContext;

use crate::{terms::header, validation::BUCKET_NAMES, xml::spell_out_illegal};

pub async fn complete(response: Response) -> Response {
    let is_error = response.status() >= StatusCode::BAD_REQUEST;
    let Some(request) = RequestContext::current().filter(|_| is_error) else { return response };
    let (head, body) = response.into_parts();
    let xml = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let mut xml = spell_out_illegal(&String::from_utf8_lossy(&xml));
    let code = xml.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    let message = message_for(code.unwrap_or_default(), head.status);
    // AWS's CRT client begins with a range, and learns from this that an object is empty.
    let size = header(&head.headers, CONTENT_RANGE).and_then(|it| it.strip_prefix("bytes */"));
    let elements =
        [("Message", Some(message)), ("RequestId", Some(request.id())), ("ActualObjectSize", size)];
    for (name, text) in elements {
        if let Some(text) = text.filter(|_| !xml.contains(&format!("<{name}>"))) {
            xml = xml.replace("</Error>", &format!("<{name}>{text}</{name}></Error>"));
        }
    }
    Response::from_parts(head, xml.into())
}

fn message_for(code: &str, status: StatusCode) -> &'static str {
    match code {
        "IncompleteBody" => "the body is not as long as its request says",
        "InternalError" => "the gateway failed; its log says where",
        "InvalidBucketName" => BUCKET_NAMES,
        "InvalidURI" => "what the URL escapes with % must be UTF-8",
        "KeyTooLongError" => "a key has at most 1,024 bytes",
        "MalformedXML" => {
            "the XML lacks an element that is needed, repeats one, or has a value out of its range"
        }
        "MissingContentLength" => "the request gives no length",
        "MissingRequestBodyError" => "the request needs an XML body",
        "SignatureDoesNotMatch" => {
            "the request is not what was signed; check the secret key, and that no proxy changes \
             the Host, the path or another signed header"
        }
        _ => status.canonical_reason().unwrap_or("the request has failed"),
    }
}
