#!/usr/bin/env python3
"""`<Filter>drafts/</Filter>` is refused, but with a comment before the text it is taken for a rule about the whole bucket.

The rule here removes lone delete markers, since that needs no day to pass. CONTROL=1 leaves the comment out.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
bucket, s3 = rig.bucket("reels"), rig.admin
s3.delete_object(Bucket=bucket, Key="masters/film.mov")
Path(rig.work, "rules.xml").write_text(f"""<LifecycleConfiguration>
  <Rule>
    <Status>Enabled</Status>
    <Filter>{"" if CONTROL else "<!-- never the masters -->"}drafts/</Filter>
    <NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>
    <Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>
  </Rule>
</LifecycleConfiguration>""")
if rig.tool("s3cmd", "setlifecycle", "rules.xml", "s3://reels").returncode:
    verdict([])
say(s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"])
time.sleep(25)
verdict(["the rule for drafts/ has removed a marker in masters/"] * (not rig.versions(bucket)[1]))
