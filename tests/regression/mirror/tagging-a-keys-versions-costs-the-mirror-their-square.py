#!/usr/bin/env python3
"""Every version of a key gets a tag, as from `mc tag set --versions`. The mirror's requests for that grow with
the square of their number, by the original's access log.

CONTROL=1 tags as many keys, each with one version.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import CONTROL, give_up, mirror_to, say, site, verdict

(first, s3), (second, _) = site(), site()
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
s3.put_object(Bucket="reels", Key="source", Body=b"a project")


def requests():
    time.sleep(1)
    return sum(it.read_text().count("/v1/buckets/reels/versions") for it in Path(first.dir).rglob("gateway-0.log"))


def mirror(prefix):
    command, url, *flags = mirror_to(second)
    done = first.run(command, f"{url}/{prefix}", *flags)
    if done.returncode:
        give_up(done.stderr)


def requests_for_each(count):
    keys = [f"{count}/edit-{it if CONTROL else 0}.prproj" for it in range(count)]
    made = [(key, s3.copy_object(Bucket="reels", Key=key, CopySource="reels/source")["VersionId"]) for key in keys]
    mirror(f"{count}/")
    for key, version in made:
        s3.put_object_tagging(Bucket="reels", Key=key, VersionId=version, Tagging={"TagSet": [{"Key": "keep", "Value": "yes"}]})
    before = requests()
    mirror(f"{count}/")
    taken = requests() - before or give_up("the log has no requests")
    say(count, "tags took", taken, "pages of versions")
    return taken / count


few, many = requests_for_each(16), requests_for_each(64)
verdict([f"a tag takes {few:.1f} pages among 16 versions, and {many:.1f} among 64"] * (many > 2.5 * few))
