//! Requests that ask leave to send a body, and have none, or none that is read.

use std::io::{BufRead, BufReader};

use crate::{
    floods::{connect, last_words},
    harness::{Blob, Cluster, SMALL, shell},
    security::{extra, free_address},
};

/// boto3 and the CLI keep a status that came in place of `100 Continue`, and then take the next
/// upload's status line for a header. With no retries, that shows as a failure.
const CLIENTS: &str = r#"
    export AWS_MAX_ATTEMPTS=1
    python3 - <<'END'
import base64, boto3, botocore
s3 = boto3.client("s3", config=botocore.config.Config(read_timeout=30))
at = {"Bucket": "reels", "Key": "a"}
part = at | {"UploadId": s3.create_multipart_upload(**at)["UploadId"], "PartNumber": 1}
for put, to in (s3.put_object, at), (s3.upload_part, part):
    put(**to, Body=b"")
    try:
        put(**to, Body=b"take", ContentMD5=base64.b64encode(bytes(16)).decode())
        raise SystemExit("a failed upload passed for saved")
    except botocore.exceptions.ClientError as error:
        assert error.response["Error"]["Code"] == "BadDigest", error
    put(**to, Body=b"")
    put(**to, Body=b"take")
END
    mkdir -p day && touch day/a day/c && echo take | tee day/b day/d
    aws s3 mv --recursive --cli-read-timeout 30 day s3://reels/day
    test "$(aws s3 ls s3://reels/day/ | awk '{print $3}' | xargs)" = "0 5 0 5"
"#;

#[test]
fn an_empty_object_leaves_boto3_and_the_aws_cli_no_status_for_their_next_upload() {
    let cluster = Cluster::up(SMALL);
    cluster.self_sign("127.0.0.1", "gateway.pem", "gateway.key");
    let (s3, coordinator) = (free_address(), cluster.coordinator());
    let flags = format!(
        "--listen 127.0.0.1:0 --s3-listen {s3} --coordinators {coordinator} \
         --tls-certificate gateway.pem --tls-key gateway.key"
    );
    let mut gateway = extra(&cluster, "gateway", &flags);
    let said = BufReader::new(gateway.0.stdout.as_mut().unwrap()).lines().next();
    assert_eq!(said.unwrap().unwrap(), "ready");

    shell(&cluster, "aws s3 mb s3://reels; aws configure set s3.max_concurrent_requests 1");
    let https = format!("export AWS_ENDPOINT_URL=https://{s3} AWS_CA_BUNDLE=gateway.pem");
    // Over HTTPS even an empty object has a body, if it has a trailing checksum.
    let no_trailer = format!("{https} AWS_REQUEST_CHECKSUM_CALCULATION=when_required");
    for setting in ["", &https, &no_trailer] {
        shell(&cluster, &format!("{setting}{CLIENTS}"));
    }
}

#[test]
fn whoever_asks_to_continue_is_told_to_or_is_told_that_the_connection_ends() {
    let cluster = Cluster::up(SMALL);
    let (listing, blob) = (cluster.listing(), Blob::random(3_000_000));
    cluster.put(&blob);
    let (api, s3) = (&listing.gateways[0], &listing.s3.endpoints[0]);
    let bearer = format!("Host: reel\r\nAuthorization: Bearer {}\r\n", listing.token);
    let head = |request: &str, length: usize| {
        format!(
            "{request} HTTP/1.1\r\n{bearer}Expect: 100-Continue\r\nContent-Length: {length}\r\n\r\n"
        )
    };
    let part = format!("PUT /v1/uploads/{}/parts/1", blob.id);
    let hold = format!("PUT {}/hold", blob.path());
    let continued = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 ";
    for (port, request, length, beginning) in [
        (api, "PUT /v1/blobs", 0, format!("{continued}201")),
        (api, &part, 0, format!("{continued}204")),
        (api, &hold, 0, format!("{continued}200")),
        (api, "GET /v1/status", 0, format!("{continued}200")),
        (api, "PUT /nowhere", 0, format!("{continued}404")),
        (s3, "PUT /reels/a", 0, format!("{continued}400")),
        (api, &hold, 5, "HTTP/1.1 200".into()),
        (api, "GET /v1/status", 5, "HTTP/1.1 200".into()),
        (s3, "PUT /reels/a", 5, "HTTP/1.0 400".into()),
    ] {
        let said = last_words(connect(port, head(request, length).as_bytes()));
        assert!(said.starts_with(&beginning), "{request}: {said}");
        assert!(said.contains("connection: close"), "{request}: {said}");
    }

    for (agent, is_recent) in [
        ("rclone/v1.75", true),
        ("aws-sdk-go-v2/1.36.3 lang/go#1.24.1 md/GOOS#linux", true),
        ("rclone/v1.60.1-DEV", false),
        ("aws-sdk-go/1.44.298 (go1.19.8; linux; amd64)", false),
    ] {
        let go =
            head("PUT /reels/a", 5).replace("Expect", &format!("User-Agent: {agent}\r\nExpect"));
        let said = last_words(connect(s3, go.as_bytes()));
        assert!(
            said.starts_with(if is_recent { "HTTP/1.1 400" } else { "HTTP/1.0 400" }),
            "{said}"
        );
        assert_eq!(said.contains("content-length"), is_recent, "{said}");
    }

    // It comes between two answers, even if the first is still being sent.
    let both = format!("GET {} HTTP/1.1\r\n{bearer}\r\n{}", blob.path(), head(&hold, 0));
    let said = last_words(connect(api, both.as_bytes()));
    let bytes = String::from_utf8_lossy(&blob.bytes()).into_owned();
    assert!(said.contains(&format!("\r\n\r\n{bytes}{continued}200")));
}
