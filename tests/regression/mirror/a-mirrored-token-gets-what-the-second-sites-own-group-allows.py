#!/usr/bin/env python3
"""Both sites have groups of their own called `staff` and `admins`. The first site's `staff` may only read, and the second site makes its
`admins` after the first mirror. No token of the first site may delete at the second, or run it. CONTROL=1 gives the second's other names."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, mirror_to, must, run, site, token, verdict

(first, _), (second, _), own = site(), site(), "-2" * CONTROL
must(first, "group", "set", "staff", "--allow", "read:reels")
must(first, "group", "set", "admins", "--allow", "admin:*")
ada, eve = token(first, "ada", "--group", "staff"), token(first, "eve", "--group", "admins")
must(second, "group", "set", "staff" + own, "--allow", "write:reels")
run(first, *mirror_to(second, url="s3://"))
must(second, "group", "set", "admins" + own, "--allow", "admin:*")
run(first, *mirror_to(second, url="s3://"))
wrong = []
if not run(second, "put", __file__, "--to", "s3://reels/", token=ada):
    wrong.append("a token that may only read writes at the second site")
if not second.run("token", "create", "back-door", "--role", "admin", token=eve).returncode:
    wrong.append("a token of the first site has made an admin's token at the second")
verdict(wrong)
