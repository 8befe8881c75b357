#!/usr/bin/env python3
"""On flash a start that trusts an older checkpoint uses a lost segment's number again, though slice files still point into it.
A later start that goes by their trailers then punches holes in sound slivers of the new segment, on the word of those entries.

One node of four (f = 1) has two faults, and is healed and passes `fsck` between them:
1. its checkpoint and index go back to earlier copies, and its newer log is lost;  2. its checkpoints are lost.
CONTROL=1   only the second fault
"""
import glob, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
E = os.environ.get
F = Fleet("--shards", 4, "--tolerate", 1, "--dead-after", "60s", "--auto-epoch", "never")
F.add("a", tmpfs="300m"), [F.add(name) for name in "bcd"]
F.found()
data = F.data("a")
files = lambda *patterns: [it for pattern in patterns for it in glob.glob(f"{data}/{pattern}")]
logs = lambda: sorted(os.path.basename(it) for it in files("log-*"))
rotten = lambda: int(F.metrics("a")["shardtide_rotten_slivers_total"])


def restart():
    F.start("a"), time.sleep(3)
    for _ in range(3):
        F.until(lambda status: status["margin_shards"] == 1, 40, "it did not heal"), time.sleep(1)


F.preload(100, 400_000)
F.kill("a", signal.SIGTERM)
earlier = {it: open(it, "rb").read() for it in files("checkpoint-*", "index-*")}
old_logs = files("log-*")
F.start("a"), time.sleep(2)
F.preload(100, 400_000)
F.kill("a", signal.SIGTERM)
# A small disk has checkpoints early, which saves uploading thousands of blobs. From now on it is an ordinary one.
subprocess.run(["mount", "-o", "remount,size=20g", data], check=True)
say("its log:", logs())
if not CONTROL:
    [os.remove(it) for it in files("checkpoint-*", "index-*", "log-*") if it not in old_logs]
    [open(it, "wb").write(content) for it, content in earlier.items()]
restart()
F.preload(40, 1_000_000)
say("after the first fault: its log is", logs(), "and fsck gives", F.must("fsck")[:100])
F.kill("a", signal.SIGTERM)
[os.remove(it) for it in files(E("SECOND", "checkpoint-*"))]
restart()
before = rotten()
code, out = F.cli("fsck", timeout=60)
say(f"after the second, the margin is whole. Then fsck finds {rotten() - before} rotten slivers: exit {code}:", out[:200])
say("BUG: the node has destroyed sound slivers" if code else "right")
sys.exit(1 if code else 0)
