#!/usr/bin/env python3
"""W8: a put's first try reaches the gateway 4.5 s after its retry and a later master. Another put passes it there, so it is stored between the master and that put.
Once that put is taken back, the draft is current. CONTROL=1 lets the late try end before the other put begins."""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from line_rig import start
from s3_client import value

cluster, s3 = start()
cluster.boto().put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
drafter, editor = (cluster.client(nth, cluster.key_of(cluster.grant(name, "--role", "write"))) for nth, name in enumerate(["drafter", "editor"]))
first_try = drafter.message("PUT", "/reels/film.mov", b"the draft")
time.sleep(1.5)
drafter.must("PUT", "/reels/film.mov", b"the draft")
editor.must("PUT", "/reels/film.mov", b"the final master")
time.sleep(4.5)
late = socket.create_connection(tuple(drafter.host.split(":")), 30)
held = 0 if CONTROL else 1
late.sendall(first_try[:len(first_try) - held])
time.sleep(0.7)
mistake = editor.must("PUT", "/reels/film.mov", b"a mistake, to be taken back").headers["x-amz-version-id"]
late.sendall(first_try[len(first_try) - held:])
say("the late try gets", late.recv(4096)[9:12].decode())
editor.must("DELETE", "/reels/film.mov", query={"versionId": mistake})
say([(it["what"], it.get("size")) for it in cluster.events("s3://reels/film.mov")])
found = value(s3, "/reels/film.mov")
verdict([f"the key has {found}, though the master was confirmed after the draft"] * (found != b"the final master"))
