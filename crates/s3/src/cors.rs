//! Requests from pages of other origins, and the rules with which a bucket allows them.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::Request,
    http::{HeaderMap, HeaderName, HeaderValue, Method},
};
use client::Client;
use protocol::catalog::{BucketSetting, CorsRule, GetCorsRules};
use s3s::{S3Request, S3Response, dto::*, s3_error};
use telemetry::RequestContext;
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    Archive, Domains,
    incoming::Incoming,
    terms::{Reply, Result, fail, header, set},
    xml,
};

/// S3's limits.
const MOST_RULES: usize = 100;
const MOST_BYTES: usize = 64 << 10;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];

/// No request can have more, and each is matched against every rule.
const MOST_HEADERS: usize = 200;

/// For requests with no token, so this is all the load that an outsider can put on the ledger. Signed
/// requests have as many turns of their own, and don't wait behind a flood.
const LOOKUPS_AT_ONCE: usize = 4;

/// With the wait for a turn.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);

/// What a browser asks to do, in a preflight or in the request itself.
pub struct CrossOrigin {
    bucket: String,
    origin: String,
    method: String,
    headers: Vec<String>,
}

impl CrossOrigin {
    pub fn of(request: &Request, domains: &Domains) -> Option<CrossOrigin> {
        let given = |name| header(request.headers(), name);
        // A browser names the origin in every write, also in those of the editors' page, which need no rule.
        let origin =
            given("origin").filter(|_| given("sec-fetch-site") != Some("same-origin"))?.into();
        let (method, names) = match request.method() {
            &Method::OPTIONS => {
                (given("access-control-request-method")?, given("access-control-request-headers"))
            }
            method => (method.as_str(), None),
        };
        let names = names.unwrap_or_default().split(',').map(str::trim).filter(|it| !it.is_empty());
        Some(CrossOrigin {
            bucket: domains.bucket_of(request.uri(), request.headers())?,
            origin,
            method: method.into(),
            headers: names.take(MOST_HEADERS).map(str::to_ascii_lowercase).collect(),
        })
    }
}

#[derive(Clone)]
pub struct Cors {
    client: Arc<Client>,
    anonymous_lookups: Arc<Semaphore>,
    signed_lookups: Arc<Semaphore>,
}

impl Cors {
    pub fn new(client: Arc<Client>) -> Cors {
        let turns = || Semaphore::new(LOOKUPS_AT_ONCE).into();
        Cors { client, anonymous_lookups: turns(), signed_lookups: turns() }
    }

    /// The answer's headers, which are none unless a rule allows the request.
    pub async fn permission(&self, asked: Option<CrossOrigin>) -> Result<HeaderMap> {
        let mut answer = HeaderMap::new();
        let Some(CrossOrigin { bucket, origin, method, headers }) = asked else {
            return Ok(answer);
        };
        let late =
            |_| s3_error!(ServiceUnavailable, "the bucket's CORS rules could not be read in time");
        let rules = timeout(LOOKUP_TIMEOUT, self.rules(bucket)).await.map_err(late)??;
        let Some(rule) = rules.iter().find(|rule| rule.allows(&origin, &method, &headers)) else {
            return Ok(answer);
        };
        let is_for_all = rule.origins.iter().any(|it| it == "*");
        for (name, value) in [
            ("allow-origin", if is_for_all { "*" } else { &origin }),
            ("allow-credentials", if is_for_all { "" } else { "true" }),
            ("allow-methods", &rule.methods.join(", ")),
            ("allow-headers", &headers.join(", ")),
            ("expose-headers", &rule.exposed_headers.join(", ")),
            ("max-age", &rule.max_age_seconds.map(|it| it.to_string()).unwrap_or_default()),
        ] {
            if !value.is_empty() {
                set(&mut answer, &format!("access-control-{name}"), value);
            }
        }
        Ok(answer)
    }

