"""A small fleet that is started a process at a time, as the README's "A real fleet" is, on loopback addresses."""

import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from base import PROGRAM, any_grace, give_up, say, with_code
from s3_client import S3


def until(what, is_so, seconds=60, fatal=True):
    deadline = time.time() + seconds
    while time.time() < deadline:
        if found := is_so():
            return found
        time.sleep(0.2)
    if fatal:
        give_up(f"waited in vain for {what}")


def request(address, token, method, path, body=None, timeout=60):
    """Gives the status and the body. The status is 0 if there was no whole answer."""
    try:
        link = http.client.HTTPConnection(address.removeprefix("http://"), timeout=timeout)
        link.request(method, path, body, {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
        answer = link.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()


def scratch():
    top = tempfile.mkdtemp(prefix="shardtide-")
    atexit.register(lambda: os.environ.get("KEEP") or shutil.rmtree(top, ignore_errors=True))
    return top


def run(*words, endpoint=None, token=None, program=None, check=False, timeout=280):
    env = {k: v for k, v in os.environ.items() if not k.startswith("SHARDTIDE_") and "proxy" not in k.lower()}
    env |= {k: v for k, v in (("SHARDTIDE_ENDPOINT", endpoint), ("SHARDTIDE_TOKEN", token)) if v}
    done = subprocess.run([program or PROGRAM, *map(str, words)], env=env, capture_output=True, text=True, timeout=timeout, check=False)
    if check and done.returncode:
        give_up(f"`shardtide {' '.join(map(str, words))}` exited with {done.returncode}: {done.stderr.strip()}")
    return done


class Fleet:
    def __init__(self, nodes=10, coordinators=1, gateways=1, flags=(), net=1, gateway_flags=("--memory", "400MB", "--threads", 2), program=None, own_secrets=True, secret=None):
        self.dir, self.program, self.net, self.flags = scratch(), program or PROGRAM, net, list(flags)
        self.gateway_flags = gateway_flags
        self.own_secrets, self.running, self.token, self.domains = own_secrets, {}, None, {}
        self.nodes = [f"s{it}-0" for it in range(nodes)]
        self.coordinators = {f"c{it}": f"127.{net}.1.{it + 1}:7410" for it in range(coordinators)}
        self.gateways = {f"g{it}": f"127.{net}.2.{it + 1}:7400" for it in range(gateways)}
        self.secret, self.ledger = f"{self.dir}/secret", f"sqlite://{self.dir}/ledger/ledger.db"
        os.mkdir(f"{self.dir}/ledger")
        shutil.copy(secret, self.secret) if secret else self.cli("secret", self.secret)
        atexit.register(self.stop_all, signal.SIGKILL)

    def cli(self, *words, check=True, token=None):
        endpoint = ",".join(f"http://{it}" for it in self.gateways.values())
        return run(*words, endpoint=endpoint, token=token or self.token, program=self.program, check=check)

    def address(self, node):
        return f"127.{self.net}.3.{self.nodes.index(node) + 1}:7420"

    def join(self):
        return ["--secret-file", self.secret, "--coordinators", ",".join(self.coordinators.values())]

    def start(self, name, *more, ledger=None, data=None, listen=None, label=None, secret=None):
        if name in self.coordinators:
            words = ["coordinator", "--secret-file", secret or self.secret, "--ledger", ledger or self.ledger,
                     "--listen", self.coordinators[name], "--threads", 2, *with_code(self.flags), *any_grace(self.program)]
        elif name in self.gateways:
            words = ["gateway", *self.join(), "--listen", self.gateways[name], *self.gateway_flags]
        else:
            if not secret and self.own_secrets:
                secret = f"{self.dir}/{name}.secret"
                self.cli("secret", "node", name, secret, "--secret-file", self.secret, *["--renew"] * os.path.exists(secret))
            data = data or f"{self.dir}/{name}"
            os.makedirs(data, exist_ok=True)
            words = ["node", "--secret-file", secret or self.secret, *self.join()[2:], "--data-dir", data, "--listen", listen or self.address(name),
                     "--threads", 1, "--disk-kind", "flash", *([] if "--config" in more else ["--domain", self.domains.get(name, name)])]
        label = label or name
        with open(f"{self.dir}/{label}.log", "a") as log:
            words = [self.program, *map(str, words), "--name", name, *map(str, more)]
            self.running[label] = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def log(self, name):
        return Path(f"{self.dir}/{name}.log").read_text()

    def stop(self, *names, how=signal.SIGTERM):
        stopping = [self.running.pop(it) for it in names if it in self.running]
        for it in stopping:
            it.send_signal(how)
        for it in stopping:
            it.wait(60)

    def stop_all(self, how=signal.SIGTERM):
        for group in (self.gateways, self.nodes, list(self.running)):
            self.stop(*group, how=how)

    def start_all(self):
        for name in [*self.coordinators, *self.nodes, *self.gateways]:
            self.start(name)

    def status(self):
        for gateway in self.gateways.values():
            code, body = request(gateway, self.token, "GET", "/v1/status")
            if code == 200:
                return json.loads(body)

    def is_ready(self, gateway):
        return request(self.gateways[gateway], "", "GET", "/readyz")[0] == 200

    def found(self):
        self.start_all()
        self.token = self.cli("token", "create", "admin", "--role", "admin", *self.join()).stdout.strip()
        until("the nodes", lambda: len((self.status() or {}).get("nodes", [])) == len(self.nodes))
        self.cli("epoch", "advance", "--wait")
        until("the gateways", lambda: all(map(self.is_ready, self.gateways)))
        return self

    def settle(self, seconds=90):
        until("a whole margin", lambda: (it := self.status()) and not it["changing"] and it["margin_shards"] == it["tolerate"], seconds)

    def put(self, data, gateway="g0"):
        code, body = request(self.gateways[gateway], self.token, "PUT", "/v1/blobs", data)
        return json.loads(body) if code in (200, 201) else give_up(f"an upload got {code}: {body}")

    def get(self, blob, gateway="g0"):
        return request(self.gateways[gateway], self.token, "GET", f"/v1/blobs/{blob}")

    def peak_megabytes(self, name):
        return int(Path(f"/proc/{self.running[name].pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024 // 10**6

    def s3(self, method, path, body=b""):
        key = json.loads(request(self.gateways["g0"], self.token, "GET", "/v1/access-key")[1])
        done = subprocess.run(
            ["curl", "-s", "--noproxy", "*", "-m", "60", "-X", method, "-w", "%{http_code}", "--aws-sigv4", "aws:amz:us-east-1:s3",
             "-u", f"{key['access_key']}:{key['secret_key']}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
             *(["--data-binary", "@-"] if method == "PUT" else []), f"http://{self.gateways['g0'][:-1]}1{path}"], input=body, capture_output=True, check=False)
        return int(done.stdout[-3:]), done.stdout[:-3]

    def s3_client(self, gateway="g0", token=None):
        key = json.loads(request(self.gateways[gateway], token or self.token, "GET", "/v1/access-key")[1])
        return S3("http://" + self.gateways[gateway].replace(":7400", ":7401"), (key["access_key"], key["secret_key"]))


def lose_ledger(fleet, backup=None):
    """Stops everything, loses the ledger, restores a backup if there is one, and starts the nodes' turn."""
    fleet.stop_all(signal.SIGKILL)
    for name in os.listdir(f"{fleet.dir}/ledger"):
        os.remove(f"{fleet.dir}/ledger/{name}")
    if backup:
        shutil.copy(backup, f"{fleet.dir}/ledger/ledger.db")


def back_up(fleet, name):
    import sqlite3
    db = sqlite3.connect(f"file:{fleet.dir}/ledger/ledger.db?mode=ro", uri=True)
    db.execute(f"VACUUM INTO '{fleet.dir}/{name}'")
    db.close()
    return f"{fleet.dir}/{name}"


def rebuild(fleet, nodes, *flags):
    for node in nodes:
        if node not in fleet.running:
            fleet.start(node)
    time.sleep(2)
    done = fleet.cli("ledger", "rebuild", "--ledger", fleet.ledger, "--secret-file", fleet.secret, "--nodes", ",".join(map(fleet.address, nodes)), *flags, check=False)
    say(f"`ledger rebuild {' '.join(flags)}` exits with {done.returncode}:\n{done.stderr}{done.stdout}")
    return done
