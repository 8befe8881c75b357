#!/usr/bin/env python3
"""PostgreSQL's clock is put back by a minute. Just then an `rm` is held up before a gateway. Its editor interrupts it, runs it again,
and puts the file back. The first try arrives 15 s later. CONTROL=1 leaves the clock alone. Needs PostgreSQL and libfaketime."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Proxy, WithClock, until

isolate()
signal.signal(signal.SIGALRM, lambda *_: give_up("it took too long")), signal.alarm(150)
c = WithClock(ledger="postgres", flags=["--shards", "100", "--tolerate", "10"])
c.cli("retention", "--grace", "1s")
open(c.dir + "/master", "wb").write(b"MASTER")
id, held = c.cli("put", c.dir + "/master").stdout.strip(), []


class Holding(Proxy):
    def pump(self, source, sink, *_):
        while data := source.recv(1 << 16):
            held.append((sink, data)) if data.startswith(b"DELETE") else sink.sendall(data)


Holding(7900, c.ports[0])
CONTROL or c.set_clock(-60)
first = c.spawn_cli("rm", id, gateways=[7900])
until(lambda: held, 10) or give_up("no request was held")
time.sleep(3), first.terminate()
c.cli("rm", id).returncode == 0 and c.cli("put", c.dir + "/master").returncode == 0 or give_up("rm and put")
time.sleep(15)
held[0][0].sendall(held[0][1])
time.sleep(6)
got = c.cli("get", id, "-o", c.dir + "/back")
say(f"WRONG: {got.stderr}" if got.returncode == 3 else "the master stands")
sys.exit({0: 0, 3: 1}.get(got.returncode, 2))
