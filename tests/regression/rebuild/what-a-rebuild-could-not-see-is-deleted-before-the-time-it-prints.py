#!/usr/bin/env python3
"""The ledger is lost, and the nodes start while their storage gives zeros. The operator gives the blobs up, with the flags that the
refusals name, and is told that the nodes keep what is left for 7 days, for another rebuild. Then the storage works again, and no
stored byte has changed. A second rebuild, from the same backup, after --delete-after (5 s here, 3 days by default) and well within
those 7 days, must bring the blobs back.

CONTROL=1 has one of the four nodes on sound storage, so that the first rebuild sees fragments. KIND=hdd|flash, HOW=zeros|garbage."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import FaultyDisk, Fleet, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1", "--delete-after", "5s", "--auto-epoch", "never"],
                  ["--disk-kind", os.environ.get("KIND", "flash")])
    objects = {f"/reels/{it}": os.urandom(100_000) for it in range(4)}
    assert fleet.s3("PUT", "/reels")[0] == 200 and all(fleet.s3("PUT", key, data)[0] == 200 for key, data in objects.items())
    time.sleep(2)
    backup = fleet.backup()
    fleet.stop_all()
    fleet.restore(backup)
    disk = FaultyDisk(fleet, folder + "/data")
    disk.set("lie", f"{os.environ.get('HOW', 'zeros')} 0 {1 << 60} {'*node-[123]' if CONTROL else '*'}/!(identity*|*.secret)")
    fleet.start_nodes(fleet.nodes)
    time.sleep(2)
    flags = rebuild_abandoning(fleet, fleet.nodes)
    say("given up with", flags)
    fleet.stop_all()
    disk.clear("lie")
    say("the storage works, and the cluster is started")
    fleet.start_nodes(fleet.nodes)
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("second"))
    time.sleep(20)
    say([line[-70:] for line in fleet.log("node-1").splitlines() if "deleted" in line])

    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(fleet.nodes)
    time.sleep(2)
    if fleet.rebuild_as_advised(fleet.nodes).returncode:
        say("it is refused, and the disks now have", subprocess.getoutput(f"du -sk {disk.backing}/node-1"))
        return True
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("third"))
    fleet.ready()
    wrong = [key for key, data in objects.items() if fleet.s3("GET", key)[:2] != (200, data)]
    say("wrong answers:", wrong)
    return bool(wrong)


main(case)
