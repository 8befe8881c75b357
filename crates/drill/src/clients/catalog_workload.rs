//! The catalog workload: its workers name, copy, hold and delete blobs with no grace period, and do
//! whatever else is too rare or too slow for a benchmark.
//!
//! They try each write only once, so a history has many whose effect is unknown.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use reqwest::Method;
use testkit::history::{Blob, Body, Condition, Effort, Manner, Moment, Outcome, Request};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{
    ADMIN, Ask, Clients, Content, PARTS, Payload, Reply, Wire, editors::Editors, part, put_name,
    read, upload,
};
use crate::{Dice, dice, operator::Operator, recorder::now};

pub const BUCKET: &str = "drill";
const WRITERS: [&str; 2] = ["ann", "bob"];
const READER: &str = "reader";

/// A write with no clear answer may take effect at any later time, and so excuses much. Those who
/// race move on to a fresh name or blob this often, which also keeps each search for an order short.
const GENERATION_SECONDS: f64 = 3.0;

#[derive(Clone, Copy)]
enum Habit {
    RaceOverAName,
    ReferenceAndDrop,
    RaceOverABlob,
    Errands,
}

const STAFF: [(Habit, u64); 4] = [
    (Habit::RaceOverAName, 3),
    (Habit::ReferenceAndDrop, 2),
    (Habit::RaceOverABlob, 3),
    (Habit::Errands, 2),
];

pub struct CatalogWorkload {
    clients: Arc<Clients>,
    editors: Arc<Editors>,
    seed: u64,
    began: Moment,
    /// After this a worker gives up on a write, not knowing whether it will yet take effect.
    timeout: Option<Duration>,
    /// Every name that was written, and the blob that a read of it last found.
    names: Mutex<BTreeMap<String, Option<Blob>>>,
    /// Every blob that is to go in the end, and who may hold it.
    blobs: Mutex<BTreeMap<Blob, BTreeSet<String>>>,
    revived: Mutex<Vec<Blob>>,
}

/// Sets the grace period to nothing, and makes the bucket and the tokens that the workers use.
pub async fn prepare(clients: &Clients, operator: &Operator) -> Result<()> {
    operator.command(&["retention", "--grace", "0s"])?;
    for (name, role) in WRITERS.map(|name| (name, "write")).into_iter().chain([(READER, "read")]) {
        clients.add_holder(name, &operator.create_token(name, role)?, None);
    }
    let create = Ask::other(Wire::s3(Method::PUT, BUCKET, &[]), &[Outcome::Done]);
    let created = clients.ask(Ask { effort: Effort::Retried, ..create }).await;
    ensure!(created.is_success(), "no bucket was made: {created:?}");
    Ok(())
}

impl CatalogWorkload {
    pub fn new(
        clients: Arc<Clients>,
        editors: Arc<Editors>,
        seed: u64,
        timeout: Option<Duration>,
    ) -> Arc<CatalogWorkload> {
        let (names, blobs, revived) = Default::default();
        Arc::new(CatalogWorkload {
            clients,
            editors,
            seed,
            began: now(),
            timeout,
            names,
            blobs,
            revived,
        })
    }

    pub async fn work(self: Arc<Self>, stop: CancellationToken) {
        let habits = STAFF.into_iter().flat_map(|(habit, count)| (0..count).map(move |_| habit));
        let catalog_workload =
            habits.zip(0..).map(|(habit, number)| self.repeat(habit, number, &stop));
        join_all(catalog_workload.collect::<Vec<_>>()).await;
    }

    /// Whether it has dropped this blob, or may at any moment.
    pub fn may_drop(&self, blob: &Blob) -> bool {
        self.blobs.lock().contains_key(blob) || self.revived.lock().contains(blob)
    }

    /// Looks at every name and blob. Then drops them all, and waits for each blob to go.
    pub async fn audit(&self) {
        let (names, blobs) = (self.names.lock().clone(), self.blobs.lock().clone());
        let insist = async |requests: Vec<Request>| {
            let asks = stream::iter(requests).map(|it| self.clients.ask(Ask::retried(it)));
            asks.buffer_unordered(8).count().await
        };
        let revived = self.revived.lock().clone();
        self.clients.audit(revived.iter().map(read)).await;
        self.clients.audit(names.keys().cloned().map(|name| Request::ReadName { name })).await;
        insist(blobs.keys().cloned().map(|blob| Request::References { blob }).collect()).await;
        insist(names.into_keys().map(|name| Request::DeleteName { name }).collect()).await;
        let holds =
            blobs.iter().flat_map(|(blob, holders)| holders.iter().map(|it| release(blob, it)));
        insist(holds.collect()).await;
        self.clients.audit(blobs.keys().map(|blob| release(blob, ADMIN))).await;
    }

