#!/usr/bin/env python3
"""The issuer's clock is a minute fast. An editor has an ID token that she has yet to trade, when an admin takes a group away. She trades it, and has the group
again for 12 hours. CONTROL=1 has the issuer's clock right."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from fake_issuer import Issuer
from rights_rig import Cluster

cluster = Cluster()
cluster.s3_of().must("PUT", "/reels")
cluster.s3_of().must("PUT", "/reels/show-a/master.mxf", b"the master")
for group in ("show-a", "show-b"):
    cluster.must("group", "set", group, "--allow", f"write:reels/{group}/")
issuer, fast = Issuer(cluster), 0 if CONTROL else 60
issuer.sign_in(issuer.id_token("ada", "show-a", "show-b", age=600 - fast)) or give_up("the first sign-in is refused")
renewed = issuer.id_token("ada", "show-a", "show-b", age=-fast)
time.sleep(5)
say(cluster.must("token", "edit", "ada", "--remove-group", "show-a"))
session = issuer.sign_in(renewed)
got = session and cluster.s3_of(session)("GET", "/reels/show-a/master.mxf").status
say("with an ID token from 5 s before that, her GET in show-a gets", got)
verdict(["an ID token from before the admin's edit has given show-a back"] * (got == 200))
