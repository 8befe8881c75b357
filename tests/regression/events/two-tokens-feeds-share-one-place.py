#!/usr/bin/env python3
"""Two shows' tokens each run `events --post` to one server, from one account. Each run skips what the other has passed, and exits with 0.
CONTROL=1 gives each its own XDG_STATE_HOME."""

import http.server
import json
import os
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, run, say, site, token, verdict

got = []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        record = json.loads(self.rfile.read(int(self.headers["content-length"])))["Records"][0]["s3"]
        got.append(f"{record['bucket']['name']}/{record['object']['key']}")
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 9200), Hook).serve_forever, daemon=True).start()
cluster, s3 = site()
shows = ["reels", "trailers"]
s3.create_bucket(Bucket="trailers")
tokens = {it: token(cluster, it, "--role", "read", "--scope", it) for it in shows}
saved, codes = [], []
for day in range(3):
    for show in shows:
        s3.put_object(Bucket=show, Key=f"day-{day}.mov", Body=os.urandom(20))
        saved.append(f"{show}/day-{day}.mov")
    for show in shows:
        os.environ["XDG_STATE_HOME"] = f"{cluster.work}/state-{show if CONTROL else 'all'}"
        codes.append(run(cluster, "events", "--post", "http://127.0.0.1:9200/hook", token=tokens[show]))
say("the server got", got)
missed = [it for it in saved if it not in got]
verdict([f"every run exited with 0, and the server never heard of {missed}"] * (bool(missed) and not any(codes)))
