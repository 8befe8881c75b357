#!/usr/bin/env python3
"""fleet-1 by another route: a node checks its path as it was given, and a relative one starts from the covered directory.

Each node is started in its mount point, with `--data-dir node`, before its disk is mounted. The disk is mounted a moment later.
CONTROL=1   the same directory is given by its full path
"""
import json, os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from disk_rig import Cluster, run_node, wait

isolate()
c = Cluster("--nodes", 4, "--shards", 4, "--tolerate", 1)
names = c.nodes()
c.kill(*names, sig=signal.SIGTERM)
point = lambda name: f"{c.work}/mnt/{name}"


def start(name):
    os.chdir(point(name))
    child = run_node(c, name, data_dir=point(name) + "/node" if CONTROL else "node")
    os.chdir("/")
    return child


for name in names:
    shutil.copytree(c.data(name), f"{c.work}/disk/{name}/node")
    os.makedirs(point(name))
joins = lambda name: c.log(name).count("joined cluster")
before = {name: joins(name) for name in names}
children = [start(it) for it in names]
time.sleep(2)
wait(lambda: all(joins(it) > before[it] for it in names) and c.is_whole(), 20) or give_up("the nodes didn't join")
for name in names:
    c.mount("--bind", f"{c.work}/disk/{name}", point(name))
time.sleep(3)
data = os.urandom(100_000)
code, body = c.http("PUT", "/v1/blobs", data, timeout=10)
say(f"the disks are mounted; an upload gets {code}, and the margin is {c.status()['margin_shards']}")
if code not in (200, 201):
    sys.exit(0)
for child in children:
    child.terminate()
    child.wait()
children = [start(it) for it in names]
time.sleep(5)
code, got = c.http("GET", "/v1/blobs/" + json.loads(body)["id"], timeout=10)
say("after a restart its download gets", code)
sys.exit(int(got != data))
