#!/usr/bin/env python3
"""Blobs rot beyond repair, `fsck` says so, and the operator uploads them again, as docs/operating.md says. They get new certificates,
and `fsck` passes. The ledger is then lost, within --delete-after, and is rebuilt with every node and no flag. Nothing else fails.
Every blob must be readable, also once the stripes "that no blob needs" have expired.

CONTROL=1 lets the nodes delete the rotten copies first."""
import glob, json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until


def rot(fleet, before):
    """Flips a bit here and there in what each node has written since."""
    for path, size in sizes(fleet).items():
        start = before.get(path, 0)
        if size - start > 500_000:
            with open(path, "r+b") as file:
                for at in range(start + 50_000, size - 50_000, 100_003):
                    byte = os.pread(file.fileno(), 1, at)
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)


def sizes(fleet):
    return {it: len(open(it, "rb").read().rstrip(b"\0")) for it in glob.glob(f"{fleet.dir}/data/node-*/*") if os.path.isfile(it)}


def case(folder):
    flags = ["--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--auto-epoch", "never", "--delete-after", "1s" if CONTROL else "1h"]
    fleet = Fleet(folder, 4, 1, flags, ["--disk-kind", "flash"])
    # The last stripe is kept tiny, so that the rot misses it. Its rot would stop the rebuild, which reads that one.
    stripe = json.loads(fleet.http("PUT", "/v1/blobs", os.urandom(1_500_000))[1])["certificate"]["stripes"][0]["stripe"]["data_len"]
    blobs = {}
    for _ in range(8):
        before, data = sizes(fleet), os.urandom(2 * stripe + 10)
        blobs[fleet.put(data)] = data
        time.sleep(0.3)
        rot(fleet, before)
    say("after the rot:", fleet.cli("fsck", check=False).stdout.splitlines()[0])
    for id, data in blobs.items():
        until("a new certificate", lambda: fleet.put(data) == id)
    until("fsck", lambda: say("uploaded again:", fleet.cli("fsck").stdout.strip()) or True)
    if any(fleet.get(id) != (200, data) for id, data in blobs.items()):
        raise SetUp("a blob can't be read before the rebuild")
    time.sleep(10 if CONTROL else 1)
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
    if set(answers) != {200}:
        fleet.cli("retention", "--abandon-after", "1s")
        time.sleep(5)
        say("once the spare stripes have expired:", fleet.cli("fsck", check=False).stdout.splitlines()[0])
        print(fleet.cli("status").stdout.split("\nNODE")[0])
    return set(answers) != {200}


main(case)
