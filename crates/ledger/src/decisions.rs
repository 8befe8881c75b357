//! The decisions that wait for a transaction.

use std::collections::VecDeque;

use futures::future::BoxFuture;
use tokio::{sync::mpsc, time::Instant};

use crate::{Prefetch, Result, Txn};

/// Those of one transaction together. All are read under the lock, however few of the decisions are
/// then made.
const PREFETCHES: usize = 4096;

pub type Decide = Box<dyn FnOnce(&mut Txn) -> BoxFuture<'_, Result<()>> + Send>;

/// Tells a decision's caller how its transaction ended.
pub type Reply = Box<dyn FnOnce(Result<()>) + Send>;

pub struct Decision {
    pub prefetches: Vec<Prefetch>,
    pub decide: Decide,
    pub reply: Reply,
    pub came: Instant,
}

pub struct Decisions {
    pub queue: mpsc::Receiver<Decision>,
    /// Those for the next transaction, which came before any in the queue.
    pub group: VecDeque<Decision>,
}

impl Decisions {
    /// Makes the group up from the queue, and gives its prefetches.
    pub fn admit(&mut self, most: usize) -> Vec<Prefetch> {
        let mut prefetches = Vec::from_iter(self.group.iter().flat_map(|it| it.prefetches.clone()));
        while self.group.len() < most
            && prefetches.len() < PREFETCHES
            && let Ok(decision) = self.queue.try_recv()
        {
            prefetches.extend(decision.prefetches.iter().cloned());
            self.group.push_back(decision);
        }
        prefetches
    }

    /// Takes out those that had come by then.
    pub fn give_up(&mut self, came_by: Instant) -> Vec<Reply> {
        let mut replies = vec![];
        while let Some(next) = self.group.pop_front().or_else(|| self.queue.try_recv().ok()) {
            if next.came > came_by {
                self.group.push_front(next);
                break;
            }
            replies.push(next.reply);
        }
        replies
    }
}
