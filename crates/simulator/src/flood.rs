//! Floods: far more uploads than a cluster can save, from editors who hang up.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use client::Client;
use futures::TryStreamExt;
use protocol::{ContentId, catalog::DropHolds};
use rand::{Rng, random_range, seq::IndexedRandom};
use testkit::{fault::Role, history::Moment};
use tokio::{
    task::spawn_local,
    time::{sleep, timeout},
};

use crate::{
    cluster::Cluster,
    world::{now, seconds},
};

/// Twice what a gateway begins with at once, so that some wait at each stage.
const BURST: usize = 100;

/// How long an editor of a steady load waits for an answer.
const PATIENCE: Duration = Duration::from_secs(10);

fn random_bytes(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

/// Runs a request on any gateway, and hangs up after a time.
async fn request<T: Send + 'static, F>(
    cluster: &Cluster,
    patience: Duration,
    calls: impl FnOnce(std::sync::Arc<Client>) -> F,
) -> Option<T>
where
    F: Future<Output = client::Result<T>> + Send + 'static,
{
    let gateway = cluster.all(Role::Gateway).choose(&mut rand::rng())?.clone();
    let (process, client) = gateway.process().zip(gateway.client())?;
    process.spawn(timeout(patience, calls(client))).await.ok()?.ok()?.ok()
}

/// The fault that a seed may draw: now and then a burst of uploads, each of which is abandoned at some
/// stage before its commit. So the history has none of them, and all their stripes must go.
pub async fn deal_bursts(cluster: &Rc<Cluster>, abandoned: &mut Vec<(ContentId, Moment)>) {
    loop {
        sleep(seconds(random_range(0.0..2.0) * 40.0)).await;
        tracing::info!("a flood");
        for _ in 0..BURST {
            let cluster = cluster.clone();
            let (bytes, patience) = (random_bytes(100), seconds(random_range(0.0..1.0f64).powi(4)));
            abandoned.push((ContentId(blake3::hash(&bytes).into()), now()));
            spawn_local(async move {
                let stage = async |client: std::sync::Arc<Client>| {
                    let mut upload = client.upload().await?;
                    upload.write(bytes).await?;
                    upload.stage(None).await.map(drop)
                };
                request(&cluster, patience, stage).await
            });
        }
    }
}

/// A rebuild puts a hold on every whole upload that it finds, certified or not (journal/bugs/B4.md).
pub async fn drop_recovered(cluster: &Cluster, abandoned: &[(ContentId, Moment)]) {
    for burst in abandoned.chunks(BURST) {
        let found = burst.iter().filter(|&&(_, began)| cluster.ledger.was_restored_after(began));
        let drop_holds =
            |id| cluster.ask(async move |client| client.edit(DropHolds(id, None)).await);
        futures::future::join_all(found.map(|&(id, _)| drop_holds(id))).await;
    }
}

/// A steady load of editors who try once, with what came of it.
pub struct Editors {
    cluster: Rc<Cluster>,
    saved: RefCell<Vec<ContentId>>,
    pub failed_uploads: Cell<usize>,
    pub failed_reads: Cell<usize>,
    /// The seconds that the slowest request has taken.
    pub longest_wait: Cell<f64>,
}

impl Editors {
    pub fn new(cluster: &Rc<Cluster>) -> Rc<Editors> {
        let (saved, failed_uploads, failed_reads, longest_wait) = Default::default();
        Rc::new(Editors {
            cluster: cluster.clone(),
            saved,
            failed_uploads,
            failed_reads,
            longest_wait,
        })
    }

    /// Gives the uploads that a few editors save in a second, when each sends one after another.
    pub async fn capacity(&self, lasts: f64) -> f64 {
        let editor = async |_| {
            loop {
                self.upload().await;
            }
        };
        self.rate_during(lasts, futures::future::join_all((0..24).map(editor))).await
    }

    /// Offers so many uploads a second, and a read, and gives how many were saved in a second.
    pub async fn offer(self: &Rc<Self>, uploads_a_second: f64, lasts: f64) -> f64 {
        let uploads = async {
            loop {
                sleep(seconds(random_range(0.0..2.0) / uploads_a_second)).await;
                let this = self.clone();
                spawn_local(async move { this.upload().await });
            }
        };
        let reads = async {
            loop {
                sleep(seconds(1.0)).await;
                let this = self.clone();
                spawn_local(async move { this.read().await });
            }
        };
        self.rate_during(lasts, futures::future::join(uploads, reads)).await
    }

    async fn rate_during(&self, lasts: f64, load: impl Future) -> f64 {
        let (before, began) = (self.saved.borrow().len(), now());
        timeout(seconds(lasts), load).await.ok();
        (self.saved.borrow().len() - before) as f64 / (now() - began)
    }

    async fn time<T>(&self, request: impl Future<Output = T>) -> T {
        let (began, outcome) = (now(), request.await);
        self.longest_wait.update(|longest| longest.max(now() - began));
        outcome
    }

    async fn upload(&self) {
        let bytes = random_bytes(10_000);
        let saved = request(&self.cluster, PATIENCE, async |client| {
            let mut upload = client.upload().await?;
            upload.write(bytes).await?;
            upload.stage(None).await?.hold("editor".into()).await
        });
        match self.time(saved).await {
            Some((certificate, _)) => self.saved.borrow_mut().push(certificate.id),
            None => self.failed_uploads.update(|count| count + 1),
        }
    }

    async fn read(&self) {
        let Some(id) = self.saved.borrow().choose(&mut rand::rng()).copied() else { return };
        let read = request(&self.cluster, PATIENCE, async move |client| {
            let blob = client.find(id).await?;
            client.open(blob.clone(), 0..blob.size).await?.try_collect::<Vec<_>>().await
        });
        let is_right = |frames: Vec<Bytes>| blake3::hash(&frames.concat()) == id.0;
        if !self.time(read).await.is_some_and(is_right) {
            self.failed_reads.update(|count| count + 1);
        }
    }
}
