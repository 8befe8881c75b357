#!/usr/bin/env python3
"""The primary's PostgreSQL stands still for half a minute. A standby is promoted, and confirms uploads. When the old primary goes on, it
overwrites the leader's key, and the other two are rewound to it. The confirmed commits are gone from all three servers, and the fleet answers 503
until it is stopped and rebuilt. It needs Debian 12's Patroni, 3.0.2. WHOLE=1 pauses the whole machine, which shows it in most runs.
With CONTROL=1 the machine has a power cut instead, and boots again."""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL
from machines import main
from packaged_rig import Fleet, outlives_the_return_of_the_primary


def case(site):
    fleet, only = Fleet(site).found(), None if os.environ.get("WHOLE") else "postgres"
    if CONTROL:
        return not outlives_the_return_of_the_primary(fleet, fleet.cut, fleet.up)
    return not outlives_the_return_of_the_primary(fleet, lambda it: fleet.signal(it, signal.SIGSTOP, only), lambda it: fleet.signal(it, signal.SIGCONT, only))


main(case)
