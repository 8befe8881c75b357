//! Things that go wrong with processes and disks.

use std::{
    env, fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use super::{Cluster, Process, Ran, eventually, files};

/// Says whether this process has a network and mounts of its own, which it may change. If not, it
/// runs the test in one that has.
pub fn isolated() -> bool {
    if env::var_os("SHARDTIDE_TEST_ISOLATED").is_some() {
        Ran::of(Command::new("ip").args(["link", "set", "lo", "up"])).ok();
        return true;
    }
    let mut unshare = Command::new("unshare");
    if Ran::of(Command::new("id").arg("-u")).ok().trim() != "0" {
        unshare.args(["--map-current-user", "--keep-caps"]);
    }
    unshare.args(["--net", "--mount"]).arg(env::current_exe().unwrap());
    unshare.env("SHARDTIDE_TEST_ISOLATED", "1");
    let ran = Ran::of(unshare.args(["--exact", thread::current().name().unwrap(), "--nocapture"]));
    eprintln!("{}", ran.stderr);
    assert!(ran.code == 0 && ran.stdout.contains("1 passed"), "{}", ran.stdout);
    false
}

/// A file system in memory, for a test that is [`isolated`].
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn mount(dir: &Path, bytes: u64) -> SmallDisk {
        Ran::of(Command::new("mount").args(["-t", "tmpfs", "small"]).arg(dir)).ok();
        let disk = SmallDisk(dir.into());
        disk.resize(bytes);
        disk
    }

    pub fn resize(&self, bytes: u64) {
        Ran::of(Command::new("mount").arg(format!("-oremount,size={bytes}")).arg(&self.0)).ok();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        Ran::of(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

/// Undoes a fault when dropped, so that a test that fails can still clean up.
pub struct Fault(pub Box<dyn FnMut()>);

impl Drop for Fault {
    fn drop(&mut self) {
        self.0();
    }
}

/// Those that have ended are passed over.
pub fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| _ = kill(pid, signal));
}

impl Process {
    /// As `ps` shows it; `None` once its last thread has ended.
    fn state(&self) -> Option<char> {
        // Its pid may be a stranger's by now. A process that is ending has no command line, and
        // could lose it between two reads, which would leave a piece that passes for a stranger's.
        let mut command = [0; 4096];
        let file = fs::File::open(format!("/proc/{}/cmdline", self.pid)).ok()?;
        let len = file.read_at(&mut command, 0).ok()?;
        let command = String::from_utf8_lossy(&command[..len]);
        let config = self.data_dir.ancestors().nth(2)?.join(format!("config/{}.toml", self.name));
        if !command.is_empty() && !command.contains(config.to_str()?) {
            return None;
        }
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?;
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        fields[0].chars().next().filter(|&state| state != 'Z' || fields[17] != "1")
    }

    pub fn is_alive(&self) -> bool {
        self.state().is_some()
    }

    pub fn is_running(&self) -> bool {
        self.state().is_some_and(|state| state != 'T')
    }
}

impl Cluster {
    fn signal(&self, names: &[String], signal: Signal, taken: fn(&Process) -> bool) {
        let processes: Vec<_> = names.iter().map(|name| self.process(name)).collect();
        for process in &processes {
            assert!(process.is_alive(), "{} ended by itself", process.name);
            kill(Pid::from_raw(process.pid), signal).unwrap();
        }
        eventually("the signal takes effect", || processes.iter().all(taken));
    }

    pub fn kill(&self, names: &[String]) {
        self.signal(names, Signal::SIGKILL, |process| !process.is_alive());
    }

    pub fn terminate(&self, names: &[String]) {
        self.signal(names, Signal::SIGTERM, |process| !process.is_alive());
    }

    pub fn freeze(&self, names: &[String]) {
        self.signal(names, Signal::SIGSTOP, |process| !process.is_running());
    }

    pub fn thaw(&self, names: &[String]) {
        self.signal(names, Signal::SIGCONT, Process::is_running);
    }

    /// Kills nodes and empties their folders.
    pub fn wipe(&self, names: &[String]) {
        self.kill(names);
        for name in names {
            let dir = self.process(name).data_dir;
            fs::remove_dir_all(&dir).unwrap();
            fs::create_dir(&dir).unwrap();
        }
    }

    /// Copies a node's folder as it is at one instant.
    pub fn snapshot(&self, name: &str, to: &Path) {
        self.freeze(&[name.into()]);
        Ran::of(Command::new("cp").arg("-a").arg(self.process(name).data_dir).arg(to)).ok();
        self.thaw(&[name.into()]);
    }

    /// Kills a node and puts another folder in the place of its own.
    pub fn swap_disk(&self, name: &str, from: &Path) {
        self.wipe(&[name.into()]);
        fs::rename(from, self.process(name).data_dir).unwrap();
    }

    /// Flips a bit every 100 KB in a node's files.
    pub fn rot(&self, name: &str) {
        for path in files(&self.process(name).data_dir) {
            let file = fs::File::options().read(true).write(true).open(path).unwrap();
            for at in (5_000..file.metadata().unwrap().len()).step_by(100_000) {
                let mut byte = [0];
                file.read_exact_at(&mut byte, at).unwrap();
                file.write_all_at(&[byte[0] ^ 0x10], at).unwrap();
            }
        }
    }
}
