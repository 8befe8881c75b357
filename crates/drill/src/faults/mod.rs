//! Deals the blows of a schedule, and mends them.

mod disk;
mod network;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::{RngExt, seq::IndexedRandom};
use rustix::process::Signal;
use tokio::{
    process::Command,
    sync::{Mutex, OwnedMutexGuard, watch},
    time::sleep,
};

use self::{disk::Brake, network::Cut};
use crate::{
    cluster::{Cluster, Process},
    history::{Event, Fault, Recorder, now},
    load::{Content, Load},
    operator::Status,
    programs::run,
    schedule::{Blow, Kind, Role, Target},
};

/// Fails, naming the flag that does without it, if this machine can't provide a fault.
pub async fn ensure_possible(kind: Kind) -> Result<()> {
    let probe = match kind {
        Kind::SlowDisk => "strace -o /dev/null -e inject=fsync:delay_enter=1ms true",
        Kind::FullDisk => "unshare --mount mount -t tmpfs drill /tmp",
        Kind::Partition | Kind::OneWay | Kind::Stale => "nft list ruleset && ss -Htn",
        Kind::Clock => "faketime -m -f +0 true",
        _ => return Ok(()),
    };
    let name = kind.to_possible_value().expect("none is hidden").get_name().to_owned();
    let advice =
        || format!("no {name} fault here: install what it needs, or pass --without {name}");
    run(Command::new("sh").args(["-c", probe])).await.map(drop).with_context(advice)
}

pub struct Saboteur<'a> {
    pub cluster: &'a Cluster,
    pub load: &'a Load,
    pub recorder: &'a Recorder,
    pub status: watch::Receiver<Status>,
    /// Where copies of disks are kept.
    pub attic: PathBuf,
    /// A process has one fault at a time, and the next waits its turn.
    pub turns: parking_lot::Mutex<BTreeMap<Target, Arc<Mutex<Condition>>>>,
}

#[derive(Default)]
pub struct Condition {
    on_tmpfs: bool,
    /// The files that rot has hit since the folder was last empty.
    rotten: BTreeSet<String>,
    /// A fault that was left in place.
    lasting: Option<Remedy>,
}

enum Remedy {
    Nothing,
    Start,
    Thaw,
    Restart,
    Release(Brake),
    MakeRoom,
    Mend(Cut),
}

