//! The description of the API, held against the API.

use reqwest::Method;
use serde_json::Value;

use crate::harness::{Blob, Cluster};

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
            assert_eq!(status, if operation["security"].is_null() { 401 } else { 200 }, "{path}");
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
