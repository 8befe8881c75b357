#!/usr/bin/env python3
"""Short-lived tokens fill the cluster's list, and then all expire. An admin still can't take a right away, or revoke a link.
The tokens have long scopes, to save time. CONTROL=1 makes half as many."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from overload_rig import fleet, in_memory, s3_for

LIFE = 60
isolate()
in_memory()
F = fleet(nodes=5, shards=10, tolerate=2)
s3_for(F).must("PUT", "/reels")
F.must("group", "set", "show", "--allow", "write:reels")
F.must("token", "create", "ben", "--group", "show")
ada = s3_for(F, "ada")
scopes = [f"reels/{n}" + "x" * 900 for n in range(100)]
for made in range(44 if CONTROL else 200):
    code, body = F.http("POST", "/v1/tokens", json.dumps({"name": f"job-{made}", "role": "read", "scopes": scopes, "expires_in_seconds": LIFE}))
    if code != 200:
        break
say(f"token number {made} got {code} {body[:120] if code != 200 else ''}")
if made < 40:
    give_up("too few tokens were made")
time.sleep(LIFE + 15)
say("the tokens that are left:", [it.split()[0] for it in F.must("token", "list").splitlines()])

wrong = []
for command in ["token edit ada --role read", "token edit ben --remove-group show", "group set show --allow read:reels",
                "token revoke-link 0123456789abcdef"]:
    code, said = F.cli(*command.split())
    if code:
        wrong.append(f"`{command}`: {said}")
say("ada's upload gets", ada("PUT", "/reels/hers", b"hers"))
verdict(wrong)
