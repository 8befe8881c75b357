//! Faults of a node's disk. They know nothing of what is in its files.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::Result;
use rand::{RngExt, seq::IndexedRandom};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Dice,
    cluster::Process,
    programs::{run, wait_for},
};

pub const READS: &str = "pread64,preadv,preadv2";
pub const WRITES: &str = "pwrite64,pwritev,pwritev2,fallocate,ftruncate,fsync,fdatasync";
const TIMEOUT: Duration = Duration::from_secs(30);

pub fn empty(dir: &Path) -> Result<()> {
    run(Command::new("find").arg(dir).args(["-mindepth", "1", "-delete"])).map(drop)
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    run(Command::new("cp").args(["-aT", "--sparse=always"]).arg(from).arg(to)).map(drop)
}

/// Flips up to so many bits, in files of at least this size. It leaves zeros alone, since most are
/// only preallocated space. Returns the names of the files that were hit.
pub fn rot(dir: &Path, mut flips: usize, least: u64, dice: &mut Dice) -> Result<BTreeSet<String>> {
    let open = |entry: fs::DirEntry| {
        let file = File::options().read(true).write(true).open(entry.path()).ok()?;
        let size = Some(file.metadata().ok()?.len()).filter(|&size| size >= least)?;
        Some((size, file, entry.file_name().into_string().ok()?))
    };
    let files: Vec<_> = fs::read_dir(dir)?.filter_map(|entry| open(entry.ok()?)).collect();
    let mut hit = BTreeSet::new();
    for _ in 0..250 * flips.max(40) {
        // Mostly the big files, which hold the data, but the small ones too.
        let file = files.choose_weighted(dice, |file| file.0.isqrt());
        let Some((size, file, name)) = file.ok().filter(|_| flips > 0) else { break };
        let (at, mut byte) = (dice.random_range(0..*size), [0]);
        if file.read_at(&mut byte, at)? == 1 && byte != [0] {
            file.write_all_at(&[byte[0] ^ 1 << dice.random_range(0..8)], at)?;
            hit.insert(name.clone());
            flips -= 1;
        }
    }
    Ok(hit)
}

/// `strace`, holding up or failing some of a process's system calls until this is dropped.
pub struct Tracer(Child);

impl Tracer {
    /// `effect` is as for `strace --inject`, such as `error=EROFS` or `delay_enter=20ms`.
    pub fn attach(process: &Process, calls: &str, effect: &str) -> Result<Tracer> {
        let pid = process.pid;
        let flags =
            format!("-f -qq -o /dev/null -p {pid} -e trace={calls} -e inject={calls}:{effect}");
        let tracer = Command::new("strace").args(flags.split(' ')).stderr(Stdio::null()).spawn()?;
        let (tracer, status) = (Tracer(tracer), format!("/proc/{pid}/status"));
        let traced = || fs::read_to_string(&status).is_ok_and(|it| !it.contains("TracerPid:\t0"));
        wait_for(&format!("strace to attach to {}", process.name), TIMEOUT, traced)?;
        Ok(tracer)
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).ok();
        self.0.wait().ok();
    }
}

/// A file system in memory, whose size can be changed. It takes a mount namespace of one's own.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn mount(dir: &Path, bytes: u64) -> Result<SmallDisk> {
        run(Command::new("mount")
            .args(["-t", "tmpfs", &format!("-osize={bytes}"), "small"])
            .arg(dir))?;
        Ok(SmallDisk(dir.into()))
    }

    /// A stopped node's directory becomes one, as big as the file system that it was on.
    pub fn replace(dir: &Path, aside: &Path) -> Result<SmallDisk> {
        copy(dir, aside)?;
        let disk = SmallDisk::mount(dir, capacity(dir)?)?;
        copy(aside, dir).and_then(|()| empty(aside)).map(|()| disk)
    }

    pub fn resize(&self, bytes: u64) -> Result<()> {
        // The old options name the owner as the host knows them, which a user's namespace refuses.
        let options = ["--options-mode=ignore", &format!("-oremount,size={bytes}")];
        run(Command::new("mount").args(options).arg(&self.0)).map(drop)
    }

    /// Shrinks to what it holds, so that the next write finds no room.
    pub fn fill(&self) -> Result<()> {
        // The kernel refuses a size below what is in use, and that grows meanwhile.
        wait_for("a tmpfs to shrink", TIMEOUT, || {
            let Ok(system) = rustix::fs::statvfs(&self.0) else { return false };
            self.resize(((system.f_blocks - system.f_bfree) * system.f_frsize).max(1)).is_ok()
        })
    }

    pub fn make_room(&self) -> Result<()> {
        self.resize(capacity(&self.0.join(".."))?)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        run(Command::new("umount").arg("--lazy").arg(&self.0)).ok();
    }
}

fn capacity(dir: &Path) -> Result<u64> {
    let system = rustix::fs::statvfs(dir)?;
    Ok(system.f_blocks * system.f_frsize)
}
