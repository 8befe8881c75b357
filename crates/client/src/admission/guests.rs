//! The long transfers that have been let in beside a backlog, and whether they use their turns.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// About a round of turns. A transfer that brings no work for this long is held back by its client.
const IDLE_AFTER: Duration = Duration::from_secs(10);

/// A transfer keeps it for as long as it is under way.
#[derive(Clone)]
pub struct Pass(Arc<Mutex<Activity>>);

struct Activity {
    /// Its pieces of work that are waiting or have begun.
    pieces: usize,
    /// When the last one ended, or else when it was admitted.
    since: Instant,
}

/// One of those pieces.
pub struct Working(Pass);

impl Pass {
    pub fn new() -> Pass {
        Pass(Arc::new(Mutex::new(Activity { pieces: 0, since: Instant::now() })))
    }

    pub fn working(&self) -> Working {
        self.0.lock().pieces += 1;
        Working(self.clone())
    }
}

impl Drop for Working {
    fn drop(&mut self) {
        let mut activity = self.0.0.lock();
        *activity = Activity { pieces: activity.pieces - 1, since: Instant::now() };
    }
}

/// An idle one stays among them, so that slow ones come in only until they add up to a busy one.
#[derive(Default)]
pub struct LongGuests(Vec<Weak<Mutex<Activity>>>);

impl LongGuests {
    pub fn is_any_busy(&self) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|guest| {
            let activity = guest.lock();
            activity.pieces > 0 || activity.since.elapsed() < IDLE_AFTER
        })
    }

    pub fn add(&mut self, pass: &Pass) {
        // Only while there is room for all does one come in beside a busy one. The count then begins anew.
        if self.is_any_busy() {
            self.0.clear();
        }
        self.0.retain(|guest| guest.strong_count() > 0);
        self.0.push(Arc::downgrade(&pass.0));
    }
}
