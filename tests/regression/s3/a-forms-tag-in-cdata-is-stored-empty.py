#!/usr/bin/env python3
"""A form's `tagging` has a value in CDATA. The upload succeeds, and the tag is stored with no value. A refusal would be right too.

CONTROL=1 gives the value as plain text.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, give_up, post, say, start, verdict

cluster, s3 = start()
value = "legal/hold" if CONTROL else "<![CDATA[legal/hold]]>"
field = {"tagging": f"<Tagging><TagSet><Tag><Key>keep</Key><Value>{value}</Value></Tag></TagSet></Tagging>"}
answer = post(s3.generate_presigned_post("reels", "take.mov", dict(field), [field]))
say(answer)
if answer.status != 204:
    give_up("the form doesn't work") if CONTROL or answer.status == 503 else verdict([])
tags = s3.get_object_tagging(Bucket="reels", Key="take.mov")["TagSet"]
verdict([f"the tags are {tags}"] * (tags != [{"Key": "keep", "Value": "legal/hold"}]))
