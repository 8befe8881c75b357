#!/usr/bin/env python3
"""A first try of mc's that comes 5 s after its retry is carried out again, on the ground that it changes nothing.

- A late delete adds a second marker, so removing the marker that mc printed doesn't bring the file back.
- A late put, after versioning has been suspended, takes the place of the key's null version, which had other bytes.
CONTROL=1 never delivers the first tries.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
s3 = rig.admin


def with_a_late_try(*command, meanwhile=lambda: None):
    relay, url = rig.relay(hold=lambda data: data.startswith((b"PUT ", b"POST ", b"DELETE ")))
    done = rig.tool("mc", *command, url=url)
    if done.returncode:
        give_up("mc didn't retry")
    time.sleep(2)
    meanwhile()
    time.sleep(3)
    if not CONTROL:
        say("the first try gets", relay.release())
    return done.stdout


s3.put_object(Bucket=rig.bucket("reels"), Key="film.mov", Body=b"master")
marker = re.search("versionId=([0-9a-f]+)", with_a_late_try("rm", "st/reels/film.mov"))[1]
s3.delete_object(Bucket="reels", Key="film.mov", VersionId=marker)
if rig.read("reels", "film.mov") != b"master":
    wrong.append(f"the one deletion's marker has been removed, but another hides the file: {rig.versions('reels')[1]}")

s3.put_object(Bucket=rig.bucket("older", versioning=False), Key="film.mov", Body=b"original")
rig.versioning("older", "Enabled")
Path(rig.work, "film.mov").write_bytes(b"new cut")
with_a_late_try("cp", "-q", "film.mov", "st/older/film.mov", meanwhile=lambda: rig.versioning("older", "Suspended"))
if (now := rig.read("older", "film.mov", "null")) != b"original":
    wrong.append(f"nobody has written since versioning was suspended, but the null version is {now}")
verdict(wrong)
