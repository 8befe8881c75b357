#!/usr/bin/env python3
"""On a gateway with 384 MB, one token's batch deletion of 780 long keys stalls after its head.
Another token's deletion of 1,000 should get that memory after 5 s. It gets 503 after 20 s, each time.

CONTROL=1 stalls a deletion of 1,000, which holds over half of the memory for XML, and so does give it up.
"""

import base64
import hashlib
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, isolate, s3_for, say, verdict


def deletion(keys):
    xml = ("<Delete>" + "".join(f"<Object><Key>{nth:01000}</Key></Object>" for nth in range(keys)) + "<Quiet>true</Quiet></Delete>").encode()
    return "POST", "/reels", xml, {"delete": ""}, {"content-md5": base64.b64encode(hashlib.md5(xml).digest()).decode()}


isolate()
F = fleet(memory="384MB")
s3_for(F).must("PUT", "/reels")
stalled, other = s3_for(F, "stalled"), s3_for(F, "other")
other.must(*deletion(1000))
link = socket.create_connection(("127.0.0.1", F.ports[0] + 1))
link.sendall(stalled.message(*deletion(1000 if CONTROL else 780))[:2000])
time.sleep(1)
statuses = []
for _ in range(2):
    began = time.time()
    answer = other(*deletion(1000))
    say(f"the other token's deletion: {answer} after {time.time() - began:.1f} s")
    statuses.append(answer.status)
verdict([] if statuses == [200, 200] else ["one token's stalled request kept another's out"])
