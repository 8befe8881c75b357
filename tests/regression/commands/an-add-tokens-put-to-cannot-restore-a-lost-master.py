#!/usr/bin/env python3
"""A master that came through S3 is lost. `put --to` of the same file with an `add` token is refused as an
overwrite, and the master stays lost. With CONTROL=1 it came by `put --to`.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from loss_rig import lose_all
from sites_rig import CONTROL, give_up, must, run, site, token, value, verdict

cluster, s3 = site()
ingest, file = token(cluster, "ingest", "--role", "add"), Path(cluster.work, "master.mov")
file.write_bytes(os.urandom(9 << 20))
if CONTROL:
    must(cluster, "put", str(file), "--to", "s3://reels/")
else:
    s3.upload_file(str(file), "reels", file.name)
lose_all(cluster)
code = run(cluster, "put", str(file), "--to", "s3://reels/", "--retry-for", "90s", token=ingest)
if code == 75:
    give_up("uploads are down")
is_back = value(cluster, file.name) == file.read_bytes()
verdict([] if is_back else [f"put exits with {code}, and the master stays lost"])
