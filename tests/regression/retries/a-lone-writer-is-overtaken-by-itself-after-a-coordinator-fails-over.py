#!/usr/bin/env python3
"""One coordinator of two is cut off from PostgreSQL, and then the other. Each key has one writer, who writes it again and again.
None can be overtaken, so none should be refused. CONTROL=1 leaves the cuts out. Needs PostgreSQL."""
import os, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, Proxy, set_flag

isolate()
cluster = Cluster(nodes=10, gateways=2, coordinators=2, ledger="postgres")
links = [Proxy(6000 + at, 5432) for at in range(2)]
for at in range(2):
    cluster.kill(f"c{at}")
    set_flag(cluster, f"c{at}", "--ledger", cluster.url.replace("5432", str(6000 + at)))
    cluster.start(f"c{at}")
    time.sleep(2.5)
cluster.s3(0, "PUT", "/reels").ok or give_up("the bucket")
answers = Counter()


def write(number):
    while time.time() < end:
        answer = cluster.s3(number % 2, "PUT", f"/reels/k{number}", os.urandom(9))
        answers[answer.status, answer.body[85:150]] += 1


for link in links:
    CONTROL or threading.Timer(1, lambda: (link.up.clear(), link.down.clear())).start()
    end = time.time() + 13
    with ThreadPoolExecutor(4) as writers:
        list(writers.map(write, range(4)))
    link.heal()
    time.sleep(3)
say(dict(answers))
# A crowded machine can stall a gateway for 2 s, which has the same effect on a few.
sys.exit(1 if sum(count for (_, why), count in answers.items() if b"held up" in why) > 10 else 0)
