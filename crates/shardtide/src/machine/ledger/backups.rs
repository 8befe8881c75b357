//! Each server backs its own copy of the ledger up on a schedule, so no machine's loss stops that.
//!
//! A backup is the folder `TIME-SYSTEM`, and gets that name only once it has been verified. `SYSTEM`
//! is PostgreSQL's identifier, by which the backups of a ledger that has come up empty displace
//! none of the real one's.

use std::{
    fs::{self, File},
    num::NonZero,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use prometheus_client::{
    metrics::gauge::{ConstGauge, Gauge},
    registry::Registry,
};
use serde::{Deserialize, Deserializer, de::Error};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};
use walkdir::WalkDir;

use super::{
    Access, BEGAN, POSTGRES,
    access::postgres_programs,
    era::{self, Era},
};
use crate::{
    log_queue::log,
    machine::{
        files,
        hosts::Role,
        settings,
        supervisor::{output, retry},
        up::Machine,
    },
};

/// A try that fails may have copied the whole ledger first.
const RETRY_AFTER: Duration = Duration::from_secs(600);

/// In DATA, and not with the ledger, so that it outlasts a restore. It has the newest backup's era.
const BACKED_UP: &str = "backed-up";

const LOOK_AT_ERA_EVERY: Duration = Duration::from_secs(5);

/// A rebuild may have to start over from the same backup, for as long as the nodes' edits reach back.
const KEEP_AFTER_RESTORE: Duration = Duration::from_hours(30 * 24);

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct BackupSettings {
    #[serde(deserialize_with = "interval")]
    backup_every: Duration,
    backups_kept: NonZero<usize>,
    backup_dir: PathBuf,
}

impl Default for BackupSettings {
    fn default() -> Self {
        BackupSettings {
            backup_every: Duration::from_hours(24),
            backups_kept: NonZero::new(3).expect("it is not 0"),
            backup_dir: "backups".into(),
        }
    }
}

/// The nodes keep 30 days of edits, and the alert must come well before a backup is that old.
fn interval<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    let every = protocol::parse_duration(&String::deserialize(from)?).map_err(Error::custom)?;
    let allowed = Duration::from_secs(1)..=Duration::from_hours(7 * 24);
    allowed.contains(&every).then_some(every).ok_or(Error::custom("it must be from 1s to 7d"))
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Backup {
    began: SystemTime,
    system: String,
}

impl Backup {
    fn parse(name: &str) -> Option<Backup> {
        // The identifier of a ledger that was made after January 2038 is negative.
        let (time, system) = name.split_once("Z-")?;
        Some(Backup { began: humantime::parse_rfc3339_weak(time).ok()?, system: system.into() })
    }

    fn name(&self) -> String {
        format!("{}-{}", humantime::format_rfc3339_seconds(self.began), self.system)
    }
}

/// The free space that a backup needs. It leaves some, for the ledger and its WAL to grow into, or
/// all the servers' disks would fill on the same day.
fn room_for(ledger: u64, disk: u64) -> u64 {
    ledger + ledger.min(disk / 8)
}

/// How many backups of these sizes, from the first, make that room. The last always stays.
fn displaced(needed: u64, free: u64, sizes: &[u64]) -> Option<usize> {
    (0..sizes.len().max(1)).find(|&count| free + sizes[..count].iter().sum::<u64>() >= needed)
}

pub struct Backups<'a> {
    machine: &'a Machine,
    access: &'a Access,
    settings: BackupSettings,
    folder: PathBuf,
    newest: Gauge,
}

