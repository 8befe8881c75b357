#!/usr/bin/env python3
"""What the first search misses waits for twenty times as long as that whole search took, though no read was slow.

All nodes restart while reads of all but their identity files give zeros for 8 s.
Their disks read 200 MB/s, and hold 200 MB of slivers each, so one search takes seconds. On a real disk it takes a day or more.
CONTROL=1   the nodes are restarted once more after the fault
"""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from disk_rig import Cluster, faulty_disks, lie, readable, upload, wait

isolate()
c = Cluster("--nodes", 4, "--shards", 4, "--tolerate", 1, "--disk-kind", "hdd", "--delete-after", "1h")
disks = faulty_disks(c)
blobs = upload(c, 60, 4_000_000, 2)
time.sleep(2)
c.kill(*disks, sig=signal.SIGTERM)
lie(disks, "!(identity*)")
c.start(*disks)
for disk in disks.values():
    disk.set("slow", 200e6)
time.sleep(8)
lie(disks, None)
say("the nodes have restarted, and their disks work")
if CONTROL:
    c.kill(*disks, sig=signal.SIGTERM)
    c.start(*disks)
if wait(lambda: readable(c, blobs, 3) == len(blobs), 28, 2):
    say("right: every blob can be read")
    sys.exit(0)
say(f"BUG: {readable(c, blobs, 3)} of {len(blobs)} blobs can be read, and the nodes are idle")
sys.exit(1)
