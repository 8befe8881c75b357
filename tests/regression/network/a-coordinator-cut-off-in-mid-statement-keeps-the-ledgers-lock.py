#!/usr/bin/env python3
"""Two coordinators. The machine of one loses its network while it is sending a statement with parameters, so that PostgreSQL gets
all of it but the last five bytes. A relay on that machine only picks the moment. The other coordinator is sound throughout.
With CONTROL=1 the network is lost one packet later, when the whole statement has been sent."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from machines import main, until

RELAY = r"""
import os, socket, sys, threading, time
folder, server, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"
SYNC = b"S\0\0\0\4"
def carry(source, sink):
    while data := source.recv(1 << 20):
        if data.startswith(b"B") and data.endswith(SYNC) and b"liveness" in data and os.path.exists(f"{folder}/armed"):
            sink.sendall(data if is_control else data[:-len(SYNC)])
            open(f"{folder}/now", "w")
            time.sleep(3600)
        sink.sendall(data)
    sink.shutdown(socket.SHUT_WR)
listener = socket.create_server(("127.0.0.1", 5432))
while True:
    near, far = listener.accept()[0], socket.create_connection((server, 5432))
    for ends in (near, far), (far, near):
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=carry, args=ends, daemon=True).start()
"""


def case(site):
    site.start_postgres()
    site.deploy(machines=10, flags=["--auto-epoch", "never"])
    site.spawn("relay", "c2", sys.executable, "-c", RELAY, site.dir, site.machines["db1"].ip, CONTROL)
    site.stop("c2", how=signal.SIGTERM)
    site.role("c2", "c2", "coordinator", "--ledger", site.ledger.replace("db1", "127.0.0.1"))
    until("c2", lambda: site.log("c2").splitlines().count("ready") == 2)
    site.put(b"before")
    open(f"{site.dir}/armed", "w").close()
    until("a statement with parameters", lambda: os.path.exists(f"{site.dir}/now"), 20)
    site.machines["c2"].unplug()
    site.stop("c2", "relay")
    say("c2's machine is gone")
    began, status = time.time(), None
    while status != 201 and time.time() < began + 30:
        status, seconds, body = site.timed("PUT", "/v1/blobs", os.urandom(1000))
        say(f"PUT: {status} in {seconds:.1f} s", body[:200] if status != 201 else "")
    say("c2's sessions:", site.psql("SELECT state, wait_event, now() - xact_start, query FROM pg_stat_activity "
                                    f"WHERE client_addr = '{site.machines['c2'].ip}' AND xact_start IS NOT NULL") or "none in a transaction")
    return time.time() > began + 15


main(case)
