#!/usr/bin/env python3
"""A master is overwritten by a bad cut, which a client downloads, and the key is then deleted. The ledger is backed up, lost and
rebuilt. `undelete` brings the master back. It keeps its old date, though the key has had other bytes since. So the key's
date goes back, and a tool that goes by dates keeps the bad cut.

CONTROL=1 only restarts the cluster."""
import os
import sys
import time
from email.utils import parsedate_to_datetime

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 5, 1, [*SMALL, "--code", "grid"])
    careless = fleet.cli("token", "create", "careless", "--role", "write").stdout.strip()
    until("a bucket", lambda: fleet.s3("PUT", "/reels")[0] == 200)
    until("the master", lambda: fleet.s3("PUT", "/reels/film", b"the master")[0] == 200)
    time.sleep(2.5)
    until("the bad cut", lambda: fleet.s3("PUT", "/reels/film", b"a bad cut!", token=careless)[0] == 200)
    time.sleep(1.5)
    date = fleet.s3("GET", "/reels/film")[2]["last-modified"]
    until("the delete", lambda: fleet.s3("DELETE", "/reels/film", token=careless)[0] == 204)
    time.sleep(6)  # Until the nodes have vouched for the delete, a rebuild would replay it.
    backup = fleet.backup()

    fleet.stop_all()
    fleet.start_nodes(list(fleet.nodes))
    if not CONTROL:
        fleet.restore(backup)
        if fleet.rebuild_as_advised(list(fleet.nodes)).returncode:
            raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    say(until("the undelete", lambda: fleet.cli("undelete", "s3://reels", "--by", "careless", "--yes")).stdout.strip())
    _, body, headers = fleet.s3("GET", "/reels/film")
    if body != b"the master":
        raise SetUp(f"the key has {body}")
    say(f"the bad cut had {date}, and the master now has {headers['last-modified']}")
    return parsedate_to_datetime(headers["last-modified"]) < parsedate_to_datetime(date)


main(case)
