#!/usr/bin/env python3
"""Something else fills every disk to its last byte. A folder of 2,000 keys is then deleted in two batches, which get 503.

CONTROL=1 leaves the disks their room. KEYS and LENGTH give the keys' number and length."""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import s3_for
from repair_rig import CONTROL, E, Fleet, isolate, node_names, say, verdict

isolate()
F = Fleet("--code", "grid", "--shards", 20, "--tolerate", 4, "--auto-epoch", "never")
for name in "abcde":
    F.add(name, tmpfs="100m")
F.found()
s3 = s3_for(F)
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/master", b"master")
keys = [f"many/{it:0{int(E('LENGTH', 10))}}" for it in range(int(E("KEYS", 2000)))]
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda key: s3.must("PUT", f"/reels/{key}", headers={"x-amz-copy-source": "/reels/master"}), keys))
time.sleep(6)  # Each node fetches the rows that it lacks.
say("the record of edits takes", [sum(it.stat().st_size for it in Path(F.data(name)).glob("edits-*")) for name in node_names(F)])
for name in [] if CONTROL else node_names(F):
    with open(f"{F.data(name)}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(1 << 20))

wrong = []
for first in range(0, len(keys), 1000):
    body = "<Delete>" + "".join(f"<Object><Key>{it}</Key></Object>" for it in keys[first : first + 1000]) + "</Delete>"
    answer = s3("POST", "/reels", body.encode(), {"delete": ""})
    if answer.status != 200 or b"<Error>" in answer.body:
        wrong.append(f"the batch from key {first} on got {answer}")
    time.sleep(6)
verdict(wrong)
