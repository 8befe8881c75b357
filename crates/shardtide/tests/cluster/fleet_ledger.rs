//! The ledger that `fleet up` runs under Patroni, with loopback addresses for machines.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::{
    fleet_script::{Machine, script},
    harness::{Cluster, Fault, Ran, eventually, isolated, psql, wait_for},
};

struct Fleet {
    cluster: Cluster,
    net: String,
}

impl Fleet {
    fn pack(ledger_toml: &str) -> Fleet {
        let (cluster, net) = (Cluster::unstarted(), format!("127.252.{}", rand::random::<u8>()));
        // PostgreSQL runs as another user.
        fs::set_permissions(cluster.path(""), fs::Permissions::from_mode(0o755)).unwrap();
        fs::create_dir(cluster.path("fleet")).unwrap();
        let hosts = [0, 1, 2].map(|it| format!("{net}.1{it} ledger coordinator\n"));
        fs::write(cluster.path("fleet/hosts"), hosts.concat()).unwrap();
        fs::write(cluster.path("fleet/ledger.toml"), ledger_toml).unwrap();
        cluster.run("fleet pack fleet machines").ok();
        Fleet { cluster, net }
    }

    fn host(&self, server: usize) -> String {
        format!("{}.1{server}", self.net)
    }

    fn data(&self, server: usize) -> PathBuf {
        self.cluster.path(&format!("data-{server}"))
    }

    fn up(&self, server: usize) -> Option<Server> {
        let args = format!("up machines/{0} data-{server} {0}", self.host(server));
        let machine = Machine(script(&self.cluster, &args).spawn().unwrap());
        Some(Server { machine, pid_file: self.pid_file(server) })
    }

    fn pid_file(&self, server: usize) -> PathBuf {
        self.data(server).join("patroni/postgres/postmaster.pid")
    }

    fn url(&self, server: usize) -> String {
        let password = fs::read_to_string(self.cluster.path("fleet/ledger-password")).unwrap();
        format!("postgres://shardtide:{}@{}:7411/postgres", password.trim(), self.host(server))
    }

    /// Once both others stream from it, and one of them confirms its commits.
    fn primary(&self) -> usize {
        let whole = "SELECT count(*) = 2 AND bool_or(sync_state = 'sync')
                        AND current_setting('synchronous_standby_names') <> '*'
                     FROM pg_stat_replication WHERE state = 'streaming' AND application_name ~ '^127'";
        let is_whole = |it: &usize| psql(&self.url(*it), whole) == "t";
        let primary = wait_for("a primary with two standbys", || (0..3).find(is_whole));
        let mut list = Command::new("patronictl");
        list.arg("-c").arg(self.data(primary).join("patroni/patroni.yml")).arg("list");
        eventually("etcd knows the successor", || {
            Ran::of(&mut list).stdout.contains("Sync Standby")
        });
        primary
    }

    fn create_token(&self, name: &str) -> Ran {
        let all = [0, 1, 2].map(|it| format!("{}:7410", self.host(it))).join(",");
        self.cluster
            .run(&format!("token create {name} --secret-file fleet/secret --coordinators {all}"))
    }

    /// Gives the name of a token that it has made.
    fn commit(&self) -> String {
        wait_for("the ledger commits", || {
            Some(format!("t{}", rand::random::<u64>())).filter(|it| self.create_token(it).code == 0)
        })
    }

    fn assert_has(&self, token: &str) {
        self.commit();
        self.create_token(token).fails(1, "already");
    }
}

fn family(pid: u32) -> Vec<u32> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let children =
        String::from_iter(tasks.flat_map(|it| fs::read_to_string(it.path().join("children"))));
    [pid]
        .into_iter()
        .chain(children.split_whitespace().flat_map(str::parse).flat_map(family))
        .collect()
}

/// It loses its power when it is dropped.
struct Server {
    machine: Machine,
    pid_file: PathBuf,
}

impl Server {
    fn stop(mut self) {
        kill(Pid::from_raw(self.machine.0.id() as i32), Signal::SIGTERM).unwrap();
        assert!(self.machine.0.wait().unwrap().success());
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if self.machine.0.try_wait().unwrap().is_some() {
            return;
        }
        for pid in family(self.machine.0.id()).into_iter().rev() {
            kill(Pid::from_raw(pid as i32), Signal::SIGKILL).ok();
        }
        // PostgreSQL is nobody's child. With its own signal for a crash it frees its shared memory.
        let file = fs::read_to_string(&self.pid_file).unwrap_or_default();
        if let Some(Ok(pid)) = file.lines().next().map(str::parse)
            && fs::read_link(format!("/proc/{pid}/cwd"))
                .is_ok_and(|it| self.pid_file.parent() == Some(&it))
        {
            kill(Pid::from_raw(pid), Signal::SIGQUIT).ok();
        }
    }
}

