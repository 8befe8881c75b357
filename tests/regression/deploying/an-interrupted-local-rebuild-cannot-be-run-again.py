#!/usr/bin/env python3
"""Ctrl-C while `ledger rebuild --dir` is starting the nodes. Their pids were never saved, so every later run fails on them, and `local down`, which exits
with 0, doesn't stop them. CONTROL=1 interrupts it once they are all started."""
import atexit, json, os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, isolate, say
from by_hand import request, run, scratch

isolate()
top = scratch() + "/cluster"


@atexit.register
def stop_all():
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if f"{top}/config/".encode() in open(f"/proc/{pid}/cmdline", "rb").read():
                os.kill(int(pid), signal.SIGKILL)
        except OSError:
            pass
    time.sleep(0.5)


run("local", "up", "--dir", top, "--detach", "--code", "redstuff", "--shards", 100, "--tolerate", 10, check=True)
cluster = json.load(open(f"{top}/cluster.json"))
request(cluster["gateways"][0], cluster["token"], "PUT", "/v1/blobs", os.urandom(100_000))
run("local", "down", "--dir", top, check=True)
shutil.rmtree(f"{top}/ledger")
watched = f"{top}/cluster.json" if CONTROL else f"{top}/config/node-2.toml"
before = os.stat(watched).st_mtime_ns
first = subprocess.Popen([PROGRAM, "ledger", "rebuild", "--dir", top], start_new_session=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
while os.stat(watched).st_mtime_ns == before and first.poll() is None:
    pass
os.killpg(first.pid, signal.SIGINT)
say("the first run ends with", first.wait())
time.sleep(1)
say("`local down` exits with", run("local", "down", "--dir", top).returncode)
for _ in range(2):
    done = run("ledger", "rebuild", "--dir", top)
    say(f"the next exits with {done.returncode}: {done.stderr.strip()[:300]}")
    if not done.returncode:
        break
sys.exit(done.returncode and 1)
