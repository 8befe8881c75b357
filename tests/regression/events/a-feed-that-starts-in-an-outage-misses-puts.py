#!/usr/bin/env python3
"""`events --follow --since 0s --post` is started while its gateway is down. It never posts what is saved through another gateway meanwhile.
CONTROL=1 leaves the gateway up."""

import http.server
import json
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, say, site, soon, start, verdict

got = []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        got.append(json.loads(self.rfile.read(int(self.headers["content-length"])))["Records"][0]["s3"]["object"]["key"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 9200), Hook).serve_forever, daemon=True).start()
cluster, s3 = site("--gateways", "2")
CONTROL or cluster.signal("gateway-1", signal.SIGKILL)
follow = ("events", "s3://reels", "--follow", "--since", "0s")
start(cluster, *follow, "--post", "http://127.0.0.1:9200/hook", endpoint=cluster.gateways[1])
feed = Path(cluster.work, "feed")
with feed.open("w") as output:
    start(cluster, *follow, "--json", endpoint=cluster.gateways[1], stdout=output)
time.sleep(3)
s3.put_object(Bucket="reels", Key="during.mov", Body=b"1")
time.sleep(3)
CONTROL or cluster.start("gateway-1")
time.sleep(8)
s3.put_object(Bucket="reels", Key="after.mov", Body=b"2")
soon(lambda: "after.mov" in got, 30) or give_up("the feed never began")
say("posted:", got, "| printed by the same command without --post:", [json.loads(it)["key"] for it in feed.read_text().splitlines()])
verdict(["a put that was made after the command had started was never posted"] * ("during.mov" not in got))
