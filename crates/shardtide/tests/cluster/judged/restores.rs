//! The ledger is put back to a backup that lacks something, while clients keep asking for that.
//! It must deny nothing and take no write until it has been rebuilt.

use std::{
    slice::from_ref,
    thread::{self, sleep},
    time::Duration,
};

use drill::{
    clients::{ADMIN, Ask, Wire, catalog_workload::BUCKET, put_name, read, upload},
    now,
};
use ledger::testing::Scratch;
use protocol::{catalog::BlobReferences, report::NodeState};
use rand::seq::SliceRandom;
use reqwest::Method;
use testkit::{
    fault::Role,
    history::{Blob, Conditions, Event, Manner, Outcome, Request},
};

use super::eventually;
use super::losses::advance_in_vain;
use crate::harness::{DEAD_AFTER, Judged, Ledger, draw, pause};

on_both_ledgers!(the_ledger_is_lost_under_load, nothing_stops_for_a_restore);

/// Who stops at the instant at which the ledger is lost.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stopping {
    Nobody,
    Coordinators,
    /// The gateways too. One that has never looked a blob up has only the ledger to go by.
    Front,
    /// The nodes too. They return slowly, and f shards not at all.
    Everyone,
}

struct Restore {
    cluster: Judged,
    db: Scratch,
    /// From before any backup.
    old: Blob,
    /// How long the restored ledger is left as it is, once the nodes have returned.
    unrecovered: Duration,
}

impl Restore {
    fn up(ledger: Ledger) -> Restore {
        let db = match ledger {
            Ledger::Sqlite => Scratch::sqlite(),
            Ledger::Postgres => Scratch::postgres(),
        };
        let cluster = Judged::up(&format!("--ledger {}", db.url()));
        Restore { old: cluster.save(1000), cluster, db, unrecovered: DEAD_AFTER.mul_f64(1.5) }
    }

    /// The ledger forgets what `forgotten` does. That is given the nodes in the order in which they
    /// will return, and says whether a client was told of anything. Clients then `ask` until the
    /// ledger is recovered.
    fn forget(
        &self,
        stopping: Stopping,
        forgotten: impl FnOnce(&[String]) -> bool,
        ask: &(dyn Fn() + Sync),
    ) {
        let Restore { cluster, db, old, .. } = self;
        let (listing, retired) = (cluster.listing(), cluster.in_state(NodeState::Retired));
        let mut nodes =
            [NodeState::Active, NodeState::Retiring].map(|it| cluster.in_state(it)).concat();
        nodes.shuffle(&mut draw::dice());
        let names = |role, from| if stopping >= from { listing.names(role) } else { vec![] };
        let front = [
            names(Role::Coordinator, Stopping::Coordinators),
            names(Role::Gateway, Stopping::Front),
        ]
        .concat();

        let backup = now();
        db.back_up();
        let conditions =
            if forgotten(&nodes) { Conditions::LedgerBehind } else { Conditions::Degraded };
        let lost = now();
        cluster
            .driver
            .kill(&[&front[..], &names(Role::Node, Stopping::Everyone)].concat())
            .unwrap();
        db.restore();
        cluster.start(&front);

        let save = || _ = cluster.once(upload(&cluster.blob(1000), Manner::Plain));
        // These need no node, and might bring the backup level with what the nodes remember.
        let edit = || {
            cluster.once(Request::Hold { blob: old.clone(), holder: "ann".into() });
            cluster.once(Request::DeleteName { name: format!("{BUCKET}/none") });
            (conditions == Conditions::LedgerBehind).then(|| cluster.ask(advance_in_vain()));
        };
        let wait = || {
            if stopping == Stopping::Everyone {
                for (place, name) in nodes[..nodes.len() - 2].iter().enumerate() {
                    sleep(if matches!(place, 0 | 2) {
                        DEAD_AFTER.mul_f64(1.3)
                    } else {
                        Duration::ZERO
                    });
                    cluster.start(from_ref(name));
                }
            }
            sleep(self.unrecovered);
        };
        cluster.run.period(conditions, || cluster.meanwhile(&[ask, ask, ask, &save, &edit], wait));

        // A gateway that can't be reached denies nothing, and the rebuild would hide that.
        for gateway in 0..3 {
            let health = Ask::other(Wire::native(Method::GET, "/healthz"), &[Outcome::Done]);
            assert!(cluster.ask(health.via(gateway)).is_success());
        }
        // The other cases catch up.
        let way = if stopping == Stopping::Everyone { "--scan" } else { "" };
        cluster.restarting_everything(|| {
            cluster.run(&format!("ledger rebuild --dir cluster --abandon-fragments {way}")).ok()
        });
        let record = |event| cluster.driver.recorder.record(event);
        record(Event::Period { from: lost, to: now(), conditions: Conditions::Degraded });
        record(Event::Recovered { backup, at: now() });
        assert_eq!(cluster.listing().gateways, listing.gateways);
        cluster.await_full_margin();
        // A local rebuild starts the retired nodes too, and they need a moment to join.
        sleep(DEAD_AFTER);
        assert!(retired.iter().all(|name| cluster.node(name).state == NodeState::Retired));
    }

