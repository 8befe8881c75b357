#!/usr/bin/env python3
"""During a rolling upgrade, `put --to` of a large file that the cluster has already fails to replace an older object.
It says that a later upload has superseded it, though there is none.

HAProxy gives requests in turn to a gateway of 0.2.0 and to a new one. OLD_SHARDTIDE is the program of a807bacb.
CONTROL=1 upgrades both gateways.
"""

import atexit
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import s3_rig
from base import OLD, PROGRAM
from undo_rig import CONTROL, Rig, give_up, say, verdict

s3_rig.PROGRAM = OLD or give_up("set OLD_SHARDTIDE")
rig, wrong = Rig("--gateways", "2"), []
file = Path(rig.work, "master.mov")
file.write_bytes(os.urandom(25_500_000))
rig.bucket("reels", versioning=False)
rig.run("put", file, "--to", "s3://reels/master").check_returncode()
for nth in range(20):
    rig.admin.put_object(Bucket="reels", Key=f"cut-{nth}", Body=b"draft")

s3_rig.PROGRAM = PROGRAM
names = [it["name"] for it in rig.info()["processes"] if it["role"] == "gateway"]
rig.restart_with(names if CONTROL else names[:1])
config = Path(rig.work, "haproxy.cfg")
servers = "".join(f" server g{nth} {urlsplit(it).netloc}\n" for nth, it in enumerate([*rig.gateways, rig.gateways[1]]))
config.write_text(f"global\n maxconn 100\n nbthread 1\nlisten api\n mode http\n bind 127.0.0.1:9001\n balance roundrobin\n{servers}")
proxy = subprocess.Popen([shutil.which("haproxy") or give_up("no HAProxy"), "-db", "-f", config], stderr=subprocess.DEVNULL)
atexit.register(proxy.kill)
time.sleep(2)
rig.gateways = ["http://127.0.0.1:9001"]

for nth in range(20):
    s3_rig.PROGRAM, which = (OLD, "old") if nth < 4 else (PROGRAM, "new")
    # Others' requests shift the turns.
    for _ in range(nth % 4):
        subprocess.run(["curl", "-s", "http://127.0.0.1:9001/readyz"], capture_output=True, check=False)
    done = rig.run("put", file, "--to", f"s3://reels/cut-{nth}")
    say(f"the {which} command exits with {done.returncode}: {done.stderr.strip()}")
    if done.returncode:
        wrong.append(f"cut-{nth}: {done.stderr.strip()}")
verdict(wrong)
