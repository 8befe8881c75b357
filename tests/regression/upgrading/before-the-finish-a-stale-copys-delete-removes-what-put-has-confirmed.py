#!/usr/bin/env python3
"""OLD_SHARDTIDE is a807bacb. Every process runs the new program, and the upgrade is not yet finished. The deletion of a key and the
dropping of a hold are on their way when the ledger's machine freezes, and their clients give up. A spare takes over, and `put`
confirms both files again. The old machine wakes up, and commits what it had in hand. After the rebuild the key and the hold are gone.

CONTROL=1 finishes the upgrade first."""

import os
import signal
import sys
import threading
import time
from contextlib import suppress
from http.client import HTTPConnection
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, OLD, PROGRAM, say
from rebuild_rig import main, until
from two_ledgers_rig import GRID, TwoCopies, in_some_run, rebuild, serve, stop_and_restore


def case(folder):
    fleet = TwoCopies(folder, 5, 2, GRID, program=OLD)
    fleet.stop_all()
    fleet.program = PROGRAM
    fleet.start_nodes(list(fleet.nodes))
    serve(fleet)
    if CONTROL:
        until("the upgrade", lambda: fleet.cli("upgrade", "--finish"))
    fleet.s3("PUT", "/reels")
    Path(file := f"{folder}/master").write_text("the master")

    def save():
        fleet.cli("put", file, "--to", "s3://reels/master")
        return fleet.put(b"a blob")

    def delete(path):
        with suppress(OSError):
            fleet.s3("DELETE", path, gateway=1)

    blob = save()
    time.sleep(3)
    backup = fleet.backup()
    delete("/reels/other")
    # The coordinator stops first, so that the deletions are in its socket when the rest of the machine does.
    os.kill(fleet.procs["coordinator"].pid, signal.SIGSTOP)
    editor = threading.Thread(target=delete, args=["/reels/master"])
    editor.start()
    link = HTTPConnection("127.0.0.1", 7402)
    link.request("DELETE", f"/v1/blobs/{blob}", headers={"Authorization": f"Bearer {fleet.token}"})
    time.sleep(0.5)
    fleet.fail_over()
    editor.join()
    link.close()

    save()
    say("both files are confirmed again")
    fleet.wake()
    # With this the old gateway sends its ledger's rows to the nodes.
    say("an upload by ID at the stale copy gets", fleet.http("PUT", "/v1/blobs", b"a clip", gateway=1)[0])

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    status, is_held = fleet.s3("GET", "/reels/master")[0], blob in fleet.cli("ls").stdout
    say("the key gets", status, "and the blob is held:", is_held)
    return status != 200 or not is_held


main(in_some_run(case))
