#!/usr/bin/env python3
"""`shardtide put` saves a file with no name, and the answer is lost. An admin takes the blob down with `rm --all`.
The command's retry then holds it again, so it is never deleted.

With CONTROL=1 the answer arrives.
"""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from outage_rig import b3
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
ada = rig.run("token", "create", "ada").stdout.strip() or give_up("no token")


def is_held_again(size, last_request):
    file = Path(rig.work, "leak.mov")
    file.write_bytes(os.urandom(size))
    blob = b3(file.read_bytes())

    def take_down():
        rig.run("rm", "--all", blob)

    _, url = rig.relay(rig.port - 1, lose=lambda data: data.startswith(last_request) and not CONTROL, meanwhile=take_down)
    put = rig.run("put", str(file), "--endpoint", url, token=ada)
    if CONTROL:
        take_down()
    events = [it["what"] for it in map(json.loads, rig.run("events", "--json").stdout.splitlines()) if it["id"] == blob]
    say(f"one put of {size} bytes exits with {put.returncode}, and the blob's events are {events}")
    events[:2] == ["hold", "drop_hold"] or give_up("the first try was not taken down")
    return len(events) > 2


cases = {1000: b"PUT /v1/blobs/", 25_000_000: b"POST /v1/uploads/"}
verdict([f"a put of {size} bytes has undone a later rm" for size, it in cases.items() if is_held_again(size, it)])
