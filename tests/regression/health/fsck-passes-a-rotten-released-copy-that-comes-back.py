#!/usr/bin/env python3
"""A retired node has rot in its released copy. An fsck begins, and near its end a change gives the node its slices back.
The job, which a slow disk has kept running, then takes the node's word for them from memory, and exits with 0. A second job finds the rot.
CONTROL=1 makes that change before the job begins."""
import glob, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from disk_rig import Cluster, FaultyDisk, wait

isolate()
victim, slow = "node-3", "node-7"
c = Cluster("--nodes", 10, "--shards", 100, "--tolerate", 10, "--disk-kind", "flash", "--dead-after", "60s", "--delete-after", "1h")
def must(*words):
    done = c.run(*words)
    return done.stdout if done.returncode == 0 else give_up(f"{words}: {done.stderr}")
c.kill(slow, sig=signal.SIGTERM)
disk = FaultyDisk(c, c.data(slow))
c.start(slow)
wait(c.is_whole, 30)
blobs = [c.put(os.urandom(4_000_000)) for _ in range(10)]
old = c.nodes()
c.local("add", 1)
new = [it for it in c.nodes() if it not in old]
must("retire", victim)
must("epoch", "advance", "--wait")
wait(c.is_whole, 30)
rotten = lambda: c.metrics(victim).get("shardtide_rotten_slivers_total")
for path in glob.glob(c.data(victim) + "/log-*"):
    with open(path, "r+b") as file:
        for at in range(os.path.getsize(path) * 5 // 10, os.path.getsize(path) * 8 // 10, 170_001):
            file.seek(at)
            if byte := file.read(1)[0]:
                file.seek(at)
                file.write(bytes([byte ^ 0xFF]))
say("slivers of", victim, "have rotted")

def give_back():
    must("repair-rate", "1KB")  # So that the change is still running at the job's end, as a real one is for days.
    must("retire", "--undo", victim)
    must("retire", *new)
    say(must("epoch", "advance").strip().splitlines()[-1])
    time.sleep(1.5)

CONTROL and give_back()
disk.set("slow", 1_000_000)
must("fsck", "--detach")
say(victim, "has found", rotten(), "rotten slivers.", must("fsck", "--jobs").strip())
CONTROL or give_back()
disk.clear("slow")
first, before = c.run("fsck", "--resume", 1), rotten()
say(f"the job exits with {first.returncode}: {first.stdout.strip()}\n{victim} has found {before}")
second = c.run("fsck")
say(f"a second exits with {second.returncode}: {second.stdout.strip()}\n{victim} has found {rotten()}")
sys.exit(1 if first.returncode == 0 and rotten() > before else 0)
