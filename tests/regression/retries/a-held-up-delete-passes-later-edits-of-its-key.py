#!/usr/bin/env python3
"""A gateway's link to the coordinator holds three requests up, and their clients get 503 or give up. Each key is then edited through
another gateway, with success. The link recovers, and each request undoes that later edit:

- the delete of a version undoes an `add` token's put of the same file, which was given that very version;
- a delete, and a put, each undo a change of the object's tags.

CONTROL=1 lets the link recover before the later edits.
"""

import base64
import hashlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, verdict
from clock_rig import Cluster, held_up, s3_clients, send
from outage_rig import Proxy
from s3_client import value


def put_xml(path, what, xml):
    return b("PUT", path, xml, {what: ""}, {"content-md5": base64.b64encode(hashlib.md5(xml).digest()).decode()})


def finish_put():
    """Its answer waits for the ledger, so its client gives up."""
    slow.send(b"t")
    time.sleep(5)
    slow.close()


isolate()
link = Proxy(7400, 7410)
cluster = Cluster(flags=["--code", "grid"], routes={"g0": "127.0.0.1:7400"})
(a, b), adder = s3_clients(cluster), s3_clients(cluster, cluster.token("camera", "add"))[1]
for bucket in "/reels", "/kept":
    b.must("PUT", bucket)
put_xml("/kept", "versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
version = adder.must("PUT", "/kept/cut", b"a master").headers["x-amz-version-id"]
tagged = ["/reels/deleted", "/reels/replaced"]
for path in tagged:
    a.must("PUT", path, b"a master")
slow = send(a, "PUT", "/reels/replaced", b"a draf", {"content-length": "7"})
held_up(link, lambda: a("DELETE", "/kept/cut", query={"versionId": version}), lambda: finish_put() or a("DELETE", "/reels/deleted"))
if CONTROL:
    link.heal()
    time.sleep(3)
    if (found := value(b, "/reels/replaced")) != b"a draft":
        give_up(f"the put was never held up in the link: its key gets {found}")

adder.must("PUT", "/kept/cut", b"a master")
tags = b"<Tagging><TagSet><Tag><Key>state</Key><Value>keep</Value></Tag></TagSet></Tagging>"
tagged = [path for path in tagged if put_xml(path, "tagging", tags).status == 200]
link.heal()
time.sleep(3)

found = value(b, "/kept/cut")
wrong = [] if found == b"a master" else [f"the put was confirmed, and its key gets {found}"]
for path in tagged:
    if b("GET", path, query={"tagging": ""}).tag("Value") != "keep":
        wrong.append(f"the tags of {path} were confirmed, and are gone; it gets {value(b, path)}")
verdict(wrong)
