#!/usr/bin/env python3
"""On a gateway with 384 MB, one token reads the answers to nine large batch deletions steadily, at 40 KB/s each.
Another token sends one, and five seconds later one of those answers is cut short, though none lies unread.

With CONTROL=1 the other token sends none.
"""

import base64
import contextlib
import hashlib
import http.client
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, give_up, in_memory, isolate, s3_for, say, verdict


def deletion(batch):
    """Each has keys of its own, since one that is overtaken by a deletion of the same keys gets 503."""
    xml = ("<Delete>" + "".join(f"<Object><Key>{batch}{nth:01019}</Key></Object>" for nth in range(1000)) + "</Delete>").encode()
    return "POST", "/reels", xml, {"delete": ""}, {"content-md5": base64.b64encode(hashlib.md5(xml).digest()).decode()}


def read_slowly(batch):
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        with one_at_a_time:
            link.connect(("127.0.0.1", F.ports[0] + 1))
            link.sendall(slow.message(*deletion(batch)))
            answer, got = http.client.HTTPResponse(link), 0
            answer.begin()
        all_answered.wait()
        with contextlib.suppress(OSError):
            while piece := answer.read(4000):
                got += len(piece)
                time.sleep(0.1)
        return got, int(answer.headers["content-length"])


isolate()
in_memory()
F = fleet(memory="384MB")
s3_for(F).must("PUT", "/reels")
slow, other, pool = s3_for(F, "slow"), s3_for(F, "other"), ThreadPoolExecutor(16)
one_at_a_time, all_answered = threading.Lock(), threading.Barrier(10, timeout=100)
reads = [pool.submit(read_slowly, batch) for batch in range(9)]
all_answered.wait()
time.sleep(6)
if not CONTROL:
    say("the other token's deletion:", other(*deletion(9)))
sizes = [it.result() for it in reads]
say("read, and announced:", sizes)
cuts = [f"an answer that was being read ended after {got} of {length} bytes" for got, length in sizes if got < length]
cuts or all(length > 1_000_000 for _, length in sizes) or give_up("a deletion was refused")
verdict(cuts)
