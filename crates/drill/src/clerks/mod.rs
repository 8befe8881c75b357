//! The clerks: they name, copy, hold and delete blobs, with no grace period, and record it all.
//!
//! Some race each other over the same names, and some keep and drop the same bytes. Each of their
//! blobs has a size of its own, so that a listing tells as much as a read.

mod desk;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::RngExt;
use reqwest::Method;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub use self::desk::S3;
use self::desk::{Desk, Reply};
use crate::{
    Dice,
    history::{Act, Deed, Event, Moment, Recorder, now},
    load::Content,
    operator::{Access, Operator},
};

const BUCKET: &str = "drill";
const RACERS: u64 = 3;
const KEEPERS: u64 = 2;

/// A write that got no answer may take effect at any later time, and so excuses much. The clerks
/// move on to fresh names and bytes this often.
const GENERATION_SECONDS: f64 = 3.0;

/// Sizes below this are those of the generations' shared blobs.
const FIRST_OWN_SIZE: u64 = 10_000;

/// For what must work in the end.
const PATIENCE_SECONDS: f64 = 30.0;

pub struct Clerks {
    desk: Desk,
    recorder: Arc<Recorder>,
    seed: u64,
    began: Moment,
    next_size: AtomicU64,
    names: Mutex<BTreeSet<String>>,
    sizes: Mutex<BTreeSet<u64>>,
}

impl Clerks {
    pub async fn hire(
        operator: &Operator,
        access: Access,
        s3: S3,
        recorder: Arc<Recorder>,
        seed: u64,
    ) -> Result<Clerks> {
        operator.order(&["retention", "--grace", "0s"]).await?;
        let desk = Desk::new(access, s3)?;
        let created = insist(async || desk.s3(Method::PUT, BUCKET, None, vec![]).await).await;
        created.filter(|reply| matches!(reply.status, 200 | 409)).context("no bucket was made")?;
        let (next_size, names, sizes) = (FIRST_OWN_SIZE.into(), Mutex::default(), Mutex::default());
        Ok(Clerks { desk, recorder, seed, began: now(), next_size, names, sizes })
    }

    pub async fn work(&self, stop: CancellationToken) {
        let clerk = async |number| {
            let mut dice = crate::dice(self.seed, "clerk", number);
            while !stop.is_cancelled() {
                let generation = ((now() - self.began) / GENERATION_SECONDS) as u64;
                if number < RACERS {
                    self.race(&format!("{BUCKET}/shared-{generation}"), &mut dice).await;
                } else {
                    // Back to back, since with no grace a dropped blob lasts only a moment.
                    for _ in 0..4 {
                        self.keep_and_drop(100 + generation, &mut dice).await;
                    }
                }
                pause(&mut dice).await;
            }
        };
        join_all((0..RACERS + KEEPERS).map(clerk)).await;
    }

    /// Reads every name. Then drops everything, and waits for each blob to go.
    pub async fn audit(&self) {
        let close = async |name: &String| {
            let read = insist(async || self.get(name).await).await;
            self.recorder.record(Event::Settled { name: name.clone(), readable: read.is_some() });
            insist(async || self.delete(name).await).await;
        };
        let names = self.names.lock().clone();
        stream::iter(&names).for_each_concurrent(8, close).await;
        let bury = async |&size: &u64| {
            let (_, id) = self.blob(size);
            let try_once = async || self.desk.native(Method::DELETE, &id, vec![]).await;
            let answer = insist(async || try_once().await.filter(|it| it.status != 200)).await;
            self.recorder.record(Event::Dropped { size, status: answer.map(|it| it.status) });
        };
        let sizes = self.sizes.lock().clone();
        stream::iter(&sizes).for_each_concurrent(8, bury).await;
    }

    async fn race(&self, name: &str, dice: &mut Dice) {
        let size = self.next_size.fetch_add(1, Relaxed);
        match dice.random_range(0..10) {
            0 => self.put(name, size).await,
            1 => self.put_in_parts(name, size).await,
            2 => self.rename(name, size).await,
            3 => self.delete(name).await,
            4..7 => self.list(name).await,
            _ => self.get(name).await,
        };
    }

    /// Wants the same bytes as another clerk, who may just be deleting them.
    async fn keep_and_drop(&self, size: u64, dice: &mut Dice) {
        let (bytes, id) = self.blob(size);
        if dice.random() {
            let name = format!("{BUCKET}/own-{}", self.next_size.fetch_add(1, Relaxed));
            self.put(&name, size).await;
            pause(dice).await;
            self.look_for(&name, size).await;
            self.get(&name).await;
            self.delete(&name).await;
        } else {
            let hold = format!("the hold on {id}");
            self.write(&hold, Some(size), self.desk.native(Method::PUT, &id, bytes)).await;
            pause(dice).await;
            self.look_for(&hold, size).await;
            self.write(&hold, None, self.desk.native(Method::DELETE, &id, vec![])).await;
        }
    }

    async fn put(&self, name: &str, size: u64) -> Option<()> {
        self.write(name, Some(size), self.desk.s3(Method::PUT, name, None, self.blob(size).0)).await
    }

