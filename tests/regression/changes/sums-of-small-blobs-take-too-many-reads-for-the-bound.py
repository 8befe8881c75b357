#!/usr/bin/env python3
"""One node of eleven dies, in an idle cluster of 4,000 blobs of 150 KB, with the default code, n, f and repair rate. No blob needs a decode.

Each survivor makes about a hundred reads for each blob, one at a time. On a real disk the change is late, though the nodes' cores are partly idle.
TMPDIR must be on a disk, and not in memory. All runs on eight cores.
CONTROL=1   the nodes' directories are in memory, where a read takes no time
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from change_rig import Fleet

isolate()
if not CONTROL and subprocess.check_output(["stat", "-fc%T", tempfile.gettempdir()]).strip() == b"tmpfs":
    give_up("TMPDIR is in memory")
cores = sorted(os.sched_getaffinity(0))[-8:]
os.sched_setaffinity(0, cores)
F = Fleet("--code", os.environ.get("CODE", "grid"), "--dead-after", "2s", "--auto-epoch", "never")
dead, *live = names = [f"n{i}" for i in range(11)]
[F.add(name, capacity=None, tmpfs="2g" if CONTROL else None) for name in names]
F.found()
with ThreadPoolExecutor(16) as pool:
    list(pool.map(F.put, [150_000] * 4000))
if len(F.blobs) < 3900:
    give_up("uploads failed")
time.sleep(3), F.kill(dead), time.sleep(3)


def counts():
    """The nodes' seconds of processor, their read calls, and the seconds for which their cores had nothing to run."""
    words = lambda file: [Path(f"/proc/{F.procs[name].pid}/{file}").read_text().split() for name in live]
    ours = [it for it in map(str.split, Path("/proc/stat").read_text().splitlines()) if it[0] in {f"cpu{core}" for core in cores}]
    seconds = lambda lines, at: sum(int(it[at]) + int(it[at + 1]) for it in lines) / os.sysconf("SC_CLK_TCK")
    return seconds(words("stat"), 13), sum(int(it[5]) for it in words("io")), seconds(ours, 4)


plan, before = json.loads(F.must("epoch", "plan", "--json")), counts()
bound = plan["bound_seconds"]
F.must("epoch", "advance")
say(f"the change has begun, with a bound of {bound:.0f} s. The plan has disks of {(plan['disk_rate'] or 0) / 1e6:.0f} MB/s")
status = F.until(lambda status: time.sleep(0.5) or not status["changing"], 3 * bound) or F.status()
used, reads, idle = (now - then for now, then in zip(counts(), before))
change = status["change"] if status["changing"] else status["changes"][-1]
took = change.get("took_seconds") or change["elapsed_seconds"]
metrics = [F.metrics(name) for name in live]
total = lambda name: int(sum(it.get("shardtide_" + name, 0) for it in metrics))
say(f"after {took:.0f} s, {total('missing_slivers')} slivers are missing, and it gave up on {len(change.get('gave_up_on', []))} holders")
say(f"the nodes used {used:.0f} s of processor, and {idle / took:.1f} of their {len(cores)} cores were idle")
say(f"each made {reads // len(live)} reads, and they decoded {total('survivor_decodes_total') + total('whole_stripe_decodes_total')} stripes")
say(sum("the disk has not answered" in Path(f"{F.dir}/{name}.log").read_text() for name in live), "nodes logged that their disks had not answered")
verdict([f"the change took {took:.0f} s, of a bound of {bound:.0f} s"] * (took > bound))
