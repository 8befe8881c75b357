//! The editors: they upload and read, try again when told to, and record everything.

mod content;
mod exchange;
mod workload;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use reqwest::{Certificate, Client};
use serde_json::Value;
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{content::Blob, exchange::exchange, workload::Wish};
pub use self::{content::Content, workload::Workload};
use crate::{
    history::{Attempt, Event, Manner, Moment, Operation, Recorder, Request, now},
    operator::{Access, Operator},
};

/// An editor gives up after this long. It is far beyond any stall that the check allows.
const PATIENCE_SECONDS: f64 = 60.0;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Work starts this long before it is due, so that hashing a blob isn't counted as latency.
const LEAD_SECONDS: f64 = 1.0;
/// Below the idle timeouts of common servers and proxies.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// How many blobs are read back, or certificates verified, at once.
const AUDITORS: usize = 8;

pub struct Load {
    token: String,
    gateways: Vec<Gateway>,
    /// One HTTP client each, so that no two share a connection.
    editors: Vec<Client>,
    recorder: Arc<Recorder>,
    /// The oldest first.
    saved: Mutex<Vec<Blob>>,
    /// The text of each different certificate that was seen, and its blob's ID.
    certificates: Mutex<BTreeMap<String, String>>,
}

struct Gateway {
    url: String,
    waiting: AtomicUsize,
}

impl Load {
    pub fn new(access: &Access, editors: usize, recorder: Arc<Recorder>) -> Result<Arc<Load>> {
        let gateway =
            |url: &String| Gateway { url: url.trim_end_matches('/').into(), waiting: 0.into() };
        let authorities = match &access.ca_file {
            Some(path) => Some(Certificate::from_pem_bundle(&std::fs::read(path)?)?),
            None if access.gateways.iter().any(|url| url.starts_with("https:")) => None,
            // Spares thousands of clients from each reading the system's list.
            None => Some(vec![]),
        };
        let editor = |_| {
            let mut client = Client::builder().no_proxy().pool_idle_timeout(2 * KEEP_ALIVE);
            if let Some(authorities) = &authorities {
                client = client.tls_certs_only(authorities.clone());
            }
            client.connect_timeout(Duration::from_secs(2)).build()
        };
        Ok(Arc::new(Load {
            token: access.token.clone(),
            gateways: access.gateways.iter().map(gateway).collect(),
            editors: (0..editors).map(editor).collect::<Result<_, _>>()?,
            recorder,
            saved: Mutex::default(),
            certificates: Mutex::default(),
        }))
    }

    /// Starts each operation when it is due, however many are still waiting, until told to stop.
    pub async fn open_loop(self: Arc<Self>, workload: Workload, stop: CancellationToken) {
        let (start, tasks) = (now() + LEAD_SECONDS, TaskTracker::new());
        for ((offset, wish), editor) in workload.wishes().zip((0..self.editors.len()).cycle()) {
            let due = start + offset;
            if stop.run_until_cancelled(sleep_until(due - LEAD_SECONDS)).await.is_none() {
                break;
            }
            let load = self.clone();
            tasks.spawn(async move { load.grant(editor, wish, Some(due)).await });
        }
        tasks.close();
        tasks.wait().await;
    }

    /// Has each editor start an operation as soon as its last has ended, until told to stop.
    pub async fn closed_loop(self: Arc<Self>, workload: Workload, stop: CancellationToken) {
        // An editor who dawdles would be measuring nothing but that.
        let brisk =
            |wish: &Wish| !matches!(wish, Wish::Upload(_, Manner::Slow | Manner::Cut { .. }));
        let wishes = Arc::new(Mutex::new(workload.wishes().map(|(_, wish)| wish).filter(brisk)));
        let work = |editor| {
            let (load, wishes, stop) = (self.clone(), wishes.clone(), stop.clone());
            tokio::spawn(async move {
                while !stop.is_cancelled() {
                    let wish = wishes.lock().next().expect("wishes never run out");
                    load.grant(editor, wish, None).await;
                }
            })
        };
        for ended in join_all((0..self.editors.len()).map(work)).await {
            ended.expect("an editor doesn't panic");
        }
    }

    /// Has every editor hold a connection open. Returns how many could.
    pub async fn connect(&self) -> usize {
        let greet = |(editor, gateway): (&Client, &Gateway)| {
            let sent = editor.get(format!("{}/healthz", gateway.url)).timeout(KEEP_ALIVE).send();
            async { sent.await?.bytes().await }
        };
        let greetings = self.editors.iter().zip(self.gateways.iter().cycle()).map(greet);
        // Few enough at once to fit any listen queue.
        stream::iter(greetings)
            .buffer_unordered(100)
            .filter(|got| std::future::ready(got.is_ok()))
            .count()
            .await
    }

    pub async fn stay_connected(&self) -> ! {
        loop {
            sleep(KEEP_ALIVE).await;
            self.connect().await;
        }
    }

    /// Uploads through one gateway in particular, at first.
    pub async fn upload_through(&self, gateway: usize, content: Content) {
        let blob = content.named().await;
        self.perform(0, &blob, Request::Put(Manner::Plain), None, Some(gateway)).await;
    }

