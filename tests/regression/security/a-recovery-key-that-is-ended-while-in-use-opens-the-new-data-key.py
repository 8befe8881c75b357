#!/usr/bin/env python3
"""The join secret is lost, and the recovery key goes on the second line of the secret's file. Since it has now been on every
gateway, the operator ends it with `key new --end-recovery-keys`, and then takes the line out. `key list` shows no recovery key for
the new data key. Yet the ended key and the disks read a master that is saved afterwards. With CONTROL=1 the line goes first."""
import json
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    key = lambda *words, **more: fleet.cli("key", *words, "--secret-file", fleet.secret, "--coordinators", fleet.COORDINATOR, **more)
    recovery = key("recovery").stdout.strip()
    time.sleep(2)

    def new_secret(name):
        fleet.cli("secret", f"{folder}/{name}")
        return Path(f"{folder}/{name}").read_text().strip()

    def start_nodes_with(*lines):
        fleet.stop_all(signal.SIGTERM)
        Path(fleet.secret).write_text("\n".join(lines))
        for name in fleet.nodes:
            fleet.cli("secret", "node", name, f"{fleet.data(name)}.secret", "--secret-file", fleet.secret, "--renew")
        fleet.start_nodes(list(fleet.nodes))

    def restart(*lines):
        start_nodes_with(*lines)
        fleet.start_control()
        fleet.ready()
        until("the first secret to be enough", lambda: "is enough" in key("list").stdout)

    restart(new := new_secret("new"), recovery)
    if CONTROL:
        restart(new)
    ended = key("new", "--end-recovery-keys", check=False)
    say("key new --end-recovery-keys: exit", ended.returncode, (ended.stdout + ended.stderr).strip())
    if ended.returncode:
        return False
    restart(new)
    say("key list:", json.loads(key("list", "--json").stdout)["keys"])
    id = fleet.put(master := os.urandom(100_000))
    time.sleep(3)

    say("now there are only the disks and the ended recovery key")
    start_nodes_with(new_secret("third"), recovery)
    fleet.restore()
    if fleet.rebuild(list(fleet.nodes)).returncode:
        return False
    fleet.start_control()
    fleet.ready()
    say("the later master is read:", is_read := fleet.get(id) == (200, master))
    return is_read


main(case)
