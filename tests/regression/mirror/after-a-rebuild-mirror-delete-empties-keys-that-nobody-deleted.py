#!/usr/bin/env python3
"""Two masters are 40 days old, in a bucket with versioning. Lately one was uploaded again and that duplicate removed, and the other
was deleted by mistake and its marker removed. Both are current at both sites. The first site's ledger is then rebuilt with no backup,
and so loses their names. `mirror --delete` removes the first one's only version from the copy, and deletes the second.

The one thing that is not an operator's own: the 40 days are stood for by moving the stopped ledger's clock on, as in backup-7.

CONTROL=1 leaves out the two late mistakes. The names are lost as well, and the copy keeps both masters."""

import atexit
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from rebuild_rig import Fleet, until
from sites_rig import *

fleet = Fleet(tempfile.mkdtemp(), 5, 1, ["--auto-epoch", "never", "--shards", "20", "--tolerate", "4", "--stripe-size", "1MB", "--code", "grid"])
atexit.register(fleet.close)
second, copy = site(versioning=True)
keys = ["uploaded-twice.mov", "undeleted.mov"]


def edit(method, path, body=b"", **query):
    status, answer, headers = fleet.s3(method, "/reels" + path, body, query)
    status < 300 or give_up(f"{method} {path}: {answer}")
    return {name.lower(): it for name, it in headers.items()}.get("x-amz-version-id")


def mirror():
    done = fleet.cli(*mirror_to(second, "--delete"), check=False)
    say("mirror exits with", done.returncode, "|", (done.stdout + done.stderr).strip())


edit("PUT", "")
edit("PUT", "", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", versioning="")
for key in keys:
    edit("PUT", "/" + key, key.encode())
mirror()
fleet.put(b"a later edit")

say("40 days pass, in which the nodes are replaced")
fleet.stop_all(signal.SIGTERM)
subprocess.run(["sqlite3", f"{fleet.dir}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 40 * 86400000"], check=True)
fleet.start_nodes(old := list(fleet.nodes))
fleet.start_control(), fleet.ready()
until("an edit", lambda: fleet.put(b"a recent edit"))
time.sleep(3)
fleet.replace(old)
edit("PUT", "/recent.mov", b"recent")
if not CONTROL:
    edit("DELETE", "/" + keys[0], versionId=edit("PUT", "/" + keys[0], keys[0].encode()))
    edit("DELETE", "/" + keys[1], versionId=edit("DELETE", "/" + keys[1]))
mirror()
all(fleet.s3("GET", "/reels/" + key)[1] == value(second, key) == key.encode() for key in keys) or give_up("a master is missing already")
time.sleep(3)

fleet.stop_all()
fleet.nodes = {name: address for name, address in fleet.nodes.items() if name not in old}
fleet.restore()
fleet.start_nodes(list(fleet.nodes))
fleet.rebuild(list(fleet.nodes)).returncode == 0 or fleet.rebuild(list(fleet.nodes), "--abandon-edits").returncode == 0 or give_up("no rebuild")
fleet.start_control(), fleet.ready()
fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
until("the token", fleet.status)
fleet.s3("PUT", "/reels")
mirror()
left = [it["Key"] for it in copy.list_object_versions(Bucket="reels").get("Versions", [])]
verdict([f"the copy answers {value(second, key)} for {key}, and has {left.count(key)} versions of it" for key in keys if value(second, key) != key.encode()])
