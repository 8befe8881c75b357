#!/usr/bin/env python3
"""A fleet of 8a78b3d5 ($OLD_SHARDTIDE) rolls to this program, back, and forward again, by the manual's steps, each time in a change and in another order.
It finishes the upgrade, loses its primary twice, and is rebuilt from a backup that 8a78b3d5 took. Editors, a mirror and a follower of the events run until
the rebuild. A wrong answer counts unless a process of 8a78b3d5 was running, which has bugs of its own. It takes a quarter of an hour."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import machines
import packaged_rig
from base import OLD, PROGRAM, SetUp, say
from machines import main, sh, until
from modelled_load import BUCKETS, Editors, client, read
from packaged_rig import LEDGERS, Fleet, within

GATEWAYS, MIXED = ["g1", "g2"], "with 8a78b3d5"


class Rolled(Fleet):
    def use(self, program):
        """For the operator's commands, and for every machine that starts from now on."""
        self.program = machines.PROGRAM = packaged_rig.PROGRAM = program

    def storage(self):
        return [it for it in self.lines if it.startswith("s") and it in self.site.procs]

    def restart(self, host):
        self.down(host)
        self.up(host)

    def begin_a_change(self):
        site, new = self.site, f"s{len(self.lines)}"
        self.leaver, self.lines[new] = self.storage()[0], "nodes=2"
        self.pack()
        self.up(new)
        until("the new nodes", lambda: sum(it["state"] == "joining" for it in site.status()["nodes"]) == 2)
        until("a slow change", lambda: site.cli("settings", "repair-rate", "100KB"))
        until("a retirement", lambda: site.cli("retire", "--machine", self.ip(self.leaver)))
        until("a change", lambda: site.cli("epoch", "advance"))

    def end_the_change(self):
        say("the change is", "still going on" if until("status", self.site.status)["changing"] else "over")
        until("a faster change", lambda: self.site.cli("settings", "repair-rate", "100MB"))
        self.site.whole(180)
        self.down(self.leaver)

    def roll_ledgers(self):
        primary, standby, other = self.settled()
        for host in other, standby, primary:
            if host == primary:
                self.patronictl(primary, "switchover", "--force", "--candidate", self.ip(self.settled()[1]))
                until("the switchover", lambda: self.settled()[0] != primary)
            self.restart(host)
            self.settled(120)
            until("status", self.site.status)

    def joins(self, host):
        return sum(map(self.site.log(host).count, ["joined cluster", "this node has retired"]))

    def roll_nodes(self):
        for host in self.storage():
            ip = self.ip(host)
            until("maintenance", lambda ip=ip: self.site.cli("maintenance", "--machine", ip), 120)
            joins = self.joins(host)
            self.restart(host)
            until("the nodes", lambda host=host, joins=joins: self.joins(host) >= joins + 2)
            until("its end", lambda ip=ip: self.site.cli("maintenance", "--end", "--machine", ip))

    def roll_gateways(self):
        for host in GATEWAYS:
            self.restart(host)
            until("the gateway", lambda host=host: self.site.http("GET", "/readyz", gateway=host)[0] == 200)

    def roll(self, program, *steps):
        self.begin_a_change()
        self.use(program)
        for step in steps:
            step()
            say(step.__name__, "to", Path(program).name, "in a change" if until("status", self.site.status)["changing"] else "")
            time.sleep(5)
        self.end_the_change()

    def rebuild(self, backup):
        site, storage = self.site, self.storage()
        self.down(*GATEWAYS, *storage, *LEDGERS)
        for host in LEDGERS:
            (self.data(host) / "patroni").rename(self.data(host) / "aside")
        sh("cp", "-a", backup, self.data("db2") / "ledger")
        os.environ["SHARDTIDE_ONLY"] = "ledger,node"
        self.up(*LEDGERS, *storage)
        del os.environ["SHARDTIDE_ONLY"]
        self.settled(120)
        command = ["ledger", "rebuild", "--config", f"{self.data('db1')}/coordinator.toml", "--secret-file", f"{self.dir}/fleet/secret",
                   "--nodes", ",".join(f"{self.ip(it)}:{port}" for it in storage for port in (7420, 7421))]
        done = site.cli(*command, check=False, timeout=300)
        if done.returncode and "--abandon-fragments" in done.stderr:
            done = site.cli(*command, "--abandon-fragments", check=False, timeout=300)
        say("the rebuild says:", done.stderr[-1500:], done.stdout[-1500:])
        if done.returncode:
            raise SetUp("the rebuild was refused")
        self.down(*LEDGERS, *storage)
        self.up(*LEDGERS, *storage, *GATEWAYS)
        until("an upload", lambda: site.put(b"after the rebuild"), 180)


def follow(site, name, *words):
    env = {"SHARDTIDE_ENDPOINT": ",".join(f"http://{site.machines[it].ip}:7400" for it in GATEWAYS), "SHARDTIDE_TOKEN": site.token, "XDG_STATE_HOME": site.dir}
    with open(f"{site.dir}/logs/{name}.log", "w") as out, open(f"{site.dir}/logs/{name}-errors.log", "w") as errors:
        return subprocess.Popen([PROGRAM, *words, "--follow"], env=os.environ | env, stdout=out, stderr=errors)


