#!/usr/bin/env python3
"""A recovery key is made with a stolen join secret. The operator takes the manual's steps after a theft. That key and the nodes' disks still give all that is saved later.
CONTROL=1 adds --end-recovery-keys to `key new`."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until


def new_secret(fleet):
    fleet.cli("secret", file := f"{fleet.dir}/secret-{os.urandom(4).hex()}")
    return Path(file).read_text()


def write_secret(fleet, *lines):
    Path(fleet.secret).write_text("".join(it.strip() + "\n" for it in lines))
    for name in fleet.nodes:
        fleet.cli("secret", "node", name, f"{fleet.dir}/data/{name}.secret", "--secret-file", fleet.secret, "--renew")


def the_manual_ends_recovery_keys():
    lines = Path(os.environ.get("SHARDTIDE_SOURCE", "."), "docs/encryption.md").read_text().splitlines()
    return any("stolen" in it and "--end-recovery-keys" in it for it in lines)


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL)
    key = lambda *words, **more: fleet.cli("key", *words, "--secret-file", fleet.secret, "--coordinators", fleet.COORDINATOR, **more)
    key("recovery")
    thiefs = key("recovery").stdout.strip()
    old, new = Path(fleet.secret).read_text(), new_secret(fleet)
    for lines in [old, new], [new, old], [new]:
        len(lines) > 1 or until("the first secret to be enough", lambda: "is enough" in key("list").stdout)
        fleet.stop_all(signal.SIGTERM)
        write_secret(fleet, *lines)
        fleet.start_nodes(list(fleet.nodes))
        fleet.start_control()
        fleet.ready()
        fleet.whole()
        time.sleep(8)
    done = key("new", *["--end-recovery-keys"] * (CONTROL or the_manual_ends_recovery_keys()), check=False)
    say("key new:", done.stdout, done.stderr, "\nkey list:", key("list").stdout)
    done.returncode and key("new", "--end-recovery-keys")
    fleet.stop("gateway-0", how=signal.SIGTERM)
    fleet.start_gateway(0)
    fleet.ready()
    id = fleet.put(data := os.urandom(2_000_000))
    time.sleep(5)
    say("from here on there are only the nodes' disks and the thief's recovery key")
    fleet.stop_all()
    fleet.restore()
    write_secret(fleet, new_secret(fleet), thiefs)
    fleet.start_nodes(list(fleet.nodes))
    if fleet.rebuild_as_advised(list(fleet.nodes)).returncode:
        return False
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("thief"), 30)
    try:
        return until("the blob", lambda: fleet.get(id) == (200, data), 20)
    except SetUp:
        return False


main(case)
