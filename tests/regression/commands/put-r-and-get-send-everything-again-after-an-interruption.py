#!/usr/bin/env python3
"""Run again after an interruption, `put` and `get` should send only the rest.
  1. `put -r` of a folder of 30 frames of 4 MB is interrupted after 25.
  2. `get` of 120 MB meets a full disk at 100 MB. Room is made.
CONTROL=1 has the same 120 MB in one file for put, and interrupts get with a signal."""
import os, signal, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up
from command_rig import Relay, begin, finish, mount, port, random_file, run, sh, start, up, verdict, wait_for

begin("mount")
up("--nodes 10 --stripe-size 4MB")
os.mkdir("reel")
for n in range(1 if CONTROL else 30):
    random_file(f"reel/frame{n:04}.dpx", 120_000_000 if CONTROL else 4_000_000)
line = Relay(port(), rate=10_000_000)
put = start("put", "-r", "reel", "--endpoint", line.url)
wait_for(lambda: line.up > 102_000_000, "the upload", 90)
put.send_signal(signal.SIGINT)
print("put -r is interrupted, with", finish(put)[1].count("\n"), "files confirmed")
line = Relay(port())
run("put", "-r", "reel", "--endpoint", line.url)[0] == 0 or give_up("the second put failed")
print(f"the second put -r sends {line.up / 1e6:.0f} of 120 MB")
put_again = line.up > 80_000_000

id = random_file("master", 120_000_000)
run("put", "master")[0] == 0 or give_up("put failed")
mount(f"-t tmpfs -o size={200 if CONTROL else 96}m disk", "disk")
line = Relay(port(), rate=40_000_000)
get = start("get", id, "-o", "disk/copy", "--endpoint", line.url)
if CONTROL:
    wait_for(lambda: line.down > 100_000_000, "the download")
    get.send_signal(signal.SIGINT)
print("the first get:", finish(get))
sh("mount -o remount,size=200m disk")
line = Relay(port())
run("get", id, "-o", "disk/copy", "--endpoint", line.url)[0] == 0 or give_up("the second get failed")
print(f"the second get fetches {line.down / 1e6:.0f} of 120 MB")
get_again = line.down > 80_000_000
verdict(put_again or get_again, "all was sent again" if put_again or get_again else "only the rest was sent")
