#!/usr/bin/env python3
"""The ledger's machine is paused during an upload, which its client repeats at the promoted standby. The machine wakes, and the standby catches up
unasked, with no operator. The confirmed blob must stay readable. `delete-after` is 5 s. CONTROL=1 leaves out the upload through the old machine."""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import POOL, Missed, Paused, main
from rebuild_rig import until


def held_back(body):
    """A body whose last byte waits, and the function that lets it go."""
    go = threading.Event()

    def pieces():
        yield body[:-1]
        go.wait()
        yield body[-1:]

    return pieces(), go.set


DATA = os.urandom(900_000)


def case(folder):
    fleet = Paused(folder, ["--dead-after", "4s", "--delete-after", "5s"])
    for _ in range(5):
        fleet.put(os.urandom(100), gateway=1)
    body, finish = held_back(DATA)
    headers = {"Authorization": f"Bearer {fleet.token}", "Content-Length": str(len(DATA))}
    CONTROL or POOL.submit(fleet.request, 7402, "PUT", "/v1/blobs", body, headers)
    time.sleep(1)
    fleet.pause(finish)
    fleet.promote()
    id = fleet.put(DATA)
    say("the client has repeated its upload, and has a certificate")
    others = [it for it in fleet.nodes if it != "node-0"]
    try:
        until("the nodes to delete the first try", lambda: all("deleted slivers" in fleet.log(it) for it in others), 10 if CONTROL else 50)
    except SetUp as why:
        say(why)
    if fleet.get(id) != (200, DATA):
        raise SetUp("the blob is not sound before the machine wakes")
    fleet.wake()
    has_caught_up = fleet.catches_up()
    fleet.serves()
    fleet.stop("gateway-0"), fleet.start_gateway(0)  # It remembers where the sound copy is, until the nodes delete that.
    try:
        until("the blob", lambda: fleet.get(id) == (200, DATA), 20)
    except SetUp:
        say("WRONG: a read gets", fleet.get(id), "\n" + fleet.cli("status").stdout.split("Epoch")[0])
        return True
    raise Missed(f"the blob is sound. The ledger has caught up: {has_caught_up}")


main(case)
