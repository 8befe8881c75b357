#!/usr/bin/env python3
"""public-12's remainder: 8a78b3d5 takes a rule for `1,000` days. The upgrade says nothing of it, and three days later the earlier master is removed.
CONTROL=1 writes `1000`. The days are stood for by moving the stopped ledger's clock on, with every process at the matching date.

It needs 8a78b3d5 in $OLD_SHARDTIDE.
"""

import base64
import hashlib
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import s3_rig
import token_rig
from base import CONTROL, OLD, PROGRAM, give_up, say, soon, verdict

s3_rig.isolate()
s3_rig.PROGRAM = OLD or give_up("set OLD_SHARDTIDE")
os.environ.update(past := s3_rig.clock("-3d"))
cluster = token_rig.Cluster("--shards", "20", "--tolerate", "4")
s3 = cluster.client()
s3.ahead = -3 * 86400


def configure(what, text):
    s3.must("PUT", "/reels", text.encode(), {what: ""}, {"content-md5": base64.b64encode(hashlib.md5(text.encode()).digest()).decode()})


def up():
    cluster.must("local", "up", "--dir", cluster.dir, "--detach")
    cluster.await_ready()


s3.must("PUT", "/reels")
configure("versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
configure("lifecycle", f"""<LifecycleConfiguration><Rule><ID>three-years</ID><Status>Enabled</Status><Filter><Prefix></Prefix></Filter>
<NoncurrentVersionExpiration><NoncurrentDays>{"1000" if CONTROL else "1,000"}</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>""")
cluster.must("local", "down", "--dir", cluster.dir)
s3_rig.PROGRAM = PROGRAM
up()
told = soon(lambda: (done := cluster.run("upgrade", "--finish")).returncode == 0 and done.stdout + done.stderr or "three-years" in done.stderr and done.stderr, 30)
told = (told or give_up("the upgrade did not finish")) + cluster.must("status")
say(told)
version = s3.must("PUT", "/reels/film.mov", b"the first master").headers["x-amz-version-id"]
s3.must("PUT", "/reels/film.mov", b"a later cut")
cluster.must("local", "down", "--dir", cluster.dir)
subprocess.run(["sqlite3", f"{cluster.dir}/ledger/ledger.db", f"UPDATE head SET clock_ms = clock_ms + {3 * 86400_000}"], check=True)
[os.environ.pop(it) for it in past]
s3.ahead = 0
up()
is_gone = soon(lambda: s3("GET", "/reels/film.mov", query={"versionId": version}).status == 404, 40)
say("the rule reads", s3("GET", "/reels", query={"lifecycle": ""}).tag("NoncurrentDays"), [it["what"] for it in cluster.events("s3://reels/film.mov")])
verdict(["the first master is removed after three days, and neither `upgrade` nor `status` named the rule"] * (is_gone and "three-years" not in told and "reels" not in told))
