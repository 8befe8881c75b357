#!/usr/bin/env python3
"""The copy has a default retention, as moving.md advises. A file is deleted at the first site, and its version and its marker are
removed, as by lifecycle rules. `mirror --delete` covers the copy's locked version with a marker.
Nothing changes after that, yet every later run removes that marker and adds another, and
the second site serves the file in between. CONTROL=1: the copy has no default retention."""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
rule = {} if CONTROL else {"Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": 7}}}
copy.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", **rule})
version = s3.put_object(Bucket="reels", Key="withdrawn.mov", Body=b"withdrawn")["VersionId"]
must(first, *mirror_to(second, "--delete"))
for it in version, s3.delete_object(Bucket="reels", Key="withdrawn.mov")["VersionId"]:
    s3.delete_object(Bucket="reels", Key="withdrawn.mov", VersionId=it)
must(first, *mirror_to(second, "--delete"))
value(second, "withdrawn.mov") == 404 or give_up("the deletion wasn't passed on")

answers, is_over = [], threading.Event()
events = lambda: len(second.run("events", "s3://reels").stdout.splitlines())


def read():
    while not is_over.is_set():
        answers.append(value(second, "withdrawn.mov"))


before, reader = events(), threading.Thread(target=read)
reader.start()
for _ in range(3):
    run(first, *mirror_to(second, "--delete"))
is_over.set(), reader.join()
edits, served = events() - before, answers.count(b"withdrawn")
verdict([f"three idle runs made {edits} edits, and the file was served {served} times"] * bool(edits or served))
