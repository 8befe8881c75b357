//! The replies that one connection owes, and those that are ready to be written.
//!
//! The connection's task reads, writes and beats by turns, so its own parts need not wake each other.
//! Only a handler that runs in another task has to wake it.

use std::{
    collections::VecDeque,
    future::poll_fn,
    mem,
    task::{Poll, Waker},
};

use parking_lot::Mutex;

use crate::frame::{Label, Outgoing};

#[derive(Default)]
pub struct Replies(Mutex<State>);

#[derive(Default)]
struct State {
    /// The calls that are being read, handled or answered.
    owed: usize,
    ready: VecDeque<Reply>,
    has_news: bool,
    writer: Option<Waker>,
}

pub struct Reply {
    pub label: Label,
    pub frame: Outgoing,
    /// A beat is not.
    pub is_owed: bool,
}

impl Replies {
    /// Waits until fewer than `most` are owed. Nothing wakes it, so poll it after the writer.
    pub async fn owe_one_of(&self, most: usize) {
        poll_fn(|_| {
            let mut state = self.0.lock();
            if state.owed >= most {
                return Poll::Pending;
            }
            state.owed += 1;
            Poll::Ready(())
        })
        .await;
    }

    pub fn settle_one(&self) {
        self.0.lock().owed -= 1;
    }

    pub fn owed(&self) -> usize {
        self.0.lock().owed
    }

    /// And so few that making another holds none of them up for long.
    pub fn are_all_ready_but_one(&self) -> bool {
        const FEW: usize = 8;
        let state = self.0.lock();
        state.owed <= FEW && state.owed == state.ready.iter().filter(|it| it.is_owed).count() + 1
    }

    /// From another task.
    pub fn send(&self, label: Label, frame: Outgoing) {
        let mut state = self.0.lock();
        state.ready.push_back(Reply { label, frame, is_owed: true });
        let writer = state.writer.take();
        drop(state);
        writer.into_iter().for_each(Waker::wake);
    }

    /// From the connection's own task, which must then [poll the writer](Replies::take_news).
    pub fn push(&self, label: Label, frame: Outgoing) {
        self.push_reply(Reply { label, frame, is_owed: true });
    }

    pub fn push_beat(&self) {
        self.push_reply(Reply { label: Label::BEAT, frame: Outgoing::default(), is_owed: false });
    }

    fn push_reply(&self, reply: Reply) {
        let mut state = self.0.lock();
        state.ready.push_back(reply);
        state.has_news = true;
    }

    /// Whether anything has been pushed since this was last asked.
    pub fn take_news(&self) -> bool {
        mem::take(&mut self.0.lock().has_news)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().ready.is_empty()
    }

    pub async fn next(&self) -> Reply {
        poll_fn(|cx| {
            let mut state = self.0.lock();
            state.ready.pop_front().map(Poll::Ready).unwrap_or_else(|| {
                // Always the same task's.
                state.writer.get_or_insert_with(|| cx.waker().clone());
                Poll::Pending
            })
        })
        .await
    }
}
