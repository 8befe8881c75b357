"""A small local cluster with the bucket `reels`, and a line that can stall and then break."""

import socket
import struct
import threading

import token_rig
from base import give_up, soon
from link import Link


def start(*flags):
    cluster = token_rig.Cluster(*flags or ("--shards", "20", "--tolerate", "4", "--gateways", "2"))
    cluster.client().must("PUT", "/reels")
    return cluster, cluster.client()


class Line(Link):
    def __init__(self, port, url, **more):
        self.sockets, self.url = [], f"http://127.0.0.1:{port}"
        super().__init__(port, int(url.rsplit(":", 1)[1]), **more)

    def pump(self, source, sink):
        self.sockets.append(source)
        super().pump(source, sink)

    def await_stall(self):
        soon(lambda: not self.open.is_set(), 60) or give_up("the upload did not begin")

    def reset(self):
        """Breaks every connection, and takes new ones."""
        for it in self.sockets:
            try:
                it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                it.shutdown(socket.SHUT_RDWR)
                threading.Timer(0.2, it.close).start()
            except OSError:
                pass
        self.sockets = []
        self.open.set()
