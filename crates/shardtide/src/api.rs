//! Calling the gateways' HTTP API: choosing one, noticing that it has gone, and trying again.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use protocol::{
    Cause,
    catalog::{CatalogError, Since},
    mirrored::MirrorEdit,
    report::Status,
};
use reqwest::{
    Certificate, Client, Method, RequestBuilder, Response, StatusCode, Url,
    header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER},
    redirect::Policy,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    failure::{
        Failure, is_conflict, is_forbidden, is_ledger_away, is_not_found, later, may_pass,
        retry_after, usage,
    },
    progress::{PROBE_EVERY, PROBE_WITHIN, Progress},
    retry::{LEDGER_WAIT, RetryDeadline},
    text,
    tries::{TOO_LATE, Tries},
};

/// For this long, a stamp stands in for the time at which a try is sent.
const STAMP_IS_RECENT_FOR: Duration = Duration::from_secs(60);

/// Where the cluster is.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Connection {
    /// A gateway's URL, or several with commas
    #[arg(long, env = "SHARDTIDE_ENDPOINT", value_name = "URL", value_delimiter = ',')]
    pub endpoint: Vec<Url>,
    /// Other users can see flags, so prefer the variable, or --config
    #[arg(long, env = "SHARDTIDE_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The authority that signed the gateways' HTTPS certificates, if it isn't a public one
    #[arg(long, env = "SHARDTIDE_CA_FILE", value_name = "FILE.pem")]
    pub ca_file: Option<PathBuf>,
}

impl Connection {
    pub fn open(mut self) -> Result<Api> {
        self.token = self.token.or_else(|| crate::login::saved_token(&self.endpoint));
        self.open_from("SHARDTIDE_ENDPOINT or --endpoint", "SHARDTIDE_TOKEN or --token")
    }

    /// Takes the names of the settings, for its errors.
    pub fn open_from(self, endpoint_name: &str, token_name: &str) -> Result<Api> {
        let web = |url: &Url| matches!(url.scheme(), "http" | "https");
        if self.endpoint.is_empty() || !self.endpoint.iter().all(web) {
            return Err(usage(format!("set {endpoint_name}, such as http://HOST:7400")));
        }
        // It may come from a file, with a byte order mark or the end of its line.
        let is_padding = |it: char| it.is_whitespace() || it == '\u{feff}';
        let token = self.token.as_deref().map(|token| token.trim_matches(is_padding));
        // `SHARDTIDE_TOKEN=$(a command that failed)` leaves it empty.
        let token = token.filter(|token| !token.is_empty());
        let token = token.ok_or_else(|| usage(format!("set {token_name}")))?;
        if let Some(odd) = token.chars().find(|it| !it.is_ascii_graphic()) {
            return Err(usage(format!("{token_name} has a {odd:?} in it, which no token has")));
        }
        let authorities = self.ca_file.map(|path| {
            let pem =
                text::read(&path).with_context(|| format!("can't read {}", path.display()))?;
            anyhow::Ok(Certificate::from_pem_bundle(pem.as_bytes())?)
        });
        Api::new(&self.endpoint, token, authorities.transpose()?)
    }
}

#[derive(Clone)]
pub struct Api {
    gateways: Vec<Gateway>,
    time_limit: Duration,
    ledger_wait: Duration,
    /// If it keeps to one gateway: the URL of the last that it chose.
    chosen: Option<Arc<Mutex<Option<String>>>>,
    is_for_commands: bool,
    /// Without these, each piece of work is an edit of its own.
    tries: Option<Arc<Tries>>,
}

impl Api {
    pub fn new(urls: &[Url], token: &str, authorities: Option<Vec<Certificate>>) -> Result<Api> {
        let gateway = |url: &Url| {
            anyhow::Ok(Gateway {
                http: client_for(url, authorities.clone())?,
                base: url.as_str().trim_end_matches('/').into(),
                token: token.into(),
                progress: Progress::default(),
                last_stamp: Arc::default(),
                as_of: None,
                mirror: None,
                tries: Tries::new().into(),
            })
        };
        Ok(Api {
            gateways: urls.iter().map(gateway).collect::<Result<_>>()?,
            time_limit: Duration::ZERO,
            ledger_wait: Duration::ZERO,
            chosen: None,
            is_for_commands: false,
            tries: None,
        })
    }

