#!/usr/bin/env python3
"""What the fix of manual-5 left. A blob of one stripe rots beyond repair and is uploaded again, and `fsck` passes. The ledger is lost
within --delete-after. A rebuild with every node must not ask for --abandon-volumes, which "can lose certified blobs".

CONTROL=1 lets the nodes delete the rotten copy first."""
import glob, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, until


def sizes(fleet):
    return {it: len(open(it, "rb").read().rstrip(b"\0")) for it in glob.glob(f"{fleet.dir}/data/node-*/*") if os.path.isfile(it)}


def case(folder):
    flags = ["--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--auto-epoch", "never", "--delete-after", "1s" if CONTROL else "1h"]
    fleet = Fleet(folder, 4, 1, flags, ["--disk-kind", "flash"])
    before, data = sizes(fleet), os.urandom(900_000)
    fleet.put(data)
    time.sleep(0.3)
    for path, size in sizes(fleet).items():
        if size - before.get(path, 0) > 300_000:
            with open(path, "r+b") as file:
                for at in range(before.get(path, 0) + 50_000, size - 50_000, 100_003):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    say("after the rot:", fleet.cli("fsck", check=False).stdout.splitlines()[0])
    until("a new certificate", lambda: fleet.put(data))
    until("fsck", lambda: say("uploaded again:", fleet.cli("fsck").stdout.strip()) or True)
    time.sleep(10 if CONTROL else 1)
    backup = fleet.backup()
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(fleet.nodes)
    return "--abandon-volumes" in fleet.rebuild(fleet.nodes, "--abandon-fragments").stderr


main(case)
