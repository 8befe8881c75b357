#!/usr/bin/env python3
"""Each of two prefixes has a mirror, with tokens for that prefix. A master moves from one to the other, and the first site loses it.
One mirror deletes the old name from the copy, and the other can't make the new one. CONTROL=1: the tokens have no scopes."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from loss_rig import lose_all
from sites_rig import *

(first, s3), (second, _) = site(), site()
master = os.urandom(3_000_000)
s3.put_object(Bucket="reels", Key="inbox/cut.mov", Body=master)
must(first, *mirror_to(second, url="s3://reels/inbox/"))
s3.copy_object(Bucket="reels", Key="final/cut.mov", CopySource="reels/inbox/cut.mov")
s3.delete_object(Bucket="reels", Key="inbox/cut.mov")
tokens = {}
for folder in "inbox", "final":
    scope = [] if CONTROL else ["--scope", f"reels/{folder}/"]
    tokens[folder] = token(first, folder, "--role", "read", *scope), token(second, folder, *scope)
lose_all(first)
for folder, (reads, writes) in tokens.items():
    run(first, *mirror_to(second, "--delete", url=f"s3://reels/{folder}/", token=writes), token=reads)
has_it = any(value(second, f"{folder}/cut.mov") == master for folder in tokens)
verdict([] if has_it else ["the first site has lost the master, and the second now has it under neither name"])
