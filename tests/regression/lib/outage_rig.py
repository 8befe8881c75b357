"""A small fleet whose links, ledger and disks can be held up or cut, with a client that never retries."""

import atexit
import datetime
import glob
import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

from base import PROGRAM, give_up, say, with_code


def until(condition, seconds, pause=0.1):
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return value

def b3(data):
    return subprocess.run(["b3sum", "--no-names"], input=data, capture_output=True, check=True).stdout.decode().strip()

class Answer:
    """status 0: no answer. cut: the body ended early."""
    def __init__(self, status, body=b"", headers=None, cut=False):
        self.status, self.body, self.headers, self.cut = status, body, headers or {}, cut
        self.ok = 200 <= status < 300 and not cut
    def json(self):
        return json.loads(self.body)
    def __repr__(self):
        return f"{self.status}{' cut' if self.cut else ''} " + ("" if 200 <= self.status < 300 else self.body[:260].decode(errors="replace"))

def request(port, method, path, body=None, headers=None, timeout=60):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        try:
            connection.request(method, path, body, headers or {})
        except (BrokenPipeError, ConnectionResetError):
            pass
        response = connection.getresponse()
        head = {k.lower(): v for k, v in response.getheaders()}
        try:
            return Answer(response.status, response.read(), head)
        except http.client.IncompleteRead as short:
            return Answer(response.status, short.partial, head, True)
        except OSError:
            return Answer(response.status, b"", head, True)
    except Exception as error:  # noqa: BLE001 - any failure is no answer
        return Answer(0, repr(error).encode())
    finally:
        connection.close()

