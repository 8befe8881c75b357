#!/usr/bin/env python3
"""Only the copy has versioning, as moving.md advises. A draft is overwritten by the master, which is then deleted as
version `null`, as tools that empty a bucket do. `mirror --follow --delete` removes the master's version from the
copy, and serves the draft as current. CONTROL=1: a plain delete."""

import atexit
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

(first, s3), (second, copy) = site(), site()
copy.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
command = [PROGRAM, *mirror_to(second, "--follow", "--delete")]
env = dict(os.environ, SHARDTIDE_ENDPOINT=first.gateways[0], SHARDTIDE_TOKEN=first.token, XDG_STATE_HOME=first.work)
atexit.register(subprocess.Popen(command, env=env).kill)


def copy_comes_to(wanted):
    end = time.time() + 15
    while value(second, "cut.mov") != wanted and time.time() < end:
        time.sleep(0.3)
    return value(second, "cut.mov") == wanted


for body in b"draft", b"master":
    s3.put_object(Bucket="reels", Key="cut.mov", Body=body)
    copy_comes_to(body) or give_up("the mirror doesn't follow")
time.sleep(3)
s3.delete_object(Bucket="reels", Key="cut.mov", **({} if CONTROL else {"VersionId": "null"}))
verdict([] if copy_comes_to(404) else [f"the original answers {value(first, 'cut.mov')}, and the copy {value(second, 'cut.mov')}"])
