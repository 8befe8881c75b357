//! The rest of [reading back](super::read_back): what only a restart would read. Without it the
//! slivers could be sound, and yet be lost with the next start.

use std::time::Duration;

use protocol::Axis;
use store::{DiskKind, Sliver};
use tokio::time::sleep;

use crate::{Node, pacing::Work};

/// For the store to write afresh what was flawed, growing from the first to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(5));

impl Node {
    /// Never returns.
    pub(crate) async fn verify_for_a_restart(&self) {
        let mut pause = PAUSES.0;
        loop {
            let switches = {
                let state = self.state.lock();
                let is_due = !state.assignments.unread.is_empty() && !state.unread.is_restartable;
                is_due.then_some(state.unread.switches)
            };
            let (store, code) = (self.store.clone(), self.code().ok());
            let Some(switches) = switches else {
                pause = PAUSES.0;
                self.scrubber.to_verify.notified().await;
                continue;
            };
            // On a hard disk this pass gives the log's slivers too, and so goes first.
            let is_first = self.store.kind() == DiskKind::Hdd;
            let work = if is_first { Work::ReadBack } else { Work::FirstSteps };
            self.pacer.until_it_begins(work).await;
            let reading = self.scrubber.note_reading_back();
            let verify = move || {
                let mut sound = Axis::BOTH.map(|_| vec![]);
                let note = |Sliver { stripe, shard, axis, bytes }| {
                    if code.is_some_and(|code| stripe.verify(code, axis, shard, &bytes).is_ok()) {
                        sound[axis as usize].push((stripe.id, shard));
                    }
                };
                (store.verify_log_and_index(note), sound)
            };
            let turn = self.scrubber.log_first.lock().await;
            // A pass over a hard disk's log keeps to no rate. In their files its slivers are read
            // back like any others.
            self.store.flush_gathered().await;
            let (is_sound, slivers) =
                self.run_read_back(Work::ReadBack, verify).await.unwrap_or_default();
            for (axis, slivers) in Axis::BOTH.into_iter().zip(slivers) {
                self.note_read_back(switches, axis, &slivers);
            }
            drop((reading, turn));
            if is_sound {
                let unread = &mut self.state.lock().unread;
                unread.is_restartable |= unread.switches == switches;
                self.news.notify_one();
            } else {
                sleep(pause).await;
                pause = PAUSES.1.min(pause * 2);
            }
        }
    }
}
