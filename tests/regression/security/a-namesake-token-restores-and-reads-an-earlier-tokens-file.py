#!/usr/bin/env python3
"""A vendor's token puts a file, drops its hold, and is revoked. Another project's vendor gets a token of that name, with another scope and without
`--take-over-holds`. It restores the file by its ID, and reads it. CONTROL=1 gives the new token another name."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from rights_rig import Cluster

cluster = Cluster()
cluster.s3_of().must("PUT", "/reels")
first, path = cluster.grant("vendor", "--scope", "reels/show-a/"), cluster.file("plate.exr", b"a plate of show-a")
plate = cluster.must("put", path, token=first).split()[0]
cluster.must("put", path, "--to", "s3://reels/show-a/", token=first)
cluster.must("rm", plate, token=first)
cluster.must("token", "revoke", "vendor")
made = cluster.run("token", "create", "vendor-2" if CONTROL else "vendor", "--scope", "reels/show-b/")
if made.returncode:
    say("the name is refused:", made.stderr.strip())
    verdict([])
second = made.stdout.strip()
done = cluster.run("restore", plate, token=second)
got = cluster.api("GET", f"/v1/blobs/{plate}", token=second)
say(f"the new token's restore exits with {done.returncode}, and its GET gets {got.status}", done.stderr.strip())
verdict([f"a new token for reels/show-b/ reads {got.body}"] * (got.status == 200))
