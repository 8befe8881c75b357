#!/usr/bin/env python3
"""A folder is being deleted when its gateway's link to the coordinator stalls for 9 s. Near the end of that, the other gateway lists what is left.

`undelete --since` a moment before that listing must bring back all that it showed, and `events --since` must have their deletes.
With CONTROL=1 the client pauses instead of the link.
"""

import datetime
import json
import re
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from outage_rig import Cluster, Proxy, until


def listed():
    answer = cluster.s3(1, "GET", "/reels")
    return set(re.findall("<Key>(.*?)<", answer.body.decode())) if answer.ok else give_up(f"a listing got {answer}")


def delete(key):
    client_runs.wait()
    answers.append(cluster.s3(0, "DELETE", f"/reels/{key}"))


isolate()
link, client_runs, answers = Proxy(7490, 7410), threading.Event(), []
cluster = Cluster(nodes=5, flags=["--shards", "10", "--tolerate", "2"], routes={"g0": "127.0.0.1:7490"})
cluster.s3(0, "PUT", "/reels").ok or give_up("no bucket")
with ThreadPoolExecutor(16) as pool:
    all(pool.map(lambda nth: cluster.s3(0, "PUT", f"/reels/{nth}", b"a master").ok, range(300))) or give_up("a put failed")
    link.delay = 0.01
    client_runs.set()
    pool.map(delete, range(300))
    until(lambda: len(answers) > 60, 30, 0.005)
    (client_runs if CONTROL else link.up).clear()
    time.sleep(6)
    then = time.time()
    time.sleep(3)
    before = listed()
    link.heal()
    client_runs.set()
if not before or listed():
    give_up(f"the deletes got {[it for it in answers if not it.ok][:3]}")

since = datetime.datetime.fromtimestamp(then, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
say(f"3 s after {since} there were {len(before)} keys, and {sum(it.ok for it in answers)} of 300 deletes were confirmed")
recent = cluster.cli("events", "s3://reels", "--json", "--since", f"{int(time.time() - then) + 1}s").stdout
untold = before - {json.loads(line)["key"] for line in recent.splitlines()}
done = cluster.cli("undelete", "s3://reels", "--since", since, "--yes")
say(f"undelete exits with {done.returncode}:", done.stdout.splitlines()[-1:])
wrong = [f"`events --since` leaves out the deletes of {sorted(untold)}"] * bool(untold)
if done.returncode == 0 and (missed := before - listed()):
    wrong.append(f"`undelete --since` exits with 0, and {sorted(missed)} stay deleted")
verdict(wrong)
