#!/usr/bin/env python3
"""`put -r` of a folder with two cards mounted in it. One has failed, so that it can't be listed, and is
unmounted while the other's files are being sent. Needs mkfs.xfs, xfs_io and loop devices.
CONTROL=1 leaves the failed card mounted. HEALTHY=1 unmounts a sound card at the same moment."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL
from command_rig import Relay, begin, call, finish, mount, port, random_file, sh, start, up, verdict, wait_for

begin("mkfs.xfs", "xfs_io")
up("--nodes 10 --shards 100 --tolerate 10")
os.makedirs("shoot/card-a")
random_file("shoot/card-a/take-1.mov", 6_000_000)
sh("truncate -s 310m card.img && mkfs.xfs -q -K card.img")
mount("-o loop card.img", "shoot/card-b")
take = random_file("shoot/card-b/take-2.mov", 1_000_000)
# What XFS does by itself when its device drops out. The files stay on the card.
os.environ.get("HEALTHY") or sh("sync -f shoot/card-b && xfs_io -x -c 'shutdown -f' shoot/card-b")
line = Relay(port(), rate=2_000_000)
put = start("put", "-r", "shoot", env={**os.environ, "SHARDTIDE_ENDPOINT": line.url})
wait_for(lambda: line.up > 500_000, "the upload to begin")
CONTROL or sh("umount shoot/card-b")
code, out, err = finish(put)
print(f"put -r: exit {code}\nstdout: {out.strip()}\nstderr: {err}")
status = call("GET", f"/v1/blobs/{take}")[0]
verdict(code == 0 and status != 200, f"exit {code}, and card-b/take-2.mov gets {status}")
