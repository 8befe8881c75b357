#!/usr/bin/env python3
"""A proxy loses the answer to `undelete`'s request, and sends it again. The command exits with 1, and says that the key has just been
changed and was left alone. In truth nobody else has touched it, and this very command has replaced its object.

CONTROL=1: the proxy sends it once.
"""

import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from relay import Relay
from undo_rig import CONTROL, Rig, give_up, verdict


class Repeating(Relay):
    def up(self, near, far, _):
        while request := near.recv(1 << 16):
            if request.startswith(b"POST /v1/buckets/reels/undelete ") and not CONTROL:
                while not request.endswith((b"}", b"]")):
                    request += near.recv(1 << 16)
                with socket.create_connection(("127.0.0.1", self.target), 60) as first:
                    first.sendall(request)
                    first.recv(12)
            far.sendall(request)


rig = Rig()
bucket = rig.bucket("reels", versioning=False)
for body in b"older", b"newer":
    rig.admin.put_object(Bucket=bucket, Key="cut", Body=body)
Repeating(9100, rig.port - 1)
done = rig.undelete("s3://reels/cut", "--endpoint", "http://127.0.0.1:9100")
if rig.read(bucket, "cut") != b"older":
    give_up("nothing was brought back")
verdict(["it has replaced the object, and says that it left it alone"] if "left alone" in done.stderr else [])
