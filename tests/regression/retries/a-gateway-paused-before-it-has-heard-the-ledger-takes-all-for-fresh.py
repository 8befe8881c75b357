#!/usr/bin/env python3
"""A gateway starts while its link to the coordinator is down, and is paused before that is back. A plain DELETE of a hold lies in it.
Its editor gives that up after 10 s, deletes through another gateway, and puts the blob again. CONTROL=1 leaves the link alone."""
import os, signal, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, Proxy, until

isolate()
signal.signal(signal.SIGALRM, lambda *_: give_up("it took too long")), signal.alarm(150)
link = Proxy(7900, 7410)
c = Cluster(flags=["--shards", "100", "--tolerate", "10"], routes={"g0": "127.0.0.1:7900"})
path = "/v1/blobs/" + c.http(1, "PUT", "/v1/blobs", b"MASTER").json()["id"]
c.kill("g0")
CONTROL or link.up.clear()
c.start("g0"), until(lambda: c.listens(7500), 10), time.sleep(1.5), c.signal("g0", signal.SIGSTOP), link.up.set()
first = threading.Thread(target=lambda: say("the first try gets", c.http(0, "DELETE", path).status))
first.start(), time.sleep(10)
c.http(1, "DELETE", path).ok and c.http(1, "PUT", "/v1/blobs", b"MASTER").ok or give_up("the retry and the put")
time.sleep(1), c.signal("g0", signal.SIGCONT), first.join()
holds = c.http(1, "GET", path + "/references").json()["holds"]
say("the blob is held" if holds else "WRONG: the blob has no hold, and will be deleted")
sys.exit(not holds)
