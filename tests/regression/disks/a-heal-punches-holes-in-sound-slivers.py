#!/usr/bin/env python3
"""On flash, a node that has lost its log and its checkpoint punches holes in the slivers that it has just healed or acknowledged.

One node of four (f = 1) is stopped, and its `log-*` and `checkpoint-*` are deleted. It starts, and heals until the margin is whole.
CONTROL=1   only `log-*` are deleted
FLUSH=1     first has the node write its slice files, which a6f11765 does only after 4,096 records
READ=1      in place of `fsck`, two other nodes are stopped and every blob is read
"""
import glob, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
E = os.environ.get
F = Fleet("--shards", 4, "--tolerate", 1, "--dead-after", "20s", "--auto-epoch", "never")
[F.add(name, tmpfs="400m") for name in "abcd"]
F.found()
F.preload(int(E("COUNT", 40)), int(E("SIZE", 2_000_000)))
if E("FLUSH"):
    F.kill("a", signal.SIGTERM), [os.remove(it) for it in glob.glob(F.data("a") + "/checkpoint-*")], F.start("a"), time.sleep(4)
F.must("epoch", "advance", "--wait")
F.kill("a", signal.SIGTERM)
ls = lambda: sorted(it for it in os.listdir(F.data("a")) if not it.startswith("slice")) + [len(glob.glob(F.data("a") + "/slice*"))]
say("its files:", ls())
for pattern in E("FILES", "log-*" if CONTROL else "log-* checkpoint-*").split():
    [os.remove(it) for it in glob.glob(F.data("a") + "/" + pattern)]
F.start("a"), time.sleep(3)
is_whole = lambda status: status["margin_shards"] == 1
for _ in range(3):
    F.until(is_whole, 40, "it did not heal"), time.sleep(1)
used = sum(os.stat(it).st_blocks * 512 for it in glob.glob(F.data("a") + "/*"))
say(f"the margin is {F.status()['margin_shards']}; the node says that it stores {F.nodes()['a']['stored_bytes'] / 1e6:.0f} MB, and its files take {used / 1e6:.0f}", ls())
if E("READ"):
    F.kill("b"), F.kill("c")
    reads = F.read_all()
    say("with two other nodes away, which the code survives, reads give", reads), sys.exit(0 if set(reads) == {200} else 1)
code, out = F.cli("fsck", timeout=60)
say("fsck:", code, out[:600])
say("BUG: the node has destroyed slivers that it had healed" if code else "right")
sys.exit(1 if code else 0)
