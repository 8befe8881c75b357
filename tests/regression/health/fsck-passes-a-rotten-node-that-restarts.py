#!/usr/bin/env python3
"""fsck exits 0 though a node has rot that it never came to, if that node restarts during the job.

Two nodes have slow disks, so that the job lasts a minute, where a real one lasts days. One of
them has rot near the end of its data, and is restarted early in the job. CONTROL=1 leaves the
restart out. DELAY is the one-way delay between that node and the coordinator, which widens the race.
"""
import glob, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, isolate, say
from disk_rig import Cluster, FaultyDisk, node_config, run_node, slow_link, wait

isolate()
DELAY = float(os.environ.get("DELAY", 0.12))
RESTARTS = int(os.environ.get("RESTARTS", 1))
victim, other = "node-3", "node-7"
c = Cluster("--nodes", 10, "--disk-kind", "flash", "--dead-after", "60s")
link = node_config(c, victim)["coordinators"]
link = slow_link(link, DELAY) if DELAY else link
c.kill(victim, other, sig=signal.SIGTERM)
disks = [FaultyDisk(c, c.data(name)) for name in (victim, other)]
c.start(other)
node = run_node(c, victim, coordinators=link)
time.sleep(3)
blobs = [c.put(os.urandom(4_000_000)) for _ in range(120)]
if None in blobs or not wait(lambda: c.is_whole() and c.run("fsck").returncode == 0, 40):
    give_up("the uploads failed")

# Bytes of slivers, in the last third of the log, and well before its last commit.
path = max(glob.glob(disks[0].backing + "/log-*"), key=os.path.getsize)
size = os.path.getsize(path)
with open(path, "r+b") as file:
    for at in range(size * 70 // 100, size * 90 // 100, 1_000_000):
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 0xFF]))
say("slivers of", victim, "have rotted")

for disk in disks:
    disk.set("slow", size / 100)
env = dict(os.environ, SHARDTIDE_ENDPOINT=c.endpoint, SHARDTIDE_TOKEN=c.token)
fsck = subprocess.Popen([PROGRAM, "fsck"], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
c.children.append(fsck)
time.sleep(28)
for _ in range(0 if CONTROL else RESTARTS):
    joins = c.log(victim).count("joined cluster")
    node.terminate()
    node.wait()
    disks[0].clear("slow")
    node = run_node(c, victim, coordinators=link)
    wait(lambda: c.log(victim).count("opened") > joins, 10, 0.005)
    disks[0].set("slow", size / 100)
    wait(lambda: c.log(victim).count("joined cluster") > joins, 20, 0.05)
    time.sleep(0.5 + 8 * DELAY)
say(victim, "has been restarted", 0 if CONTROL else RESTARTS, "times, and has read under a third of its disk")
disks[1].clear("slow")
if not wait(lambda: fsck.poll() is not None, 15):
    say("fsck waits for", victim)
    disks[0].clear("slow")
output, _ = fsck.communicate(timeout=100)
rotten = lambda: c.metrics(victim).get("shardtide_rotten_slivers_total")
say(f"fsck exited with {fsck.returncode}:", *output.strip().splitlines()[1:2])
say(f"{victim} has found {rotten()} rotten slivers")
if fsck.returncode != 0 or rotten():
    say("right: fsck didn't pass a disk that it hadn't read")
    sys.exit(0)
for disk in disks:
    disk.clear("slow")
again = c.run("fsck", "--json")
say(f"a second fsck exited with {again.returncode}: {again.stdout.strip()}, and {rotten()} slivers were rotten")
if not rotten():
    give_up("nothing had rotted")
say("BUG: the first fsck called every blob whole, though slivers had rotted before it began")
sys.exit(1)
