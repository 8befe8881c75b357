"""A small fleet whose ledger can be backed up, lost and rebuilt, as docs/ledger.md says."""

import datetime
import glob
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from pathlib import Path
from typing import ClassVar

from base import PROGRAM, SetUp, isolate, say, with_code
from faultfs import Faults


def until(what, test, seconds=60):
    end = time.time() + seconds
    while time.time() < end:
        try:
            found = test()
            if found:
                return found
        except (OSError, http.client.HTTPException, SetUp):
            pass
        time.sleep(0.15)
    raise SetUp(f"waited in vain for {what}")


def main(case):
    """Runs case(folder) in namespaces of its own. It returns True if the bug shows."""
    isolate()
    folder, code = tempfile.mkdtemp(), 2
    os.chmod(folder, 0o755)
    try:
        code = 1 if case(folder) else 0
        say("THE BUG SHOWS" if code else "the system behaved rightly")
    except Exception:  # noqa: BLE001 - whatever went wrong, the exit code must be 2
        traceback.print_exc()
    finally:
        for fleet in Fleet.all:
            fleet.close()
        if os.environ.get("KEEP") and code:
            say("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)


class Fleet:
    all: ClassVar = []
    COORDINATOR = "127.0.0.1:7410"

    def __init__(self, folder, nodes=20, gateways=1, flags=(), node_flags=(), postgres=False, own_secrets=True, program=None):
        Fleet.all.append(self)
        # What everything runs, but for the processes that are in `programs`.
        self.program, self.programs = program or PROGRAM, {}
        self.dir, self.flags, self.node_flags, self.gateways = folder, list(flags), list(node_flags), gateways
        self.procs, self.nodes, self.token, self.keys, self.own_secrets = {}, {}, None, {}, own_secrets
        self.mounts, self.servers, self.pg, self.coordinator_of = [], [], None, {}
        for sub in "logs", "data", "ledger":
            os.makedirs(f"{folder}/{sub}")
        self.secret = f"{folder}/secret"
        self.cli("secret", self.secret)
        self.ledger = f"sqlite://{folder}/ledger/ledger.db"
        if postgres:
            self.start_postgres()
        self.start_control()
        self.add(nodes)
        self.token = until("a token", lambda: self.token_by_secret("admin"))
        until("the nodes", lambda: len(self.status()["nodes"]) == nodes)
        self.advance()
        self.ready()

    # Processes.
    def spawn(self, name, *args, wrap=()):
        with open(f"{self.dir}/logs/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen([*wrap, self.programs.get(name, self.program), *args, "--threads", "2"], stdout=log, stderr=log, stdin=subprocess.DEVNULL)

    def start_coordinator(self, name="coordinator", wrap=()):
        self.spawn(name, "coordinator", "--ledger", self.ledger, "--listen", "0.0.0.0:7410", "--secret-file", self.secret, *with_code(self.flags), wrap=wrap)

    def start_gateway(self, n):
        self.spawn(f"gateway-{n}", "gateway", "--coordinators", self.COORDINATOR, "--secret-file", self.secret,
                   "--listen", f"127.0.0.1:{7400 + 2 * n}", "--memory", "2GB", "--name", f"gateway-{n}")

    def start_control(self):
        self.start_coordinator()
        for n in range(self.gateways):
            self.start_gateway(n)

    def start_node(self, name, wait=False):
        secret = f"{self.dir}/data/{name}.secret" if self.own_secrets else self.secret
        self.spawn(name, "node", "--name", name, "--domain", name, "--data-dir", self.data(name), "--listen", self.nodes[name],
                   "--coordinators", self.coordinator_of.get(name, self.COORDINATOR), "--secret-file", secret, *self.node_flags)
        if wait:
            self.listening([name])

    def listening(self, names):
        import socket
        for name in names:
            host, port = self.nodes[name].split(":")
            until(name, lambda host=host, port=port: socket.create_connection((host, int(port)), 1).close() or True, 30)

    def data(self, name):
        return f"{self.dir}/data/{name}"

    def add(self, count, coordinator=None):
        names = []
        for _ in range(count):
            name = f"node-{len(self.nodes)}"
            self.nodes[name] = f"127.0.0.1:{8000 + len(self.nodes)}"
            if coordinator:
                self.coordinator_of[name] = coordinator
            if self.own_secrets:
                self.cli("secret", "node", name, f"{self.dir}/data/{name}.secret", "--secret-file", self.secret)
            os.makedirs(self.data(name), exist_ok=True)
            self.start_node(name)
            names.append(name)
        if self.token:
            until("the new nodes", lambda: set(names) <= set(self.states()))
        return names

    def stop(self, *names, how=signal.SIGKILL):
        procs = [self.procs.pop(name) for name in names if name in self.procs]
        for proc in procs:
            proc.send_signal(how)
        for proc in procs:
            proc.wait()

    def stop_all(self, how=signal.SIGKILL):
        self.stop(*list(self.procs), how=how)
        time.sleep(0.3)

    def mount(self, name):
        """Covers a stopped node's data directory with its disk."""
        disk = self.data(name) + ".disk"
        os.makedirs(disk, exist_ok=True)
        subprocess.run(["mount", "--bind", disk, self.data(name)], check=True)
        self.mounts.append(self.data(name))

    def unmount(self, name):
        subprocess.run(["umount", self.data(name)], check=True)
        self.mounts.remove(self.data(name))

    def move_to_a_disk(self, name):
        os.rename(self.data(name), self.data(name) + ".disk")
        os.makedirs(self.data(name))
        self.mount(name)

    def rebuild_as_advised(self, names):
        done = self.rebuild(names)
        if done.returncode and "--abandon-fragments" in done.stderr:
            done = self.rebuild(names, "--abandon-fragments")
        return done

    def wipe(self, name):
        self.stop(name)
        shutil.rmtree(self.data(name))
        os.makedirs(self.data(name))

    def close(self):
        self.stop_all()
        if self.pg:
            self.as_postgres("pg_ctl", "-D", self.pg, "-m", "immediate", "stop", check=False)
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount], check=False)
        for server in self.servers:
            server.kill()

    def log(self, name):
        return Path(f"{self.dir}/logs/{name}.log").read_text()

    # The ledger.
    def as_postgres(self, program, *args, check=True):
        path = max(glob.glob(f"/usr/lib/postgresql/*/bin/{program}"))
        return subprocess.run([path, *args], user="postgres", cwd="/", check=check, stdout=subprocess.DEVNULL)

    def start_postgres(self):
        self.pg = f"{self.dir}/pg"
        os.makedirs(self.pg)
        shutil.chown(self.pg, "postgres")
        self.as_postgres("initdb", "-D", self.pg, "-A", "trust", "--no-sync")
        self.as_postgres("pg_ctl", "-D", self.pg, "-o", "-c unix_socket_directories=", "-l", f"{self.pg}/log", "-w", "start")
        self.psql("CREATE USER shardtide", "CREATE DATABASE shardtide OWNER shardtide")
        self.ledger = "postgres://shardtide@127.0.0.1:5432/shardtide?sslmode=disable"

    def psql(self, *statements):
        self.as_postgres("psql", "-h", "127.0.0.1", *[word for it in statements for word in ("-c", it)])

    def backup(self):
        file = tempfile.mktemp(dir=self.dir, prefix="backup-")
        if self.pg:
            subprocess.run(["pg_dump", "--format=custom", f"--file={file}", self.ledger + "&target_session_attrs=read-write"], check=True)
        else:
            subprocess.run(["sqlite3", "-readonly", f"{self.dir}/ledger/ledger.db", f"VACUUM INTO '{file}'"], check=True)
        return file

    def restore(self, backup=None):
        """Step 2 of docs/ledger.md."""
        if self.pg and backup:
            subprocess.run(["pg_restore", "--single-transaction", "--clean", "--if-exists", "--dbname", self.ledger, backup], check=True)
        elif self.pg:
            self.psql("DROP DATABASE shardtide WITH (FORCE)", "CREATE DATABASE shardtide OWNER shardtide")
        else:
            for file in glob.glob(f"{self.dir}/ledger/*"):
                os.remove(file)
            if backup:
                shutil.copy(backup, f"{self.dir}/ledger/ledger.db")

    def start_nodes(self, names):
        for name in names:
            self.start_node(name)
        self.listening(names)

    def rebuild_command(self, names, *flags):
        return [self.programs.get("rebuild", self.program), "ledger", "rebuild", "--ledger", self.ledger, "--secret-file", self.secret,
                "--nodes", ",".join(self.nodes[name] for name in names), *flags]

    def rebuild(self, names, *flags, show=True):
        done = subprocess.run(self.rebuild_command(names, *flags), capture_output=True, text=True, timeout=200, check=False)
        if show:
            say(f"ledger rebuild {' '.join(flags)}: exit {done.returncode}")
            for line in (done.stderr + done.stdout).splitlines()[:14]:
                print("      |", line[:400], flush=True)
        return done

    # Operators.
    def cli(self, *args, token=None, check=True, timeout=120):
        env = dict(os.environ, SHARDTIDE_ENDPOINT="http://127.0.0.1:7400", SHARDTIDE_TOKEN=token or self.token or "none")
        done = subprocess.run([self.programs.get("cli", self.program), *args], env=env, capture_output=True, text=True, timeout=timeout, check=False)
        if check and done.returncode:
            raise SetUp(f"{' '.join(args)}: exit {done.returncode}: {done.stderr.strip()}")
        return done

    def json(self, *args, **more):
        return [json.loads(line) for line in self.cli(*args, "--json", **more).stdout.splitlines()]

    def token_by_secret(self, name):
        return self.cli("token", "create", name, "--role", "admin", "--secret-file", self.secret, "--coordinators", self.COORDINATOR).stdout.strip()

    def status(self):
        return self.json("status")[0]

    def states(self):
        return {node["name"]: node["state"] for node in self.status()["nodes"]}

    def advance(self, seconds=90):
        until("the change to begin", lambda: self.cli("epoch", "advance"), 30)
        self.settle(seconds)

    def settle(self, seconds=90):
        until("the change to finish", lambda: not self.status()["changing"], seconds)

    def whole(self, seconds=60):
        until("the margin", lambda: (it := self.status())["margin_shards"] == it["tolerate"] and not it["changing"], seconds)

    def ready(self, seconds=40):
        for n in range(self.gateways):
            until("a gateway", lambda n=n: self.http("GET", "/readyz", gateway=n)[0] == 200, seconds)

    # Editors.
    def request(self, port, method, path, body, headers):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        try:
            link.request(method, path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read(), dict(answer.getheaders())
        finally:
            link.close()

    def http(self, method, path, body=None, token=None, gateway=0):
        return self.request(7400 + 2 * gateway, method, path, body, {"Authorization": f"Bearer {token or self.token}"})

    def put(self, data, **more):
        status, body, _ = self.http("PUT", "/v1/blobs", data, **more)
        if status not in (200, 201):
            raise SetUp(f"an upload got {status}: {body[:300]}")
        return json.loads(body)["id"]

    def get(self, id, **more):
        try:
            return self.http("GET", f"/v1/blobs/{id}", **more)[:2]
        except http.client.IncompleteRead:
            return "cut short", b""

    def put_in_parts(self, key, parts, gateway=0):
        upload = re.search(rb"<UploadId>(.*?)<", self.s3("POST", key, query={"uploads": ""}, gateway=gateway)[1])[1].decode()
        listed = ""
        for number, part in enumerate(parts, 1):
            status, _, headers = self.s3("PUT", key, part, {"uploadId": upload, "partNumber": number}, gateway=gateway)
            if status != 200:
                raise SetUp(f"a part got {status}")
            etag = {name.lower(): value for name, value in headers.items()}["etag"]
            listed += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
        body = f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()
        status, answer, _ = self.s3("POST", key, body, {"uploadId": upload}, gateway=gateway)
        if status != 200 or b"<Error>" in answer:
            raise SetUp(f"a completion got {status}: {answer[:300]}")

    def replace(self, leavers):
        self.add(len(leavers))
        self.cli("retire", *leavers)
        self.advance()
        until("the retirements", lambda: {self.states()[it] for it in leavers} == {"retired"})

    def s3(self, method, path, body=b"", query=None, headers=None, token=None, gateway=0):
        token, port = token or self.token, 7401 + 2 * gateway
        if token not in self.keys:
            self.keys[token] = re.findall(r"KEY(?:_ID)?=(\S+)", self.cli("token", "s3", token=token).stdout)
        (key, secret), now = self.keys[token], datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")
        quote = lambda it, safe="": urllib.parse.quote(str(it), safe=safe)
        path, query = quote(path, "/"), "&".join(f"{quote(k)}={quote(v)}" for k, v in sorted((query or {}).items()))
        headers = {"host": f"127.0.0.1:{port}", "x-amz-date": now, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
        names, scope = sorted(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        canonical = "\n".join([method, path, query, *[f"{it}:{headers[it]}" for it in names], "", ";".join(names), "UNSIGNED-PAYLOAD"])
        signature = f"AWS4{secret}".encode()
        for part in *scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", now, scope, hashlib.sha256(canonical.encode()).hexdigest()]):
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={key}/{scope}, SignedHeaders={';'.join(names)}, Signature={signature.hex()}"
        return self.request(port, method, path + ("?" + query if query else ""), body, headers)


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


SMALL = ["--auto-epoch", "never", "--shards", "10", "--tolerate", "1", "--stripe-size", "1MB"]


def rebuild_abandoning(fleet, names, **more):
    """Rebuilds, and adds each flag that a refusal asks for."""
    flags = []
    for _ in range(5):
        done = fleet.rebuild(names, *flags, **more)
        if not done.returncode:
            return flags
        asked = re.findall(r"--abandon-volumes [\d,]+|--abandon-\w+", done.stderr.splitlines()[-1] if "--abandon" in done.stderr.splitlines()[-1] else done.stderr)
        new = [it for it in dict.fromkeys(asked) if it.split()[0] not in flags]
        if not new:
            break
        flags += " ".join(new).split()
    raise SetUp("no flag gets the rebuild past its refusal")


class FaultyDisk(Faults):
    """Puts a folder, which nobody may be using, behind faultfs."""

    def __init__(self, fleet, folder):
        os.rename(folder, folder + ".backing")
        os.mkdir(folder)
        super().__init__(fleet.dir, folder + ".backing", folder + ".control", folder, fleet.servers.append)
        fleet.mounts.append(folder)


def end_secrets(fleet, count):
    """Four spare names each get one new machine after another, with a new secret, which ends the last one's. They then retire."""
    def replace(name):
        for _ in range(count // 4):
            fleet.wipe(name)
            os.remove(secret := f"{fleet.dir}/data/{name}.secret")
            fleet.cli("secret", "node", name, secret, "--secret-file", fleet.secret)
            joins = fleet.log(name).count("joined cluster")
            fleet.start_node(name)
            until("a join", lambda joins=joins: fleet.log(name).count("joined cluster") > joins)

    spares = fleet.add(4)
    threads = [threading.Thread(target=replace, args=(it,)) for it in spares]
    [it.start() for it in threads]
    [it.join() for it in threads]
    fleet.cli("retire", *spares)
    fleet.stop(*spares)
    for name in spares:
        del fleet.nodes[name]
    time.sleep(3)
    say(count, "newer secrets have ended")


def interrupt(command, statement):
    """Sends a rebuild Ctrl-C once it has committed that statement. A proxy in front of PostgreSQL only tells when."""
    with socket.create_server(("127.0.0.1", 5433)) as server:
        server.settimeout(30)
        run = subprocess.Popen([it.replace(":5432", ":5433") for it in command], stderr=subprocess.DEVNULL)
        client, database = server.accept()[0], socket.create_connection(("127.0.0.1", 5432))

    def answer():
        try:
            while data := database.recv(1 << 20):
                client.sendall(data)
        except OSError:
            pass
    threading.Thread(target=answer, daemon=True).start()
    seen = b""
    while not re.search(statement + b".*COMMIT", seen, re.DOTALL) and (data := client.recv(1 << 20)):
        database.sendall(data)
        seen += data
    run.send_signal(signal.SIGINT)
    say("Ctrl-C: exit", run.wait(30))
    time.sleep(0.5)
    database.shutdown(socket.SHUT_RDWR)
