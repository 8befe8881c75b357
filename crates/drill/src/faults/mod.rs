//! Injects each kind of fault into a real cluster, and heals it.
//!
//! Those of the network and of full disks change the namespaces that this runs in, so the caller
//! must have its own.

pub mod disk;
pub mod network;

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    process::Command,
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::{RngExt, seq::IndexedRandom};
use testkit::{
    fault::{Kind, Role},
    history::DiskWatch,
};

use self::{
    disk::{SmallDisk, Tracer},
    network::Firewall,
};
use crate::{
    Dice,
    cluster::{Cluster, Process},
    programs::{Repeated, run},
    recorder::now,
};

/// How long a node that overstays is given for its maintenance.
const MAINTENANCE: &str = "2s";
/// A node in a crash loop is down for this long each time, which is less than any dead-after.
const CRASH_LOOP_PAUSE: Duration = Duration::from_secs(1);
/// At whether repair waits for a slow disk.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What a fault needs of the machine, and a shell command that fails if that is missing.
pub fn needs(kind: Kind) -> Option<(&'static str, &'static str)> {
    Some(match kind {
        Kind::SlowDisk | Kind::NoWrites | Kind::NoReads => {
            ("strace", "strace -o /dev/null -e inject=fsync:delay_enter=1ms true")
        }
        Kind::FullDisk => ("tmpfs", "unshare --mount mount -t tmpfs drill /tmp"),
        Kind::Partition | Kind::OneWay | Kind::Uncallable | Kind::Split | Kind::Stale => {
            ("nft and ss", "nft list ruleset && ss -Htn")
        }
        Kind::BadLink => {
            ("nft and root", "nft list ruleset && setpriv --regid 61000 --keep-groups true")
        }
        Kind::Clock => ("faketime", "faketime -m -f +0 true"),
        Kind::PowerCut | Kind::LostFiles | Kind::Moved => ("the simulator", "false"),
        _ => return None,
    })
}

pub struct Faults {
    cluster: Arc<Cluster>,
    /// Where copies of disks are kept.
    attic: PathBuf,
    /// The directories that have become file systems of their own, by node.
    small_disks: Mutex<BTreeMap<String, SmallDisk>>,
    /// For each node, the files that rot has hit since its directory was last empty.
    rotten: Mutex<BTreeMap<String, BTreeSet<String>>>,
}

/// A fault that is in place. [`Faults::heal`] ends it. If it is only dropped, what it has set up
/// outside the process is removed, and the process is left as it is.
#[must_use]
pub struct Injected {
    name: String,
    kind: Kind,
    cause: Box<dyn Any + Send>,
}

impl Faults {
    pub fn new(cluster: Arc<Cluster>, attic: PathBuf) -> Faults {
        Faults { cluster, attic, small_disks: Mutex::default(), rotten: Mutex::default() }
    }

    /// The dice choose the details: which bits, which peers, how slow.
    pub fn inject(&self, name: &str, kind: Kind, dice: &mut Dice) -> Result<Injected> {
        let (cluster, names) = (&*self.cluster, &[name.to_owned()]);
        self.inject_by(name, kind, |process| -> Result<Box<dyn Any + Send>> {
            let trace = |calls: &str, effect: &str| Tracer::attach(process, calls, effect);
            match kind {
                Kind::Kill => cluster.kill(names)?,
                Kind::Freeze => cluster.freeze(names)?,
                Kind::Restart => cluster.terminate(names)?,
                Kind::CrashLoop => return Ok(Box::new(self.crash_loop(name)?)),
                Kind::Overstay => self.overstay(name)?,
                Kind::Wipe => self.wipe(names)?,
                Kind::Rollback => {
                    self.wipe(names)?;
                    disk::copy(&self.attic.join(name), &process.data_dir)?;
                }
                Kind::Rot => self.rot(name, dice.random_range(1..=40), 0, dice)?,
                Kind::SlowDisk => {
                    let delay = format!("delay_enter={}ms", dice.random_range(20..800));
                    let tracer = trace(&[disk::READS, disk::WRITES].join(","), &delay)?;
                    return Ok(Box::new((self.watch_slow_disk(process.clone()), tracer)));
                }
                Kind::NoWrites => return Ok(Box::new(trace(disk::WRITES, "error=EROFS")?)),
                // EIO would be taken for damage, which is healed by writing the sliver again.
                Kind::NoReads => return Ok(Box::new(trace(disk::READS, "error=ENXIO")?)),
                Kind::FullDisk => self.fill_disk(process)?,
                Kind::Partition | Kind::OneWay => {
                    let (all, one_way) = (cluster.listing()?.processes, kind == Kind::OneWay);
                    return Ok(Box::new(Firewall::drawn(process, &all, one_way, dice)?));
                }
                Kind::Uncallable => return Ok(Box::new(Firewall::deafen(process)?)),
                Kind::Clock => self.skew(name, dice)?,
                Kind::PowerCut | Kind::LostFiles | Kind::Moved => bail!("it takes the simulator"),
                Kind::Split | Kind::BadLink | Kind::Stale => {
                    bail!("it takes more than one process")
                }
            }
            Ok(Box::new(()))
        })
    }

