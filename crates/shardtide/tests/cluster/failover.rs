//! The ledger's own failure, on the three servers that `scripts/ha-ledger` starts, and a coordinator
//! that freezes with its lock.

use std::{
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use ledger::testing::Postgres;
use nix::{sys::signal::Signal, unistd::Pid};
use parking_lot::Mutex;
use reqwest::Method;

use crate::harness::{
    Blob, Cluster, Fault, Over, SMALL, Server, Servers, SqlProxy, assert_try_later, draw,
    eventually, isolated, nodes, psql, signal, wait_for,
};

/// Runs `work` while no upload may fail, no blob that the gateway has looked up may be refused,
/// and no other blob may be denied. Then checks every blob that was saved.
fn under_watch(cluster: &Cluster, work: impl FnOnce(&dyn Fn())) {
    let mut blobs = cluster.fill();
    cluster.read_back(&blobs);
    let (known, over) = (blobs.clone(), AtomicBool::new(false));
    let saved = Mutex::new(vec![known[0].clone()]);
    let repeat = |step: &dyn Fn()| {
        while !over.load(Relaxed) {
            step();
            thread::sleep(Duration::from_millis(30));
        }
    };
    let upload = || {
        let blob = Blob::random(draw::among(1..50_000));
        cluster.put(&blob);
        saved.lock().push(blob);
    };
    let read_known = || cluster.read_back(&known[draw::among(..3usize)..][..1]);
    let ask_for_newest = || {
        let path = format!("{}/certificate", saved.lock().last().unwrap().path());
        let status = cluster.request(Method::GET, &path).send().unwrap().status();
        assert!(status == 200 || status == 503, "{status} for a certified blob");
    };
    thread::scope(|scope| {
        let _end = Over(&over);
        let steps: [&(dyn Fn() + Sync); 5] =
            [&upload, &upload, &upload, &read_known, &ask_for_newest];
        let editors = steps.map(|step| scope.spawn(move || repeat(step)));
        work(&|| {
            let before = saved.lock().len();
            eventually("uploads go on", || {
                assert!(!editors.iter().any(|editor| editor.is_finished()), "an editor failed");
                saved.lock().len() >= before + 10
            });
        });
    });
    blobs.extend(saved.into_inner());
    blobs.sort_by_key(|blob| blob.id.clone());
    blobs.dedup_by_key(|blob| blob.id.clone());
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

fn survives(fault: fn(&Server) -> Fault) {
    if !isolated() {
        return;
    }
    let servers = Servers::start();
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", servers.url));
    under_watch(&cluster, |uploads_go_on| {
        cluster.replace(&nodes(0..2));
        cluster.begin_held_change();
        let primary = servers.primary();
        uploads_go_on();
        let (fault, began) = (fault(&primary), Instant::now());
        eventually("another server takes over", || servers.has_replaced(&primary));
        uploads_go_on();
        eprintln!("uploads went on after {:.1?}", began.elapsed());
        drop(fault);
        uploads_go_on();
        cluster.let_finish();
    });
}

#[test]
fn the_primary_is_killed() {
    survives(Server::kill);
}

#[test]
fn the_primary_freezes_and_thaws() {
    survives(Server::freeze);
}

#[test]
fn the_primary_is_cut_off_from_its_standbys() {
    survives(Server::cut_off);
}

/// Nobody promotes the standby, so the outage outlasts any wait.
#[test]
fn a_standby_finds_blobs_while_there_is_no_primary_but_denies_none() {
    let primary = Postgres::start();
    let standby = primary.standby();
    psql(&primary.url(), "ALTER SYSTEM SET synchronous_standby_names = '*'");
    psql(&primary.url(), "SELECT pg_reload_conf()");
    eventually("the standby is synchronous", || {
        psql(&primary.url(), "SELECT sync_state FROM pg_stat_replication").trim() == "sync"
    });
    let url = Postgres::url_of(&[primary.dir(), standby.dir()]);
    let cluster = Cluster::up(&format!("{SMALL} --ledger {url}"));
    let blob = Blob::random(100_000);
    cluster.put(&blob);

    drop(primary);
    eventually("it is served", || cluster.get(&blob).status() == 200);
    cluster.read_back(&[blob]);
    assert_try_later(cluster.get(&Blob::random(1000)));
}

#[test]
fn a_coordinator_freezes_while_it_holds_the_lock() {
    let db = Postgres::start();
    let proxy = SqlProxy::to(&db);
    let cluster = Cluster::up(&format!("--coordinators 2 --ledger {}", proxy.url()));
    under_watch(&cluster, |uploads_go_on| {
        cluster.replace(&nodes(0..2));
        cluster.begin_held_change();
        // One is caught at its first statement, and the other after it has read and written.
        let statements = ["UPDATE head SET (wall_ms", "INSERT INTO documents"];
        for (name, statement) in ["coordinator-0", "coordinator-1"].into_iter().zip(statements) {
            let pid = Pid::from_raw(cluster.process(name).pid);
            let _frozen = Fault(Box::new(move || signal(&[pid], Signal::SIGCONT)));
            let has_the_lock = proxy.inject_before(
                pid,
                move |sql| {
                    sql.contains(statement) && !sql.split([' ', ';', '\n']).any(|it| it == "COMMIT")
                },
                move || signal(&[pid], Signal::SIGSTOP),
            );
            assert!(has_the_lock, "{name} has no transaction open after {statement}");
            uploads_go_on();
        }
        uploads_go_on();
        cluster.let_finish();
    });
}

fn status_of(pid: Pid) -> String {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default()
}

/// Whether it is that coordinator or its writer.
fn is_part_of(coordinator: Pid, pid: Pid) -> bool {
    pid == coordinator || status_of(pid).contains(&format!("PPid:\t{coordinator}\n"))
}

/// The process that has SQLite's lock for writing, if that is part of this coordinator.
fn holder_for(coordinator: Pid) -> Option<Pid> {
    let holder = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "POSIX", _, "WRITE", pid, _, "120", _] => pid.parse().ok().map(Pid::from_raw),
        _ => None,
    };
    let locks = fs::read_to_string("/proc/locks").unwrap();
    locks.lines().filter_map(holder).find(|&pid| is_part_of(coordinator, pid))
}

