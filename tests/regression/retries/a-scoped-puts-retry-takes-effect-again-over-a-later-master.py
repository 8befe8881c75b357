#!/usr/bin/env python3
"""A scoped token's `shardtide put --to` saves a draft that the folder already has under another name, and the answer is lost.
An editor saves the master, and deletes that other name. The command tries again, writes the draft over the master, and exits with 0.

CONTROL=1: the token has no scope.
"""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import PROGRAM
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
bucket, editor, draft = rig.bucket("reels", versioning=False), rig.user("editor"), os.urandom(100_000)
token = rig.run("token", "create", "ada", *([] if CONTROL else ["--scope", "reels/day-1/"])).stdout.split()[0]
editor.put_object(Bucket=bucket, Key="day-1/draft.mov", Body=draft)
Path(rig.work, "cut.mov").write_bytes(draft)
asleep = threading.Event()


def suspend():
    put.send_signal(signal.SIGSTOP)
    asleep.set()


_, url = rig.relay(rig.port - 1, lose=lambda data: data.startswith(b"POST /v1/buckets/reels/object "), meanwhile=suspend)
put = subprocess.Popen([PROGRAM, "put", f"{rig.work}/cut.mov", "--to", "s3://reels/day-1/", "--endpoint", url],
                       env={**os.environ, "SHARDTIDE_TOKEN": token})
try:
    if not asleep.wait(60) or rig.read(bucket, "day-1/cut.mov") != draft:
        give_up("the first try didn't take effect")
    editor.put_object(Bucket=bucket, Key="day-1/cut.mov", Body=b"master")
    editor.delete_object(Bucket=bucket, Key="day-1/draft.mov")
    put.send_signal(signal.SIGCONT)
    say("put exited with", put.wait(90))
finally:
    put.kill()
verdict([] if rig.read(bucket, "day-1/cut.mov") == b"master" else ["the draft has replaced the master"])
