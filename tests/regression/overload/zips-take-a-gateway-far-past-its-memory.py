#!/usr/bin/env python3
"""A gateway with --memory 450MB has 40 uploads, and 32 ZIPs of a folder of 49,000 frames. It takes far more.
CONTROL=1 gives the folder 200 frames."""

import http.client
import os
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, say, verdict
from crowd_rig import Download, copies, token
from overload_rig import background, fleet, in_memory, megabytes, s3_for


class Upload:
    """A PUT of so many bytes, of which `first` are sent at once, and the rest when `go` is set."""

    NOISE = os.urandom(1 << 20)

    def __init__(self, port, secret, size, first, go, path="/v1/blobs", rate=None):
        self.status, self.body, self.sent, self.size, self.salt, self.ended_at = None, b"", 0, size, os.urandom(16), None
        self.link = socket.create_connection(("127.0.0.1", port))
        self.link.sendall(f"PUT {path} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {secret}\r\ncontent-length: {size}\r\n\r\n".encode())
        self.thread = background(self.run, first, go, rate)

    def piece(self, at, most):
        whole = self.salt + self.NOISE[16:] if at < len(self.NOISE) else self.NOISE
        at %= len(whole)
        return memoryview(whole)[at:at + most]

    def send(self, until, rate):
        while self.sent < until:
            piece = self.piece(self.sent, min(until - self.sent, (rate or 1 << 22) // 4))
            self.link.sendall(piece)
            self.sent += len(piece)
            if rate:
                time.sleep(len(piece) / rate)

    def run(self, first, go, rate):
        try:
            self.send(first, None)
            go.wait()
            self.send(self.size, rate)
        except OSError:
            pass
        try:
            answer = http.client.HTTPResponse(self.link)
            answer.begin()
            self.body = answer.read()
            self.status = answer.status
        except (OSError, http.client.HTTPException) as error:
            self.status, self.body = 0, repr(error).encode()
        self.ended_at = time.time()
        self.link.close()

    def data(self):
        return (self.salt + self.NOISE[16:] + self.NOISE * (self.size >> 20))[:self.size]


MEMORY, ZIPS, UPLOADS = 450, 32, 40
isolate()
in_memory()
F = fleet(nodes=5, shards=10, tolerate=1, memory=f"{MEMORY}MB")
s3 = s3_for(F)
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/first", os.urandom(1000))
NAME = "/reels/show/" + "a-long-path-of-a-shot/" * 6 + "plate-v001.%07d.exr"
copies(s3, "/reels/first", 200 if CONTROL else 49_000, lambda n: NAME % n)
F.kill("gateway0")
F.start("gateway0")
F.status()
time.sleep(3)
idle = megabytes(F, "gateway0")
say(f"the gateway starts with {idle:.0f} MB")

editor, zips, go = token(F, "editor"), [], threading.Event()
uploads = [Upload(7400, F.token, 30_000_000, 10_000, go, rate=1_000_000) for _ in range(UPLOADS)]
time.sleep(1)
go.set()
time.sleep(10)
say(f"with the uploads it has {megabytes(F, 'gateway0'):.0f} MB")
for thread in [background(lambda: zips.append(Download(7400, editor, "/v1/buckets/reels/zip?prefix=show/", 8_000_000))) for _ in range(ZIPS)]:
    thread.join()
say("the ZIPs got", [it.status for it in zips])
allowed, end = idle + MEMORY + (ZIPS + UPLOADS) * 0.768, time.time() + 60
while time.time() < end and megabytes(F, "gateway0") < allowed + 50 and not (all(it.ended for it in zips) and all(it.status for it in uploads)):
    time.sleep(5)
    say(f"{megabytes(F, 'gateway0'):.0f} MB")
peak = megabytes(F, "gateway0")
verdict([f"the gateway took {peak:.0f} MB, where {allowed:.0f} are allowed"] if peak > allowed else [])
