#!/usr/bin/env python3
"""A gateway has started since the backup was taken. After the catch-up it refuses `POST /v1/epoch/advance` and blames the nodes,
for as long as the backup was old. CONTROL=1 doesn't restart the gateway."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main
from restore_rig import catch_up, must


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL)
    advance = lambda: fleet.request(7400, "POST", "/v1/epoch/advance", b"{}", {"Authorization": f"Bearer {fleet.token}", "Content-Type": "application/json"})
    backup = fleet.backup()
    must(fleet.s3("PUT", "/reels"))
    time.sleep(80)
    if not CONTROL:
        fleet.stop("gateway-0")
        fleet.start_gateway(0)
        fleet.ready()
    time.sleep(5)
    say("before:", must(advance())[0])
    fleet.settle()

    catch_up(fleet, backup)
    fleet.whole()
    for _ in range(15):
        status, body, _ = advance()
        if status == 200:
            return False
        time.sleep(2)
    say("30 s after the fleet is whole:", status, body)
    return True


main(case)
