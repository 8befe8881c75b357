#!/usr/bin/env python3
"""With 3 shards of 10 away, where f is 2, eight clients list a folder of 1,000 masters of 4,200 stripes, as 100 GB has. The gateway
takes several times its --memory. The masters are copies, to save time. CONTROL=1 stops only 2 nodes."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from crowd_rig import copies
from overload_rig import background, fleet, in_memory, megabytes, s3_for

STRIPE, STRIPES, MEMORY, CLIENTS = 4000, int(os.environ.get("STRIPES", "4200")), 500, int(os.environ.get("CLIENTS", "8"))
isolate()
in_memory()
F = fleet("--stripe-size", STRIPE, nodes=10, shards=10, tolerate=2, memory=f"{MEMORY}MB")
s3 = s3_for(F)
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/first", os.urandom(STRIPE * STRIPES), timeout=200)
s3.must("PUT", "/reels/note", b"a note")
copies(s3, "/reels/first", 1000, lambda n: f"/reels/masters/{n:04}.mxf", threads=8)
F.kill("gateway0")
F.start("gateway0")
F.status()
for n in range(2 if CONTROL else 3):
    F.kill(f"n{n}")
time.sleep(16)
if s3("GET", "/reels/note").status != 200:
    give_up("nothing can be read")
idle, answers, others = megabytes(F, "gateway0"), [], []
say(f"the gateway has {idle:.0f} MB")


def list_them():
    began = time.time()
    answer = s3("GET", "/reels", query={"list-type": 2, "prefix": "masters/"}, timeout=150)
    answers.append((repr(answer), answer.body.count(b"<Key>"), round(time.time() - began, 1)))


threads = [background(list_them) for _ in range(CLIENTS)]
while any(it.is_alive() for it in threads):
    began = time.time()
    others.append((s3("GET", "/reels/note", timeout=150).status, round(time.time() - began, 1)))
    time.sleep(0.2)
peak, allowed = megabytes(F, "gateway0"), idle + MEMORY + (CLIENTS + 1) * 0.768
say("the listings' answers, keys and seconds:", answers)
say("a tiny read meanwhile took up to", max((it[1] for it in others), default=0), "s, and got", {it[0] for it in others})
say(f"the gateway took {peak:.0f} MB, where {allowed:.0f} are allowed")
verdict([f"{CLIENTS} listings took the gateway to {peak:.0f} MB"] if peak > allowed else [])
