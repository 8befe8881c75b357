//! Editors, who upload, read, delete and revive blobs and objects while the faults go on.

mod admin;
mod blob;
mod calls;
mod names;
mod retries;
mod versions;

use std::{cell::RefCell, rc::Rc};

use rand::{random_bool, random_range, seq::IndexedRandom};
use testkit::history::{Effort, Manner};
use tokio::time::sleep;
use tokio_util::task::TaskTracker;

pub use self::blob::Blob;
use self::{admin::Admin, names::Names, versions::Versions};
use crate::{
    cluster::{Cluster, eventually},
    scenario::one_of,
    world::seconds,
};

/// Requests are due whether or not others have been answered, but no more than this many wait, or a
/// second's worth.
const EDITORS: usize = 8;

/// Edits of names, buckets and tokens come this often for each other request, or each second if that is less.
const CATALOG_SHARE: f64 = 0.3;
const CATALOG_EDITORS: usize = 3;

/// So many blobs are saved first and never released, to go through every change.
const MASTERS: usize = 2;

/// Blobs that have been released are asked for while they are among this many of the newest.
const RECENT: usize = 8;

pub struct Workload {
    cluster: Rc<Cluster>,
    blobs: RefCell<Vec<Rc<Blob>>>,
    editors: TaskTracker,
    names: Names,
    admin: Admin,
    versions: Versions,
    /// Apart from the others, so that they take none of the blobs' turns.
    catalog_editors: TaskTracker,
}

impl Workload {
    pub async fn begin(cluster: &Rc<Cluster>) -> Rc<Workload> {
        let (blobs, editors, catalog_editors) = Default::default();
        let (names, admin) = (Names::begin(cluster).await, Admin::new(cluster));
        let workload = Rc::new(Workload {
            cluster: cluster.clone(),
            blobs,
            editors,
            names,
            admin,
            versions: Versions::begin(cluster).await,
            catalog_editors,
        });
        for _ in 0..MASTERS {
            workload.new_blob(false).upload(Manner::Plain).await;
        }
        workload
    }

    /// Makes requests until it is dropped.
    pub async fn run(self: &Rc<Self>) {
        let rate = self.cluster.scenario.load.requests_per_second;
        loop {
            sleep(seconds(random_range(0.0..2.0) / rate)).await;
            if self.editors.len() < EDITORS.max(rate as usize) {
                self.editors.spawn_local(self.clone().edit());
            }
            if random_bool(CATALOG_SHARE / rate.max(1.0))
                && self.catalog_editors.len() < CATALOG_EDITORS
            {
                self.catalog_editors.spawn_local(self.clone().edit_catalog());
            }
        }
    }

    /// Waits for the requests that are under way, and gives every blob that was ever sent.
    pub async fn finish(&self) -> Vec<Rc<Blob>> {
        self.editors.close();
        self.catalog_editors.close();
        tokio::join!(self.editors.wait(), self.catalog_editors.wait());
        // One whose editor gave up on a frozen gateway may yet succeed, and undo a later release.
        eventually("once faults stop, uploads end", 60.0, async || {
            let busy = self.blobs.borrow().iter().find(|blob| !blob.is_idle()).map(|it| it.id());
            busy.map_or(Ok(()), |id| Err(format!("a gateway is still saving {id}")))
        })
        .await;
        self.versions.check().await;
        self.names.finish().await;
        self.versions.finish().await;
        self.admin.check().await;
        self.blobs.take()
    }

    async fn edit_catalog(self: Rc<Self>) {
        if random_bool(0.75) {
            self.names.edit().await
        } else {
            futures::join!(self.admin.edit(), self.versions.edit());
        }
    }

    async fn edit(self: Rc<Self>) {
        let blobs = self.blobs.borrow().clone();
        let is_mutable = |blob: &&Rc<Blob>| !blob.predates_recovery();
        let releasable: Vec<_> =
            blobs[MASTERS..].iter().filter(is_mutable).filter(|it| it.is_kept()).collect();
        let is_steady = |blob: &&Rc<Blob>| !blob.was_released() || blob.predates_recovery();
        let kept: Vec<_> = blobs.iter().filter(is_steady).filter(|it| it.is_kept()).collect();
        let recent: Vec<_> = blobs.iter().rev().take(RECENT).filter(is_mutable).collect();
        let pick = |among: &[&Rc<Blob>]| among.choose(&mut rand::rng()).map(|&blob| blob.clone());
        let is_crowded = releasable.len() > self.cluster.scenario.load.blobs_kept;
        let readable = pick(one_of(&[&kept, &kept, &recent]));

        match (random_range(0..100), readable, pick(&recent), pick(&releasable)) {
            (0..20, Some(blob), ..) => blob.read(Effort::Retried).await,
            (20..35, Some(blob), ..) => blob.read_range().await,
            (35..43, _, Some(blob), _) => blob.upload(Manner::Again).await,
            (43..47, _, Some(blob), _) => blob.hold().await,
            (47..60, .., Some(blob)) => blob.release().await,
            (60.., .., Some(blob)) if is_crowded => blob.release().await,
            (60..70, ..) => self.new_blob(true).upload_in_parts().await,
            (70..74, ..) => self.new_blob(false).upload(Manner::Cut { chunked: true }).await,
            (74..75, ..) => self.new_blob(false).upload(Manner::Misnamed).await,
            (75..78, ..) => self.new_blob(false).upload(Manner::Slow).await,
            _ => self.new_blob(false).upload(one_of(&[Manner::Plain, Manner::Named])).await,
        }
    }

    fn new_blob(&self, in_parts: bool) -> Rc<Blob> {
        let blob = Blob::draw(&self.cluster, in_parts);
        self.blobs.borrow_mut().push(blob.clone());
        blob
    }
}
