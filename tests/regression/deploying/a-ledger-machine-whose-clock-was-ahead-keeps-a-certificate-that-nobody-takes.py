#!/usr/bin/env python3
"""With `scripts/fleet`, the third ledger's machine has its clock a day ahead at its first boot. The clock is put right, and the machine restarted.
Its certificates are still dated tomorrow. All looks well, but the third ledger is never made, and nothing is logged. When the primary is lost and the
second is promoted, the cluster stays down. CONTROL=1 has the right time throughout. It needs faketime."""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import request, until
from fleet_script import Hosts

isolate()
subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)  # For what killed processes leave there.
first, second, third = servers = [f"127.2.1.{it}" for it in (1, 2, 3)]
fleet = Hosts(dict.fromkeys(servers, "ledger coordinator") | {"127.2.2.1": "gateway"} | {f"127.2.3.{it + 1}": "node" for it in range(10)})
fleet.up(third, before=["faketime", "-f", "+0" if CONTROL else "+1d"])
until("its certificate", lambda: os.path.exists(f"{fleet.data(third)}/tls/server.key"))
time.sleep(1)
os.killpg(fleet.machines[third].pid, signal.SIGKILL)
fleet.machines.pop(third).wait()
time.sleep(1)
fleet.found()
fleet.put(os.urandom(1000))
is_made = until("", lambda: os.path.exists(f"{fleet.data(third)}/patroni/postgres/standby.signal"), 15, fatal=False)
say(f"every clock is right, and uploads work. The third ledger {'has been made' if is_made else 'has not been made'}. Warnings: {fleet.status()['warnings']}")
say("its log has:", [it for it in open(f"{third}.log") if not it.startswith("coordinator:")][:3])
time.sleep(2)
fleet.cut(first)
say("the primary is lost")
until("a promotion", lambda: any("promoted self" in open(f"{it}.log").read() for it in (second, third)), 35)
upload = lambda: request(fleet.gateways["g0"], fleet.token, "PUT", "/v1/blobs", os.urandom(1000))
is_well = until("", lambda: upload()[0] == 201, 25, fatal=False)
say("uploads", "work" if is_well else "get 503")
sys.exit(0 if is_well else 1)
