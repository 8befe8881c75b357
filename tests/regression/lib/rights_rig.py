"""A small local cluster whose days can pass, and whose second gateway can be cut off from the coordinators.

Days are stood for by moving the stopped ledger's clock on, and by starting every process with the matching date.
"""

import json
import os
import subprocess
import time
from pathlib import Path

import s3_rig
import token_rig
from base import PROGRAM

DAY = 86400


class Cluster(token_rig.Cluster):
    def __init__(self, *flags, days_ago=0):
        s3_rig.isolate()
        self.set_date(days_ago)
        s3_rig.Cluster.__init__(self, "--code", "grid", "--nodes", "10", "--shards", "50", "--tolerate", "10", *flags)

    def set_date(self, days_ago):
        self.days_ago = days_ago
        for name in ("LD_PRELOAD", "FAKETIME", "FAKETIME_DONT_FAKE_MONOTONIC"):
            os.environ.pop(name, None)
        if days_ago:
            os.environ.update(s3_rig.clock(f"-{days_ago}d"))

    def pass_days(self, days):
        self.must("local", "down", "--dir", self.dir)
        ledger = f"{self.dir}/ledger/ledger.db"
        subprocess.run(["sqlite3", ledger, f"UPDATE head SET clock_ms = clock_ms + {days * DAY * 1000}"], check=True)
        self.set_date(self.days_ago - days)
        self.must("local", "up", "--dir", self.dir, "--detach")
        self.await_ready()

    def s3_of(self, token=None, gateway=0):
        """A plain S3 client that has the cluster's date."""
        client = self.client(gateway, self.key_of(token) if token else None)
        client.ahead = -self.days_ago * DAY
        return client

    def set_rules(self, bucket, *rules):
        import base64
        import hashlib
        body = "<LifecycleConfiguration>" + "".join(f"<Rule><Status>Enabled</Status>{it}</Rule>" for it in rules) + "</LifecycleConfiguration>"
        md5 = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
        return self.s3_of().must("PUT", f"/{bucket}", body.encode(), {"lifecycle": ""}, {"content-md5": md5})

    def lines(self, *args, token=None):
        return [json.loads(line) for line in self.must(*args, "--json", token=token).splitlines()]

    def usage(self):
        """By `bucket:NAME`, `group:NAME` and `token:NAME`."""
        accounts = json.loads(self.api("GET", "/v1/usage").body)["accounts"]
        flat = lambda it: {**it, **it.get("account", {}), **it.get("usage", {})}
        return {f"{it['kind']}:{it['name']}": it for it in map(flat, accounts)}

    def set_apart(self, gateway=1):
        """Starts that gateway again in a group of its own, by which `cut_off` tells its packets."""
        import atexit
        import signal
        name = self.named("gateway")[gateway]
        self.signal(name, signal.SIGKILL)
        time.sleep(1)
        child = subprocess.Popen([PROGRAM, "gateway", "--config", f"{self.dir}/config/{name}.toml"], group=4242,
                                 stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        atexit.register(lambda: (child.kill(), child.wait()))
        self.await_ready(gateway)
        return child

    def cut_off(self):
        """That gateway reaches no coordinator. It still reaches the nodes and its clients."""
        import tomllib
        configs = [tomllib.loads(Path(f"{self.dir}/config/{it}.toml").read_text()) for it in self.named("coordinator")]
        addresses = ", ".join(it["listen"].replace(":", " . ") for it in configs)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet cut {{ chain out {{ type filter hook output priority 0;
            meta skgid 4242 ip daddr . tcp dport {{ {addresses} }} drop; }}; }}""")

    def mend(self):
        s3_rig.mend()