    fn save(&self, blob: &Blob) -> bool {
        self.cluster.once(upload(blob, Manner::Plain)).is_success()
    }

    /// If this were refused, the restored ledger would be free to take writes.
    fn must_save(&self, blob: &Blob) -> bool {
        self.cluster.must(upload(blob, Manner::Plain)).is_success()
    }
}

/// The nodes and the gateways never stop. This once went unnoticed, and the blob was erased.
#[test]
fn the_backup_lacks_one_blob_and_only_the_coordinators_stop() {
    the_backup_lacks_one_blob(Stopping::Coordinators);
}

#[test]
fn the_backup_lacks_one_blob_and_the_gateways_forget_it_too() {
    the_backup_lacks_one_blob(Stopping::Front);
}

/// The first nodes to return were asleep, and have seen nothing that the backup lacks.
#[test]
fn the_backup_lacks_one_blob_and_everyone_stops() {
    the_backup_lacks_one_blob(Stopping::Everyone);
}

fn the_backup_lacks_one_blob(stopping: Stopping) {
    let restore = Restore::up(Ledger::Sqlite);
    let (cluster, blob) = (&restore.cluster, restore.cluster.blob(100_000));
    // A rebuild once forgot that a wiped node was retired.
    cluster.replace(&cluster.victims::<1>());
    cluster.recover();
    pause(3.0);
    let save = |nodes: &[String]| {
        (stopping == Stopping::Everyone).then(|| cluster.freeze(&nodes[..2]));
        restore.must_save(&blob)
    };
    restore.forget(stopping, save, &|| _ = cluster.once(read(&blob)));
    cluster.judge();
}

/// The backup is made, and everything is killed, while eight clients upload flat out.
fn the_ledger_is_lost_under_load(ledger: Ledger) {
    let restore = Restore::up(ledger);
    let cluster = &restore.cluster;
    let (stopping, saved) = (
        if draw::any() { Stopping::Front } else { Stopping::Everyone },
        parking_lot::Mutex::new(vec![]),
    );
    let upload_until_refused = || {
        for blob in (0..5000).map(|_| cluster.blob(3000)).take_while(|blob| restore.save(blob)) {
            saved.lock().push(blob);
        }
    };
    let read_the_newest = || {
        let blob = saved.lock().iter().nth_back(draw::among(0..12)).cloned();
        blob.map(|blob| cluster.once(read(&blob)));
    };
    thread::scope(|scope| {
        (0..8).for_each(|_| _ = scope.spawn(upload_until_refused));
        pause(2.0);
        let save = |_: &[String]| restore.must_save(&cluster.blob(3000));
        restore.forget(stopping, save, &read_the_newest);
    });
    cluster.judge();
}

fn nothing_stops_for_a_restore(ledger: Ledger) {
    let restore = Restore::up(ledger);
    let (cluster, blobs) = (&restore.cluster, [(); 10].map(|()| restore.cluster.blob(100_000)));
    let ask = || _ = cluster.once(read(&blobs[draw::among(0..10)]));
    let save = |_: &[String]| blobs.iter().all(|blob| restore.must_save(blob));
    cluster.meanwhile(&[&ask, &ask], || restore.forget(Stopping::Nobody, save, &ask));
    cluster.judge();
}

