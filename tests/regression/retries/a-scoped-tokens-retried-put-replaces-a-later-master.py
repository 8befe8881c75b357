#!/usr/bin/env python3
"""A key has a draft that came through S3, so a scoped token's `put --to` of that file only adds its date. The answer is
lost, and an editor saves the master. The command then writes the draft over the master, and exits with 0.

With CONTROL=1 the token has no scope.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
bucket, editor, file = rig.bucket("reels", versioning=False), rig.user("editor"), Path(rig.work, "cut")
ada = rig.run("token", "create", "ada", *([] if CONTROL else ["--scope", bucket])).stdout.strip() or give_up("no token")
file.write_bytes(b"draft")
editor.put_object(Bucket=bucket, Key="cut", Body=b"draft")
_, url = rig.relay(rig.port - 1, lose=lambda data: data.startswith(b"POST /v1/buckets/reels/object "),
                   meanwhile=lambda: editor.put_object(Bucket=bucket, Key="cut", Body=b"master"))
put = rig.run("put", str(file), "--to", "s3://reels/", "--endpoint", url, token=ada)
writers = [json.loads(it)["by"] for it in rig.run("events", "s3://reels/cut", "--json").stdout.splitlines()]
say(f"put exits with {put.returncode}, and the key was written by {writers}")
writers[:3] == ["editor", "ada", "editor"] or give_up("the master didn't follow the first try")
verdict([] if rig.read(bucket, "cut") == b"master" else ["the draft has replaced the master"])
