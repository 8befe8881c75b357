#!/usr/bin/env python3
"""`stat` says of a noncurrent version's blob just what it says of the current one's: that it is named s3://reels/cut.mov.

An operator who follows the name of a lost draft overwrites or deletes the sound master. CONTROL=1 has no versioning.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
rig.bucket("reels", versioning=not CONTROL)
draft, _ = [rig.client().must("PUT", "/reels/cut.mov", it).headers["x-shardtide-content-id"] for it in (b"draft", b"master")]
text, answer = [rig.run("stat", draft, *flags).stdout or give_up("no answer") for flags in ([], ["--json"])]
is_named = "named s3://reels/cut.mov" in [line.strip() for line in text.splitlines()]
verdict([f"the key has the master, yet the draft has the names {json.loads(answer)['names']}:\n{text}"] * is_named)
