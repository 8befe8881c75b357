#!/usr/bin/env python3
"""The connection of a `put` on a slow line is reset twice, 33 s apart. Bytes flow in between, and the gateway is well
all the time. `--retry-for` (30 s) is "how long to keep trying while no gateway can do it". CONTROL=1 resets it once."""
import os, socket, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up
from command_rig import Relay, begin, call, finish, port, random_file, start, up, verdict, wait_for
import struct

begin()
up()


class Line(Relay):
    ends = []

    def carry(self, source, sink, way):
        self.ends.append(source)
        super().carry(source, sink, way)

    def hiccup(self):
        for end in self.ends[:]:
            try:
                end.shutdown(socket.SHUT_RDWR)
                end.close()
            except OSError:
                pass


line = Line(port(), rate=500_000)
random_file("master", 22_000_000)
put = start("put", "master", "--endpoint", line.url)
wait_for(lambda: line.up > 500_000, "the upload")
line.hiccup()
before = line.up
time.sleep(33)
put.poll() is None or give_up("put ended early: " + str(finish(put)))
print(f"{(line.up - before) / 1e6:.0f} MB were sent since the first reset")
CONTROL or line.hiccup()
line.rate, at = None, time.time()
code, _, err = finish(put)
print(f"exit {code}, {time.time() - at:.1f} s later: {err}; /readyz: {call('GET', '/readyz')[0]}")
verdict(code != 0, "put gave up without one more try" if code else "it is saved")
