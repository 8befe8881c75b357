//! All that a gateway asks of the issuer. Only a sign-in waits for it.

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::http::StatusCode;
use futures::TryStreamExt;
use openidconnect::{
    AuthorizationCode, ClaimsVerificationError, ClientId, CsrfToken, EndpointMaybeSet,
    EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IdToken, IssuerUrl, Nonce,
    PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RequestTokenError, Scope, TokenResponse,
    core::{
        CoreAuthenticationFlow, CoreClient, CoreGenderClaim, CoreJweContentEncryptionAlgorithm,
        CoreJwsSigningAlgorithm, CoreProviderMetadata,
    },
    url::{Host, Url},
};
use protocol::sign_on::{BegunSignIn, IssuerSettings, PendingSignIn};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout},
};

use crate::problem::Problem;

/// So long a key is trusted that the issuer has withdrawn.
const KEYS_FRESH_FOR: Duration = Duration::from_secs(300);

/// Anybody can send a proof by a key that is unknown, and so have the keys fetched.
const FETCHED_AT_MOST_EVERY: Duration = Duration::from_secs(1);

/// So far the issuer's clock may be ahead.
const MOST_SKEW: Duration = Duration::from_secs(300);

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// Its documents and its tokens have a few KB.
const MOST_ANSWER_BYTES: usize = 1 << 20;

/// Codes that are being traded. Anybody can send one.
const MOST_TRADES: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct OtherClaims(Map<String, Value>);

impl openidconnect::AdditionalClaims for OtherClaims {}

type Proof = IdToken<
    OtherClaims,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
>;

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

/// What a proof says, once it has been verified.
pub struct Claims {
    pub subject: String,
    pub name: String,
    pub groups: BTreeSet<String>,
    pub issued: SystemTime,
}

/// The issuer, as its documents described it at one time.
pub struct Discovered {
    settings: IssuerSettings,
    http: reqwest::Client,
    client: Client,
    algorithms: Vec<CoreJwsSigningAlgorithm>,
}

type Fetched = (IssuerSettings, Instant, Result<Arc<Discovered>, String>);

pub struct Issuers {
    last: Mutex<Option<Fetched>>,
    trades: Semaphore,
}

pub fn refusal(why: impl ToString) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, why)
}

fn away(why: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, format!("the issuer can't be used: {why}"))
}

fn in_full(error: impl std::error::Error + Send + Sync + 'static) -> String {
    format!("{:#}", anyhow::Error::new(error))
}

fn is_private(url: &Url) -> bool {
    url.scheme() == "https"
        || match url.host() {
            Some(Host::Ipv4(address)) => address.is_loopback(),
            Some(Host::Ipv6(address)) => address.is_loopback(),
            host => host == Some(Host::Domain("localhost")),
        }
}

async fn fetch(http: reqwest::Client, request: HttpRequest) -> io::Result<HttpResponse> {
    let request = reqwest::Request::try_from(request).map_err(io::Error::other)?;
    // Whoever could change its keys on the way could sign in as anybody.
    if !is_private(request.url()) {
        return Err(io::Error::other(format!("{} is not HTTPS", request.url())));
    }
    let answer = http.execute(request).await.map_err(io::Error::other)?;
    let mut whole = HttpResponse::new(vec![]);
    (*whole.status_mut(), *whole.headers_mut()) = (answer.status(), answer.headers().clone());
    let mut chunks = answer.bytes_stream();
    while let Some(chunk) = chunks.try_next().await.map_err(io::Error::other)? {
        whole.body_mut().extend(chunk);
        if whole.body().len() > MOST_ANSWER_BYTES {
            return Err(io::Error::other("its answer is too long"));
        }
    }
    Ok(whole)
}

impl Discovered {
    pub async fn of(settings: &IssuerSettings) -> Result<Discovered, String> {
        let url = IssuerUrl::new(settings.url.clone()).map_err(in_full)?;
        let mut http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        if url.url().scheme() != "https" {
            http = http.no_proxy().tls_certs_only([]);
        } else if let Some(pem) = &settings.authorities {
            http = http.tls_certs_only(
                reqwest::Certificate::from_pem_bundle(pem.as_bytes()).map_err(in_full)?,
            );
        }
        let http = http.timeout(ANSWER_WITHIN).build().map_err(in_full)?;
        let own = http.clone();
        let fetch = move |request| fetch(own.clone(), request);
        let metadata = CoreProviderMetadata::discover_async(url, &fetch).await.map_err(in_full)?;
        if !is_private(metadata.authorization_endpoint().url()) {
            return Err("its page for signing in is not HTTPS".into());
        }
        let algorithms = metadata.id_token_signing_alg_values_supported().clone();
        let client = CoreClient::from_provider_metadata(
            metadata,
            ClientId::new(settings.client_id.clone()),
            None,
        );
        Ok(Discovered { settings: settings.clone(), http, client, algorithms })
    }

