//! The users of a cluster. They send requests, try again if they care to, and record it all.
//!
//! [`editors`] upload and read at a set rate, and [`catalog_workload`] race each other over names and holds.

pub mod catalog_workload;
mod content;
pub mod editors;
mod exchange;
mod wire;
mod workload;

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, stream};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use reqwest::{Certificate, Client, Method};
use serde_json::Value;
use testkit::{
    fault::Role,
    history::{
        Attempt, Blob, Body, Condition, Effort, Event, Manner, Moment, Operation, Outcome, Request,
    },
};
use tokio::time::sleep;

pub use self::{
    content::Content,
    exchange::{Catalog, PARTS, Reply},
    wire::{Payload, Wire},
    workload::Workload,
};
use crate::{
    cluster::{Listing, S3},
    operator::{Access, Operator},
    recorder::{Recorder, now},
};

/// The holder whose token a local cluster starts with.
pub const ADMIN: &str = "local";
/// A client gives up after this long. It is far beyond any stall that the judge allows.
const GIVE_UP_SECONDS: f64 = 60.0;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Below the idle timeouts of common servers and proxies.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// How many blobs are read back, or certificates verified, at once.
const AUDITORS: usize = 8;

pub struct Clients {
    pub catalog: Catalog,
    /// By holder.
    tokens: Mutex<HashMap<String, (String, Option<S3>)>>,
    gateways: Vec<Gateway>,
    /// One for each editor, so that no two share a connection.
    connections: Vec<Client>,
    recorder: Arc<Recorder>,
    /// The text of each different certificate that was seen, and its blob's ID.
    certificates: Mutex<BTreeMap<String, String>>,
}

struct Gateway {
    name: String,
    url: String,
    s3_url: String,
    waiting: AtomicUsize,
    drained: AtomicBool,
}

/// A request, and how to go about it.
#[derive(Clone)]
pub struct Ask {
    pub request: Request,
    pub effort: Effort,
    /// In place of the usual way to send it.
    pub wire: Option<Wire>,
    /// The gateway to try first.
    pub via: Option<usize>,
    pub connection: usize,
    /// `None` is now.
    pub due: Option<Moment>,
    /// Seconds for which an upload dawdles, or a download lies unread.
    pub pauses: f64,
    /// For each attempt. The default is longer than any freeze, since what a thawed gateway
    /// answers is of interest.
    pub timeout: Option<Duration>,
}

impl Ask {
    pub fn new(effort: Effort, request: Request) -> Ask {
        let connection = rand::random_range(..usize::MAX / 2);
        Ask {
            request,
            effort,
            wire: None,
            via: None,
            connection,
            due: None,
            pauses: 0.0,
            timeout: None,
        }
    }

    pub fn once(request: Request) -> Ask {
        Ask::new(Effort::Once, request)
    }

    pub fn retried(request: Request) -> Ask {
        Ask::new(Effort::Retried, request)
    }

    /// Something that a history has no word for, tried once.
    pub fn other(wire: Wire, deserves: &[Outcome]) -> Ask {
        let what = format!("{} {}", wire.method, wire.target);
        Ask::once(Request::Other { what, deserves: deserves.into() }).sent_as(wire)
    }

    pub fn sent_as(self, wire: Wire) -> Ask {
        Ask { wire: Some(wire), ..self }
    }

    pub fn via(self, gateway: usize) -> Ask {
        Ask { via: Some(gateway), ..self }
    }
}

pub fn upload(blob: &Blob, manner: Manner) -> Request {
    Request::Upload { blob: blob.clone(), holder: ADMIN.into(), manner }
}

pub fn read(blob: &Blob) -> Request {
    Request::Read { blob: blob.clone(), span: None }
}

pub fn put_name(name: &str, blob: &Blob) -> Request {
    Request::PutName { name: name.into(), blob: blob.clone(), condition: Condition::Anything }
}

/// One of an upload's [`PARTS`], from 1.
pub fn part(blob: &Blob, number: u32) -> Request {
    let size = exchange::part_start(blob, number + 1) - exchange::part_start(blob, number);
    Request::Part { blob: blob.clone(), number, size }
}

impl Clients {
    /// For any cluster, without S3. Each gateway is known by its URL. A connection is given up once
    /// its other end has acknowledged nothing for `lost_after`.
    pub fn new(
        access: &Access,
        connections: usize,
        lost_after: Duration,
        recorder: Arc<Recorder>,
    ) -> Result<Clients> {
        let authorities = match &access.ca_file {
            Some(path) => Some(Certificate::from_pem_bundle(&std::fs::read(path)?)?),
            None if access.gateways.iter().any(|url| url.starts_with("https:")) => None,
            // Spares thousands of clients from each reading the system's list.
            None => Some(vec![]),
        };
        let connection = |_| {
            let mut client = Client::builder().no_proxy().pool_idle_timeout(2 * KEEP_ALIVE);
            if let Some(authorities) = &authorities {
                client = client.tls_certs_only(authorities.clone());
            }
            client
                .connect_timeout(Duration::from_secs(2))
                .tcp_keepalive(lost_after / 2)
                .tcp_keepalive_interval(lost_after / 10)
                .tcp_user_timeout(lost_after)
                .build()
        };
        let gateway = |url: &String| {
            let url = url.trim_end_matches('/').to_owned();
            Gateway {
                name: url.clone(),
                url,
                s3_url: String::new(),
                waiting: 0.into(),
                drained: false.into(),
            }
        };
        Ok(Clients {
            catalog: Catalog::default(),
            tokens: Mutex::new([(ADMIN.into(), (access.token.clone(), None))].into()),
            gateways: access.gateways.iter().map(gateway).collect(),
            connections: (0..connections).map(connection).collect::<Result<_, _>>()?,
            recorder,
            certificates: Mutex::default(),
        })
    }

