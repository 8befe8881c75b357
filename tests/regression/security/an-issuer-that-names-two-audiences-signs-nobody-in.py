#!/usr/bin/env python3
"""An issuer that adds its project to `aud`, as Zitadel always does, can sign nobody in, though `azp` is the client. No setting trusts the other audience.
CONTROL=1 names the client alone."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from fake_issuer import issuer_of_a_show
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
# A fix may have the admin name the others.
flag = re.search(r"--[a-z-]*audience[a-z-]*", cluster.must("sign-on", "set", "--help"))
issuer = issuer_of_a_show(cluster, *([flag[0], "project-7"] if flag else []))
refusal = issuer.log_in(aud=["shardtide"] + ["project-7"] * (not CONTROL), azp="shardtide")
verdict([f"a sound ID token is refused: {refusal}"] if refusal else [])
