//! PostgreSQL's directory, before Patroni gets it. A new one appears whole, by a rename.

use std::{
    fs::{self, File},
    io::{Seek, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};

use super::{Access, FOLDER, POSTGRES, access::postgres_programs};
use crate::{
    log_queue::log,
    machine::{
        supervisor::{output, output_for},
        up::Machine,
    },
};

/// A restored backup, or the ledger from before there was Patroni.
const ADOPTED: &str = "ledger";

pub struct Directory<'a> {
    pub machine: &'a Machine,
    pub access: &'a Access,
}

fn has_files(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut it| it.next().is_some())
}

/// After a power cut its pid may be any other process's, which PostgreSQL would take for a server.
fn remove_stale_pid_file(folder: &Path) {
    let file = folder.join("postmaster.pid");
    let inode = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    if let Some(pid) = fs::read_to_string(&file).unwrap_or_default().lines().next()
        // It is negative for a server in single-user mode.
        && inode(format!("/proc/{}/cwd", pid.trim_start_matches('-')).as_ref()) != inode(folder)
    {
        fs::remove_file(file).ok();
    }
}

impl Directory<'_> {
    fn path(&self) -> PathBuf {
        self.machine.data.join(POSTGRES)
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        let moved = fs::rename(from, to);
        moved.with_context(|| format!("can't move {} to {}", from.display(), to.display()))?;
        Ok(File::open(self.machine.data.join(FOLDER))?.sync_all()?)
    }

    pub async fn adopt(&self) -> Result<()> {
        let old = self.machine.data.join(ADOPTED);
        if !old.try_exists()? {
            return Ok(());
        }
        ensure!(!has_files(&self.path()), "move DATA/{FOLDER} or DATA/{ADOPTED} aside");
        if !old.join("standby.signal").exists() {
            self.set_password(&old).await.context("can't give DATA/ledger today's password")?;
        }
        self.rename(&old, &self.path())
    }

    async fn set_password(&self, folder: &Path) -> Result<()> {
        remove_stale_pid_file(folder);
        let mut statement = tempfile::tempfile_in(&self.machine.data)?;
        // It has only letters and digits.
        writeln!(statement, "ALTER ROLE shardtide PASSWORD '{}'", self.access.password)?;
        // Patroni will promote it, which must not pass for a failover: a backup catches up only when asked.
        let forget = "DELETE FROM documents WHERE name = 'server'";
        // A fleet's first backup may have no tables, and here no handler can catch an error.
        let has_table = "to_regclass('documents') IS NOT NULL";
        writeln!(statement, "DO $$ BEGIN IF {has_table} THEN {forget}; END IF; END $$")?;
        statement.rewind()?;
        let mut postgres = self.access.command(postgres_programs(folder)?.join("postgres"));
        postgres.args(["--single", "-D"]).arg(folder).args([
            "--exit_on_error=on",
            "--synchronous_commit=local",
            // A backup has the settings of its machine, which may be larger.
            "--shared_buffers=128MB",
            "--log_min_error_statement=panic",
            "postgres",
        ]);
        output_for(&mut postgres, statement.into()).await.map(drop)
    }

    /// Clears up after a crash. What lacks its control file is half copied or half deleted.
    pub fn tidy(&self) -> Result<()> {
        let path = self.path();
        remove_stale_pid_file(&path);
        let has = |file| path.join(file).try_exists();
        if has_files(&path) && !(has("global/pg_control")? && has("PG_VERSION")?) {
            let now = humantime::format_rfc3339_seconds(SystemTime::now());
            let aside = path.with_extension(format!("incomplete-{now}"));
            self.rename(&path, &aside)?;
            log!("ledger: this copy isn't whole, so it is now {}", aside.display());
        }
        // Patroni would do so too, but only once etcd has a quorum. A new ledger may be founded before that.
        let replaced = path.with_extension("replaced");
        if !has_files(&path) && has_files(&replaced) {
            self.rename(&replaced, &path)?;
            log!("ledger: no new copy was made, so the old one is back");
        }
        Ok(())
    }

    /// Makes an empty database, unless there is one.
    pub async fn create(&self) -> Result<()> {
        let path = self.path();
        if has_files(&path) {
            return Ok(());
        }
        let [draft, password] = ["draft", "password"].map(|it| path.with_extension(it));
        fs::remove_dir_all(&draft).ok();
        self.access.write(&password, &self.access.password)?;
        let mut initdb = self.access.command(postgres_programs(&path)?.join("initdb"));
        initdb.args(["--data-checksums", "--encoding=UTF8", "--username=shardtide"]);
        initdb.args(["--auth=scram-sha-256", "--pwfile"]).args([&password, &draft]);
        output(&mut initdb).await?;
        fs::remove_file(password)?;
        self.rename(&draft, &path)
    }
}
