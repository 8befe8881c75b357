"""Relays between a command and a gateway, which hold requests up or act before they pass."""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def relay(cluster, gate, without=None):
    """The URL of a way to a gateway. `gate(method, path, body, forward)` answers each request, which loses the header `without`."""

    class Handler(BaseHTTPRequestHandler):
        def answer(self):
            body = self.rfile.read(length := int(self.headers.get("content-length", 0)))
            if len(body) < length:
                return

            def forward():
                far = http.client.HTTPConnection(cluster["gateways"][0].removeprefix("http://"))
                far.request(self.command, self.path, body, {name: it for name, it in self.headers.items() if name != without})
                got = far.getresponse()
                answer = got.status, got.getheaders(), got.read()
                far.close()
                return answer

            status, headers, content = gate(self.command, self.path, body, forward)
            self.send_response(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = answer

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, *_):
            """A mirror that has been killed takes no answer."""

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Held:
    """A relay that holds up the first request with this method and these words in its path."""

    def __init__(self, cluster, method, words):
        self.has_come, self.may_go, self.has_gone = (threading.Event() for _ in range(3))

        def gate(its_method, path, _, forward):
            if its_method != method or words not in path or self.has_come.is_set():
                return forward()
            self.has_come.set()
            self.may_go.wait()
            answer = forward()
            self.has_gone.set()
            return answer

        self.url = relay(cluster, gate)

    def wait(self):
        assert self.has_come.wait(120)

    def deliver(self):
        self.may_go.set()
        assert self.has_gone.wait(120)
