#!/usr/bin/env python3
"""An editor's tags at the second site are mirrored back, as the manual says. The first site's next tags are then never copied.
CONTROL=1 sets the editor's tags at the first site."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, token, verdict

first, a = site()
second, b = site()
forth, back = token(second, "mirror", "--role", "write"), token(first, "mirror-back", "--role", "write")
key = {"Bucket": "reels", "Key": "cut.mov"}


def tag(s3, status):
    s3.put_object_tagging(**key, Tagging={"TagSet": [{"Key": "status", "Value": status}]})


def status(s3):
    return s3.get_object_tagging(**key)["TagSet"][0]["Value"]


a.put_object(**key, Body=b"the cut", Tagging="status=draft")
must(first, *mirror_to(second, token=forth))
tag(a if CONTROL else b, "approved")
CONTROL or must(second, *mirror_to(first, "--overwrite", url="s3://reels/cut.mov", token=back))
must(first, *mirror_to(second, token=forth))
status(a) == status(b) == "approved" or give_up("the sites are not in step")

tag(a, "delivered")
code = run(first, *mirror_to(second, token=forth))
say("the second site has", status(b))
verdict([f"the sites were in step, and only the first has changed, but the mirror exited with {code}"] * (status(b) != "delivered"))
