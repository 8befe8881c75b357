#!/usr/bin/env python3
"""`bench --history` ends "by reading every blob back". Three nodes of ten are wiped during the run, so the blobs are lost. It exits with 0.
CONTROL=1 restarts them with their disks."""
import os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet

isolate()
from concurrent.futures import ThreadPoolExecutor
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
history = f"{fleet.dir}/run.jsonl"
with ThreadPoolExecutor(1) as pool:
    bench = pool.submit(fleet.cli, "bench", "--duration", "6s", "--uploads", 120, "--reads", 60, "--clients", 4, "--sizes", "100KB..200KB", "--history", history, check=False)
    time.sleep(4)
    fleet.stop(*fleet.nodes[:3], how=signal.SIGKILL)
    for node in fleet.nodes[:3]:
        CONTROL or shutil.rmtree(f"{fleet.dir}/{node}")
        fleet.start(node)
    done = bench.result()
say(f"bench exits with {done.returncode}:\n{done.stdout}{done.stderr}")
lost = fleet.cli("ls", check=False).stdout.count("LOST")
say(lost, "blobs are lost")
sys.exit(1 if lost and done.returncode == 0 else 0)