class Cluster:
    def __init__(self, nodes=10, gateways=2, coordinators=1, ledger="sqlite", flags=(), routes=None, wrap=None, node_flags=(), gateway_flags=()):
        """routes: {name: the coordinators' addresses that it is given}. wrap: {name: a command to run it under}."""
        self.dir = tempfile.mkdtemp(prefix="shardtide-")
        os.chmod(self.dir, 0o755)
        self.procs, self.commands, self.keys, self.pg = {}, {}, {}, None
        self.routes, self.wrap, self.node_flags = routes or {}, wrap or {}, list(node_flags)
        atexit.register(self.close)
        self.secret = f"{self.dir}/secret"
        self.run("secret", self.secret)
        self.url = self.start_postgres() if ledger == "postgres" else f"sqlite://{self.dir}/ledger.db"
        self.coordinators = ",".join(f"127.0.0.1:{7410 + i}" for i in range(coordinators))
        for i in range(coordinators):
            self.define(f"c{i}", "coordinator", "--ledger", self.url, "--listen", f"127.0.0.1:{7410 + i}", "--auto-epoch", "never", *with_code(flags))
            until(lambda i=i: self.listens(7410 + i), 20) or give_up("a coordinator did not start: " + self.log(f"c{i}"))
        self.nodes = [self.add_node() for _ in range(nodes)]
        self.ports = [7500 + 2 * i for i in range(gateways)]
        for i, port in enumerate(self.ports):
            self.define(f"g{i}", "gateway", "--listen", f"127.0.0.1:{port}", "--coordinators", self.routes.get(f"g{i}", self.coordinators),
                        *(gateway_flags or ("--memory", "600MB")))
        self.admin = self.run("token", "create", "admin", "--role", "admin", "--secret-file", self.secret, "--coordinators", self.coordinators).strip()
        until(lambda: len(self.status().get("nodes", [])) == nodes, 40) or give_up("the nodes did not join")
        self.cli("epoch", "advance", "--wait").returncode == 0 or give_up("no first committee")
        until(lambda: all(request(p, "GET", "/readyz").ok for p in self.ports), 40) or give_up("the gateways are not ready")

    def listens(self, port):
        with socket.socket() as s:
            return s.connect_ex(("127.0.0.1", port)) == 0

    def run(self, *words):
        done = subprocess.run([PROGRAM, *words], capture_output=True, text=True, timeout=90, check=False)
        return done.stdout if done.returncode == 0 else give_up(f"{words[:2]}: {done.stderr}")

    def add_node(self):
        i = sum(name.startswith("n") for name in self.commands)
        self.define(f"n{i}", "node", "--data-dir", f"{self.dir}/n{i}", "--listen", f"127.0.0.1:{7600 + i}", "--domain", f"d{i}",
                    "--coordinators", self.routes.get(f"n{i}", self.coordinators), *(self.node_flags or ("--disk-kind", "flash")))
        return f"n{i}"

    def define(self, name, *words):
        self.commands[name] = [PROGRAM, *words, "--name", name, "--secret-file", self.secret, "--threads", "2"]
        self.start(name)

    def start(self, name):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen([*self.wrap.get(name, []), *self.commands[name]], stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)

    def signal(self, name, how):
        """To the process and its children."""
        if self.procs[name].poll() is None:
            os.killpg(self.procs[name].pid, how)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        self.procs[name].wait()

    def log(self, name):
        return Path(f"{self.dir}/{name}.log").read_text(errors="replace")

    def pg_tool(self, name, *words, env=None, check=True):
        folder = max(glob.glob("/usr/lib/postgresql/*/bin"), default=None) or give_up("no PostgreSQL")
        return subprocess.run([f"{folder}/{name}", *words], user="nobody", cwd="/", check=check, capture_output=True, text=True,
                              env={"PGHOST": "127.0.0.1", "PGUSER": "shardtide", "PGDATABASE": "postgres", **(env or {})})

    def start_postgres(self, env=None):
        if not self.pg:
            self.pg = f"{self.dir}/pg"
            os.mkdir(self.pg)
            shutil.chown(self.pg, "nobody")
            self.pg_tool("initdb", "-D", f"{self.pg}/data", "-U", "shardtide", "--auth=trust", "--no-sync", "--no-locale", "--wal-segsize=1")
        self.pg_tool("pg_ctl", "-D", f"{self.pg}/data", "-l", f"{self.pg}/log", "-w", "start", "-o", f"-k {self.pg} -c shared_buffers=32MB -c max_wal_size=64MB", env=env)
        return "postgres://shardtide@127.0.0.1:5432/postgres"

    def stop_postgres(self):
        self.pg_tool("pg_ctl", "-D", f"{self.pg}/data", "-m", "immediate", "-w", "stop", check=False)

    def sql(self, statement):
        if self.pg:
            return self.pg_tool("psql", "-XAtq", "-c", statement).stdout.strip()
        return subprocess.run(["sqlite3", "-readonly", "-cmd", ".timeout 5000", f"{self.dir}/ledger.db", statement], capture_output=True, text=True, check=False).stdout.strip()

    def env(self, token=None, gateways=None):
        ports = self.ports if gateways is None else [self.ports[g] if g < 100 else g for g in gateways]
        return {**os.environ, "SHARDTIDE_ENDPOINT": ",".join(f"http://127.0.0.1:{p}" for p in ports), "SHARDTIDE_TOKEN": token or self.admin}

    def cli(self, *words, token=None, gateways=None, timeout=120):
        return subprocess.run([PROGRAM, *words], env=self.env(token, gateways), capture_output=True, text=True, timeout=timeout, check=False)

    def spawn_cli(self, *words, token=None, gateways=None):
        process = subprocess.Popen([PROGRAM, *words], env=self.env(token, gateways), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True)
        self.procs[f"cli{len(self.procs)}"] = process
        return process

    def token(self, name, role="write"):
        done = self.cli("token", "create", name, "--role", role)
        return done.stdout.strip() if done.returncode == 0 else give_up(done.stderr)

    def http(self, gateway, method, path, body=None, token=None, headers=None, timeout=60):
        head = {"Authorization": f"Bearer {token or self.admin}", **(headers or {})}
        if isinstance(body, dict):
            body, head["Content-Type"] = json.dumps(body), "application/json"
        return request(self.ports[gateway], method, path, body, head, timeout)

    def status(self):
        for gateway in range(len(self.ports)):
            if (answer := self.http(gateway, "GET", "/v1/status", timeout=5)).ok:
                return answer.json()
        return {}

    def s3(self, gateway, method, path, body=b"", query=None, headers=None, timeout=60):
        if not self.keys:
            lines = self.cli("token", "s3").stdout.replace("export ", "").split()
            self.keys = {k: v.strip("'\"") for k, _, v in (line.partition("=") for line in lines)}
        port, stamp = self.ports[gateway] + 1, datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")
        head = {"host": f"127.0.0.1:{port}", "x-amz-date": stamp, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), **(headers or {})}
        query = "&".join(f"{k}={urllib.parse.quote(str(v), safe='')}" for k, v in sorted((query or {}).items()))
        names, scope = ";".join(sorted(head)), f"{stamp[:8]}/us-east-1/s3/aws4_request"
        canonical = "\n".join([method, path, query, *(f"{k}:{head[k]}" for k in sorted(head)), "", names, head["x-amz-content-sha256"]])
        key = ("AWS4" + self.keys["AWS_SECRET_ACCESS_KEY"]).encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            key = hmac.new(key, part.encode(), "sha256").digest()
        head["Authorization"] = f"AWS4-HMAC-SHA256 Credential={self.keys['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
        return request(port, method, path + ("?" + query if query else ""), body, head, timeout)

    def close(self):
        for name in list(self.procs):
            self.kill(name)
        if self.pg:
            self.stop_postgres()
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for log in glob.glob(f"{self.dir}/*.log"):
                shutil.copy(log, keep)
        shutil.rmtree(self.dir, ignore_errors=True)
        self.procs, self.pg = {}, None

