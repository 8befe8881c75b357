#!/usr/bin/env python3
"""No fault, and right clocks. One minio-py client puts a key twice, one after the other, in one second, with one size. The second takes 1.5 s to send (a relay is the slow
line), and meanwhile another token writes the key. CONTROL=1 leaves out the first put.
HOW=passed: late-1 itself, with a put of only 1.3 s. HOW=clock: the client's clock is 1.5 s slow, and no put is slow."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate
from relay import Relay
import datetime, io, minio, minio.time, threading

HOW = os.environ.get("HOW")
isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, port = cluster.client(), urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/other", b"warm")
other = cluster.client(key=cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip()))
other.must("PUT", "/reels/other", b"warm")


class Line(Relay):
    def up(self, near, far, state):
        try:
            while data := near.recv(1 << 16):
                far.sendall(data[:-1]), data.endswith(b"!") and self.end.wait(), far.sendall(data[-1:])
        except OSError:
            pass


def put(key, body):
    try:
        editor.put_object("reels", key, io.BytesIO(body), len(body))
    except Exception as error:
        errors.append(str(error)[-70:])


line, editor = Line(9001, port), minio.Minio("127.0.0.1:9001", *cluster.key, secure=False, region="us-east-1")
if HOW == "clock":
    minio.time.utcnow = lambda: datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(seconds=1.5)
until = lambda at: time.sleep(max(0, at - time.time()))
for nth in range(8):
    key, line.end, errors, second = f"preview{nth}", threading.Event(), [], int(time.time()) + 2
    slow = threading.Thread(target=put, args=(key, b"2" * 5000 + b"!"))
    if HOW == "clock":
        until(second + 0.55), CONTROL or put(key, b"1" * 5001), other.must("PUT", "/reels/" + key, b"theirs")
        is_on_time = time.time() < second + 1
        until(second + 1.2), put(key, b"2" * 5001)
    elif HOW == "passed":
        until(second + 0.85), slow.start(), until(second + 1.8), CONTROL or put(key, b"1" * 5001)
        is_on_time = time.time() < second + 2.1
        until(second + 2.15), line.end.set(), slow.join()
    else:
        until(second + 0.4), CONTROL or put(key, b"1" * 5001)
        is_on_time = time.time() < second + 0.7
        until(second + 0.7), slow.start(), until(second + 1.2), other.must("PUT", "/reels/" + key, b"theirs")
        until(second + 2.2), line.end.set(), slow.join()
    if is_on_time:
        verdict([f"a put has failed: {it}" for it in errors])
give_up("the machine is too slow")
