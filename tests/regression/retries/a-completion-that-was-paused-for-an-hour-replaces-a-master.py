#!/usr/bin/env python3
"""A gateway is paused while it completes uploads of drafts. The editors give those up, and put the masters through another gateway.
Over an hour later the gateway wakes. So that this takes no hour, PostgreSQL's clock is moved on, second by second.
CONTROL=1 wakes it after 50 minutes. Needs PostgreSQL and libfaketime."""
import os, signal, subprocess, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import WithClock, until

isolate()
signal.signal(signal.SIGALRM, lambda *_: give_up("it took too long")), signal.alarm(380)
c = WithClock(ledger="postgres", flags=["--shards", "100", "--tolerate", "10"])
c.s3(1, "PUT", "/reels")
keys, completions = [f"/reels/ep{n}" for n in range(30)], []
for key in keys:
    upload = {"uploadId": c.s3(0, "POST", key, query={"uploads": ""}).body.decode().split("UploadId>")[1][:-2]}
    tag = c.s3(0, "PUT", key, b"draft" * 20000 + key.encode(), {**upload, "partNumber": 1}).headers["etag"]
    xml = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part></CompleteMultipartUpload>"
    # Its connection stays open, as it does for a machine that is suspended.
    completions.append(threading.Thread(daemon=True, target=c.s3, args=(0, "POST", key, xml.encode(), upload, None, 400)))
for completion in completions:
    completion.start(), time.sleep(0.001)
# Every head has to have been read, since an hour later its signature would be too old.
for _ in range(50):
    c.signal("g0", signal.SIGCONT), time.sleep(0.003), c.signal("g0", signal.SIGSTOP), time.sleep(0.02)
    sockets = subprocess.run(["ss", "-Htn", "sport", "=", ":7501"], capture_output=True, text=True).stdout.splitlines()
    if all(line.split()[1] == "0" for line in sockets):
        break
time.sleep(10)
say(sum(c.s3(1, "GET", key).status == 404 for key in keys) or give_up("the pause came too late"), "completions are under way")
all(c.s3(1, "PUT", key, b"MASTER").ok for key in keys) or give_up("a put")
replaced = lambda: [key for key in keys if c.s3(1, "GET", key).body != b"MASTER"]

clock = lambda: int(c.sql("SELECT clock_ms / 1000 FROM head") or 0)
wake, ahead = clock() + (3000 if CONTROL else 3660), 0
while clock() < wake:
    for ahead in range(ahead + 1, ahead + 101):
        c.set_clock(ahead), c.http(1, "GET", "/v1/since")
time.sleep(5)
replaced() and give_up("wrong before the gateway woke")
say("the gateway wakes")
c.signal("g0", signal.SIGCONT)
until(lambda: not any(it.is_alive() for it in completions), 40)
wrong = replaced()
say(f"WRONG: drafts have replaced the masters {wrong}" if wrong else "the masters stand")
sys.exit(bool(wrong))
