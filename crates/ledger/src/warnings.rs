//! Hearing PostgreSQL's warnings.
//!
//! If the wait for a standby is cancelled, PostgreSQL answers the `COMMIT` with success, and only a
//! warning says that no standby may have it. sqlx shows a warning to nobody but the log, so the log
//! is where this listens.

use std::{cell::Cell, sync::LazyLock};

use tracing::{
    Dispatch, Event, Level, Metadata, Subscriber,
    instrument::WithSubscriber,
    level_filters::LevelFilter,
    span::{Attributes, Id, Record},
};

tokio::task_local! {
    static WARNED: Cell<bool>;
}

/// Two, since `tracing` takes a lone subscriber for everybody's, and would switch an event off for
/// good if it first came where that one isn't listening.
static LISTENERS: LazyLock<[Dispatch; 2]> =
    LazyLock::new(|| [Dispatch::new(Listener), Dispatch::new(Listener)]);

/// Also says whether the server sent any warning meanwhile. Its words depend on its language.
pub async fn during<T>(statements: impl Future<Output = T>) -> (T, bool) {
    let heard = async { (statements.await, WARNED.with(Cell::get)) };
    WARNED.scope(Cell::new(false), heard.with_subscriber(LISTENERS[0].clone())).await
}

struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.target() == "sqlx::postgres::notice" && *metadata.level() <= Level::WARN
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::WARN)
    }

    fn event(&self, event: &Event) {
        if self.enabled(event.metadata()) {
            WARNED.try_with(|warned| warned.set(true)).ok();
        }
    }

    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}
