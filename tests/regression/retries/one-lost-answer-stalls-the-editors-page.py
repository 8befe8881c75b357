#!/usr/bin/env python3
"""The editors' page saves a small file, and the connection closes before the answer. Chromium sends the request again by
itself. From then on every try gets 503, and the page goes on trying, though nobody else has touched the key.

With CONTROL=1 the answer arrives.
"""

import atexit
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import Browser
from outage_rig import until
from relay import Relay
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster, line = Cluster(), "http://127.0.0.1:9100"
cluster.client().must("PUT", "/reels")
Relay(9100, 7400, lose=lambda data: data.startswith(b"PUT /s3/reels/") and not CONTROL)
os.chdir(cluster.work)
os.environ |= {"SHARDTIDE_ENDPOINT": line, "SHARDTIDE_TOKEN": cluster.token}
browser = Browser()
atexit.register(browser.close)


def shown():
    return browser.js("document.getElementById('uploads').innerText")


browser.call("Page.navigate", url=line + "/files/")
until(lambda: browser.js("!!document.querySelector('#entries a')"), 60) or give_up("no bucket is listed")
browser.js("document.querySelector('#entries a').click()")
field = browser.call("Runtime.evaluate", expression="document.getElementById('files')")["result"]["objectId"]
browser.call("DOM.setFileInputFiles", files=[cluster.file("take.mov", b"take")], objectId=field)
until(lambda: cluster.client()("GET", "/reels/take.mov").body == b"take", 60) or give_up("the first try didn't take effect")
has_ended = until(lambda: "1 of 1 file saved" in shown(), 40)
say("the page shows", repr(shown()))
verdict([] if has_ended else ["the file has been saved for 40 s, and the page is still trying"])
