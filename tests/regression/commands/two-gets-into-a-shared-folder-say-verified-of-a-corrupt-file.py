#!/usr/bin/env python3
"""Two editors, on two machines, fetch one blob into a shared folder, under two names. The share keeps each machine's
locks to itself, as sshfs, NFS with nolock and SMB with nobrl do. A `get` that exits with 0 must leave the blob.
Needs bindfs. CONTROL=1 has the mounts pass their locks on."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL
from command_rig import BINDFS, Relay, b3, begin, finish, mount_share, port, random_file, sh, start, up, verdict

begin(BINDFS)
up()
for machine in ("ada", "bob"):
    mount_share(machine, "--multithreaded", *["--enable-lock-forwarding"] * CONTROL)
id = random_file("master", 40_000_000)
sh("$SHARDTIDE put master")
line, gets = Relay(port(), rate=10_000_000), {}
for machine in ("ada", "bob"):
    gets[machine] = start("get", id, "-o", f"{machine}/for-{machine}.mov", "--endpoint", line.url)
    time.sleep(1.5)
ends, wrong = {machine: finish(get) for machine, get in gets.items()}, False
for machine, (code, out, err) in ends.items():
    file = f"server/for-{machine}.mov"
    state = "absent" if not os.path.exists(file) else "right" if b3(file) == id else f"WRONG, {os.path.getsize(file):,} bytes"
    print(f"{machine}: exit {code}, {(out + err).strip()!r}; the file is {state}")
    wrong |= state.startswith("WRONG") or code == 0 and state == "absent"
verdict(wrong, "get left a file that is not the blob" if wrong else "each get left the blob, or nothing")
