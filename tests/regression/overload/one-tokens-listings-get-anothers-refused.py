#!/usr/bin/env python3
"""One token with the role `read` keeps 5,000 listings of a full page open, and obeys Retry-After. Another token asks for one key
once a second. It waits behind all of them, for 20 s, and then gets 503. Tokens take no turns for the ledger.

CONTROL=1 has the first token keep 16 open.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, background, fleet, flood, in_memory, isolate, pin, s3_for, say, verdict

isolate()
in_memory()
F = fleet()
admin, greedy, modest = s3_for(F), s3_for(F, "greedy", "read"), s3_for(F, "modest", "read")
admin.must("PUT", "/reels")
admin.must("PUT", "/reels/a", b"a")
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda n: admin.must("PUT", f"/reels/{n}", headers={"x-amz-copy-source": "/reels/a"}), range(1000)))
pin(F, ["gateway0", "coordinator0"], [min(os.sched_getaffinity(0))])
page, answers = greedy.message("GET", "/reels", b"", {"list-type": 2}), []


def ask():
    began = time.time()
    answers.append((modest("GET", "/reels", query={"list-type": 2, "max-keys": 1}).status, time.time() - began))


flooded = flood(F.ports[0] + 1, 16 if CONTROL else 5000, 50, lambda _: page)
askers = [(background(ask), time.sleep(1))[0] for _ in range(28)]
[it.join() for it in askers]
statuses = collections.Counter(status for status, _ in answers)
say(f"the greedy token got {flooded()}; the modest one {dict(statuses)}, after a median of {sorted(took for _, took in answers)[14]:.1f} s")
verdict([] if set(statuses) == {200} else ["a token was refused for another's flood"])
