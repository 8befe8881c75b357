//! Keeps the history of a run, on the real clock.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    sync::LazyLock,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use testkit::history::{Event, Moment};

/// Seconds since 1970. It reads the wall clock only once, so a step in that reorders no history.
pub fn now() -> Moment {
    static START: LazyLock<(Moment, Instant)> = LazyLock::new(|| {
        (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(), Instant::now())
    });
    START.0 + START.1.elapsed().as_secs_f64()
}

/// Keeps events in order. Given a file, it writes each out as a line of JSON at once, in case the
/// run is cut.
#[derive(Default)]
pub struct Recorder(Mutex<(Vec<Event>, Option<File>)>);

impl Recorder {
    pub fn to_file(path: &Path) -> Result<Recorder> {
        let file = File::create(path).with_context(|| format!("can't create {path:?}"))?;
        Ok(Recorder(Mutex::new((vec![], Some(file)))))
    }

    pub fn record(&self, event: Event) {
        let (events, file) = &mut *self.0.lock();
        if let Some(file) = file {
            let line = serde_json::to_string(&event).expect("plain data") + "\n";
            file.write_all(line.as_bytes()).expect("a history with gaps would prove nothing");
        }
        events.push(event);
    }

    pub fn remark(&self, text: String) {
        self.record(Event::Remark { text });
    }

    pub fn events(&self) -> Vec<Event> {
        self.0.lock().0.clone()
    }
}

pub fn read(path: &Path) -> Result<Vec<Event>> {
    let text = fs::read_to_string(path).with_context(|| format!("can't read {path:?}"))?;
    let parse = |(line, number)| {
        serde_json::from_str(line).with_context(|| format!("{}:{number}", path.display()))
    };
    text.lines().zip(1..).map(parse).collect()
}
