#!/usr/bin/env python3
"""Three nodes of ten are dead. The operator checks the disk of a sound one, with `fsck --nodes`.
CONTROL=1 kills only two."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--auto-epoch", "never", "--dead-after", "3s")
for i in range(10):
    F.add(f"node-{i}")
F.found()
F.preload(5, 200_000)
time.sleep(2)
for i in range(2 if CONTROL else 3):
    F.kill(f"node-{i}")
time.sleep(6)
code, out = F.cli("fsck", "--nodes", "node-9", timeout=40)
say(f"fsck --nodes node-9: exit {code}: {out}")
say("\n" + F.must("fsck", "--jobs"))
say(subprocess.getoutput(f"grep fsck {F.dir}/coordinator0.log | tail -n 3"))
sys.exit(1 if code else 0)
