#!/usr/bin/env python3
"""The ledger is on the coordinator's machine, with a self-signed certificate from `openssl req -x509`. The URL has `sslmode=require`, and names
that certificate in `sslrootcert`. `psql` and release 0.2.0 connect, and so must the coordinator. CONTROL=1 leaves `sslrootcert` out."""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from outage_rig import Cluster, until


class OnlyALedger(Cluster):
    def define(self, name, *_):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "server.key", "-out", "server.crt",
                        "-subj", "/CN=ledger", "-addext", "subjectAltName=IP:127.0.0.1"], cwd=f"{self.pg}/data", check=True, capture_output=True)
        shutil.chown(f"{self.pg}/data/server.key", "nobody")
        self.sql("ALTER SYSTEM SET ssl = on")
        self.stop_postgres()
        self.start_postgres()

        url = "postgres://shardtide@127.0.0.1:5432/postgres?sslmode=require" + f"&sslrootcert={self.pg}/data/server.crt" * (not CONTROL)
        self.pg_tool("psql", url, "-c", "SELECT 1", check=False).returncode == 0 or give_up("psql doesn't connect")
        super().define(name, "coordinator", "--ledger", url, "--listen", "127.0.0.1:7410")
        until(lambda: self.listens(7410) or "invalid peer certificate" in self.log(name), 60) or give_up("the coordinator says nothing")
        say("the coordinator:", self.log(name).strip()[-200:])
        verdict([] if self.listens(7410) else ["the coordinator can't reach its ledger"])


isolate()
OnlyALedger(ledger="postgres")
