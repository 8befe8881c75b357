//! An operator, who changes the fleet and asks how it is, by the command line.

use protocol::{
    catalog::{Edit, GetStamp, Idempotent},
    fleet::Member,
    fsck::{Fsck, FsckJob},
    report::{NodeState, NodeStatus, Status},
    to_coordinator::Watch,
};
use tokio::runtime::Runtime;
use wire::Network;

use super::{Blob, Cluster, Ran, eventually, wait_for};

impl Cluster {
    /// Runs a command again for as long as it says to try later.
    #[track_caller]
    pub fn operate(&self, args: &str) -> Ran {
        wait_for(args, || Some(self.run(&format!("{args} --json"))).filter(|ran| ran.code != 75))
    }

    /// All that a gateway has done for an edit, if the nodes fail just after it has heard them.
    pub fn only_commit(&self, edit: impl Edit) {
        let runtime = Runtime::new().unwrap();
        let _entered = runtime.enter();
        let coordinator = Network::new(&self.secret().parse().unwrap()).peer(&self.coordinator());
        let key = wait_for("a key", || {
            runtime.block_on(coordinator.call(&GetStamp { is_exact: false })).ok()
        })
        .key;
        let edit = Idempotent(key, edit, None);
        wait_for("it is committed", || runtime.block_on(coordinator.call(&edit)).ok()).unwrap();
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        self.operate("status").json()
    }

    #[track_caller]
    pub fn node(&self, name: &str) -> NodeStatus {
        self.status().nodes.into_iter().find(|node| node.name == name).unwrap()
    }

    #[track_caller]
    pub fn await_state(&self, names: &[String], state: NodeState) {
        for name in names {
            eventually(&format!("{name} is {state:?}"), || self.node(name).state == state);
        }
    }

    #[track_caller]
    pub fn add(&self, count: usize) -> Vec<String> {
        self.driver.add(count).unwrap()
    }

    #[track_caller]
    pub fn start(&self, names: &[String]) {
        self.driver.start(names).unwrap();
    }

    /// Starts nodes, and waits until the ledger has their first reports. Until then any restart
    /// counts against f, and `status` doesn't tell that from a disk that lacks something.
    #[track_caller]
    pub fn start_and_await_reports(&self, names: &[String]) {
        let (runtime, secrets) = (Runtime::new().unwrap(), self.secret().parse().unwrap());
        let watch = Watch::WHOLE;
        let ask = async || Network::new(&secrets).peer(&self.coordinator()).call(&watch).await;
        let members = || -> Option<Vec<Member>> {
            let view = runtime.block_on(ask()).ok()??.whole()?;
            let named = view.fleet.members.iter().filter(|it| names.contains(&it.profile.name));
            Some(named.cloned().collect())
        };
        let before = wait_for("the coordinator answers", members);
        assert_eq!(before.len(), names.len());
        self.start(names);
        let has_reported = |(now, before): (&Member, &Member)| {
            now.incarnation > before.incarnation && now.report_version > 0
        };
        eventually("they have reported", || {
            members().is_some_and(|now| now.iter().zip(&before).all(has_reported))
        });
    }

    /// Retires these nodes and adds as many, which it names. The epoch stays.
    #[track_caller]
    pub fn replace(&self, leaving: &[String]) -> Vec<String> {
        let incoming = self.add(leaving.len());
        let retire = format!("retire --json {}", leaving.join(" "));
        // Beyond 2f too few nodes can store it, and so it says that.
        let is_final = |ran: &Ran| {
            ran.code != 75
                || ran.stderr.contains("has taken effect") && self.status().margin_shards < 0
        };
        let ran = wait_for(&retire, || Some(self.run(&retire)).filter(is_final));
        assert!([0, 75].contains(&ran.code), "{}", ran.stderr);
        incoming
    }

    #[track_caller]
    pub fn change(&self) {
        self.operate("epoch advance").ok();
        self.await_finish();
    }

    /// Begins a change that stays in the middle of its handoff until [`Cluster::let_finish`].
    #[track_caller]
    pub fn begin_held_change(&self) {
        self.operate("repair-rate 20KB").ok();
        self.operate("epoch advance").ok();
        let change = self.status().change.expect("it is held up");
        assert!(change.left_bytes > 0 && change.left_seconds > 0.0, "{change:?}");
        let copied = || self.count("node", "sliver_written_bytes", "copy");
        let before = copied();
        eventually("copying has begun", || copied() > before);
    }

    #[track_caller]
    pub fn let_finish(&self) {
        assert!(self.status().changing, "the change was to be held up until now");
        self.operate("repair-rate 50MB").ok();
        self.await_finish();
    }

    /// A change may finish without the holders that have failed, so that alone shows little. Each
    /// node that the test hasn't harmed must also be ready, unless what it lacks has been lost.
    #[track_caller]
    pub fn await_finish(&self) {
        let status =
            wait_for("the change has finished", || Some(self.status()).filter(|it| !it.changing));
        for node in status.nodes.iter().filter(|node| !self.driver.was_harmed(&node.name)) {
            let excused = node.unready_slices == 0 || !status.lost_blobs.is_empty();
            assert!(excused, "the change finished without {}", node.name);
        }
    }

    /// Counts that show no damage are those of a run that exited with 0. One that found none, but
    /// couldn't check a node that the test has harmed, is made again.
    #[track_caller]
    pub fn fsck(&self) -> Fsck {
        wait_for("fsck has checked every node", || {
            let ran = self.operate("fsck");
            let found: Fsck = serde_json::from_str(&ran.stdout).expect(&ran.stderr);
            let is_damaged = found.degraded + found.unreadable > 0;
            if is_damaged || ran.code == 0 {
                assert_eq!(ran.code, i32::from(is_damaged));
                return Some(found);
            }
            let jobs: Vec<FsckJob> = self.operate("fsck --jobs").json();
            let unchecked = &jobs.last().unwrap().unchecked_nodes;
            let is_excused = unchecked.iter().all(|name| self.driver.was_harmed(name));
            assert!(ran.code == 1 && !unchecked.is_empty() && is_excused, "{}", ran.stderr);
            None
        })
    }

    /// Waits until no sliver is missing. Meanwhile no blob may be unreadable.
    #[track_caller]
    pub fn await_healed(&self, blobs: &[Blob]) {
        eventually("fsck is clean", || {
            let found = self.fsck();
            assert_eq!((found.blobs, found.unreadable), (blobs.len() as u64, 0));
            found.degraded == 0
        });
    }
}
