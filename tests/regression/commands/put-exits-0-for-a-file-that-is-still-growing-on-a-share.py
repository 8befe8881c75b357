#!/usr/bin/env python3
"""One machine writes a master to a share, and never pauses for over 10 ms. Another runs `put` on it meanwhile, through a
read-only mount that caches attributes for 3 s, the least that NFS does by default. `put` must not exit with 0 for a part of the file.
Needs bindfs. CONTROL=1 caches none."""
import json, os, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL
from command_rig import BINDFS, begin, mount_share, run, up, verdict, wait_for

begin(BINDFS)
up()
mount_share("ingest", "-o", f"ro,attr_timeout={0 if CONTROL else 3}")
os.mkdir("server/reel")
is_rendering = True


def render():
    with open("server/reel/master.mov", "wb", buffering=0) as file:
        file.write(os.urandom(50_000_000))
        while is_rendering:
            file.write(os.urandom(50_000))
            time.sleep(0.01)


threading.Thread(target=render, daemon=True).start()
wait_for(lambda: os.path.exists("server/reel/master.mov") and os.path.getsize("server/reel/master.mov") > 51_000_000, "the render")
wrong = False
for args in (["ingest/reel/master.mov"], ["-r", "ingest/reel"]):
    code, out, err = run("put", "--json", *args)
    size, saved = os.path.getsize("server/reel/master.mov"), json.loads(out)["size"] if out else None
    print(f"put {' '.join(args)}: exit {code}, saved {saved} bytes; the file has {size} {err}")
    wrong |= code == 0
    time.sleep(3.5)
is_rendering = False
verdict(wrong, "put exited with 0 for a part of a file that was being written" if wrong else "put saw that the file was changing")
