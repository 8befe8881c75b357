"""Keys are written through another gateway while this one, whose pid is the argument, is paused."""

import http.client
import os
import signal
import sys
import time
from datetime import datetime, timedelta, timezone
from urllib.parse import urlsplit

from rig import CLUSTER, S3, Signed, client, send, sha256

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
woke = time.monotonic()
os.kill(gateway, signal.SIGCONT)
assert waiting.getresponse().status == 503

# Or a proxy has kept such a request until now. On a busy machine it comes after the waking.
assert delete("kept").send()[0] == 503 or time.monotonic() - woke > 3
while send("GET", CLUSTER["gateways"][0] + "/readyz")[0] != 200:
    assert time.monotonic() - woke < 60
    time.sleep(0.1)
ready = time.monotonic()
assert delete("fresh").send()[0] == 204 or time.monotonic() - ready > 2
