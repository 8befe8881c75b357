"""The ledger's database, and what an administrator or a crash can do to it."""

import contextlib
import os
import shutil
import signal
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

from .cluster import wait_for
from .processes import signalled
from .web import exchange

BIN = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)


class Sqlite:
    flags = ()

    def __init__(self, cluster):
        self.cluster, self.file = cluster, cluster.folder / "ledger" / "ledger.db"

    def back_up(self, to):
        with contextlib.closing(sqlite3.connect(self.file)) as database:
            database.execute("VACUUM INTO ?", [str(to)])

    def restore(self, backup):
        for path in self.file.parent.glob("ledger.db*"):
            path.unlink()
        backup.rename(self.file)

    def restore_in_use(self, backup):
        """As `.restore` does."""
        with contextlib.closing(sqlite3.connect(backup)) as old, contextlib.closing(sqlite3.connect(self.file, timeout=30)) as database:
            old.backup(database)
        backup.unlink()

    @contextlib.contextmanager
    def locked(self):
        """A coordinator that is frozen meanwhile doesn't hold the lock."""
        with contextlib.closing(sqlite3.connect(self.file, timeout=30)) as database:
            database.execute("BEGIN IMMEDIATE")
            yield
            time.sleep(0.1)  # For the signal to arrive.

    @contextlib.contextmanager
    def away(self):
        coordinators = self.cluster.names("coordinator")
        self.cluster.kill(*coordinators)
        yield
        self.cluster.start(*coordinators)

    def close(self):
        pass


class Postgres:
    URL = "postgres://shardtide@127.0.0.1:5432/postgres"
    flags = ("--ledger", URL)

    def __init__(self, cluster):
        self.record, self.folder = cluster.record, tempfile.mkdtemp(prefix="promises-postgres-")
        # PostgreSQL won't run as root.
        self.user = "nobody" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(self.folder, self.user)
        self.as_server("initdb", "--no-sync", "--auth=trust", "--username=shardtide")
        self.start()

    def as_server(self, tool, *args):
        command = [BIN / tool, "-D", self.folder, *args]
        subprocess.run(command, user=self.user, cwd=self.folder, stdout=subprocess.DEVNULL, check=True)

    def start(self):
        self.as_server("pg_ctl", "start", "--log=log", "-o", "-c unix_socket_directories=")

    def crash(self):
        self.as_server("pg_ctl", "stop", "--mode=immediate")

    def back_up(self, to):
        subprocess.run([BIN / "pg_dump", "--format=custom", f"--file={to}", self.URL], check=True)

    def restore(self, backup, tries=1):
        options = ["--single-transaction", "--clean", "--if-exists"]
        done = subprocess.run([BIN / "pg_restore", *options, "--dbname", self.URL, backup], stderr=subprocess.PIPE, text=True)
        print(done.stderr, end="", flush=True)
        if tries > 1 and "deadlock detected" in done.stderr:
            return self.restore(backup, tries - 1)
        done.check_returncode()
        backup.unlink()

    def restore_in_use(self, backup):
        """With coordinators at work it may end in a deadlock, and then it has changed nothing."""
        self.restore(backup, tries=5)

    locked = contextlib.nullcontext

    @contextlib.contextmanager
    def away(self):
        self.record.add("signal", signal="SIGQUIT", names=["postgres"])
        self.crash()
        try:
            yield
        finally:
            self.start()

    def close(self):
        self.crash()
        shutil.rmtree(self.folder)


class Standby:
    """A copy of a server's files, which takes its place."""

    def __init__(self, server):
        self.server = server

    def back_up(self, to):
        subprocess.run([BIN / "pg_basebackup", "--checkpoint=fast", f"--pgdata={to}", f"--dbname={self.server.URL}"], check=True)

    def restore_in_use(self, backup):
        self.server.crash()
        shutil.rmtree(self.server.folder)
        shutil.move(backup, self.server.folder)
        if self.server.user:
            subprocess.run(["chown", "-R", self.server.user, self.server.folder], check=True)
        self.server.start()


class Patroni(Postgres):
    """The three servers of `ha-ledger`. To be away is for the primary to freeze until another has taken over."""

    def __init__(self, cluster):
        self.record, self.folder = cluster.record, Path(tempfile.mkdtemp(prefix="promises-patroni-"))
        self.logs = cluster.folder / "logs"
        self.script = subprocess.Popen([Path(__file__).parents[1] / "ha-ledger", self.folder], stdout=subprocess.PIPE, text=True)
        url = self.script.stdout.readline().strip()
        self.flags, self.URL = ("--ledger", url), f"{url}?target_session_attrs=read-write&connect_timeout=2"

    def query(self, sql):
        return subprocess.run([BIN / "psql", self.URL, "-Atc", sql], capture_output=True, text=True).stdout.strip()

    def has_an_heir(self):
        """Patroni promotes only a standby that it has itself written down as synchronous."""
        net = (self.folder / "net").read_text().strip()
        answer = exchange(f"http://{net}.1{self.primary() or 1}:8008", "GET", "/cluster", {})
        return answer.ok and sorted(member["role"] for member in answer.json()["members"]) == ["leader", "replica", "sync_standby"]

    def primary(self):
        return self.query("SELECT host(inet_server_addr())")[-1:]

    @contextlib.contextmanager
    def away(self):
        wait_for("a standby that can take over", self.has_an_heir)
        old = self.primary()
        patroni, postmaster = ((self.folder / name).read_text().split()[0] for name in (f"server-{old}.pid", f"server-{old}/postmaster.pid"))
        pids = [patroni, postmaster, *subprocess.check_output(["pgrep", "-P", postmaster], text=True).split()]
        self.signal(signal.SIGSTOP, pids)
        try:
            yield
            wait_for("a failover", lambda: self.primary() not in ("", old))
        finally:
            self.signal(signal.SIGCONT, pids)

    def signal(self, number, pids):
        self.record.add("signal", signal=number.name, names=["primary"])
        with signalled(number, [(int(pid), self.folder) for pid in pids]):
            pass

    def close(self):
        self.script.terminate()
        self.script.wait()
        for log in self.folder.glob("*.log"):
            shutil.copy(log, self.logs)
        shutil.rmtree(self.folder, ignore_errors=True)


KINDS = {"sqlite": Sqlite, "postgres": Postgres, "patroni": Patroni}
