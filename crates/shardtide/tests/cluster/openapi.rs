//! The description of the API, held against the API.

use reqwest::Method;
use serde_json::Value;

use crate::harness::{Blob, Cluster, SMALL, shell};

#[test]
fn the_api_describes_itself() {
    let cluster = Cluster::up("");
    let text = cluster.anonymous(Method::GET, "/openapi.json").send().unwrap().text().unwrap();
    let api: Value = serde_json::from_str(&text).unwrap();
    for reference in text.split(r##""$ref":"#"##).skip(1) {
        let target = reference.split('"').next().unwrap();
        assert!(api.pointer(target).is_some(), "{target} is missing");
    }
    let paths = api["paths"].as_object().unwrap();
    assert!(paths["/v1/blobs/{id}"]["delete"].is_object());
    for (path, methods) in paths {
        for (method, operation) in methods.as_object().unwrap() {
            let method = method.to_uppercase().parse().unwrap();
            let status = cluster.anonymous(method, path).send().unwrap().status();
            // Signing in takes no token, but it takes a body.
            let if_open = if operation["requestBody"].is_null() { 200 } else { 415 };
            assert_eq!(
                status,
                if operation["security"].is_null() { 401 } else { if_open },
                "{path}"
            );
            for (status, response) in operation["responses"].as_object().unwrap() {
                assert!(response["description"].is_string(), "{path}: {status} is not described");
            }
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            assert_eq!(parameters.filter(|p| p["in"] == "path").count(), path.matches('{').count());
        }
    }
    let saved = serde_json::to_value(cluster.put(&Blob::random(1))).unwrap();
    let described = api["components"]["schemas"]["Certificate"]["properties"].as_object().unwrap();
    assert!(described.keys().eq(saved["certificate"].as_object().unwrap().keys()));
}

#[test]
fn it_passes_a_validator_and_a_client_that_is_generated_from_it_uploads_and_reads() {
    let cluster = Cluster::up(SMALL);
    let text = cluster.anonymous(Method::GET, "/openapi.json").send().unwrap().text().unwrap();
    std::fs::write(cluster.path("api.json"), text).unwrap();
    let (gateway, token) = (&cluster.listing().gateways[0], cluster.listing().token);
    let script = format!(
        r#"openapi-spec-validator api.json
openapi-python-client generate --path api.json --meta none --output-path generated
[ "$(ls generated/api/default/[a-z]*.py | wc -l)" = "$(grep -o operationId api.json | wc -l)" ]
python3 - <<END
import io, os
from generated import AuthenticatedClient, types
from generated.api.default import get, put, status
client, data = AuthenticatedClient("{gateway}", token="{token}"), os.urandom(100_000)
saved = put.sync(client=client, body=types.File(io.BytesIO(data)))
assert saved.size == len(data), saved
assert get.sync(saved.id, client=client).payload.read() == data
assert len(status.sync(client=client).nodes) == 4
END"#
    );
    shell(&cluster, &script);
}
