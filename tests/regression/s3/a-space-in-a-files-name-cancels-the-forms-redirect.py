#!/usr/bin/env python3
"""A form's `success_action_redirect` has `${filename}`. If that has a space, the answer is 204, so the browser shows nothing.

CONTROL=1 sends a file whose name has no space.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, post, say, start, verdict

cluster, s3 = start()
page = "https://cut.example.com/thanks?file="
form = s3.generate_presigned_post("reels", "inbox/${filename}", {"success_action_redirect": page + "${filename}"},
                                  [["starts-with", "$success_action_redirect", page]])
answer = post(form, "take-1.mov" if CONTROL else "take 1.mov")
say(answer, answer.headers.get("location"))
verdict([f"the form asked for a redirect, and got {answer}"] * (answer.status != 303 or not answer.headers["location"].startswith(page)))
