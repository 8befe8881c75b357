#!/usr/bin/env python3
"""A master is deleted by mistake, and the link to the second site stalls for 50 s, with the DELETE of `mirror --follow
--delete` in it. The master is undeleted. When the link is back the mirror finds the key in step, and then the old connection
delivers its request. The copy has lost the master for good, and the lag is about a second.
CONTROL=1: the old connection delivers nothing."""

import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, _) = site(), site()
is_up, old_ones_go_on, has_stalled = threading.Event(), threading.Event(), threading.Event()
is_up.set()


def pump(source, sink):
    """A proxy that passes on what it has taken, and leaves the server time to answer."""
    try:
        while data := source.recv(1 << 16):
            if data.startswith(b"DELETE") and not has_stalled.is_set():
                is_up.clear(), has_stalled.set(), old_ones_go_on.wait()
            is_up.wait()
            sink.sendall(data)
        time.sleep(2)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


server = socket.create_server(("127.0.0.1", 9100))


def serve():
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", int(second.gateways[0].rsplit(":", 1)[1])))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
s3.put_object(Bucket="reels", Key="cut.mov", Body=b"master")
start(first, *mirror_to(second, "--follow", "--delete", "--metrics", "127.0.0.1:9300", to="http://127.0.0.1:9100"))
soon(lambda: value(second, "cut.mov") == b"master") or give_up("the mirror doesn't follow")
time.sleep(2)
s3.delete_object(Bucket="reels", Key="cut.mov")
has_stalled.wait(15) or give_up("no DELETE was sent")
must(first, "undelete", "s3://reels/cut.mov", "--yes")
time.sleep(50)
say("the link is back")
is_up.set()
soon(lambda: meter("lag_seconds") < 3, 40) or give_up("the mirror doesn't catch up")
if not CONTROL:
    old_ones_go_on.set()
time.sleep(3)
is_right = soon(lambda: value(second, "cut.mov") == b"master", 25)
verdict([] if is_right else [(f"the original answers {value(first, 'cut.mov')}, and the copy {value(second, 'cut.mov')}; "
                             f"the lag is {meter('lag_seconds'):.1f} s, and {meter('failed_keys'):.0f} keys have failed")])
