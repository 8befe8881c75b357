"""Prints what comes of one of the known issues of the order of edits."""

import sys

from every_pair import make_bucket, must, s3
from late_tries import ago, read

path = f"/{make_bucket()}/cut"
match sys.argv[1]:
    case "late-call":
        must(s3("PUT", path, "the master"))
        must(lambda: s3("PUT", path, "a draft")(ago(300)))
    case "shared-token":
        must(s3("PUT", path, "the rushes"))
        s3("PUT", path, "the master")(ago(300))
print(read(path))
