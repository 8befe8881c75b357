#!/usr/bin/env python3
"""A node restarts with a new secret between its acknowledgement and the certifying, and good uploads get 400.

The gateway's link to the coordinator stalls for a second, and in that second one node restarts with a new secret.
CONTROL=1 restarts the node with the secret that it has.
"""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
from link import Link

F = Fleet("--auto-epoch", "never")
link = Link(7411, to=7410)
F.kill("gateway0"), F.set_flag("gateway0", "--coordinators", "127.0.0.1:7411"), F.start("gateway0")
for i in range(12):
    F.add(f"n{i}")
F.found()
F.preload(3, 1_000_000)
if not CONTROL:
    F.new_secret("n0")
with ThreadPoolExecutor(9) as pool:
    link.open.clear()
    uploads = [pool.submit(F.put, 1_000_000) for _ in range(8)]
    time.sleep(0.6)
    F.kill("n0", signal.SIGTERM), F.start("n0")
    time.sleep(0.8)
    link.open.set()
    answers = [it.result() for it in uploads]
say("the uploads got", [code for code, _ in answers], *{body[:130] for code, body in answers if code != 201 and code != 503})
say("the next one gets", F.put(1_000_000)[0])
sys.exit(1 if any(code not in (201, 503) for code, _ in answers) else 0)
