"""Ways to a fork. `Paused` takes one fault, and no restore. `Spare` and `Lagging` are a failover whose old machine wakes, and a restore later."""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from base import CONTROL, T0, SetUp, any_grace, say
from rebuild_rig import Fleet, nft, until
from rebuild_rig import main as run
from two_ledgers_rig import GRID, TwoCopies

POOL = ThreadPoolExecutor(40)


class Missed(SetUp):
    """The old machine's commit has missed its moment, so the case begins anew."""


def signal_all(pids, how):
    for pid in pids:
        try:
            os.kill(pid, how)
        except ProcessLookupError:
            pass


def with_children(pid):
    children = " ".join(it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/children"))
    return [pid, *map(int, children.split())]


class Paused(Fleet):
    """One machine has PostgreSQL's primary, a coordinator, gateway 1 and node-0. It is paused, as a virtual machine may be, and its
    standby is promoted. No link is cut, and no other node fails."""

    COORDINATOR = "127.0.0.1:7410,127.0.0.1:7411"

    def __init__(self, folder, flags=()):
        super().__init__(folder, 10, 2, [*GRID, *flags], postgres=True)
        self.standby, self.paused = f"{folder}/standby", []
        os.mkdir(self.standby, 0o700), shutil.chown(self.standby, "postgres")
        self.as_postgres("pg_basebackup", "-h", "127.0.0.1", "-D", self.standby, "-R", "-c", "fast", "--no-sync")
        self.as_postgres("pg_ctl", "-D", self.standby, "-o", "-p 5433 -c unix_socket_directories=", "-l", f"{self.standby}/log", "-w", "start")

    def spawn(self, name, *args, wrap=()):
        if name == "gateway-1":
            args = ["127.0.0.1:7410" if it == self.COORDINATOR else it for it in args]
        super().spawn(name, *args, wrap=wrap)

    def close(self):
        signal_all(getattr(self, "paused", []), signal.SIGCONT)
        super().close()
        if getattr(self, "standby", self.pg) != self.pg:
            self.as_postgres("pg_ctl", "-D", self.standby, "-m", "immediate", "stop", check=False)

    def pause(self, meanwhile=lambda: None):
        """The gateway stops a moment after the rest, so that its next calls lie in the coordinator's socket."""
        server = with_children(int(Path(f"{self.pg}/postmaster.pid").read_text().split()[0]))
        self.first, self.rest = [self.procs["coordinator"].pid, *server], [self.procs[it].pid for it in ("node-0", "gateway-1")]
        self.paused = self.first + self.rest
        signal_all([self.rest[0], self.first[0]], signal.SIGSTOP)
        meanwhile()
        time.sleep(0.4)
        signal_all(self.paused, signal.SIGSTOP)

    def pause_during(self, requests, answers):
        """Begins these, and lets the coordinator answer so many of their calls. The next, which should be their commits, lie in its socket
        during the pause. Under load some request always is at that step. Gives their futures."""
        coordinator, gateway = [self.procs["coordinator"].pid], [self.procs["gateway-1"].pid]
        signal_all(coordinator, signal.SIGSTOP)
        calls = [POOL.submit(it) for it in requests]
        for _ in range(answers[(Fleet.tries - 1) % len(answers)]):
            time.sleep(0.12)
            signal_all(gateway, signal.SIGSTOP), signal_all(coordinator, signal.SIGCONT)
            time.sleep(0.08)
            signal_all(coordinator, signal.SIGSTOP), signal_all(gateway, signal.SIGCONT)
        self.pause()
        return calls

    def crash(self):
        """The machine loses power. Its gateway is the first to stop, and its last commits have not reached the standby."""
        signal_all([self.procs["gateway-1"].pid], signal.SIGSTOP)
        time.sleep(0.05)
        self.stop("coordinator", "gateway-1", "node-0")
        self.as_postgres("pg_ctl", "-D", self.pg, "-m", "immediate", "stop")
        self.pg = self.standby

    def lag(self):
        """From now on the standby gets nothing."""
        for statement in "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()":
            self.as_postgres("psql", "-h", "127.0.0.1", "-p", "5433", "-c", statement)
        time.sleep(0.3)

    def promote(self):
        self.as_postgres("pg_ctl", "-D", self.standby, "-w", "promote")
        self.old_ledger, self.ledger = self.ledger, self.ledger.replace("5432", "5433")
        self.spawn("coordinator-1", "coordinator", "--ledger", self.ledger, "--listen", "127.0.0.1:7411", "--secret-file", self.secret, *any_grace())
        until("the standby to serve", lambda: self.put(os.urandom(100)))
        say("the old machine is away, and its standby serves")

    def wake(self):
        say("the old machine wakes")
        signal_all(self.first, signal.SIGCONT)
        time.sleep(0.5)
        signal_all(self.rest[:1], signal.SIGCONT)
        time.sleep(0.3)
        signal_all(self.rest, signal.SIGCONT)

    def catches_up(self, seconds=12):
        """Whether the new ledger has caught up by itself."""
        try:
            until("a catch-up", lambda: "has caught up" in self.log("coordinator-1"), seconds)
        except SetUp:
            pass
        for line in self.log("coordinator-1").splitlines():
            if "recovery::" in line:
                print("      |", line.split("unattended: ")[-1][:200], flush=True)
        return "has caught up" in self.log("coordinator-1")

    def serves(self, seconds=40):
        return until("an upload", lambda: self.put(os.urandom(100)), seconds)


class Lagging(TwoCopies):
    """The old machine has the ledger, a coordinator and gateway 1. It commits an edit that the spare lacks, and returns for a moment."""

    request = Fleet.request

    def start_spare(self):
        self.spawn("spare", "coordinator", "--ledger", self.ledger, "--listen", "0.0.0.0:7411", "--secret-file", self.secret, *any_grace())

    def slow_commit(self):
        """The ledger's lock stands for one."""
        lock = sqlite3.connect(f"{self.dir}/ledger/ledger.db")
        lock.execute("BEGIN IMMEDIATE")
        return lock

    def fail_over_during(self, method, path, body=b"", is_lagging=True):
        go = threading.Event()

        def pieces():
            yield body[:1]
            go.wait()
            yield body[1:]

        send = lambda: ThreadPoolExecutor().submit(self.s3, method, path, pieces() if body else b"", headers={"content-length": str(len(body))}, gateway=1)
        call = send() if body else None
        time.sleep(1)
        lock = self.slow_commit()
        call = call or send()
        go.set(), time.sleep(0.5)
        if (status := self.fail_over_with(lock, [call], is_lagging)) != [503]:
            raise SetUp(f"the edit got {status}")
        say(f"the spare serves. The old machine came back for a moment, and its {method} got 503")

    def fail_over_with(self, lock, calls, is_lagging):
        """The machine loses its link during that commit, and is paused. It returns once the spare serves, and is then shut down."""
        old, spare = f"{self.dir}/ledger/ledger.db", f"{self.dir}/spare.db"
        nft("table inet link { chain out { type filter hook output priority 0; meta skgid 4242 tcp dport 8000-8099 drop; }; }")
        nft("table inet cut { chain out { type filter hook output priority 0; ip daddr 127.0.0.1 tcp dport 7410 reject with tcp reset; }; }")
        copy = lambda: subprocess.run(["sqlite3", "-readonly", old, f"VACUUM INTO '{spare}'"], check=True)
        is_lagging and copy()
        lock.close(), time.sleep(0.2)
        paused = self.old_machine()
        [os.kill(it, signal.SIGSTOP) for it in paused]
        is_lagging or copy()
        self.ledger = f"sqlite://{spare}"
        self.start_spare()
        until("the spare to serve", lambda: self.s3("PUT", "/reels/next", b"another")[0] == 200)
        [self.s3("PUT", "/reels/next", b"take %d" % n) for n in range(6)]  # So that every node has one of its marks.
        nft("delete table inet link")
        [os.kill(it, signal.SIGCONT) for it in paused]
        statuses = [it.result()[0] for it in calls]
        time.sleep(2), self.stop("coordinator", "gateway-1")
        until("the spare to go on", lambda: self.s3("PUT", "/reels/later", b"a later one")[0] == 200, 20)
        return statuses

    def restore_and_rebuild(self, backup, *flags):
        """As docs/ledger.md has it for SQLite."""
        self.stop("spare")
        for ending in "", "-wal", "-shm":
            Path(f"{self.dir}/spare.db{ending}").unlink(missing_ok=True)
        subprocess.run(["cp", backup, f"{self.dir}/spare.db"], check=True)
        done = self.rebuild(list(self.nodes), *flags)
        done.returncode or self.start_spare()
        return done


def api(fleet, method, path, body=None, gateway=0, token=None):
    headers = {"Authorization": f"Bearer {token or fleet.token}", "Content-Type": "application/json"}
    return fleet.request(7400 + 2 * gateway, method, path, body and json.dumps(body), headers)[:2]


def main(case, tries=3):
    """A case that raises `Missed` is set up again. If it never gets further, nothing stale has been replayed, which is right."""

    def all_tries(folder):
        for nth in range(tries):
            os.mkdir(f"{folder}/{nth}")
            Fleet.tries = nth + 1
            try:
                return case(f"{folder}/{nth}")
            except Missed as why:
                say("nothing came of it:", why)
                Fleet.all.pop().close(), nft("flush ruleset")
                if CONTROL or time.time() > T0 + 140:
                    break
        return False

    run(all_tries)


def in_three_tries(case):
    """The case begins anew if the spare has heard of the old machine's commit at once, or the edit has missed its moment."""

    def tries(folder):
        for nth in range(3):
            os.mkdir(f"{folder}/{nth}")
            try:
                return case(f"{folder}/{nth}")
            except SetUp as why:
                if nth == 2:
                    raise
                say("once more:", why)
                Fleet.all.pop().close(), nft("flush ruleset")

    run(tries)
