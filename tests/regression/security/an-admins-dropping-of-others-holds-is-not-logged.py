#!/usr/bin/env python3
"""An admin drops two editors' holds with `rm --all` and `rm --holder`, and the logs are searched for that admin's name.
With CONTROL=1 the admin runs `retention --grace 0s` and `fsck --detach` instead."""
import json, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from by_hand import Fleet, request, until

isolate()
fleet = Fleet(nodes=12).found()
ada = fleet.cli("token", "create", "ada").stdout.strip()
editor = fleet.cli("token", "create", "bob").stdout.strip()
mallory = fleet.cli("token", "create", "mallory", "--role", "admin").stdout.strip()
one, two = (json.loads(request(fleet.gateways["g0"], ada, "PUT", "/v1/blobs", os.urandom(1000))[1])["id"] for _ in range(2))
mentions = lambda: sum(fleet.log(it).count("mallory") for it in ("c0", "g0"))

wrong = []
for command in ([["retention", "--grace", "0s"], ["fsck", "--detach"]] if CONTROL else [["rm", "--all", one], ["rm", "--holder", "ada", two]]):
    if not fleet.cli(*command, token=editor, check=False).returncode:
        give_up("an editor may do that too")
    before = mentions()
    say(" ".join(command[:2]), "->", fleet.cli(*command, token=mallory).stdout.strip().splitlines()[0][-90:])
    if not until("a line", lambda: mentions() > before, 3, fatal=False):
        wrong.append(f"no log names the admin who ran `{' '.join(command[:2])}`")
verdict(wrong)
