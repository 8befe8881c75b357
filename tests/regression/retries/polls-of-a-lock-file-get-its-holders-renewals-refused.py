#!/usr/bin/env python3
"""One worker holds a lock file, and renews it with If-Match. Another polls it with If-None-Match, and gets 412 each time.
Nobody else changes the key, so the holder must be able to renew it.

They have one token, and the holder's clock is 30 s slow. CONTROL=1 has the other poll another key.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
holder, waiter, absent = rig.client(), rig.client(), {"if-none-match": "*"}
holder.ahead = -30
waiter.must("PUT", f"/{rig.bucket('jobs', versioning=False)}/other", b"c 0")
etag, renewals = holder.must("PUT", "/jobs/lock", b"a 0", headers=absent).headers["etag"], []
for nth in range(1, 6):
    if (poll := waiter("PUT", "/jobs/other" if CONTROL else "/jobs/lock", b"b 0", headers=absent)).status != 412:
        give_up(f"a poll got {poll}")
    time.sleep(1.1)
    renewal = holder("PUT", "/jobs/lock", b"a %d" % nth, headers={"if-match": etag})
    etag = renewal.headers.get("etag", etag)
    renewals.append(renewal.status)
say("the renewals got", renewals)
verdict([] if 200 in renewals else ["refused polls, which change nothing, get every renewal refused"])
