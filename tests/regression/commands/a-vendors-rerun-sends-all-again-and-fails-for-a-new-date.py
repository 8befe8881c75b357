#!/usr/bin/env python3
"""With the role `upload`, a second `put -r --to` sends every saved file again. It exits with 1 for one whose date alone has changed.

CONTROL=1 gives the token the role `add`, which can't overwrite either.
"""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig("--shards", "20", "--tolerate", "2")
rig.bucket("inbox", versioning=False)
made = rig.run("token", "create", "vendor", "--role", "add" if CONTROL else "upload", "--scope", "inbox")
if made.returncode:
    give_up(made.stderr)
master = Path(rig.work, "delivery", "master.mov")
master.parent.mkdir()
master.write_bytes(os.urandom(60_000_000))


def put():
    return rig.run("put", "-r", str(master.parent), "--to", "s3://inbox/", "--json", token=made.stdout.split()[0])


if put().returncode:
    give_up("the first put failed")
wrong, again = [], put()
if again.returncode or not json.loads(again.stdout)["skipped"]:
    wrong.append(f"the second run exits with {again.returncode}, and has sent the saved master again")
os.utime(master, (1_700_000_000, 1_700_000_000))
touched = put()
say(f"with another date: exit {touched.returncode}", touched.stderr.strip())
if touched.returncode:
    wrong.append(f"it exits with {touched.returncode} for a file whose bytes its key has")
verdict(wrong)
