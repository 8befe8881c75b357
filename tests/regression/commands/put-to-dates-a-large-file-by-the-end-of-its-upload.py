#!/usr/bin/env python3
"""A large file's header is corrected while `put --to` sends it. The object has the old bytes, and is dated by the end of
the upload, so later than the correction. From then on `aws s3 sync` exits with 0 and sends nothing.

With CONTROL=1 `aws s3 cp` makes the first upload.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from command_rig import Relay, wait_for
from token_rig import CONTROL, PROGRAM, Cluster, give_up, say, verdict

cluster = Cluster()
s3, shoot = cluster.client(), Path(cluster.work, "shoot")
s3.must("PUT", "/reels")
shoot.mkdir()
file = Path(cluster.file("shoot/take.mov", b"draft" + os.urandom(30 << 20)))

line = Relay(urlsplit(cluster.s3[0] if CONTROL else cluster.gateways[0]).port, rate=1 << 20 if CONTROL else 2 << 20)
env = cluster.env() | {"SHARDTIDE_ENDPOINT": line.url, "SHARDTIDE_TOKEN": cluster.token, "AWS_ENDPOINT_URL": line.url}
command = ["aws", "s3", "cp", "--quiet", file] if CONTROL else [PROGRAM, "put", file, "--to"]
first = subprocess.Popen([*command, "s3://reels/take.mov"], env=env)
wait_for(lambda: line.up > 14 << 20, "the beginning of the file", 90)
with file.open("r+b") as opened:
    opened.write(b"final")
time.sleep(2)
line.rate = None
say("the first upload exits with", first.wait())
found = s3.must("GET", "/reels/take.mov", headers={"range": "bytes=0-4"})
found.body == b"draft" or give_up("the correction came too soon")
say("the file's date:", time.asctime(time.gmtime(file.stat().st_mtime)), "| the object's:", found.headers["last-modified"])

sync = subprocess.run(["aws", "s3", "sync", "--quiet", shoot, "s3://reels"], env=cluster.env(), check=False)
sync.returncode == 0 or give_up("the sync has failed")
is_saved = s3.must("GET", "/reels/take.mov").body == file.read_bytes()
verdict([] if is_saved else ["the sync exits with 0, and the archive has the file as it was before the correction"])
