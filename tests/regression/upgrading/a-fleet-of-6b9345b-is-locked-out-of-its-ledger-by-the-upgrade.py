#!/usr/bin/env python3
"""A fleet that `scripts/fleet` of 6b9345b runs saves a blob, is stopped, and is upgraded as the changelog and docs/upgrading.md say.
That release derived the ledger's password from the join secret, and kept it in no `ledger-password`. `fleet pack` makes a new one
without a warning, PostgreSQL refuses it, and the fleet stays down.

It needs $OLDER_SHARDTIDE, a checkout with its history in $SHARDTIDE_SOURCE, and Patroni and etcd.

CONTROL=1 first puts the derived password in `fleet/ledger-password`, as b7cba580's script did by itself."""
import hashlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, SetUp, say
from rebuild_rig import main, until

HOST = "127.0.0.1"


def run(*command, **more):
    done = subprocess.run(command, capture_output=True, text=True, check=False, **more)
    if done.returncode:
        raise SetUp(f"{command}: {done.stderr}")
    return done


def stop(machine):
    machine.send_signal(signal.SIGTERM)
    try:
        machine.wait(20)
    except subprocess.TimeoutExpired:
        machine.kill()


def case(folder):
    os.chdir(folder)
    old = os.environ["OLDER_SHARDTIDE"]
    Path("old-fleet").write_text(run("git", "-C", os.environ["SHARDTIDE_SOURCE"], "show", "6b9345b:scripts/fleet").stdout)
    os.mkdir("fleet")
    Path("fleet/hosts").write_text(f"{HOST} ledger coordinator gateway node node node node\n")
    Path("fleet/coordinator.toml").write_text("shards = 4\ntolerate = 1\n")
    run(old, "secret", "fleet/secret")
    env = dict(os.environ, SHARDTIDE=old)
    machine = subprocess.Popen(["bash", "old-fleet", "up", "fleet", "data", HOST], env=env, stderr=subprocess.DEVNULL)
    try:
        exports = until("a token", lambda: run("bash", "old-fleet", "env", "fleet", env=env).stdout)
        env |= re.findall(r"(\w+)=(\S+)", exports)
        until("the nodes", lambda: run(old, "nodes", env=env).stdout.count(f"{HOST}-") >= 4)
        until("a committee", lambda: run(old, "epoch", "advance", "--wait", env=env))
        Path("master").write_text("the master")
        blob = run(old, "put", "master", env=env).stdout.split()[0]
        say("6b9345b has saved", blob)
    finally:
        stop(machine)

    say("files called ledger-password:", list(Path().glob("*/ledger-password")))
    if os.path.exists("data/ledger-password"):
        shutil.copy("data/ledger-password", "fleet")
    if CONTROL:
        Path("fleet/ledger-password").write_text(hashlib.sha256(b"ledger\n" + Path("fleet/secret").read_bytes()).hexdigest())
    packed = subprocess.run([PROGRAM, "fleet", "pack", "fleet", "machines"], capture_output=True, text=True, check=False)
    say(f"fleet pack: exit {packed.returncode}:", packed.stderr.splitlines()[0])
    if packed.returncode:
        if "password" not in packed.stderr:
            raise SetUp("it was refused for another reason")
        return False

    with open("log", "w") as log:
        machine = subprocess.Popen([PROGRAM, "fleet", "up", f"machines/{HOST}", "data", HOST], stderr=log)
    try:
        until("the master", lambda: run("timeout", "5", PROGRAM, "get", blob, "-o", "-", env=env).stdout == "the master", 60)
        say("the master is read back")
        return False
    except SetUp:
        lines = [it for it in Path("log").read_text().splitlines() if "password authentication failed" in it]
        if not lines:
            print(Path("log").read_text()[-3000:])
            raise
        say(f"after a minute it can't be read. The log has {len(lines)} lines like:", lines[-1])
        return True
    finally:
        stop(machine)
        time.sleep(0.5)


main(case)
