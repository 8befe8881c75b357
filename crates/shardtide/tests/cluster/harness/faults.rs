//! Things that go wrong with processes and disks.

use std::{env, fs, os::unix::fs::FileExt, path::Path, process::Command, thread};

use drill::faults::{Injected, disk};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use testkit::fault::Kind;

use super::{Cluster, Ran, Turn, dice, files};

/// Says whether this process has a network and mounts of its own, which it may change. If not, it
/// runs the test in one that has.
pub fn isolated() -> bool {
    if env::var_os("SHARDTIDE_TEST_ISOLATED").is_some() {
        Ran::of(Command::new("ip").args(["link", "set", "lo", "up"])).ok();
        return true;
    }
    // The copy that it starts can't see who else has a cluster.
    let _turn = Turn::wait();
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

/// The driver's faults, for tests that would only unwrap their results.
impl Cluster {
    pub fn kill(&self, names: &[String]) {
        self.driver.kill(self.alive(names)).unwrap();
    }

    pub fn terminate(&self, names: &[String]) {
        self.driver.terminate(self.alive(names)).unwrap();
    }

    pub fn freeze(&self, names: &[String]) {
        self.driver.freeze(self.alive(names)).unwrap();
    }

    /// Starts a process again, with its wall clock off by so much, such as `+3h`.
    pub fn shift_clock(&self, name: &str, by: &str) {
        self.kill(&[name.into()]);
        let mut start = self.command(&format!("local start --dir cluster {name}"));
        start.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1").env("FAKETIME", by);
        assert!(start.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").status().unwrap().success());
        let maps = fs::read_to_string(format!("/proc/{}/maps", self.process(name).pid));
        assert!(maps.unwrap().contains("libfaketime"), "install faketime");
    }

    pub fn thaw(&self, names: &[String]) {
        self.driver.thaw(self.alive(names)).unwrap();
    }

    /// Kills nodes and empties their directories.
    pub fn wipe(&self, names: &[String]) {
        self.faults.wipe(self.alive(names)).unwrap();
    }

    /// Those of the network, and a full disk, are for tests that are [`isolated`].
    pub fn inject(&self, name: &str, kind: Kind) -> Injected {
        self.faults.inject(name, kind, &mut dice()).unwrap()
    }

    pub fn heal(&self, fault: Injected) {
        self.faults.heal(fault).unwrap();
    }

    /// Copies a node's directory as it is at one instant.
    pub fn snapshot(&self, name: &str, to: &Path) {
        self.freeze(&[name.into()]);
        disk::copy(&self.process(name).data_dir, to).unwrap();
        self.thaw(&[name.into()]);
    }

    /// Kills a node and puts another directory in the place of its own.
    pub fn swap_disk(&self, name: &str, from: &Path) {
        self.wipe(&[name.into()]);
        fs::rename(from, self.process(name).data_dir).unwrap();
    }

    #[track_caller]
    fn alive<'a>(&self, names: &'a [String]) -> &'a [String] {
        for name in names {
            assert!(self.process(name).is_alive(), "{name} ended by itself");
        }
        names
    }

    /// Flips a bit every 100 KB in a node's files.
    pub fn rot(&self, name: &str) {
        self.driver.begin_fault(&self.process(name), Kind::Rot);
        for path in files(&self.process(name).data_dir) {
            let file = fs::File::options().read(true).write(true).open(path).unwrap();
            for at in (5_000..file.metadata().unwrap().len()).step_by(100_000) {
                let mut byte = [0];
                // A speed test lengthens the log for a moment.
                if file.read_at(&mut byte, at).unwrap() == 1 {
                    file.write_all_at(&[byte[0] ^ 0x10], at).unwrap();
                }
            }
        }
    }
}
