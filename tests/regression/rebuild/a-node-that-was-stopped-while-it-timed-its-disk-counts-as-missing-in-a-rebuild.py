#!/usr/bin/env python3
"""reap-1. Three nodes of ten are stopped while they time their disks, as they do in the first seconds of every run.
They start again, and are well. Later the ledger is lost. All ten nodes are listed, and no disk has lost a byte.

CONTROL=1 stops them between two such tests. SIGNAL=TERM or KILL, DISK=flash or hdd, CODE=redstuff or grid.
ONE=1 stops only one so, and loses another for good with the ledger, which is within f. DELETE_AFTER=1s hides it."""
import glob, os, shutil, signal, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, isolate, say
from change_rig import Fleet
import sqlite3

isolate()
SIGNAL = signal.Signals["SIG" + os.environ.get("SIGNAL", "KILL")]
f = Fleet("--code", os.environ.get("CODE", "redstuff"), "--delete-after", os.environ.get("DELETE_AFTER", "3d"), disk=os.environ.get("DISK", "flash"))
names = [f"n{i}" for i in range(10)]
for name in names:
    f.add(name)
f.found()
f.preload(6, 300_000)


def segments(name):
    return set(glob.glob(f.data(name) + "/log-*") + glob.glob(f.data(name) + "/wal-*"))


def stop_in_a_test(name):
    """Only watches the directory. The test appends zeros to the run's new segment, and then cuts them off."""
    for tries in range(1, 31):
        f.kill(name, signal.SIGTERM) if name in f.procs else None
        old, end = segments(name), time.time() + 4
        f.start(name)
        if CONTROL:
            time.sleep(5.5)
            f.kill(name, SIGNAL)
            return f.start(name)
        new = set()
        while not new and time.time() < end:
            new = segments(name) - old
        while new and time.time() < end:
            if os.stat(max(new)).st_size > 64 << 10:
                f.kill(name, SIGNAL)
                left = open(max(new), "rb").read()
                if len(left) > 64 << 10:
                    say(f"{name} was stopped with {SIGNAL.name} at try {tries}, and left {len(left)} bytes, {left.count(0)} of them zeros")
                    return f.start(name)
                break
    give_up("no signal came in time")


ONE = os.environ.get("ONE") == "1"
for name in names[:1 if ONE else 3]:
    stop_in_a_test(name)
    f.until(lambda s: s["margin_shards"] == 100, 60, "the node did not come back")
f.preload(3, 300_000)
f.until(lambda s: s["margin_shards"] == 100, 60, "the fleet is not whole")
for _ in range(10):  # A node that has just restarted may have missed an upload.
    time.sleep(2)
    if f.cli("fsck")[0] == 0:
        break
else:
    give_up("fsck doesn't pass")
say("the margin is 100, fsck passes, warnings:", f.status()["warnings"], "reads:", f.read_all())

live, backup = sqlite3.connect(f"{f.dir}/ledger.db"), sqlite3.connect(f"{f.dir}/backup.db")
live.backup(backup), live.close(), backup.close()
for name in list(f.procs):
    f.kill(name, signal.SIGTERM)
for path in glob.glob(f"{f.dir}/ledger.db*"):
    os.remove(path)
shutil.copy(f"{f.dir}/backup.db", f"{f.dir}/ledger.db")
if ONE:
    names.pop()
for name in names:
    f.start(name)


def rebuild(*flags):
    nodes = ",".join(f.flag(name, "--listen") for name in names)
    for _ in range(20):
        done = subprocess.run([PROGRAM, "ledger", "rebuild", "--ledger", f"sqlite://{f.dir}/ledger.db", "--secret-file", f.secret,
            "--nodes", nodes, *flags], capture_output=True, text=True, timeout=200)
        if "gave no inventory" not in done.stderr:
            break
        time.sleep(1)
    say(f"rebuild {' '.join(flags)} exits with {done.returncode}:", (done.stdout + done.stderr).strip())
    return done


def serve():
    f.start("coordinator0"), f.start("gateway0")
    for _ in range(40):
        reads = f.read_all()
        if not {0, 503} & set(reads):
            break
        time.sleep(1)
    say("reads with the admin's token:", reads)
    return reads


for _ in range(2):
    time.sleep(3)
    done = rebuild()
    if done.returncode == 0:
        sys.exit(0 if set(serve()) == {200} else 1)
if "--abandon-volumes" not in done.stderr:
    give_up("it was refused for another reason")
say("BUG: the rebuild is refused, within f. The only way on that it offers:")
if rebuild("--abandon-volumes", done.stderr.split("--abandon-volumes ")[1].split()[0]).returncode == 0:
    serve()
sys.exit(1)
