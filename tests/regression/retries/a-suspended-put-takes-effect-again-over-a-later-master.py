#!/usr/bin/env python3
"""A laptop is closed just as `shardtide put --to` has saved a draft, so the answer is lost. An editor then saves the master.
When the laptop wakes, the command tries again, writes the draft over the master, and exits with 0.

Meanwhile either the ledger is rebuilt, or two hours pass. For those, the script moves the stopped ledger's clock.
CONTROL=1: the cluster is only restarted.
"""

import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import PROGRAM
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
bucket, editor = rig.bucket("reels", versioning=False), rig.user("editor")


def restart(hours=0):
    rig.run("local", "down", "--dir", rig.dir)
    with closing(sqlite3.connect(f"{rig.dir}/ledger/ledger.db")) as ledger, ledger:
        ledger.execute("UPDATE head SET clock_ms = clock_ms + ?", [hours * 3_600_000])
    return rig.run("local", "up", "--dir", rig.dir, "--detach")


def rebuild():
    return rig.run("ledger", "rebuild", "--dir", rig.dir)


def keeps_the_master(key, meanwhile):
    Path(rig.work, key).write_bytes(b"draft")
    asleep = threading.Event()

    def suspend():
        put.send_signal(signal.SIGSTOP)
        asleep.set()

    _, url = rig.relay(rig.port - 1, lose=lambda data: data.startswith(b"PUT /v1/buckets/reels/object "), meanwhile=suspend)
    put = subprocess.Popen([PROGRAM, "put", f"{rig.work}/{key}", "--to", "s3://reels/", "--endpoint", url],
                           env={**os.environ, "SHARDTIDE_TOKEN": rig.token})
    try:
        if not asleep.wait(60) or rig.read(bucket, key) != b"draft":
            give_up("the first try didn't take effect")
        editor.put_object(Bucket=bucket, Key=key, Body=b"master")
        if (done := restart() if CONTROL else meanwhile()).returncode:
            give_up(done.stderr)
        time.sleep(5)
        put.send_signal(signal.SIGCONT)
        say("put exited with", put.wait(60))
    finally:
        put.kill()
    return rig.read(bucket, key) == b"master"


cases = {"two hours": lambda: restart(hours=2), "a rebuild": rebuild}
verdict([f"after {name} the draft has replaced the master" for name, it in cases.items() if not keeps_the_master(name.split()[1], it)])
