#!/usr/bin/env python3
"""One token puts one master under two keys at once, past a proxy that cuts long requests off. A `put` says that the bytes are wrong, and all that was sent is dropped.
CONTROL=1 gives the two files different bytes."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from link import Link
from sites_rig import CONTROL, say, site, start, verdict

cluster, s3 = site("--shards", "100", "--tolerate", "10")


def proxy(port, speed):
    """Its line carries so many bytes a second, and it gives a request half a second."""
    link, sent = Link(port, int(cluster.gateways[0].rsplit(":", 1)[1])), {}

    def pump(source, sink):
        is_request = source.getsockname()[1] == port
        try:
            while data := source.recv(1 << 16):
                if is_request:
                    sent[source] = sent.get(source, 0) + len(data)
                    if sent[source] > speed / 2:
                        break
                    time.sleep(len(data) / speed)
                else:
                    sent[sink] = 0
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()

    link.pump = pump
    return f"http://127.0.0.1:{port}"


lines, wrong = [proxy(9100, 8e6), proxy(9101, 16e6)], []
for day in range(4):
    master, puts = os.urandom(60_000_000), []
    for name, line in zip(("camera", "selects"), lines):
        file = Path(cluster.work, name)
        file.write_bytes(os.urandom(len(master)) if CONTROL else master)
        puts.append(start(cluster, "put", file, "--to", f"s3://reels/day-{day}/", endpoint=line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
    for put in puts:
        said = put.communicate(timeout=80)[1].strip()
        say(f"put exits with {put.returncode} |", said[:500])
        wrong += ["put has failed for good, though no byte was damaged"] * (put.returncode == 1)
    if wrong:
        break
verdict(wrong)
