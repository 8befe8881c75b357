//! A gateway: the cluster's HTTP API, on top of its client. It keeps nothing but the reads that it has served.

mod access_log;
mod admin;
mod auth;
mod blobs;
mod buckets;
mod conditions;
mod console;
mod etag;
mod events;
mod expect;
mod folder_zip;
mod freshness;
mod fsck;
mod heartbeat;
mod holds;
mod json;
mod linger;
mod metrics;
mod mirrored;
mod object_uploads;
mod objects;
mod openapi;
mod origin;
mod plain_http;
mod probes;
mod problem;
mod proxies;
mod reads;
mod requests;
mod resumable;
mod revocation;
mod server;
mod settings;
mod sign_on;
mod tokens;
mod traffic;
mod undelete;
mod upgrade;
mod usage;

use std::{path::PathBuf, sync::Arc, time::Duration};

use axum::{Router, extract::State, middleware, response::Response, routing::get};
pub use blobs::READ_AHEAD;
use client::Client;
pub use freshness::ECHO;
pub use problem::{NO_SUCH_REQUEST, PROBLEM_JSON, unparsed};
use protocol::{AddressRange, Secrets};
pub use server::{Server, Tls};
use tokio::net::TcpListener;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use utoipa_axum::{router::OpenApiRouter, routes};
use wire::Network;

use crate::{json::Json, problem::Problem};

/// An S3 copy may name two keys of 3 KB, once they are escaped, and store 8 KB of headers.
const MOST_HEAD: usize = 32 << 10;

const SAVE_AT_END_WITHIN: Duration = Duration::from_secs(2);

/// For middleware. Handlers go through [`auth`].
type Via = State<Arc<Gateway>>;
type Answer<T> = Result<Json<T>, Problem>;

pub struct Config {
    /// What `status` calls it.
    pub name: String,
    /// Its machine's name and addresses.
    pub hosts: Vec<String>,
    pub coordinators: Vec<String>,
    /// Bounds the bytes of blobs that it holds at any one time.
    pub memory: usize,
    pub tls: Option<Tls>,
    /// It refuses callers at any other address.
    pub is_for_loopback: bool,
    pub s3_domains: s3::Domains,
    /// They may say whom they forward for.
    pub trusted_proxies: Vec<AddressRange>,
    /// For its own copy of the record of reads.
    pub reads_folder: PathBuf,
}

pub struct Gateway {
    name: String,
    hosts: Vec<String>,
    client: Arc<Client>,
    secrets: Secrets,
    network: Network,
    s3_domains: s3::Domains,
    server: Server,
    is_for_loopback: bool,
    heartbeat: heartbeat::Heartbeat,
    meters: metrics::Meters,
    readings: etag::Readings,
    issuers: sign_on::Issuers,
    access_log: access_log::AccessLog,
    trusted_proxies: Vec<AddressRange>,
    reads: reads::Recorder,
}

impl Gateway {
    pub fn open(
        config: Config,
        secrets: Secrets,
        network: Network,
    ) -> anyhow::Result<Arc<Gateway>> {
        if config.is_for_loopback {
            tracing::warn!("{}", plain_http::ONLY_LOOPBACK);
        }
        Ok(Arc::new(Gateway {
            reads: reads::Recorder::start(config.name.clone(), config.reads_folder, &secrets)?,
            trusted_proxies: config.trusted_proxies,
            name: config.name,
            hosts: config.hosts,
            client: Client::new(network.clone(), &config.coordinators, config.memory),
            secrets,
            network,
            s3_domains: config.s3_domains,
            server: Server::new(config.tls.as_ref(), MOST_HEAD)?,
            is_for_loopback: config.is_for_loopback,
            heartbeat: heartbeat::Heartbeat::default(),
            meters: metrics::Meters::default(),
            readings: etag::Readings::default(),
            issuers: sign_on::Issuers::new(),
            access_log: access_log::AccessLog::start()?,
        }))
    }

    pub fn coordinators(&self) -> &wire::AnyOf {
        self.client.coordinators()
    }

    /// Serves until told to stop, and then lets the requests in progress finish.
    pub async fn run(
        self: Arc<Self>,
        listener: TcpListener,
        s3_listener: TcpListener,
        stop: CancellationToken,
    ) -> anyhow::Result<()> {
        let (client, name) = (self.client.clone(), self.name.clone());
        client.note_own_hosts(&self.hosts);
        let _client = AbortOnDropHandle::new(host::spawn(async move {
            tokio::join!(
                client.run(),
                client.keep_time(),
                client.keep_telling_of_uses(),
                client.compare_clocks(&name),
                client.keep_attesting(),
                client.keep_snapshots(),
                client.keep_rewriting()
            )
        }));
        let own = self.clone();
        let saving = host::spawn(async move { own.reads.keep_saving(&own.client).await });
        let saving = AbortOnDropHandle::new(saving);
        let rule = self.plain_http(None, s3::unparsed);
        let s3 = s3::routes(self.client.clone(), self.secrets.clone(), self.s3_domains.clone())
            .layer(middleware::from_fn_with_state(self.clone(), revocation::guard_s3))
            .layer(middleware::from_fn_with_state(rule, plain_http::guard))
            .layer(middleware::from_fn_with_state(self.clone(), metrics::observe_s3))
            .layer(middleware::from_fn_with_state(self.clone(), requests::identify_s3));
        let api = self.routes();
        let routes = api.clone().nest_service("/s3", console::s3_for_pages(s3.clone()));
        let routes = routes.nest_service("/for-pages", folder_zip::for_pages(api));
        let serve = self
            .server
            .serve([(listener, routes, unparsed), (s3_listener, s3, s3::unparsed)], stop.clone());
        tokio::join!(serve, self.heartbeat.run(&self.client, &self.name, &self.hosts, stop));
        drop(saving);
        // It may never start again.
        let save = tokio::time::timeout(SAVE_AT_END_WITHIN, self.reads.save(&self.client));
        _ = tokio::join!(self.access_log.flush(), save);
        Ok(())
    }

