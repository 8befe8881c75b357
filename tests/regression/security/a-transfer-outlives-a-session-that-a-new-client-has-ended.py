#!/usr/bin/env python3
"""An admin sets another client of the same issuer, which ends every session. An upload that a session had begun must not replace a master
after that. CONTROL=1 ends the sessions with `sign-on off`."""

import contextlib
import http.client
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from fake_issuer import Issuer
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster = Cluster()
issuer, admin = Issuer(cluster), cluster.client()
admin.must("PUT", "/reels")
admin.must("PUT", "/reels/master", b"the master")
cluster.must("group", "set", "show", "--allow", "write:reels")
session = issuer.sign_in(issuer.id_token("ada", "show")) or give_up("she can't sign in")
ada = cluster.client(key=cluster.key_of(session))
upload, message = http.client.HTTPConnection(ada.host, timeout=60), ada.message("PUT", "/reels/master", b"other bytes")
upload.send(message[:-1])
time.sleep(2)
cluster.must("sign-on", *(["off"] if CONTROL else ["set", issuer.url, "--client-id", "another"]))
time.sleep(4)
if cluster.api("GET", "/v1/whoami", token=session).status != 401:
    give_up("the session has not ended")
with contextlib.suppress(OSError):
    upload.send(message[-1:])
    say("the upload gets", upload.sock.recv(12))
verdict(["an ended session has replaced the master"] * (admin.must("GET", "/reels/master").body != b"the master"))
