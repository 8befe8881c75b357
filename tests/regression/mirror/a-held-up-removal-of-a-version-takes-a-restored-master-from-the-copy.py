#!/usr/bin/env python3
"""Both sites have versioning. A master's only version is removed by mistake. The call by which `mirror --delete` passes that on
is held up, and the mirror is killed. `undelete` brings the master back, and the next run says "in step".
Then the call arrives, and the copy has no version of it. CONTROL=1: the call is not held up."""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from gate_rig import gate
from sites_rig import *

(first, s3), (second, _) = site(versioning=True), site(versioning=True)
version = s3.put_object(Bucket="reels", Key="master.mov", Body=b"master")["VersionId"]
must(first, *mirror_to(second, "--delete"))
s3.delete_object(Bucket="reels", Key="master.mov", VersionId=version)

has_come, may_go = threading.Event(), threading.Event()
slow = gate(second, lambda method, _: method == "DELETE" and (has_come.set(), CONTROL or may_go.wait()))
killed = start(first, *mirror_to(second, "--delete", to=slow))
has_come.wait(60) or give_up("the mirror removed nothing")
killed.wait() if CONTROL else killed.kill()
must(first, "undelete", "s3://reels/master.mov", "--yes")
must(first, *mirror_to(second, "--delete"))
value(first, "master.mov") == value(second, "master.mov") == b"master" or give_up("the master is not back")
may_go.set()
verdict(["the copy was in step, and has lost the master"] if soon(lambda: value(second, "master.mov") == 404, 8) else [])
