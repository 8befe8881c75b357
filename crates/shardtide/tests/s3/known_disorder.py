"""Prints what comes of one of the known issues of the order of edits."""

import sys
import time

from every_pair import make_bucket, must, s3
from late_tries import ago, read
from rig import client, send

path = f"/{make_bucket()}/cut"
match sys.argv[1]:
    case "late-call":
        must(s3("PUT", path, "the master"))
        # Their client has given both up, and a proxy delays each by five minutes.
        must(lambda: s3("PUT", path, "a draft")(ago(300)))
    case "undated-call":
        link = client(signature_version="s3v4").generate_presigned_url("put_object", {"Bucket": path.split("/")[1], "Key": "cut"})
        time.sleep(3)
        must(s3("PUT", path, "the master"))
        send("PUT", link, b"a draft")
    case "shared-token":
        must(s3("PUT", path, "the rushes"))
        s3("PUT", path, "the master")(ago(300))
print(read(path))
