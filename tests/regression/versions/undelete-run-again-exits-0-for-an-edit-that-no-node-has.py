#!/usr/bin/env python3
"""The nodes' disks fail their writes for a moment, so `undelete` exits with 75. Run again, it exits with 0, and the master
can be read, though no node has stored that edit. The ledger is then lost and rebuilt, and the master is deleted again.

CONTROL=1: the disks work again before the second run. Needs strace.
"""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

WRITES = "pwrite64,pwritev,pwritev2"

shutil.which("strace") or give_up("no strace")
rig = Rig()
bucket, processes = rig.bucket("reels", versioning=False), rig.info()["processes"]
rig.admin.put_object(Bucket=bucket, Key="film.mov", Body=b"master")
rig.admin.delete_object(Bucket=bucket, Key="film.mov")


def fail_writes(pid):
    words = f"strace -f --quiet=personality,thread-execve,exit -o /dev/null -p {pid} -e trace={WRITES} -e inject={WRITES}:error=EIO"
    tracer = subprocess.Popen(words.split(), stderr=subprocess.PIPE)
    b"attached" in tracer.stderr.readline() or give_up("strace can't attach")
    return tracer


def mend():
    for tracer in tracers:
        tracer.kill()
        tracer.wait()


tracers = [fail_writes(it["pid"]) for it in processes if it["role"] == "node"]
try:
    rig.undelete("s3://reels").returncode == 75 or give_up("the first run was not refused")
    if CONTROL:
        mend()
    is_confirmed = rig.undelete("s3://reels").returncode == 0
    for process in processes:
        rig.signal(process["name"], signal.SIGKILL)
finally:
    mend()
time.sleep(2)
for file in Path(rig.dir, "ledger").glob("ledger.db*"):
    file.unlink()
if (rebuilt := rig.run("ledger", "rebuild", "--dir", rig.dir)).returncode:
    give_up(rebuilt.stderr)
is_back = rig.read(bucket, "film.mov") == b"master"
verdict(["`undelete` had exited with 0, and the key is deleted again"] * (is_confirmed and not is_back))
