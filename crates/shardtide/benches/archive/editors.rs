//! Stand-ins for eight gateways, which make the calls that editors' uploads, reads and deletions
//! take. Each is made when it is due, whether or not earlier ones have been answered.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::try_join_all};
use parking_lot::Mutex;
use protocol::{
    AckKey, Call, ContentId, MultipartId, NodeId, Session, Shard, Stripe, SubtreeHasher, UploadId,
    catalog::*, to_coordinator::*,
};
use rand::seq::IndexedRandom;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, interval, sleep, sleep_until},
};
use wire::{Network, Peer};

use crate::{
    fill::Filled,
    programs::{Program, busy_seconds},
    rig::{Rig, SECRET, until},
    uploads::{BUCKET, GATEWAYS, HOLDER, Leases, Placed, SHARE_WASTED, Upload},
};

/// A real one takes minutes, but the ledger sees as many calls a second either way.
const UPLOAD_TAKES: Duration = Duration::from_secs(2);
const LOOKUP_EVERY: Duration = Duration::from_millis(10);
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// What has happened since it was last taken.
#[derive(Default)]
pub struct Record {
    pub lookups: Vec<Duration>,
    /// Of stripes.
    pub certifications: Vec<Duration>,
    /// Of blobs, with their certificates.
    pub commits: Vec<Duration>,
    pub failures: Vec<String>,
    /// Those that the coordinators and the primary kept busy.
    pub cores: [f64; 2],
}

pub struct Editors<'a> {
    coordinators: &'a [Program],
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

struct Shared {
    gateways: Vec<Arc<Gateway>>,
    stripes_a_second: AtomicU64,
    /// These are looked up, and never deleted.
    kept: Vec<ContentId>,
    /// Each new blob joins these, and the oldest are deleted to make up for its stripes. The number
    /// is how many of those are still owed.
    passing: Mutex<(VecDeque<Upload>, i64)>,
    record: Mutex<Record>,
    /// Each upload has a clone.
    under_way: Arc<()>,
}

impl<'a> Editors<'a> {
    pub async fn start(rig: &Rig, coordinators: &'a [Program], filled: &Filled) -> Result<Self> {
        let no_grace = ChangeRetention { grace_seconds: Some(0), abandon_seconds: None };
        rig.coordinators
            .any
            .call(&Idempotent(
                rig.coordinators.any.call(&GetStamp { is_exact: false }).await?.key,
                no_grace,
                None,
            ))
            .await??;
        let addresses =
            rig.coordinators.addresses[..coordinators.len()].iter().cycle().take(GATEWAYS);
        let leases = filled.leases.clone().into_iter().enumerate();
        let gateways = addresses.zip(leases).map(|(at, (nth, it))| Gateway::open(at, nth, it));
        let gateways = try_join_all(gateways).await?;
        let (kept, passing) = filled.blobs.iter().partition::<Vec<Upload>, _>(|blob| is_kept(blob));
        let shared = Arc::new(Shared {
            gateways,
            stripes_a_second: AtomicU64::new(0),
            kept: kept.iter().map(|blob| blob.id).collect(),
            passing: Mutex::new((passing.into(), 0)),
            record: Mutex::default(),
            under_way: Arc::default(),
        });
        let mut tasks = JoinSet::new();
        for gateway in &shared.gateways {
            tasks.spawn(gateway.clone().follow_views());
            tasks.spawn(gateway.clone().keep_session());
        }
        tasks.spawn(shared.clone().keep_uploading());
        tasks.spawn(shared.clone().keep_reading());
        Ok(Editors { coordinators, shared, _tasks: tasks })
    }

    /// Leaves the ledger's contents as the editors have made them.
    pub async fn stop(self, filled: &mut Filled) -> Result<()> {
        self.pause().await?;
        filled.blobs.retain(is_kept);
        filled.blobs.extend(self.shared.passing.lock().0.iter().filter(|blob| !is_kept(blob)));
        filled.leases = std::array::from_fn(|nth| self.shared.gateways[nth].leases.lock().clone());
        Ok(())
    }

