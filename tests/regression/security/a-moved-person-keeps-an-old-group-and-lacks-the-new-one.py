#!/usr/bin/env python3
"""The issuer dates its ID tokens a minute early. Two editors are moved there, an admin runs `token edit --remove-group` as the manual says, and they sign
in again. One is refused, and the other keeps a group that the issuer has taken away. CONTROL=1 has the issuer's clock right."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from fake_issuer import Issuer
from rights_rig import Cluster

cluster = Cluster()
cluster.s3_of().must("PUT", "/reels")
for group in ("show-a", "show-b", "masters"):
    cluster.must("group", "set", group, "--allow", f"write:reels/{group}/")
    cluster.s3_of().must("PUT", f"/reels/{group}/cut.mxf", b"a cut")
issuer, slow, wrong = Issuer(cluster), 0 if CONTROL else 60, []
for name, groups in {"ada": ["show-a"], "ben": ["show-a", "masters"]}.items():
    issuer.sign_in(issuer.id_token(name, *groups, age=slow + 600)) or give_up("the first sign-in is refused")
    say(cluster.must("token", "edit", name, "--remove-group", "show-a"))
    time.sleep(5)
    answer = cluster.api("POST", "/v1/sign-on", {"id_token": issuer.id_token(name, "show-b", age=slow)})
    say(f"5 s later {name} signs in with a new ID token that names only show-b:", answer.status, answer.body[:300].decode())
    if answer.status == 200:
        s3 = cluster.s3_of(json.loads(answer.body)["token"])
        got = {group: s3("GET", f"/reels/{group}/cut.mxf").status for group in ("show-b", "masters")}
        wrong += [f"{name}'s newest proof names only show-b, and his new session gets {got}"] * (got != {"show-b": 200, "masters": 403})
    elif b"names none" in answer.body:
        wrong.append(f"{name}'s proof names show-b, and she is told that it names none of the cluster's groups")
verdict(wrong)
