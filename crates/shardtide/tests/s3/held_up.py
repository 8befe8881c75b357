"""A delete whose retry had the same signature, as urllib3's do, comes after the ledger has been away.

With a coordinator's pid this stops that for a while. With none, the ledger has been rebuilt since.
"""

import os
import pathlib
import pickle
import signal
import sys
import time

from rig import Signed, client, sha256

s3, at, kept = client(), {"Bucket": "reels", "Key": "a"}, pathlib.Path("request")
if sys.argv[1:]:
    s3.create_bucket(Bucket="reels")
    kept.write_bytes(pickle.dumps(delete := Signed("DELETE", "/reels/a", sha256(b""))))
    assert delete.send()[0] == 204
    s3.put_object(**at, Body=b"master")
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    time.sleep(3)
    os.kill(int(sys.argv[1]), signal.SIGCONT)
assert pickle.loads(kept.read_bytes()).send() == (503, "ServiceUnavailable")
assert s3.get_object(**at)["Body"].read() == b"master"