fn copy(from: &Path, to: &Path) {
    Ran::of(Command::new("cp").arg("-a").args([from, to])).ok();
}

fn curl(args: &str) -> Ran {
    Ran::of(
        Command::new("curl").args(["-sSkf", "--http1.1", "--noproxy", "*"]).args(args.split(' ')),
    )
}

#[test]
fn a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place() {
    let fleet = Fleet::pack("");
    let mut machines = [0, 1, 2].map(|it| fleet.up(it));
    let (first, token) = (fleet.primary(), fleet.commit());

    let (host, tls) = (fleet.host(first), fleet.data(first).join("tls").display().to_string());
    assert_eq!(psql(&format!("{}?sslmode=disable", fleet.url(first)), "SELECT 1"), "");
    for page in ["7412/version", "7413/version", "7414/patroni"] {
        curl(&format!("https://{host}:{page} --cert {tls}/server.pem --key {tls}/server.key")).ok();
        assert_ne!(curl(&format!("https://{host}:{page}")).code, 0, "{page} needs no certificate");
    }
    let dates = ["x509", "-noout", "-startdate", "-in", &format!("{tls}/server.pem")];
    assert!(Ran::of(Command::new("openssl").args(dates)).ok().contains("1975"), "clocks matter");

    machines[first] = None;
    fleet.assert_has(&token);
    fs::remove_dir_all(fleet.data(first)).unwrap();
    machines[first] = fleet.up(first);

    // The next failover takes the new machine's vote in etcd, and its copy of the ledger.
    let (second, token) = (fleet.primary(), fleet.commit());
    assert_ne!(second, first);
    machines[second] = None;
    fleet.assert_has(&token);

    // This primary returns with its disk, to be rewound. Its pid is now another process's.
    let pid = machines[first].as_ref().unwrap().machine.0.id();
    copy(&fleet.pid_file(first), &fleet.pid_file(second));
    fs::write(fleet.pid_file(second), format!("{pid}\n/\n1000000000\n7411\n")).unwrap();
    machines[second] = fleet.up(second);
    assert_ne!(fleet.primary(), second);
}

#[test]
fn a_standby_that_can_no_longer_catch_up_is_copied_anew() {
    let fleet = Fleet::pack("");
    let mut machines = [0, 1, 2].map(|it| fleet.up(it));
    let primary = fleet.url(fleet.primary());
    assert_eq!(psql(&primary, "SHOW checkpoint_timeout"), "30min", "it is tuned");
    machines[2].take().unwrap().stop();
    psql(&primary, "ALTER SYSTEM SET wal_keep_size = 0");
    psql(&primary, "SELECT pg_reload_conf()");
    let needed = psql(&primary, "SELECT pg_walfile_name(pg_current_wal_lsn() + 16777216)");
    eventually("the WAL that it needs has gone", || {
        psql(&primary, "SELECT pg_switch_wal(); CHECKPOINT");
        let oldest = "SELECT min(name) FROM pg_ls_waldir() WHERE length(name) = 24";
        psql(&primary, oldest) > needed
    });
    machines[2] = fleet.up(2);
    fleet.primary();
}

#[test]
fn backups_are_taken_and_pruned_and_one_restores_the_ledger() {
    let fleet = Fleet::pack("backup-every = '5s'\nbackups-kept = 1");
    let machines = [0, 1, 2].map(|it| fleet.up(it));
    assert_eq!(fleet.primary(), 0);
    let token = fleet.commit();
    let backups = || {
        let all = fs::read_dir(fleet.data(2).join("backups").join(fleet.host(2)));
        all.into_iter().flatten().map(|it| it.unwrap().path()).filter(|it| !it.ends_with("draft"))
    };
    let first = wait_for("a standby's backup", || backups().min());
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    eventually("its metric has a later one", || {
        let page = curl(&format!("http://{}:7511/metrics", fleet.host(2))).ok();
        let words = include_str!("../../../../deploy/alerts.yml").split_whitespace();
        for metric in words.filter(|it| it.starts_with("shardtide_ledger_backup_")) {
            assert!(page.contains(&format!("\n{metric} ")), "nothing serves {metric}");
        }
        assert!(page.contains("\nshardtide_ledger_server_down_seconds{"));
        let name = "shardtide_ledger_backup_timestamp_seconds ";
        page.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse::<u64>().unwrap() > now
    });
    eventually("the first has made room", || !first.exists());

    drop(machines);
    for data in (0..3).map(|it| fleet.data(it)) {
        fs::rename(data.join("patroni"), data.join("aside")).unwrap();
    }
    copy(&backups().max().unwrap(), &fleet.data(2).join("ledger"));
    let _machines = [0, 1, 2].map(|it| fleet.up(it));
    assert_eq!(fleet.primary(), 2);
    fleet.assert_has(&token);
}

