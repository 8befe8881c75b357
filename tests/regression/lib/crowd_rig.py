"""Many requests at once, and slow readers, for the fleet of `overload_rig`."""

import collections
import http.client
import socket
import time

from base import give_up
from overload_rig import background


def many(s3, count, request, threads=48, tries=30):
    """`request(n)` gives a method, a path, a body, a query and headers. Each is tried until it works. Gives the statuses."""
    numbers, tally = iter(range(count)), collections.Counter()

    def work():
        link = http.client.HTTPConnection(s3.host, timeout=90)
        for n in numbers:
            method, path, body, query, headers = request(n)
            for _ in range(tries):
                try:
                    target, signed = s3.sign(method, path, query, headers)
                    link.request(method, target, body, signed)
                    answer = link.getresponse()
                    answer.read()
                    status = answer.status
                except (OSError, http.client.HTTPException):
                    status = 0
                    link.close()
                tally[status] += 1
                if status not in (0, 503):
                    break
                time.sleep(1)

    for thread in [background(work) for _ in range(threads)]:
        thread.join()
    return dict(tally)


def copies(s3, source, count, key, **more):
    """Gives one object so many more names."""
    tally = many(s3, count, lambda n: ("PUT", key(n), b"", None, {"x-amz-copy-source": source}), **more)
    if tally.get(200) != count:
        give_up(f"the copies got {tally}")


def token(F, name, role="read"):
    return F.must("token", "create", name, "--role", role).split()[0]


class Download:
    """A GET that is read at about so many bytes a second."""

    def __init__(self, port, secret, path, rate):
        self.link = http.client.HTTPConnection("127.0.0.1", port, timeout=100)
        self.link.request("GET", path, headers={"Authorization": f"Bearer {secret}"})
        self.answer = self.link.getresponse()
        self.status, self.got, self.ended, self.why = self.answer.status, 0, False, ""
        if self.status == 200:
            background(self.read, rate)
        else:
            self.why, self.ended = self.answer.read().decode(errors="replace"), True

    def read(self, rate):
        try:
            while piece := self.answer.read(max(1, rate // 4)):
                self.got += len(piece)
                time.sleep(0.25)
        except (OSError, ValueError, AttributeError, http.client.HTTPException) as error:
            self.why = repr(error)
        self.ended = True

    def close(self):
        if self.link.sock:
            self.link.sock.shutdown(socket.SHUT_RDWR)
