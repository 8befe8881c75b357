#!/usr/bin/env python3
"""Two rebuilds beyond f, on different nodes, lease the same numbers. A third, with only some of the first one's nodes, gives its blobs up, and
promises to keep what is left of them for a week. When the last disks turn up a minute later, every blob must come back.

CONTROL=1 leaves the third rebuild out."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, ["--disk-kind", "flash"])
    east, west, saved, admins = list(fleet.nodes)[:5], list(fleet.nodes)[5:], {}, iter(range(9))

    def upload(prefix, count):
        for nth in range(count):
            key, data = f"/reels/{prefix}-{nth}", os.urandom(300_000)
            until("an upload", lambda: fleet.s3("PUT", key, data)[0] == 200)
            saved[key] = data
        time.sleep(3)

    def rebuild(names):
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        say(f"a rebuild with {len(names)} nodes took", rebuild_abandoning(fleet, names, show=False))
        fleet.start_control()
        admin = f"admin-{next(admins)}"
        fleet.token = until("a token", lambda: fleet.token_by_secret(admin))
        fleet.ready()
        fleet.settle()

    fleet.s3("PUT", "/reels")
    upload("old", 4)
    backup = fleet.backup()
    rebuild(east)
    upload("east", 15)
    rebuild(west)
    upload("west", 15)
    CONTROL or rebuild(west + east[:3])
    rebuild(west + east)
    lost = {key: answer[0] for key, data in saved.items() if (answer := fleet.s3("GET", key))[:2] != (200, data)}
    say(f"with every disk, {len(lost)} of {len(saved)} can't be read:", lost)
    return bool(lost)


main(case)
