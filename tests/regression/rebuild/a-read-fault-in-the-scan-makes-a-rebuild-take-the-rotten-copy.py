#!/usr/bin/env python3
"""A small blob rots beyond repair, though its end can still be read. It is uploaded again, and `fsck` passes. The ledger is lost, and during the
rebuild reads of the new copy fail for a moment. The rebuild must refuse until that has passed, or end with the blob readable.

CONTROL=1 leaves the passing fault out."""
import glob, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until


def sizes(fleet):
    return {it: len(open(it, "rb").read().rstrip(b"\0")) for it in glob.glob(f"{fleet.dir}/data/node-*/log-*")}


def flip(before, after, but=None):
    """Flips a bit here and there in what was written between those two moments. A second call undoes it."""
    for path, size in after.items():
        if size - before.get(path, 0) > 300_000 and f"/{but}/" not in path:
            with open(path, "r+b") as file:
                for at in range(before.get(path, 0) + 50_000, size - 50_000, 100_003):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


def shows(folder, spared):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--auto-epoch", "never"], ["--disk-kind", "flash"])
    data, before = os.urandom(900_000), sizes(fleet)
    id = fleet.put(data)
    time.sleep(0.3)
    after = sizes(fleet)
    flip(before, after, but=spared)
    say("after the rot:", fleet.cli("fsck", check=False).stdout.splitlines()[0])
    before = sizes(fleet)
    until("a new certificate", lambda: fleet.put(data))
    until("fsck", lambda: say("uploaded again:", fleet.cli("fsck").stdout.strip()) or True)
    time.sleep(1)
    after = sizes(fleet)
    fleet.stop_all()
    fleet.restore()  # From a backup it would only catch up, with no scan.
    fleet.start_nodes(fleet.nodes)
    time.sleep(1)
    CONTROL or flip(before, after)
    done = fleet.rebuild(fleet.nodes, "--abandon-fragments")
    CONTROL or flip(before, after)
    fleet.stop_all()
    fleet.start_nodes(fleet.nodes)
    if done.returncode:
        rebuild_abandoning(fleet, fleet.nodes)
    fleet.start_control()
    fleet.ready()
    time.sleep(10)
    say("the blob gets", (answer := fleet.get(id))[0], "and fsck says:", fleet.cli("fsck", check=False).stdout.splitlines()[0])
    fleet.stop_all()
    return answer != (200, data)


# The disks are encrypted, so nothing tells which node has the end.
main(lambda folder: any(shows(f"{folder}/{nth}", f"node-{nth}") for nth in range(4)))