/// A copy makes a name and no certificate.
#[test]
fn the_backup_lacks_a_name_and_everyone_stops() {
    assert!(a_name_is_forgotten(Stopping::Everyone, |_, _| ()), "the backup lacked nothing");
}

#[test]
fn the_backup_lacks_a_name_and_the_nodes_never_stop() {
    assert!(a_name_is_forgotten(Stopping::Front, |_, _| ()), "the backup lacked nothing");
}

/// The name may be refused, but not given and then denied.
#[test]
fn only_the_nodes_that_never_return_could_hear_of_a_name() {
    a_name_is_forgotten(Stopping::Everyone, |cluster, nodes| {
        cluster.freeze(&nodes[..nodes.len() - 2])
    });
}

/// Returns whether the name was given.
fn a_name_is_forgotten(stopping: Stopping, before: fn(&Judged, &[String])) -> bool {
    let restore = Restore::up(Ledger::Sqlite);
    let (cluster, blob) = (&restore.cluster, restore.cluster.blob(9000));
    let (source, name) = (format!("{BUCKET}/source"), format!("{BUCKET}/copy"));
    cluster.must(put_name(&source, &blob));
    pause(3.0);
    let mut named = false;
    let copy = |nodes: &[String]| {
        before(cluster, nodes);
        named = cluster.once(Request::CopyName { source, name: name.clone(), blob }).is_success();
        named
    };
    let ask = || cluster.once(Request::ReadName { name: name.clone() });
    restore.forget(stopping, copy, &|| _ = ask());
    eventually("the name is read after the rebuild", || {
        matches!(ask().answer.outcome, Outcome::Done | Outcome::NotFound)
    });
    cluster.judge();
    named
}

#[test]
fn the_backup_lacks_a_hold_and_everyone_stops() {
    the_backup_lacks_a_hold(Stopping::Everyone);
}

#[test]
fn the_backup_lacks_a_hold_and_the_nodes_never_stop() {
    the_backup_lacks_a_hold(Stopping::Front);
}

/// By the backup, the blob's grace period is about to end.
fn the_backup_lacks_a_hold(stopping: Stopping) {
    let restore = Restore { unrecovered: Duration::from_secs(12), ..Restore::up(Ledger::Sqlite) };
    let cluster = &restore.cluster;
    cluster.operate("retention --grace 8s").ok();
    let blob = cluster.save(100_000);
    cluster.must(Request::Release { blob: blob.clone(), holder: ADMIN.into() });
    let hold = |_: &[String]| {
        cluster.must(Request::Hold { blob: blob.clone(), holder: ADMIN.into() }).is_success()
    };
    let ask =
        || _ = [Request::References { blob: blob.clone() }, read(&blob)].map(|it| cluster.once(it));
    restore.forget(stopping, hold, &ask);
    let found: BlobReferences = cluster.operate(&format!("stat {}", blob.id)).json();
    assert!(found.holds.contains(&ADMIN.into()), "{found:?}");
    cluster.audit([read(&blob)]);
    cluster.judge();
}

/// Every node is replaced while it sleeps, a blob is saved as soon as it can be, and only the old
/// nodes return.
#[test]
fn the_backup_lacks_a_switch() {
    let restore = Restore::up(Ledger::Sqlite);
    let (cluster, blob) = (&restore.cluster, restore.cluster.blob(100_000));
    let old = cluster.in_state(NodeState::Active);
    cluster.replace(&old);
    let switch = |_: &[String]| {
        cluster.run.period(Conditions::Degraded, || {
            cluster.freeze(&old);
            cluster.operate("epoch advance").ok();
            // For the gateways and the newcomers to hear of it.
            sleep(Duration::from_millis(800));
            thread::scope(|scope| {
                let saved = scope.spawn(|| restore.save(&blob));
                // Within dead-after: once they count as dead, the documents promise nothing.
                sleep(Duration::from_millis(800));
                (!saved.is_finished()).then(|| cluster.thaw(&old));
                saved.join().unwrap();
            })
        });
        // The backup lacks the switch, whether or not the blob was saved.
        true
    };
    restore.forget(Stopping::Everyone, switch, &|| _ = cluster.once(read(&blob)));
    eventually("the old nodes are retired", || cluster.in_state(NodeState::Retiring).is_empty());
    cluster.judge();
}
