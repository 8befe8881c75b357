#!/usr/bin/env python3
"""No fault, and right clocks. Two minio-py jobs with one token put one key, with the same size and other bytes. They begin 0.3 s apart, across the turn of a second,
and each takes about 2.5 s to send (a relay is the slow line). The second ends just before the first. CONTROL=1 lets the first end first. Needs minio."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate
from relay import Relay
import io, minio, threading

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, port = cluster.client(), urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/other", b"warm")


class Line(Relay):
    """The first request's last byte gets through when `end` is set."""
    def up(self, near, far, state):
        try:
            while data := near.recv(1 << 16):
                far.sendall(data[:-1]), data.endswith(b"!") and self.end.wait(), far.sendall(data[-1:])
        except OSError:
            pass


def job(line, at, key, body):
    try:
        minio.Minio(f"127.0.0.1:{at}", *cluster.key, secure=False, region="us-east-1").put_object("reels", key, io.BytesIO(body), len(body))
    except Exception as error:
        line.error = str(error)[-70:]


lines = [Line(9001 + n, port) for n in range(2)]
for nth in range(6):
    time.sleep(1 + 0.8 - time.time() % 1)
    second, jobs = int(time.time()), []
    for n, line in enumerate(lines):
        line.end, line.error = threading.Event(), None
        jobs.append(threading.Thread(target=job, args=(line, 9001 + n, f"preview{nth}", b"%d" % n * 5000 + b"!")))
        jobs[-1].start(), time.sleep(0.3)
    time.sleep(2.2)
    (first, last), began = (0, 1) if CONTROL else (1, 0), time.time()
    lines[first].end.set(), jobs[first].join()
    gap = time.time() - began
    lines[last].end.set(), jobs[last].join()
    if gap < 0.4:
        verdict([f"put {n}, which ended {gap:.2f} s after the other, has failed: {it.error}" for n, it in enumerate(lines) if it.error])
give_up("the machine is too slow")
