#!/usr/bin/env python3
"""Both versions of a key are removed by their IDs, and `undelete` offers a date for each. The editor tries the newer,
finds that it is the bad render, and gives the master's date. The command says `keep`, and exits with 0.

With CONTROL=1 the editor chooses the master at once.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig, name = Rig(), {"Bucket": "reels", "Key": "cut.mov"}
rig.bucket("reels")
versions = [rig.admin.put_object(**name, Body=body)["VersionId"] for body in (b"master", b"bad render")]
for version in reversed(versions):
    rig.admin.delete_object(**name, VersionId=version)
    time.sleep(1)
dates = re.findall(r"current until (\S+)", rig.run("undelete", "s3://reels", "--dry-run").stdout)
len(dates) == 2 or give_up("no choice is offered")
if not CONTROL:
    rig.undelete("s3://reels", "--since", dates[0])
    rig.read("reels", "cut.mov") == b"bad render" or give_up("the first choice didn't come back")
done, now = rig.undelete("s3://reels", "--since", dates[1]), rig.read("reels", "cut.mov")
verdict([] if now == b"master" else [f"undelete exits with {done.returncode}, and the key has {now}"])