/// Freezes a coordinator in the middle of a transaction. Also gives the process that has the lock.
fn catch_in_a_transaction(cluster: &Cluster, name: &str) -> (Fault, Pid) {
    let (pid, began) = (Pid::from_raw(cluster.process(name).pid), Instant::now());
    let holder_after = |ms| {
        thread::sleep(Duration::from_millis(ms));
        holder_for(pid)
    };
    loop {
        assert!(began.elapsed() < Duration::from_secs(120), "it was never caught with the lock");
        thread::sleep(Duration::from_micros(draw::among(0..2000)));
        signal(&[pid], Signal::SIGSTOP);
        let frozen = Fault(Box::new(move || signal(&[pid], Signal::SIGCONT)));
        if let Some(holder) =
            holder_after(0).and_then(|_| holder_after(20)).and_then(|_| holder_after(200))
        {
            return (frozen, holder);
        }
    }
}

#[test]
fn a_coordinator_freezes_in_a_transaction_on_sqlite() {
    let cluster = Cluster::up("--coordinators 2");
    under_watch(&cluster, |uploads_go_on| {
        cluster.replace(&nodes(0..2));
        cluster.begin_held_change();
        let frozen = catch_in_a_transaction(&cluster, "coordinator-0");
        uploads_go_on();
        drop(frozen);

        // Now all of the other is frozen, as when its service is paused.
        let (frozen, holder) = catch_in_a_transaction(&cluster, "coordinator-1");
        nix::sys::signal::kill(holder, Signal::SIGSTOP).ok();
        uploads_go_on();
        drop(frozen);

        // It has survived, and can do alone.
        let first = Pid::from_raw(cluster.process("coordinator-0").pid);
        signal(&[first], Signal::SIGSTOP);
        let frozen = Fault(Box::new(move || signal(&[first], Signal::SIGCONT)));
        uploads_go_on();
        drop(frozen);
        cluster.let_finish();
    });
}

/// Whoever copies that file alone has all of the ledger.
#[test]
fn a_coordinator_that_is_stopped_leaves_sqlite_in_one_file() {
    let cluster = Cluster::up("");
    cluster.put(&Blob::random(1000));
    let coordinator = Pid::from_raw(cluster.process("coordinator-0").pid);
    signal(&[coordinator], Signal::SIGTERM);
    let ledger = cluster.process("node-0").data_dir.join("../../ledger");
    eventually("the log is gone", || fs::read_dir(&ledger).unwrap().count() == 1);
}

