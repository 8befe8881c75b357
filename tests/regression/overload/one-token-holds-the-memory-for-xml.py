#!/usr/bin/env python3
"""One token announces twenty long XML bodies, and sends none. Another token's batch deletion of 900 long keys must still be served.

CONTROL=1 announces none.
"""

import base64
import hashlib
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, isolate, s3_for, say, verdict

isolate()
F = fleet()
s3_for(F).must("PUT", "/reels")
stalled, other = s3_for(F, "stalled"), s3_for(F, "other")
links = [socket.create_connection(("127.0.0.1", F.ports[0] + 1)) for _ in range(0 if CONTROL else 20)]
for link in links:
    link.sendall(stalled.message("POST", "/reels", b" " * 1_000_000, {"delete": ""}).rstrip(b" "))
time.sleep(1)
xml = ("<Delete>" + "".join(f"<Object><Key>{nth:01000}</Key></Object>" for nth in range(900)) + "<Quiet>true</Quiet></Delete>").encode()
began = time.time()
answer = other("POST", "/reels", xml, {"delete": ""}, {"content-md5": base64.b64encode(hashlib.md5(xml).digest()).decode()})
say(f"the other token's deletion: {answer} after {time.time() - began:.1f} s")
verdict([] if answer.status == 200 else ["one token held all the memory for XML"])
