#!/usr/bin/env python3
"""One node's hard disk is 74% full, and its slice files and index are really ruined while it is stopped. That is within f.
The start sets the files aside for --delete-after, so there is no room to heal. d0dc5ecb heals in seconds.
CONTROL=1   the same rot, on disks with three times the room
KEEP_INDEX=1  its index is spared, so the slivers are doubted and not set aside; it heals
"""
import glob, os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from disk_rig import Cluster, upload, wait

isolate()
c = Cluster("--nodes", 4, "--shards", 4, "--tolerate", 1, "--disk-kind", os.environ.get("KIND", "hdd"), "--delete-after", "1h", "--dead-after", "60s")
name, data = "node-1", c.data("node-1")
c.kill(name, sig=signal.SIGTERM)
os.rename(data, c.work + "/old")
os.mkdir(data)
c.mount("-t", "tmpfs", "-o", "size=" + ("1500m" if CONTROL else "540m"), "tmpfs", data)
subprocess.run(["cp", "-a", c.work + "/old/.", data], check=True)
c.start(name)
wait(c.is_whole, 20)
blobs = upload(c, 90, 4_000_000, 2)
wait(c.is_whole, 20)
time.sleep(1)
used = lambda: f"{shutil.disk_usage(data).used / shutil.disk_usage(data).total:.0%}"
c.kill(name, sig=signal.SIGTERM)
for path in glob.glob(data + ("/log-*" if os.environ.get("KIND") == "flash" else "/slice-*")) + glob.glob(data + "/index-*") * (not os.environ.get("KEEP_INDEX")):
    with open(path, "r+b") as file:
        file.write(bytes(os.path.getsize(path)))
say(f"the disk of {name} is {used()} full, and its files are ruined")
c.start(name)
time.sleep(3)
if wait(lambda: c.is_whole() and c.run("fsck", timeout=15).returncode == 0, 25, 2):
    say("right: it has healed, and is", used(), "full")
    sys.exit(0)
say(f"its disk is {used()} full; fsck:", c.run("fsck", timeout=15).stdout.strip())
print(c.run("status").stdout)
say("BUG: rot within f isn't healed")
sys.exit(1)