    async fn repeat(&self, habit: Habit, number: u64, stop: &CancellationToken) {
        let dice = &mut dice(self.seed, "clerk", number);
        while !stop.is_cancelled() {
            let generation = ((now() - self.began) / GENERATION_SECONDS) as u64;
            match habit {
                Habit::RaceOverAName => self.race_over_a_name(generation, dice).await,
                Habit::RaceOverABlob => self.race_over_a_blob(generation / 2, dice).await,
                // Back to back, since with no grace a dropped blob lasts only a moment.
                Habit::ReferenceAndDrop => {
                    for _ in 0..4 {
                        self.reference_and_drop(generation, dice).await;
                    }
                }
                Habit::Errands => match dice.random_range(0..10) {
                    0..4 => self.upload_in_parts(dice).await,
                    4..7 => self.revive(dice).await,
                    7..9 => self.upload_badly(dice).await,
                    _ => self.download_slowly(dice).await,
                },
            }
            pause(dice).await;
        }
    }

    async fn race_over_a_name(&self, generation: u64, dice: &mut Dice) {
        let name = self.name(&format!("shared-{generation} é+"));
        let (size, roll) = (dice.random_range(8..40_000), dice.random_range(0..200));
        let blob = self.blob(dice, if roll == 0 { (5 << 20) + size } else { size });
        match roll {
            0..20 => {
                self.expect_to_go(&put_name(&name, &blob));
                let part_size = (5 << 20) + dice.random_range(0..2);
                self.clients.put_name_in_parts(&name, &blob, part_size).await;
            }
            20..70 => {
                let seen = self.names.lock().get(&name).cloned().flatten().map(Condition::Blob);
                let conditions = [Some(Condition::Anything), Some(Condition::Nothing), seen];
                let condition =
                    conditions.choose(dice).cloned().flatten().unwrap_or(Condition::Anything);
                self.write(Request::PutName { name, blob, condition }).await;
            }
            // This leaves the copy as the blob's only reference.
            70..90 => {
                let source = self.name(&format!("source-{}", blob.id));
                if self.write(put_name(&source, &blob)).await {
                    self.write(Request::CopyName { source: source.clone(), name, blob }).await;
                    self.write(Request::DeleteName { name: source }).await;
                }
            }
            90..110 => _ = self.write(Request::DeleteName { name }).await,
            110..150 => _ = self.look(Request::ListName { name }).await,
            _ => {
                let found = self.look(Request::ReadName { name: name.clone() }).await;
                if let Body::Bytes { blob, .. } = found.answer.body {
                    self.names.lock().insert(name, Some(blob));
                }
            }
        }
    }

    /// Uploads the same bytes as another worker, who may just be deleting them.
    async fn reference_and_drop(&self, generation: u64, dice: &mut Dice) {
        let blob = self.blob(&mut crate::dice(self.seed, "kept and dropped", generation), 100);
        let name =
            dice.random::<bool>().then(|| self.name(&format!("own-{}", dice.random::<u64>())));
        let (add_reference, drop) = match name.clone() {
            Some(name) => (put_name(&name, &blob), Request::DeleteName { name }),
            None => (upload(&blob, Manner::Named), release(&blob, ADMIN)),
        };
        self.write(add_reference).await;
        pause(dice).await;
        // A gateway may serve a blob that it remembers, but gets a certificate from the ledger.
        self.look(Request::Certificate { blob: blob.clone() }).await;
        self.look(read(&blob)).await;
        if let Some(name) = name {
            self.look(Request::ReadName { name }).await;
        }
        self.write(drop).await;
    }

    /// Holds and names come and go on one blob, so that deletion races uploads, copies and holds.
    async fn race_over_a_blob(&self, generation: u64, dice: &mut Dice) {
        let blob = self.blob(&mut crate::dice(self.seed, "raced", generation), 30_000);
        let holder = WRITERS[usize::from(dice.random_ratio(1, 6))].to_owned();
        let (source, copy) =
            (self.name(&format!("kept-{generation}")), self.name(&format!("copy-{generation}")));
        match dice.random_range(0..100) {
            0..12 => self.write(Request::Upload { blob, holder, manner: Manner::Plain }).await,
            12..17 => self.write(Request::Hold { blob, holder }).await,
            17..22 => self.write(put_name(&source, &blob)).await,
            22..27 => self.write(Request::CopyName { source, name: copy, blob }).await,
            27..50 => self.write(release(&blob, &holder)).await,
            50..75 => {
                self.write(Request::DeleteName { name: source }).await;
                self.write(Request::DeleteName { name: copy }).await
            }
            75..83 => self.look(Request::References { blob }).await.is_success(),
            _ => self.look(read(&blob)).await.is_success(),
        };
    }

