#!/usr/bin/env python3
"""The first site saves a bad cut, and then restores its master. The link fails when the mirror has copied only the bad cut. The run the other way makes that current.
CONTROL=1 leaves the link whole."""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from relay import Relay
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, soon, start, token, value, verdict

first, a = site(versioning=True)
second, b = site(versioning=True)
forth, back = token(second, "mirror", "--role", "write"), token(first, "mirror-back", "--role", "write")
key = {"Bucket": "reels", "Key": "film.mov"}

master = a.put_object(**key, Body=b"the master")["VersionId"]
must(first, *mirror_to(second, token=forth))
a.put_object(**key, Body=b"a bad cut")
time.sleep(1.2)
a.copy_object(**key, CopySource={**key, "VersionId": master})
time.sleep(1.2)

writes = []


def is_second_write(data):
    writes.extend(re.findall(rb"^(?:PUT|POST) /v1/buckets/reels/object ", data))
    return len(writes) == 2


link = Relay(9100, int(second.gateways[0].rsplit(":", 1)[1]), hold=None if CONTROL else is_second_write)
mirror = start(first, *mirror_to(second, to="http://127.0.0.1:9100", token=forth))
soon(lambda: link.held or mirror.poll() is not None, 30)
mirror.kill()
value(second, "film.mov") == (b"the master" if CONTROL else b"a bad cut") or give_up("the mirror was not cut off between the two")

b.put_object(Bucket="reels", Key="other.mov", Body=b"made at the second site")
code = run(second, *mirror_to(first, token=back))
found = value(first, "film.mov")
say("the first site has", found)
verdict([f"the bad cut is current at the first site, and the mirror exited with {code}"] * (found != b"the master"))
