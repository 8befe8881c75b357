#!/usr/bin/env python3
"""`put -r` sends new cuts of ten files through a proxy. That answers 503 for three, and is slow with its answers for the
others. The command says "not tried" of those, though each has replaced its key's master.

With CONTROL=1 those answers come at once.
"""

import base64
import contextlib
import http.server
import json
import re
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, fetch, give_up, say, verdict


class Proxy(http.server.BaseHTTPRequestHandler):
    def pass_on(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        key = json.loads(base64.b64decode(self.headers.get("shardtide-object", "e30="))).get("key")
        if key in names[:3]:
            return self.send_error(503)
        answer = fetch(cluster.gateways[0] + self.path, self.command, body or None, dict(self.headers))
        time.sleep(40 if key and not CONTROL else 0)
        with contextlib.suppress(OSError):
            self.send_response_only(answer.status)
            for header in answer.headers.items():
                self.send_header(*header)
            self.send_header("connection", "close")
            self.end_headers()
            self.wfile.write(answer.body)

    do_GET = do_PUT = do_POST = pass_on

    def log_message(self, *_):
        pass


cluster, names = Cluster(), [f"{nth}.mov" for nth in range(10)]
s3 = cluster.client()
s3.must("PUT", "/reels")
Path(cluster.work, "cuts").mkdir()
for name in names:
    s3.must("PUT", f"/reels/{name}", b"master")
    cluster.file(f"cuts/{name}", f"cut of {name}".encode())
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9100), Proxy).serve_forever, daemon=True).start()
done = cluster.run("put", "-r", f"{cluster.work}/cuts", "--to", "s3://reels/", "--retry-for", "10s", "--endpoint", "http://127.0.0.1:9100")
say(done.stdout + done.stderr)
done.returncode == 75 or give_up(f"put exits with {done.returncode}")
untried = re.findall(r"(\d\.mov): not tried", done.stderr)
verdict([f'{name} was "not tried", and is overwritten' for name in untried if s3.must("GET", f"/reels/{name}").body != b"master"])
