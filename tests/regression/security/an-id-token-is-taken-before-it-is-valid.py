#!/usr/bin/env python3
"""An ID token whose `nbf` is 50 minutes ahead gets a session at once. RFC 7519 says that it must not be accepted. CONTROL=1 makes it an expired one."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from fake_issuer import issuer_of_a_show
from token_rig import CONTROL, Cluster, give_up, say, verdict

issuer, now = issuer_of_a_show(Cluster()), int(time.time())
if refusal := issuer.log_in(sub="1002", nbf=now - 60):
    give_up(refusal)
refusal = issuer.log_in(**{"iat": now - 4000, "exp": now - 400} if CONTROL else {"nbf": now + 3000})
say(refusal or "signed in")
verdict([] if refusal else ["an ID token that is not valid yet has got a session"])
