#!/usr/bin/env python3
"""The ledger's authority is in the machine's bundle, beside a certificate that is cut short. Release 0.2.0 passes over that one. After the
upgrade the coordinator trusts none of the bundle, and never reaches its ledger. CONTROL=1 leaves the malformed one out."""

import os
import shutil
import ssl
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from outage_rig import Cluster, until


class OnlyALedger(Cluster):
    def certify(self, name, *flags):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", f"{name}.key", "-out", f"{name}.crt",
                        "-subj", f"/CN={name}", *flags], cwd=f"{self.pg}/data", check=True, capture_output=True)

    def define(self, name, *_):
        self.certify("ca")
        self.certify("server", "-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE")
        shutil.chown(f"{self.pg}/data/server.key", "nobody")
        self.sql("ALTER SYSTEM SET ssl = on")
        self.stop_postgres()
        self.start_postgres()

        authority, bundle = Path(self.pg, "data/ca.crt").read_text(), Path(self.dir, "bundle.pem")
        malformed = ssl.DER_cert_to_PEM_cert(ssl.PEM_cert_to_DER_cert(authority)[:-48])
        bundle.write_text(authority + malformed * (not CONTROL))
        os.environ["SSL_CERT_FILE"] = str(bundle)
        super().define(name, "coordinator", "--ledger", "postgres://shardtide@127.0.0.1:5432/postgres?sslmode=verify-full", "--listen", "127.0.0.1:7410")
        until(lambda: self.listens(7410) or "invalid peer certificate" in self.log(name), 60) or give_up(f"the coordinator says: {self.log(name)}")
        say("the coordinator:", self.log(name).strip()[-300:])
        verdict([] if self.listens(7410) else ["the coordinator can't reach its ledger"])


isolate()
OnlyALedger(ledger="postgres")
