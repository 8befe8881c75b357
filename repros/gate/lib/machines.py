"""A fleet deployed as docs/deploying.md gives it: each machine is a network namespace on one bridge, with a host name."""
import datetime, glob, hashlib, hmac, http.client, json, os, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.parse

S = os.environ.get("SHARDTIDE", "")
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()
PG = (sorted(glob.glob("/usr/lib/postgresql/*/bin")) or [""])[-1]
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]


class SetUp(Exception):
    pass


def say(*words):
    print(f"[{time.time() - T0:6.1f} s]", *words, flush=True)


def sh(*words, **more):
    done = subprocess.run([str(it) for it in words], capture_output=True, text=True, cwd="/", **more)
    if done.returncode:
        raise SetUp(f"{' '.join(map(str, words))}: {done.stderr.strip()}")
    return done.stdout


def until(what, test, seconds=60):
    end, why = time.time() + seconds, ""
    while time.time() < end:
        try:
            found = test()
            if found:
                return found
        except (OSError, http.client.HTTPException, SetUp, subprocess.TimeoutExpired) as error:
            why = error
        time.sleep(0.2)
    raise SetUp(f"waited in vain for {what} {why}")


def main(case):
    """Runs case(site) in namespaces of its own, so nothing outlives it. It returns True if the bug shows."""
    if not os.access(S, os.X_OK) or os.getuid():
        print("run it as root, with SHARDTIDE set to the program")
        sys.exit(2)
    if os.environ.get("IN_OWN_NAMESPACE") != "1":
        folder = tempfile.mkdtemp()
        os.chmod(folder, 0o755)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        child = subprocess.Popen(["unshare", "-n", "-m", "-i", "-p", "--kill-child", "--mount-proc", sys.executable, *sys.argv],
                                 env=dict(os.environ, IN_OWN_NAMESPACE="1", FOLDER=folder))
        try:
            code = child.wait()
        finally:
            child.kill()
            child.wait()
            time.sleep(0.5)
            if os.environ.get("KEEP"):
                say("kept", folder)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code if code in (0, 1) else 2)
    code = 2
    try:
        code = 1 if case(Site(os.environ["FOLDER"])) else 0
        say("THE BUG SHOWS" if code else "the system behaved rightly")
    except Exception:
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(code)