#[test]
fn the_ledger_starts_and_commits_while_the_storage_for_backups_is_stalled() {
    assert!(rustix::process::geteuid().is_root(), "this test needs root");
    if !isolated() {
        return;
    }
    let fleet = Fleet::pack("backup-dir = '../share'");
    let [share, backing] = ["share", "backing"].map(|it| fleet.cluster.path(it));
    [&share, &backing].into_iter().for_each(|it| fs::create_dir(it).unwrap());
    fs::write(backing.join("mounted"), "").unwrap();
    let mut storage = Command::new("bindfs").arg("-f").args([&backing, &share]).spawn().unwrap();
    let (pid, mounted) = (Pid::from_raw(storage.id() as i32), share.join("mounted"));
    // They are dropped after the storage, whose end frees whatever waits for it.
    let _machines;
    let _storage = Fault(Box::new(move || {
        _ = (storage.kill(), storage.wait(), Command::new("umount").arg("-l").arg(&share).status());
    }));
    eventually("it is mounted", || mounted.exists());

    kill(pid, Signal::SIGSTOP).unwrap();
    _machines = [0, 1, 2].map(|it| fleet.up(it));
    let folder = backing.join(fleet.host(fleet.primary()));
    fleet.commit();
    assert!(!folder.exists());
    kill(pid, Signal::SIGCONT).unwrap();
    eventually("its backups go there", || folder.exists());
}

#[test]
fn an_emptied_standby_is_copied_anew_and_the_ledger_outlives_two_lost_servers() {
    let fleet = Fleet::pack("");
    let mut machines = [0, 1, 2].map(|it| fleet.up(it));
    assert_eq!(fleet.primary(), 0);
    let token = fleet.commit();
    machines[2] = None;
    fleet.assert_has(&token);
    fs::remove_dir_all(fleet.data(2)).unwrap();
    machines[2] = fleet.up(2);
    assert_eq!(fleet.primary(), 0);

    // Only that copy is left. The steps are those of docs/ledger.md.
    let [first, second, last] = machines;
    drop((first, second));
    last.unwrap().stop();
    (0..2).for_each(|it| fs::remove_dir_all(fleet.data(it)).unwrap());
    fs::remove_dir_all(fleet.data(2).join("patroni/etcd")).unwrap();
    fs::remove_file(fleet.data(2).join("patroni/postgres/standby.signal")).unwrap();
    let _machines = [0, 1, 2].map(|it| fleet.up(it));
    assert_eq!(fleet.primary(), 2);
    fleet.assert_has(&token);
}

#[test]
fn a_server_that_has_been_replaced_by_another_name_boots_again_and_takes_nobodys_place() {
    let fleet = Fleet::pack("");
    let mut machines = [0, 1, 2].map(|it| fleet.up(it));
    assert_eq!(fleet.primary(), 0);
    let (token, path) = (fleet.commit(), |it| fleet.cluster.path(it));
    machines[2] = None;
    let hosts = fs::read_to_string(path("fleet/hosts")).unwrap();
    fs::write(path("fleet/hosts"), hosts.replace(&fleet.host(2), &fleet.host(3))).unwrap();
    let its_folder = path("machines").join(fleet.host(2));
    fs::rename(&its_folder, path("old")).unwrap();
    fleet.cluster.run("fleet pack fleet machines").ok();
    fs::rename(path("old"), its_folder).unwrap();
    let _successor = fleet.up(3);
    assert_eq!(fleet.primary(), 0);

    let tls = fleet.data(0).join("tls").display().to_string();
    let list = format!(
        "https://{}:7412/v3/cluster/member/list -d {{}} --cert {tls}/server.pem --key {tls}/server.key",
        fleet.host(0)
    );
    let standbys = "SELECT string_agg(application_name, ' ' ORDER BY application_name)
                    FROM pg_stat_replication WHERE application_name ~ '^127'";
    // With its disk, and then empty.
    for refusal in ["etcd has ended", "isn't listed here"] {
        let mut up = script(&fleet.cluster, &format!("up machines/{0} data-2 {0}", fleet.host(2)));
        let machine = Machine(up.stderr(fs::File::create(path("log")).unwrap()).spawn().unwrap());
        let removed = Server { machine, pid_file: fleet.pid_file(2) };
        eventually(refusal, || fs::read_to_string(path("log")).unwrap().contains(refusal));
        fleet.assert_has(&token);
        let members = curl(&list).ok();
        assert!(members.contains(&fleet.host(3)) && !members.contains(&fleet.host(2)), "{members}");
        assert_eq!(psql(&fleet.url(0), standbys), [1, 3].map(|it| fleet.host(it)).join(" "));
        drop(removed);
        fs::remove_dir_all(fleet.data(2)).unwrap();
    }
}
