"""A TCP proxy that can hold its bytes back for a while, as a congested or flapping link does."""
import socket, threading


class Link:
    def __init__(self, port, to, stall_after=float("inf")):
        self.left = stall_after
        self.open = threading.Event()
        self.open.set()
        self.to, self.server = to, socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                near.close()
                continue
            for ends in (near, far), (far, near):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                self.left -= len(data)
                if self.left < 0:
                    self.left = float("inf")
                    self.open.clear()
                self.open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
