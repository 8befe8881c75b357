"""The ledger's database, and what an administrator or a crash can do to it."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import tempfile
from pathlib import Path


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
        self.bin = max(Path("/usr/lib/postgresql").glob("*/bin"))
        # PostgreSQL won't run as root.
        self.user = "nobody" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(self.folder, self.user)
        self.as_server("initdb", "--no-sync", "--auth=trust", "--username=shardtide")
        self.start()

    def as_server(self, tool, *args):
        command = [self.bin / tool, "-D", self.folder, *args]
        subprocess.run(command, user=self.user, cwd=self.folder, stdout=subprocess.DEVNULL, check=True)

    def start(self):
        self.as_server("pg_ctl", "start", "--log=log", "-o", "-c unix_socket_directories=")

    def crash(self):
        self.as_server("pg_ctl", "stop", "--mode=immediate")

    def back_up(self, to):
        subprocess.run([self.bin / "pg_dump", "--format=custom", f"--file={to}", self.URL], check=True)

    def restore(self, backup):
        subprocess.run([self.bin / "pg_restore", "--clean", "--if-exists", "--dbname", self.URL, backup], check=True)
        backup.unlink()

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


KINDS = {"sqlite": Sqlite, "postgres": Postgres}
