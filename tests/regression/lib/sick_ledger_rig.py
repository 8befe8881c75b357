"""The packaged fleet under editors' load, with faults of the ledger's disks."""

import itertools
import os
import subprocess
import time

from base import SetUp
from machines import sh, until
from packaged_rig import LEDGERS, Fleet

SMALL = "shards = 10\ntolerate = 1\n"


def start(site, disks=None, kind=Fleet, **files):
    """`disks` is the size of a file system in memory for each ledger machine's DATA."""
    fleet = kind(site, **{"coordinator": SMALL} | files)
    for host in LEDGERS if disks else []:
        fleet.data(host).mkdir(parents=True)
        sh("mount", "-t", "tmpfs", "-o", f"size={disks},mode=755", "disk", fleet.data(host))
    fleet.found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    return fleet


class Slowed:
    """While it lasts, these calls of these processes and their children wait, or fail."""

    def __init__(self, pids, how, calls="fsync,fdatasync", *more):
        self.tracer = subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *more, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}", *(f"-p{it}" for it in pids)],
                                       stderr=subprocess.DEVNULL)

    def end(self):
        self.tracer.terminate()
        self.tracer.wait()


def saves(site, timeout=5):
    return site.timed("PUT", "/v1/blobs", os.urandom(1000), timeout=timeout)[0] == 201


def longest_gap(load, since):
    ends = sorted(at + took for job, status, at, took, _ in load.calls if (job, status) == ("upload", 201) and at + took > since)
    return max(b - a for a, b in itertools.pairwise([since, *ends, time.time()]))


def roles(fleet, through=None):
    try:
        return {host: f"{role}, {state}" for host, (role, state, _) in fleet.members(through).items()}
    except (SetUp, subprocess.TimeoutExpired) as error:
        return f"patronictl fails: {str(error)[-200:]}"


def told(site):
    """What `status` says of the ledger."""
    done = site.cli("status", check=False)
    lines = [it for it in (done.stdout + done.stderr).splitlines() if done.returncode or it.startswith(("Running", "Warning"))]
    return f"exit {done.returncode}: " + " | ".join(it for it in lines if "failure domain" not in it and "deleted or overwritten" not in it)


def missing(load):
    return [it[0] for it in load.blobs if load.download(0, "g1", it)[0] != 200]


def patronictl(fleet, host, *words, answers=""):
    """Gives its last line. `answers` are typed at its prompts."""
    done = subprocess.run([*fleet.site.machines[host].enter, "env", "-i", "LANG=C.UTF-8", "/usr/bin/patronictl", "-c", fleet.data(host) / "patroni/patroni.yml", *words],
                          input=answers, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=90, check=False)
    lines = [it for it in done.stdout.splitlines() if it and it[0] not in "+|"]
    return f"exit {done.returncode}: {lines[-1].split('[y/N]: ')[-1] if lines else ''}"
