#!/usr/bin/env python3
"""The operator schedules a switchover for tonight at the command's prompt, and meanwhile restarts the synchronous standby. Later the primary's PostgreSQL is killed once.
All three machines are well, so one must lead. CONTROL=1 schedules nothing."""

import datetime
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from counting_load import Load
from machines import main
from packaged_rig import within
from sick_ledger_rig import missing, patronictl, roles, saves, start


def case(site):
    fleet = start(site)
    load = Load(site, pause=0.2)
    primary, standby, third = fleet.settled()
    if not CONTROL:
        tonight = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=5)).isoformat()
        say("switchover:", patronictl(fleet, third, "switchover", answers=f"\n{fleet.ip(standby)}\n{tonight}\ny\n"))
    fleet.down(standby)
    within(30, lambda: fleet.members(third)[third][0] == "Sync Standby")
    fleet.up(standby)
    if fleet.settled() != [primary, third, standby] or not within(30, lambda: saves(site)):
        raise SetUp("the third server hasn't become the synchronous standby")
    say(f"{standby} is back, and PostgreSQL is killed on {primary}")
    fleet.signal(primary, signal.SIGKILL, "postgres")
    works = within(80, lambda: saves(site))
    say("an upload works" if works else "no upload has worked for 80 s", roles(fleet, third))
    if not works:
        say(*(f"\n{it}: {[line for line in site.log(it).splitlines() if line.startswith('ledger:')][-2:]}" for it in fleet.ledgers))
        return True
    load.stop()
    return load.wrong or missing(load)


main(case)
