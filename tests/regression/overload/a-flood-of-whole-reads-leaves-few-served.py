#!/usr/bin/env python3
"""Thirty nodes and their gateway share one core. For 30 s they are offered 200 whole reads a second, of 20 MB each, by clients that
hang up after 10 s. At least half as many must be served as eight clients get by themselves.

CONTROL=1 offers what the eight got. NODES=400 CORES=4 shows it too.
"""

import asyncio
import collections
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, in_memory, isolate, pin, s3_for, say, verdict

SIZE = 20_000_000
CORES = int(os.environ.get("CORES", "1"))

isolate()
in_memory()
F = fleet(nodes=int(os.environ.get("NODES", "30")), shards=1000, memory="4GB")
s3 = s3_for(F)
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/a", os.urandom(SIZE))
cores = sorted(os.sched_getaffinity(0))
pin(F, F.procs, cores[:CORES])
os.sched_setaffinity(0, cores[CORES:] or cores)


async def get():
    reader, writer = await asyncio.open_connection("127.0.0.1", F.ports[0] + 1, limit=1 << 22)
    try:
        writer.write(s3.message("GET", "/reels/a", b""))
        status, left = int((await reader.readuntil(b"\r\n\r\n"))[9:12]), SIZE
        while status == 200 and left:
            left -= len(await reader.read(1 << 22) or await reader.readexactly(1))
        return status
    finally:
        writer.close()


async def read(after=0):
    await asyncio.sleep(after)
    try:
        return await asyncio.wait_for(get(), 10)
    except (OSError, EOFError) as error:
        return type(error).__name__


async def flat_out():
    began, served = time.time(), 0
    while time.time() < began + 10:
        served += await read() == 200
    return served / (time.time() - began)


async def run():
    capacity = sum(await asyncio.gather(*(flat_out() for _ in range(8))))
    rate, began = capacity if CONTROL else 200, time.time()
    outcomes = collections.Counter(await asyncio.gather(*(read(nth / rate) for nth in range(int(30 * rate)))))
    served = outcomes[200] / (time.time() - began)
    say(f"eight clients got {capacity * SIZE / 1e6:.0f} MB/s, and the flood {served * SIZE / 1e6:.0f}: {dict(outcomes)}")
    return served >= capacity / 2


verdict([] if asyncio.run(run()) else ["the flood left under half of the capacity"])
