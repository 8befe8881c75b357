#!/usr/bin/env python3
"""manual-5 without ever leaving f. Blobs are uploaded twice, and the second copies are discarded. In each of three epochs ONE node's
disk rots, and the next change heals it: the margin is whole and `fsck` passes. The ledger is lost, within --delete-after, and is
rebuilt with every node and no flag. Every blob must be readable.

CONTROL=1 uploads each blob once."""
import glob, json, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main


def rot(directory):
    for path in glob.glob(directory + "/log-*"):
        with open(path, "r+b") as file:
            for at in range(50_000, len(file.read().rstrip(b"\0")) - 50_000, 100_003):
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--auto-epoch", "never"], ["--disk-kind", "flash"])
    # The last stripe is kept tiny, so that the rot misses it. Its rot would stop the rebuild, which reads that one.
    stripe = json.loads(fleet.http("PUT", "/v1/blobs", os.urandom(1_500_000))[1])["certificate"]["stripes"][0]["stripe"]["data_len"]
    blobs = {}
    for _ in range(8):
        data = os.urandom(2 * stripe + 10)
        blobs.update({fleet.put(data): data for _ in range(1 if CONTROL else 2)})
    for name in "node-0", "node-1", "node-2":
        rot(fleet.data(name))
        fleet.advance()
        fleet.whole()
        say(f"{name} has rotted, and a change has finished:", fleet.cli("fsck").stdout.strip())
    backup = fleet.backup()

    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(fleet.nodes)
    if fleet.rebuild(fleet.nodes).returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    answers = [fleet.get(id)[0] for id in blobs]
    say("the blobs get", answers)
    return set(answers) != {200}


main(case)
