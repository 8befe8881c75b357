//! Rolling upgrades.
//!
//! The next release is the program in `SHARDTIDE_TEST_NEXT_PROGRAM`, which `scripts/rolling-trial`
//! builds. Without that it is this program, posing as the next version. That has another version, a
//! migration more, and the other encoding towards its older peers, but its structs are the same.
//! With `--from`, that script puts the last release in this one's place, and this one in the next's.

use std::{env, process::Command, slice::from_ref, thread::sleep, time::Duration};

use ledger::testing::Postgres;
use protocol::{
    ClusterVersion,
    processes::Announce,
    report::{Forecast, NodeState},
    to_coordinator::Advance,
    upgrade::{GetUpgrade, Upgrade},
};
use testkit::fault::Role;
use tokio::runtime::Runtime;
use wire::Network;

use super::eventually;
use crate::harness::{Cluster, Judged, Ledger, Ran, SMALL};

on_both_ledgers!(a_fleet_is_rolled_forwards_and_back_in_mid_change_too_and_no_request_fails);

const REFUSAL: &str = "the program knows only up to";

#[derive(Clone, Copy, PartialEq)]
enum Release {
    This,
    Next,
}

impl Release {
    fn version(self) -> ClusterVersion {
        let is_older = env::var_os("SHARDTIDE_TEST_PROGRAM").is_some();
        let this = ClusterVersion::newest().0 - u16::from(is_older);
        ClusterVersion(this + u16::from(self == Release::Next))
    }

    fn run(self, cluster: &Cluster, args: &str) -> Ran {
        let mut command = match env::var_os("SHARDTIDE_TEST_NEXT_PROGRAM") {
            _ if self == Release::This => return cluster.run(args),
            Some(program) => Command::new(program),
            None => {
                let mut posing = cluster.command("");
                posing.env("SHARDTIDE_TEST_AS_NEXT_VERSION", "1");
                posing
            }
        };
        let ran = Ran::of(command.args(args.split(' ')).current_dir(cluster.path("")));
        cluster.driver.adopt_started().unwrap();
        ran
    }

    fn start(self, cluster: &Cluster, name: &str) {
        self.run(cluster, &format!("local start {name} --dir cluster")).ok();
        eventually("it has reported its version", || {
            let mut all = survey(cluster).processes.into_iter();
            all.any(|it| it.name == name && it.running && it.version == self.version())
        });
    }
}

fn survey(cluster: &Cluster) -> Upgrade {
    cluster.operate("upgrade").json()
}

/// The processes that have the other release, the coordinators first and the gateways last.
fn due_for(cluster: &Cluster, release: Release) -> Vec<String> {
    let (upgrade, listing) = (survey(cluster), cluster.listing());
    let is_due = |name: &String| {
        upgrade.processes.iter().any(|it| it.name == *name && it.version != release.version())
    };
    let roles = [Role::Coordinator, Role::Node, Role::Gateway];
    roles.into_iter().flat_map(|it| listing.names(it)).filter(is_due).collect()
}

fn restart(cluster: &Judged, release: Release, name: &String) {
    let gateway = cluster.listing().names(Role::Gateway).iter().position(|it| it == name);
    if let Some(gateway) = gateway {
        cluster.run.clients.set_drained(gateway, true);
        sleep(Duration::from_secs(1));
    }
    cluster.terminate(from_ref(name));
    release.start(cluster, name);
    if let Some(gateway) = gateway {
        cluster.use_gateway(gateway);
        cluster.run.clients.set_drained(gateway, false);
    }
}

/// One at a time, as docs/upgrading.md says.
fn roll(cluster: &Judged, release: Release, names: impl IntoIterator<Item = String>) {
    for name in names {
        restart(cluster, release, &name);
        cluster.await_full_margin();
    }
}

/// Restarts every process in the middle of a handoff. Nodes can't catch up while that is held up, so
/// each change takes only two, which hold f shards.
fn roll_during_changes(cluster: &Judged, release: Release) {
    while let due @ [_, ..] = &due_for(cluster, release)[..] {
        let (nodes, others): (Vec<_>, Vec<_>) = due.iter().partition(|it| it.starts_with("node-"));
        // The newcomer is not due, and the leaver is restarted while it hands over.
        release.run(cluster, "local add 1 --dir cluster").ok();
        let [anyone] = &cluster.victims();
        cluster.operate(&format!("retire {}", nodes.last().unwrap_or(&anyone))).ok();
        let plan: Forecast = cluster.operate("epoch plan").json();
        assert!(plan.move_bytes > 0, "{plan:?}");
        cluster.during_a_change_held_up(|| {
            let batch = others.iter().take(1).chain(nodes.iter().rev().take(2));
            batch.for_each(|name| restart(cluster, release, name));
            assert!(cluster.status().changing);
        });
        cluster.await_full_margin();
    }
}

