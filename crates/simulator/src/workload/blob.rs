//! One blob, and all that editors can do with it.
//!
//! Each upload and hold is in a new holder's name. So once one has succeeded, the blob is surely
//! kept until that holder is released, however late the copies of other requests arrive.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use bytes::Bytes;
use futures::FutureExt;
use protocol::{Certificate, CertifiedStripe, ContentId};
use rand::{Rng, random_bool, random_range, seq::SliceRandom};
use testkit::history::{Effort, Manner, Moment, Request, Span};
use tokio::time::{Instant, sleep};

use super::{
    calls::{self, Content, Reply},
    retries,
};
use crate::{
    cluster::Cluster,
    scenario::one_of,
    world::{now, seconds},
};

pub struct Blob {
    cluster: Rc<Cluster>,
    content: Arc<Content>,
    pub born: Moment,
    /// Holders are numbered from 0.
    holders: Cell<u32>,
    sure_holders: RefCell<BTreeSet<u32>>,
    was_released: Cell<bool>,
    sent_parts: Cell<bool>,
    /// Each upload that is under way has a clone, also one whose editor has stopped waiting.
    uploads: Arc<()>,
    /// The newest holder, if no upload was under way when its request began.
    undisturbed: Cell<Option<u32>>,
    /// As its newest certificate has them.
    stripes: RefCell<Vec<CertifiedStripe>>,
}

impl Blob {
    pub fn draw(cluster: &Rc<Cluster>, in_parts: bool) -> Rc<Blob> {
        let largest = cluster.scenario.load.largest_blob;
        let mut bytes = vec![0; random_range(16..=one_of(&[100, largest, largest, largest]))];
        rand::rng().fill_bytes(&mut bytes);
        let (id, bytes) = (ContentId(blake3::hash(&bytes).into()), Bytes::from(bytes));
        let part_len = bytes.len().div_ceil(random_range(1..=3));
        let parts = (1..).zip(bytes.chunks(part_len).map(|part| bytes.slice_ref(part)));
        let parts = if in_parts { parts.collect() } else { BTreeMap::new() };
        let (holders, sure_holders, was_released, sent_parts, uploads, undisturbed, stripes) =
            Default::default();
        let (cluster, content) = (cluster.clone(), Arc::new(Content { id, bytes, parts }));
        Rc::new(Blob {
            cluster,
            content,
            born: now(),
            holders,
            sure_holders,
            was_released,
            sent_parts,
            uploads,
            undisturbed,
            stripes,
        })
    }

    pub fn id(&self) -> ContentId {
        self.content.id
    }

    pub fn is_kept(&self) -> bool {
        !self.sure_holders.borrow().is_empty()
    }

    pub fn sure_holders(&self) -> impl Iterator<Item = String> {
        self.sure_holders.borrow().clone().into_iter().map(name_of)
    }

    pub fn was_released(&self) -> bool {
        self.was_released.get()
    }

    /// A recovered ledger holds every blob for good, and has forgotten those that were deleted.
    pub fn predates_recovery(&self) -> bool {
        self.cluster.ledger.was_restored_after(self.born)
    }

    pub fn is_lost(&self) -> bool {
        self.stripes
            .borrow()
            .iter()
            .any(|it| !self.cluster.truth.can_decode(&self.cluster, it.stripe.id))
    }

    pub async fn upload(&self, manner: Manner) {
        // If it finds the blob lost, it replaces the stripes.
        self.cluster.truth.unwatch(self.id());
        let (number, holder) = self.new_holder();
        let request = Request::Upload { blob: self.content.blob(), holder, manner };
        let effort = if manner.should_save() { Effort::Retried } else { Effort::Once };
        let (began, under_way) = (now(), self.uploads.clone());
        let (_, certificate) = self.perform(request, effort).await;
        drop(under_way);
        if let Some(certificate) = certificate {
            self.sure_holders.borrow_mut().insert(number);
            self.cluster.last_saved.set(self.cluster.last_saved.get().max(began));
            self.watch(number, certificate);
        }
    }

