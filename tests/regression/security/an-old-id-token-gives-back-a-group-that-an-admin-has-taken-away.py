#!/usr/bin/env python3
"""Ada is taken off a show at the issuer, and an admin runs `token edit ada --remove-group show`. Her tools trade the ID token that they
have again, as AWS's do by themselves. Bob was on the show for a while, and signs in after that with a new ID token, and then with an old one.
Neither may read the show's master. CONTROL=1 trades no old ID token."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from fake_issuer import Issuer
from token_rig import CONTROL, Cluster, give_up, verdict

cluster = Cluster()
issuer, admin = Issuer(cluster), cluster.boto()
admin.create_bucket(Bucket="reels")
admin.put_object(Bucket="reels", Key="show/master", Body=b"the master")
cluster.must("group", "set", "show", "--allow", "write:reels/show/")
cluster.must("group", "set", "staff", "--allow", "read:reels/library/")


def reads(session):
    return cluster.api("GET", "/v1/buckets/reels/object?key=show/master", token=session).status == 200


old = {"ada": issuer.id_token("ada", "show", "staff", age=60), "bob": issuer.id_token("bob", "show", "staff", age=60)}
sessions = {"ada": issuer.sign_in(old["ada"]), "bob": issuer.sign_in(issuer.id_token("bob", "staff", age=120))}
if not all(sessions.values()) or not reads(sessions["ada"]):
    give_up("they can't sign in")
cluster.must("token", "edit", "ada", "--remove-group", "show")
issuer.sign_in(issuer.id_token("bob", "staff"))
time.sleep(1)
for id_token in [] if CONTROL else old.values():
    issuer.sign_in(id_token)
verdict([f"{name} reads the master again" for name, session in sessions.items() if reads(session)])