fn a_fleet_is_rolled_forwards_and_back_in_mid_change_too_and_no_request_fails(ledger: Ledger) {
    let db = matches!(ledger, Ledger::Postgres).then(Postgres::start);
    let cluster =
        Judged::up(&db.as_ref().map_or(String::new(), |db| format!("--ledger {}", db.url())));
    cluster.gently(|| {
        for release in [Release::Next, Release::This] {
            roll_during_changes(&cluster, release);
            assert_eq!(survey(&cluster).version, Release::This.version());
        }

        // A whole change, with a rebuild, in a fleet that has both.
        roll(&cluster, Release::Next, due_for(&cluster, Release::Next).into_iter().step_by(2));
        let leavers = cluster.victims::<2>();
        cluster.replace(&leavers);
        cluster.kill(&leavers[..1]);
        cluster.during_a_change(|| ());
        cluster.operate("upgrade --finish").fails(1, "don't know version");

        roll(&cluster, Release::Next, due_for(&cluster, Release::Next));
        let finished: Upgrade = cluster.operate("upgrade --finish").json();
        assert_eq!(finished.version, Release::Next.version());
        cluster.masters();
    });
    cluster.judge();
}

#[test]
fn after_the_finish_every_older_process_is_refused_and_a_rebuild_keeps_the_version() {
    let cluster = Judged::up("--nodes 6 --shards 10 --tolerate 2");
    cluster.masters();
    let (late, frozen) = (["node-0".to_owned()], ["coordinator-1".to_owned()]);
    eventually("all are listed", || survey(&cluster).processes.len() == cluster.names().len());
    let mut others = due_for(&cluster, Release::Next);
    others.retain(|it| !late.contains(it) && !frozen.contains(it));
    roll(&cluster, Release::Next, others);
    cluster.kill(&late);
    cluster.freeze(&frozen);
    eventually("both are dead", || {
        survey(&cluster).processes.iter().filter(|it| !it.running).count() == 2
    });
    cluster.operate("upgrade --finish").fails(1, "yet: node-0.");
    cluster.change();
    eventually("it is released", || survey(&cluster).blockers(Release::Next.version()).is_empty());
    cluster.operate("upgrade --finish").ok();
    assert!(cluster.run("events").ok().contains("upgrade --finish"));

    cluster.thaw(&frozen);
    eventually("it says why it does nothing", || cluster.log(&frozen[0]).contains(REFUSAL));
    cluster.terminate(&frozen);
    cluster.local("start coordinator-1").fails(1, REFUSAL);
    // It has never heard of the finish.
    cluster.local("start node-0").fails(1, REFUSAL);
    assert_eq!(cluster.node("node-0").state, NodeState::Dead);
    cluster.terminate(&["node-1".into(), "gateway-2".into()]);
    cluster.local("start node-1").fails(1, "ended at once");
    cluster.assert_logged("node-1", &["can't use", REFUSAL]);
    cluster.local("start gateway-2");
    eventually("it says why it isn't ready", || cluster.log("gateway-2").contains(REFUSAL));

    cluster.terminate(&late);
    for name in ["node-0", "node-1"] {
        Release::Next.start(&cluster, name);
    }
    cluster.restarting_everything(|| {
        std::fs::remove_dir_all(cluster.path("cluster/ledger")).unwrap();
        Release::This.run(&cluster, "ledger rebuild --dir cluster").fails(1, REFUSAL);
        cluster.local("down").ok();
        Release::Next.run(&cluster, "ledger rebuild --dir cluster").ok();
    });
    assert_eq!(survey(&cluster).version, Release::Next.version());
    cluster.judge();
}

fn call_as_this_release<C: protocol::Call>(
    cluster: &Cluster,
    call: &C,
) -> Result<C::Reply, wire::Error> {
    Runtime::new().unwrap().block_on(async {
        let network = Network::new(&cluster.secret().parse().unwrap());
        network.peer(&cluster.coordinator()).call(call).await
    })
}

#[test]
fn an_older_gateway_holds_the_finish_up_from_its_first_announcement() {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 60s"));
    cluster.terminate(&["coordinator-0".into()]);
    Release::Next.start(&cluster, "coordinator-0");
    for run in 0..5 {
        let announce = Announce {
            name: format!("late-{run}"),
            run,
            stopping: false,
            unready: None,
            hosts: vec![],
            can_read: true,
            shedding: None,
            address: None,
            newest_version: Release::This.version(),
        };
        call_as_this_release(&cluster, &announce).unwrap();
        let upgrade = call_as_this_release(&cluster, &GetUpgrade {}).unwrap();
        assert!(upgrade.blockers(Release::Next.version()).contains(&announce.name));
    }
}

#[test]
fn older_processes_reveal_that_a_newer_coordinators_ledger_has_come_up_empty() {
    let cluster = Cluster::up(SMALL);
    cluster.fill();
    cluster.terminate(&["coordinator-0".into()]);
    let ledger = cluster.path("cluster/ledger");
    std::fs::remove_dir_all(&ledger).and_then(|()| std::fs::create_dir(&ledger)).unwrap();
    Release::Next.run(&cluster, "local start coordinator-0 --dir cluster").ok();
    eventually("no second cluster can be founded unasked", || {
        let advanced = call_as_this_release(&cluster, &Advance::default());
        advanced.unwrap_err().to_string().contains("this ledger is empty, but")
    });
}

#[test]
fn a_gateway_is_listed_as_running_by_the_time_that_it_is_ready() {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 60s"));
    for path in ["/readyz", "/readyz/reads", "/readyz"] {
        cluster.terminate(&["gateway-0".into()]);
        cluster.local("start gateway-0").ok();
        eventually("it is ready", || {
            cluster.anonymous(reqwest::Method::GET, path).send().is_ok_and(|it| it.status() == 200)
        });
        let all = call_as_this_release(&cluster, &GetUpgrade {}).unwrap().processes;
        assert!(all.iter().any(|it| it.name == "gateway-0" && it.running), "{all:?}");
    }
}
