#!/usr/bin/env python3
"""Another program has filled the nodes' disks. A master is deleted by mistake, among enough keys to use up the room that is kept for edits.
`undelete` exits with 75 all through the grace, which runs on. Once there is room again, the master is gone for good.

CONTROL=1: there is room again before the grace is over.
"""

import atexit
import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

GRACE = 15

rig = Rig("--shards", "20", "--tolerate", "4", "--disk-kind", "flash")
disks = list(Path(rig.dir, "data").iterdir())
rig.run("local", "down", "--dir", rig.dir)
for disk in disks:
    copy = shutil.copytree(disk, Path(rig.work, disk.name))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2G", "disk", disk], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", disk])
    subprocess.run(["cp", "-a", f"{copy}/.", disk], check=True)
if (done := rig.run("local", "up", "--dir", rig.dir, "--detach")).returncode or (done := rig.run("retention", "--grace", f"{GRACE}s")).returncode:
    give_up(done.stderr)
bucket = rig.bucket("reels", versioning=False)
rig.admin.put_object(Bucket=bucket, Key="master", Body=b"master")
for disk in disks:
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (8 << 20)}", disk], check=True)
    with contextlib.suppress(OSError):
        (disk / "another's").write_bytes(bytes(16 << 20))

rig.admin.delete_object(Bucket=bucket, Key="master")
end, once = time.monotonic() + (3 if CONTROL else GRACE + 5), rig.boto(retries={"total_max_attempts": 1})
with contextlib.suppress(once.exceptions.ClientError):
    once.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": f"{n:0200}"} for n in range(1000)]})
while time.monotonic() < end and rig.undelete("s3://reels/master").returncode:
    time.sleep(2)
for disk in disks:
    subprocess.run(["mount", "-o", "remount,size=2G", disk], check=True)
for _ in range(20):
    if rig.undelete("s3://reels/master").returncode != 75:
        break
    time.sleep(1)
verdict([] if rig.read(bucket, "master") == b"master" else ["`undelete` was tried all through the grace, and the master is gone"])
