//! `AssumeRoleWithWebIdentity`, by which AWS's tools trade an ID token for keys. The role that they name is ignored.

use std::collections::BTreeMap;

use axum::{
    body::Bytes,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use protocol::{catalog::CatalogError, sign_on::Proof};
use quick_xml::escape::escape;

use super::sign_in;
use crate::{Gateway, auth::Guarded, problem::Problem};

const ACTION: &str = "AssumeRoleWithWebIdentity";

pub async fn assume_role(State(guarded): State<Guarded>, form: Bytes) -> Response {
    let (status, xml) = match keys_for(guarded.for_anybody(), &form).await {
        Ok(keys) => (
            StatusCode::OK,
            element(&format!("{ACTION}Response"), &element(&format!("{ACTION}Result"), &keys)),
        ),
        Err(why) => {
            let code = match why.status().as_u16() {
                400 => "InvalidParameterValue",
                401 => "InvalidIdentityToken",
                503 => "IDPCommunicationError",
                _ => "AccessDenied",
            };
            let error = element("Code", code) + &element("Message", &escape(why.detail()));
            (why.status(), element("ErrorResponse", &element("Error", &error)))
        }
    };
    (status, [(header::CONTENT_TYPE, "text/xml")], xml).into_response()
}

fn element(name: &str, xml: &str) -> String {
    format!("<{name}>{xml}</{name}>")
}

async fn keys_for(gateway: &Gateway, form: &[u8]) -> Result<String, Problem> {
    let form = BTreeMap::from_iter(form_urlencoded::parse(form).into_owned());
    let wrong = |why| Problem::new(StatusCode::BAD_REQUEST, why);
    let (Some(ACTION), Some(id_token)) =
        (form.get("Action").map(String::as_str), form.get("WebIdentityToken"))
    else {
        return Err(wrong("the only action is AssumeRoleWithWebIdentity, with a WebIdentityToken"));
    };
    // Its caller would take the keys to have fewer rights than they do.
    if form.keys().any(|it| it.starts_with("Policy")) {
        return Err(wrong("a session can have no policy"));
    }
    let seconds = form.get("DurationSeconds").map(|it| it.parse()).transpose();
    let seconds = seconds.map_err(|_| wrong("DurationSeconds must be a number"))?;
    let token = sign_in(gateway, Proof::IdToken(id_token.clone()), seconds).await?.token;
    let (access, secrets) = (gateway.client.view()?.access, &gateway.secrets);
    let key = access.check_session(&token, secrets).and_then(|(person, grant)| {
        Some((access.key_of(person, &grant, secrets.current())?, grant.expires?))
    });
    let (key, ends) = key.ok_or(client::Error::from(CatalogError::Revoked))?;
    // SDKs need a session token, and S3 ignores it.
    let fields = [
        ("AccessKeyId", key.access_key),
        ("SecretAccessKey", key.secret_key),
        ("SessionToken", "none".into()),
        ("Expiration", ends.to_string()),
    ];
    Ok(element("Credentials", &String::from_iter(fields.map(|(name, text)| element(name, &text)))))
}
