//! A real PostgreSQL server, for as long as a test needs it.

use std::{
    fs,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;

/// The user `nobody`, since PostgreSQL won't run as root.
const NOBODY: u32 = 65534;

/// A server of its own, on a socket in a temporary folder. Dropping it stops it.
pub struct Postgres {
    dir: TempDir,
}

impl Postgres {
    pub fn start() -> Postgres {
        Postgres::start_with("")
    }

    /// Takes the server's own options, such as `-c shared_buffers=1GB`.
    pub fn start_with(options: &str) -> Postgres {
        let server = Postgres { dir: TempDir::with_prefix("postgres-").expect("a folder") };
        let dir = server.dir.path();
        if is_root() {
            std::os::unix::fs::chown(dir, Some(NOBODY), Some(NOBODY)).expect("chown");
        }
        server.run("initdb", &["--username=shardtide", "--auth=trust", "--no-sync"]);
        let options = format!("-c listen_addresses= -k {} {options}", dir.display());
        server.run("pg_ctl", &["start", "--wait", "--log=log", "-o", &options]);
        server
    }

    pub fn url(&self) -> String {
        format!("postgres://shardtide@localhost/postgres?host={}", self.dir.path().display())
    }

    /// Takes a backup, in place of the last.
    pub fn back_up(&self) {
        self.run("pg_dump", &["--format=custom", "--file=backup", &self.url()]);
    }

    /// Goes back to the backup, under the feet of whoever is connected.
    pub fn restore(&self) {
        let database = format!("--dbname={}", self.url());
        // Without `head` no transaction begins, so none can deadlock with the restore.
        self.run("psql", &[&database, "--command=ALTER TABLE head RENAME TO old_head"]);
        self.run("pg_restore", &[&database, "--clean", "--if-exists", "-1", "backup"]);
        self.run("psql", &[&database, "--command=DROP TABLE old_head"]);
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
        let output = self.command(program).args(args).output().expect("PostgreSQL is installed");
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    }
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
