//! Real databases, for as long as a test needs them.

use std::{
    fs,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use protocol::{Blob, CertifiedStripe, ContentId, Epoch, Sealed, Session, StripeId, Volume};
use tempfile::TempDir;

pub use crate::made_up::MadeUpLiveSets;
use crate::{Owner, Result, Txn};

/// The user `nobody`, since PostgreSQL won't run as root.
const NOBODY: u32 = 65534;

/// An empty database of either kind, and what operators do to one with its own tools.
pub enum Scratch {
    Sqlite(TempDir),
    Postgres(Postgres),
}

/// Makes two tests of each async function that takes a [`Scratch`].
#[macro_export]
macro_rules! on_both_databases {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn sqlite() {
                super::$test(&$crate::testing::Scratch::sqlite()).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn postgres() {
                super::$test(&$crate::testing::Scratch::postgres()).await;
            }
        }
    )*};
}

/// Records a blob of one stripe, which no node has.
pub async fn add_blob(txn: &mut Txn, id: ContentId) -> Result<Blob> {
    let (session, volume) = (Session(rand::random()), Volume(0));
    txn.renew_session(session);
    let lease = txn.grant_lease(session, volume).await?.expect("a block is left");
    let number = lease.extent(0).stripe(0);
    let stripe = Sealed::new(vec![1], None).named(StripeId { volume, number });
    let stripes = vec![CertifiedStripe { stripe, epoch: Epoch(1), shards: 8 }];
    let blob = Blob { id, size: 1, stripes };
    txn.add_blob_row(&blob);
    txn.add_stripes(Owner::Blob(id), &blob.stripes).await?;
    Ok(blob)
}

impl Scratch {
    pub fn sqlite() -> Scratch {
        Scratch::Sqlite(TempDir::with_prefix("sqlite-").expect("a directory"))
    }

    pub fn postgres() -> Scratch {
        Scratch::Postgres(Postgres::start())
    }

    pub fn url(&self) -> String {
        match self {
            Scratch::Sqlite(dir) => format!("sqlite://{}/ledger.db", dir.path().display()),
            Scratch::Postgres(server) => server.url(),
        }
    }

    pub fn execute(&self, sql: &str) {
        match self {
            Scratch::Sqlite(dir) => {
                let mut sqlite = Command::new("sqlite3");
                succeed(sqlite.current_dir(dir).args(["ledger.db", ".timeout 60000", sql]));
            }
            Scratch::Postgres(server) => server.run("psql", &["--command", sql, &server.url()]),
        }
    }

    /// Takes a backup, in place of the last.
    pub fn back_up(&self) {
        match self {
            Scratch::Sqlite(dir) => {
                fs::remove_file(dir.path().join("backup")).ok();
                self.execute("VACUUM INTO 'backup'");
            }
            Scratch::Postgres(server) => server.run("pg_dump", &["-Fc", "-fbackup", &server.url()]),
        }
    }

    /// Goes back to the backup, under the feet of whoever is connected.
    pub fn restore(&self) {
        let Scratch::Postgres(server) = self else { return self.execute(".restore backup") };
        // Dropping tables that are in use could deadlock.
        self.execute("ALTER SCHEMA public RENAME TO old; CREATE SCHEMA public");
        server.run("pg_restore", &["--single-transaction", "--dbname", &server.url(), "backup"]);
        self.execute("DROP SCHEMA old CASCADE");
    }

    /// Copies every table, for [`Scratch::put_rows_back`].
    pub fn save_rows(&self) {
        let Scratch::Postgres(_) = self else { return self.back_up() };
        self.execute("CREATE SCHEMA saved");
        self.execute(&for_each_table("CREATE TABLE saved.%1$I AS TABLE %1$I"));
    }

    /// Goes back in one transaction, and in a way that the database gives no sign of.
    pub fn put_rows_back(&self) {
        let Scratch::Sqlite(dir) = self else {
            return self
                .execute(&for_each_table("DELETE FROM %1$I; INSERT INTO %1$I TABLE saved.%1$I"));
        };
        let script =
            "SELECT format('DELETE FROM main.%s; INSERT INTO main.%s SELECT * FROM saved.%s;',
                      name, name, name) FROM sqlite_schema WHERE type = 'table'";
        let write = [".timeout 60000", "ATTACH 'backup' AS saved", ".once back.sql", script];
        let run = ["BEGIN IMMEDIATE", ".read back.sql", "COMMIT"];
        succeed(Command::new("sqlite3").current_dir(dir).arg("ledger.db").args(write).args(run));
    }

    /// Loses all but the backup. Nobody may be connected.
    pub fn lose(&self) {
        match self {
            Scratch::Sqlite(dir) => {
                for name in ["ledger.db", "ledger.db-wal", "ledger.db-shm"] {
                    fs::remove_file(dir.path().join(name)).ok();
                }
            }
            Scratch::Postgres(_) => {
                self.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
            }
        }
    }
}

