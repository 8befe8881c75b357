"""The ledger, whose file is the first argument, stalls. Deletes are sent, and 9 s later the last bytes of masters.

One delete waits in a gateway that is paused, whose pid is the second argument. The masters are few, so that they
are in the first transaction after the stall.
"""

import http.client
import os
import signal
import sqlite3
import sys
import time
from urllib.parse import urlsplit

from rig import S3, Signed, client, sha256

ledger, paused = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None), int(sys.argv[2])
s3, keys, master = client(S3["endpoints"][2]), ["paused", "running"], os.urandom(10)


def send(gateway, method, key, body, first):
    host = urlsplit(S3["endpoints"][gateway]).netloc
    headers = Signed(method, f"/reels/{key}", sha256(body)).headers
    connection = http.client.HTTPConnection(host, timeout=120)
    connection.request(method, f"/reels/{key}", first, {**headers, "content-length": str(len(body))})
    return connection


s3.create_bucket(Bucket="reels")
for key in keys:
    s3.put_object(Bucket="reels", Key=key, Body=b"draft")
puts = [send(2, "PUT", key, master, master[:1]) for key in keys]
time.sleep(2)
ledger.execute("BEGIN IMMEDIATE")
time.sleep(1)
os.kill(paused, signal.SIGSTOP)
deletes = [send(nth, "DELETE", key, b"", b"") for nth, key in enumerate(keys)]
for byte in master[1:]:
    time.sleep(1)
    for put in puts:
        put.send(bytes([byte]))
time.sleep(3.5)
ledger.execute("ROLLBACK")
saved = [key for key, put in zip(keys, puts) if put.getresponse().status == 200]
os.kill(paused, signal.SIGCONT)
for delete in deletes:
    delete.getresponse()

assert saved
left = [it["Key"] for it in s3.list_objects_v2(Bucket="reels").get("Contents", [])]
assert not set(saved) - set(left), f"of {saved}, only {left} are left"
