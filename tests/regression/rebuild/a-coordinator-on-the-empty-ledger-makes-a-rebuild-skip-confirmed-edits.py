#!/usr/bin/env python3
"""A key is overwritten and another is made. The ledger is lost, and a coordinator starts on the empty database, as it
does by itself at a boot. Three nodes of ten come up on older copies of their disks, so the two new blobs can't be put
together. The rebuild must refuse and name them, and no key may have its old bytes or be denied.
CONTROL=1   no coordinator starts on the empty database
AGAIN=1     the disks are gone instead, and the operator gives the blobs up. Then the rebuild is repeated from step 1
BACKUP=1    a backup is restored, a coordinator starts on that, and the operator makes a token to look at `status`"""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until

AGAIN, BACKUP = (os.environ.get(it) == "1" for it in ("AGAIN", "BACKUP"))


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    draft, master, only = (os.urandom(900_000) for _ in range(3))
    three = ["node-0", "node-1", "node-2"]

    def save(key, data=b""):
        until("an upload", lambda: fleet.s3("PUT", key, data)[0] == 200)

    def rebuild():
        fleet.start_nodes(fleet.nodes)
        flags = rebuild_abandoning(fleet, fleet.nodes)
        fleet.start_control()
        if "--abandon-volumes" in flags:
            fleet.token = until("a token", lambda: fleet.token_by_secret("later"))
        until("a gateway", lambda: fleet.http("GET", "/readyz?for=reads")[0] == 200 or fleet.status())
        time.sleep(4)
        (status, body, _), other = fleet.s3("GET", "/films/reel"), fleet.s3("GET", "/films/only")[0]
        say("with", flags, "the overwritten key answers", status, "with the OLD bytes" * (body == draft), "and the other", other)
        say("status names as lost:", fleet.status()["lost_blobs"])
        return body == draft or 404 in (status, other)

    save("/films")
    save("/films/reel", draft)
    time.sleep(1)
    fleet.stop(*three, how=signal.SIGTERM)
    for name in three:
        subprocess.run(["cp", "-a", fleet.data(name), fleet.data(name) + ".older"], check=True)
    fleet.start_nodes(three)
    fleet.whole()
    backup = fleet.backup() if BACKUP else None
    save("/films/reel", master)
    save("/films/only", only)
    time.sleep(2)

    fleet.stop_all()
    fleet.restore(backup)
    if not CONTROL:
        fleet.start_coordinator()
        if BACKUP:
            until("a token", lambda: fleet.token_by_secret("look"))
        fleet.start_node("node-5")
        until("the advice", lambda: "ledger rebuild" in fleet.log("node-5"))
        fleet.stop_all()
    for name in three:
        fleet.wipe(name)
        if not AGAIN:
            os.rename(fleet.data(name) + ".older", fleet.data(name))
    shows = rebuild()
    if AGAIN:
        fleet.settle()
        save("/films/draft", draft)
        time.sleep(2)
        fleet.stop_all()
        fleet.restore(backup)
        shows = rebuild()
    return shows


main(case)