class Proxy:
    """A TCP link that can be made to hold back what is sent, in either direction, and to deliver it later."""
    def __init__(self, port, target):
        self.target, self.up, self.down, self.delay = target, threading.Event(), threading.Event(), 0
        self.up.set(), self.down.set()
        self.links = []
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            ends = [near, far]
            self.links.append(ends)
            for s in ends:
                s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            done = []
            threading.Thread(target=self.pump, args=(near, far, self.up, done, ends), daemon=True).start()
            threading.Thread(target=self.pump, args=(far, near, self.down, done, ends), daemon=True).start()

    def pump(self, source, sink, gate, done, ends):
        try:
            while data := source.recv(1 << 16):
                gate.wait()
                if self.delay:
                    time.sleep(self.delay)
                sink.sendall(data)
            gate.wait()
            time.sleep(0.2)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            time.sleep(0.2)
            gate.wait()
            try:
                sink.shutdown(socket.SHUT_WR)
            except OSError:
                pass
        done.append(1)
        if len(done) == 2:
            source.close(), sink.close()
            if ends in self.links:
                self.links.remove(ends)

    def reset(self):
        for ends in list(self.links):
            for s in ends:
                try:
                    s.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

    def heal(self):
        self.delay = 0
        self.up.set(), self.down.set()


class WithClock(Cluster):
    """PostgreSQL's clock can be set, to so many seconds ahead."""
    def set_clock(self, seconds):
        Path(self.dir + "/clock.new").write_text(f"{seconds:+}\n")
        os.rename(self.dir + "/clock.new", self.dir + "/clock")

    def start_postgres(self):
        library = next(iter(glob.glob("/usr/lib/*/faketime/libfaketime.so.1")), None) or give_up("no libfaketime")
        self.set_clock(0)
        return super().start_postgres({"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": self.dir + "/clock", "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})


READS, WRITES = "pread64,preadv,preadv2", "pwrite64,pwritev,pwritev2,fallocate,ftruncate,fsync,fdatasync"

def fail(cluster, node, calls, effect="error=EIO"):
    """As the drill's no-reads and no-writes do. It lasts until the cluster's process of the returned name is killed."""
    name, pid = f"fault{len(cluster.procs)}", cluster.procs[node].pid
    cluster.procs[name] = subprocess.Popen(f"strace -f -qq -o /dev/null -p {pid} -e trace={calls} -e inject={calls}:{effect}".split(),
                                           stderr=subprocess.DEVNULL, start_new_session=True)
    until(lambda: "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text(), 10) or give_up("strace")
    return name

def metrics(port):
    lines = request(port, "GET", "/metrics").body.decode().splitlines()
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line[0] != "#")}

def set_flag(cluster, name, flag, value):
    words = cluster.commands[name]
    words[words.index(flag) + 1] = value

def lose_three_disks(cluster, stop):
    """Three disks of ten fail every read and write, or with `stop` their nodes die. The operator replaces them."""
    for node in cluster.nodes[:3]:
        cluster.kill(node) if stop else fail(cluster, node, f"{READS},{WRITES}")
        cluster.add_node()
    def noticed():
        nodes = cluster.status().get("nodes", [])
        return len(nodes) == 13 and sum(node["fault"] in ("silent", "read_errors") for node in nodes) == 3
    until(noticed, 40) or give_up("the faults did not show")
    time.sleep(4)
    cluster.cli("retire", *cluster.nodes[:3]).returncode == 0 or give_up("retire")
    done = cluster.cli("epoch", "advance", "--supersede")
    done.returncode == 0 or give_up(done.stderr)
    say("three disks have failed, and their nodes have been replaced")
