"""Prints what comes of one of the known issues of the order of edits."""

import http.client
import sys
from urllib.parse import urlsplit

from every_pair import Key, answered, make_bucket, must, s3
from late_tries import ago, read
from rig import Signed, sha256

path = f"/{make_bucket()}/cut"
match sys.argv[1]:
    case "tools-1":
        draft = Signed("PUT", path, sha256(b"a draft"))
        slow = http.client.HTTPConnection(urlsplit(draft.url).netloc)
        slow.request("PUT", path, b"a dr", draft.headers | {"content-length": "7"})
        must(s3("PUT", path, "the master"))
        slow.send(b"aft")
        # Any client would try again.
        if slow.getresponse().status == 503:
            must(s3("PUT", path, "a draft"))
    case "late-call":
        must(s3("PUT", path, "the master"))
        must(lambda: s3("PUT", path, "a draft")(ago(300)))
    case "shared-token":
        must(s3("PUT", path, "the rushes"))
        s3("PUT", path, "the master")(ago(300))
    case "S6":
        key = Key(make_bucket("versioned"))
        older, newer = key.complete("the master"), must(key.put("a later cut")).headers["x-amz-version-id"]
        path = f"{key.path}?versionId={answered(older).headers['x-amz-version-id'] or newer}"
print(read(path))