    /// Goes round the gateways for this long. Otherwise each is tried once.
    pub fn retrying_for(&self, time_limit: Duration) -> Api {
        Api { time_limit, ledger_wait: Duration::ZERO, ..self.clone() }
    }

    /// And for minutes besides, while the gateways say that the ledger is away.
    pub fn waiting_for_ledger(&self) -> Api {
        Api { ledger_wait: LEDGER_WAIT, ..self.clone() }
    }

    /// Keeps to one gateway for as long as that one is well, so that an upload's parts share an
    /// extent.
    pub fn sticky(&self) -> Api {
        Api { chosen: Some(Arc::default()), ..self.clone() }
    }

    /// For an edit that may be sent in several ways. All that is sent through this, or through what is
    /// made of it, takes effect once between them.
    pub fn for_one_edit(&self) -> Api {
        Api { tries: Some(Tries::new().into()), ..self.clone() }
    }

    /// For edits that rest on what is read from now on. One that would undo any later edit changes
    /// nothing, and fails as [`Failure::Overtaken`]. So do all after an hour.
    pub async fn as_of_now(&self) -> Result<Api> {
        let (as_of, mut api) = (self.attempt(async |to| to.stamp().await).await?, self.clone());
        api.gateways.iter_mut().for_each(|it| it.as_of = Some((as_of, Instant::now())));
        Ok(api)
    }

    /// For the edits of a mirror, which say what they copy.
    pub fn for_mirror(&self, edit: MirrorEdit) -> Api {
        let mut api = self.clone();
        api.gateways.iter_mut().for_each(|it| it.mirror = Some(edit));
        api
    }

    /// Sends each request once, to one gateway, so that an operator hears at once of an outage.
    pub async fn for_commands(&self) -> Result<Api> {
        let gateway = match &self.gateways[..] {
            [only] => only,
            all => {
                let well = select_ok(all.iter().map(|it| it.reaches_the_ledger().boxed()));
                match timeout(PROBE_EVERY, well).await {
                    Ok(Ok((quickest, _))) => quickest,
                    _ => self.choose(&Vec::from_iter(all)).await?,
                }
            }
        };
        let gateways = vec![gateway.clone()];
        Ok(Api {
            gateways,
            chosen: None,
            is_for_commands: true,
            ..self.retrying_for(Duration::ZERO)
        })
    }

    /// Does the work on one gateway after another, for as long as it fails in a way that may pass.
    pub async fn attempt<T>(&self, mut work: impl AsyncFnMut(&Gateway) -> Result<T>) -> Result<T> {
        let mut retry_deadline =
            RetryDeadline::new(self.time_limit).waiting_for_ledger(self.ledger_wait);
        let mut pause = Duration::from_millis(100);
        let tries = self.tries.clone().unwrap_or_else(|| Tries::new().into());
        loop {
            let error = match self.round(&mut work, &mut retry_deadline, &tries).await {
                Ok(done) => return Ok(done),
                Err(error) => error,
            };
            let asked_for = retry_after(&error).min(self.time_limit);
            retry_deadline.retry_or_fail(error)?;
            // At random, so that editors who were refused together don't come back together.
            sleep(pause.mul_f64(rand::random_range(0.5..1.5)).max(asked_for)).await;
            pause = (2 * pause).min(Duration::from_secs(2));
        }
    }

