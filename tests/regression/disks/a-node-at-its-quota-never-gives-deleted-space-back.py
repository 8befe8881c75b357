#!/usr/bin/env python3
"""On a hard disk, a node that has met a limit which statfs doesn't show, such as a user's quota,
gives back nothing of what is deleted.

Two of ten nodes get a quota that is just what they use. Then two of every three blobs are deleted.
CONTROL=1   the same limit, but statfs shows it, as it does a project's quota on XFS
"""
import glob, itertools, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from disk_rig import Cluster, FaultyDisk, wait
from concurrent.futures import ThreadPoolExecutor

isolate()
c = Cluster("--nodes", 10, "--shards", 100, "--tolerate", 10, "--code", "grid", "--disk-kind", os.environ.get("KIND", "hdd"), "--delete-after", "1s")
c.run("retention", "--grace", "1s")
victims = ["node-2", "node-6"]
c.kill(*victims, sig=signal.SIGTERM)
disks = [FaultyDisk(c, c.data(name)) for name in victims]
c.start(*victims)
wait(c.is_whole, 30)
used = lambda disk: sum(os.stat(path).st_blocks * 512 for path in glob.glob(disk.backing + "/*"))
stored = lambda: int(c.metrics(victims[0]).get("shardtide_stored_bytes", 0))
upload = lambda _=0: c.put(os.urandom(8_000_000))
blobs = list(ThreadPoolExecutor(4).map(upload, range(120)))
if None in blobs:
    give_up("the uploads failed")
time.sleep(3)
for disk in disks:
    disk.set("quota", used(disk) + 2_000_000)
    if CONTROL:
        disk.set("shown")
for _ in range(80):
    blob = upload()
    if not blob:
        break
    blobs.append(blob)
else:
    give_up("the quota is never met")
full, taken = stored(), used(disks[0])
say(f"uploads get {c.last[0]}; {victims[0]} stores {full // 10**6} MB, and takes {used(disks[0]) // 10**6} MB")
c.run("rm", *[it for nth, it in enumerate(blobs) if nth % 3])
if not wait(lambda: stored() < full / 2, 40):
    say("the nodes can't record the deletions")
time.sleep(10)
for attempt in "deleted", "restarted":
    works = wait(lambda: used(disks[0]) < taken * 0.8, 30, 1)
    takes, saved = used(disks[0]), len(list(itertools.takewhile(bool, map(upload, range(40)))))
    say(f"{attempt}: {victims[0]} stores {stored() // 10**6} MB, and takes {takes // 10**6} MB; {saved} of 40 more uploads are saved, and the last gets {c.last[0]}")
    if works:
        say("right: deleting has made room")
        sys.exit(0)
    c.kill(*victims, sig=signal.SIGTERM)
    c.start(*victims)
say(*[line for line in c.log(victims[0]).splitlines() if "background work" in line][-1:])
say("BUG: two thirds of the blobs are deleted, and no space has come back")
sys.exit(1)
