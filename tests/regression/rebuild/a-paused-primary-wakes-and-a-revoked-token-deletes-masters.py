#!/usr/bin/env python3
"""The ledger's machine is paused while a token is deleting masters. It is revoked at the promoted standby, which still has some. The machine wakes.
Those masters must stay. All times are the defaults. With CONTROL=1 the token only reads."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from fork_rig import Missed, Paused, main

KEYS = [f"/reels/master-{n}" for n in range(3)]


def case(folder):
    fleet = Paused(folder)
    fleet.s3("PUT", "/reels")
    [fleet.s3("PUT", key, b"the master") for key in KEYS]
    stolen = fleet.cli("token", "create", "stolen", "--role", "write").stdout.strip()
    fleet.s3("GET", KEYS[0], token=stolen, gateway=1)
    time.sleep(1)
    fleet.pause_during([lambda key=key: fleet.s3("GET" if CONTROL else "DELETE", key, token=stolen, gateway=1) for key in KEYS], answers=[0, 0, 1])
    fleet.promote()
    fleet.cli("token", "revoke", "stolen")
    has_master = lambda key: fleet.s3("GET", key)[:2] == (200, b"the master")
    left = [key for key in KEYS if has_master(key)]
    say(f"`token revoke` has exited with 0, and {len(left)} masters are left")
    time.sleep(5)
    fleet.wake()
    has_caught_up = fleet.catches_up()
    fleet.serves()
    if not (wrong := [key for key in left if not has_master(key)]):
        raise Missed(f"the masters stand. The ledger has caught up: {has_caught_up}")
    say(f"WRONG: {len(wrong)} more have gone since the revocation. The first gets {fleet.s3('GET', wrong[0])[0]}")
    return True


main(case, tries=6)
