#!/usr/bin/env python3
"""The thin volume under an SQLite ledger has no room for a few seconds, so its syncs fail. It gets room again, and more blobs are
certified. Then the ledger's machine loses its power. Every blob must be readable afterwards. It is a race, so this is repeated.

CONTROL=1 has the same power cuts, but no sync fails."""
import atexit
import fcntl
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, say, verdict
from s3_rig import Cluster, isolate

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, capture_output=not check).returncode == 0


def until(condition, seconds):
    deadline = time.time() + seconds
    while not (found := condition()) and time.time() < deadline:
        time.sleep(0.2)
    return found


def call(method, path, body=None):
    request = urllib.request.Request(cluster.gateways[0] + path, body, {"Authorization": "Bearer " + cluster.token}, method=method)
    try:
        with urllib.request.urlopen(request, timeout=60) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def save():
    status, body = call("PUT", "/v1/blobs", os.urandom(2000))
    return status == 201 and json.loads(body)["id"]


def log():
    return Path(cluster.dir, "logs/coordinator-0.log").read_text()


def stop():
    """That removes SQLite's log, so the next one needs new blocks."""
    pid = cluster.process("coordinator-0")["pid"]
    os.kill(pid, signal.SIGTERM)
    until(lambda: not os.path.exists(f"/proc/{pid}/exe"), 30) or give_up("the coordinator doesn't stop")


def cut_power():
    cluster.signal("coordinator-0", signal.SIGSTOP)
    disk = os.open(ledger, os.O_RDONLY)
    fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
    os.close(disk)
    cluster.signal("coordinator-0", signal.SIGKILL)
    until(lambda: sh(f"umount {ledger}", check=False), 20) or give_up("the ledger's disk stays busy")
    sh(mount)
    cluster.start("coordinator-0")


def save_some():
    return [until(save, 40) or give_up("uploads don't work: " + log()[-200:]) for _ in range(3)]


def unreadable():
    answers = {blob: call("GET", f"/v1/blobs/{blob}") for blob in blobs}
    return [f"certified blob {blob[:12]} gets {status}: {body[:260].decode()}" for blob, (status, body) in answers.items() if status != 200]


isolate()
cluster = Cluster("--code", "grid", "--nodes", "10", "--gateways", "1", "--coordinators", "1")
pool, ledger = cluster.work + "/pool", cluster.dir + "/ledger"
mount = f"mount -o loop,noinit_itable {pool}/image {ledger}"
stop()
atexit.register(sh, f"umount -l {ledger}; umount -l {pool}", check=False)
# The journal and the inodes have their blocks already, so only the files' new blocks will fail.
sh(f"""set -e; mv {ledger} {ledger}.old; mkdir {pool} {ledger}; mount -t tmpfs -o size=200M pool {pool}; truncate -s 1G {pool}/image
    mkfs.ext4 -q -E nodiscard,packed_meta_blocks=1 -J size=8 -N 4000 {pool}/image; fallocate -l 11M {pool}/image
    {mount}; cp -a {ledger}.old/. {ledger}; sync -f {ledger}""")
for nth in range(5 if CONTROL else 25):
    sh(f"sync -f {ledger}; fstrim {ledger}")
    cluster.start("coordinator-0")
    blobs = save_some()
    if not CONTROL:
        until(lambda: sh(f"mount -o remount,size={shutil.disk_usage(pool).used + 100_000} {pool}", check=False), 10)
    with ThreadPoolExecutor() as threads:
        meanwhile = threads.submit(save_some)
        time.sleep(random.uniform(0.5, 1.5))
        sh(f"mount -o remount,size=200M {pool}")
    blobs += meanwhile.result() + save_some()
    cut_power()
    if not until(lambda: not unreadable(), 20):
        say(f"in round {nth + 1} the coordinator last said:", log().splitlines()[-1][:250])
        verdict(unreadable())
    stop()
CONTROL or "I/O error" in log() or give_up("no sync has failed")
verdict([])
