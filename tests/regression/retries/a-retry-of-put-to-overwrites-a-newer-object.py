#!/usr/bin/env python3
"""The last answer to `shardtide put --to` of a 30 MB file is lost, and an editor saves the key. The command writes it again.

CONTROL=1 has a file of 1 MB, which goes in one request, and loses that one's answer.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
bucket, editor, seen = rig.bucket("reels"), rig.user("editor"), []
draft = os.urandom(1_000_000 if CONTROL else 30_000_000)
Path(rig.work, "film.mov").write_bytes(draft)


def meanwhile():
    seen.append(rig.read(bucket, "film.mov"))
    editor.put_object(Bucket=bucket, Key="film.mov", Body=b"master")


names_it = tuple(method + b" /v1/buckets/reels/object " for method in (b"PUT", b"POST"))
relay, url = rig.relay(rig.port - 1, lose=lambda data: data.startswith(names_it), meanwhile=meanwhile)
done = rig.run("put", rig.work + "/film.mov", "--to", "s3://reels/", "--endpoint", url)
say("put exited with", done.returncode, done.stdout, done.stderr)
if seen != [draft]:
    give_up("the first try didn't take effect")
count = len(rig.versions(bucket)[0])
verdict([f"the editor's master has been overwritten, and two writes have made {count} versions"] * (rig.read(bucket, "film.mov") != b"master"))