    /// Out of order, through any gateway, and one part first with other bytes. Some are aborted.
    async fn upload_in_parts(&self, dice: &mut Dice) {
        let size = dice.random_range(150_000..150_100);
        let blob = self.blob(dice, size);
        let (second, ask) = (part(&blob, 2), |ask| self.clients.ask(ask));
        let Request::Part { size, .. } = second else { unreachable!("it is a part") };
        let decoy = self.clients.catalog.wire(&second).bytes(vec![0; size as usize]);
        // One that got no clear answer could arrive after the true one.
        if !ask(Ask::once(second).sent_as(decoy)).await.is_success() {
            return;
        }
        let mut numbers = Vec::from_iter(1..=PARTS);
        numbers.shuffle(dice);
        for number in numbers {
            ask(Ask::retried(part(&blob, number))).await;
        }
        self.look(Request::ListParts { blob: blob.clone() }).await;
        if dice.random_ratio(1, 4) {
            ask(Ask::retried(Request::Abort { blob: blob.clone() })).await;
            self.look(Request::ListParts { blob: blob.clone() }).await;
        }
        ask(Ask::once(upload(&blob, Manner::Parts))).await;
        self.look(read(&blob)).await;
    }

    /// The second upload meets the first copy at any stage of its deletion, and then has to last.
    async fn revive(&self, dice: &mut Dice) {
        let blob = self.blob(dice, 60_000);
        if self.write(upload(&blob, Manner::Plain)).await
            && self.look(read(&blob)).await.is_success()
            && self.write(release(&blob, ADMIN)).await
        {
            sleep(Duration::from_millis(dice.random_range(0..3000))).await;
            if self.write(upload(&blob, Manner::Plain)).await {
                self.revived.lock().push(blob.clone());
                self.blobs.lock().remove(&blob);
                self.look(read(&blob)).await;
            }
        }
    }

    /// Neither what was sent nor the ID that was claimed may become a blob, or a name.
    async fn upload_badly(&self, dice: &mut Dice) {
        let (blob, other) = (self.blob(dice, 80_000), self.blob(dice, 80_000));
        let (content, name) = (self.clients.catalog.content(&blob), self.name("cut"));
        let ask = |wire, deserved| self.clients.ask(Ask::other(wire, &[deserved]));
        match dice.random_range(0..3) {
            0 => {
                let wire = Wire::native(Method::PUT, "/v1/blobs").content(content, 0..1000);
                ask(wire.by(READER), Outcome::Forbidden).await;
            }
            1 => {
                let body =
                    Payload::Content { content, range: 0..blob.size, chunked: false, cut: true };
                let wire = Wire { body, ..Wire::s3(Method::PUT, &name, &[]) };
                let cut = upload(&blob, Manner::Cut { chunked: false });
                self.clients.ask(Ask::once(cut).sent_as(wire)).await;
            }
            _ => {
                let path = format!("/v1/uploads/{}", other.id);
                let wire = Wire::native(Method::PUT, &format!("{path}/parts/1"));
                if ask(wire.content(content, 0..blob.size), Outcome::Done).await.is_success() {
                    let complete =
                        Wire::native(Method::POST, &path).json(&serde_json::json!({"parts": 1}));
                    ask(complete, Outcome::Invalid).await;
                }
            }
        }
        let pieces = [Content { size: 1000, ..content }, content.first_half()];
        for ghost in pieces.map(|it| self.clients.catalog.add(it)).into_iter().chain([blob, other])
        {
            self.look(read(&ghost)).await;
        }
        self.look(Request::ReadName { name }).await;
    }

    async fn download_slowly(&self, dice: &mut Dice) {
        if let Some(blob) = self.editors.largest() {
            let pauses = dice.random_range(2.0..6.0);
            self.clients.ask(Ask { pauses, ..Ask::retried(read(&blob)) }).await;
        }
    }

    /// Returns whether it succeeded.
    async fn write(&self, request: Request) -> bool {
        self.expect_to_go(&request);
        self.clients.ask(Ask { timeout: self.timeout, ..Ask::once(request) }).await.is_success()
    }

    async fn look(&self, request: Request) -> Reply {
        self.clients.ask(Ask::retried(request)).await
    }

    fn expect_to_go(&self, request: &Request) {
        if let Some(name) = request.name() {
            self.names.lock().entry(name.into()).or_default();
        }
        if let Some(blob) = request.blob() {
            let mut blobs = self.blobs.lock();
            let holders = blobs.entry(blob.clone()).or_default();
            if let Request::Upload { holder, .. } | Request::Hold { holder, .. } = request {
                holders.insert(holder.clone());
            }
        }
    }

    fn name(&self, key: &str) -> String {
        format!("{BUCKET}/{}-{key}", self.seed)
    }

    fn blob(&self, dice: &mut Dice, size: u64) -> Blob {
        self.clients.catalog.add(Content { key: dice.random(), size })
    }
}

fn release(blob: &Blob, holder: &str) -> Request {
    Request::Release { blob: blob.clone(), holder: holder.into() }
}

/// Often longer than the coordinators take to delete what nothing keeps.
async fn pause(dice: &mut Dice) {
    sleep(Duration::from_millis(dice.random_range(0..400))).await;
}
