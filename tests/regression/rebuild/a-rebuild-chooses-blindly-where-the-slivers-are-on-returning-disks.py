#!/usr/bin/env python3
"""A route round the fix of manual-5. Blobs rot beyond repair on three nodes of ten, and are uploaded again. `fsck` passes. The ledger is
lost while those three are away, and the operator gives the blobs up. The three turn up, and the operator rebuilds again, from the same
backup and with the same command. Every blob has a copy that is sound on all ten, and must be readable.

CONTROL=1 leaves the flags out of the second rebuild, but for those that it asks for."""
import glob, json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until

AWAY = ["node-0", "node-1", "node-2"]


def sizes(fleet):
    paths = [it for name in AWAY for it in glob.glob(f"{fleet.data(name)}/*") if os.path.isfile(it)]
    return {it: len(open(it, "rb").read().rstrip(b"\0")) for it in paths}


def rot(fleet, before):
    """Flips a bit here and there in what those nodes have written since."""
    for path, size in sizes(fleet).items():
        start = before.get(path, 0)
        if size - start > 200_000:
            with open(path, "r+b") as file:
                for at in range(start + 30_000, size - 30_000, 50_003):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, ["--disk-kind", "flash"])
    # The last stripe is kept tiny, so that the rot misses it.
    stripe = json.loads(fleet.http("PUT", "/v1/blobs", os.urandom(1_500_000))[1])["certificate"]["stripes"][0]["stripe"]["data_len"]
    blobs = {}
    for _ in range(6):
        before, data = sizes(fleet), os.urandom(2 * stripe + 10)
        blobs[fleet.put(data)] = data
        time.sleep(0.3)
        rot(fleet, before)
    say("after the rot:", fleet.cli("fsck", check=False).stdout.splitlines()[0])
    for id, data in blobs.items():
        until("a new certificate", lambda: fleet.put(data) == id)
    until("fsck", lambda: say("uploaded again:", fleet.cli("fsck").stdout.strip()) or True)
    time.sleep(1)
    backup = fleet.backup()

    def begin(names):
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        return names

    def end(token):
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(token))
        until("the gateway", fleet.status)

    flags = rebuild_abandoning(fleet, begin([it for it in fleet.nodes if it not in AWAY]))
    end("first")
    fleet.settle()
    time.sleep(2)
    begin(fleet.nodes)
    if CONTROL:
        if fleet.rebuild(fleet.nodes).returncode:
            rebuild_abandoning(fleet, fleet.nodes)
    elif fleet.rebuild(fleet.nodes, *flags).returncode:
        raise SetUp("the rebuild was refused")
    end("second")
    fleet.ready()
    time.sleep(5)
    say("the blobs get", answers := [fleet.get(id)[0] for id in blobs])
    return set(answers) != {200}


main(case)
