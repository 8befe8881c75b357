#!/usr/bin/env python3
"""Each key has an original from before versioning, and a second version. Versioning is suspended, and then one key is put and one deleted. As in S3,
that removes the originals and keeps the second versions. Some event must name each version that was removed. CONTROL=1 writes no second versions."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
admin, boto, keys, names = cluster.client(), cluster.boto(), ("cut", "master"), {None: None}


def put(key, text):
    names[admin.must("PUT", "/reels/" + key, f"{text} {key}".encode()).headers["x-shardtide-content-id"]] = f"{text} {key}"


def versions():
    listed = boto.list_object_versions(Bucket="reels")["Versions"]
    return {admin.must("GET", "/reels/" + it["Key"], query={"versionId": it["VersionId"]}).body.decode() for it in listed}


admin.must("PUT", "/reels")
[put(key, "original") for key in keys]
boto.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
[put(key, "second") for key in keys if not CONTROL]
boto.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Suspended"})
before, cursor = versions(), cluster.events()[-1]["cursor"]
put("cut", "third")
admin.must("DELETE", "/reels/master")
say("removed:", removed := sorted(before - versions()))
say("what, id, replaced:", told := [(it["what"], names.get(it["id"]), names.get(it["replaced"])) for it in cluster.events("--after", cursor)])
verdict([f"no event tells that the {it} was removed" for it in removed if not any(it in event for event in told)])
