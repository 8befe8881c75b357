//! The editors: they upload and read as a [`Workload`] says, and try again when told to.

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use testkit::history::{Blob, Manner, Moment, Request};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    Ask, Clients, Content, sleep_until, upload,
    workload::{self, Wish, Workload},
};
use crate::recorder::now;

/// Work starts this long before it is due, so that hashing a blob isn't counted as latency.
const LEAD_SECONDS: f64 = 1.0;
/// What the pauses of a slow upload add up to.
const DAWDLE_SECONDS: f64 = 4.0;

pub struct Editors {
    clients: Arc<Clients>,
    /// The oldest first.
    saved: Mutex<Vec<Blob>>,
}

impl Editors {
    pub fn new(clients: Arc<Clients>) -> Arc<Editors> {
        Arc::new(Editors { clients, saved: Mutex::default() })
    }

    /// Starts each operation when it is due, however many are still waiting, until told to stop.
    pub async fn open_loop(self: Arc<Self>, workload: Workload, stop: CancellationToken) {
        let (start, tasks) = (now() + LEAD_SECONDS, TaskTracker::new());
        for (editor, (offset, wish)) in workload.wishes().enumerate() {
            let due = start + offset;
            if stop.run_until_cancelled(sleep_until(due - LEAD_SECONDS)).await.is_none() {
                break;
            }
            let editors = self.clone();
            tasks.spawn(async move { editors.grant(editor, wish, Some(due)).await });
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
            let (editors, wishes, stop) = (self.clone(), wishes.clone(), stop.clone());
            tokio::spawn(async move {
                while !stop.is_cancelled() {
                    let wish = wishes.lock().next().expect("wishes never run out");
                    editors.grant(editor, wish, None).await;
                }
            })
        };
        for ended in join_all((0..self.clients.connections.len()).map(work)).await {
            ended.expect("an editor doesn't panic");
        }
    }

    async fn grant(&self, editor: usize, wish: Wish, due: Option<Moment>) {
        let ask = |request: Request, due| {
            let slow = matches!(request, Request::Upload { manner: Manner::Slow, .. });
            let pauses = if slow { DAWDLE_SECONDS } else { 0.0 };
            let ask = if request.is_cut() { Ask::once(request) } else { Ask::retried(request) };
            self.clients.ask(Ask { connection: editor, due, pauses, ..ask })
        };
        match wish {
            Wish::Upload(content, manner) => {
                let blob = self.name(content).await;
                let reply = ask(upload(&blob, manner), due).await;
                if !manner.should_save() {
                    ask(Request::Head { blob }, None).await;
                    ask(Request::Head { blob: self.name(content.first_half()).await }, None).await;
                } else if reply.is_success() {
                    self.saved.lock().push(blob);
                }
            }
            Wish::Duplicates(content) => {
                let blob = self.name(content).await;
                let duplicate = |manner| ask(upload(&blob, manner), due);
                if tokio::join!(duplicate(Manner::Plain), duplicate(Manner::Again)).0.is_success() {
                    self.saved.lock().push(blob);
                }
            }
            Wish::Duplicate(age) => {
                if let Some(blob) = self.pick(age, due).await {
                    ask(upload(&blob, Manner::Again), due).await;
                }
            }
            Wish::Read(age, dice) => {
                if let Some(blob) = self.pick(age, due).await {
                    ask(workload::way_to_read(dice, blob), due).await;
                }
            }
            Wish::Absent(content, dice) => {
                ask(workload::way_to_look_up(dice, self.name(content).await), due).await;
            }
        }
    }

    async fn name(&self, content: Content) -> Blob {
        let clients = self.clients.clone();
        let hashed = tokio::task::spawn_blocking(move || clients.catalog.add(content));
        hashed.await.expect("hashing doesn't panic")
    }

    /// Picks at the last moment, so that a read can follow hard on its blob's certificate.
    async fn pick(&self, age: f64, due: Option<Moment>) -> Option<Blob> {
        sleep_until(due.unwrap_or_default()).await;
        let saved = self.saved.lock();
        saved.iter().nth_back((age * saved.len() as f64) as usize).cloned()
    }

    /// The largest blob so far.
    pub fn largest(&self) -> Option<Blob> {
        self.saved.lock().iter().max_by_key(|blob| blob.size).cloned()
    }
}
