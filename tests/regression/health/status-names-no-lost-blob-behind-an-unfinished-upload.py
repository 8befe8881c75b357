#!/usr/bin/env python3
"""Three disks of ten are lost. Older multipart uploads, enough for eight stripes in each volume, are unfinished. `status` names only their stripes, and no blob,
though every blob is lost. CONTROL=1 has no unfinished upload."""
import os, shutil, signal, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet, request, until

isolate()
import re

os.environ.setdefault("CODE", "redstuff")  # The figures below are that code's.
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
assert fleet.s3("PUT", "/reels")[0] == 200
if not CONTROL:
    for _ in range(64):
        upload = re.search(rb"<UploadId>(.*)</UploadId>", fleet.s3("POST", "/reels/unfinished?uploads=")[1])[1].decode()
        assert fleet.s3("PUT", f"/reels/unfinished?partNumber=1&uploadId={upload}", os.urandom(100_000))[0] == 200
blobs = [fleet.put(os.urandom(1_000_000))["id"] for _ in range(3)]
fleet.settle()
fleet.stop(*fleet.nodes[:3], how=signal.SIGKILL)
for node in fleet.nodes[:3]:
    shutil.rmtree(f"{fleet.dir}/{node}")
    fleet.start(node)
until("a loss", lambda: any("Too few nodes have" in it for it in (fleet.status() or {}).get("warnings", [])), 90)
until("the blobs", lambda: fleet.status().get("lost_blobs"), 15, fatal=False)
say(fleet.cli("status", check=False).stdout)
named = fleet.status().get("lost_blobs")
say("lost_blobs:", named)
say("GET:", [fleet.get(it)[0] for it in blobs], "HEAD:", [request(fleet.gateways["g0"], fleet.token, "HEAD", f"/v1/blobs/{it}")[0] for it in blobs])
say(fleet.cli("ls", check=False).stdout)
sys.exit(0 if named else 1)
