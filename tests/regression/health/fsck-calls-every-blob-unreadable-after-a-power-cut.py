#!/usr/bin/env python3
"""The power fails during an fsck job, and the coordinator boots 12 s before the nodes. The job ends at once, and lists every blob as
unreadable, though all are sound. One node is paused for the moment before the cut, only so that the job is still running, as a real one is for days.
OFF=80 LATE=25 makes the job old enough for its longest wait. CONTROL=1 boots the nodes first."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import Fleet

isolate()
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
blobs = {fleet.put(data)["id"]: data for data in (os.urandom(200_000) for _ in range(20))}
fleet.settle()
fleet.running[fleet.nodes[0]].send_signal(signal.SIGSTOP)
say(fleet.cli("fsck", "--detach").stdout.strip())
say(fleet.cli("fsck", "--jobs").stdout)
fleet.stop("c0", how=signal.SIGKILL)
fleet.stop_all(signal.SIGKILL)
time.sleep(float(os.environ.get("OFF", 10)))
first, second = (fleet.nodes, ["c0", "g0"]) if CONTROL else (["c0", "g0"], fleet.nodes)
[fleet.start(it) for it in first]
time.sleep(float(os.environ.get("LATE", 12)))
[fleet.start(it) for it in second]
fleet.settle()
done = fleet.cli("fsck", "--resume", 1, check=False)
say(f"with a whole margin, `fsck --resume 1` exits with {done.returncode}:\n{done.stderr}{done.stdout[:700]}")
say("findings:", fleet.cli("fsck", "--findings", 1, check=False).stdout[:300])
if any(fleet.get(id) != (200, data) for id, data in blobs.items()):
    give_up("a blob can't be read")
say("all 20 blobs read back; a new job exits with", fleet.cli("fsck", check=False).returncode)
sys.exit(1 if done.returncode else 0)
