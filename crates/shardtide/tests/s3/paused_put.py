"""A file may change while its put waits in a paused gateway, whose pid is the argument."""

import os
import signal
import sys
import threading
from datetime import datetime, timezone

from rig import Signed, client, sha256

s3, gateway = client(), int(sys.argv[1])
s3.create_bucket(Bucket="reels")
os.kill(gateway, signal.SIGSTOP)
threading.Timer(3, os.kill, [gateway, signal.SIGCONT]).start()
began = datetime.now(timezone.utc)
assert Signed("PUT", "/reels/a", sha256(b"draft"), when=began).send(b"draft")[0] == 200
assert s3.head_object(Bucket="reels", Key="a")["LastModified"] <= began