    pub fn begin(&self, redirect_uri: String) -> Result<BegunSignIn, Problem> {
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let (url, state, nonce) = self
            .client
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                CsrfToken::new_random,
                Nonce::new_random,
            )
            .add_scopes(self.settings.scopes.iter().cloned().map(Scope::new))
            .set_redirect_uri(std::borrow::Cow::Owned(redirect(&redirect_uri)?))
            .set_pkce_challenge(challenge)
            .url();
        let (verifier, nonce) = (verifier.into_secret(), nonce.secret().clone());
        let pending = PendingSignIn { redirect_uri, verifier, nonce };
        Ok(BegunSignIn { url: url.into(), state: state.into_secret(), pending })
    }

    /// The library refuses a proof that has no signature, or one by a shared secret.
    fn verify(
        &self,
        proof: &Proof,
        nonce: Option<&str>,
        now: SystemTime,
    ) -> Result<Claims, ClaimsVerificationError> {
        let verifier = self.client.id_token_verifier().set_allowed_algs(self.algorithms.clone());
        let verifier = verifier.set_time_fn(move || now.into());
        // Those are judged below, by `azp`.
        let verifier = verifier.set_other_audience_verifier_fn(|_| true);
        // A proof from the future would outrank every later one.
        let verifier = verifier.set_issue_time_verifier_fn(move |issued| {
            let is_plausible = SystemTime::from(issued) <= now + MOST_SKEW;
            is_plausible
                .then_some(())
                .ok_or_else(|| "it is dated in the future; check the issuer's clock".into())
        });
        let check_nonce = |given: Option<&Nonce>| match nonce {
            Some(own) if given.is_none_or(|it| it.secret() != own) => {
                Err("it answers another request".into())
            }
            _ => Ok(()),
        };
        let claims = proof.claims(&verifier, check_nonce)?;
        let all = serde_json::to_value(claims).unwrap_or_default();
        let is_for_us = all["azp"] == *self.settings.client_id;
        if claims.audiences().iter().any(|it| **it != self.settings.client_id) && !is_for_us {
            let why = "it names other audiences too, and its `azp` is not this client";
            return Err(ClaimsVerificationError::InvalidAudience(why.into()));
        }
        check_has_begun(&all["nbf"], now)?;
        let groups = match &all[&self.settings.groups_claim] {
            Value::Array(groups) => &groups[..],
            one => std::slice::from_ref(one),
        };
        let subject = claims.subject().to_string();
        Ok(Claims {
            name: all[&self.settings.name_claim].as_str().unwrap_or(&subject).into(),
            subject,
            groups: groups.iter().filter_map(Value::as_str).map(String::from).collect(),
            issued: claims.issue_time().into(),
        })
    }
}

/// The library doesn't look at `nbf` (RFC 7519, 4.1.5).
fn check_has_begun(not_before: &Value, now: SystemTime) -> Result<(), ClaimsVerificationError> {
    let latest = (now + MOST_SKEW).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let why = match not_before.as_f64() {
        Some(seconds) if seconds > latest.as_secs_f64() => "it is not valid yet, by its `nbf`",
        None if !not_before.is_null() => "its `nbf` is no number",
        _ => return Ok(()),
    };
    Err(ClaimsVerificationError::Other(why.into()))
}

fn redirect(uri: &str) -> Result<RedirectUrl, Problem> {
    let wrong =
        |why| Problem::new(StatusCode::BAD_REQUEST, format!("redirect_uri is no URL: {why}"));
    RedirectUrl::new(uri.into()).map_err(wrong)
}

impl Issuers {
    pub fn new() -> Issuers {
        Issuers { last: Mutex::default(), trades: Semaphore::new(MOST_TRADES) }
    }

    pub async fn get(&self, settings: &IssuerSettings) -> Result<Arc<Discovered>, Problem> {
        self.fetched(settings, false).await
    }

    /// All who wait share one fetch, and its failure.
    async fn fetched(
        &self,
        settings: &IssuerSettings,
        anew: bool,
    ) -> Result<Arc<Discovered>, Problem> {
        let came = Instant::now();
        let mut last = timeout(3 * ANSWER_WITHIN, self.last.lock()).await.map_err(away)?;
        if let Some((_, at, found)) = last.as_ref().filter(|it| it.0 == *settings) {
            let is_recent = found.is_ok() && at.elapsed() < KEYS_FRESH_FOR && !anew;
            if is_recent || *at > came {
                return found.clone().map_err(away);
            }
            tokio::time::sleep_until(*at + FETCHED_AT_MOST_EVERY).await;
        }
        let found = Discovered::of(settings).await.map(Arc::new);
        last.insert((settings.clone(), Instant::now(), found)).2.clone().map_err(away)
    }

    /// Gives the ID token.
    pub async fn trade(
        &self,
        settings: &IssuerSettings,
        code: String,
        pending: &PendingSignIn,
    ) -> Result<String, Problem> {
        let _turn = self.trades.try_acquire().map_err(|_| away("too many are signing in"))?;
        let issuer = self.get(settings).await?;
        let own = issuer.http.clone();
        let fetch = move |request| fetch(own.clone(), request);
        let request = issuer.client.exchange_code(AuthorizationCode::new(code)).map_err(away)?;
        let request = request
            .set_pkce_verifier(PkceCodeVerifier::new(pending.verifier.clone()))
            .set_redirect_uri(std::borrow::Cow::Owned(redirect(&pending.redirect_uri)?));
        match request.request_async(&fetch).await {
            Ok(answer) => Ok(answer
                .id_token()
                .ok_or_else(|| refusal("the issuer gave no ID token"))?
                .to_string()),
            Err(RequestTokenError::Request(why)) => Err(away(in_full(why))),
            Err(why) => Err(refusal(format!("the issuer has refused the code: {why}"))),
        }
    }

    pub async fn verify(
        &self,
        settings: &IssuerSettings,
        proof: &str,
        nonce: Option<&str>,
        now: SystemTime,
    ) -> Result<Claims, Problem> {
        let proof: Proof =
            proof.trim().parse().map_err(|why| refusal(format!("that is no ID token: {why}")))?;
        let verified = match self.get(settings).await?.verify(&proof, nonce, now) {
            // The issuer may have a new key.
            Err(ClaimsVerificationError::SignatureVerification(_)) => {
                self.fetched(settings, true).await?.verify(&proof, nonce, now)
            }
            verified => verified,
        };
        verified.map_err(|why| refusal(format!("the ID token is refused: {}", in_full(why))))
    }
}
