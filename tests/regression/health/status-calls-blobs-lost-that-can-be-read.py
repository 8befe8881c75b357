#!/usr/bin/env python3
"""The nodes lose their way to the coordinator. No node has failed, and the gateway reads every blob.
`status` has a `Lost` line, and names blobs as lost. CUT is how many of the ten nodes lose it. CONTROL=1 cuts none."""
import os, socket, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
is_open, server = threading.Event(), socket.create_server(("127.0.0.1", 7700))
is_open.set()
run = lambda *args: threading.Thread(target=args[0], args=args[1:], daemon=True).start()
def pump(a, b):
    try:
        while data := a.recv(65536):
            is_open.wait()
            b.sendall(data)
    except OSError:
        pass
    a.close(), b.close()
def serve():
    while True:
        a, b = server.accept()[0], socket.create_connection(("127.0.0.1", 7410))
        run(pump, a, b), run(pump, b, a)
F = Fleet("--auto-epoch", "never")
run(serve)
direct, cut = F.coordinators, int(os.environ.get("CUT", 10))
for i in range(10):
    F.coordinators = "127.0.0.1:7700" if i < cut else direct
    F.add(f"node-{i}")
F.found()
F.preload(5, 200_000)
time.sleep(2)
if not CONTROL:
    is_open.clear()
status = F.until(lambda it: it["lost_blobs"], 25) or F.status()
say("\n" + F.must("status"))
reads = F.read_all()
say(f"lost_blobs: {len(status['lost_blobs'])}; reads: {reads}; an upload: {F.put(1000)[0]}")
say("fsck:", F.cli("fsck", timeout=30))
sys.exit(1 if status["lost_blobs"] and set(reads) == {200} else 0)
