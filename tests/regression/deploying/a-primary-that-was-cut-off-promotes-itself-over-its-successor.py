#!/usr/bin/env python3
"""The primary's cable is out for half a minute. It demotes itself, a standby is promoted, and that confirms uploads. When the cable is back, the
old primary overwrites the leader's key and promotes itself again, without those commits. The fleet answers 503 from then on. It needs Debian 12's
Patroni, 3.0.2. With CONTROL=1 the machine has a power cut instead, and boots again."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL
from machines import main
from packaged_rig import Fleet, outlives_the_return_of_the_primary


def case(site):
    fleet = Fleet(site).found()
    if CONTROL:
        return not outlives_the_return_of_the_primary(fleet, fleet.cut, fleet.up)
    return not outlives_the_return_of_the_primary(fleet, lambda it: site.machines[it].unplug(), lambda it: site.machines[it].plug())


main(case)
