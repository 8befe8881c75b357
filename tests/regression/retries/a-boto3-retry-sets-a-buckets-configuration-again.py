#!/usr/bin/env python3
"""The answer to a change of a bucket's settings is lost, another admin changes them, and boto3's retry undoes that.

Shown for versioning, lifecycle rules, the default retention and the bucket's tags.
CONTROL=1 loses no answer, and makes the same two changes in the same order.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
other = rig.user("other-admin", "admin")


def case(what, write, read, first, second):
    seen = []

    def meanwhile():
        seen.append(read())
        write(other, second)
        seen.append(read())

    _relay, url = rig.relay(lose=None if CONTROL else lambda data: data.startswith(b"PUT "), meanwhile=meanwhile)
    write(rig.boto(url=url), first)
    if CONTROL:
        meanwhile()
    if seen != [first, second]:
        give_up(f"{what}: {seen}")
    say(what, "was", *seen, "and is", read())
    if read() != second:
        wrong.append(f"{what}: one call has set {first} twice, the second time over another admin's {second}")


s3, plain, locked = rig.admin, {"Bucket": rig.bucket("reels")}, {"Bucket": rig.bucket("masters", lock=True)}
case("versioning", lambda by, it: by.put_bucket_versioning(**plain, VersioningConfiguration={"Status": it}),
     lambda: s3.get_bucket_versioning(**plain)["Status"], "Suspended", "Enabled")
case("a rule's days", lambda by, it: by.put_bucket_lifecycle_configuration(**plain, LifecycleConfiguration={
    "Rules": [{"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": it}}]}),
     lambda: s3.get_bucket_lifecycle_configuration(**plain)["Rules"][0]["NoncurrentVersionExpiration"]["NoncurrentDays"], 1, 365)
case("the default lock", lambda by, it: by.put_object_lock_configuration(**locked, ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": it, "Years": 50}}}),
     lambda: s3.get_object_lock_configuration(**locked)["ObjectLockConfiguration"]["Rule"]["DefaultRetention"]["Mode"], "COMPLIANCE", "GOVERNANCE")
case("a bucket's tag", lambda by, it: by.put_bucket_tagging(**plain, Tagging={"TagSet": [{"Key": "owner", "Value": it}]}),
     lambda: s3.get_bucket_tagging(**plain)["TagSet"][0]["Value"], "ada", "bob")
verdict(wrong)