/// Runs statements for each of the ledger's tables, which `%1$I` stands for, in one transaction.
fn for_each_table(statements: &str) -> String {
    format!(
        "DO $$ DECLARE name text; BEGIN
           LOCK head;
           FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
             EXECUTE format('{statements}', name);
           END LOOP;
         END $$"
    )
}

/// A server of its own, on a socket in a temporary directory. Dropping it stops it.
pub struct Postgres {
    dir: TempDir,
}

impl Postgres {
    pub fn start() -> Postgres {
        Postgres::start_with("")
    }

    /// Takes the server's own options, such as `-c shared_buffers=1GB`.
    pub fn start_with(options: &str) -> Postgres {
        Postgres::made_by("initdb", &["--username=shardtide", "--auth=trust", "--no-sync"], options)
    }

    /// A server that follows this one.
    pub fn standby(&self) -> Postgres {
        let args = [
            "-Ddata",
            "--write-recovery-conf",
            "--checkpoint=fast",
            "--no-sync",
            "-d",
            &self.url(),
        ];
        Postgres::made_by("pg_basebackup", &args, "")
    }

    fn made_by(program: &str, args: &[&str], options: &str) -> Postgres {
        let server = Postgres { dir: TempDir::with_prefix("postgres-").expect("a directory") };
        let dir = server.dir.path();
        if is_root() {
            std::os::unix::fs::chown(dir, Some(NOBODY), Some(NOBODY)).expect("chown");
        }
        server.run(program, args);
        let options = format!("-c listen_addresses= -k {} {options}", dir.display());
        server.run("pg_ctl", &["start", "--wait", "--log=log", "-o", &options]);
        server
    }

    /// Crashes the server, runs `work`, and returns once the server has recovered from its log.
    pub fn while_crashed(&self, work: impl FnOnce()) {
        self.run("pg_ctl", &["stop", "--mode=immediate"]);
        work();
        // Unlike `start`, this uses the options of the last run.
        self.run("pg_ctl", &["restart", "--wait", "--log=log"]);
    }

    /// Takes a physical backup, for the load that it makes, and throws it away.
    pub fn discard_a_base_backup(&self) {
        let args =
            ["-D-", "--format=tar", "--wal-method=none", "--checkpoint=fast", "-d", &self.url()];
        succeed(self.command("pg_basebackup").args(args).stdout(Stdio::null()));
    }

    pub fn promote(&self) {
        self.run("pg_ctl", &["promote", "--wait"]);
    }

    /// Runs a statement about the database as a whole, for which all its connections must end.
    pub fn execute_from_outside(&self, sql: &str) {
        let url = self.url().replace("/postgres?", "/template1?");
        let statements = [
            "ALTER DATABASE postgres ALLOW_CONNECTIONS false",
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
             WHERE datname = 'postgres'",
            sql,
            "ALTER DATABASE postgres ALLOW_CONNECTIONS true",
        ];
        statements.iter().for_each(|sql| self.run("psql", &["--command", sql, &url]));
    }

    /// Has its socket.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// One URL for the servers whose sockets are in these directories.
    pub fn url_of(dirs: &[&Path]) -> String {
        let host = |dir: &&Path| dir.display().to_string().replace('/', "%2F");
        let hosts: Vec<_> = dirs.iter().map(host).collect();
        format!("postgres://shardtide@{}/postgres", hosts.join(","))
    }

    pub fn url(&self) -> String {
        format!("postgres://shardtide@localhost/postgres?host={}", self.dir.path().display())
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(locate(program));
        command.current_dir(self.dir.path()).env("PGDATA", self.dir.path().join("data"));
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    fn run(&self, program: &str, args: &[&str]) {
        succeed(self.command(program).args(args));
    }
}

fn succeed(command: &mut Command) {
    let output = command.output().expect("scripts/test installs it");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.command("pg_ctl").args(["stop", "--mode=immediate"]).output().ok();
    }
}

fn is_root() -> bool {
    fs::metadata("/proc/self").is_ok_and(|me| me.uid() == 0)
}

/// Debian keeps the server's programs off the path.
fn locate(program: &str) -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let found = versions.map(|version| version.path().join("bin").join(program));
    found.filter(|path| path.exists()).max().unwrap_or_else(|| Path::new(program).into())
}

/// As a later program does when its upgrade is finished.
pub async fn raise_to_the_next_version(ledger: &crate::Ledger) {
    let raise = ledger.decide(|txn| {
        let version = protocol::ClusterVersion(protocol::ClusterVersion::newest().0 + 1);
        txn.fleet_mut().version = version;
        txn.record_command(protocol::events::Audited::command(&protocol::upgrade::FinishUpgrade {
            version,
        }));
        Ok(())
    });
    raise.await.unwrap();
}
