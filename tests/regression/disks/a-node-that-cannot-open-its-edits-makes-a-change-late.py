#!/usr/bin/env python3
"""Errors on a node's `edits-N` count as no fault of its disk. So the node passes for sound, the next
change waits for it until twice its bound, and no change replaces it.

One node of ten, which is within f, may not open its edits files, as when they have another owner.
CONTROL=1   the same for its log and slice files, whose errors do count
"""
import glob, json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from disk_rig import Cluster, wait

if os.getuid() == 0 and not os.environ.get("OBEYS_MODES"):
    os.environ["OBEYS_MODES"] = "1"
    os.execvp("setpriv", ["setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable] + sys.argv)
isolate()
c, victim = Cluster("--nodes", 10, "--disk-kind", "flash"), "node-3"
if None in [c.put(os.urandom(1_000_000)) for _ in range(10)] or not wait(c.is_whole, 30):
    give_up("the uploads failed")
files = lambda: glob.glob(c.data(victim) + ("/[ls]*-*" if CONTROL else "/edits-*"))
if not wait(files, 20):
    give_up("no such files")
for path in files():
    os.chmod(path, 0)
time.sleep(15)
late = 0
for _ in range(2):
    node = next(it for it in c.status()["nodes"] if it["name"] == victim)
    say("before the change:", {key: node.get(key) for key in ("name", "state", "faults", "shards") if key in node}, "margin", c.status()["margin_shards"], c.status()["warnings"])
    bound = json.loads(c.run("epoch", "plan", "--json").stdout)["bound_seconds"]
    began = time.time()
    if c.run("epoch", "advance", "--wait").returncode:
        give_up("the change failed")
    took = time.time() - began
    late += took > bound + 3
    say(f"it took {took:.0f} s, with a bound of {bound:.0f} s; gave up on {c.status()['changes'][-1]['gave_up_on']}")
    if late:
        break
say("it now has", next(it["shards"] for it in c.status()["nodes"] if it["name"] == victim), "shards; warnings in its log:", [line[28:] for line in c.log(victim).splitlines() if " WARN " in line or " ERROR " in line][-2:])
if not late:
    say("right: the changes were on time")
    sys.exit(0)
say("BUG: one node's fault, within f, made a change late")
sys.exit(1)