    /// Sends the parts in any order and some of them twice, and completes the upload or aborts it.
    pub async fn upload_in_parts(&self) {
        let (blob, mut parts) = (|| self.content.blob(), Vec::from_iter(&self.content.parts));
        self.sent_parts.set(true);
        parts.extend(random_bool(0.3).then(|| one_of(&parts)));
        parts.shuffle(&mut rand::rng());
        for (&number, bytes) in parts {
            let part = Request::Part { blob: blob(), number, size: bytes.len() as u64 };
            self.perform(part, Effort::Retried).await;
            sleep(seconds(random_range(0.0..1.0))).await;
        }
        self.perform(Request::ListParts { blob: blob() }, Effort::Retried).await;
        match random_bool(0.8) {
            true => self.upload(Manner::Parts).await,
            false => self.abort().await,
        }
    }

    pub async fn abort(&self) {
        if self.sent_parts.get() {
            self.perform(Request::Abort { blob: self.content.blob() }, Effort::Retried).await;
        }
    }

    pub async fn read(&self, effort: Effort) {
        self.perform(Request::Read { blob: self.content.blob(), span: None }, effort).await;
    }

    pub async fn read_range(&self) {
        let size = self.content.bytes.len() as u64;
        let (first, len) = (random_range(0..size), random_range(1..=size));
        let span = one_of(&[Span::Between(first, first + len), Span::From(first), Span::Last(len)]);
        let request = Request::Read { blob: self.content.blob(), span: Some(span) };
        self.perform(request, Effort::Retried).await;
    }

    /// Also takes a blob back out of its grace period.
    pub async fn hold(&self) {
        let ((number, holder), blob) = (self.new_holder(), || self.content.blob());
        let (answer, _) =
            self.perform(Request::Hold { blob: blob(), holder }, Effort::Retried).await;
        if answer.is_success() {
            self.sure_holders.borrow_mut().insert(number);
            let (_, certificate) =
                self.perform(Request::Certificate { blob: blob() }, Effort::Retried).await;
            certificate.into_iter().for_each(|certificate| self.watch(number, certificate));
        }
    }

    /// Releases the holders that it surely has.
    pub async fn release(&self) {
        self.release_each(self.sure_holders.take(), Effort::Retried).await;
    }

    /// Also those that a request which had no answer may have given it.
    pub async fn release_all(&self) {
        self.sure_holders.take();
        self.release_each(0..self.holders.get(), Effort::Retried).await;
    }

    /// Has the judge check that it is gone.
    pub async fn audit_release(&self) {
        self.release_each([0], Effort::Audit).await;
    }

    async fn release_each(&self, holders: impl IntoIterator<Item = u32>, effort: Effort) {
        self.cluster.truth.unwatch(self.id());
        self.was_released.set(true);
        for number in holders {
            let request = Request::Release { blob: self.content.blob(), holder: name_of(number) };
            self.perform(request, effort).await;
        }
    }

    fn new_holder(&self) -> (u32, String) {
        let number = self.holders.replace(self.holders.get() + 1);
        self.undisturbed.set(self.is_idle().then_some(number));
        (number, name_of(number))
    }

    pub fn is_idle(&self) -> bool {
        Arc::strong_count(&self.uploads) == 1
    }

    /// A certificate may be out of date if another upload has overlapped its request.
    fn watch(&self, holder: u32, certificate: Certificate) {
        if self.sure_holders.borrow().contains(&holder)
            && self.undisturbed.get() == Some(holder)
            && self.is_idle()
        {
            self.cluster.truth.watch(&certificate);
        }
        self.stripes.replace(certificate.stripes);
    }

    async fn perform(&self, request: Request, effort: Effort) -> Reply {
        let make = |client| {
            let under_way = request.saves().map(|_| self.uploads.clone());
            let call = calls::make(client, self.content.clone(), request.clone(), Instant::now());
            call.inspect(|_| drop(under_way))
        };
        // The gateway carries on with it, so it may overlap the next try.
        let left_running = || request.saves().into_iter().for_each(|_| self.undisturbed.set(None));
        retries::perform(&self.cluster, request.clone(), effort, make, left_running).await
    }
}

fn name_of(holder: u32) -> String {
    format!("editor{holder}")
}
