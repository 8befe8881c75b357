#!/usr/bin/env python3
"""A gateway's seats are all taken, 98% of them by the idle connections of 70 editors. One more editor is sending
20 files. `/readyz` and `/readyz/reads` fail, and that editor's next request gets 503.

With CONTROL=1 that editor's connections are idle too.
"""

import http.client
import json
import resource
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, isolate, s3_for, say, verdict


def ask(method, path, token, body=None):
    link = http.client.HTTPConnection("127.0.0.1", F.ports[0], timeout=30)
    link.request(method, path, body and json.dumps(body), {"authorization": f"Bearer {token}", "content-type": "application/json"} if token else {})
    answer = link.getresponse()
    return answer.status, answer.read(), link


isolate()
# A gateway seats half as many connections as it may open files.
resource.setrlimit(resource.RLIMIT_NOFILE, (2000, 2000))
F = fleet()
s3_for(F).must("PUT", "/reels")
busy, links = s3_for(F, "busy"), []
tokens = [json.loads(ask("POST", "/v1/tokens", F.token, {"name": f"editor{nth}", "role": "write"})[1])["token"] for nth in range(70)]
time.sleep(2)
for nth in range(20):
    links.append(socket.create_connection(("127.0.0.1", F.ports[0] + 1)))
    links[-1].sendall(busy.message("PUT", f"/reels/{nth}", bytes(2000))[: None if CONTROL else -1000])
time.sleep(2)
links += [ask("GET", "/v1/whoami", token)[2] for token in tokens * 14]
wrong = []
for _ in range(3):
    time.sleep(2)
    ready = [ask("GET", path, None)[0] for path in ("/readyz", "/readyz/reads")]
    put = busy("PUT", "/reels/note", b"note")
    say(f"/readyz and /readyz/reads: {ready}; the busy editor's put: {put}")
    wrong.append(ready != [200, 200])
verdict(["a gateway whose connections are nearly all idle is not ready"] if all(wrong) else [])