    /// Tries each gateway once, the quickest to answer first.
    async fn round<T>(
        &self,
        work: &mut impl AsyncFnMut(&Gateway) -> Result<T>,
        retry_deadline: &mut RetryDeadline,
        tries: &Arc<Tries>,
    ) -> Result<T> {
        let mut untried: Vec<_> = self.gateways.iter().collect();
        let mut refusal = None;
        while !untried.is_empty() {
            let gateway = match self.choose(&untried).await {
                Ok(gateway) => &Gateway {
                    progress: gateway.progress.for_new_work(),
                    tries: tries.clone(),
                    ..gateway.clone()
                },
                Err(silence) => return Err(refusal.unwrap_or(silence)),
            };
            let outcome = tokio::select! {
                outcome = work(gateway) => outcome,
                silence = gateway.silence(self.time_limit.max(self.ledger_wait)) => Err(silence),
            };
            if gateway.progress.was_sending_for_long() {
                retry_deadline.start_again();
            }
            match outcome {
                Err(error) if may_pass(&error) && self.is_for_commands => {
                    return Err(later(format!(
                        "{error:#}; the command may take effect all the same"
                    )));
                }
                Err(error) if may_pass(&error) => refusal = Some(error),
                outcome => return outcome,
            }
            untried.retain(|other| other.base != gateway.base);
        }
        Err(refusal.expect("there is a gateway"))
    }

    async fn choose<'a>(&self, untried: &[&'a Gateway]) -> Result<&'a Gateway> {
        let kept_to = || {
            let chosen = self.chosen.as_ref()?.lock();
            untried.iter().copied().find(|gateway| chosen.as_ref() == Some(&gateway.base))
        };
        if let Some(gateway) = kept_to() {
            return Ok(gateway);
        }
        let (quickest, _) =
            select_ok(untried.iter().map(|gateway| gateway.probe().boxed())).await?;
        // Another request that left the same gateway may have chosen meanwhile.
        let gateway = kept_to().unwrap_or(quickest);
        if let Some(chosen) = &self.chosen {
            *chosen.lock() = Some(gateway.base.clone());
        }
        Ok(gateway)
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        request: impl Fn(&Gateway) -> RequestBuilder,
    ) -> Result<T> {
        self.attempt(async |to| json(to.send(request(to)).await?).await).await
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.ask(|to| to.request(Method::GET, path)).await
    }

    /// It is done only if the answer is a `T`.
    pub async fn tell<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        self.ask(|to| to.request(method.clone(), path).json(body)).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.ask(|to| to.request(Method::POST, path).json(body)).await
    }

    /// With no token, and so with no stamp, which takes one.
    pub async fn post_as_anybody<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        self.attempt(async |to| {
            let request = to.http.post(format!("{}{path}", to.base)).json(body);
            json(success(exchange(request).await?).await?).await
        })
        .await
    }

    pub async fn status(&self) -> Result<Status> {
        self.get("/v1/status").await
    }
}

#[derive(Clone)]
pub struct Gateway {
    http: Client,
    base: String,
    token: String,
    /// Of the one piece of work that this was handed to.
    pub progress: Progress,
    last_stamp: Arc<tokio::sync::Mutex<LastStamp>>,
    /// The stamp of all its edits, if they don't each get their own, and when it came.
    as_of: Option<(Since, Instant)>,
    mirror: Option<MirrorEdit>,
    /// Of the edit that its work belongs to.
    tries: Arc<Tries>,
}

#[derive(Default)]
struct LastStamp {
    asked: Option<Instant>,
    answer: Option<Since>,
}

