#!/usr/bin/env python3
"""tally-8 with no wait for a grace. Full disks have used up their room for edits, and `undelete` then brings nothing back.

CONTROL=1 leaves the disks their room."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import s3_for
from repair_rig import CONTROL, Fleet, give_up, isolate, node_names, say, verdict

isolate()
F = Fleet("--code", "grid", "--shards", 20, "--tolerate", 4, "--auto-epoch", "never")
for name in "abcde":
    F.add(name, tmpfs="20m")
F.found()
s3 = s3_for(F)
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/master", b"master"), s3.must("DELETE", "/reels/master")
for name in [] if CONTROL else node_names(F):
    with contextlib.suppress(OSError):
        Path(F.data(name), "filler").write_bytes(bytes(20 << 20))
body = "<Delete>" + "".join(f"<Object><Key>{it:0200}</Key></Object>" for it in range(1000)) + "</Delete>"
if s3("POST", "/reels", body.encode(), {"delete": ""}).status == 200 and not CONTROL:
    give_up("the nodes still have room for edits")

for _ in range(5):
    say(F.cli("undelete", "s3://reels/master", "--yes"))
    if (got := s3("GET", "/reels/master")).body == b"master":
        verdict([])
verdict([f"after five runs of `undelete` the master gets {got}"])