    /// Returns once every upload has ended, so that no backlog spoils the next measurement.
    pub async fn pause(&self) -> Result<()> {
        self.shared.stripes_a_second.store(0, Relaxed);
        until("uploads to end", async || Arc::strong_count(&self.shared.under_way) == 1).await
    }

    /// Returns once the uploads under way are all of that rate.
    pub async fn set_rate(&self, stripes_a_second: u64) {
        self.shared.stripes_a_second.store(stripes_a_second, Relaxed);
        sleep(UPLOAD_TAKES * 3 / 2).await;
    }

    pub async fn watch_for(&self, window: Duration) -> Result<Record> {
        Ok(self.during(sleep(window).map(Ok)).await?.0)
    }

    pub async fn during<T>(&self, what: impl Future<Output = Result<T>>) -> Result<(Record, T)> {
        *self.shared.record.lock() = Record::default();
        let (began, before) = (Instant::now(), busy_seconds(self.coordinators)?);
        let outcome = what.await?;
        let after = busy_seconds(self.coordinators)?;
        let cores = [0, 1].map(|nth| (after[nth] - before[nth]) / began.elapsed().as_secs_f64());
        Ok((Record { cores, ..std::mem::take(&mut self.shared.record.lock()) }, outcome))
    }
}

fn is_kept(blob: &Upload) -> bool {
    blob.id.0[0] < 128
}

impl Shared {
    fn spawn(self: &Arc<Self>, work: impl Future<Output = Result<()>> + Send + 'static) {
        let this = self.clone();
        tokio::spawn(async move {
            let failure = work.await.err();
            this.record.lock().failures.extend(failure.map(|why| why.to_string()));
        });
    }

    async fn keep_reading(self: Arc<Self>) {
        let mut ticks = interval(LOOKUP_EVERY);
        for gateway in self.gateways.iter().cycle() {
            let (due, this, gateway) = (ticks.tick().await, self.clone(), gateway.clone());
            self.spawn(async move {
                gateway.peer.call(&Lookup(this.any_kept())).await?.context("a blob is missing")?;
                this.record.lock().lookups.push(due.elapsed());
                Ok(())
            });
        }
    }

    fn any_kept(&self) -> ContentId {
        *self.kept.choose(&mut rand::rng()).expect("some blobs have rows")
    }

    /// The rate is of stripes that are certified, so those that an abort leaves out don't count.
    async fn keep_uploading(self: Arc<Self>) {
        let (mut owed, mut ticks) = (0.0, interval(LOOKUP_EVERY));
        loop {
            ticks.tick().await;
            owed += self.stripes_a_second.load(Relaxed) as f64 * LOOKUP_EVERY.as_secs_f64();
            while owed > 0.0 {
                let mut upload = Upload::draw();
                let mut stripes = upload.cut(|nth| self.gateways[nth].leases.lock().take());
                let mut last = stripes.pop();
                match rand::random::<f64>() / SHARE_WASTED {
                    ..0.5 => (last, _) = (None, stripes.truncate(stripes.len() / 2)),
                    ..1.0 => upload.id = self.any_kept(),
                    _ => {}
                }
                owed -= (stripes.len() + last.iter().len()) as f64;
                self.spawn(self.clone().upload(upload, stripes, last));
            }
        }
    }