impl Gateway {
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.base));
        let date = protocol::fixity::Date::from(std::time::SystemTime::now());
        request.bearer_auth(&self.token).header(protocol::clocks::DATE_HEADER, date.to_string())
    }

    /// For a retry: the ledger's time before the first try. One with a fixed stamp passes nothing anyway.
    pub fn began(&self) -> Option<Since> {
        self.tries.began.get().copied().filter(|_| self.as_of.is_none())
    }

    /// Sends a request. Any answer but success is an error, with the gateway's own words.
    ///
    /// An edit gets the ledger's time, so that it undoes no later one if it is given up and arrives all
    /// the same. The next try may be another process's. A part needs none, since its bytes never differ.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let (http, request) = request.build_split();
        let request = request?;
        let is_edit = !request.method().is_safe() && !is_part(request.url());
        let request = RequestBuilder::from_parts(http, request);
        if !is_edit {
            return success(exchange(request).await?).await;
        }
        let request = self
            .mirror
            .iter()
            .fold(request, |request, edit| request.header(MirrorEdit::HEADER, edit.to_string()));
        let stamp = match self.as_of {
            Some((stamp, came)) if came.elapsed() < STAMP_IS_RECENT_FOR => stamp,
            _ => self.stamp().await?,
        };
        self.tries.began.get_or_init(|| stamp);
        let now = stamp.since;
        let wanted = self.as_of.map_or(now, |(stamp, _)| stamp.since);
        let this = self.tries.next(wanted, now);
        success(exchange(this.mark(request)).await?).await.map_err(|error| {
            // One that is overtaken stays in doubt: a proxy may have sent it twice.
            if is_not_found(&error) || is_forbidden(&error) || is_conflict(&error) {
                self.tries.note_refusal(this);
            }
            let why = error.to_string();
            let is_overtaken = why.contains(&CatalogError::Overtaken.to_string());
            let is_superseded = why.contains(&CatalogError::Superseded.to_string());
            if (is_overtaken || is_superseded) && this.since != wanted {
                anyhow!(TOO_LATE)
            } else if is_overtaken && self.as_of.is_some() {
                Failure::Overtaken(why).into()
            } else {
                error
            }
        })
    }

    /// Each takes a transaction of the ledger, so all who were waiting when one is asked for share it.
    async fn stamp(&self) -> Result<Since> {
        let ask = async {
            json(success(exchange(self.request(Method::GET, "/v1/since")).await?).await?).await
        };
        let (wanted, mut last) = (Instant::now(), self.last_stamp.lock().await);
        if last.asked > Some(wanted) {
            let shared = last.answer;
            drop(last);
            return if let Some(since) = shared { Ok(since) } else { ask.await };
        }
        let (asked, answer) = (Instant::now(), ask.await);
        *last = LastStamp { asked: Some(asked), answer: answer.as_ref().ok().copied() };
        answer
    }

    async fn probe(&self) -> Result<&Gateway> {
        let probe = self.request(Method::GET, "/healthz").timeout(PROBE_WITHIN);
        probe.send().await.map(|_| self).map_err(cut_off)
    }

    async fn reaches_the_ledger(&self) -> Result<&Gateway> {
        self.send(self.request(Method::GET, "/v1/retention")).await.map(|_| self)
    }

    /// Fails only if the gateway says that it has no ledger.
    pub async fn check_ledger_is_there(&self) -> Result<()> {
        match self.send(self.request(Method::GET, "/readyz").timeout(PROBE_WITHIN)).await {
            Err(away) if is_ledger_away(&away) => Err(away),
            _ => Ok(()),
        }
    }

    /// A gateway keeps a body through an outage of the ledger, so for `patience` that is no stall.
    async fn silence(&self, patience: Duration) -> anyhow::Error {
        let probe = || async {
            if self.progress.may_await_ledger(patience)
                && self.check_ledger_is_there().await.is_err()
            {
                self.progress.excuse();
            }
            self.probe().await
        };
        let silence = self.progress.watch(probe).await;
        silence.unwrap_or_else(|| later(format!("a request to {} has stalled", self.base)))
    }
}

pub fn client_for(url: &Url, authorities: Option<Vec<Certificate>>) -> Result<Client> {
    let http = match authorities {
        None if url.scheme() == "https" => Client::builder(),
        // Plain HTTP works on a machine that has no list of authorities.
        own => Client::builder().tls_certs_only(own.unwrap_or_default()),
    };
    let http = if may_use_proxy(url) { http } else { http.no_proxy() };
    Ok(http.redirect(Policy::none()).build()?)
}

/// A tunnel shows the site's proxy no token, but plain HTTP would.
fn may_use_proxy(url: &Url) -> bool {
    url.scheme() == "https" && !is_local(url)
}

fn is_local(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
}

/// What a failure to connect may have to do with the environment's proxy.
fn proxy_hint(url: &Url) -> Option<String> {
    let names = [url.scheme(), "all"].map(|it| format!("{it}_proxy"));
    let mut names = names.into_iter().flat_map(|it| [it.to_uppercase(), it]);
    let name = names.find(|it| std::env::var_os(it).is_some_and(|value| !value.is_empty()))?;
    match (may_use_proxy(url), is_local(url)) {
        (true, _) => {
            Some(format!("; the proxy in {name} is used, unless NO_PROXY names the gateway"))
        }
        (false, false) => Some(format!("; the proxy in {name} is used only for https")),
        (false, true) => None,
    }
}

