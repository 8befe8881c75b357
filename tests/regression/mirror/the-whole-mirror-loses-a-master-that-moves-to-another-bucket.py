#!/usr/bin/env python3
"""While `mirror s3:// --delete` sends a file over a slow link, an editor moves a master to another bucket. The second site is left without it.
CONTROL=1 moves it within its bucket."""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from link import Link
from sites_rig import CONTROL, give_up, mirror_to, must, say, site, soon, start, verdict

first, a = site()
second, b = site()
a.create_bucket(Bucket="archive")
a.put_object(Bucket="reels", Key="master.mov", Body=b"the master")
must(first, *mirror_to(second, "--delete", url="s3://"))

a.put_object(Bucket="reels", Key="rushes.mov", Body=os.urandom(8 << 20))
# Each connection of this link is slow only once it has carried much, so only the large file waits.
link = Link(9100, int(second.gateways[0].rsplit(":", 1)[1]))


def pump(source, sink):
    count = 0
    try:
        while data := source.recv(1 << 16):
            count += len(data)
            if count > 1 << 20 and not moved:
                slow.append(1)
                soon(lambda: moved, 20)
            sink.sendall(data)
        sink.shutdown(2)
    except OSError:
        pass


link.pump, slow, moved = pump, [], []
mirror = start(first, *mirror_to(second, "--delete", url="s3://", to="http://127.0.0.1:9100"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
soon(lambda: slow, 30) or give_up("the large file was not sent")
soon(lambda: False, 4)
a.copy_object(Bucket="reels" if CONTROL else "archive", Key="done/master.mov", CopySource="reels/master.mov")
a.delete_object(Bucket="reels", Key="master.mov")
moved.append(1)
said = mirror.communicate(timeout=90)[0]
say("mirror exits with", mirror.returncode, "|", said.strip())

names = [f"{bucket}/{it['Key']}" for bucket in ("reels", "archive") for it in b.list_objects_v2(Bucket=bucket).get("Contents", [])]
say("the second site has", names)
verdict([f"the second site has the master under no name, and the mirror exited with {mirror.returncode}"] * (not any("master" in it for it in names)))
