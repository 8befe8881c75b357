#!/usr/bin/env python3
"""`put -r CARD`, on a card with exFAT that is mounted read-only. Meanwhile the kernel drops the names that it has cached, as it does when a card is larger than the memory.
A remount with the same options has it do so for this card alone. CONTROL=1 leaves that out, and CONTROL=2 takes ext4. Needs exfat-fuse and exfatprogs."""
import atexit, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import PROGRAM, verdict
from s3_rig import Cluster, isolate

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])
isolate()
control = os.environ.get("CONTROL")
must = lambda *words: subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
image, card = cluster.work + "/image", cluster.work + "/card"
os.mkdir(card), must("truncate", "-s", "64M", image)
loop = must("losetup", "--find", "--show", image)
atexit.register(subprocess.run, ["losetup", "-d", loop])
mount = "mount" if control == "2" else "mount.exfat-fuse"
must("mkfs.ext4" if control == "2" else "mkfs.exfat", loop), must(mount, loop, card)
atexit.register(subprocess.run, ["umount", card])
for n in range(40):
    open(f"{card}/C{n:04}.MP4", "wb").write(os.urandom(200_000))
must("umount", card), time.sleep(0.5), must(mount, "-o", "ro", loop, card)
env = dict(os.environ, SHARDTIDE_ENDPOINT=cluster.gateways[0], SHARDTIDE_TOKEN=cluster.token)
wrong = []
for run in 1, 2:
    put = subprocess.Popen([PROGRAM, "put", "-r", card], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    for _ in range(10):
        put.stdout.readline()
    put.send_signal(signal.SIGSTOP)
    if control != "1":
        must("mount", "-i", "-o", "remount,ro", card)
    time.sleep(0.3)
    put.send_signal(signal.SIGCONT)
    out, err = put.communicate(timeout=90)
    print(f"run {run} exits with {put.returncode}, with {len(err.splitlines())} errors", err.splitlines()[:1])
    wrong += [f"run {run} says that files on a read-only card have changed"] * ("changed" in err)
verdict(wrong)
