#!/usr/bin/env python3
"""15 shards of 100 die while a slow upload is half sent. If it ends while they are only away, it is copied into a detour.
If it ends once the fleet has begun to replace them, it gets 503. CONTROL=1 ends it before that change."""

import http.client
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--stripe-size", "300KB", "--dead-after", "6s", "--repair-rate", "10KB")
for i in range(20):
    F.add(f"n{i}", domain=f"rack{i // 2}")
F.found()
F.preload(10, 2_000_000)

data = os.urandom(6_000_000)
upload = http.client.HTTPConnection("127.0.0.1", F.ports[0], timeout=120)
upload.putrequest("PUT", "/v1/blobs")
upload.putheader("Authorization", f"Bearer {F.token}")
upload.putheader("Content-Length", str(len(data)))
upload.endheaders(data[:3_000_000])
time.sleep(5)
for name in "n0", "n1", "n2":
    F.kill(name)
if CONTROL:
    time.sleep(3)
else:
    F.until(lambda status: status["epoch"] > 1, 90, "no change has replaced the dead nodes")
    time.sleep(2)
if (fresh := F.put(900_000))[0] != 201:
    give_up(f"a new upload got {fresh}")

say("a new upload succeeds in epoch", F.status()["epoch"])
upload.send(data[3_000_000:])
answer = upload.getresponse()
say("the slow upload gets", answer.status, answer.read()[:200])
verdict([f"an upload that had begun got {answer.status}, though all of it could be read and copied"] * (answer.status != 201))
