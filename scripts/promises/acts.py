"""What is done to the cluster, act by act. The seed picks its shape, the order and the victims."""

import contextlib
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import ledgers
from .clients import HOLDERS, MIB, STRIPE, Client, Crowd
from .cluster import REPAIR_RATE, Cluster, Stuck, wait_for
from .disks import Disks
from .errands import Errands
from .losses import Losses
from .machines import RACK_SIZE, Machines, own_disk
from .races import Races
from .record import Record, bytes_of, digest, id_of, new_blob, now, size_of
from .restores import Restores
from .strains import Strains
from .unfinished import Unfinished

# Nodes, n and f. Each lets two nodes fail.
SHAPES = [(10, 40, 8), (10, 1000, 200), (7, 7, 2), (12, 100, 18)]

# In these only nodes fail, and within f, so nothing may be refused or slow.
GENTLE = ["leavers_crash", "successors_fail", "disks_go_back", "disks_rot"]
GENTLE += ["a_long_handoff_loses_its_leavers", "nodes_go_deaf", "ranges_meet_failures"]
GENTLE += ["files_are_wrecked", "the_whole_fleet_is_replaced", "twins_meet_a_change", "names_hold_nuls"]
ROUGH = ["others_crash_next", "the_front_fails", "a_gateway_oversleeps", "everything_is_killed", "a_change_sticks"]
ROUGH += ["transfers_resume", "calls_arrive_late", "the_ledger_is_away"]
# These take long, and are played only once.
ONCE = ["uploads_fall_silent", "healing_is_congested", "repair_is_metered", "the_ledger_has_to_be_trusted"]
ONCE += ["wiped_nodes_count", "objects_are_copied_onto_themselves"]
# These follow the rest of the acts under load. Nothing may be refused or slow in the first.
ERRANDS = ["everything_restarts_in_turn", "a_token_is_revoked", "listings_come_in_pages"]
LAST = ["ranges_meet_2f", "fsck_is_taken_at_its_word", "uploads_follow_a_deletion", "a_port_is_taken", "more_than_f_die", "uploads_expire"]
LAST += ["the_ledger_loses_a_switch", "successors_return_first", "the_ledger_goes_back", "the_ledger_loses_a_moment"]
LAST += ["the_gateways_forget_it_too", "everyone_forgets_it", "the_ledger_loses_a_name", "the_ledger_loses_a_hold"]
LAST += ["few_nodes_hear_of_a_name", "the_ledger_is_lost_under_load"]
LAST += ["nothing_stops_for_a_restore", "a_coordinator_sleeps_through_a_restore", "a_standby_lacks_a_blob", "everything_rots"]
# Each of these has a new cluster.
APART = ["lost_with_the_dead", "lost_with_wiped_disks", "lost_and_superseded"]
APART += ["parts_go_with_the_dead", "parts_go_with_wiped_disks", "parts_go_and_are_superseded"]
APART += ["the_disk_fills", "indexes_are_lost", "leavers_return_empty", "the_fleet_doubles", "reads_hang", "racks_are_too_few"]
NAMES = GENTLE + ROUGH + ONCE + ERRANDS + LAST + APART


def play(program, seed, folder, names, ledger):
    record = Record(folder / "record.jsonl")
    threading.Thread(target=take_pulse, args=(record,), daemon=True).start()
    (folder / "scratch").mkdir()

    @contextlib.contextmanager
    def new_stage(name, rng):
        cluster = Cluster(program, folder / name, record)
        stage = Stage(cluster, ledgers.KINDS[ledger](cluster), record, seed, rng, folder / "scratch")
        try:
            yield stage
        except Stuck as why:
            record.add("broke-off", why=str(why), said=cluster.run("status", "--json").stdout)
        finally:
            cluster.down()
            stage.ledger.close()

    with new_stage("cluster", random.Random(seed)) as stage:
        stage.set_up()
        stage.crowd.work()
        script = 2 * (GENTLE + ROUGH) + ONCE
        try:
            for name in stage.rng.sample(script, len(script)) + ERRANDS:
                if name in names:
                    stage.act(name)
                    stage.act("recover")
        finally:
            stage.crowd.resting.set()
        stage.act("take_stock")
        for name in LAST:
            if name in names:
                stage.act(name)
    for name in APART:
        if name in names:
            disk = own_disk(folder / f"cluster-{name}") if name == "the_disk_fills" else contextlib.nullcontext()
            with disk, new_stage(f"cluster-{name}", random.Random(f"{seed}/{name}")) as stage:
                stage.set_up(me=name, flags=("--rack-size", RACK_SIZE) if name == "racks_are_too_few" else ())
                stage.act(name)
    record.add("end")