/// A checkpoint follows a commit. After a backup has kept the log from being reused, it can take
/// longer than a transaction may.
#[test]
fn a_slow_checkpoint_on_sqlite_is_let_finish() {
    let cluster = Cluster::up("");
    let coordinator = Pid::from_raw(cluster.process("coordinator-0").pid);
    let ledger = cluster.process("node-0").data_dir.join("../../ledger/ledger.db");
    let pids = fs::read_dir("/proc").unwrap().flatten();
    let pids = pids.filter_map(|it| it.file_name().to_str()?.parse().ok().map(Pid::from_raw));
    let traced = Vec::from_iter(pids.filter(|&pid| is_part_of(coordinator, pid)));

    let mut strace = Command::new("strace");
    strace
        .args(["--follow-forks", "--quiet=attach", "--trace=fsync", "--output"])
        .arg(cluster.path("syncs"));
    strace.args(["--inject=fsync:delay_enter=6s", "--trace-path"]);
    strace.arg(ledger.canonicalize().unwrap());
    let mut strace =
        strace.args(traced.iter().map(|pid| format!("--attach={pid}"))).spawn().unwrap();
    let slow = Fault(Box::new(move || _ = (strace.kill(), strace.wait())));
    eventually("strace has attached", || {
        traced.iter().all(|&pid| !status_of(pid).contains("TracerPid:\t0"))
    });

    let long_log = "PRAGMA wal_autocheckpoint = 0; CREATE TABLE filler AS SELECT zeroblob(6000000)";
    let mut sqlite = Command::new("sqlite3");
    assert!(
        sqlite.arg(&ledger).args([".timeout 60000", long_log]).output().unwrap().status.success()
    );
    eventually("the checkpoint has finished", || {
        let syncs = fs::read_to_string(cluster.path("syncs")).unwrap();
        assert!(!syncs.contains("SIGKILL"), "the next commit would begin it again: {syncs}");
        syncs.contains("= 0 (DELAYED)")
    });
    drop(slow);
    cluster.put(&Blob::random(1000));
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    /// The shortest that a packaged fleet was measured to be without a primary, once it had lost one.
    const FAILOVER: Duration = Duration::from_secs(28);

    #[test]
    fn an_upload_waits_for_as_long_as_a_failover_takes() {
        let db = Postgres::start();
        let cluster = Cluster::up(&format!("--ledger {}", db.url()));
        cluster.put(&Blob::random(1000));
        let status = thread::scope(|scope| {
            let mut upload = None;
            db.while_crashed(|| {
                let put = || cluster.try_put(&Blob::random(1000)).unwrap().status();
                let (upload, began) = (upload.insert(scope.spawn(put)), Instant::now());
                eventually("it is over", || upload.is_finished() || began.elapsed() > FAILOVER);
            });
            upload.unwrap().join().unwrap()
        });
        expect_failure("ledger-lost", "it got 503", || {
            assert!(status.is_success(), "it got {status}")
        });
    }

    #[test]
    fn a_frozen_writer_keeps_sqlite_from_no_coordinator_in_another_container() {
        if !isolated() {
            return;
        }
        let cluster = Cluster::up("");
        let (_frozen, holder) = wait_for("the writer is frozen with the lock", || {
            let (frozen, holder) = catch_in_a_transaction(&cluster, "coordinator-0");
            nix::sys::signal::kill(holder, Signal::SIGSTOP).ok()?;
            let thaw = move || _ = nix::sys::signal::kill(holder, Signal::SIGCONT);
            let frozen = (Fault(Box::new(thaw)), frozen);
            let has_the_lock = || holder_for(holder).is_some();
            eventually("it stops", || status_of(holder).contains("(stopped)") || !has_the_lock());
            has_the_lock().then_some((frozen, holder))
        });
        fs::write(cluster.path("secret"), cluster.secret()).unwrap();
        let other = cluster.command(
            "coordinator --ledger sqlite://cluster/ledger/ledger.db --secret-file secret \
             --listen 127.0.0.1:0",
        );
        let mut container = Command::new("unshare");
        container.args(["--pid", "--fork", "--kill-child", "--mount-proc"]);
        container.arg(other.get_program()).args(other.get_args()).current_dir(cluster.path(""));
        let log = cluster.path("other.log");
        let mut other = container.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
        let _end = Fault(Box::new(move || _ = other.kill().and_then(|()| other.wait())));
        let is_locked_out = || fs::read_to_string(&log).unwrap().contains("database is locked");
        eventually("it has tried", || is_locked_out() || holder_for(holder).is_none());
        expect_failure("recovery-10", "still has the lock", || {
            assert!(holder_for(holder).is_none(), "the frozen writer still has the lock")
        });
    }
}
