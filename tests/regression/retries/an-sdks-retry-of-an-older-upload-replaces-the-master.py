#!/usr/bin/env python3
"""retried-draft: `aws s3 cp` sends a draft, its line stalls, and a master is saved under the key. The line breaks, and the CLI's retry replaces the master.
CONTROL=1 lets the line go on instead of breaking."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from line_rig import Line, start
from s3_client import value

cluster, s3 = start()
line = Line(9100, cluster.s3[0], stall_after=2_000_000)
draft = cluster.file("draft.mov", b"draft" + os.urandom(6_000_000))
slow = subprocess.Popen(["aws", "s3", "cp", "--quiet", draft, "s3://reels/film.mov", "--endpoint-url", line.url], env=cluster.env())
line.await_stall()
time.sleep(1.5)
os.mkdir(folder := cluster.work + "/edit")
cluster.file("edit/film.mov", b"master" + os.urandom(5_999_999))
editor = cluster.env(1, cluster.key_of(cluster.grant("editor", "--role", "write")))
sync = lambda: subprocess.run(["aws", "s3", "sync", "--no-progress", folder, "s3://reels"], env=editor, check=True)
sync()
value(s3, "/reels/film.mov")[:6] == b"master" or give_up("the master is not current")
time.sleep(1.5)
line.open.set() if CONTROL else line.reset()
say("the draft's upload exits with", slow.wait(90), "and the key has", found := value(s3, "/reels/film.mov")[:5])
sync()
say("after the editor's next sync it has", value(s3, "/reels/film.mov")[:5])
verdict(["the draft, which began first, has replaced the master"] * (found != b"maste"))