    async fn put_in_parts(&self, name: &str, size: u64) -> Option<()> {
        let begun = self.desk.s3(Method::POST, &format!("{name}?uploads="), None, vec![]).await?;
        let upload = format!("uploadId={}", begun.element("UploadId").unwrap_or("none"));
        let part = format!("{name}?partNumber=1&{upload}");
        let Reply { etag, .. } = self.desk.s3(Method::PUT, &part, None, self.blob(size).0).await?;
        let part = format!("<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>");
        let list = format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>");
        let complete = async {
            let path = format!("{name}?{upload}");
            let reply = self.desk.s3(Method::POST, &path, None, list.into()).await?;
            // A slow completion says 200 before it knows, and then puts any error in the body.
            let put_off =
                reply.status == 200 && reply.element("Code") == Some("ServiceUnavailable");
            (!put_off).then_some(reply)
        };
        self.write(name, Some(size), complete).await
    }

    /// Leaves the copy as all that keeps the blob.
    async fn rename(&self, name: &str, size: u64) -> Option<()> {
        let source = format!("{BUCKET}/own-{size}");
        self.put(&source, size).await?;
        self.write(name, Some(size), self.desk.s3(Method::PUT, name, Some(&source), vec![]))
            .await?;
        self.delete(&source).await
    }

    async fn delete(&self, name: &str) -> Option<()> {
        self.write(name, None, self.desk.s3(Method::DELETE, name, None, vec![])).await
    }

    async fn write(
        &self,
        place: &str,
        size: Option<u64>,
        request: impl Future<Output = Option<Reply>>,
    ) -> Option<()> {
        let is_name = place.starts_with(BUCKET);
        self.names.lock().extend(is_name.then(|| place.into()));
        self.sizes.lock().extend(size);
        let began = now();
        let act = match request.await {
            None => Act::MayWrite(size),
            Some(reply @ Reply { status: 200..300, .. }) if reply.element("Code").is_none() => {
                Act::Wrote(size)
            }
            // The hold had gone already, and its blob too.
            Some(Reply { status: 404 | 410, .. }) if !is_name && size.is_none() => Act::Saw(None),
            Some(reply) => refused(&reply),
        };
        let done = matches!(act, Act::Wrote(_));
        self.record(place, began, act);
        done.then_some(())
    }

    async fn get(&self, name: &str) -> Option<()> {
        let began = now();
        let reply = self.desk.s3(Method::GET, name, None, vec![]).await?;
        let size = reply.body.len() as u64;
        let act = match reply.status {
            200 if reply.body == self.blob(size).0 => Act::Saw(Some(size)),
            200 => Act::WrongBytes,
            404 if reply.element("Code") == Some("NoSuchKey") => Act::Saw(None),
            _ => refused(&reply),
        };
        self.record(name, began, act);
        Some(())
    }

    async fn list(&self, name: &str) -> Option<()> {
        let (began, key) = (now(), &name[BUCKET.len() + 1..]);
        let query = format!("{BUCKET}?list-type=2&max-keys=1&prefix={key}");
        let reply = self.desk.s3(Method::GET, &query, None, vec![]).await?;
        let size = reply.element("Size").filter(|_| reply.element("Key") == Some(key));
        let size = size.and_then(|size| size.parse().ok());
        self.record(
            name,
            began,
            if reply.status == 200 { Act::Saw(size) } else { refused(&reply) },
        );
        Some(())
    }

    /// Reads a blob by its ID. If it is absent, then so is whatever was to keep it.
    async fn look_for(&self, keeper: &str, size: u64) {
        let (began, (bytes, id)) = (now(), self.blob(size));
        // A gateway may serve a blob that it remembers, but gets a certificate from the ledger.
        for path in [format!("{id}/certificate"), id.clone()] {
            let act = match self.desk.native(Method::GET, &path, vec![]).await {
                Some(Reply { status: 200, body, .. }) if path == id && body != bytes => {
                    Act::WrongBytes
                }
                Some(Reply { status: 200, .. }) | None => continue,
                Some(Reply { status: 404 | 410, .. }) => Act::Saw(None),
                Some(reply) => refused(&reply),
            };
            self.record(keeper, began, act);
        }
    }

    fn record(&self, place: &str, began: Moment, act: Act) {
        self.recorder.record(Event::Deed(Deed { place: place.into(), began, ended: now(), act }));
    }

    fn blob(&self, size: u64) -> (Vec<u8>, String) {
        let content = Content { key: crate::dice(self.seed, "clerks' blob", size).random(), size };
        let bytes: Vec<u8> = content.chunks(0..size).flatten().collect();
        let id = blake3::hash(&bytes).to_string();
        (bytes, id)
    }
}

fn refused(reply: &Reply) -> Act {
    Act::Refused(format!("{} {}", reply.status, String::from_utf8_lossy(&reply.body)))
}

/// Often longer than the coordinators take to delete what nothing keeps.
async fn pause(dice: &mut Dice) {
    sleep(Duration::from_millis(dice.random_range(0..400))).await;
}

async fn insist<T>(attempt: impl AsyncFn() -> Option<T>) -> Option<T> {
    let give_up = now() + PATIENCE_SECONDS;
    loop {
        match attempt().await {
            None if now() < give_up => sleep(Duration::from_millis(100)).await,
            outcome => return outcome,
        }
    }
}
