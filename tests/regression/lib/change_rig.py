"""A fleet whose nodes are added one by one, each with its own rack, capacity and disk, for changes and space."""

import atexit
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from base import PROGRAM, give_up, isolate, say, with_code
from faultfs import Faults


class Fleet:
    def __init__(self, *flags, coordinators=1, gateways=1, disk="flash"):
        self.dir = tempfile.mkdtemp(prefix="fleet-")
        self.procs, self.specs, self.blobs, self.mounts, self.disk = {}, {}, {}, [], disk
        self.next_host, self.token = 1, None
        atexit.register(self.close)
        self.secret = f"{self.dir}/secret"
        subprocess.run([PROGRAM, "secret", self.secret], check=True, capture_output=True)
        self.coordinators = ",".join(f"127.0.0.1:{7410 + i}" for i in range(coordinators))
        self.ports = [7400 + 2 * i for i in range(gateways)]
        self.ledger, self.pg = f"sqlite://{self.dir}/ledger.db", None
        if os.environ.get("POSTGRES") == "1":
            self.start_postgres()
        for i in range(coordinators):
            self.specs[f"coordinator{i}"] = ["coordinator", "--ledger", self.ledger, "--listen",
                f"127.0.0.1:{7410 + i}", "--secret-file", self.secret, "--threads", "2", *map(str, with_code(flags))]
            self.start(f"coordinator{i}")
            time.sleep(1)
        for i, port in enumerate(self.ports):
            self.specs[f"gateway{i}"] = ["gateway", "--coordinators", self.coordinators, "--listen", f"127.0.0.1:{port}",
                "--secret-file", self.secret, "--threads", "3", "--memory", "1GB"]
            self.start(f"gateway{i}")
        for _ in range(30):
            made = subprocess.run([PROGRAM, "token", "create", "admin", "--role", "admin", "--secret-file", self.secret,
                "--coordinators", self.coordinators], capture_output=True, text=True, check=False)
            if made.returncode == 0:
                self.token = made.stdout.strip()
                return
            time.sleep(0.5)
        give_up("no token: " + made.stderr)

    def postgres(self, program, *args):
        found = subprocess.run(f"ls /usr/lib/postgresql/*/bin/{program}", shell=True, capture_output=True, text=True, check=False).stdout.split()[-1]
        return subprocess.run(["runuser", "-u", "postgres", "--", found, "-D", self.pg, *args], cwd="/", stdout=subprocess.DEVNULL, timeout=120, check=False)

    def start_postgres(self):
        self.pg, self.ledger = f"{self.dir}/pg", "postgres://postgres@127.0.0.1:5432/postgres?sslmode=disable"
        os.chmod(self.dir, 0o755), os.mkdir(self.pg), shutil.chown(self.pg, "postgres")
        self.postgres("initdb", "-A", "trust", "--no-sync")
        with open(f"{self.pg}/postgresql.conf", "a") as settings:
            settings.write("unix_socket_directories = ''\nshared_memory_type = mmap\ndynamic_shared_memory_type = mmap\n")
        self.postgres("pg_ctl", "-l", f"{self.pg}/log", "start")

    def close(self):
        if self.pg:
            self.postgres("pg_ctl", "-m", "immediate", "stop")
        for proc in self.procs.values():
            proc.kill()
        for proc in self.procs.values():
            proc.wait()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount], capture_output=True, check=False)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            subprocess.run(f"cp {self.dir}/*.log {os.environ['KEEP_LOGS']}/", shell=True, capture_output=True, check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def data(self, name):
        return f"{self.dir}/{name}"

    def start(self, name):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen([PROGRAM, *self.specs[name]], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=log)

    def kill(self, name, sig=signal.SIGKILL):
        proc = self.procs.pop(name)
        proc.send_signal(sig)
        proc.wait()

    def signal(self, name, sig):
        self.procs[name].send_signal(sig)

    def wipe(self, name):
        shutil.rmtree(self.data(name), ignore_errors=True)

    def host(self, name):
        return self.flag(name, "--listen").split(":")[0]

    def flag(self, name, flag):
        return self.specs[name][self.specs[name].index(flag) + 1]

    def set_flag(self, name, flag, value):
        self.specs[name][self.specs[name].index(flag) + 1] = value

    def new_host(self):
        self.next_host += 1
        return f"127.0.{1 + self.next_host // 250}.{1 + self.next_host % 250}"

    def new_secret(self, name):
        path = f"{self.dir}/{name}.secret"
        if os.path.exists(path):
            os.remove(path)
        subprocess.run([PROGRAM, "secret", "node", name, path, "--secret-file", self.secret], check=True, capture_output=True)
        return path

    def add(self, name, domain=None, capacity="100GB", tmpfs=None, host=None, port=7420):
        """A new node with a secret of its own, on an address of its own."""
        host = host or self.new_host()
        if tmpfs:
            os.makedirs(self.data(name))
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={tmpfs}", "small", self.data(name)], check=True)
            self.mounts.append(self.data(name))
        self.specs[name] = ["node", "--name", name, "--data-dir", self.data(name), "--coordinators", self.coordinators,
            "--listen", f"{host}:{port}", "--metrics", f"{host}:{port + 100}", "--domain", domain or name, "--disk-kind", self.disk,
            "--secret-file", self.new_secret(name), "--threads", "2"] + (["--capacity", capacity] if capacity else [])
        self.start(name)

    def cli(self, *args, timeout=200):
        env = dict(os.environ, SHARDTIDE_TOKEN=self.token, SHARDTIDE_ENDPOINT=",".join(f"http://127.0.0.1:{p}" for p in self.ports))
        try:
            done = subprocess.run([PROGRAM, *map(str, args)], env=env, capture_output=True, text=True, timeout=timeout, check=False)
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, (done.stdout if done.returncode == 0 else done.stdout + done.stderr).strip()

    def must(self, *args, **more):
        code, out = self.cli(*args, **more)
        if code:
            give_up(f"{args}: exit {code}: {out}")
        return out

    def http(self, method, path, body=None, port=None, timeout=60):
        link = http.client.HTTPConnection("127.0.0.1", port or random.choice(self.ports), timeout=timeout)
        try:
            link.request(method, path, body, {"Authorization": f"Bearer {self.token}", **({"Content-Type": "application/json"} if method == "POST" else {})})
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            link.close()

    def status(self):
        for _ in range(60):
            code, body = self.http("GET", "/v1/status")
            if code == 200:
                return json.loads(body)
            time.sleep(0.5)
        give_up(f"no status: {code} {body}")

    def nodes(self):
        return {node["name"]: node for node in self.status()["nodes"]}

    def until(self, test, seconds, what=None):
        end = time.time() + seconds
        while time.time() < end:
            status = self.status()
            if test(status):
                return status
            time.sleep(0.2)
        if what:
            give_up(f"{what}\n{self.cli('status')[1]}")

    def joined(self, names):
        well = lambda status: set(names) <= {n["name"] for n in status["nodes"] if not n["fault"] and n["free_bytes"] is not None}
        self.until(well, 60, "the nodes did not join")

    def found(self):
        self.joined([name for name, spec in self.specs.items() if spec[0] == "node"])
        self.must("epoch", "advance", "--wait")
        for port in self.ports:
            for _ in range(100):
                if self.http("GET", "/readyz", port=port)[0] == 200:
                    break
                time.sleep(0.2)

    def put(self, size):
        data = os.urandom(size)
        code, body = self.http("PUT", "/v1/blobs", data)
        if code in (200, 201):
            self.blobs[json.loads(body)["id"]] = hashlib.sha256(data).hexdigest()
        return code, body

    def preload(self, count, size):
        with ThreadPoolExecutor(3) as pool:
            for code, body in pool.map(lambda _: self.put(size), range(count)):
                if code != 201:
                    give_up(f"an upload got {code} {body}")

    def get(self, id):
        """200 only for the right bytes, and -1 for wrong ones."""
        want = self.blobs.get(id)
        code, body = self.http("GET", f"/v1/blobs/{id}")
        return (-1 if code == 200 and want and hashlib.sha256(body).hexdigest() != want else code), body

    def read_all(self):
        tally = {}
        with ThreadPoolExecutor(4) as pool:
            for code, _ in pool.map(self.get, list(self.blobs)):
                tally[code] = tally.get(code, 0) + 1
        return tally

    def metrics(self, name):
        host, port = self.flag(name, "--metrics").split(":")
        link = http.client.HTTPConnection(host, int(port), timeout=5)
        link.request("GET", "/metrics")
        lines = link.getresponse().read().decode().splitlines()
        return {k: float(v) for k, v in (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")}


LARGE = 12_000_000  # About 2.8% of the fleet.


def small_fleet(nodes=10, capacity="100MB"):
    isolate()
    F = Fleet("--auto-epoch", "never", "--shards", 110 if nodes == 11 else 100, "--tolerate", 11 if nodes == 11 else 10)
    for i in range(nodes):
        F.add(f"n{i}", capacity=capacity)
    F.found()
    F.must("retention", "--grace", "0s")
    return F


def fill_up(F, most):
    """Uploads large blobs until one is refused. Gives how many were saved, and the last answer."""
    for count in range(most):
        if (F.status()["bytes"] + 0.0) / LARGE >= 26 or F.nodes()["n0"]["stored_bytes"] > 0.75 * F.nodes()["n0"]["capacity"]:
            time.sleep(5)
        code, body = F.put(LARGE)
        if code != 201:
            return count, code, body
    return most, code, body


def show(F, when):
    status = F.status()
    node = status["nodes"][0]
    say(f"{when}: {status['blobs']} blobs of {status['bytes'] / 1e6:.1f} MB; fill {status['fill']:.0%};",
        f"a node stores {node['stored_bytes'] / 1e6:.1f} MB of {node['capacity'] / 1e6:.0f}, and calls {node['condemned_bytes'] / 1e6:.1f} MB of it condemned")
    return status


class Disk(Faults):
    """The data directory of a node that has yet to be added, behind faultfs."""

    def __init__(self, fleet, name, size=None):
        folder = fleet.data(name)
        backing = folder + ".backing"
        os.mkdir(folder)
        os.mkdir(backing)
        if size:
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small", backing], check=True)
            fleet.mounts.append(backing)
        super().__init__(fleet.dir, backing, folder + ".control", folder, lambda it: fleet.procs.update({name + "-disk": it}))
        fleet.mounts.insert(0, folder)

    def used(self):
        return int(subprocess.run(["du", "-sk", self.backing], capture_output=True, text=True, check=False).stdout.split()[0]) * 1024
