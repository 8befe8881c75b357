#!/usr/bin/env python3
"""In a bucket with versioning, a master was renamed from final to inbox. While `fixity`, `get -r` or `fsck` is at its first page,
that is undone: the marker on final is removed, and then the version of inbox. The master has a name all the time,
but each command misses it, and exits with 0. CONTROL=1: it is renamed back by a copy."""

import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from gate_rig import in_turn
from sites_rig import *

cluster, s3 = site(versioning=True)
wrong = []


def copy(old, new):
    return s3.copy_object(Bucket="reels", Key=new, CopySource=f"reels/{old}")["VersionId"]


def rename():
    """Gives what undoes it."""
    version, marker = copy("final", "inbox"), s3.delete_object(Bucket="reels", Key="final")["VersionId"]

    def undo():
        copy("inbox", "final") if CONTROL else s3.delete_object(Bucket="reels", Key="final", VersionId=marker)
        s3.delete_object(Bucket="reels", Key="inbox", VersionId=version)

    return undo


s3.put_object(Bucket="reels", Key="frames/", Body=b"")
list(ThreadPoolExecutor(8).map(lambda n: copy("frames/", f"frames/{n}/"), range(1010)))
s3.put_object(Bucket="reels", Key="a-frame", Body=b"a frame")
s3.put_object(Bucket="reels", Key="final", Body=b"THE MASTER'S OWN BYTES. " * 100_000)
blob = json.loads(cluster.run("ls", "s3://reels/final", "--json").stdout)["id"]

# The job's first page waits for the paused node.
undo = rename()
time.sleep(3)
cluster.signal("node-3", signal.SIGSTOP)
job = json.loads(cluster.run("fsck", "s3://reels", "--detach", "--json").stdout)["id"]
time.sleep(1)
undo()
cluster.signal("node-3", signal.SIGCONT)
if run(cluster, "fsck", "--resume", str(job)) == 0 and not json.loads(cluster.run("stat", blob, "--json").stdout)["last_checked"]:
    wrong.append("fsck has passed a bucket with a master that it never read")

report = cluster.run("fixity", "s3://reels", "--endpoint", in_turn(cluster, [("after=frames", rename())]))
if report.returncode == 0 and blob not in report.stdout:
    wrong.append("fixity exits with 0, and its report lacks the master")

out = Path(cluster.work, "out")
got = cluster.run("get", "-r", "s3://reels", "-o", out, "--endpoint", in_turn(cluster, [("after=frames", rename())]))
if got.returncode == 0 and not any((out / key).exists() for key in ("final", "inbox")):
    wrong.append("get -r exits with 0, and has the master under neither name")
verdict(wrong)
