#!/usr/bin/env python3
"""With `scripts/fleet`, the second ledger's disk is replaced. `up` copies it anew, and all looks well. But the third can never follow it again.
When the primary is later lost and the second is promoted, as documented, the cluster stays down. CONTROL=1 only restarts the second."""
import glob, shutil, subprocess
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import request, until
from fleet_script import Hosts

isolate()
subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)  # For what killed processes leave there.
first, second, third = servers = [f"127.2.1.{it}" for it in (1, 2, 3)]
storage = [f"127.2.3.{it + 1}" for it in range(10)]
fleet = Hosts(dict.fromkeys(servers, "ledger coordinator") | {"127.2.2.1": "gateway"} | dict.fromkeys(storage, "node")).found()
psql = (sorted(glob.glob("/usr/lib/postgresql/*/bin/psql")) or give_up("there is no PostgreSQL"))[-1]
upload = lambda: request(fleet.gateways["g0"], fleet.token, "PUT", "/v1/blobs", os.urandom(1000))


def is_streaming():
    env = os.environ | {"PGPASSWORD": open("fleet/ledger-password").read().strip()}
    words = [psql, f"host={second} user=shardtide dbname=postgres", "-Atc", "SELECT state FROM pg_stat_replication"]
    return subprocess.run(words, env=env, capture_output=True, text=True, timeout=60).stdout.strip() == "streaming"


until("the third to follow", is_streaming)
fleet.put(os.urandom(1000))
fleet.cut(second)
if not CONTROL:
    shutil.rmtree(fleet.data(second))
fleet.up(second)
until("uploads", lambda: upload()[0] == 201, 90)
is_following = until("", is_streaming, 20, fatal=False)
status = fleet.status()
say(f"the second is back, and uploads work. The third {'follows' if is_following else 'does not follow'}. Warnings: {status['warnings']}")
if not is_following and any("standby" in it and "ledger1" not in it for it in status["warnings"]):
    sys.exit(0)
fleet.cut(first)
done = fleet.script("promote", fleet.data(second))
say(f"the primary is lost. `promote` exits with {done.returncode}: {done.stdout.split(chr(10))[-2:]}")
is_well = until("", lambda: upload()[0] == 201, 40, fatal=False)
code, body = upload()
say(f"an upload gets {code}", "" if code == 201 else body[:160])
say(*[it for it in open(f"{third}.log") if "already been removed" in it][-1:])
sys.exit(0 if is_well else 1)
