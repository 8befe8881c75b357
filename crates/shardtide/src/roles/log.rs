//! A role's log, and the limit on its rate.
//!
//! Each logging statement has its own budget, so one that floods costs no other its lines, and the
//! code that logs needs no limit of its own.

use std::{
    collections::HashMap,
    io::{self, IsTerminal},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::{Event, Level, Metadata, Subscriber, callsite::Identifier};
use tracing_subscriber::{EnvFilter, Layer, filter::filter_fn, layer::Context, prelude::*};

use crate::log_queue::LOG;

/// Lines that one statement may log at once. That is one for each node of a week's change, or of
/// many racks that fail together, or for each order in an operator's script.
const BURST: u32 = 1000;

/// After a burst it may log one line in this long. At 300 bytes a line, a statement that never
/// stops writes 26 MB a day.
const REFILL: Duration = Duration::from_secs(1);

const REPORT_EVERY: Duration = Duration::from_secs(10);

/// Starts the log, on standard error. `RUST_LOG` sets its level.
pub fn start(json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    // `s3s` logs a client's every mistake as an error, and below that the right signature for a
    // forged request. A directive wouldn't silence it: a narrower one in `RUST_LOG` would win.
    // `sqlx` quotes a line of `.pgpass` that it can't read.
    let discreet = filter_fn(|it| {
        let quotes =
            it.target().starts_with("sqlx_postgres") && it.fields().field("line").is_some();
        !quotes && !it.target().starts_with("s3s")
    });
    let lines = tracing_subscriber::fmt::layer().with_writer(|| &LOG).log_internal_errors(false);
    let lines = match json {
        true => lines.json().flatten_event(true).with_span_list(false).boxed(),
        false => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    tracing_subscriber::registry()
        .with(lines)
        .with(RateLimit::default())
        .with(discreet)
        .with(filter)
        .init();
}

/// Says now and then how many lines the limit has dropped.
pub async fn report_drops() {
    let log = tracing::dispatcher::get_default(Clone::clone);
    while let Some(limit) = log.downcast_ref::<RateLimit>() {
        sleep(REPORT_EVERY).await;
        limit.report();
        if let lines @ 1.. = LOG.take_dropped() {
            tracing::warn!(lines, "dropped log lines while the log stalled");
        }
    }
}

/// A token bucket for each statement. Debug and trace lines pass, since somebody asked for them.
#[derive(Default)]
struct RateLimit(Mutex<HashMap<Identifier, Bucket>>);

struct Bucket {
    statement: &'static Metadata<'static>,
    /// When it will have a whole burst again.
    full_at: Instant,
    dropped: u64,
}

impl Bucket {
    fn take(&mut self, now: Instant) -> bool {
        let full_at = self.full_at.max(now) + REFILL;
        let allowed = full_at <= now + BURST * REFILL;
        match allowed {
            true => self.full_at = full_at,
            false => self.dropped += 1,
        }
        allowed
    }
}

impl RateLimit {
    /// Logs how many lines each statement has lost since the last report.
    fn report(&self) {
        let take = |bucket: &mut Bucket| (bucket.statement, std::mem::take(&mut bucket.dropped));
        // Collected first, since logging takes the same lock.
        let counts: Vec<_> = self.0.lock().values_mut().map(take).collect();
        for (statement, lines) in counts.into_iter().filter(|&(_, lines)| lines > 0) {
            let from = format!("{}:{}", statement.target(), statement.line().unwrap_or(0));
            tracing::warn!(lines, %from, "dropped log lines that came too fast");
        }
    }
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let statement = event.metadata();
        if *statement.level() > Level::INFO {
            return true;
        }
        let now = Instant::now();
        let full = Bucket { statement, full_at: now, dropped: 0 };
        self.0.lock().entry(statement.callsite()).or_insert(full).take(now)
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_cut_and_counted_and_costs_other_statements_nothing() {
        let (file, limit) = (NamedTempFile::new().unwrap(), RateLimit::default());
        let lines = tracing_subscriber::fmt::layer().with_writer(file.reopen().unwrap());
        let log = tracing_subscriber::registry().with(lines.with_ansi(false)).with(limit);
        let _log = log.set_default();
        let count = |words| std::fs::read_to_string(&file).unwrap().matches(words).count();
        let flood = || (0..5000).for_each(|_| tracing::warn!("a flood"));
        tokio::spawn(report_drops());

        flood();
        tracing::info!("a command");
        (0..5000).for_each(|_| tracing::debug!("a detail"));
        assert_eq!(["a flood", "a command", "a detail"].map(count), [1000, 1, 5000]);

        sleep(Duration::from_secs(25)).await;
        assert_eq!(["dropped", "lines=4000 from=shardtide::roles::log::tests:"].map(count), [1, 1]);
        flood();
        assert_eq!(count("a flood"), 1025);

        sleep(Duration::from_secs(86_400)).await;
        flood();
        assert_eq!(count("a flood"), 2025, "a quiet day saves up only one burst");
    }
}
