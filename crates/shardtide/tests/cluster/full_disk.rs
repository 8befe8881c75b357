//! A machine whose one disk fills to the last byte, with the directories, the ledger and the logs
//! on it.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::symlink,
    path::Path,
};

use protocol::report::NodeState;
use tempfile::TempDir;

use crate::harness::{
    Blob, Cluster, DEAD_AFTER, Running, SMALL, SmallDisk, assert_try_later, code_flags_beside,
    eventually, files, isolated, nodes,
};

const BLOCK: u64 = 4096;

/// In the order in which they have to go.
struct Machine {
    cluster: Cluster,
    _disk: SmallDisk,
    mount_point: TempDir,
}

impl Machine {
    fn up(flags: &str) -> Machine {
        let (cluster, mount_point) = (Cluster::unstarted(), TempDir::new().unwrap());
        let _disk = SmallDisk::mount(mount_point.path(), 256 << 20).unwrap();
        symlink(mount_point.path(), cluster.path("cluster")).unwrap();
        let (dead_after, code) = (DEAD_AFTER.as_secs(), code_flags_beside(flags));
        cluster.local(&format!("up --detach {code} --dead-after {dead_after}s {flags}")).ok();
        Machine { cluster, _disk, mount_point }
    }

    /// Leaves so many blocks free, and no room in the last block of any log.
    fn fill(&self, blocks_left: u64) {
        let append = |path: &Path| File::options().create(true).append(true).open(path).unwrap();
        let mut ballast = append(&self.cluster.path("cluster/ballast"));
        while ballast.write_all(&[0; BLOCK as usize]).is_ok() {}
        for mut log in files(&self.cluster.path("cluster/logs")).iter().map(|path| append(path)) {
            while log.write_all(b".").is_ok() {}
        }
        ballast.set_len(ballast.metadata().unwrap().len() - blocks_left * BLOCK).unwrap();
    }

    fn make_room(&self) {
        fs::remove_file(self.cluster.path("cluster/ballast")).unwrap();
    }

    /// Whether or not the cluster's directory knows of them.
    fn processes(&self) -> usize {
        let commands = fs::read_dir("/proc")
            .unwrap()
            .map(|entry| -> io::Result<_> { fs::read_to_string(entry?.path().join("cmdline")) });
        let directory = self.mount_point.path().to_str().unwrap();
        commands.flatten().filter(|command| command.contains(directory)).count()
    }
}

#[test]
fn a_full_disk_ends_no_process_and_a_change_goes_on_once_there_is_room() {
    if !isolated() {
        return;
    }
    let machine = Machine::up("--nodes 7 --shards 7 --tolerate 2");
    let cluster = &machine.cluster;
    let mut blobs = Vec::from_iter((0..100).map(|_| Blob::random(50_000)));
    blobs.iter().for_each(|blob| drop(cluster.put(blob)));
    let leaving = nodes(0..7);
    cluster.replace(&leaving);
    cluster.begin_held_change();

    machine.fill(0);
    // The upload gives every newcomer a failed write to log.
    let refused = Blob::random(2_000_000);
    assert_try_later(cluster.try_put(&refused).unwrap());
    cluster.read_back(&blobs);
    machine.make_room();

    assert_eq!(machine.processes(), cluster.names().len());
    cluster.operate("repair-rate 50MB").ok();
    cluster.await_state(&leaving, NodeState::Retired);
    cluster.wipe(&leaving);
    cluster.put(&refused);
    blobs.push(refused);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn on_a_full_disk_a_process_starts_or_says_why_not_and_is_never_lost_track_of() {
    if !isolated() {
        return;
    }
    // So many that the list of them needs more room than one's configuration does.
    let machine = Machine::up("--nodes 24");
    let cluster = &machine.cluster;
    cluster.put(&Blob::random(100_000));
    cluster.wipe(&nodes(1..2));
    // Nobody else is to take the room. A coordinator that is killed leaves the ledger its files.
    cluster.kill(&["coordinator-0".into()]);
    cluster.local("down").ok();

    for name in ["coordinator-0", "node-0", "node-1"] {
        let starts = |blocks_left| {
            machine.fill(blocks_left);
            let ran = cluster.local(&format!("start {name}"));
            let started = ran.code == 0;
            if !started {
                let said = |why| ran.stderr.contains(why);
                assert!(said("No space left") || said("is the disk full?"), "{}", ran.stderr);
            }
            assert_eq!(machine.processes(), usize::from(started), "with {blocks_left} blocks");
            cluster.local("down").ok();
            started
        };
        assert!(!starts(0) && (1..20).any(starts));
    }
    machine.make_room();
    cluster.local("up --detach").ok();
    eventually("fsck is clean", || cluster.fsck().degraded == 0);
}

/// Its log is on another disk than its directory, as it often is.
#[test]
fn a_process_whose_log_is_full_runs_and_exits_as_any_other() {
    let cluster = Cluster::up(SMALL);
    let full = || File::options().write(true).open("/dev/full").unwrap();
    let names = ["coordinator-0", "gateway-0", "node-0"].map(String::from);
    cluster.kill(&names);
    let command = |name: &String| {
        let role = cluster.process(name).role;
        let mut command = cluster.command(&format!("{role} --config cluster/config/{name}.toml"));
        command.stdout(full()).stderr(full());
        command
    };
    let _running = names.each_ref().map(|name| Running::of(&mut command(name)));
    // With this one gone, no upload can do without the other.
    cluster.kill(&nodes(1..2));
    let blob = Blob::random(100_000);
    eventually("it is saved", || cluster.try_put(&blob).is_ok_and(|got| got.status().is_success()));
    assert_eq!(command(&names[2]).status().unwrap().code(), Some(1), "its directory is in use");
}
