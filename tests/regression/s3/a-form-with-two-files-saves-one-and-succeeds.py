#!/usr/bin/env python3
"""A form has two files, as `<input type="file" multiple>` sends them. It gets 204, and only the first is saved.

To refuse it is right, if nothing is saved. CONTROL=1 has a submit button's field in place of the second file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, give_up, post, start, verdict

cluster, s3 = start()
names = ["take-1.mov"] if CONTROL else ["take-1.mov", "take-2.mov"]
field = 'name="submit"' if CONTROL else 'name="file"; filename="take-2.mov"'
rest = f"first\r\n--cut\r\nContent-Disposition: form-data; {field}\r\n\r\nsecond"
answer = post(s3.generate_presigned_post("reels", "${filename}"), names[0], rest.encode())
saved = [it["Key"] for it in s3.list_objects_v2(Bucket="reels").get("Contents", [])]
if answer.status >= 500 or (CONTROL and answer.status >= 300):
    give_up(answer)
verdict([f"a form with {names} got {answer}, and the bucket has {saved}"] * (saved != (names if answer.status < 300 else [])))
