#!/usr/bin/env python3
"""Each of two prefixes has a mirror. A master is copied from inbox/ to final/, and the second site has both. The first site loses it,
and a new cut is put in inbox/. The mirror never copies that, to keep bytes that the copy also has in final/. CONTROL=1: nothing is lost."""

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
must(first, *mirror_to(second, url="s3://reels/final/"))
CONTROL or lose_all(first)
s3.put_object(Bucket="reels", Key="inbox/cut.mov", Body=b"a new cut")
for folder in ("inbox", "final") * 2:
    run(first, *mirror_to(second, url=f"s3://reels/{folder}/"))
value(second, "final/cut.mov") == master or give_up("the copy lacks the old master")
verdict([] if value(second, "inbox/cut.mov") == b"a new cut" else ["the new cut is not copied, though the old one is safe in final/"])
