#!/usr/bin/env python3
"""While the line of a `put --to` of 10 MB stalls for 3 s, an editor saves the master with If-Match. The draft ends last, and replaces it.
CONTROL=1 saves the master with no condition."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from link import Link
from sites_rig import CONTROL, give_up, say, site, soon, start, value, verdict

cluster, s3 = site("--shards", "100", "--tolerate", "10")
etag = s3.put_object(Bucket="reels", Key="film.mov", Body=b"the first cut")["ETag"]
draft = Path(cluster.work, "draft.mov")
draft.write_bytes(b"draft" + os.urandom(10_000_000))
line = Link(9100, int(cluster.gateways[0].rsplit(":", 1)[1]), stall_after=3_000_000)
slow = start(cluster, "put", draft, "--to", "s3://reels/film.mov", endpoint="http://127.0.0.1:9100")
soon(lambda: not line.open.is_set(), 30) or give_up("the draft's upload did not begin")
time.sleep(1.5)
s3.put_object(Bucket="reels", Key="film.mov", Body=b"master", **({} if CONTROL else {"IfMatch": etag}))
time.sleep(1.5)
line.open.set()
code, found = slow.wait(90), value(cluster, "film.mov")[:6]
say(f"put exits with {code}, and the key has", found)
verdict(["the older draft has replaced the master"] * (found != b"master"))
