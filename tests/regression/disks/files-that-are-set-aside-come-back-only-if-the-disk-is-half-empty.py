#!/usr/bin/env python3
"""A start that can't read its index and trailers sets every slice file aside. They come back only by being copied, while
the originals stay for --delete-after. So a hard disk that is over half full fills up, and the blobs don't come back.

All nodes restart while reads of all but their identity files give zeros for a few seconds. No stored byte changes.
CONTROL=1   the same fault, on disks with three times the room
"""
import os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from disk_rig import Cluster, faulty_disks, lie, readable, upload, wait

isolate()
c = Cluster("--nodes", 4, "--shards", 4, "--tolerate", 1, "--disk-kind", "hdd", "--delete-after", "1h")
disks = faulty_disks(c, "600m" if CONTROL else "190m")
blobs = upload(c, 24, 4_000_000, 4)
wait(c.is_whole, 20)
time.sleep(2)
used = lambda: [f"{shutil.disk_usage(it.backing).used / shutil.disk_usage(it.backing).total:.0%}" for it in disks.values()]
say("the disks are this full:", used())
c.kill(*disks, sig=signal.SIGTERM)
lie(disks, os.environ.get("FILES", "!(identity*)"), os.environ.get("HOW", "zeros"))
c.start(*disks)
time.sleep(2)
lie(disks, None)
say("the nodes have restarted, and their disks work")
time.sleep(10)
if wait(lambda: readable(c, blobs) == len(blobs), 5, 2):
    say("right: every blob can be read; the disks are this full:", used())
    sys.exit(0)
c.kill(*disks, sig=signal.SIGTERM)
c.start(*disks)
time.sleep(10)
count = readable(c, blobs)
c.put(os.urandom(4_000_000))
say(f"after another restart {count} of {len(blobs)} blobs can be read; an upload gets {c.last[0]}; the disks are this full:", used())
if count == len(blobs):
    sys.exit(0)
say("BUG: the blobs don't come back, though the disks work and no stored byte changed")
sys.exit(1)
