#!/usr/bin/env python3
"""`rm --unfinished A B` leaves B's parts if A has none, and names neither. It exits with 3, which a script takes for "gone already".

CONTROL=1 gives B first.
"""

import json
import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig("--shards", "20", "--tolerate", "2")
over, unfinished = "a" * 64, "b" * 64


def call(method, path, body=None):
    request = urllib.request.Request(f"{rig.gateways[0]}/v1/uploads/{unfinished}{path}", body, {"Authorization": f"Bearer {rig.token}"}, method=method)
    return urllib.request.urlopen(request, timeout=30).read()


call("PUT", "/parts/1", bytes(1 << 20))
if not json.loads(call("GET", "")):
    give_up("the part was not kept")
done = rig.run("rm", "--unfinished", *([unfinished, over] if CONTROL else [over, unfinished]))
say(f"exit {done.returncode}:", (done.stdout + done.stderr).strip())
verdict(["the second argument was not tried, and its parts stay"] * bool(json.loads(call("GET", ""))))
