#!/usr/bin/env python3
"""`scripts/fleet up` runs as a user other than root. After a power cut it starts one pid earlier than the last time, so the pid in postmaster.pid
is now that of the script's own `sed`. PostgreSQL refuses to start, and `up` runs on without it. Each boot is a PID namespace.
CONTROL=1 starts 500 pids later instead."""
import os, shutil, signal, subprocess, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, isolate, say
from by_hand import request, until
from fleet_script import Hosts, SCRIPT, family

isolate()
subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)  # For what killed processes leave there.
db = "127.2.1.1"
fleet = Hosts({db: "ledger coordinator", "127.2.2.1": "gateway"} | {f"127.2.3.{it + 1}": "node" for it in range(10)})
os.mkdir(fleet.data(db))
for file in (SCRIPT, PROGRAM):  # Where that user can run them.
    shutil.copy(file, f"{fleet.dir}/machines/{db}/")
subprocess.run(["chown", "-R", "nobody", fleet.data(db), f"machines/{db}"], check=True)
os.chmod("machines", 0o755)


def boot(pids_used):
    home = f"{fleet.dir}/machines/{db}"
    init = f'echo {pids_used} >/proc/sys/kernel/ns_last_pid && "$@"; exit'
    log = open(f"{db}.log", "w")
    fleet.machines[db] = subprocess.Popen(
        ["unshare", "-fpi", "--mount-proc", "--kill-child", "sh", "-c", init, "init", "setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups",
         f"{home}/{os.path.basename(SCRIPT)}", "up", home, fleet.data(db), db], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
        env=os.environ | {"SHARDTIDE": f"{home}/{os.path.basename(PROGRAM)}", "HOME": "/nonexistent"})


def cut_the_power():
    machine = fleet.machines.pop(db)
    os.kill(family(machine.pid)[1], signal.SIGKILL)
    machine.wait()


upload = lambda: request(fleet.gateways["g0"], fleet.token, "PUT", "/v1/blobs", os.urandom(1000))[0] == 201
boot(100)
fleet.found()
cut_the_power()
boot(1000)
until("uploads after the first power cut", upload)
cut_the_power()
boot(1500 if CONTROL else 999)
is_well = until("", upload, 25, fatal=False)
say("after the power cut uploads", "work" if is_well else "get 503", "and `up`", "runs" if fleet.machines[db].poll() is None else "has ended")
say(*[it for it in open(f"{db}.log") if "lock file" in it or "has ended" in it])
cut_the_power()
sys.exit(0 if is_well else 1)
