#!/usr/bin/env python3
"""A coordinator is given a ledger's URL whose password wasn't percent-encoded, or that has libpq's `sslpassword`.
With CONTROL=1 the same passwords are encoded, and there is no `sslpassword`."""
import os, subprocess, sys, time
from urllib.parse import quote
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, isolate, verdict
from by_hand import run, scratch

isolate()
top, wrong = scratch(), []
run("secret", top + "/secret", check=True)
written = lambda password: quote(password, safe="") if CONTROL else password
for url in [f"postgres://shardtide:{written('k@9?Hunter2xyz')}@127.0.0.1/shardtide",
            f"postgres://shardtide@127.0.0.1/shardtide?password={written('k&Hunter2xyz')}",
            f"postgres://shardtide@127.0.0.1/shardtide?{'password' if CONTROL else 'sslpassword'}=Hunter2xyz"]:
    with open(top + "/coordinator.toml", "w") as file:
        file.write(f'ledger = "{url}"\nsecret-file = "{top}/secret"\n')
    coordinator = subprocess.Popen([PROGRAM, "coordinator", "--config", top + "/coordinator.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(2)
    coordinator.kill()
    log = coordinator.communicate()[0]
    if not log:
        give_up("the coordinator logged nothing")
    wrong += [line for line in log.splitlines() if "Hunter2xyz" in line][:1]
verdict(wrong)