    /// For a local cluster.
    pub fn of(listing: &Listing, connections: usize, recorder: Arc<Recorder>) -> Result<Clients> {
        let lost_after = Duration::from_secs(30);
        let mut clients = Clients::new(&listing.access(), connections, lost_after, recorder)?;
        let doors = listing.names(Role::Gateway).into_iter().zip(listing.s3.endpoints.clone());
        for (gateway, door) in clients.gateways.iter_mut().zip(doors) {
            (gateway.name, gateway.s3_url) = door;
        }
        clients.add_holder(ADMIN, &listing.token, Some(listing.s3.clone()));
        Ok(clients)
    }

    pub fn add_holder(&self, name: &str, token: &str, s3: Option<S3>) {
        self.tokens.lock().insert(name.into(), (token.into(), s3));
    }

    /// As a load balancer would, sends a drained gateway no new request that another can take.
    pub fn set_drained(&self, gateway: usize, drained: bool) {
        self.gateways[gateway].drained.store(drained, Relaxed);
    }

    /// Performs one operation, and records it. Returns the last attempt's reply.
    pub async fn ask(&self, ask: Ask) -> Reply {
        self.ask_and(ask, |_| None).await
    }

    /// As [`Clients::ask`], for a request whose answer only the caller can read.
    pub async fn ask_and(&self, ask: Ask, read: impl Fn(&Reply) -> Option<Body>) -> Reply {
        let wire = ask.wire.clone().unwrap_or_else(|| self.catalog.wire(&ask.request));
        let due = ask.due.unwrap_or_else(now);
        sleep_until(due).await;
        let all = self.gateways.len();
        let mut at = ask.via.unwrap_or_else(|| self.least_busy(ask.connection, all));
        let mut attempts = vec![];
        let reply = loop {
            let (gateway, began) = (self.gateways[at].name.clone(), now());
            let mut reply = self.attempt(&ask, &wire, &self.gateways[at]).await;
            if let Some(body) = Some(&reply).filter(|it| it.is_success()).and_then(&read) {
                reply.answer.body = body;
            }
            attempts.push(Attempt { gateway, began, ended: now(), answer: reply.answer.clone() });
            let again = match (ask.effort, &ask.request) {
                (Effort::Once, _) => false,
                (Effort::Audit, Request::Release { .. }) if reply.is_success() => true,
                _ => reply.answer.is_retryable(),
            };
            if !again || now() > due + GIVE_UP_SECONDS {
                break reply;
            }
            sleep(RETRY_PAUSE).await;
            at = self.least_busy(at + 1, all - 1);
        };
        let Ask { request, effort, pauses, .. } = ask;
        self.recorder.record(Event::Operation(Operation {
            due,
            request,
            effort,
            pauses,
            attempts,
        }));
        reply
    }

    /// Gives a name to a blob by S3's multipart upload, trying each step once. Returns whether
    /// that succeeded.
    pub async fn put_name_in_parts(&self, name: &str, blob: &Blob, part_size: u64) -> bool {
        let step = |wire| self.ask(Ask::other(wire, &[Outcome::Done]));
        let condition = Condition::NotSuperseded(now());
        let begun = step(Wire::s3(Method::POST, name, &[("uploads", "")])).await;
        let Some(id) = begun.element("UploadId") else { return false };
        let (content, mut list, mut sums) = (self.catalog.content(blob), String::new(), vec![]);
        for (start, number) in (0..blob.size.max(1)).step_by(part_size as usize).zip(1..) {
            let (bytes, number) =
                (content.range(start..blob.size.min(start + part_size)), format!("{number}"));
            sums.push(Md5::digest(&bytes));
            let etag = hex::encode(sums[sums.len() - 1]);
            list +=
                &format!("<Part><PartNumber>{number}</PartNumber><ETag>\"{etag}\"</ETag></Part>");
            let wire = Wire::s3(Method::PUT, name, &[("partNumber", &number), ("uploadId", id)]);
            if !step(wire.bytes(bytes)).await.is_success() {
                return false;
            }
        }
        self.catalog
            .add_etag(format!("{}-{}", hex::encode(Md5::digest(sums.concat())), sums.len()), blob);
        let list = format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>");
        let complete = Wire::s3(Method::POST, name, &[("uploadId", id)]).bytes(list);
        let request = Request::PutName { name: name.into(), blob: blob.clone(), condition };
        self.ask(Ask::once(request).sent_as(complete)).await.is_success()
    }