    /// Reads back every saved blob, and has every certificate verified.
    pub async fn audit(&self, operator: &Operator) -> Result<()> {
        let saved = self.saved.lock().clone();
        let read = |(blob, editor)| self.perform(editor, blob, Request::ReadBack, None, None);
        let reads = saved.iter().zip((0..self.editors.len()).cycle()).map(read);
        stream::iter(reads).buffer_unordered(AUDITORS).count().await;

        let keys = operator.status().await?.public_keys;
        let certificates = self.certificates.lock().clone();
        let forgery = certificates.iter().find_map(|(text, id)| Some((forge(text)?, id, true)));
        let cases = certificates.iter().map(|(text, id)| (text.clone(), id, false)).chain(forgery);
        let verify = async |(text, id, altered): (String, &String, bool)| {
            let accepted = operator.verify(&text, &keys).await?;
            self.recorder.record(Event::Verified { id: id.clone(), altered, accepted });
            Ok(())
        };
        let verdicts: Vec<_> =
            stream::iter(cases).map(verify).buffer_unordered(AUDITORS).collect().await;
        verdicts.into_iter().collect()
    }

    async fn grant(&self, editor: usize, wish: Wish, due: Option<Moment>) {
        let perform = async |blob: &Blob, request, due| {
            self.perform(editor, blob, request, due, None).await;
        };
        match wish {
            Wish::Upload(content, manner) => {
                let blob = content.named().await;
                perform(&blob, Request::Put(manner), due).await;
                if !manner.should_save() {
                    perform(&blob, Request::Head, None).await;
                    perform(&content.first_half().named().await, Request::Head, None).await;
                }
            }
            Wish::Twins(content) => {
                let blob = content.named().await;
                let twin = |manner| perform(&blob, Request::Put(manner), due);
                tokio::join!(twin(Manner::Plain), twin(Manner::Again));
            }
            Wish::Duplicate(age) => {
                if let Some(blob) = self.pick(age, due).await {
                    perform(&blob, Request::Put(Manner::Again), due).await;
                }
            }
            Wish::Read(age, dice) => {
                if let Some(blob) = self.pick(age, due).await {
                    perform(&blob, workload::way_to_read(dice, blob.content.size), due).await;
                }
            }
            Wish::Absent(content, request) => perform(&content.named().await, request, due).await,
        }
    }

    /// Picks at the last moment, so that a read can follow hard on its blob's certificate.
    async fn pick(&self, age: f64, due: Option<Moment>) -> Option<Blob> {
        sleep_until(due.unwrap_or_default()).await;
        let saved = self.saved.lock();
        saved.iter().nth_back((age * saved.len() as f64) as usize).cloned()
    }

    async fn perform(
        &self,
        editor: usize,
        blob: &Blob,
        request: Request,
        due: Option<Moment>,
        first_gateway: Option<usize>,
    ) {
        let due = due.unwrap_or_else(now);
        sleep_until(due).await;
        let mut at = first_gateway.unwrap_or_else(|| self.least_busy(editor, self.gateways.len()));
        let mut attempts = vec![];
        loop {
            let attempt = self.attempt(editor, &self.gateways[at], blob, request).await;
            let again = attempt.answer.is_retryable()
                && !matches!(request, Request::Put(Manner::Cut { .. }))
                && now() < due + PATIENCE_SECONDS;
            attempts.push(attempt);
            if !again {
                break;
            }
            sleep(RETRY_PAUSE).await;
            at = self.least_busy(at + 1, self.gateways.len() - 1);
        }
        let (id, size) = (blob.id.clone(), blob.content.size);
        let operation = Operation { due, id, size, request, attempts };
        let is_new =
            matches!(request, Request::Put(how) if how.should_save() && how != Manner::Again);
        if is_new && operation.succeeded() {
            self.saved.lock().push(blob.clone());
        }
        self.recorder.record(Event::Operation(operation));
    }

    /// The least busy of `count` gateways from `first` on. A frozen one soon stops being chosen.
    fn least_busy(&self, first: usize, count: usize) -> usize {
        let candidates = (first..first + count).map(|at| at % self.gateways.len());
        candidates.min_by_key(|&at| self.gateways[at].waiting.load(Relaxed)).unwrap_or(0)
    }

    async fn attempt(
        &self,
        editor: usize,
        via: &Gateway,
        blob: &Blob,
        request: Request,
    ) -> Attempt {
        let began = now();
        via.waiting.fetch_add(1, Relaxed);
        let (answer, certificate) =
            exchange(&self.editors[editor], &via.url, &self.token, blob, request).await;
        via.waiting.fetch_sub(1, Relaxed);
        if let Some(certificate) = certificate {
            self.certificates.lock().insert(certificate.to_string(), blob.id.clone());
        }
        Attempt { gateway: via.url.clone(), began, ended: now(), answer }
    }
}

/// The same certificate for another blob: a `verify` that accepts it proves nothing of the rest.
fn forge(certificate: &str) -> Option<String> {
    let mut json: Value = serde_json::from_str(certificate).ok()?;
    *json.get_mut("id")? = blake3::hash(certificate.as_bytes()).to_string().into();
    Some(json.to_string())
}

async fn sleep_until(moment: Moment) {
    if let Ok(wait) = Duration::try_from_secs_f64(moment - now()) {
        sleep(wait).await;
    }
}
