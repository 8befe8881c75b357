#!/usr/bin/env python3
"""One node's flash is nearly full, and reads of its log give garbage for over twice `--delete-after`. No byte of it has changed.
The node gives its slivers up, which frees no space. When the reads are right again it has room neither to take them back nor to heal.

It is a race, which shows in most runs.
CONTROL=1 has the fault end before `--delete-after`. FILL is the share of the disk that is in use, and FAULT its seconds."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import CONTROL, Disk, E, Fleet, give_up, isolate, log_of, say, verdict

isolate()
flags = ["--dead-after", "5s", "--auto-epoch", "never", "--delete-after", "1h" if CONTROL else "10s"]
F = Fleet("--code", "grid", "--shards", 20, "--tolerate", 5, *flags)
disk = Disk(F, "a", "400m")
for name in "abcd":
    F.add(name)
F.found()
F.preload(80, 2_000_000)
time.sleep(2)
size = int(shutil.disk_usage(disk.backing).used / float(E("FILL", 0.995)))
subprocess.run(["mount", "-o", f"remount,size={size}", disk.backing], check=True)


def state():
    return f"the node stores {F.nodes()['a']['stored_bytes'] / 1e6:.0f} MB, and its disk has {disk.used() / 1e6:.0f} MB in use"


say(state())
disk.set("lie", "garbage 0 9999999999 log*")
if F.cli("fsck", timeout=30)[0] == 0:
    give_up("fsck has not noticed the fault")
time.sleep(int(E("FAULT", 33)))
say(state())
disk.clear("lie")

end = time.time() + int(E("WAIT", 60))
while time.time() < end:
    time.sleep(5)
    code, found = F.cli("fsck", timeout=15)
    if code == 0:
        verdict([])
say(*[it for it in log_of(F, "a").splitlines() if "WARN store:" in it][-1:])
verdict([f"long after the fault {state()}: {found}"])
