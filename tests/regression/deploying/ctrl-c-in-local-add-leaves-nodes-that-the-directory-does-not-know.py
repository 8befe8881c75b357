#!/usr/bin/env python3
"""Ctrl-C during `local add` leaves nodes running that local.json doesn't list. They join, and the next change gives them shards. `local down` exits
with 0 and leaves them running, and after a reboot `local up` doesn't start them, so blobs can't be read. CONTROL=1 lets `local add` finish."""
import atexit, json, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, isolate, say
from by_hand import request, run, scratch, until

isolate()
top = scratch() + "/cluster"


def running():
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            found += [int(pid)] * (f"{top}/config/".encode() in open(f"/proc/{pid}/cmdline", "rb").read())
        except OSError:
            pass
    return found


def reboot():
    for pid in running():
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)


atexit.register(reboot)
run("local", "up", "--dir", top, "--detach", "--code", "redstuff", "--nodes", 10, "--shards", 100, "--tolerate", 10, "--dead-after", "2s", check=True)
cluster = json.load(open(f"{top}/cluster.json"))
gateway, token = cluster["gateways"][0], cluster["token"]
cli = lambda *words: run(*words, endpoint=gateway, token=token, check=True).stdout
data = os.urandom(20_000_000)
blob = json.loads(request(gateway, token, "PUT", "/v1/blobs", data)[1])["id"]

adding = subprocess.Popen([PROGRAM, "local", "add", "--dir", top, "20"], stdout=subprocess.PIPE, start_new_session=True,
                          preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
while not os.path.exists(f"{top}/logs/node-18.log") and adding.poll() is None:
    time.sleep(0.001)
if not CONTROL:
    os.killpg(adding.pid, signal.SIGINT)
say("`local add` ends with", adding.wait())
time.sleep(3)
known = [it for it in json.load(open(f"{top}/cluster.json"))["processes"] if it["role"] == "node"]
say(f"cluster.json lists {len(known)} nodes, and `status` {len(json.loads(cli('status', '--json'))['nodes'])}")
cli("epoch", "advance", "--wait")
time.sleep(8)  # The old copies go after --delete-after.
done = run("local", "down", "--dir", top)
left = len(running())
say(f"`local down` exits with {done.returncode}, and {left} processes are still running")
reboot()
done = run("local", "up", "--dir", top, "--detach")
say(f"after a reboot `local up` exits with {done.returncode}: {done.stderr.strip()[-300:]}")
code, body = until("", lambda: (it := request(gateway, token, "GET", f"/v1/blobs/{blob}"))[0] == 200 and it, 10, fatal=False) or request(gateway, token, "GET", f"/v1/blobs/{blob}")
say(f"the blob gets {code}", body[:200] * (code != 200))
sys.exit(1 if left or body != data else 0)