    /// Has every connection opened. Returns how many could be.
    pub async fn connect(&self) -> usize {
        let greet = |(client, gateway): (&Client, &Gateway)| {
            let sent = client.get(format!("{}/healthz", gateway.url)).timeout(KEEP_ALIVE).send();
            async { sent.await?.bytes().await }
        };
        let greetings = self.connections.iter().zip(self.gateways.iter().cycle()).map(greet);
        // Few enough at once to fit any listen queue.
        let answers = stream::iter(greetings).buffer_unordered(100);
        answers.filter(|got| std::future::ready(got.is_ok())).count().await
    }

    pub async fn stay_connected(&self) -> ! {
        loop {
            sleep(KEEP_ALIVE).await;
            self.connect().await;
        }
    }

    /// Makes requests that must succeed, several at a time.
    pub async fn audit(&self, requests: impl IntoIterator<Item = Request>) {
        let asks = stream::iter(requests).map(|it| self.ask(Ask::new(Effort::Audit, it)));
        asks.buffer_unordered(AUDITORS).count().await;
    }

    /// The blobs that have been saved, and that nobody has tried to let go of since.
    pub fn kept(&self) -> Vec<Blob> {
        testkit::judge::kept_blobs(&self.recorder.events())
    }

    /// Has every certificate verified offline, and forgeries of one.
    pub fn verify_certificates(&self, operator: &Operator) -> Result<()> {
        let keys = operator.status()?.public_keys;
        let certificates = self.certificates.lock().clone();
        let mut cases: Vec<_> =
            certificates.iter().map(|(text, id)| (text.clone(), id, false)).collect();
        if let Some((text, id)) = certificates.first_key_value() {
            cases.extend(forgeries(text).map(|forged| (forged, id, true)));
        }
        let verify = |(text, id, altered): &(String, &String, bool)| {
            let (id, altered, accepted) = (id.to_string(), *altered, operator.verify(text, &keys)?);
            self.recorder.record(Event::Verified { id, altered, accepted });
            Ok(())
        };
        std::thread::scope(|scope| {
            let shares = cases.chunks(cases.len().div_ceil(AUDITORS).max(1));
            let auditors: Vec<_> =
                shares.map(|share| scope.spawn(|| share.iter().try_for_each(verify))).collect();
            auditors.into_iter().try_for_each(|it| it.join().expect("an auditor doesn't panic"))
        })
    }

    /// The least busy of `count` gateways from `first` on. A frozen one soon stops being chosen.
    fn least_busy(&self, first: usize, count: usize) -> usize {
        let candidates = (first..first + count).map(|at| at % self.gateways.len());
        let busyness = |it: &Gateway| (it.drained.load(Relaxed), it.waiting.load(Relaxed));
        candidates.min_by_key(|&at| busyness(&self.gateways[at])).unwrap_or(0)
    }

    async fn attempt(&self, ask: &Ask, wire: &Wire, via: &Gateway) -> Reply {
        let client = &self.connections[ask.connection % self.connections.len()];
        let (token, keys) = self.tokens.lock()[wire.holder.as_deref().unwrap_or(ADMIN)].clone();
        let built = match keys.filter(|_| wire.s3) {
            Some(keys) => {
                let (built, signature) = (
                    wire.build(client, &via.s3_url, ask.pauses),
                    wire.signature(&keys, &via.s3_url),
                );
                signature.into_iter().fold(built, |to, (name, value)| to.header(name, value))
            }
            None => wire.build(client, &via.url, ask.pauses).bearer_auth(token),
        };
        let size = ask.request.blob().map_or(0, |blob| blob.size);
        let usual = Duration::from_secs(30 + ask.pauses as u64 + size / 2_000_000);
        let built = built.timeout(ask.timeout.unwrap_or(usual));

        via.waiting.fetch_add(1, Relaxed);
        let reply = self.catalog.exchange(built, &ask.request, wire.s3, ask.pauses).await;
        via.waiting.fetch_sub(1, Relaxed);
        if let (Body::Certificate { .. }, Some(blob)) = (&reply.answer.body, ask.request.blob()) {
            let json: Value = serde_json::from_str(&reply.text).unwrap_or_default();
            let text = json.get("certificate").unwrap_or(&json).to_string();
            self.certificates.lock().insert(text, blob.id.clone());
        }
        reply
    }
}

/// The same certificate for another blob, and for another size. A `verify` that accepts one proves
/// nothing of the rest.
fn forgeries(certificate: &str) -> [String; 2] {
    let json: Value = serde_json::from_str(certificate).unwrap_or_default();
    let id = Value::from(blake3::hash(certificate.as_bytes()).to_string());
    let size = Value::from(json["size"].as_u64().unwrap_or(0) + 1);
    [("id", id), ("size", size)].map(|(field, value)| {
        let mut forged = json.clone();
        forged[field] = value;
        forged.to_string()
    })
}

async fn sleep_until(moment: Moment) {
    if let Ok(wait) = Duration::try_from_secs_f64(moment - now()) {
        sleep(wait).await;
    }
}
