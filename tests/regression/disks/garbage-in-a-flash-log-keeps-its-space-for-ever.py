#!/usr/bin/env python3
"""One node's flash is 74% full, and its log is really ruined while it is stopped. That is within f. It fills, and never heals.

CONTROL=1   the log is ruined with zeros, and not with random bytes
FILL=0.3    it has room to heal; the script then fails if the ruined log keeps its space
"""
import glob, os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
E = os.environ.get
F = Fleet("--shards", 4, "--tolerate", 1, "--dead-after", "60s", "--auto-epoch", "never", "--delete-after", "5s")
F.add("a", tmpfs="400m"), [F.add(name) for name in "bcd"]
F.found()
F.preload(100, 2_000_000)
F.kill("a", signal.SIGTERM)
data = F.data("a")
used = lambda: shutil.disk_usage(data).used
before = used()
subprocess.run(["mount", "-o", f"remount,size={int(before / float(E('FILL', 0.74)))}", data], check=True)
for path in glob.glob(data + "/log-*"):
    with open(path, "r+b") as file:
        file.write((bytes if CONTROL else os.urandom)(os.path.getsize(path)))
show = lambda: f"{used() / 1e6:.0f} MB, and is {used() / shutil.disk_usage(data).total:.0%} full"
say("the log is ruined. The disk has", show())
F.start("a"), time.sleep(3)
end = time.time() + 25
while time.time() < end:
    F.until(lambda status: status["margin_shards"] == 1, 4)
    if F.cli("fsck", timeout=15)[0] == 0 and used() < 1.25 * before:
        say("right: it has healed. The disk has", show()), sys.exit(0)
    time.sleep(1)
say("BUG: the disk has", show(), "; the margin is", F.status()["margin_shards"], "; fsck:", F.cli("fsck", timeout=15)[1].splitlines()[0])
sys.exit(1)
