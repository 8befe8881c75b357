"""Keys are written through another gateway while this one, whose pid is the argument, is paused."""

import http.client
import os
import signal
import sys
import time
from datetime import datetime, timedelta, timezone
from urllib.parse import urlsplit

from rig import S3, Signed, client, sha256

other, gateway = client(S3["endpoints"][1]), int(sys.argv[1])
other.create_bucket(Bucket="reels")
client().head_bucket(Bucket="reels")


def delete(key, when=None):
    return Signed("DELETE", f"/reels/{key}", sha256(b""), when=when)


began = datetime.now(timezone.utc)
os.kill(gateway, signal.SIGSTOP)
# Its client's clock is fast by as much as the pause lasts.
waiting = http.client.HTTPConnection(urlsplit(S3["endpoints"][0]).netloc)
waiting.request("DELETE", "/reels/waited", headers=delete("waited", began + timedelta(seconds=4)).headers)
time.sleep(3)
for key in "waited", "kept", "fresh":
    other.put_object(Bucket="reels", Key=key, Body=b"master")
os.kill(gateway, signal.SIGCONT)
woke = time.monotonic()
assert waiting.getresponse().status == 503
time.sleep(0.6)

# On a busy machine the one comes after the waking, and the other's signature is old by then.
assert delete("kept", began).send()[0] == 503 or time.monotonic() - woke > 3
signed = time.monotonic()
assert delete("fresh").send()[0] == 204 or time.monotonic() - signed > 1
