//! Faults of a node's disk. They know nothing of what is in its files.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    process::Stdio,
};

use anyhow::{Context, Result};
use rand::{RngExt, seq::IndexedRandom};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use crate::{
    Dice,
    cluster::Process,
    programs::{run, wait_for},
};

pub async fn empty(dir: &Path) -> Result<()> {
    run(Command::new("find").arg(dir).args(["-mindepth", "1", "-delete"])).await.map(drop)
}

pub async fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    run(Command::new("cp").args(["-aT", "--sparse=always"]).arg(from).arg(to)).await.map(drop)
}

/// Flips bits in bytes that aren't zero, since most zeros are only room that is set aside.
/// Gives the names of the files that were hit.
pub fn rot(dir: &Path, dice: &mut Dice) -> Result<BTreeSet<String>> {
    let open = |entry: fs::DirEntry| {
        let file = File::options().read(true).write(true).open(entry.path()).ok()?;
        Some((file.metadata().ok()?.len(), file, entry.file_name().into_string().ok()?))
    };
    let files: Vec<_> = fs::read_dir(dir)?.filter_map(|entry| open(entry.ok()?)).collect();
    let mut hit = BTreeSet::new();
    let mut flips = dice.random_range(1..=40);
    for _ in 0..10_000 {
        // Mostly the big files, which hold the data, but the small ones too.
        let Ok((size, file, name)) = files.choose_weighted(dice, |file| file.0.isqrt()) else {
            break;
        };
        let (at, mut byte) = (dice.random_range(0..*size), [0]);
        if flips > 0 && file.read_at(&mut byte, at)? == 1 && byte != [0] {
            file.write_all_at(&[byte[0] ^ 1 << dice.random_range(0..8)], at)?;
            hit.insert(name.clone());
            flips -= 1;
        }
    }
    Ok(hit)
}

/// A tracer that holds up each of a process's calls to its disk.
pub struct Brake(Child);

impl Brake {
    pub async fn apply(process: &Process, milliseconds: u32) -> Result<Brake> {
        const CALLS: &str = "fsync,fdatasync,pread64,preadv,pwrite64,pwritev,fallocate";
        let pid = process.pid()?.as_raw_nonzero();
        let flags = format!(
            "-f -qq -o /dev/null -p {pid} -e trace={CALLS} -e inject={CALLS}:delay_enter={milliseconds}ms"
        );
        let tracer = Command::new("strace").args(flags.split(' ')).stderr(Stdio::null()).spawn()?;
        let status = format!("/proc/{pid}/status");
        let traced =
            async || fs::read_to_string(&status).is_ok_and(|it| !it.contains("TracerPid:\t0"));
        wait_for(&format!("strace to attach to {}", process.name), traced).await?;
        Ok(Brake(tracer))
    }

    pub async fn release(mut self) -> Result<()> {
        let pid = self.0.id().and_then(|id| Pid::from_raw(id as i32)).context("strace has gone")?;
        kill_process(pid, Signal::TERM)?;
        self.0.wait().await?;
        Ok(())
    }
}

/// A stopped node's folder becomes a file system of its own, as big as the one it was on.
pub async fn move_to_tmpfs(dir: &Path, aside: &Path) -> Result<()> {
    copy(dir, aside).await?;
    let size = format!("size={}", capacity(dir)?);
    run(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "drill"]).arg(dir)).await?;
    copy(aside, dir).await?;
    empty(aside).await
}

/// Shrinks a tmpfs to what it holds, so that the next write finds no room.
pub async fn fill(dir: &Path) -> Result<()> {
    // The kernel refuses a size below what is in use, and that grows meanwhile.
    let shrunk = async || {
        let Ok(system) = rustix::fs::statvfs(dir) else { return false };
        let used = (system.f_blocks - system.f_bfree) * system.f_frsize;
        resize(dir, used.max(1)).await.is_ok()
    };
    wait_for("a tmpfs to shrink", shrunk).await
}

pub async fn make_room(dir: &Path) -> Result<()> {
    resize(dir, capacity(&dir.join(".."))?).await
}

async fn resize(dir: &Path, size: u64) -> Result<()> {
    run(Command::new("mount").args(["-o", &format!("remount,size={size}")]).arg(dir))
        .await
        .map(drop)
}

fn capacity(dir: &Path) -> Result<u64> {
    let system = rustix::fs::statvfs(dir)?;
    Ok(system.f_blocks * system.f_frsize)
}
