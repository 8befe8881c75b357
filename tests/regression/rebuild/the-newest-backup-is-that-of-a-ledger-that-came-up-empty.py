#!/usr/bin/env python3
"""A packaged fleet keeps its backups on other storage. Its ledger's machine is lost, and a new one is set up, which starts it. That
founds an empty ledger, and backs it up at once, beside the real backups. docs/ledger.md then says to restore `HOST/NEWEST`, which is
the empty one.

CONTROL=1 restarts the old machine."""
import os
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from machines import main, sh, until
from packaged_rig import Fleet, within


def case(site):
    lines = {"db1": "ledger coordinator", "g1": "gateway", "s1": "nodes=10"}
    fleet = Fleet(site, lines, ledger=f'backup-every = "3s"\nbackup-dir = "{site.dir}/elsewhere"\n').found()

    def more_backups(count):
        before = site.log("db1").count("is verified")
        return lambda: site.log("db1").count("is verified") >= before + count

    def objects():
        return until("the ledger", lambda: fleet.sql("db1", "SELECT count(*) FROM objects"), 120)

    until("a bucket", lambda: fleet.write("/reels") == 200)
    until("a master", lambda: fleet.write("/reels/master", b"the master") == 200)
    until("a backup", more_backups(2), 120)
    fleet.cut("db1")
    if not CONTROL:
        shutil.rmtree(fleet.data("db1"))
    has_backed_up = more_backups(1)
    fleet.up("db1")
    objects()
    within(30, has_backed_up)

    fleet.cut(*fleet.lines)
    os.rename(fleet.data("db1") / "patroni", fleet.data("db1") / "aside")
    backups = sorted(fleet.dir.glob("elsewhere/*/2*"))
    say("the backups are", *[it.name for it in backups])
    sh("cp", "-a", backups[-1], fleet.data("db1") / "ledger")
    os.environ["SHARDTIDE_ONLY"] = "ledger,node"
    fleet.up("db1")
    say("the newest, once restored, has", count := objects(), "of 1 objects")
    return count != "1"


main(case)
