#!/usr/bin/env python3
"""A pyarrow worker forks for each job, so its jobs draw the same IDs. The first is killed as it uploads. An editor then saves the key. Later the job
is run again, and the connection of its first try is reset. Its put is confirmed, so the key must have its bytes. CONTROL=1 resets no connection."""

import contextlib
import os
import signal
import socket
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, say, site, value, verdict

# isort: split
from pyarrow import fs

SIZE = 300_000
cluster, s3 = site()
faults, stalled, listener = [], threading.Event(), socket.create_server(("127.0.0.1", 9100))


def pipe(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"PUT "):
                say(*[it for it in data.split(b"\r\n") if it.lower().startswith(b"amz-sdk-")])
                fault = faults and faults.pop()
                if fault == "stall":
                    sink.sendall(data)
                    time.sleep(0.5)
                    stalled.set()
                    time.sleep(1)
                if fault:
                    break
            sink.sendall(data)
    for it in source, sink:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def accept():
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", urlsplit(cluster.s3[0]).port))
        for ends in (near, far), (far, near):
            threading.Thread(target=pipe, args=ends, daemon=True).start()


def job(byte, fault):
    faults[:] = [fault]
    if pid := os.fork():
        return pid
    try:
        with store.open_output_stream("reels/table") as out:
            out.write(byte * SIZE)
    except OSError as error:
        say("the job fails:", error)
        os._exit(1)
    os._exit(0)


threading.Thread(target=accept, daemon=True).start()
store = fs.S3FileSystem(access_key=cluster.key[0], secret_key=cluster.key[1], region="us-east-1", scheme="http",
                        endpoint_override="127.0.0.1:9100", allow_delayed_open=True, background_writes=False)
store.get_file_info("reels/table")
first = job(b"1", "stall")
stalled.wait(10) or give_up("the first job sent no put")
os.kill(first, signal.SIGKILL)
os.waitpid(first, 0)
time.sleep(3)
s3.put_object(Bucket="reels", Key="table", Body=b"a placeholder")
time.sleep(3)
is_confirmed = os.waitpid(job(b"2", None if CONTROL else "reset"), 0)[1] == 0
found = value(cluster, "table")
say("the second job is confirmed:", is_confirmed, "; the key has", found[:20])
verdict(["a confirmed put that overlapped no other write is lost"] * (is_confirmed and found != b"2" * SIZE))
