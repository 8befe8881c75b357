//! Waiting for what is bound to happen.

use std::{
    thread,
    time::{Duration, Instant},
};

use super::draw;

/// Tells "never" from "not yet". It is no measure of speed.
pub const FOREVER: Duration = Duration::from_secs(120);

#[track_caller]
pub fn wait_for<T>(what: &str, look: impl FnMut() -> Option<T>) -> T {
    within(FOREVER, what, look)
}

/// For what is broken if it takes longer.
#[track_caller]
pub fn within<T>(limit: Duration, what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < limit, "it never happened in {limit:?}: {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// Sleeps for between a third of so many seconds and all of them, so that runs differ.
pub fn pause(most: f64) {
    thread::sleep(Duration::from_secs_f64(draw::among(most / 3.0..most)));
}
