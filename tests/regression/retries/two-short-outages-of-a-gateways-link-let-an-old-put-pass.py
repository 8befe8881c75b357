#!/usr/bin/env python3
"""One gateway's link to the coordinator flaps: it is away for 6.5 s, back for a moment, and away for 6 s. A put of a draft, with no
invocation ID, lies whole in that gateway's socket from the beginning. Its editor gives it up after 10 s, tries again through another
gateway, and puts a master. CONTROL=1 has one outage, as long as both."""
import os, signal, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, Proxy, until

isolate()
signal.signal(signal.SIGALRM, lambda *_: give_up("it took too long")), signal.alarm(200)
link = Proxy(7900, 7410)
c = Cluster(flags=["--shards", "100", "--tolerate", "10"], routes={"g0": "127.0.0.1:7900"})
c.s3(1, "PUT", "/reels")


def unread():
    """The bytes on their way to the gateway's S3 port that it has not read."""
    rows = [line.split() for line in open("/proc/net/tcp")][1:]
    return sum(int(row[4].split(":")[row[1].endswith(":1D4D")], 16) for row in rows if row[3] == "01" and ":1D4D" in row[1] + row[2])


for turn in range(2 if CONTROL else 5):
    key, draft = f"/reels/ep{turn}", os.urandom(2_000_000)
    c.s3(0, "PUT", "/reels/warm", b"x").ok or give_up("a put")
    link.up.clear()
    began = time.monotonic()
    at = lambda seconds: time.sleep(max(0, began + seconds - time.monotonic()))
    # Its connection stays open, as a balancer keeps it.
    first = threading.Thread(target=lambda: say("the first try gets", c.s3(0, "PUT", key, draft), f"after {time.monotonic() - began:.1f} s"))
    first.start(), at(6.5)
    if not CONTROL:
        link.up.set(), until(lambda: unread() == 0, 1.5, 0.0005), link.up.clear()
    at(10)
    c.s3(1, "PUT", key, draft).ok and c.s3(1, "PUT", key, b"MASTER").ok or give_up("the retry and the master")
    at(12.5), link.up.set(), first.join()
    if (now := c.s3(1, "GET", key)).body != b"MASTER":
        say(f"WRONG: the master has been replaced: {now}, {len(now.body)} bytes")
        sys.exit(1)
    time.sleep(3)
say("the masters stand")
