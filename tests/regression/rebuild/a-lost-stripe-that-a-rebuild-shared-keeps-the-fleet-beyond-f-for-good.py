#!/usr/bin/env python3
"""Two cuts of a film begin alike, and one node is away while the second is uploaded. After a rebuild they share their
first stripe. Later five of twenty disks are lost, and the operator uploads both again, as `status` advises.
With CONTROL=1 the two don't begin alike."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until

os.environ.setdefault("CODE", "redstuff")  # The figures below are that code's.

SETTINGS = ["--dead-after", "2s", "--auto-epoch", "never"]


def case(folder):
    fleet = Fleet(folder, 20, 1, SETTINGS)
    opening = os.urandom(25_000_000)
    cuts = [opening + os.urandom(1_000_000), (os.urandom(len(opening)) if CONTROL else opening) + os.urandom(1_000_000)]
    ids = [fleet.put(cuts[0])]
    time.sleep(2)
    fleet.stop("node-3")
    ids.append(fleet.put(cuts[1]))

    fleet.stop_all()
    fleet.restore(None)
    fleet.start_nodes(list(fleet.nodes))
    if fleet.rebuild(list(fleet.nodes), *SETTINGS).returncode:
        raise SetUp("the rebuild refused")
    fleet.start_control()
    fleet.ready()
    fleet.whole()
    fleet.cli("retention", "--grace", "0s", "--abandon-after", "1s")
    time.sleep(3)

    say("five nodes come back with empty disks")
    emptied = [f"node-{n}" for n in range(5)]
    for node in emptied:
        fleet.wipe(node)
    fleet.start_nodes(emptied)
    until("the loss", lambda: any("Too few nodes have" in it for it in fleet.status()["warnings"]))
    time.sleep(5)
    status = fleet.status()
    unnamed = [id for id in ids if fleet.get(id)[0] != 200 and id not in status["lost_blobs"]]
    say(f"{len(unnamed)} blobs can't be read and are not in lost_blobs, which is {status['lost_blobs']}:", status["warnings"][0])
    for id, cut in zip(ids, cuts):
        until("the upload", lambda: fleet.put(cut) and fleet.get(id) == (200, cut))
    say("both have been uploaded again, and can be read; fsck:", fleet.cli("fsck", check=False).stdout.strip())

    def is_whole(seconds):
        try:
            fleet.whole(seconds)
            return True
        except SetUp:
            status = fleet.status()
            say(f"the margin is {status['margin_shards']}, with {status['blobs']} blobs:", *status["warnings"])
            return False

    if is_whole(30):
        return bool(unnamed)
    say("maintenance:", fleet.cli("maintenance", "node-9", check=False).stderr.strip())
    say("every blob is deleted, and node-0 is replaced")
    fleet.cli("rm", "--all", *ids)
    fleet.add(1)
    fleet.cli("retire", "node-0")
    fleet.advance()
    found = is_whole(30)
    say("node-0 is", fleet.states()["node-0"])
    return bool(unnamed) or not found


main(case)
