#!/usr/bin/env python3
"""A form gets 400 if its policy has the size limit as text, as it has when that comes from an environment variable. S3 takes it.

CONTROL=1 gives the limit as a number.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, post, say, start, verdict

cluster, s3 = start()
form = s3.generate_presigned_post("reels", "inbox/${filename}", Conditions=[["content-length-range", 0, 1000 if CONTROL else "1000"]])
small, large = post(form, data=bytes(1000)), post(form, data=bytes(1001))
say("at the limit:", small, "; over it:", large)
verdict([f"a file within the limit gets {small}"] * (small.status != 204) + [f"a file over it gets {large}"] * (large.status != 400))
