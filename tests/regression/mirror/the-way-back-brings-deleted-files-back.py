#!/usr/bin/env python3
"""A file is saved and deleted at the first site between two runs of the mirror. The run the other way, for an editor's work, brings it back.
CONTROL=1 deletes the file only after the mirror has copied it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, token, value, verdict

first, a = site(versioning=True)
second, b = site(versioning=True)
forth, back = token(second, "mirror", "--role", "write"), token(first, "mirror-back", "--role", "write")

a.put_object(Bucket="reels", Key="unlicensed.mov", Body=b"must not be shown")
if CONTROL:
    must(first, *mirror_to(second, token=forth))
a.delete_object(Bucket="reels", Key="unlicensed.mov")
must(first, *mirror_to(second, token=forth))
value(first, "unlicensed.mov") == 404 or give_up("it was not deleted")

b.put_object(Bucket="reels", Key="cut.mov", Body=b"made at the second site")
code = run(second, *mirror_to(first, token=back))
value(first, "cut.mov") == b"made at the second site" or give_up("the editor's work was not mirrored back")
found = value(first, "unlicensed.mov")
say("the first site now answers", found)
verdict([f"the deleted file is current again at the first site, and the mirror exited with {code}"] * (found != 404))