    fn plain_http(
        &self,
        open_path: Option<&'static str>,
        refusal: expect::Refusal,
    ) -> plain_http::Rule {
        plain_http::Rule { is_for_loopback: self.is_for_loopback, open_path, refusal }
    }

    fn routes(self: &Arc<Self>) -> Router {
        let (routes, api) = OpenApiRouter::new()
            .routes(routes!(probes::healthy))
            .routes(routes!(probes::ready))
            .routes(routes!(probes::ready_for_reads))
            .routes(routes!(blobs::put, holds::list))
            .routes(routes!(blobs::put_as, blobs::get, holds::drop_hold))
            .routes(routes!(blobs::certificate))
            .routes(routes!(holds::references))
            .routes(routes!(holds::hold))
            .routes(routes!(holds::retention, holds::change_retention))
            .routes(routes!(buckets::list_buckets))
            .routes(routes!(buckets::get_bucket, buckets::make_bucket))
            .routes(routes!(buckets::list_objects))
            .routes(routes!(buckets::list_keys))
            .routes(routes!(objects::list_versions))
            .routes(routes!(objects::get_object, objects::tag_object, objects::delete_object))
            .routes(routes!(object_uploads::put_object, object_uploads::name_blob))
            .routes(routes!(object_uploads::confirm_object))
            .routes(routes!(undelete::hidden))
            .routes(routes!(undelete::undelete))
            .routes(routes!(events::events))
            .routes(routes!(reads::reads))
            .routes(routes!(folder_zip::get_zip))
            .routes(routes!(mirrored::give_access, mirrored::take_access))
            .routes(routes!(mirrored::give_settings, mirrored::take_settings))
            .routes(routes!(tokens::revoke_link))
            .routes(routes!(resumable::save_part))
            .routes(routes!(resumable::parts, resumable::finish, resumable::abort))
            .routes(routes!(admin::status))
            .routes(routes!(admin::targets))
            .routes(routes!(admin::plan))
            .routes(routes!(admin::advance))
            .routes(routes!(admin::retire))
            .routes(routes!(admin::maintain))
            .routes(routes!(admin::health))
            .routes(routes!(tokens::whoami))
            .routes(routes!(origin::since))
            .routes(routes!(traffic::traffic))
            .routes(routes!(upgrade::upgrade))
            .routes(routes!(upgrade::finish_upgrade))
            .routes(routes!(settings::list))
            .routes(routes!(settings::change))
            .routes(routes!(settings::set_repair_rate))
            .routes(routes!(fsck::start, fsck::jobs))
            .routes(routes!(fsck::job, fsck::cancel))
            .routes(routes!(fsck::findings))
            .routes(routes!(fsck::fixity))
            .routes(routes!(fsck::report))
            .routes(routes!(tokens::tokens, tokens::create_token))
            .routes(routes!(tokens::edit_token, tokens::revoke_token))
            .routes(routes!(usage::usage))
            .routes(routes!(usage::room))
            .routes(routes!(usage::set_quota, usage::clear_quota))
            .routes(routes!(sign_on::offer_sign_in, sign_on::finish_sign_in))
            .routes(routes!(sign_on::begin_sign_in))
            .routes(routes!(sign_on::get_issuer, sign_on::set_issuer, sign_on::remove_issuer))
            .routes(routes!(tokens::groups))
            .routes(routes!(tokens::set_group, tokens::delete_group))
            .routes(routes!(tokens::access_key))
            .split_for_parts();
        let rule = self.plain_http(Some("/healthz"), unparsed);
        let api = Json(Arc::new(openapi::complete(api)));
        routes
            .route("/openapi.json", get(async || api))
            .route("/sts", axum::routing::post(sign_on::sts::assume_role))
            // AWS's SDK for JavaScript adds the slash.
            .route("/sts/", axum::routing::post(sign_on::sts::assume_role))
            .merge(console::routes())
            .layer(middleware::from_fn(conditions::refuse_unsupported))
            .layer(middleware::map_response_with_state(self.clone(), charge_answer))
            .layer(middleware::map_response(problem::from_rejection))
            .layer(middleware::from_fn_with_state(self.clone(), revocation::guard))
            .layer(middleware::from_fn_with_state(rule, plain_http::guard))
            .layer(middleware::from_fn_with_state(self.clone(), metrics::observe))
            .layer(middleware::from_fn_with_state(self.clone(), requests::identify))
            .layer(middleware::from_fn(freshness::mark))
            .with_state(auth::Guarded::new(self.clone()))
    }
}

async fn charge_answer(State(gateway): Via, answer: Response) -> Result<Response, Problem> {
    Ok(s3::charge_answer(&gateway.client, answer).await?)
}