class Machine:
    def __init__(self, site, name):
        self.site, self.name, number = site, name, len(site.machines) + 10
        self.ip, self.port = f"10.9.0.{number}", f"port{number}"
        self.holder = subprocess.Popen(["unshare", "-n", "-u", "sh", "-c", f"hostname {name}; echo; exec sleep 7200"], stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n", "-u"]
        sh("ip", "link", "add", "name", self.port, "master", "lan", "up", "type", "veth", "peer", "name", "eth0", "netns", self.holder.pid)
        # All namespaces share one ARP table, by default of 1,024 entries, which a few fleets would overflow. Permanent ones don't count.
        neighbours = "".join(f"neigh add 10.9.0.{it} lladdr 02:00:00:00:00:{it:02x} dev eth0\n" for it in range(10, 50) if it != number)
        self.sh("ip", "-batch", "-", input=f"link set lo up\naddr add {self.ip}/24 dev eth0\nlink set eth0 address 02:00:00:00:00:{number:02x} up\n{neighbours}")

    def sh(self, *words, **more):
        return sh(*self.enter, *words, **more)

    def filter(self, incoming="", outgoing=""):
        """Replaces its firewall's rules."""
        self.sh("nft", "-f", "-", input="flush ruleset\ntable inet faults {\n"
                f"chain i {{ type filter hook input priority 0\niif lo accept\n{incoming}\n}}\n"
                f"chain o {{ type filter hook output priority 0\noif lo accept\n{outgoing}\n}}\n}}\n")

    def unplug(self):
        sh("ip", "link", "set", self.port, "nomaster")

    def plug(self):
        sh("ip", "link", "set", self.port, "master", "lan")


class NameServer:
    """Answers from site.names. With `is_down` it answers nothing, like a machine that is off."""

    def __init__(self, site, ip):
        self.site, self.ip, self.is_down = site, ip, False
        sh("ip", "addr", "add", f"{ip}/24", "dev", "lan")
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((ip, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, caller = self.socket.recvfrom(512)
            if self.is_down:
                continue
            end = query.index(0, 12)
            found = self.site.names.get(query[13:13 + query[12]].decode())
            records = [b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(it) for it in found or [] if query[end + 1:end + 3] == b"\0\1"]
            head = query[:2] + struct.pack(">5H", 0x8580 if found else 0x8583, 1, len(records), 0, 0)
            self.socket.sendto(head + query[12:end + 5] + b"".join(records), caller)


class Site:
    def __init__(self, folder):
        self.dir, self.machines, self.names, self.procs, self.commands = folder, {}, {}, {}, {}
        self.token, self.keys, self.gateways, self.coordinators, self.nodes = None, {}, [], [], {}
        self.threads, self.env = 2, {}
        sh("ip", "-batch", "-", input="link set lo up\nlink add lan type bridge\naddr add 10.9.0.1/24 dev lan\nlink set lan address 02:00:00:00:00:01 up\n")
        sh("sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_tw_reuse")  # Of this network namespace, whose clients dial often.
        for sub in "logs", "data":
            os.makedirs(f"{folder}/{sub}")
        self.name_servers = [NameServer(self, "10.9.0.2"), NameServer(self, "10.9.0.3")]
        # Only this mount namespace sees these.
        for name, text in {"resolv.conf": "nameserver 10.9.0.2\nnameserver 10.9.0.3\n", "hosts": "127.0.0.1 localhost\n",
                           "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\n"}.items():
            with open(f"{folder}/{name}", "w") as file:
                file.write(text)
            sh("mount", "--bind", f"{folder}/{name}", f"/etc/{name}")
        self.secret = f"{folder}/secret"
        self.cli("secret", self.secret)

    def machine(self, name):
        if name not in self.machines:
            self.machines[name] = Machine(self, name)
            self.names[name] = [self.machines[name].ip]
        return self.machines[name]

    # Processes.
    def spawn(self, name, machine=None, *words):
        if machine:
            self.commands[name] = (machine, words)
        machine, words = self.commands[name]
        log = open(f"{self.dir}/logs/{name}.log", "a")
        self.procs[name] = subprocess.Popen([*self.machine(machine).enter, *map(str, words)], stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                            cwd="/", env=dict(os.environ, **self.env.get(name, {})))

    def stop(self, *names, how=signal.SIGKILL):
        procs = [self.procs.pop(name) for name in names if name in self.procs]
        for proc in procs:
            proc.send_signal(how)
        for proc in procs:
            proc.wait()

    def log(self, name):
        return open(f"{self.dir}/logs/{name}.log").read()

    # The ledger.
    def start_postgres(self, name="db1", *settings, standby_of=None, initdb=()):
        data, machine = f"{self.dir}/{name}", self.machine(name)
        os.makedirs(data, 0o700, exist_ok=True)
        shutil.chown(data, "postgres")
        if standby_of:
            machine.sh(*AS_POSTGRES, f"{PG}/pg_basebackup", "-h", self.machines[standby_of].ip, "-U", "postgres", "-D", data, "-R", "-c", "fast", "--no-sync")
        else:
            sh(*AS_POSTGRES, f"{PG}/initdb", "-D", data, "-A", "trust", "--no-sync", *initdb)
            with open(f"{data}/pg_hba.conf", "a") as file:
                file.write("host all all all trust\nhost replication all all trust\n")
        with open(f"{data}/postgresql.conf", "a") as file:
            file.write("\n".join(["listen_addresses='*'", "unix_socket_directories=''", "dynamic_shared_memory_type=mmap", f"cluster_name='{name}'", *settings, ""]))
        self.spawn(name, name, *AS_POSTGRES, f"{PG}/postgres", "-D", data)
        until("PostgreSQL", lambda: self.psql("SELECT 1", server=name, database="postgres"))
        if not standby_of:
            self.psql("CREATE USER shardtide", "CREATE DATABASE shardtide OWNER shardtide", server=name, database="postgres")
            self.ledger = f"postgres://shardtide@{name}/shardtide?sslmode=disable"

    def psql(self, *statements, server="db1", database="shardtide", timeout=20):
        return sh(f"{PG}/psql", "-h", self.machines[server].ip, "-U", "postgres", "-d", database, "-At",
                  *[word for it in statements for word in ("-c", it)], timeout=timeout).strip()

    # The fleet.
    def role(self, name, machine, role, *flags, secret=None):
        self.spawn(name, machine, S, role, *flags, "--secret-file", secret or self.secret, "--threads", self.threads)

    def add_node(self, machine, disk=0, *flags):
        name = f"{machine}-{disk}"
        self.nodes[name] = machine
        self.cli("secret", "node", name, f"{self.dir}/data/{name}.secret", "--secret-file", self.secret)
        os.makedirs(f"{self.dir}/data/{name}")
        self.role(name, machine, "node", "--name", name, "--data-dir", f"{self.dir}/data/{name}", "--listen", f"0.0.0.0:742{disk}", "--disk-kind", "flash",
                  "--capacity", "10GB", "--coordinators", self.coordinators_flag(), *flags, secret=f"{self.dir}/data/{name}.secret")
        return name

    def coordinators_flag(self):
        return ",".join(f"{it}:7410" for it in self.coordinators)

    def deploy(self, machines=10, disks=1, coordinators=2, gateways=1, flags=()):
        self.coordinators = [f"c{n + 1}" for n in range(coordinators)]
        self.gateways = [f"g{n + 1}" for n in range(gateways)]
        for name in self.coordinators + self.gateways + [f"s{n + 1}" for n in range(machines)]:
            self.machine(name)
        for name in self.coordinators:
            self.role(name, name, "coordinator", "--ledger", self.ledger, *flags, *([] if "--code" in flags else ["--code", "redstuff"]))
        for name in self.gateways:
            self.role(name, name, "gateway", "--coordinators", self.coordinators_flag(), "--memory", "2GB")
        for n in range(machines):
            for disk in range(disks):
                self.add_node(f"s{n + 1}", disk)
        self.token = until("a token", lambda: self.cli("token", "create", "admin", "--role", "admin", "--secret-file", self.secret,
                                                       "--coordinators", self.coordinators_flag()).stdout.strip())
        until("the nodes", lambda: [(it["state"], it.get("fault")) for it in self.status()["nodes"]] == [("joining", None)] * len(self.nodes))
        until("the first committee", lambda: self.cli("epoch", "advance", "--from", "0"), 30)
        self.whole()
        for gateway in self.gateways:
            until("a gateway", lambda: self.http("GET", "/readyz", gateway=gateway)[0] == 200)

    # Operators.
    def cli(self, *args, token=None, check=True, timeout=120, gateway=None):
        endpoints = ",".join(f"http://{self.machines[it].ip}:7400" for it in ([gateway] if gateway else self.gateways))
        env = dict(os.environ, SHARDTIDE_ENDPOINT=endpoints or "http://none", SHARDTIDE_TOKEN=token or self.token or "none")
        done = subprocess.run([S, *args], env=env, capture_output=True, text=True, timeout=timeout)
        if check and done.returncode:
            raise SetUp(f"{' '.join(args)}: exit {done.returncode}: {done.stderr.strip()}")
        return done

    def status(self, **more):
        return json.loads(self.cli("status", "--json", **more).stdout)

    def whole(self, seconds=90):
        until("the margin", lambda: (lambda it: it["margin_shards"] == it["tolerate"] and not it["changing"])(self.status()), seconds)

    # Editors.
    def request(self, gateway, port, method, path, body, headers, timeout):
        link = http.client.HTTPConnection(self.machines[gateway].ip, port, timeout=timeout)
        try:
            try:
                link.request(method, path, body, headers)
            except (BrokenPipeError, ConnectionResetError):
                if not link.sock:
                    raise
            answer = link.getresponse()
            return answer.status, answer.read(), {name.lower(): value for name, value in answer.getheaders()}
        finally:
            link.close()

    def http(self, method, path, body=None, gateway="g1", timeout=60, token=None, headers=None):
        return self.request(gateway, 7400, method, path, body, {"Authorization": f"Bearer {token or self.token}", **(headers or {})}, timeout)

    def timed(self, *request, **more):
        """Gives the status, or what happened in its place, the seconds and the body."""
        began = time.time()
        try:
            status, body, _ = self.http(*request, **more)
        except (OSError, http.client.HTTPException) as error:
            status, body = "no answer" if isinstance(error, TimeoutError) else type(error).__name__, b""
        return status, time.time() - began, body

    def put(self, data, **more):
        status, body, _ = self.http("PUT", "/v1/blobs", data, **more)
        if status not in (200, 201):
            raise SetUp(f"an upload got {status}: {body[:300]}")
        return json.loads(body)["id"]

    def s3(self, method, path, body=b"", query=None, headers=None, gateway="g1", timeout=60):
        if self.token not in self.keys:
            self.keys[self.token] = re.findall(r"KEY(?:_ID)?=(\S+)", self.cli("token", "s3").stdout)
        (key, secret), now = self.keys[self.token], datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        quote = lambda it, safe="": urllib.parse.quote(str(it), safe=safe)
        path, query = quote(path, "/"), "&".join(f"{quote(k)}={quote(v)}" for k, v in sorted((query or {}).items()))
        headers = {"host": f"{self.machines[gateway].ip}:7401", "x-amz-date": now, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
        names, scope = sorted(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        canonical = "\n".join([method, path, query, *[f"{it}:{headers[it]}" for it in names], "", ";".join(names), "UNSIGNED-PAYLOAD"])
        signature = f"AWS4{secret}".encode()
        for part in *scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", now, scope, hashlib.sha256(canonical.encode()).hexdigest()]):
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={key}/{scope}, SignedHeaders={';'.join(names)}, Signature={signature.hex()}"
        return self.request(gateway, 7401, method, path + ("?" + query if query else ""), body, headers, timeout)