impl Saboteur<'_> {
    pub async fn deal(&self, blow: &Blow) -> Result<()> {
        // It joins the queue at once, so that a later stage's blow can't overtake it.
        let (mut condition, ()) = tokio::join!(self.turn(blow.target), sleep(blow.delay));
        let process = self.cluster.find(blow.target)?;
        let gateways = self.cluster.listing()?.access.gateways;
        self.recorder.record(Event::Fault(Fault {
            at: now(),
            name: process.name.clone(),
            role: process.role,
            gateway: (process.role == Role::Gateway).then(|| gateways[blow.target.1].clone()),
            kind: blow.kind,
            stage: blow.stage,
            changing: self.status.borrow().changing,
        }));
        let context = || format!("{:?} of {}", blow.kind, process.name);
        let remedy = self.strike(blow, &process, &mut condition).await.with_context(context)?;
        match blow.lasts {
            None => condition.lasting = Some(remedy),
            Some(_) if blow.kind == Kind::Stale => {}
            Some(lasts) => {
                sleep(lasts).await;
                self.mend(blow.target, remedy, &mut condition).await.with_context(context)?;
                self.recorder.record(Event::Healed { at: now(), name: process.name });
            }
        }
        Ok(())
    }

    /// Copies a node's disk while it runs, as a careless backup would. Files may vanish meanwhile.
    pub async fn back_up(&self, node: usize) -> Result<()> {
        let process = self.cluster.find((Role::Node, node))?;
        let backup = self.attic.join(&process.name);
        if !backup.exists() {
            _ = disk::copy(&process.data_dir, &backup).await;
        }
        Ok(())
    }

    /// Does to a retired node what an operator may: kills it and wipes its disk.
    pub async fn unplug(&self, node: usize) -> Result<()> {
        let mut condition = self.turn((Role::Node, node)).await;
        let process = self.cluster.find((Role::Node, node))?;
        if let Some(Remedy::Release(brake)) = condition.lasting.take() {
            brake.release().await?;
        }
        self.cluster.stop(&process, Signal::KILL).await?;
        disk::empty(&process.data_dir).await?;
        self.recorder.record(Event::Unplugged { at: now(), name: process.name });
        Ok(())
    }

    async fn turn(&self, target: Target) -> OwnedMutexGuard<Condition> {
        let turn = self.turns.lock().entry(target).or_default().clone();
        turn.lock_owned().await
    }

    async fn strike(
        &self,
        blow: &Blow,
        process: &Process,
        condition: &mut Condition,
    ) -> Result<Remedy> {
        let (cluster, dir, dice) = (self.cluster, &process.data_dir, &mut blow.dice.clone());
        Ok(match blow.kind {
            Kind::Freeze => process.signal(Signal::STOP).map(|()| Remedy::Thaw)?,
            Kind::Restart => cluster.stop(process, Signal::TERM).await.map(|()| Remedy::Start)?,
            Kind::Kill | Kind::Wipe | Kind::Rollback => {
                cluster.stop(process, Signal::KILL).await?;
                if blow.kind != Kind::Kill {
                    disk::empty(dir).await?;
                    condition.rotten.clear();
                }
                if blow.kind == Kind::Rollback {
                    disk::copy(&self.attic.join(&process.name), dir).await?;
                }
                Remedy::Start
            }
            Kind::Rot => {
                condition.rotten.append(&mut disk::rot(dir, dice)?);
                Remedy::Nothing
            }
            Kind::SlowDisk => {
                Remedy::Release(Brake::apply(process, dice.random_range(20..800)).await?)
            }
            Kind::FullDisk => {
                if !std::mem::replace(&mut condition.on_tmpfs, true) {
                    cluster.stop(process, Signal::KILL).await?;
                    disk::move_to_tmpfs(dir, &self.attic.join(format!("{}-moving", process.name)))
                        .await?;
                    self.start(process, condition, &[]).await?;
                }
                disk::fill(dir).await.map(|()| Remedy::MakeRoom)?
            }
            Kind::Partition | Kind::OneWay => {
                let (all, one_way) = (cluster.listing()?.processes, blow.kind == Kind::OneWay);
                Remedy::Mend(Cut::partition(process, &all, one_way, dice).await?)
            }
            Kind::Clock => {
                let offset = ["+3h", "-3h", "+40d", "-40d", "+11y", "-11y"].choose(dice);
                self.skew(blow.target, offset.expect("not empty"), condition)
                    .await
                    .map(|()| Remedy::Restart)?
            }
            Kind::Stale => {
                let content = Content { key: dice.random(), size: 100_000 };
                self.hold_up(blow, process, content).await.map(|()| Remedy::Nothing)?
            }
        })
    }

    async fn mend(&self, target: Target, remedy: Remedy, condition: &mut Condition) -> Result<()> {
        let process = self.cluster.find(target)?;
        match remedy {
            Remedy::Nothing => Ok(()),
            Remedy::Start => self.start(&process, condition, &[]).await,
            Remedy::Thaw => process.signal(Signal::CONT),
            Remedy::Restart => {
                self.cluster.stop(&process, Signal::KILL).await?;
                self.start(&process, condition, &[]).await
            }
            Remedy::Release(brake) => brake.release().await,
            Remedy::MakeRoom => disk::make_room(&process.data_dir).await,
            Remedy::Mend(cut) => cut.mend().await,
        }
    }

    /// Rot can reach every copy of what a node needs to know its own folder. It may then refuse
    /// to start, if it tells the operator what to do. No other refusal is put up with.
    async fn start(
        &self,
        process: &Process,
        condition: &mut Condition,
        environment: &[(&str, &str)],
    ) -> Result<()> {
        let nameless =
            ["identity-0", "identity-1"].iter().all(|file| condition.rotten.contains(*file));
        match self.cluster.start(process, environment).await {
            Err(refusal) if nameless && refusal.to_string().contains("empty it") => {
                let text = format!("{} was emptied, as it asked to be after rot", process.name);
                self.recorder.record(Event::Remark { text });
                disk::empty(&process.data_dir).await?;
                condition.rotten.clear();
                self.cluster.start(process, environment).await
            }
            started => started,
        }
    }

    /// Starts a process again with its wall clock off.
    async fn skew(&self, target: Target, offset: &str, condition: &mut Condition) -> Result<()> {
        // The wrapper would wait for the process to end, so only its library is borrowed.
        let library =
            run(Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]))
                .await?;
        let environment = [
            ("LD_PRELOAD", &*library),
            ("FAKETIME", offset),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ];
        let process = self.cluster.find(target)?;
        self.cluster.stop(&process, Signal::KILL).await?;
        self.start(&process, condition, &environment).await?;
        let pid = self.cluster.find(target)?.pid()?.as_raw_nonzero();
        let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
        ensure!(maps.contains("libfaketime"), "its clock can't be set; pass --without clock");
        Ok(())
    }

    /// Lets a gateway gather acknowledgements for an upload but not certify it, and freezes it so.
    async fn hold_up(&self, blow: &Blow, gateway: &Process, content: Content) -> Result<()> {
        // A first upload makes sure that it has a lease, and its connections open.
        self.load.upload_through(blow.target.1, content.first_half()).await;
        let cut = Cut::from_ledger(gateway, &self.cluster.listing()?.processes).await?;
        let freeze = async {
            sleep(Duration::from_millis(500)).await;
            gateway.signal(Signal::STOP)?;
            sleep(blow.lasts.unwrap_or_default()).await;
            cut.mend().await?;
            gateway.signal(Signal::CONT)?;
            // From here on the gateway has no excuse.
            self.recorder.record(Event::Healed { at: now(), name: gateway.name.clone() });
            Ok(())
        };
        tokio::join!(self.load.upload_through(blow.target.1, content), freeze).1
    }
}
