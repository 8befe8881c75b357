#!/usr/bin/env python3
"""One of a machine's three disks has been remounted read-only, as after an error. `shardtide-setup` puts the new folder in place, fails at that
disk's `chown`, and so never enables or restarts the service, however often it is run. `systemctl` is a stub here that notes its calls, and /etc
and /srv are the script's own. CONTROL=1 has three sound disks."""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, sh
from packaged_rig import Fleet


def case(site):
    fleet = Fleet(site, {"s1": "nodes=3"})
    for folder in "/etc", "/srv":
        sh("mount", "-t", "tmpfs", "private", folder)
    Path("/etc/passwd").write_text("root:x:0:0::/:/bin/sh\nshardtide:x:999:999::/:/bin/false\n")
    Path("/etc/group").write_text("root:x:0:\nshardtide:x:999:\n")
    for disk in range(3):
        sh("mount", "--mkdir", "-t", "tmpfs", "disk", f"/srv/shardtide/node-{disk}")
    stub, calls = fleet.dir / "stubs/systemctl", fleet.dir / "calls"
    stub.parent.mkdir()
    stub.write_text(f'#!/bin/sh\necho "$@" >>{calls}\n')
    stub.chmod(0o755)

    def set_up():
        calls.write_text("")
        done = subprocess.run([Path(os.environ["SHARDTIDE_SOURCE"], "deploy/shardtide-setup"), fleet.dir / "machines" / fleet.ip("s1")],
                              env=os.environ | {"PATH": f"{stub.parent}:{os.environ['PATH']}"}, capture_output=True, text=True, check=False)
        say(f"exit {done.returncode}: {(done.stdout + done.stderr).strip()!r}; systemctl was told {calls.read_text().splitlines()}")
        return "restart" in calls.read_text()

    assert set_up()
    if not CONTROL:
        sh("mount", "-o", "remount,ro", "/srv/shardtide/node-1")
    return not set_up()


main(case)
