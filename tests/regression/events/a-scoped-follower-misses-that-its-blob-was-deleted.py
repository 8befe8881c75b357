#!/usr/bin/env python3
"""A token with a scope saves a blob and follows the events. An admin drops that token's hold, so the blob will be deleted. The token's feed, which had
the `hold`, must have the `drop_hold`. CONTROL=1 gives the token no scope."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
ada = cluster.grant("ada", *[] if CONTROL else ["--scope", "reels"])
blob = cluster.must("put", cluster.file("master", b"a master"), token=ada).split()[0]
say(cluster.must("rm", "--holder", "ada", blob).splitlines()[-1].strip())
say("the admin's feed:", [it["what"] for it in cluster.events() if it["id"] == blob])
say("ada's feed:", seen := [it["what"] for it in cluster.events(token=ada) if it["id"] == blob])
verdict(["by ada's feed she still holds the blob"] * (seen != ["hold", "drop_hold"]))
