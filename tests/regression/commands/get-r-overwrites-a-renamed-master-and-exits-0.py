#!/usr/bin/env python3
"""While `get -r` goes through a folder of over one page, a render is renamed to `cut-new.mov`. After the last page,
an editor renames `cut.mov` to `cut-old.mov`, and `cut-new.mov` to `cut.mov`.

The command overwrites the master that it has fetched, fetches it under no other name, and exits with 0.
With CONTROL=1 the render has its name beforehand.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from gate_rig import in_turn
from sites_rig import CONTROL, give_up, run, site, verdict

cluster, s3 = site()
for key, body in ("cut.mov", b"the master"), ("work/render.tmp", b"the render"), ("shots/", b""):
    s3.put_object(Bucket="reels", Key=key, Body=body)
with ThreadPoolExecutor(8) as pool:
    # A page has 1,000 keys, or fewer long ones.
    folders = ["shots/" + ("long" * 62 + "/") * 4 + f"{it}/" for it in range(140)]
    list(pool.map(lambda key: s3.copy_object(Bucket="reels", Key=key, CopySource="reels/shots/"), folders))


def rename(old, new):
    s3.copy_object(Bucket="reels", Key=new, CopySource="reels/" + old)
    s3.delete_object(Bucket="reels", Key=old)


def publish():
    rename("cut.mov", "cut-old.mov")
    rename("cut-new.mov", "cut.mov")


folder = Path(cluster.work, "out")
steps = [("after=shots", lambda: rename("work/render.tmp", "cut-new.mov")), ("prefix=cut-new.mov", publish)]
if CONTROL:
    steps[0][1]()
    steps = [("after=shots", publish)]
code = run(cluster, "get", "-r", "s3://reels", "-o", str(folder), "--endpoint", in_turn(cluster, steps))
if steps:
    give_up("the files were not renamed")
files = {it.name: it.read_bytes() for it in folder.glob("*.mov")}
verdict([f"get -r exits with {code}, and has only {files}"] * (code != 75 and b"the master" not in files.values()))
