#!/usr/bin/env python3
"""Files that 8a78b3d5 saved are put again with `shardtide put` after `upgrade --finish`, and stay plain: even disks that are new since then show them.
CONTROL=1 sends the same bytes by HTTP and S3, and not with `shardtide put`."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from keys_rig import title, upgraded
from rebuild_rig import main

FILES = {name: title(name, 3_000_000) for name in ("held", "named")}


def case(folder):
    def put(fleet):
        fleet.cli("put", f"{folder}/held")
        fleet.cli("put", f"{folder}/named", "--to", "s3://reels/")

    for name, (_, data) in FILES.items():
        Path(folder, name).write_bytes(data)
    fleet = upgraded(folder, before=put)
    if CONTROL:
        fleet.put(FILES["held"][1])
        fleet.s3("PUT", "/reels/named", FILES["named"][1])
    else:
        put(fleet)
    say("both files are uploaded again")
    time.sleep(5)
    plain, header = fleet.status()["plain_bytes"], fleet.encryption_of("/reels/named")
    say(f"`status` has {plain} plain bytes, and S3 says {header} of the object")
    fleet.replace_all()
    showing = {name: fleet.showing(word) for name, (word, _) in FILES.items()}
    say("every node is replaced. New disks that show the content:", showing)
    return plain or header != "AES256" or any(showing.values())


main(case)
