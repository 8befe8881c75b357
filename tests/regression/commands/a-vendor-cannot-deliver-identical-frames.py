#!/usr/bin/env python3
"""With the role `upload`, `put -r --to` of a folder with identical files of over 24 MB exits with 75, run after run.

They share one upload in parts, the first to finish ends it, and such a token can't name the blob instead.
CONTROL=1 makes each frame differ.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

FRAMES = 16

rig = Rig("--shards", "20", "--tolerate", "2")
rig.bucket("inbox", versioning=False)
made = rig.run("token", "create", "vendor", "--role", "upload", "--scope", "inbox")
if made.returncode:
    give_up(made.stderr)
reel, black = Path(rig.work, "reel"), os.urandom(26_000_000)
reel.mkdir()
for number in range(FRAMES):
    frame = reel / f"frame-{number:04}.dpx"
    if CONTROL or number == 0:
        frame.write_bytes(bytes([number]) + black)
    else:
        os.link(reel / "frame-0000.dpx", frame)

for run in (1, 2, 3):
    done = rig.run("put", "-r", str(reel), "--to", "s3://inbox/reel/", token=made.stdout.split()[0])
    saved = rig.admin.list_objects_v2(Bucket="inbox")["KeyCount"]
    say(f"run {run}: exit {done.returncode}, and the bucket has {saved} of {FRAMES} frames\n{done.stderr[-500:]}")
    if run == 1:
        first = done.returncode, saved
    if done.returncode == 0:
        break
verdict([f"on a sound cluster the put exits with {first[0]}, and saves {first[1]} of {FRAMES} frames"] * (first != (0, FRAMES)))
