#!/usr/bin/env python3
"""One node's flash is 60% full. Its log is garbage, and its slice files are zeros. journal/bugs/doubt-4.md says that it then heals
after `--delete-after`. It fills, and never does.

CONTROL=1   the slice files are spared
GRID=1      on the grid
"""
import glob, os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
E = os.environ.get
code = ["--code", "grid", "--shards", 20, "--tolerate", 5] if E("GRID") else ["--shards", 4, "--tolerate", 1]
F = Fleet(*code, "--dead-after", "60s", "--auto-epoch", "never", "--delete-after", "3s")
F.add("a", tmpfs="300m"), [F.add(name) for name in "bcd"]
F.found()
F.preload(80, 2_000_000)
F.kill("a", signal.SIGTERM)
data = F.data("a")
subprocess.run(["mount", "-o", f"remount,size={int(shutil.disk_usage(data).used / float(E('FILL', 0.6)))}", data], check=True)
for pattern, junk in [("log-*", os.urandom)] + [("slice-*", bytes)] * (not CONTROL):
    for path in glob.glob(f"{data}/{pattern}"):
        with open(path, "r+b") as file:
            file.write(junk(os.path.getsize(path)))
full = lambda: f"{shutil.disk_usage(data).used / shutil.disk_usage(data).total:.0%} full"
F.start("a"), time.sleep(3)
end = time.time() + int(E("WAIT", 45))
while time.time() < end:
    if F.cli("fsck", timeout=15)[0] == 0:
        say("right: it has healed, and is", full()), sys.exit(0)
    time.sleep(2)
say("BUG: the disk is", full(), "; fsck:", F.cli("fsck", timeout=15)[1].splitlines()[0])
print(*[it for it in open(F.dir + "/a.log") if "couldn't free" in it][-1:])
sys.exit(1)
