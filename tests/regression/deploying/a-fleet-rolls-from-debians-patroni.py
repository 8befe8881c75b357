#!/usr/bin/env python3
"""A fleet on Debian 12's Patroni is upgraded by the manual's steps, under load. A machine that is restarted without the new shardtide-ledger must run
all its roles but PostgreSQL. No read may be wrong, and afterwards the fleet must outlive a cut of its primary.
RELEASE_0_2 names that release's program for the old fleet. Otherwise this one stands in, with a Patroni that claims a later version."""

import os
import sys
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import packaged_rig
from base import PROGRAM, say
from counting_load import Load
from machines import main, sh, until
from packaged_rig import Fleet, within

PACKAGED, OLD = Path("/usr/lib/shardtide/bin"), os.environ.get("RELEASE_0_2")


@contextmanager
def without_the_package():
    """A machine that starts meanwhile keeps this mount."""
    sh("mount", "-t", "tmpfs", "tmpfs", PACKAGED)
    yield
    sh("umount", PACKAGED)


def case(site):
    fleet = Fleet(site)
    with without_the_package():
        (PACKAGED / "patroni").write_text('#!/bin/sh\n[ "$1" != --version ] || exec echo patroni 5.0.0+shardtide\nexec /usr/bin/patroni "$@"\n')
        (PACKAGED / "patroni").chmod(0o755)
        packaged_rig.PROGRAM = OLD or PROGRAM
        primary, standby, other = fleet.found().settled()
        packaged_rig.PROGRAM = PROGRAM
    until("a bucket", lambda: fleet.write("/reels") == 200)
    load = Load(site, pause=0.2)

    fleet.down(other)
    with without_the_package():
        fleet.up(other)
        is_refused = within(30, lambda: "3.0.2 can lose commits" in site.log(other) and fleet.pid(other, "coordinator") and fleet.pids(other, "etcd"))
    if not is_refused or fleet.pids(other, "postgres"):
        say("with Debian's Patroni the machine's log ends:", site.log(other)[-500:])
        return True

    for host in other, "g1", standby, primary:
        if host == primary:
            say(fleet.patronictl(primary, "switchover", "--force", "--candidate", fleet.ip(fleet.settled()[1])))
            until("the switchover", lambda: fleet.settled()[0] != primary)
        fleet.down(host)
        fleet.up(host)
        say(f"{host} is upgraded:", fleet.settled())
    say("requests that failed:", load.failures())

    until("an upload", lambda: fleet.write("/reels/before") == 200)
    primary = site.machines[fleet.settled()[0]]
    primary.unplug()
    has_failed_over = within(90, lambda: fleet.write("/reels/meanwhile", b"a master") == 200)
    primary.plug()
    is_well = within(1, fleet.settled) and within(30, lambda: site.s3("GET", "/reels/meanwhile")[1] == b"a master")
    load.stop()
    missing = [blob[0] for blob in load.blobs if load.download(0, "g1", blob)[0] != 200]
    say(f"of {len(load.blobs)} blobs, {len(missing)} are missing. Wrong reads:", load.wrong)
    return not (has_failed_over and is_well and load.blobs) or missing or load.wrong


main(case)
