#!/usr/bin/env python3
"""A finished project is moved to the second site: it is mirrored, and its bucket is then emptied and deleted at the first. Later a
new bucket gets the same name, and is mirrored with --delete. Nothing was ever deleted from it, but the run empties the old project
from the second site. CONTROL=1: the token at the first site is scoped to the bucket, and so sees none of its namesake's events."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, _) = site(), site()
old = [f"2026/master-{n}.mov" for n in range(3)]
for key in old:
    s3.put_object(Bucket="reels", Key=key, Body=key.encode())
must(first, *mirror_to(second))
for key in old:
    s3.delete_object(Bucket="reels", Key=key)
s3.delete_bucket(Bucket="reels")

s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="2027/take.mov", Body=b"new")
reader = token(first, "mirror", "--role", "read", *(["--scope", "reels"] if CONTROL else []))
run(first, *mirror_to(second, "--delete"), token=reader)
verdict([f"the second site answers {value(second, key)} for {key}" for key in old if value(second, key) != key.encode()])
