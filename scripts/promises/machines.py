"""The acts that need a quiet cluster, racks, or a disk that can be filled. Each gets a cluster of its own."""

import contextlib
import math
import os
import shutil
import subprocess
import time

from .clients import MIB
from .cluster import REPAIR_RATE, wait_for
from .record import new_blob

RACK_SIZE = 3


@contextlib.contextmanager
def own_disk(folder):
    """Only the logs outlive it."""
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", folder], check=True)
    try:
        yield
    finally:
        logs = shutil.copytree(folder / "logs", folder.with_name("logs"))
        subprocess.run(["umount", "--lazy", folder], check=True)
        logs.rename(folder / "logs")


class Machines:
    def the_disk_fills(self):
        """Under load and in a change, with every folder, every log and an SQLite ledger on it."""
        ballast = self.cluster.folder / "ballast"
        self.cluster.ask("retention", "--grace", "1s")  # The judge goes by the first cluster's, which is no longer.
        self.crowd.seed = f"{self.seed}/full"  # Or the crowd would upload the first cluster's blobs again.
        self.crowd.work()
        self.pause(6)
        self.replace(self.victims())

        def fill():
            """Each log ends with its last block, so that no line fits."""
            with contextlib.suppress(OSError), open(ballast, "ab", buffering=0) as file:
                while file.write(bytes(MIB)):
                    pass
            for log in (self.cluster.folder / "logs").iterdir():
                with contextlib.suppress(OSError), open(log, "ab", buffering=0) as file:
                    file.write(b"\n" * (-file.tell() % 4096))

        try:
            with self.repair_taking(20), self.change(bounded=False):
                fill()
                with self.meanwhile([fill], every=0.01):
                    wait_for("the disk to refuse an upload", lambda: not self.me.put(new_blob(self.rng, 3 * MIB)).ok)
                    time.sleep(25)
                    self.record.add("full", ended=self.cluster.ended_by_themselves())
                    self.read_back(True, self.some_blobs(20))
                ballast.unlink()
                wait_for("an upload", lambda: self.me.put(new_blob(self.rng, 3 * MIB)).ok, 15)
            self.recover()
        finally:
            self.crowd.rest()
        self.come_clean()
        self.read_back(True)

    def indexes_are_lost(self):
        """Under a running node and a stopped one. Blobs are saved meanwhile, and none is deleted or handed on."""
        for _ in range(3):
            self.masters()
        self.fill_until_indexed()
        self.come_clean()
        running, stopped = harmed = self.victims()
        before = self.space_taken()
        self.cluster.kill(stopped)
        for name in harmed:
            files = list(self.cluster.disk(name).glob("index-*"))
            self.record.add("wreck", name=name, way="delete", files=[path.name for path in files])
            for path in files:
                path.unlink(missing_ok=True)
        self.cluster.start(stopped)
        with self.meanwhile([self.me.upload], every=0.5):
            self.come_clean()
        self.cluster.run("fsck")
        time.sleep(5)
        grown = {name: taken - before[name] for name, taken in self.space_taken().items()}
        for name in harmed:
            self.record.add("space", name=name, before=before[name], grown=grown[name], others_grown=max(grown[other] for other in grown.keys() - harmed))
        # What was given back mustn't have been needed.
        self.cluster.kill(*harmed, *self.rng.sample(sorted(grown.keys() - harmed), 4))
        self.cluster.start(*harmed)
        self.read_back(True)

    def space_taken(self):
        def blocks(path):
            with contextlib.suppress(FileNotFoundError):
                return os.stat(path).st_blocks
            return 0

        return {name: 512 * sum(map(blocks, self.cluster.disk(name).iterdir())) for name in self.nodes("active")}

    def leavers_return_empty(self):
        """Within f, and before their successors have anything. One more node would be too many."""
        self.masters()
        *leavers, other = self.victims(3)
        lost = len(leavers) * (self.status()["shards"] // len(self.nodes("active")))
        self.replace(leavers)
        self.cluster.ask("repair-rate", "10KB")
        with self.meanwhile([self.me.upload], every=0.5), self.change(bounded=False):
            self.cluster.kill(*leavers)
            self.return_empty(leavers)
            time.sleep(6)
            granted = self.cluster.run("maintenance", other, "--for", "1m").returncode == 0
            if granted:
                self.cluster.ask("maintenance", other, "--end")
            status = self.status()
            self.record.add("lost-shards", lost=lost, margin=status["margin_shards"], f=status["tolerate"], granted=granted)
            self.cluster.ask("repair-rate", REPAIR_RATE)
        self.read_back(True)

    def the_fleet_doubles(self):
        """Until the change has finished, an old node has as much to lose as before. As many of them die as `status` says can."""
        self.masters()
        old = {node["name"]: node["shards"] for node in self.status()["nodes"]}
        joiners = self.cluster.local("add", len(old))
        wait_for("new nodes to join", lambda: set(joiners) <= set(self.nodes("joining")))
        self.cluster.ask("repair-rate", "10KB")
        with self.meanwhile([self.me.upload], every=0.5), self.change(bounded=False):
            time.sleep(3)
            status = self.status()
            spared = sorted(old, key=old.get, reverse=True)[: status["nodes_can_fail"]]
            self.cluster.kill(*spared)
            wait_for("the deaths to be seen", lambda: set(spared) <= set(self.nodes("dead")))
            lost, margin = sum(map(old.get, spared)), self.status()["margin_shards"]
            self.record.add("spared", nodes=len(spared), lost=lost, margin=margin, f=status["tolerate"], changing=status["changing"])
            self.read_back(True)
            self.cluster.start(*spared)
            self.cluster.ask("repair-rate", REPAIR_RATE)
        self.read_back(True)

    def reads_hang(self):
        """`fsck` meets a disk that answers no read for over 20 s. Nothing is uploaded, since a hung upload counts too."""
        self.masters()
        (name,), reads = self.victims(1), "pread64,preadv"
        lost = self.status()["shards"] // len(self.nodes("active"))
        flags = ["-qqf", "-o/dev/null", f"--trace={reads}", f"--inject={reads}:delay_enter=30s", f"--attach={self.cluster.process(name)['pid']}"]
        with subprocess.Popen(["strace", *flags]) as strace:
            time.sleep(1)
            fsck = self.cluster.spawn("fsck")
            time.sleep(25)
            status = self.status()
            self.record.add("lost-shards", lost=lost, margin=status["margin_shards"], f=status["tolerate"])
            strace.terminate()
        fsck.communicate()
        self.recover()
        self.read_back(True)

    def racks_are_too_few(self):
        """With under n/f racks one must hold over f shards. With that many of one size none may, and any can die."""

        def look():
            status = self.status()
            racks = {node["domain"] for node in status["nodes"] if node["shards"]}
            warned = any(rack in str(status["warnings"]) for rack in racks)
            self.record.add("racks", too_few=len(racks) * status["tolerate"] < status["shards"], warned=warned, warnings=status["warnings"])
            return status

        status = look()
        joiners = self.cluster.local("add", RACK_SIZE * math.ceil(status["shards"] / status["tolerate"]) - len(status["nodes"]))
        wait_for("new nodes to join", lambda: set(joiners) <= set(self.nodes("joining")))
        with self.meanwhile([self.me.upload]):
            self.recover()
            nodes = look()["nodes"]
            rack = self.rng.choice(sorted({node["domain"] for node in nodes}))
            self.cluster.kill(*(node["name"] for node in nodes if node["domain"] == rack))
            wait_for("an upload without a rack", lambda: self.me.put(new_blob(self.rng, MIB)).ok, 0)
        self.read_back(True)
