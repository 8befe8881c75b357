#!/usr/bin/env python3
"""The coordinator's wall clock is a day ahead for one upload, and is then put right. The file is changed, keeping its size, and synced.
CONTROL=1 has the clock right. Needs faketime and the AWS CLI."""
import atexit, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
import glob
library = (glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("no faketime"))[0]
cluster = Cluster("--nodes", "10")
s3, work = cluster.client(), cluster.work
s3.must("PUT", "/reels")


def restart(more):
    child = subprocess.Popen([PROGRAM, "coordinator", "--config", f"{cluster.dir}/config/coordinator-0.toml"], env={**os.environ, **more},
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(lambda: (child.kill(), child.wait()))
    time.sleep(3)
    s3.must("PUT", "/reels/probe", b"")
    return child


def aws(*args):
    done = subprocess.run(["aws", "s3", *args, "--no-progress"], env=cluster.env(), capture_output=True, text=True, cwd=work)
    print(f"aws s3 {' '.join(args)}: exit {done.returncode} {done.stdout.strip()!r}")
    done.returncode and give_up(done.stderr)


def is_synced(text):
    time.sleep(2)
    open(work + "/src/master", "wb").write(text)
    aws("sync", "src", "s3://reels/src")
    got = s3.must("GET", "/reels/src/master")
    print(f"the file has {text}, and the archive {got.body}, dated {got.headers['last-modified']}; it is {time.strftime('%d %b %T', time.gmtime())}")
    return got.body == text


os.mkdir(work + "/src")
cluster.signal("coordinator-0", signal.SIGKILL)
time.sleep(1)
wrong = restart({"LD_PRELOAD": library, "FAKETIME": "+0" if CONTROL else "+1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
is_synced(b"take 1") or give_up("the first sync")
wrong.kill(), wrong.wait()
restart({})
print("the clock is right now; the object is deleted, and saved afresh")
s3.must("DELETE", "/reels/src/master")
is_synced(b"take 2") or give_up("the second sync")
verdict([] if is_synced(b"take 3") else ["sync exits with 0 without the changed file, though every clock is right by now"])
