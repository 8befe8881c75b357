//! The API's description. It comes from the same list as the routes, so none can be left out.

use axum::http::StatusCode;
use utoipa::openapi::{
    ContentBuilder, Info, OpenApi, Ref, RefOr, Response, ResponseBuilder, SecurityRequirement,
    security::{Http, HttpAuthScheme, SecurityScheme},
};

use crate::problem::{Details, PROBLEM_JSON};

/// Adds what is true of every request.
pub fn complete(mut api: OpenApi) -> OpenApi {
    api.info = Info::new("Shardtide", env!("CARGO_PKG_VERSION"));
    api.info.description = Some("A blob's ID is the BLAKE3 hash of its bytes, in hex.".into());
    api.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    let components = api.components.get_or_insert_default();
    components
        .add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    components.schemas.insert("Problem".into(), <Details as utoipa::PartialSchema>::schema());
    components.schemas.insert("Cause".into(), <protocol::Cause as utoipa::PartialSchema>::schema());

    let problem = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem")));
    let failure = ResponseBuilder::new().content(PROBLEM_JSON, problem.build()).description(
        "401: the token is wrong. 403: it lacks the role or the scope. 404: the blob was never certified. \
         410: it has been deleted. 503: try again, after `Retry-After`.",
    );
    let failure = failure.build();
    for path in api.paths.paths.values_mut() {
        let methods = [&mut path.get, &mut path.head, &mut path.put, &mut path.post];
        for operation in methods.into_iter().chain([&mut path.patch, &mut path.delete]).flatten() {
            operation.tags = None;
            for (status, response) in &mut operation.responses.responses {
                describe(status, response);
            }
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    api
}

/// OpenAPI requires a description, and for most responses the name of the status says it all.
fn describe(status: &str, response: &mut RefOr<Response>) {
    if let RefOr::T(Response { description, .. }) = response
        && description.is_empty()
    {
        let name = status.parse().ok().and_then(|status: StatusCode| status.canonical_reason());
        *description = name.unwrap_or(status).into();
    }
}