fn is_part(url: &Url) -> bool {
    url.path().contains("/v1/uploads/") && url.path().contains("/parts/")
}

/// The body of an error.
#[derive(Deserialize)]
pub struct Problem {
    pub detail: String,
    pub cause: Option<Cause>,
    request_id: Option<String>,
}

/// Gives a gateway's answer to this very request, and nothing that a proxy or a cache says instead.
pub async fn exchange(request: RequestBuilder) -> Result<Response> {
    let echo = rand::random::<u64>().to_string();
    let request = request.header(gateway::ECHO, &echo).header(CACHE_CONTROL, "no-cache");
    let response = request.send().await.map_err(cut_off)?;
    let (status, headers) = (response.status(), response.headers());
    let is_gateways = match headers.get(gateway::ECHO) {
        Some(echoed) => *echoed == echo,
        // Some refusals are made before a request is routed.
        None => {
            !status.is_success()
                && headers.get(CONTENT_TYPE).is_some_and(|kind| kind == gateway::PROBLEM_JSON)
        }
    };
    if is_gateways {
        return Ok(response);
    }
    let origin = response.url().origin().ascii_serialization();
    let why = format!("{origin} has answered {status}, but that is no gateway's answer");
    // Another gateway may do better, but not with a request that is refused for what it is.
    let is_final = matches!(status.as_u16(), 400..=403 | 405..=407 | 411..=415);
    Err(if is_final { anyhow!(why) } else { Failure::Unanswered(why).into() })
}

pub async fn success(response: Response) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let seconds = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
    let pause = Duration::from_secs(seconds.unwrap_or(0));
    let body = response.bytes().await.map_err(cut_off)?;
    let why = match serde_json::from_slice(&body) {
        Ok(Problem { detail, cause: Some(cause), request_id: Some(id) }) => {
            let why = format!("{detail} (cause: {}; request {id})", cause.label());
            if cause == Cause::Coordinator && !detail.contains(protocol::RESTORED) {
                return Err(Failure::LedgerAway(why, pause).into());
            }
            why
        }
        Ok(Problem { detail, request_id: Some(_), .. }) => detail,
        _ => return Err(later(format!("the answer is {status}, in no gateway's words"))),
    };
    Err(match status {
        StatusCode::NOT_FOUND if why != gateway::NO_SUCH_REQUEST => Failure::NotFound(why).into(),
        StatusCode::BAD_REQUEST => Failure::Invalid(why).into(),
        StatusCode::GONE => Failure::Gone(why).into(),
        StatusCode::FORBIDDEN => Failure::Forbidden(why).into(),
        StatusCode::CONFLICT => Failure::Conflict(why).into(),
        // The second comes if this process was suspended.
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::REQUEST_TIMEOUT => {
            Failure::Later(why, pause).into()
        }
        _ => anyhow!(why),
    })
}

pub async fn json<T: DeserializeOwned>(response: Response) -> Result<T> {
    let body = response.bytes().await.map_err(cut_off)?;
    serde_json::from_slice(&body).context("the gateway's answer makes no sense")
}

pub fn cut_off(error: reqwest::Error) -> anyhow::Error {
    let gateway =
        error.url().map_or("the gateway".into(), |url| url.origin().ascii_serialization());
    let hint =
        error.url().filter(|_| error.is_connect() || error.is_timeout()).and_then(proxy_hint);
    let mut why = anyhow!(error).root_cause().to_string();
    // The TLS library's error comes wrapped in I/O errors, so only its words are at hand.
    if why.ends_with("UnknownIssuer") {
        why += "; set SHARDTIDE_CA_FILE or --ca-file to the authority that signed it";
    }
    why.extend(hint);
    Failure::Unanswered(format!("no answer from {gateway}: {why}")).into()
}