    /// Parts a process from these others. A gateway must be in a group of its own.
    pub fn cut_off(&self, name: &str, kind: Kind, peers: &[String]) -> Result<Injected> {
        let peers: Vec<_> =
            peers.iter().map(|it| self.cluster.process(it)).collect::<Result<_>>()?;
        self.inject_by(name, kind, |process| match process.role {
            Role::Gateway => {
                Firewall::from_group(self.cluster.group(name).context("it has no group")?, &peers)
            }
            _ => Firewall::between(process, &peers),
        })
    }

    /// Records a fault of this kind, which lasts until what `cause` returns is dropped.
    pub fn inject_by<T: Send + 'static>(
        &self,
        name: &str,
        kind: Kind,
        cause: impl FnOnce(&Process) -> Result<T>,
    ) -> Result<Injected> {
        let process = self.cluster.process(name)?;
        // Maintenance is no fault until the node has stopped.
        if kind != Kind::Overstay {
            self.cluster.begin_fault(&process, kind);
        }
        let cause = cause(&process).with_context(|| format!("{kind} of {name}"))?;
        self.cluster.begin_fault(&process, kind);
        Ok(Injected { name: name.into(), kind, cause: Box::new(cause) })
    }

    pub fn heal(&self, Injected { name, kind, cause }: Injected) -> Result<()> {
        drop(cause);
        let names = std::slice::from_ref(&name);
        let healed = match kind {
            Kind::Freeze => self.cluster.thaw(names),
            Kind::Kill | Kind::Restart | Kind::CrashLoop | Kind::Overstay => self.start(&name, &[]),
            Kind::Wipe | Kind::Rollback => self.start(&name, &[]),
            Kind::Clock => self.cluster.kill(names).and_then(|()| self.start(&name, &[])),
            Kind::FullDisk => self.small_disks.lock()[&name].make_room(),
            _ => Ok(()),
        };
        healed.with_context(|| format!("healing {kind} of {name}"))?;
        self.cluster.end_fault(&name, kind);
        Ok(())
    }

    /// Copies a node's disk for [`Kind::Rollback`] while it runs, as a careless backup would, unless
    /// there is a copy already. Files may vanish meanwhile.
    pub fn back_up(&self, name: &str) -> Result<()> {
        let (dir, backup) = (self.cluster.process(name)?.data_dir, self.attic.join(name));
        if !backup.exists() {
            _ = disk::copy(&dir, &backup);
        }
        Ok(())
    }

    /// Kills nodes, and empties their directories.
    pub fn wipe(&self, names: &[String]) -> Result<()> {
        self.cluster.kill(names)?;
        for name in names {
            disk::empty(&self.cluster.process(name)?.data_dir)?;
            self.rotten.lock().remove(name);
        }
        Ok(())
    }

    /// Flips up to so many bits under a running node, in files of at least this size.
    pub fn rot(&self, name: &str, flips: usize, least: u64, dice: &mut Dice) -> Result<()> {
        let process = self.cluster.process(name)?;
        self.cluster.begin_fault(&process, Kind::Rot);
        let hit = disk::rot(&process.data_dir, flips, least, dice)?;
        self.rotten.lock().entry(name.into()).or_default().extend(hit);
        Ok(())
    }

    /// Rot can reach every copy of what a node needs to know its own directory. It may then refuse
    /// to start, if it tells the operator what to do. Any other failure to start is an error.
    fn start(&self, name: &str, environment: &[(&str, &str)]) -> Result<()> {
        let names = &[name.to_owned()];
        let is_rotten = |file| self.rotten.lock().get(name).is_some_and(|it| it.contains(file));
        let nameless = is_rotten("identity-0") && is_rotten("identity-1");
        match self.cluster.start_with(names, environment) {
            Err(refusal) if nameless && refusal.to_string().contains("empty it") => {
                self.cluster.recorder.remark(format!("{name} was emptied, as it asked after rot"));
                self.wipe(names).and_then(|()| self.cluster.start_with(names, environment))
            }
            started => started,
        }
    }

    fn watch_slow_disk(&self, node: Process) -> Repeated {
        let (recorder, mut looked) = (self.cluster.recorder.clone(), now());
        let mut watch = DiskWatch::default();
        Repeated::every(LOOK_EVERY, move || {
            let page = node.read_metrics();
            let from = std::mem::replace(&mut looked, now());
            if let Ok(page) = page {
                let events = watch.look(&node.name, &page, true, (from, looked));
                events.into_iter().for_each(|event| recorder.record(event));
            }
        })
    }

    /// Starts a node after each pause, as a supervisor would, and kills it once it has come up.
    fn crash_loop(&self, name: &str) -> Result<Repeated> {
        let (cluster, names) = (self.cluster.clone(), [name.to_owned()]);
        cluster.kill(&names)?;
        Ok(Repeated::every(CRASH_LOOP_PAUSE, move || {
            // A start that fails is one more crash.
            cluster.start(&names).ok();
            thread::sleep(Duration::from_millis(100));
            cluster.kill(&names).ok();
        }))
    }

    /// If other faults leave no margin for maintenance, the node just stops.
    fn overstay(&self, name: &str) -> Result<()> {
        match self.cluster.operator()?.command(&["maintenance", name, "--for", MAINTENANCE]) {
            Err(refusal) if refusal.to_string().contains("would be away") => {
                self.cluster.recorder.remark(format!("{name} was refused its maintenance"));
            }
            outcome => _ = outcome?,
        }
        self.cluster.begin_fault(&self.cluster.process(name)?, Kind::Overstay);
        self.cluster.kill(&[name.into()])
    }

    fn fill_disk(&self, Process { name, data_dir, .. }: &Process) -> Result<()> {
        if !self.small_disks.lock().contains_key(name) {
            self.cluster.kill(std::slice::from_ref(name))?;
            let disk = SmallDisk::replace(data_dir, &self.attic.join(format!("{name}-moving")))?;
            self.small_disks.lock().insert(name.clone(), disk);
            self.start(name, &[])?;
        }
        self.small_disks.lock()[name].fill()
    }

    /// Starts a process again with its wall clock off.
    fn skew(&self, name: &str, dice: &mut Dice) -> Result<()> {
        let offset =
            ["+3h", "-3h", "+40d", "-40d", "+11y", "-11y"].choose(dice).expect("not empty");
        // The wrapper would wait for the process to end, so only its library is borrowed.
        let library =
            run(Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]))?;
        let environment = [
            ("LD_PRELOAD", &*library),
            ("FAKETIME", offset),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ];
        self.cluster.kill(&[name.into()])?;
        self.start(name, &environment)?;
        let maps = fs::read_to_string(format!("/proc/{}/maps", self.cluster.process(name)?.pid))?;
        ensure!(maps.contains("libfaketime"), "its clock can't be set; pass --without clock");
        Ok(())
    }
}
