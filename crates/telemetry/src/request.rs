//! One HTTP or S3 request: its ID, its log span, its token, and what is recorded when it is refused.

use std::{
    fmt::Display,
    net::IpAddr,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use protocol::{
    Cause, ContentId, Grant, IdempotencyKey, LinkId, Reach, RequestId, Revision, Right, TokenHash,
    VersionId,
    catalog::{Attempt, Name, Signed},
    credentials::Credentials,
    events::RequestSource,
    fixity::Date,
    links::LinkUse,
    mirrored::MirrorEdit,
};
use tokio::time::Instant;
use tracing::{Instrument, Span};

/// A client chooses the path, and must not choose how long the log's lines are.
const LOGGED_PATH: usize = 256;

tokio::task_local! {
    static CURRENT: RequestContext;
}

/// Counts the uploads that were answered 503, by cause.
#[derive(Clone, Default)]
pub struct RefusedUploads(Family<[(&'static str, &'static str); 1], Counter>);

impl RefusedUploads {
    pub fn register(&self, registry: &mut Registry) {
        // Prometheus sees no increase in a series that appears with its first count.
        Cause::ALL.into_iter().for_each(|cause| self.add(cause, 0));
        registry.register("uploads_refused", "Uploads and parts answered 503", self.0.clone());
    }

    fn add(&self, cause: Cause, count: u64) {
        self.0.get_or_create(&[("cause", cause.label())]).inc_by(count);
    }
}

/// What is known of when a client sent a request, for keeping its edits in order (rule 9).
pub struct Origin {
    pub began: Instant,
    /// The date then by the client's clock, if it shows that.
    pub date: Option<std::time::SystemTime>,
    /// When its URL was signed.
    pub link_date: Option<std::time::SystemTime>,
    /// The ledger's time before it was sent, if the client gives that.
    pub since: Option<IdempotencyKey>,
    pub attempt: Option<Attempt>,
    pub signed: Option<Signed>,
    /// That of its last byte, as far as the gateway can tell.
    pub arrival: Mutex<Arrival>,
    /// The latest that the ledger's time can have been at its first byte.
    pub came_by: Mutex<Option<std::time::Duration>>,
    /// See [`protocol::catalog::Order::was_slow`].
    pub was_slow: std::sync::atomic::AtomicBool,
    /// It may not be placed before a later upload. Its client looks at the key afterwards, and deletes the
    /// object unless that is its own. Or the beginning that it inherits may be another call's.
    pub must_be_last: std::sync::atomic::AtomicBool,
}

#[derive(Clone, Copy)]
pub struct Arrival {
    pub at: Instant,
    /// The last that the gateway had heard of the ledger's time.
    pub heard: Option<IdempotencyKey>,
}

/// The content that a request reads, for the [record](protocol::reads).
pub struct Fetched {
    pub id: ContentId,
    /// Unless it is asked for by its ID.
    pub name: Option<(Name, VersionId)>,
    pub bytes: u64,
    pub is_copy: bool,
}

/// It goes with the task that serves the request, since errors become answers in places that
/// are given nothing of the request, such as the S3 library's check of a key.
#[derive(Clone)]
pub struct RequestContext {
    id: Arc<str>,
    source: RequestSource,
    span: Span,
    token: Arc<OnceLock<TokenHash>>,
    token_name: Arc<OnceLock<String>>,
    session: Arc<OnceLock<(Date, [Revision; 2])>>,
    needs: Arc<Mutex<Vec<(Right, Reach)>>>,
    link: Arc<Mutex<Option<LinkUse>>>,
    fetched: Arc<Mutex<Option<Fetched>>>,
    operation: Arc<OnceLock<String>>,
    key: Arc<OnceLock<String>>,
    origin: Arc<OnceLock<Origin>>,
    retry_after: Arc<OnceLock<u64>>,
    hung_up: Arc<OnceLock<()>>,
    fields: usize,
    body_len: Option<u64>,
    /// If it is an upload.
    refusals: Option<RefusedUploads>,
}

impl RequestContext {
    /// `path` is without the query, which may hold a signature.
    pub fn new(method: &str, path: &str, refusals: Option<RefusedUploads>) -> RequestContext {
        let id = RequestId(rand::random::<u64>().to_be_bytes());
        let path = &path[..path.floor_char_boundary(LOGGED_PATH)];
        // At this level, every line that is logged at all has it.
        let span = tracing::error_span!("request", %id, %method, %path);
        RequestContext {
            id: id.to_string().into(),
            source: RequestSource { id, address: None, mirror: None },
            span,
            token: Arc::default(),
            token_name: Arc::default(),
            session: Arc::default(),
            needs: Arc::default(),
            link: Arc::default(),
            fetched: Arc::default(),
            operation: Arc::default(),
            key: Arc::default(),
            origin: Arc::default(),
            retry_after: Arc::default(),
            hung_up: Arc::default(),
            fields: 0,
            body_len: None,
            refusals,
        }
    }

    pub fn with_address(self, address: Option<IpAddr>) -> RequestContext {
        RequestContext { source: RequestSource { address, ..self.source }, ..self }
    }

    pub fn with_mirror(self, mirror: Option<MirrorEdit>) -> RequestContext {
        RequestContext { source: RequestSource { mirror, ..self.source }, ..self }
    }

    pub fn source(&self) -> RequestSource {
        self.source
    }

    pub fn with_fields(self, fields: usize) -> RequestContext {
        RequestContext { fields, ..self }
    }

    /// How many headers and parameters it has. Each takes some hundred bytes, however short it is.
    pub fn fields(&self) -> usize {
        self.fields
    }

    pub fn with_body_len(self, body_len: Option<u64>) -> RequestContext {
        RequestContext { body_len, ..self }
    }

    /// If the request gives it.
    pub fn body_len(&self) -> Option<u64> {
        self.body_len
    }

    /// That of the request which this task is serving.
    pub fn current() -> Option<RequestContext> {
        CURRENT.try_with(Clone::clone).ok()
    }

    pub fn current_token() -> Option<TokenHash> {
        CURRENT.try_with(RequestContext::token).ok()?
    }

    pub fn id(&self) -> &str {
        &self.id
    }

    pub fn span(&self) -> &Span {
        &self.span
    }

    /// Once the request has shown it, or a signature by its key.
    pub fn token(&self) -> Option<TokenHash> {
        self.token.get().copied()
    }

    pub fn set_token(&self, token: TokenHash) {
        self.token.get_or_init(|| token);
    }

    pub fn token_name(&self) -> Option<&str> {
        self.token_name.get().map(String::as_str)
    }

    pub fn set_token_name(&self, name: &str) {
        self.token_name.get_or_init(|| name.into());
    }

    /// If its token is a person's, whose entry has no expiry.
    pub fn session_end(&self) -> Option<Date> {
        self.session.get().map(|it| it.0)
    }

    /// With the revisions whose revocation ends it.
    pub fn set_session(&self, end: Date, grounds: [Revision; 2]) {
        self.session.get_or_init(|| (end, grounds));
    }

    pub fn credentials(&self) -> Credentials {
        let (session_end, session_grounds) = self.session.get().copied().unzip();
        Credentials { link: self.link(), session_end, session_grounds }
    }

    /// Whether the grant has this right there. If so, the current request goes on only for as long as it does.
    pub fn needs(grant: &Grant, right: Right, reach: Reach) -> bool {
        let is_met = grant.reaches(right, &reach);
        if is_met {
            CURRENT.try_with(|it| it.needs.lock().push((right, reach))).ok();
        }
        is_met
    }

    /// Whether a later grant of its token has all that it has needed.
    pub fn is_allowed_by(&self, grant: &Grant) -> bool {
        self.needs.lock().iter().all(|(right, reach)| grant.reaches(*right, reach))
    }

    /// If it is signed as a link or a form is.
    pub fn link(&self) -> Option<LinkUse> {
        *self.link.lock()
    }

    /// For the current request, with the signature as it has come.
    pub fn note_link(signature: &str) {
        let used = LinkUse { link: LinkId::of(signature), is_own: false };
        CURRENT.try_with(|it| *it.link.lock() = Some(used)).ok();
    }

    pub fn set_link_is_own(&self) {
        self.link.lock().iter_mut().for_each(|it| it.is_own = true);
    }

    /// For the current request. It counts unless that is refused.
    pub fn note_fetched(fetched: Fetched) {
        CURRENT.try_with(|it| *it.fetched.lock() = Some(fetched)).ok();
    }

    pub fn take_fetched(&self) -> Option<Fetched> {
        self.fetched.lock().take()
    }

    /// S3's name for it, such as `GetObject`.
    pub fn operation(&self) -> Option<&str> {
        self.operation.get().map(String::as_str)
    }

    pub fn set_operation(&self, name: &str) {
        self.operation.get_or_init(|| name.into());
    }

    /// The key that it is about, if that is not in its path.
    pub fn key(&self) -> Option<&str> {
        self.key.get().map(String::as_str)
    }

    pub fn set_key(&self, key: &str) {
        self.key.get_or_init(|| key.into());
    }

    pub fn origin(&self) -> Option<&Origin> {
        self.origin.get()
    }

    pub fn set_origin(&self, origin: Origin) {
        self.origin.get_or_init(|| origin);
    }

    /// In seconds, if it has been refused for overload.
    pub fn retry_after(&self) -> Option<u64> {
        self.retry_after.get().copied()
    }

    pub fn set_retry_after(&self, seconds: u64) {
        self.retry_after.get_or_init(|| seconds);
    }

    /// Whether its client has gone without waiting for the answer.
    pub fn has_hung_up(&self) -> bool {
        self.hung_up.get().is_some()
    }

    pub fn set_hung_up(&self) {
        self.hung_up.get_or_init(|| ());
    }

    /// Does some work as part of this request.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work.instrument(self.span.clone()))
    }

    /// Records that it is told to try again later.
    pub fn refuse(&self, cause: Cause, why: impl Display) {
        // Two statements, so that each has its own share of the log.
        match &self.refusals {
            Some(refusals) => {
                refusals.add(cause, 1);
                tracing::warn!(cause = %cause.label(), "refused an upload: {why}");
            }
            None => tracing::warn!(cause = %cause.label(), "refused a request: {why}"),
        }
    }
}
