#!/usr/bin/env python3
"""A mirrored master is renamed, and the first site then loses it. `mirror --delete` can't copy the new name,
but deletes the old one at the second site, which was the last readable copy. CONTROL=1: nothing is lost."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

(first, s3), (second, _) = site(), site()
master = os.urandom(3_000_000)
s3.put_object(Bucket="reels", Key="inbox/master.mov", Body=master)
must(first, *mirror_to(second, "--delete"))
s3.copy_object(Bucket="reels", Key="final/master.mov", CopySource="reels/inbox/master.mov")
s3.delete_object(Bucket="reels", Key="inbox/master.mov")
if not CONTROL:
    names = [f"node-{n}" for n in range(5)]
    for name in names:
        first.signal(name, signal.SIGKILL)
    time.sleep(1)
    for name in names:
        for it in Path(first.process(name)["data_dir"]).iterdir():
            shutil.rmtree(it) if it.is_dir() else it.unlink()
    first.start(*names)
    end = time.time() + 100
    while "LOST" not in first.run("ls", "-r", "s3://reels").stdout:
        time.time() < end or give_up("no loss is reported: " + first.run("status").stdout)
        time.sleep(1)
run(first, *mirror_to(second, "--delete"))
run(second, "ls", "-r", "s3://reels")
has_it = any(value(second, f"{it}/master.mov") == master for it in ("inbox", "final"))
verdict([] if has_it else ["the first site has lost the master, and the second now has it under neither name"])
