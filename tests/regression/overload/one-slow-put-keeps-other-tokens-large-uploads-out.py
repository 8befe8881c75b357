#!/usr/bin/env python3
"""Twenty-eight editors, each with a token, send masters in parts and fill the gateway's link to the nodes. Another
puts 100 MB over a line of 10 KB/s, and so takes none of that link. While it lasts, no further token can begin
an upload in parts.

CONTROL=1 leaves the slow put out.
"""

import contextlib
import itertools
import os
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, background, fleet, give_up, in_memory, isolate, narrow_link, s3_for, say, verdict


def begin(s3, key):
    return s3, key, s3.must("POST", key, query={"uploads": ""}).tag("UploadId"), itertools.count(1)


def send(s3, key, id, numbers):
    with contextlib.suppress(OSError):
        for number in numbers:
            saved.append((key, s3("PUT", key, part, {"uploadId": id, "partNumber": number}, timeout=150).status))
            time.sleep(saved[-1][1] != 200)


def trickle():
    message = slow.message("PUT", "/reels/slow", bytes(100_000_000))
    while True:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", F.ports[0] + 1)) as link:
            for at in range(0, len(message), 10_000):
                link.sendall(message[at : at + 10_000])
                time.sleep(1)


isolate()
in_memory()
F = fleet()
s3_for(F).must("PUT", "/reels")
part, saved, slow = os.urandom(8 << 20), [], s3_for(F, "slow")
uploads, new = [begin(s3_for(F, f"editor{i}"), f"/reels/{i}") for i in range(28)], begin(s3_for(F, "new"), "/reels/new")
for *upload, numbers in uploads:
    send(*upload, [next(numbers)])
narrow_link("120mbit")
for *upload, numbers in uploads:
    background(send, *upload, numbers)
    # The gateway lowers its limit only once that has held something back.
    background(send, *upload, [next(numbers)])
time.sleep(60)
if not CONTROL:
    background(trickle)
time.sleep(10)

before, began = len(saved), time.time()
background(send, *new)
while ("/reels/new", 200) not in saved and time.time() < began + 100:
    time.sleep(0.5)
others, is_in = sum(status == 200 for _, status in saved[before:]), ("/reels/new", 200) in saved
say(f"after {time.time() - began:.0f} s the new token has {'a' if is_in else 'no'} part saved, and the others {others}")
if not is_in and others < 56:
    give_up("the others were hardly served either")
verdict([] if is_in else ["a token got no share of the capacity"])
