#!/usr/bin/env python3
"""Two nodes are started while retired, and the retirement is undone. Their acknowledgements then never lapse.

An upload's `Certify` is held up while both are restarted. The gateway must then ask them again.
CONTROL=1   they are restarted once more after the retirement is undone
"""
import http.client, os, socket, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 4, "--tolerate", 1, "--auto-epoch", "never")
flows = threading.Event()
flows.set()


def pump(source, to, is_held):
    try:
        while data := source.recv(65536):
            is_held and flows.wait()
            to.sendall(data)
    except OSError:
        pass
    to.close()


def relay(server=socket.create_server(("127.0.0.1", 7419))):
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", 7410))
        for args in (near, far, True), (far, near, False):
            threading.Thread(target=pump, args=args, daemon=True).start()


def restart():
    [F.kill(it) for it in "ab"], [F.start(it) for it in "ab"], time.sleep(0.8)


threading.Thread(target=relay, daemon=True).start()
F.kill("gateway0"), F.set_flag("gateway0", "--coordinators", "127.0.0.1:7419"), F.start("gateway0")
[F.add(name) for name in "abcdef"]
F.found()
F.must("retire", "a", "b"), F.must("epoch", "advance", "--wait")
F.until(lambda status: len(status["unplug"]) == 2, 30, "they did not retire")
restart(), time.sleep(1)
F.must("retire", "--undo", "a", "b"), time.sleep(3)
F.must("retire", "e", "f"), F.must("epoch", "advance", "--wait")
CONTROL and restart()
F.preload(40, 1000), time.sleep(1)
link = http.client.HTTPConnection("127.0.0.1", 7400, timeout=60)
link.putrequest("PUT", "/v1/blobs"), link.putheader("Authorization", f"Bearer {F.token}"), link.putheader("Content-Length", 900_000), link.endheaders()
link.send(os.urandom(800_000)), time.sleep(0.5)
flows.clear(), link.send(os.urandom(100_000)), time.sleep(0.4)
if F.metrics("a")["shardtide_stored_bytes"] < 300_000:
    give_up("the stripe has not reached the nodes")
restart()
flows.set()
code = link.getresponse().status
asked = [it for it in "ab" if F.metrics(it).get('shardtide_network_received_bytes_total{purpose="upload"}')]
say("the upload gets", code, "and the gateway has asked again:", asked)
sys.exit(int(code == 201 and not asked))