impl<'a> Backups<'a> {
    pub fn open(machine: &'a Machine, access: &'a Access) -> Result<Backups<'a>> {
        let settings = settings::of_backups(&machine.config)?;
        let folder = machine.data.join(&settings.backup_dir).join(&machine.host.name);
        Ok(Backups { machine, access, settings, folder, newest: Gauge::default() })
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "When this server's newest verified backup began, or 0";
        registry.register("ledger_backup_timestamp_seconds", help, self.newest.clone());
        let every = ConstGauge::new(self.settings.backup_every.as_secs_f64());
        registry.register("ledger_backup_interval_seconds", "How often one is due", every);
    }

    pub async fn run(&self) {
        self.publish(self.list().last());
        loop {
            match self.take_if_due().await {
                Ok(left) => drop(timeout(left.min(RETRY_AFTER), self.next_era()).await),
                Err(why) => {
                    log!("backup: {why:#}");
                    sleep(self.settings.backup_every.min(RETRY_AFTER)).await;
                }
            }
        }
    }

    /// Of this server's own copy, which may be behind the primary's.
    async fn era(&self) -> Option<Era> {
        let answer = output(self.client("psql").ok()?.args(["-XAtc", era::QUERY])).await;
        Era::parse(&answer.ok()?).ok()?
    }

    fn is_new(&self, era: Option<Era>) -> bool {
        let noted = fs::read(self.machine.data.join(BACKED_UP)).unwrap_or_default();
        era.is_some_and(|it| it.outdates(serde_json::from_slice(&noted).unwrap_or_default()))
    }

    async fn next_era(&self) {
        while !self.is_new(self.era().await) {
            sleep(LOOK_AT_ERA_EVERY).await;
        }
    }

    /// Oldest first. One that is dated in the future says nothing of how old it is.
    fn list(&self) -> Vec<Backup> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let backups = entries.filter_map(|it| Backup::parse(it.file_name().to_str()?));
        let mut backups = Vec::from_iter(backups.filter(|it| it.began <= SystemTime::now()));
        backups.sort();
        backups
    }

    fn publish(&self, newest: Option<&Backup>) {
        let since = newest.and_then(|it| it.began.duration_since(UNIX_EPOCH).ok());
        self.newest.set(since.unwrap_or_default().as_secs() as i64);
    }

    /// Gives the time until the next is due.
    async fn take_if_due(&self) -> Result<Duration> {
        let (system, size) = retry("backup", async || self.source().await).await;
        let mut earlier = self.list();
        earlier.retain(|it| it.system == system);
        self.publish(earlier.last());
        let age = earlier.last().and_then(|it| it.began.elapsed().ok());
        let era = self.era().await;
        if let Some(left) = age.and_then(|age| self.settings.backup_every.checked_sub(age))
            && !self.is_new(era)
        {
            return Ok(left);
        }
        // Names differ only by whole seconds.
        sleep(Duration::from_secs(1).saturating_sub(age.unwrap_or(Duration::MAX))).await;
        let (backup, draft) =
            (Backup { began: SystemTime::now(), system }, self.folder.join("draft"));
        tokio::fs::remove_dir_all(&draft).await.ok();
        if let Ok(began) = fs::metadata(self.machine.data.join(BEGAN)).and_then(|it| it.modified())
            && began.elapsed().unwrap_or_default() < KEEP_AFTER_RESTORE
        {
            earlier.retain(|it| it.began > began);
        }
        let displaced = self.displaced_for(size, &earlier)?;
        for old in earlier.drain(..displaced) {
            log!("backup: {} is deleted early, to make room", old.name());
            self.delete(&old).await?;
        }
        if let Err(why) = self.copy_and_verify(&draft).await {
            tokio::fs::remove_dir_all(&draft).await.ok();
            return Err(why);
        }
        let path = self.folder.join(backup.name());
        fs::rename(&draft, &path)?;
        File::open(&self.folder)?.sync_all()?;
        self.publish(Some(&backup));
        log!("backup: {} is verified", path.display());
        for old in earlier.iter().rev().skip(self.settings.backups_kept.get() - 1) {
            self.delete(old).await?;
        }
        files::replace(&self.machine.data.join(BACKED_UP), serde_json::to_vec(&era)?)?;
        Ok(Duration::ZERO)
    }

    async fn delete(&self, backup: &Backup) -> Result<()> {
        // A backup that is half deleted must not pass for one.
        let draft = self.folder.join("draft");
        fs::rename(self.folder.join(backup.name()), &draft)?;
        Ok(tokio::fs::remove_dir_all(&draft).await?)
    }

    /// How many of these, from the oldest, have to go before a ledger of this size is backed up.
    fn displaced_for(&self, size: u64, earlier: &[Backup]) -> Result<usize> {
        let parent = self.machine.data.join(&self.settings.backup_dir);
        for folder in [&parent, &self.folder].into_iter().filter(|it| !it.exists()) {
            self.access.make_folder(folder)?;
        }
        let disk = rustix::fs::statvfs(&self.folder)?;
        let [total, free] = [disk.f_blocks, disk.f_bavail].map(|it| it * disk.f_frsize);
        let size_of = |backup: &Backup| -> u64 {
            let files = WalkDir::new(self.folder.join(backup.name())).into_iter().flatten();
            files.flat_map(|it| it.metadata()).map(|it| it.len()).sum()
        };
        let needed = room_for(size, total);
        displaced(needed, free, &Vec::from_iter(earlier.iter().map(size_of))).with_context(|| {
            let (free, needed) = (ByteSize(free), ByteSize(needed));
            format!("{} has {free} free, and needs {needed}", self.folder.display())
        })
    }

    /// The server's identifier and size. A standby that isn't streaming would give a backup that
    /// is older than its date.
    async fn source(&self) -> Result<(String, u64)> {
        let query = "SELECT system_identifier, (SELECT sum(pg_database_size(oid)) FROM pg_database)
                     FROM pg_control_system() WHERE NOT pg_is_in_recovery()
                        OR EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')";
        let row = output(self.client("psql")?.args(["-XAtc", query])).await;
        let row = row.ok().context("waiting for this machine's PostgreSQL")?;
        let (system, size) = row.split_once('|').context("waiting for this standby to stream")?;
        if self.list().last().is_some_and(|it| it.system != system) {
            let blobs =
                output(self.client("psql")?.args(["-XAtc", "SELECT blobs FROM head"])).await;
            ensure!(
                blobs.is_ok_and(|it| it != "0"),
                "this ledger has no blob, so the newest backup stays that of an earlier one"
            );
        }
        Ok((system.into(), size.parse()?))
    }

    async fn copy_and_verify(&self, draft: &Path) -> Result<()> {
        let mut copy = self.client("pg_basebackup")?;
        // The server's own timeout is for standbys, and would end a backup whose storage pauses.
        copy.env("PGOPTIONS", "-c wal_sender_timeout=10min");
        // With a slot it would confirm commits as a standby does, while there is none.
        output(copy.args(["--checkpoint=fast", "--no-slot", "--pgdata"]).arg(draft)).await?;
        // So that a standby's backup is restored as a primary.
        fs::remove_file(draft.join("standby.signal")).ok();
        output(self.client("pg_verifybackup")?.arg(draft)).await.map(drop)
    }

    fn client(&self, program: &str) -> Result<Command> {
        let programs = postgres_programs(&self.machine.data.join(POSTGRES))?;
        let mut client = self.access.command(programs.join(program));
        client.env("PGSSLROOTCERT", &self.access.authority).envs([
            ("PGHOST", &self.machine.host.name[..]),
            ("PGPORT", &Role::Ledger.port().to_string()),
            ("PGUSER", "shardtide"),
            ("PGPASSWORD", &self.access.password),
            ("PGDATABASE", "postgres"),
            ("PGSSLMODE", "verify-full"),
        ]);
        Ok(client)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_is_known_by_its_name_whenever_its_ledger_was_made() {
        for system in ["7412345678901234567", "-9123456789012345678"] {
            let backup = Backup { began: UNIX_EPOCH, system: system.into() };
            assert_eq!(Backup::parse(&backup.name()), Some(backup));
        }
        assert_eq!(Backup::parse("draft"), None);
    }

    /// In GB. The ledger of 40 PB has 460, and its WAL up to 100.
    #[test]
    fn older_backups_make_room_but_never_the_newest_and_never_in_vain() {
        for (disk, backups, expected) in [
            (3000, 2, Some(0)),
            (3000, 3, Some(0)),
            (2500, 3, Some(1)),
            (2000, 3, Some(2)),
            (2000, 1, Some(0)),
            (1500, 2, None),
            (1000, 0, None),
        ] {
            let free = disk - 460 - 100 - 460 * backups as u64;
            let found = displaced(room_for(460, disk), free, &vec![460; backups]);
            assert_eq!(found, expected, "{backups} on {disk}");
        }
    }
}
