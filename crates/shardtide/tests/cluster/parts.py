"""`put` of a large file, to a stand-in for a gateway that lets none of its uploads finish."""

import json
import os
import subprocess
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Gateway(BaseHTTPRequestHandler):
    def answer(self):
        self.server.asked.append((self.command, self.path))
        self.rfile.read(int(self.headers["content-length"] or 0))
        status, body = 200, {"since": "0" * 32}
        if self.command == "POST" or self.path.partition("?")[0].endswith("/health"):
            status, body = 409 if self.command == "POST" else 404, {"detail": "no", "request_id": "1"}
        elif self.command == "GET" and "/uploads/" in self.path:
            body = []
            self.server.after_hashing()
        self.send_response(status)
        self.send_header("shardtide-echo", self.headers["shardtide-echo"])
        self.send_header("shardtide-part-size", 1 << 30)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    do_GET = do_PUT = do_POST = answer


class Parts(unittest.TestCase):
    def put(self, after_hashing):
        """Gives the exit code, and how often a part was sent and the upload was to be finished."""
        with open("master", "wb") as file:
            file.truncate(25_000_000)
        with ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as server:
            server.asked, server.after_hashing = [], after_hashing
            threading.Thread(target=server.serve_forever).start()
            url = f"http://127.0.0.1:{server.server_port}"
            code = subprocess.call([os.environ["SHARDTIDE"], "put", "master", "--token", "t", "--endpoint", url])
            server.shutdown()
        return code, *(sum(method == it for method, _ in server.asked) for it in ("PUT", "POST"))

    def test_a_file_that_cannot_be_read_to_its_end_is_not_sent_again(self):
        self.assertIn(self.put(lambda: os.truncate("master", 20_000_000)), [(1, 0, 0), (1, 1, 0)])

    def test_parts_that_are_lost_every_time_are_a_reason_to_try_later(self):
        self.assertEqual(self.put(lambda: None), (75, 3, 3))


unittest.main()