def take_pulse(record):
    """Notes when this process itself was kept waiting, to tell a busy machine from a stalled cluster."""
    while True:
        t0 = now()
        time.sleep(0.05)
        if now() - t0 > 0.25:
            record.add("starved", t0=t0)


class Stage(Disks, Errands, Losses, Machines, Races, Restores, Strains, Unfinished):
    def __init__(self, cluster, ledger, record, seed, rng, scratch):
        self.cluster, self.ledger, self.record, self.seed, self.scratch = cluster, ledger, record, seed, scratch
        self.rng = rng

    def set_up(self, me="stage", flags=()):
        nodes, n, f = SHAPES[self.seed % len(SHAPES)]
        self.cluster.up("--nodes", nodes, "--shards", n, "--tolerate", f, "--gateways", 3, "--coordinators", 2,
                        "--dead-after", "4s", "--delete-after", "0s", "--repair-rate", REPAIR_RATE, *self.ledger.flags, *flags)
        grace = self.rng.choice([0, 0, 1])
        self.cluster.ask("retention", "--grace", f"{grace}s")
        roles = {name: "write" for name in HOLDERS} | {"reader": "read"}
        tokens = {name: self.cluster.ask("token", "create", name, "--role", role)["token"] for name, role in roles.items()}
        self.record.add("begin", seed=self.seed, nodes=nodes, n=n, f=f, grace=grace, ledger=type(self.ledger).__name__)
        self.crowd = Crowd(self.seed, self.cluster.file(), self.record, tokens)
        self.me = Client(self.crowd, me)
        self.public_key = self.status()["public_keys"][0]
        wait_for("a bucket", lambda: self.me.web.s3("PUT").status in (200, 409))
        for size in (0, STRIPE, STRIPE + 1):
            self.me.put(new_blob(self.rng, size))

    def act(self, name):
        t0 = now()
        try:
            getattr(self, name)()
        finally:
            ended = self.cluster.ended_by_themselves()
            self.record.add("act", t0=t0, name=name, gentle=name in GENTLE + ERRANDS[:1], ended=ended, load=os.getloadavg()[0])
            print(f"{name}: {now() - t0:.0f} s", flush=True)

    def pause(self, most):
        time.sleep(self.rng.uniform(most / 3, most))

    def status(self):
        return self.cluster.ask("status")

    def nodes(self, state):
        return sorted(node["name"] for node in self.status()["nodes"] if node["state"] == state)

    def stored_bytes(self):
        return sum(node["stored_bytes"] for node in self.status()["nodes"])

    def victims(self, count=2):
        return self.rng.sample(self.nodes("active"), count)

    def replace(self, leavers):
        joiners = self.cluster.local("add", len(leavers))
        wait_for("new nodes to join", lambda: set(joiners) <= set(self.nodes("joining")))
        self.cluster.ask("retire", *leavers)
        return joiners

    @contextlib.contextmanager
    def change(self, *flags, bounded=True):
        """The body runs while the epoch changes. A node is wiped the moment that it is called retired."""
        epoch, bound = self.status()["epoch"], self.cluster.ask("epoch", "plan")["bound_seconds"]
        self.cluster.ask("epoch", "advance", "--from", epoch, *flags)
        t0 = now()
        yield
        last_seen_changing = t0

        def finished():
            nonlocal last_seen_changing
            asked, status = now(), self.status()
            for node in status["nodes"]:
                if node["state"] == "retired" and node["name"] not in self.cluster.killed:
                    self.cluster.kill(node["name"])
                    self.cluster.wipe(node["name"])
            if status["changing"]:
                last_seen_changing = asked
            return not status["changing"] and status

        after = wait_for("the change to finish", finished, bound + 60)["epoch"]
        self.record.add("change", t0=t0, t1=last_seen_changing, bound=bound if bounded else None, epochs=[epoch, after])

    @contextlib.contextmanager
    def repair_taking(self, seconds):
        """The repair rate is such that it would take this long to fill the fullest node."""
        fullest = max(node["stored_bytes"] for node in self.status()["nodes"])
        self.cluster.ask("repair-rate", f"{max(1, fullest // (1000 * seconds))}KB")
        yield
        self.cluster.ask("repair-rate", REPAIR_RATE)

    def recover(self):
        """Coming back doesn't undo a failure, so the next act gets a new epoch."""
        self.wait_for_repair("the nodes to heal", lambda: (s := self.status())["margin_shards"] == s["tolerate"])
        with self.change():
            pass

    def come_clean(self):
        self.wait_for_repair("a clean fsck", lambda: self.cluster.run("fsck").returncode == 0)

    def wait_for_repair(self, what, condition):
        """As long as for anything else, unless the repair rate itself asks for more: 1.5 times what the fullest node takes."""
        change = self.status()["change"] or json.loads(self.cluster.run("epoch", "plan", "--json").stdout or "{}")
        fullest_takes = (change.get("bound_seconds", 0) - 13.5) / 2.8  # The bound is dead-after + 2.8 T + 9.5.
        wait_for(what, condition, max(90, 1.5 * fullest_takes))

    def read_back(self, must_work, blobs=None, client=None):
        blobs = sorted(set(self.crowd.archive if blobs is None else blobs))

        def read(blob):
            deadline = now() + 15
            while not (client or self.me).read(blob).ok and must_work and now() < deadline:
                time.sleep(0.5)

        t0 = now()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(read, blobs))
        if must_work:
            self.record.add("read-back", t0=t0, blobs=blobs)

    def some_blobs(self, count):
        return sorted({*self.crowd.archive[:3], *self.rng.choices(self.crowd.archive, k=count)})

    def leavers_crash(self):
        leavers = self.victims()
        self.replace(leavers)
        with self.change():
            self.pause(0.6)
            self.rng.choice([self.cluster.kill, self.cluster.freeze])(leavers[0])
            self.cluster.kill(leavers[1])
        self.cluster.kill(*self.cluster.frozen)

    def successors_fail(self):
        lost, asleep = self.replace(self.victims())
        with self.change():
            self.pause(1)
            self.cluster.kill(lost)
            self.cluster.freeze(asleep)
        self.cluster.wipe(lost)
        self.cluster.start(lost)
        with self.change():
            self.cluster.thaw(asleep)

    def disks_go_back(self):
        """The old disk is from an earlier epoch, and both disks change in the middle of a handoff."""
        old, empty, leaver = self.victims(3)
        self.cluster.copy_disk(old, self.scratch / "disk")
        self.pause(3)
        self.recover()
        self.replace([leaver])
        with self.change():
            self.cluster.kill(old, empty)
            self.cluster.roll_back(old, self.scratch / "disk")
            self.cluster.wipe(empty)
            self.cluster.start(old, empty)

    def disks_rot(self):
        """A leaver hands over rotten slivers, and a rotten helper stays."""
        leaver, stayer = self.victims()
        for name in (leaver, stayer):
            self.cluster.rot(name, self.rng, 300)
        self.replace([leaver])
        with self.change():
            pass
        self.cluster.run("fsck")

    def a_long_handoff_loses_its_leavers(self):
        """At the usual rate the bound is mostly its constant, and a crash may come after the copying."""
        leavers = self.victims()
        self.replace(leavers)
        with self.repair_taking(8), self.change():
            for leaver in leavers:
                self.pause(3)
                self.cluster.kill(leaver)
                self.cluster.wipe(leaver)

    def nodes_go_deaf(self):
        """Nobody can reach two nodes during a change, though they still tell the coordinators that they are well."""
        leaver, stayer = self.victims()
        (successor,) = self.replace([leaver])
        with self.cluster.deaf(*self.rng.sample([leaver, stayer, successor], 2)):
            self.pause(2)
            with self.change():
                pass

    def the_whole_fleet_is_replaced(self):
        """Only leavers can witness the switch, and f of their shards fail as it is made."""
        dead, asleep = self.victims()
        self.replace(self.nodes("active"))
        self.cluster.freeze(asleep)
        with self.change():
            self.cluster.kill(dead)
        self.cluster.kill(asleep)

    def others_crash_next(self):
        """f shards miss some writes, and f others crash as they wake. What they missed has n - 2f left."""
        nodes = self.victims(4)
        self.cluster.freeze(*nodes[:2])
        before = len(self.crowd.archive)
        self.pause(5)
        self.cluster.kill(*nodes)
        self.cluster.wipe(nodes[2])
        self.cluster.wipe(nodes[3])
        self.cluster.start(*nodes[:2])
        self.read_back(True, self.crowd.archive[before:])
        self.cluster.start(*nodes[2:])

    def the_front_fails(self):
        gateways = self.rng.sample(self.cluster.names("gateway"), 2)
        first, second = self.rng.sample(self.cluster.names("coordinator"), 2)
        self.replace(self.victims(1))
        with self.change(bounded=False):
            self.cluster.kill(first, gateways[0])
            self.cluster.start(first, gateways[0])
            self.cluster.freeze(second)
            self.pause(5)
            self.cluster.thaw(second)
        self.pause(2)
        self.cluster.kill(first, second, gateways[1])
        self.cluster.start(gateways[1])
        self.pause(3)
        self.cluster.start(first, second)

    def a_gateway_oversleeps(self):
        """It has uploads in hand, and wakes two changes later, when some of its nodes have been wiped."""
        sleeper = self.cluster.names("gateway")[-1]
        self.replace(self.victims())
        self.cluster.freeze(sleeper)
        everywhere = self.cluster.env["SHARDTIDE_ENDPOINT"]
        self.cluster.env["SHARDTIDE_ENDPOINT"] = everywhere.rpartition(",")[0]
        self.recover()
        self.pause(20)
        self.recover()
        self.cluster.thaw(sleeper)
        self.cluster.env["SHARDTIDE_ENDPOINT"] = everywhere
        self.pause(3)

    def everything_is_killed(self):
        self.replace(self.victims(1))
        with self.change(bounded=False):
            for _ in range(2):
                self.pause(1.5)
                everyone = self.cluster.names()
                self.cluster.kill(*everyone)
                self.cluster.start(*self.rng.sample(everyone, len(everyone)))

    def a_change_sticks(self):
        """More than f fail at the switch. It is superseded, and only then do they come back."""
        away = self.victims(4)
        self.replace(away[:1])
        self.cluster.ask("epoch", "advance", "--from", self.status()["epoch"])
        self.cluster.kill(*away[1:])
        wait_for("the deaths to be seen", lambda: set(away[1:]) <= set(self.nodes("dead")))
        self.cluster.run("retire", "--undo", away[0])
        self.cluster.ask("epoch", "advance", "--supersede")
        self.pause(3)
        self.cluster.start(*away[1:])
        self.wait_for_repair("the change to finish", lambda: not self.status()["changing"])
        self.recover()
        # Later acts count on the fleet's size.
        spare = len(self.nodes("active")) - SHAPES[self.seed % len(SHAPES)][0]
        if spare > 0:
            self.cluster.ask("retire", *self.victims(spare))

    def transfers_resume(self):
        blob, source, target = new_blob(self.rng, 70 * MIB), self.scratch / "master", self.scratch / "copy"
        source.write_bytes(bytes_of(blob))
        for command in (("put", source), ("get", id_of(blob), "-o", target)):
            for attempt in range(5):
                child = self.cluster.spawn(*command)
                if attempt < 4:
                    self.pause(0.2 * (attempt + 1))
                    child.kill()
                out, err = child.communicate()
                got = digest(target.read_bytes()) if target.exists() else None
                self.record.add(f"cli-{command[0]}", blob=blob, id=id_of(blob), code=child.returncode, out=out, err=err, got=got)
        target.unlink(missing_ok=True)
        full = self.stored_bytes()
        self.cluster.ask("rm", id_of(blob))
        wait_for("a 410", lambda: self.me.web.native("HEAD", f"/v1/blobs/{id_of(blob)}").status == 410)
        wait_for("the space to come back", lambda: self.stored_bytes() < full - size_of(blob))

    def take_stock(self):
        self.crowd.rest()
        self.come_clean()
        for key in self.crowd.etags:
            self.me.read_name(key)
        for blob in self.crowd.raced:
            self.me.standing(blob)
        self.read_back(True)
        for certificate in [self.crowd.certificates[blob] for blob in self.some_blobs(20)]:
            self.verify(certificate)
            self.verify(certificate | {"size": certificate["size"] + 1}, forged=True)

    def uploads_expire(self):
        """Finishing races expiry. Either may win, but a blob that is certified has to stay."""
        self.cluster.ask("retention", "--abandon-after", "1s")
        before = len(self.crowd.archive)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.me.upload_late, [self.rng.uniform(0.5, 3) for _ in range(48)]))
        self.recover()
        self.pause(4)
        self.read_back(True, self.crowd.archive[before:])

    def more_than_f_die(self):
        nodes, fail = self.victims(5), self.rng.choice([self.cluster.kill, self.cluster.freeze])
        fail(*nodes[:4])
        self.read_back(True, self.some_blobs(40))
        with ThreadPoolExecutor(3) as pool:
            pool.submit(self.me.put, new_blob(self.rng, 1000), doomed=True)
            pool.submit(self.me.put, new_blob(self.rng, 3 * MIB), doomed=True)
            fail(nodes[4])
            self.read_back(False, self.some_blobs(4))
        self.cluster.kill(*nodes)
        self.cluster.start(*nodes)
        self.recover()

    def everything_rots(self):
        for name in self.nodes("active"):
            self.cluster.rot(name, self.rng, 10_000)
        self.read_back(False, self.some_blobs(20))
