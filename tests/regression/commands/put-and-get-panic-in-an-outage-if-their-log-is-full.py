#!/usr/bin/env python3
"""`put` and `get` run with standard error on a full disk, or on a pipe whose reader has gone, while the
gateway is away for 9 s. They should carry on. CONTROL=1 gives the log room, and keeps the pipe."""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up
from command_rig import begin, finish, mount, pid, random_file, run, sh, start, up, verdict

begin("mount")
up()
id = random_file("master", 1_000_000)
run("put", "master")[0] == 0 or give_up("put failed")
random_file("other", 1_000_000)
mount("-t tmpfs -o size=64k logs", "logs")
CONTROL or subprocess.run("head -c 1m /dev/zero > logs/old", shell=True, capture_output=True)
reader, writer = os.pipe()
CONTROL or os.close(reader)

os.kill(pid("gateway-0"), signal.SIGTERM)
time.sleep(1)
commands = {
    "put 2>> a full disk": start("put", "other", stderr=open("logs/put", "a")),
    "get 2>> a full disk": start("get", id, "-o", "copy", stderr=open("logs/get", "a")),
    "put 2> a closed pipe": start("put", "other", stderr=writer),
}
time.sleep(8)
sh("$SHARDTIDE local start --dir cluster gateway-0")
codes = {what: finish(child)[0] for what, child in commands.items()}
print(codes)
verdict(any(code not in (0, 1, 75) for code in codes.values()), f"exit codes {sorted(set(codes.values()))}")
