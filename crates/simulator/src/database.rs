//! The ledger's SQLite file, and an administrator's backups and restores of it.

use std::{cell::Cell, fs, path::PathBuf, time::Duration};

use rusqlite::{
    Connection,
    backup::{Backup, StepResult},
    types::Value,
};
use testkit::history::Moment;
use tokio::time::sleep;

use crate::{
    report,
    world::{World, now},
};

pub struct Database {
    path: PathBuf,
    /// When the last outage ended, and when the last restore was followed by its rebuild. Each is
    /// infinite while it goes on.
    away_until: Cell<Moment>,
    restored_until: Cell<Moment>,
}

pub struct Snapshot {
    pub taken: Moment,
    copy: Connection,
}

impl Snapshot {
    /// For an operator who has no backup.
    pub fn empty() -> Snapshot {
        Snapshot { taken: 0.0, copy: Connection::open_in_memory().expect("memory") }
    }
}

impl Database {
    pub fn new() -> Database {
        let [away_until, restored_until] = [Moment::NEG_INFINITY; 2].map(Cell::new);
        Database { path: report::scratch().join("ledger"), away_until, restored_until }
    }

    pub fn url(&self) -> String {
        format!("sqlite://{}", self.path.display())
    }

    pub fn is_restored(&self) -> bool {
        self.restored_until.get() == Moment::INFINITY
    }

    pub fn was_restored_after(&self, moment: Moment) -> bool {
        self.restored_until.get() >= moment
    }

    /// Whether it was of no use at some time after this, for either reason.
    pub fn was_away_after(&self, moment: Moment) -> bool {
        self.away_until.get() > moment || self.was_restored_after(moment)
    }

    pub fn set_away(&self, world: &World, away: bool) {
        world.set_ledger_away(away);
        self.away_until.set(if away { Moment::INFINITY } else { now() });
    }

    pub fn note_rebuilt(&self) {
        self.restored_until.set(now());
    }

    pub fn back_up(&self) -> Snapshot {
        let mut copy = Connection::open_in_memory().expect("memory");
        assert!(copy_all(&self.open(), &mut copy), "a reader never waits");
        Snapshot { taken: now(), copy }
    }

    /// SQLite's `.restore`, which is atomic, so coordinators may be left running.
    pub async fn restore(&self, snapshot: &Snapshot) {
        // Whatever was stopped for this is away already, while it waits for the lock.
        self.away_until.set(self.away_until.get().max(now()));
        while !copy_all(&snapshot.copy, &mut self.open()) {
            sleep(Duration::from_millis(3)).await;
        }
        self.restored_until.set(Moment::INFINITY);
    }

    /// A failover to a replica of the file, which counts its promotions.
    pub async fn promote(&self, standby: &Snapshot) {
        let timeline = self.open().pragma_query_value(None, "user_version", |row| row.get(0));
        let timeline: i64 = timeline.expect("a reader never waits");
        standby.copy.pragma_update(None, "user_version", timeline + 1).expect("memory");
        self.restore(standby).await;
    }

    /// As when a virtual machine is rolled back: nothing but the rows shows it.
    pub async fn go_back(&self, snapshot: &Snapshot) {
        let version = self.open().pragma_query_value(None, "schema_version", |row| row.get(0));
        let version: i64 = version.expect("a reader never waits");
        self.restore(snapshot).await;
        self.open().pragma_update(None, "schema_version", version).expect("nobody has run since");
    }

    /// Every row but the clock, as text.
    pub fn rows(&self) -> Vec<String> {
        let db = self.open();
        let select = |sql: &str| -> rusqlite::Result<Vec<Vec<Value>>> {
            let mut statement = db.prepare(sql)?;
            let names = statement.column_names().enumerate();
            let columns = names.filter(|(_, it)| !matches!(*it, "wall_ms" | "clock_ms"));
            let columns = Vec::from_iter(columns.map(|(at, _)| at));
            statement
                .query_map([], |row| columns.iter().map(|&at| row.get(at)).collect())?
                .collect()
        };
        let tables = select("SELECT name FROM sqlite_schema WHERE type = 'table'").expect("a list");
        let mut rows = vec![];
        for table in tables.iter().flatten() {
            let Value::Text(table) = table else { unreachable!("a name is text") };
            let all = select(&format!("SELECT * FROM {table}")).expect("a reader never waits");
            rows.extend(all.iter().map(|row| format!("{table}: {row:?}")));
        }
        rows
    }

    /// Puts a new file in the place of the old. The coordinators must have stopped.
    pub async fn replace(&self, snapshot: &Snapshot) {
        for suffix in ["", "-wal", "-shm"] {
            fs::remove_file(format!("{}{suffix}", self.path.display())).ok();
        }
        self.restore(snapshot).await;
    }

    fn open(&self) -> Connection {
        let db = Connection::open(&self.path).expect("the ledger's file");
        db.busy_timeout(Duration::ZERO).expect("a setting");
        db
    }
}

/// False if somebody has the lock.
fn copy_all(from: &Connection, to: &mut Connection) -> bool {
    let copied = Backup::new(from, to).and_then(|backup| backup.step(-1));
    copied.expect("a copy of the ledger") == StepResult::Done
}
