#!/usr/bin/env python3
"""Ada's token is mirrored. The second site's admin lets it only read there. The first site's later takes one of its scopes away, and the
mirror runs again. She must still not write at the second site. CONTROL=1 leaves the first site's edit out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, site, token, verdict

(first, _), (second, _) = site(), site()
ada = token(first, "ada", "--scope", "reels", "--scope", "trailers")


def deletes_at_second_site():
    return second.client(key=second.key_of(ada))("DELETE", "/reels/master").status == 204


must(first, *mirror_to(second, url="s3://"))
deletes_at_second_site() or give_up("her token was not mirrored")
must(second, "token", "edit", "ada", "--role", "read")
if not CONTROL:
    must(first, "token", "edit", "ada", "--scope", "reels")
run(first, *mirror_to(second, url="s3://"))
verdict(["she can delete at the second site again"] * deletes_at_second_site())
