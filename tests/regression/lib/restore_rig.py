"""Restoring a backup and catching up, as docs/ledger.md says."""

import subprocess

from base import SetUp, say
from rebuild_rig import until


def command(fleet):
    return [fleet.program, "ledger", "rebuild", "--ledger", fleet.ledger, "--secret-file", fleet.secret]


def rebuild(fleet, check=True):
    done = subprocess.run(command(fleet), capture_output=True, text=True, timeout=200, check=False)
    say("ledger rebuild: exit", done.returncode, (done.stderr + done.stdout).strip().replace("\n", " | ")[-400:])
    if check and done.returncode:
        raise SetUp("the rebuild failed")
    return done


def serve(fleet):
    fleet.ready(60)
    fleet.settle()
    until("a listing", lambda: fleet.cli("ls", "s3://"))


def catch_up(fleet, backup):
    if not fleet.pg:
        fleet.stop("coordinator")
    fleet.restore(backup)
    rebuild(fleet)
    if not fleet.pg:
        fleet.start_coordinator()
    serve(fleet)


def must(answer):
    if answer[0] >= 300:
        raise SetUp(f"{answer[0]} {answer[1][:300]}")
    return answer
