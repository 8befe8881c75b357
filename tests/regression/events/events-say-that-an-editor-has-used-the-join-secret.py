#!/usr/bin/env python3
"""An editor signs in for the first time. `shardtide events` says that the join secret was used from her address, and `events --by` her name has nothing.
CONTROL=1 has an admin make her a token instead."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from fake_issuer import Issuer
from rights_rig import Cluster

cluster = Cluster()
cluster.must("group", "set", "show-a", "--allow", "write:reels/show-a/")
issuer = Issuer(cluster)
before = len(cluster.must("events").splitlines())
if CONTROL:
    cluster.grant("ada", "--group", "show-a")
else:
    issuer.sign_in(issuer.id_token("ada", "show-a")) or give_up("she is refused")
lines = cluster.must("events").splitlines()[before:]
say("$ shardtide events\n" + "\n".join(lines))
say("$ shardtide events --by ada\n" + cluster.must("events", "--by", "ada"))
verdict([f"nobody has used the join secret, and the record says: {it}" for it in lines if "join secret" in it])
