#!/usr/bin/env python3
"""A vendor's token has the role `upload`, and a quota of 40 MB. It saves a master of 30 MB, and runs the same `put` again, as the manual
advises after an interruption. A quota never refuses the retry of a saved put. CONTROL=1 gives it the role `add`."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, verdict

cluster, wrong = Cluster(), []
cluster.boto().create_bucket(Bucket="inbox")
for name, where in ("named", ["--to", "s3://inbox/"]), ("nameless", []):
    vendor = cluster.grant(name, "--role", "add" if CONTROL else "upload", "--scope", "inbox")
    cluster.must("quota", "set", f"token:{name}", "40MB")
    put = ["put", cluster.file(name, os.urandom(30_000_000)), *where]
    cluster.must(*put, token=vendor)
    if (again := cluster.run(*put, token=vendor)).returncode:
        wrong.append(f"the {name} put exits with {again.returncode} for a file that is saved: {again.stderr.strip()}")
verdict(wrong)