    /// Without a last stripe it is aborted.
    async fn upload(
        self: Arc<Self>,
        upload: Upload,
        parts: Vec<Placed>,
        last: Option<Placed>,
    ) -> Result<()> {
        let _under_way = self.under_way.clone();
        let gateway = &self.gateways[last.map_or(0, |(gateway, _)| gateway)];
        let (id, began) = (MultipartId(rand::random()), SystemTime::now());
        let (name, attributes) = (upload.name(), Attributes::default());
        let multipart = Multipart {
            id,
            name,
            began,
            attributes,
            algorithm: None,
            composite: false,
            began_in: Default::default(),
            by: None,
        };
        gateway.edit(BeginMultipart(multipart)).await?;
        let (began, gap) = (Instant::now(), UPLOAD_TAKES / parts.len().max(1) as u32);
        let mut sending = JoinSet::new();
        for (number, &part) in (1..).zip(&parts) {
            sleep_until(began + gap * number).await;
            sending.spawn(self.clone().send_part(id, number, part));
        }
        sending.join_all().await.into_iter().collect::<Result<()>>()?;
        let Some((_, last)) = last else { return gateway.edit(AbortMultipart(id)).await };

        gateway.peer.call(&GetMultipart { id, after: 0, limit: PAGE }).await??;
        let (claim, asked) = (gateway.claim(), Instant::now());
        let stripes = Vec::from_iter(parts.iter().map(|(_, part)| part.id).chain([last.id]));
        let naming = upload.naming().map(|naming| Reference::Name(naming.into()));
        let reference = naming.unwrap_or(Reference::Hold(HOLDER.into()));
        let committed = loop {
            let (stripes, last) = (stripes.clone(), gateway.acknowledged(claim, last));
            let duplicate = Duplicate::Readable;
            let source = Some(Source {
                uncertified: vec![],
                stripes,
                upload: claim,
                multipart: Some(id),
                last,
                duplicate,
                checked: None,
            });
            let commit = CommitBlob { id: upload.id, source, reference: reference.clone() };
            match gateway
                .peer
                .call(&Idempotent(
                    gateway.peer.call(&GetStamp { is_exact: false }).await?.key,
                    commit,
                    None,
                ))
                .await?
            {
                Err(CatalogError::Retry(why)) => gateway.catch_up(why).await?,
                other => break other?,
            }
        };
        self.record.lock().commits.push(asked.elapsed());
        gateway.release(claim);
        if committed.created {
            try_join_all(self.displaced_by(upload).into_iter().map(|old| gateway.delete(old)))
                .await
                .map(drop)
        } else {
            Ok(())
        }
    }

    async fn send_part(self: Arc<Self>, id: MultipartId, number: u32, part: Placed) -> Result<()> {
        let (gateway, stripe) = (&self.gateways[part.0], part.1);
        gateway.peer.call(&PeekMultipart { id, may_resume: false }).await??;
        let (upload, asked) = (gateway.claim(), Instant::now());
        while let Err(why) = gateway.peer.call(&gateway.acknowledged(upload, stripe)).await? {
            gateway.catch_up(why).await?;
        }
        self.record.lock().certifications.push(asked.elapsed());
        let part = Part {
            number,
            size: stripe.data_len.into(),
            modified: SystemTime::now(),
            md5: Some(rand::random()),
            checksum: None,
            subtrees: SubtreeHasher::new(0, 0).finish(),
            stripes: vec![],
            is_copy: false,
        };
        gateway
            .edit(AddPart {
                multipart: id,
                part,
                upload,
                stripes: vec![stripe.id],
                copy_of: None,
                uncertified: vec![],
                meant_for: None,
            })
            .await?;
        gateway.release(upload);
        Ok(())
    }

    fn displaced_by(&self, new: Upload) -> Vec<Upload> {
        let (blobs, owed) = &mut *self.passing.lock();
        blobs.push_back(new);
        *owed += new.stripes();
        let next = || blobs.pop_front_if(|_| *owed > 0).inspect(|old| *owed -= old.stripes());
        std::iter::from_fn(next).collect()
    }
}

struct Gateway {
    peer: Peer,
    session: Session,
    view: watch::Sender<View>,
    leases: Mutex<Leases>,
    /// The serial numbers of the uploads under way, and the next.
    uploads: Mutex<(BTreeSet<u64>, u64)>,
}

impl Gateway {
    async fn open(coordinator: &str, nth: usize, leases: Leases) -> Result<Arc<Gateway>> {
        let peer = Network::new(&SECRET.into()).peer(coordinator);
        let view = peer.call(&Watch::WHOLE).await?;
        let (view, session) = (
            watch::Sender::new(view.and_then(|it| it.whole()).context("no view")?),
            Session(nth as u64),
        );
        Ok(Arc::new(Gateway {
            peer,
            session,
            view,
            leases: leases.into(),
            uploads: Mutex::default(),
        }))
    }

