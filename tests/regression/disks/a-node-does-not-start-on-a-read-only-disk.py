#!/usr/bin/env python3
"""The disks of three nodes of four go read-only, and those nodes are restarted. They exit, so no blob can be read, though every
sliver is sound. They should serve and hand over what they have, and one whose disk is writable again should take uploads.

CONTROL=1 leaves the disks writable. DISK=hdd has the other kind."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import CONTROL, E, Fleet, isolate, log_of, say, summary, verdict

isolate()
F = Fleet("--code", "grid", "--shards", 20, "--tolerate", 5, "--auto-epoch", "never", "--dead-after", "5s", disk=E("DISK", "flash"))
for name in "abcd":
    F.add(name, tmpfs="100m")
F.found()
F.preload(20, 200_000)


def remount(name, how):
    subprocess.run(["mount", "-o", f"remount,{how}", F.data(name)], check=True)


def expect(what, test):
    end = time.time() + 90
    while not test():
        exited = [f"{name} has exited: {log_of(F, name).splitlines()[-1]}" for name, it in F.procs.items() if it.poll() is not None]
        if exited or time.time() > end:
            say(summary(F))
            verdict([f"it is not so that {what}", *exited])
        time.sleep(0.5)
    say(what)


for name in "abc":
    F.kill(name)
    remount(name, "rw" if CONTROL else "ro")
    F.start(name)
expect("the nodes have joined", lambda: all(log_of(F, it).count("joined cluster") > 1 for it in "abc"))
expect("every blob is read", lambda: F.read_all() == {200: 20})

remount("b", "rw"), remount("c", "rw")
expect("uploads go on", lambda: F.put(200_000)[0] == 201)

F.add("e")
F.joined(["b", "c", "e"])
F.must("retire", "a"), F.must("epoch", "advance")
expect("a is replaced", lambda: F.nodes()["a"]["state"] == "retired")
verdict([] if F.cli("fsck")[0] == 0 else ["fsck fails"])