    /// The refusal doesn't say whether the bucket exists.
    pub async fn preflight(&self, asked: Option<CrossOrigin>) -> Result<HeaderMap> {
        if asked.is_none() {
            fail!(
                InvalidRequest,
                "OPTIONS takes a bucket, Origin and Access-Control-Request-Method"
            );
        }
        let headers = self.permission(asked).await?;
        if headers.is_empty() {
            fail!(AccessDenied, "no CORS rule allows that origin, method and headers");
        }
        Ok(headers)
    }

    async fn rules(&self, bucket: String) -> client::Result<Vec<CorsRule>> {
        let is_signed = RequestContext::current().is_some_and(|it| it.token().is_some());
        let lookups = if is_signed { &self.signed_lookups } else { &self.anonymous_lookups };
        let (turn, client) = (lookups.clone().acquire_owned().await, self.client.clone());
        // The turn lasts as long as the coordinator works, even if the browser has gone.
        let lookup = host::spawn(async move {
            let _turn = turn;
            client.call(&GetCorsRules { bucket }).await
        });
        lookup.await.expect("a call doesn't panic")
    }
}

impl Archive {
    pub async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Reply<GetBucketCorsOutput> {
        let rules = self.settings(request.input.bucket).await?.cors;
        if rules.is_empty() {
            fail!(NoSuchCORSConfiguration, "the bucket has no CORS rules");
        }
        let cors_rules = Some(rules.into_iter().map(show).collect());
        Ok(S3Response::new(GetBucketCorsOutput { cors_rules }))
    }

    pub async fn put_bucket_cors(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<PutBucketCorsInput>,
    ) -> Reply<PutBucketCorsOutput> {
        Incoming::verify_xml(&extensions, headers).await?;
        let rules = input.cors_configuration.cors_rules.into_iter().map(parse);
        let rules = rules.collect::<Result<Vec<_>>>()?;
        let bytes = protocol::encoding::encode(&rules).len();
        if !(1..=MOST_RULES).contains(&rules.len()) || bytes > MOST_BYTES {
            fail!(MalformedXML, "a bucket has 1 to {MOST_RULES} CORS rules, of 64 KiB in all");
        }
        self.configure(input.bucket, BucketSetting::Cors(rules)).await
    }

    pub async fn delete_bucket_cors(
        &self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> Reply<DeleteBucketCorsOutput> {
        self.configure(request.input.bucket, BucketSetting::Cors(vec![])).await
    }
}

fn parse(given: CORSRule) -> Result<CorsRule> {
    let rule = CorsRule {
        id: given.id,
        origins: given.allowed_origins,
        methods: given.allowed_methods,
        headers: given.allowed_headers.unwrap_or_default(),
        exposed_headers: given.expose_headers.unwrap_or_default(),
        max_age_seconds: given.max_age_seconds,
    };
    let is_id = |id: &String| id.chars().count() <= 255 && id.chars().all(xml::is_legal);
    if !rule.id.iter().all(is_id) || rule.max_age_seconds.is_some_and(|it| it < 0) {
        fail!(MalformedXML, "a rule's ID has up to 255 characters, and its age is not negative");
    }
    if let Some(method) = rule.methods.iter().find(|it| !METHODS.contains(&it.as_str())) {
        fail!(InvalidRequest, "{method:?} is none of the methods {}", METHODS.join(", "));
    }
    let is_pattern = |it: &str| it.matches('*').count() <= 1 && HeaderValue::from_str(it).is_ok();
    if let Some(wrong) = rule.origins.iter().chain(&rule.headers).find(|it| !is_pattern(it)) {
        fail!(InvalidRequest, "{wrong:?} has a control character, or more than one *");
    }
    if let Some(wrong) = rule.exposed_headers.iter().find(|it| it.parse::<HeaderName>().is_err()) {
        fail!(InvalidRequest, "{wrong:?} is no header's name");
    }
    Ok(rule)
}

fn show(rule: CorsRule) -> CORSRule {
    CORSRule {
        id: rule.id,
        allowed_origins: rule.origins,
        allowed_methods: rule.methods,
        allowed_headers: Some(rule.headers),
        expose_headers: Some(rule.exposed_headers),
        max_age_seconds: rule.max_age_seconds,
    }
}