    fn renewal(&self) -> Renew {
        let (uploads, next_upload) = self.uploads.lock().clone();
        Renew {
            session: self.session,
            leases: self.leases.lock().all(),
            wanted: vec![],
            uploads: uploads.into_iter().collect(),
            next_upload,
            unreachable: [].into(),
        }
    }

    async fn keep_session(self: Arc<Self>) {
        sleep(RENEW_EVERY.mul_f64(rand::random())).await;
        loop {
            self.peer.call(&self.renewal()).await.ok();
            sleep(RENEW_EVERY).await;
        }
    }

    async fn follow_views(self: Arc<Self>) {
        let mut base = None;
        loop {
            let old = self.view.borrow().clone();
            match self.peer.call(&Watch { known: old.commit_number, at_once: false, base }).await {
                Ok(Some(update)) => {
                    base = Some(update.digests);
                    self.view.send_replace(update.applied_to(Some(old)).expect("it is the base"));
                }
                Ok(None) => {}
                Err(_) => sleep(RENEW_EVERY).await,
            }
        }
    }

    async fn catch_up(&self, why: RetryReason) -> Result<()> {
        ensure!(why != RetryReason::LeaseClosed, "a lease has closed");
        let is_new = |view: &View| why == RetryReason::Switched(view.fleet.epoch);
        Ok(self.view.subscribe().wait_for(is_new).await.map(drop)?)
    }

    async fn edit<E: Edit>(&self, edit: E) -> Result<E::Outcome>
    where
        Idempotent<E>: Call<Reply = Answer<E::Outcome>>,
    {
        Ok(self
            .peer
            .call(&Idempotent(self.peer.call(&GetStamp { is_exact: false }).await?.key, edit, None))
            .await??)
    }

    async fn delete(&self, blob: Upload) -> Result<()> {
        let Some(Name { key, .. }) = blob.name() else {
            return self.edit(DropHolds(blob.id, Some(HOLDER.into()))).await.map(drop);
        };
        let keys = vec![(key, Expect::Anything)];
        self.edit(DeleteObjects::of(BUCKET.into(), keys)).await.map(drop)
    }

    fn claim(&self) -> UploadId {
        let (open, next) = &mut *self.uploads.lock();
        open.insert(*next);
        UploadId { session: self.session, serial: std::mem::replace(next, *next + 1) }
    }

    fn release(&self, upload: UploadId) {
        self.uploads.lock().0.remove(&upload.serial);
    }

    /// With the acknowledgements of 900 shards.
    fn acknowledged(&self, upload: UploadId, stripe: Stripe) -> Certify {
        let (fleet, key) = (self.view.borrow().fleet.clone(), AckKey::new(&SECRET));
        let mut holders = BTreeMap::<NodeId, Vec<Shard>>::new();
        for (shard, assignment) in (0..900).map(Shard).zip(fleet.assignments(stripe.id.volume)) {
            holders.entry(assignment.holder).or_default().push(shard);
        }
        let acks =
            holders.into_iter().map(|(it, shards)| key.vouch(it, fleet.epoch, &stripe, shards));
        Certify { upload, stripe, epoch: fleet.epoch, acks: acks.collect() }
    }
}

impl Record {
    pub const HEADING: &str =
        "p50/p99 ms: lookup, certify a stripe, commit a blob; cores: coordinators, primary";

    /// Each kind's latency at this percentile, in milliseconds.
    pub fn percentiles(&self, percent: usize) -> [f64; 3] {
        [&self.lookups, &self.certifications, &self.commits].map(|times| {
            let mut times = times.clone();
            times.sort_unstable();
            times.get(times.len() * percent / 100).map_or(f64::NAN, |it| it.as_secs_f64() * 1e3)
        })
    }
}

impl std::fmt::Display for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let pairs = self.percentiles(50).into_iter().zip(self.percentiles(99));
        f.write_str(
            &Vec::from_iter(pairs.map(|(p50, p99)| format!("{p50:.1}/{p99:.1}"))).join(", "),
        )?;
        write!(f, "; {:.1}, {:.1}", self.cores[0], self.cores[1])?;
        match self.failures.first() {
            Some(first) => write!(f, "; {} FAILED: {first}", self.failures.len()),
            None => Ok(()),
        }
    }
}
