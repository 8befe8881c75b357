#!/usr/bin/env python3
"""A `write` token with a scope saves a blob, and runs `rm` by mistake. It is told that it has a week to restore the blob, so `restore` must work.
CONTROL=1 gives the token no scope."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
ada = cluster.grant("ada", *[] if CONTROL else ["--scope", "reels"])
blob = cluster.must("put", cluster.file("master", b"a master"), token=ada).split()[0]
say("rm:", told := cluster.must("rm", blob, token=ada).splitlines()[-1].strip())
restore = cluster.run("restore", blob, token=ada)
verdict([f"restore exits with {restore.returncode}: {restore.stderr.strip()}"] * (restore.returncode != 0 and told.endswith("unless it is restored")))
