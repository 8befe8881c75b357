#!/usr/bin/env python3
"""fsck exits 0 for a node whose disk refused every read of the job, once that node has restarted.

One node has rotten slivers, and its disk fails all reads while fsck runs, as with a loose cable. The
disk is mended and the node restarted, while another node, with a slow disk, is still reading.
CONTROL=1 leaves the restart out.
"""
import glob, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, isolate, say
from disk_rig import Cluster, FaultyDisk, wait

isolate()
victim, other = "node-3", "node-7"
c = Cluster("--nodes", 10, "--disk-kind", os.environ.get("KIND", "flash"))
c.kill(victim, other, sig=signal.SIGTERM)
failing, slow = [FaultyDisk(c, c.data(name)) for name in (victim, other)]
c.start(victim, other)
wait(c.is_whole, 30)
blobs = [c.put(os.urandom(4_000_000)) for _ in range(20)]
if None in blobs or not wait(lambda: c.is_whole() and c.run("fsck").returncode == 0, 40):
    give_up("the uploads failed")

# Bytes of slivers, well before the log's last commit.
path = max(glob.glob(failing.backing + "/log-*") + glob.glob(failing.backing + "/wal-*"), key=os.path.getsize)
size = os.path.getsize(path)
slow.set("slow", size / 100)
failing.set("eio")
with open(path, "r+b") as file:
    for at in range(size * 20 // 100, size * 60 // 100, 400_000):
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 0xFF]))
say("slivers of", victim, "have rotted, and its disk fails every read")

env = dict(os.environ, SHARDTIDE_ENDPOINT=c.endpoint, SHARDTIDE_TOKEN=c.token)
fsck = subprocess.Popen([PROGRAM, "fsck"], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
c.children.append(fsck)
time.sleep(7)
if not CONTROL:
    c.kill(victim, sig=signal.SIGTERM)
failing.clear("eio")
if not CONTROL:
    c.start(victim)
say("the disk works again" + ("" if CONTROL else ", and the node is restarted"))
time.sleep(12)
slow.clear("slow")
output, _ = fsck.communicate(timeout=100)
rotten = lambda: c.metrics(victim).get("shardtide_rotten_slivers_total")
say(f"fsck exited with {fsck.returncode}:", *output.strip().splitlines()[1:4])
say(f"{victim} has found {rotten()} rotten slivers")
if fsck.returncode != 0 or (rotten() or 0) > 1:
    say("right: fsck didn't pass a disk that it hadn't read")
    sys.exit(0)
again = c.run("fsck", "--json")
say(f"a second fsck exited with {again.returncode}: {again.stdout.strip()}, and {rotten()} slivers were rotten")
if not rotten():
    give_up("nothing had rotted")
say("BUG: the first fsck called every blob whole, though it had read nothing of", victim)
sys.exit(1)
