"""A fleet of machines with several nodes each, in which one machine's clocks can be set."""

import glob
import http.client
import os
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from base import give_up, say
from outage_rig import Cluster, until
from s3_client import S3, value


class Clock:
    """The clock of the processes that run under `wrap`. With `monotonic`, all their clocks."""
    def __init__(self, monotonic):
        library = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None) or give_up("no libfaketime")
        self.file = tempfile.mkdtemp() + "/offset"
        self.set(0)
        self.wrap = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={self.file}", "FAKETIME_NO_CACHE=1",
                     f"FAKETIME_DONT_FAKE_MONOTONIC={int(not monotonic)}"]

    def set(self, seconds):
        Path(self.file + ".new").write_text(f"{seconds:+.2f}\n")
        os.rename(self.file + ".new", self.file)


class Machines(Cluster):
    """Each machine is a failure domain. They are started one after another, as an operator would."""
    def __init__(self, machines, disks, **more):
        self.disks = disks
        super().__init__(nodes=machines * disks, **more)

    def add_node(self):
        i = sum(name.startswith("n") for name in self.commands)
        if i == self.disks:
            until(lambda: all("joined" in self.log(f"n{k}") for k in range(i)), 6)
        self.define(f"n{i}", "node", "--data-dir", f"{self.dir}/n{i}", "--listen", f"127.0.0.1:{7600 + i}", "--domain", f"machine{i // self.disks}",
                    "--coordinators", self.routes.get(f"n{i}", self.coordinators), "--disk-kind", "flash")
        return f"n{i}"


def s3_clients(cluster, token=None):
    lines = cluster.cli("token", "s3", token=token).stdout.replace("export ", "").split()
    keys = {k: v.strip("'\"") for k, _, v in (line.partition("=") for line in lines)}
    return [S3(f"http://127.0.0.1:{port + 1}", (keys["AWS_ACCESS_KEY_ID"], keys["AWS_SECRET_ACCESS_KEY"])) for port in cluster.ports]


def send(s3, method, path, body=None, headers=None):
    """Doesn't wait for the answer."""
    target, signed = s3.sign(method, path, headers=headers or {})
    connection = http.client.HTTPConnection(s3.host, timeout=60)
    connection.request(method, target, body, signed)
    return connection


def held_up(link, *requests):
    """Has a gateway's link hold back what these requests send to the ledger, until each has got 503."""
    time.sleep(3)
    link.up.clear()
    with ThreadPoolExecutor() as pool:
        statuses = [answer.status for answer in pool.map(lambda request: request(), requests)]
    say("the requests that are held up get", statuses)
    set(statuses) == {503} or give_up("not all got 503")


def delete_waits_in_paused_machine(cluster, clock, others, meanwhile=lambda: None):
    """Pauses g0 and the `others` of its machine for 9 s, with their clocks. A delete is sent to g0 at the start, and
    a master's last byte to g1 at the end. g0 gets a processor once that is confirmed. Gives what went wrong."""
    a, b = s3_clients(cluster)
    b.must("PUT", "/reels")
    a.must("PUT", "/reels/cut", b"a draft")
    b.must("PUT", "/reels/other", b"another")
    slow = send(b, "PUT", "/reels/cut", b"m", {"content-length": "10"})
    time.sleep(4)
    for name in ["g0", *others]:
        cluster.signal(name, signal.SIGSTOP)
    paused = time.monotonic()
    delete = send(a, "DELETE", "/reels/cut")
    meanwhile()
    for _ in range(9):
        time.sleep(1)
        slow.send(b"m")
    clock.set(paused - time.monotonic())
    for name in others:
        cluster.signal(name, signal.SIGCONT)
    woke, status = time.monotonic(), slow.getresponse().status
    took = time.monotonic() - woke
    cluster.signal("g0", signal.SIGCONT)
    if status != 200 or took > 1.5:
        give_up(f"the master got {status}, {took:.2f} s after the pause")
    say(f"the master is confirmed {took:.2f} s after the pause; then the delete gets", delete.getresponse().status)
    found = value(b, "/reels/cut")
    return [] if found == b"m" * 10 else [f"the confirmed master is gone: {found}"]
