#!/usr/bin/env python3
"""The primary's machine dies just as it has committed edits that narrow groups, and its standby lacks them. They get no answer. The members must
then have their old rights or their new ones, and both let them read. With CONTROL=1 the standby doesn't lag."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from fork_rig import POOL, Missed, Paused, api, main


def in_turn(calls, apart):
    """Begins each a moment after the last, so that a pause meets them at different steps."""
    return [(POOL.submit(it), time.sleep(apart))[0] for it in calls]


NAMES = [f"crew-{n}" for n in range(24)]


def case(folder):
    fleet = Paused(folder)
    fleet.s3("PUT", "/reels"), fleet.s3("PUT", "/reels/master", b"the master")
    [fleet.cli("group", "set", it, "--allow", "write:reels") for it in NAMES]
    tokens = {it: fleet.cli("token", "create", f"editor-of-{it}", "--group", it).stdout.strip() for it in NAMES}
    [fleet.s3("GET", "/reels/master", token=it) for it in tokens.values()]
    time.sleep(1)
    CONTROL or fleet.lag()
    in_turn([lambda it=it: api(fleet, "PUT", f"/v1/groups/{it}", {"permits": ["read:reels"]}, gateway=1) for it in NAMES], 0.001)
    fleet.crash()
    fleet.promote()
    time.sleep(5)
    fleet.serves()
    refused = lambda names: {it: answer for it in names if (answer := fleet.s3("GET", "/reels/master", token=tokens[it])[:2])[0] != 200}
    if not (wrong := refused(NAMES)):
        raise Missed("every editor can read")
    say(f"the editors of {len(wrong)} groups can't read. The admin sets those groups back to `write:reels`")
    [fleet.cli("group", "set", it, "--allow", "write:reels") for it in wrong]
    time.sleep(45)
    for name, answer in (wrong := refused(wrong)).items():
        say(f"WRONG: 45 s later the editor of {name} gets", answer)
    return bool(wrong)


main(case, tries=8)
