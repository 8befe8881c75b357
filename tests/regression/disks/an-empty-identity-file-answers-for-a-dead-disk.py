#!/usr/bin/env python3
"""A node that lacks one of its two identity files starts on a full disk, and leaves that file empty. Reading an empty file needs no disk,
so a read outage then counts as damage, and sound slivers are forgotten. Three nodes on one device are in that state here.
CONTROL=1 keeps the identity files."""
import glob, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from disk_rig import Cluster, digest, drop_slivers_from_memory, share_a_device, wait
from concurrent.futures import ThreadPoolExecutor

isolate()
c = Cluster("--nodes", 10, "--code", os.environ.get("CODE", "grid"), "--disk-kind", os.environ.get("KIND", "flash"), "--dead-after", "60s")
device = share_a_device(c, "ext4")
blobs = {c.put(data): digest(data) for data in (os.urandom(3_000_000) for _ in range(6))}
if None in blobs or not wait(lambda: c.is_whole() and c.run("fsck").returncode == 0, 40):
    give_up("the uploads failed")
some = c.nodes()[:3]
c.kill(*some, sig=signal.SIGTERM)
for name in () if CONTROL else some:
    os.remove(sorted(glob.glob(c.data(name) + "/identity*"))[1])
os.system(f"sync -f {c.work}/fs")
os.system(f"cd {c.work}/fs; for size in 1G 64M 4M 256K 4K; do n=0; while n=$((n+1)); fallocate -l $size fill-$size-$n 2>/dev/null; do :; done; done")
say(c.start(*some).stderr)
time.sleep(4)
say("the identity files:", [os.path.getsize(it) for name in some for it in sorted(glob.glob(c.data(name) + "/identity*"))])
read = lambda blob: (got := c.get(blob))[0] == 200 and digest(got[1]) == blobs[blob]
readable = lambda: sum(ThreadPoolExecutor(6).map(read, blobs))
say(readable(), "blobs can be read")
drop_slivers_from_memory(c)
device.set("eio")
say("the device fails every read;", readable(), "can be read meanwhile")
time.sleep(2)
device.clear("eio")
os.system(f"rm {c.work}/fs/fill-*")
say("it works again, and has room; rotten:", [c.metrics(it).get("shardtide_rotten_slivers_total") for it in c.nodes()])
if wait(lambda: readable() == len(blobs), 20, 3):
    sys.exit(say("every blob can be read"))
c.down()
c.up()
time.sleep(8)
say(f"after a restart of everything, {(count := readable())} of {len(blobs)} can be read")
sys.exit(0 if count == len(blobs) else 1)
