#!/usr/bin/env python3
"""One node's disk fills up, and then a rack with f shards dies. No detour opens, and every upload gets 503.
CONTROL=1 kills that node instead of filling its disk."""
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from change_rig import Fleet

isolate()
# No change replaces the rack in under a minute.
F = Fleet("--shards", 100, "--tolerate", 10, "--stripe-size", "300KB", "--dead-after", "20s")
for nth in range(20):
    F.add(f"n{nth}", domain=f"rack{nth // 2}", capacity="100MB", tmpfs="200M" if nth == 2 else None)
F.found()
F.preload(5, 500_000)

if CONTROL:
    F.kill("n2")
else:
    subprocess.run(["dd", "if=/dev/zero", f"of={F.data('n2')}/another-program", "bs=64k"], capture_output=True, check=False)
end = time.time() + 60
while F.status()["margin_shards"] != 5:
    F.put(2_000_000)[0] == 201 or give_up("an upload failed within f")
    time.time() < end or give_up("the node doesn't count against f")
    time.sleep(0.5)

F.kill("n0")
F.kill("n1")
end, code = time.time() + 25, 0
while code != 201 and time.time() < end:
    code, body = F.put(500_000)
    say("an upload gets", code, body[:200] if code != 201 else "")
verdict(["no upload succeeded, though 17 sound nodes could take a detour"] * (code != 201))
