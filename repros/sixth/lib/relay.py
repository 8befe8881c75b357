"""A TCP relay that can keep one request, or one answer, from arriving."""
import socket, threading


class Relay:
    """hold(bytes): from these on, what the client sends on that connection is kept in `held`.
    lose(bytes): the answer to these is lost, `meanwhile` runs, and the connection is closed. Each acts once."""
    def __init__(self, port, target, hold=None, lose=None, meanwhile=lambda: None):
        self.target, self.hold, self.lose, self.meanwhile = target, hold, lose, meanwhile
        self.held, self.log = b"", []
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far, state = self.server.accept()[0], socket.create_connection(("127.0.0.1", self.target)), {}
            for pump in self.up, self.down:
                threading.Thread(target=pump, args=(near, far, state), daemon=True).start()

    def up(self, near, far, state):
        try:
            while data := near.recv(1 << 16):
                self.log.append(data[:1500])
                if self.hold and self.hold(data):
                    self.hold, state["hold"] = None, True
                if self.lose and self.lose(data):
                    self.lose, state["lose"] = None, True
                if state.get("hold"):
                    self.held += data
                else:
                    far.sendall(data)
        except OSError:
            pass

    def down(self, near, far, state):
        try:
            while data := far.recv(1 << 16):
                if state.get("lose") and not data.startswith(b"HTTP/1.1 100"):
                    self.meanwhile()
                    break
                near.sendall(data)
            state.get("hold") or near.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def release(self):
        late = socket.create_connection(("127.0.0.1", self.target), 60)
        late.sendall(self.held)
        return late.recv(12).decode()
