#!/usr/bin/env python3
"""A packaged fleet's ledger is rebuilt by the steps of docs/ledger.md, without three nodes of ten. The rebuild gives a blob and the
last edits up, and says to rebuild again "from the same backup" if a disk turns up within 7 days. But the ledger's machine goes on
taking backups, and keeps three. So it deletes that one within three days, and every other from before the rebuild.

`backup-every` is 3 s here, and a day by default. CONTROL=1 has the machine keep a hundred."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from machines import main, sh, until
from packaged_rig import Fleet


def case(site):
    lines = {"db1": "ledger coordinator", "g1": "gateway", "s1": "nodes=7", "s2": "nodes=3"}
    fleet = Fleet(site, lines, ledger='backup-every = "3s"\n' + "backups-kept = 100\n" * CONTROL).found()

    def backups():
        return set(fleet.data("db1").glob("backups/*/2*"))

    def wait_for_backups(count):
        before = site.log("db1").count("is verified")
        until("backups", lambda: site.log("db1").count("is verified") >= before + count, 150)

    until("a bucket", lambda: fleet.write("/reels") == 200)
    until("a master", lambda: fleet.write("/reels/master", os.urandom(1_000_000)) == 200)
    wait_for_backups(2)
    fleet.cut(*fleet.lines)
    earlier = backups()
    os.rename(fleet.data("db1") / "patroni", fleet.data("db1") / "aside")
    sh("cp", "-a", max(earlier), fleet.data("db1") / "ledger")
    os.environ["SHARDTIDE_ONLY"] = "ledger,node"
    fleet.up("db1", "s1")
    del os.environ["SHARDTIDE_ONLY"]
    done = until("the rebuild", lambda: site.cli(
        "ledger", "rebuild", "--config", f"{fleet.data('db1')}/coordinator.toml", "--secret-file", f"{site.dir}/fleet/secret",
        "--nodes", ",".join(f"{fleet.ip('s1')}:{7420 + it}" for it in range(7)),
        "--abandon-volumes", "0", "--abandon-blobs", "--abandon-fragments", "--abandon-edits"), 120)
    say(done.stdout)
    if "same backup" not in done.stdout:
        raise SetUp("the rebuild has given nothing up")
    fleet.down("db1", "s1")
    fleet.up("db1", "s1", "g1")
    wait_for_backups(4)
    left = sorted(it.name for it in earlier & backups())
    say("four backups later, those from before the rebuild are", left)
    return not left


main(case)