def start_the_mirror(site):
    sh(PROGRAM, "local", "up", "--dir", f"{site.dir}/copy", "--nodes", "10", "--detach")
    copy = json.loads(Path(f"{site.dir}/copy/cluster.json").read_text())
    s3 = client(copy["s3"]["endpoints"][0], "KEY_ID={access_key} KEY={secret_key}".format(**copy["s3"]))
    for bucket in BUCKETS:
        s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=bucket == "locked")
    s3.put_bucket_versioning(Bucket="versioned", VersioningConfiguration={"Status": "Enabled"})
    return s3, [follow(site, f"mirror-{it}", "mirror", f"s3://{it}", "--delete", "--to", copy["gateways"][0], "--to-token", copy["token"]) for it in BUCKETS]


def plan(site, bucket):
    done = site.cli("undelete", f"s3://{bucket}", "--dry-run", "--json", check=False)
    if done.returncode and "which version is wanted" not in done.stderr:
        raise SetUp(done.stderr)
    return done.stdout.splitlines()


def shown(site):
    """What a rebuild must leave as it is, besides the keys."""
    plans = {it: plan(site, it) for it in BUCKETS}
    return plans | {f"events of {it}": site.cli("events", f"s3://{it}", "--json").stdout.splitlines() for it in BUCKETS}


def case(site):
    if not OLD:
        raise SetUp("set OLD_SHARDTIDE")
    machines.PROGRAM = OLD
    lines = dict.fromkeys(LEDGERS, "ledger coordinator") | dict.fromkeys(GATEWAYS, "gateway") | {f"s{it}": "nodes=2" for it in range(5, 12)}
    fleet = Rolled(site, lines, coordinator='shards = 30\ntolerate = 6\ncode = "grid"\n', ledger='backup-every = "40s"\nbackups-kept = 2\n')
    fleet.use(OLD)
    fleet.found()
    for _ in range(5):
        until("enough for a change to last", lambda: site.put(os.urandom(8_000_000)))
    editors, wrong = Editors(site), []
    editors.phase = MIXED
    copy, followers = start_the_mirror(site)
    followers.append(follow(site, "events", "events", "--json"))
    earlier = set(fleet.data("db3").glob("backups/*/2*"))
    sh("cp", "-a", until("a backup", lambda: set(fleet.data("db3").glob("backups/*/2*")) - earlier, 90).pop(), fleet.dir / "backup")
    say("8a78b3d5 has taken a backup")

    fleet.roll(PROGRAM, fleet.roll_ledgers, fleet.roll_nodes, fleet.roll_gateways)
    fleet.roll(OLD, fleet.roll_nodes, fleet.roll_ledgers, fleet.roll_gateways)
    fleet.roll(PROGRAM, fleet.roll_gateways, fleet.roll_nodes, fleet.roll_ledgers)
    say(until("the finish", lambda: site.cli("upgrade", "--finish")).stdout)
    editors.phase = "finished"
    time.sleep(15)
    for strike, mend in (fleet.cut, fleet.up), (lambda it: fleet.signal(it, signal.SIGSTOP), lambda it: fleet.signal(it, signal.SIGCONT)):
        strike(primary := fleet.settled()[0])
        until("a failover", lambda: site.put(os.urandom(100)), 120)
        time.sleep(10)
        mend(primary)
        say(f"{primary} was lost, and is back:", fleet.settled(120))
    editors.stop()
    editors.check()
    say(dict(editors.done), f"on {len(editors.keys)} keys, with {editors.balancer.lost} answers lost and {len(editors.given_up)} keys given up")

    def unmirrored():
        return [it.at for it in editors.keys if read(copy, **it.at) != (it.current() and it.current().body)]

    if not within(90, lambda: not unmirrored()):
        wrong.append(f"the mirror differs in {unmirrored()}")
    if not within(20, lambda: site.log("events") == site.cli("events", "--json").stdout):
        wrong.append("the follower's events are not the ledger's")
    for it in followers:
        if it.poll() is not None:
            wrong.append(f"{it.args[1:3]} has ended")
        it.kill()

    before, editors.phase = shown(site), "rebuilt"
    fleet.rebuild(fleet.dir / "backup")
    editors.check()
    for name, new in shown(site).items():
        if (old := before[name]) != new:
            wrong.append(f"the rebuild changed {name} from {sorted({*old} - {*new})[:2]} to {sorted({*new} - {*old})[:2]}")
    site.whole(180)
    if (fsck := site.cli("fsck", check=False)).returncode:
        wrong.append(fsck.stdout + fsck.stderr)
    wrong += [it for phase, it in editors.wrong if phase != MIXED]
    say(sum(phase == MIXED for phase, _ in editors.wrong), "answers were wrong while 8a78b3d5 ran. Otherwise:", wrong)
    return wrong


main(case)
