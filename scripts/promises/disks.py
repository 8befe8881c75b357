"""The acts in which a node's files are lost or its repair is metered."""

import contextlib
import itertools
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

from .cluster import REPAIR_RATE, wait_for
from .record import now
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
