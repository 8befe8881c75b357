#!/usr/bin/env python3
"""An element that the gateway doesn't know is skipped, and the request gets 200. So a confirmed event hold protects nothing.

The first three documents are what boto3 and mc send. The last two have an element one level too high. To refuse one is right, and
so is to obey it. CONTROL=1 asks for the event hold in a header, which is refused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig, wrong = Rig(), []
s3, writer = rig.client(), rig.client(key=rig.key_of(rig.run("token", "create", "ada").stdout.strip()))
version = rig.admin.put_object(Bucket=rig.bucket("vault", lock=True), Key="master.mov", Body=b"master")["VersionId"]


def is_confirmed(path, what, xml, headers=None):
    answer = s3("PUT", path, xml.encode(), {what: ""} if what else None, headers)
    if answer.status == 503:
        give_up(answer)
    return answer.status == 200


def check_is_kept(path, what, xml, shown_by, word):
    if is_confirmed(path, what, xml) and word.encode() not in s3("GET", path, query={shown_by: ""}).body:
        wrong.append(f"{xml} got 200, and {path}?{shown_by} has no {word}")


end = int(time.time()) + 6
retention = f"<Mode>COMPLIANCE</Mode><RetainUntilDate>{time.strftime('%FT%TZ', time.gmtime(end))}</RetainUntilDate>"
hold = "" if CONTROL else "<EventHold>ON</EventHold><EventHoldDuration><Years>7</Years></EventHoldDuration>"
if is_confirmed("/vault/master.mov", "retention", f"<Retention>{retention}{hold}</Retention>", {"x-amz-object-lock-event-hold": "ON"} if CONTROL else None):
    while time.time() < end + 10 and not wrong:
        time.sleep(1)
        if writer("DELETE", "/vault/master.mov", query={"versionId": version}).status == 204:
            wrong.append("a writer has removed a version whose event hold, of seven years for compliance, was confirmed")
if not CONTROL:
    tags = "<Tags><Tag><Key>show</Key><Value>pilot</Value></Tag></Tags>"
    check_is_kept("/tagged", None, f"<CreateBucketConfiguration>{tags}</CreateBucketConfiguration>", "tagging", "pilot")
    excluded = "<Status>Enabled</Status><ExcludedPrefixes><Prefix>cache/</Prefix></ExcludedPrefixes>"
    check_is_kept("/" + rig.bucket("reels"), "versioning", f"<VersioningConfiguration>{excluded}</VersioningConfiguration>", "versioning", "cache/")
    default = "<ObjectLockEnabled>Enabled</ObjectLockEnabled><DefaultRetention><Mode>GOVERNANCE</Mode><Days>9</Days></DefaultRetention>"
    check_is_kept("/vault", "object-lock", f"<ObjectLockConfiguration>{default}</ObjectLockConfiguration>", "object-lock", "GOVERNANCE")
    rule = "<Rule><Status>Enabled</Status><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule>"
    rules = f"<LifecycleConfiguration><Filter><Prefix>drafts/</Prefix></Filter>{rule}</LifecycleConfiguration>"
    check_is_kept("/reels", "lifecycle", rules, "lifecycle", "drafts/")
verdict(wrong)
