"""The acts in which a node's files are lost or its repair is metered."""

import contextlib
import itertools
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

from .cluster import REPAIR_RATE, wait_for
from .record import now, size_of
from .web import exchange

WAYS = ("delete", "truncate", "zero")
KINDS = ("log", "index")


class Disks:
    def wreck(self, name, kind, way):
        """Half of its files of this kind, the newest among them. A file keeps some of its beginning unless it is deleted."""
        files = sorted(self.cluster.disk(name).glob(f"{kind}-*"))
        files = files[-1:] + self.rng.sample(files[:-1], len(files) // 2)
        self.record.add("wreck", name=name, way=way, files=[path.name for path in files])
        for path in files:
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                size = os.fstat(file.fileno()).st_size
                kept = self.rng.randrange(size // 2 + 1)
                if way == "delete":
                    path.unlink()
                elif way == "truncate":
                    file.truncate(kept)
                else:
                    os.pwrite(file.fileno(), bytes(size - kept), kept)

    def files_are_wrecked(self):
        """Under a leaver, and under a helper that stays."""
        leaver, stayer = self.victims()
        for name in (leaver, stayer):
            self.wreck(name, self.rng.choice(KINDS), self.rng.choice(WAYS))
        self.replace([leaver])
        with self.change():
            pass
        self.cluster.run("fsck")

    def fsck_is_taken_at_its_word(self):
        """Once it is clean, the harmed nodes are restarted and 2f other shards die. Nothing can be read without the harmed."""
        self.fill_until_indexed()
        for stopped, way in itertools.product((False, True), WAYS):
            self.come_clean()
            nodes = self.victims(6)
            harmed, others = nodes[:2], nodes[2:]
            if stopped:
                self.cluster.kill(*harmed)
            for name, kind in zip(harmed, KINDS):
                self.wreck(name, kind, way)
            if stopped:
                self.cluster.start(*harmed)
            blobs = [blob for blob in (self.me.fresh_blob() for _ in range(5)) if self.me.put(blob).ok]
            self.come_clean()
            self.cluster.kill(*nodes)
            self.cluster.start(*harmed)
            self.read_back(True, blobs + self.some_blobs(13))
            self.cluster.start(*others)
        self.come_clean()
        self.recover()

    def uploads_follow_a_deletion(self):
        """Two nodes lose every log and index. With f other shards frozen they must acknowledge, and later be read."""
        self.fill_until_indexed()
        self.come_clean()
        nodes = self.victims(6)
        harmed, asleep, others = nodes[:2], nodes[2:4], nodes[4:]
        for name in harmed:
            files = [path for kind in KINDS for path in self.cluster.disk(name).glob(f"{kind}-*")]
            self.record.add("wreck", name=name, way="delete", files=[path.name for path in files])
            for path in files:
                path.unlink(missing_ok=True)
        self.cluster.freeze(*asleep)
        with ThreadPoolExecutor(8) as pool:
            blobs = [blob for blob in (self.me.fresh_blob() for _ in range(200)) if size_of(blob)]
            wait_for("an upload", lambda: self.me.put(blobs[0]).ok)
            saved = [blob for blob, answer in zip(blobs, pool.map(self.me.put, blobs)) if answer.ok]
        self.cluster.kill(*nodes)
        self.cluster.start(*harmed)
        self.read_back(True, saved)
        self.cluster.start(*asleep, *others)
        self.come_clean()
        self.recover()

    def wiped_nodes_count(self):
        """They heal slowly, and restart meanwhile. With those that ask for maintenance they are three, and so beyond f."""
        nodes, count = self.victims(3), self.rng.choice([1, 2])
        wiped, others = nodes[:count], nodes[count:]
        archived = sum(map(size_of, set(self.crowd.archive)))

        def look():
            """The archive stays, and each shard holds its part of that twice over. `status` has a node's bytes only as of its last heartbeat."""
            status = self.status()
            due = {node["name"]: 2 * archived * node["shards"] / status["shards"] for node in status["nodes"]}
            healed = min(self.cluster.stored_on(name) / due[name] for name in wiped)
            return {"healed": healed, "margin": status["margin_shards"], "f": status["tolerate"]}

        with self.repair_taking(300):
            self.cluster.kill(*wiped)
            self.return_empty(wiped)
            for turn in range(16):
                if turn == 8:
                    self.mend(wiped)
                granted = self.cluster.run("maintenance", *others, "--for", "1m").returncode == 0
                self.record.add("margin", **look(), granted=granted)
                if granted:
                    self.cluster.ask("maintenance", *others, "--end")
                self.pause(0.6)

        def healed():
            self.record.add("margin", **(seen := look()), granted=False)
            return seen["margin"] == seen["f"]

        self.wait_for_repair("the nodes to heal", healed)
        self.cluster.ask("maintenance", *others, "--for", "1m")
        self.cluster.ask("maintenance", *others, "--end")

    def fill_until_indexed(self):
        """A node writes its index files only after thousands of slivers."""
        disks = [self.cluster.disk(name) for name in self.nodes("active")]

        def fill():
            with ThreadPoolExecutor(16) as pool:
                for _ in range(128):
                    pool.submit(self.me.web.native, "PUT", "/v1/blobs", body=self.rng.randbytes(1000))

        wait_for("index files", lambda: all(any(disk.glob("index-*")) for disk in disks) or fill(), 300)

    def repair_is_metered(self):
        """Of three leavers two are dead, so that some shards are copied and some rebuilt, after the helpers have been idle."""
        leavers = self.victims(3)
        nodes = set(self.nodes("active") + self.replace(leavers)) - set(leavers[:2])
        rate = max(node["stored_bytes"] for node in self.status()["nodes"]) // 15_000 * 1000
        self.cluster.ask("repair-rate", f"{rate // 1000}KB")
        self.pause(6)
        done = threading.Event()
        with ThreadPoolExecutor(len(nodes)) as pool:
            meters = [pool.submit(self.meter, name, self.cluster.process(name)["metrics"], rate, done) for name in nodes]
            try:
                self.cluster.kill(*leavers[:2])
                with self.change():
                    pass
            finally:
                done.set()
        for meter in meters:
            meter.result()
        self.cluster.ask("repair-rate", REPAIR_RATE)

    def meter(self, name, url, rate, done):
        """Each reading was true at some time between its two moments."""
        readings, t0 = {"disk_read_bytes": [], "network_received_bytes": []}, now()
        while not done.wait(0.25):
            if (answer := exchange(url, "GET", "/metrics", {})).ok:
                for counter, taken in readings.items():
                    values = re.findall(rf'^shardtide_{counter}_total{{purpose="(?:copy|rebuild)"}} (\d+)$', answer.body.decode(), re.M)
                    taken.append([answer.t0, answer.t1, sum(map(int, values))])
        for counter, taken in readings.items():
            self.record.add("meter", t0=t0, name=name, counter=counter, rate=rate, readings=taken)
