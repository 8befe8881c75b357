#!/usr/bin/env python3
"""A node has finished its scrub for an `fsck`, which waits for others. It is restarted on a rotten copy of its directory.
The job must not pass unless that has been read. CONTROL=1 swaps the directory before the job begins."""
import os, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", "10", "--tolerate", "2", "--dead-after", "60s", "--auto-epoch", "never")
for nth in range(10):
    F.add(f"n{nth}")
F.found()
F.preload(10, 1_000_000)
time.sleep(3)


def swap():
    F.kill("n0")
    data = F.data("n0")
    subprocess.run(["cp", "-a", data, data + ".copy"], check=True)
    log = max((f"{data}.copy/{it}" for it in os.listdir(data)), key=lambda it: os.stat(it).st_blocks * ("reserve" not in it))
    with open(log, "r+b") as file:
        file.seek(60_000)
        file.write(os.urandom(100))
    F.wipe("n0")
    os.rename(data + ".copy", data)
    F.start("n0")
    time.sleep(1)


# So that the start has no reason to read the log.
F.must("epoch", "advance", "--wait")
if CONTROL:
    swap()
scrubs = F.metrics("n0")["shardtide_scrubs_total"]
slow = ["n7", "n8", "n9"]
[F.signal(it, signal.SIGSTOP) for it in slow]
with ThreadPoolExecutor(1) as pool:
    job = pool.submit(F.cli, "fsck")
    while F.metrics("n0")["shardtide_scrubs_total"] == scrubs and not job.done():
        time.sleep(0.05)
    if not CONTROL:
        swap()
    [F.signal(it, signal.SIGCONT) for it in slow]
    code, out = job.result()
found = F.metrics("n0")["shardtide_rotten_slivers_total"]
say(f"fsck: exit {code}: {out}; n0 has found {found} rotten slivers")
if "could not be checked" in out:
    give_up("the job didn't wait")
F.cli("fsck")
if not F.metrics("n0")["shardtide_rotten_slivers_total"]:
    give_up("no sliver was hit")
sys.exit(1 if code == 0 and not found else 0)
