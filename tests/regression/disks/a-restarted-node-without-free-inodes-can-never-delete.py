#!/usr/bin/env python3
"""A node that is restarted on a file system with no free inodes joins, but can delete nothing,
though its own deleted files are all that stand between it and free inodes.

Two of ten nodes are on small ext4 file systems, whose last inodes something else takes. They are restarted, and every blob is deleted.
CONTROL=1   they aren't restarted
"""
import glob, os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from disk_rig import Cluster, wait
from concurrent.futures import ThreadPoolExecutor

isolate()
c = Cluster("--nodes", 10, "--shards", 100, "--tolerate", 10, "--disk-kind", os.environ.get("KIND", "hdd"), "--delete-after", "1s")
c.run("retention", "--grace", "1s")
victims = ["node-2", "node-6"]
c.kill(*victims, sig=signal.SIGTERM)
for name in victims:
    image, old = f"{c.work}/{name}.image", f"{c.work}/{name}.old"
    if os.system(f"truncate -s 400M {image} && mkfs.ext4 -q -N 512 {image}"):
        give_up("can't make a file system")
    os.rename(c.data(name), old)
    os.mkdir(c.data(name))
    c.mount("-o", "loop", image, c.data(name))
    shutil.copytree(old, c.data(name), dirs_exist_ok=True)
c.start(*victims)
wait(c.is_whole, 30)
upload = lambda _=0: c.put(os.urandom(4_000_000))
blobs = list(ThreadPoolExecutor(4).map(upload, range(50)))
files = lambda: len(glob.glob(c.data(victims[0]) + "/slice-*"))
stored = lambda: int(c.metrics(victims[0]).get("shardtide_stored_bytes", -1))
if None in blobs or not wait(files, 20):
    give_up("the uploads failed")
time.sleep(3)
# A start deletes the log's spare segments, which would free an inode or two.
c.kill(*victims, sig=signal.SIGTERM)
c.start(*victims)
wait(c.is_whole, 30)
blobs.append(upload())
time.sleep(2)
for name in victims:
    try:
        for nth in range(1000):
            open(f"{c.data(name)}/lost+found/{nth}", "w").close()
    except OSError:
        pass
if not CONTROL:
    c.kill(*victims, sig=signal.SIGTERM)
    if c.start(*victims).returncode:
        say("right: they refuse to start")
        sys.exit(0)
c.run("rm", *blobs)
wait(lambda: stored() == 0, 45)
works = wait(upload, 10, 1)
room = os.statvfs(c.data(victims[0]))
say(f"every blob is deleted; {victims[0]} stores {stored() // 10**6} MB in {files()} slice files, with {room.f_bavail * room.f_frsize // 10**6} MB and {room.f_favail} inodes free; uploads get {c.last[0]}")
if works:
    say("right: deleting has made room")
    sys.exit(0)
say(c.status()["warnings"], *[line for line in c.log(victims[0]).splitlines() if "garbage" in line][-1:])
say("BUG: the nodes can't delete, so the fleet takes no upload")
sys.exit(1)
