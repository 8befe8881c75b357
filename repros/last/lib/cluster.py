"""A throwaway local cluster in a network and mount namespace of its own."""
import atexit, glob, hashlib, http.client, json, os, re, shutil, signal, subprocess, sys, tempfile, time

S = os.environ.get("SHARDTIDE", "")
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()


def say(*words):
    print("[%5.1f s]" % (time.time() - T0), *words, flush=True)


def give_up(why):
    say("couldn't set the case up:", why)
    sys.exit(2)


def isolate():
    """Runs the script again in namespaces of its own."""
    if not os.access(S, os.X_OK):
        give_up("set SHARDTIDE to the program")
    if not os.environ.get("IN_NAMESPACE"):
        os.environ["IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable] + sys.argv)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

    def hook(*exc):
        sys.__excepthook__(*exc)
        atexit._run_exitfuncs()
        os._exit(2)
    sys.excepthook = hook


def alive(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def wait(what, seconds, every=0.3):
    end = time.time() + seconds
    while time.time() < end:
        got = what()
        if got:
            return got
        time.sleep(every)
    return None


class Cluster:
    def __init__(self, *flags):
        self.work = tempfile.mkdtemp()
        self.dir = self.work + "/cluster"
        self.mounts, self.children, self.servers = [], [], []
        atexit.register(self.close)
        self.up(*flags, *([] if "--code" in flags else ["--code", "redstuff"]))

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        subprocess.run([S, "local", "down", "--dir", self.dir], capture_output=True)
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir + "/logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        for mount in reversed(self.mounts):
            subprocess.run(["umount", "-l", mount], capture_output=True)
        for server in self.servers:
            server.kill()
        shutil.rmtree(self.work, ignore_errors=True)

    def up(self, *flags):
        done = subprocess.run([S, "local", "up", "--dir", self.dir, "--detach", *map(str, flags)], capture_output=True, text=True)
        if done.returncode:
            give_up(done.stderr)
        info = self.info()
        self.endpoint, self.token = info["gateways"][0], info["token"]

    def down(self):
        self.local("down")

    def local(self, verb, *args):
        return subprocess.run([S, "local", verb, "--dir", self.dir, *map(str, args)], capture_output=True, text=True)

    def info(self):
        return json.load(open(self.dir + "/cluster.json"))

    def process(self, name):
        return next(p for p in self.info()["processes"] if p["name"] == name)

    def nodes(self):
        return [p["name"] for p in self.info()["processes"] if p["role"] == "node"]

    def data(self, name):
        return f"{self.dir}/data/{name}"

    def kill(self, *names, sig=signal.SIGKILL):
        pids = [p["pid"] for p in self.info()["processes"] if p["name"] in names and p.get("pid")]
        pids = [p for p in pids if alive(p) and self.dir in open(f"/proc/{p}/cmdline").read()]
        for pid in pids:
            os.kill(pid, sig)
        if sig in (signal.SIGKILL, signal.SIGTERM):
            wait(lambda: not any(map(alive, pids)), 20, 0.02)

    def start(self, *names):
        return self.local("start", *names)

    def set_kind(self, kind):
        """For the nodes that are started from now on."""
        path = self.dir + "/local.json"
        text = re.sub(r'("disk_kind": *)"\w+"', lambda m: f'{m[1]}"{kind}"', open(path).read())
        open(path, "w").write(text)

    def run(self, *args, timeout=120):
        env = dict(os.environ, SHARDTIDE_ENDPOINT=self.endpoint, SHARDTIDE_TOKEN=self.token)
        try:
            return subprocess.run([S, *map(str, args)], capture_output=True, text=True, env=env, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(args, 124, "", "timed out")

    def status(self):
        done = self.run("status", "--json")
        return json.loads(done.stdout) if done.returncode == 0 else {}

    def is_whole(self):
        status = self.status()
        return bool(status) and status["margin_shards"] == status["tolerate"] and not status["changing"]

    def http(self, method, path, body=None, timeout=60, headers={}):
        host, port = self.endpoint.split("//")[1].split(":")
        link = http.client.HTTPConnection(host, int(port), timeout=timeout)
        try:
            link.request(method, path, body, {"Authorization": "Bearer " + self.token, **headers})
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            link.close()

    def put(self, data):
        """The blob's ID, or None."""
        code, body = self.http("PUT", "/v1/blobs", data)
        self.last = (code, body)
        return json.loads(body)["id"] if code in (200, 201) else None

    def get(self, blob):
        return self.http("GET", "/v1/blobs/" + blob)

    def metrics(self, name):
        import urllib.request
        try:
            text = urllib.request.urlopen(self.process(name)["metrics"], timeout=5).read().decode()
        except OSError:
            return {}
        return {l.rsplit(" ", 1)[0]: float(l.rsplit(" ", 1)[1]) for l in text.splitlines() if l and l[0] != "#"}

    def log(self, name):
        return open(f"{self.dir}/logs/{name}.log", errors="replace").read()

    def mount(self, *args):
        if subprocess.run(["mount", *args]).returncode:
            give_up("can't mount")
        self.mounts.append(args[-1])


def digest(data):
    return hashlib.sha1(data).hexdigest()


def slow_link(target, delay):
    """A TCP proxy that holds everything back for `delay` seconds each way. Gives its address."""
    import queue, socket, threading
    host, port = target.rsplit(":", 1)
    server = socket.create_server(("127.0.0.1", 0))

    def spawn(work, *args):
        threading.Thread(target=work, args=args, daemon=True).start()

    def pipe(source, sink):
        line = queue.Queue()

        def send():
            try:
                while (item := line.get())[1]:
                    time.sleep(max(0, item[0] - time.time()))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        spawn(send)
        try:
            while data := source.recv(1 << 16):
                line.put((time.time() + delay, data))
        except OSError:
            pass
        line.put((0, b""))

    def serve():
        while True:
            near, _ = server.accept()
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(pipe, near, far)
            spawn(pipe, far, near)
    spawn(serve)
    return "127.0.0.1:%d" % server.getsockname()[1]


def node_config(cluster, name):
    return dict(re.findall(r'(?m)^([\w-]+) = "(.*)"$', open(f"{cluster.dir}/config/{name}.toml").read()))


def run_node(cluster, name, **flags):
    """Starts a stopped node by hand, with its usual flags and these."""
    config = {**node_config(cluster, name), **{k.replace("_", "-"): v for k, v in flags.items()}}
    log = open(f"{cluster.dir}/logs/{name}.log", "a")
    args = [word for key, value in config.items() for word in ("--" + key, str(value))]
    child = subprocess.Popen([S, "node", *args], stdout=log, stderr=log)
    cluster.children.append(child)
    return child


class FaultyDisk:
    """Puts a folder, which nobody may be using, behind faultfs.c. It needs gcc and libfuse3-dev."""

    def __init__(self, cluster, folder, size=None):
        program = cluster.work + "/faultfs"
        source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "faultfs.c")
        if not os.path.exists(program) and os.system(f"cc -O2 -o {program} {source} $(pkg-config --cflags --libs fuse3)"):
            give_up("can't build faultfs")
        home = tempfile.mkdtemp(dir=cluster.work)
        self.backing, self.control = home + "/backing", home + "/control"
        if size:
            os.mkdir(self.backing)
            cluster.mount("-t", "tmpfs", "-o", f"size={size}", "tmpfs", self.backing)
            subprocess.run(["cp", "-a", folder + "/.", self.backing], check=True)
            shutil.rmtree(folder)
        else:
            os.rename(folder, self.backing)
        os.mkdir(folder)
        os.mkdir(self.control)
        cluster.servers.append(subprocess.Popen([program, self.backing, self.control, folder], stderr=subprocess.DEVNULL))
        if not wait(lambda: os.path.ismount(folder), 5, 0.05):
            give_up("can't mount faultfs")
        cluster.mounts.append(folder)

    def set(self, fault, value=1):
        open(self.control + "/new", "w").write(str(value))
        os.rename(self.control + "/new", f"{self.control}/{fault}")

    def clear(self, fault):
        if os.path.exists(f"{self.control}/{fault}"):
            os.remove(f"{self.control}/{fault}")


def share_a_device(cluster, fs, options="loop"):
    """Moves every node to one real file system, on a loop device that can be given faults."""
    nodes, work = cluster.nodes(), cluster.work
    cluster.kill(*nodes, sig=signal.SIGTERM)
    os.mkdir(work + "/device")
    os.mkdir(work + "/fs")
    if os.system(f"truncate -s 4G {work}/device/image && mkfs.{fs} -q {work}/device/image >/dev/null"):
        give_up("can't make the file system")
    device = FaultyDisk(cluster, work + "/device")
    cluster.mount("-o", options, work + "/device/image", work + "/fs")
    for name in nodes:
        shutil.copytree(cluster.data(name), f"{work}/fs/{name}")
        cluster.mount("--bind", f"{work}/fs/{name}", cluster.data(name))
    cluster.start(*nodes)
    wait(cluster.is_whole, 30)
    return device


def drop_slivers_from_memory(cluster):
    """Takes the slivers out of the page cache, where an archive's are not."""
    os.system(f"fsfreeze -f {cluster.work}/fs; fsfreeze -u {cluster.work}/fs")
    for path in glob.glob(cluster.work + "/fs/*/log-*") + glob.glob(cluster.work + "/fs/*/slice-*"):
        file = os.open(path, os.O_RDONLY)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)


def faulty_disks(c, size=None):
    """Puts each node on a faulty disk of its own."""
    c.kill(*c.nodes(), sig=signal.SIGTERM)
    disks = {it: FaultyDisk(c, c.data(it), size) for it in c.nodes()}
    c.start(*c.nodes())
    wait(c.is_whole, 30) or give_up("the nodes didn't come back")
    return disks


def lie(disks, pattern, how="zeros", start=0, end=1 << 60):
    for disk in disks.values():
        disk.set("lie", f"{how} {start} {end} {pattern}") if pattern else disk.clear("lie")


def upload(c, count, size, threads=1):
    from concurrent.futures import ThreadPoolExecutor
    def one(_):
        data = os.urandom(size)
        return c.put(data) or give_up(f"an upload failed: {c.last}"), digest(data)
    return dict(ThreadPoolExecutor(threads).map(one, range(count)))


def readable(c, blobs, timeout=8):
    from concurrent.futures import ThreadPoolExecutor
    return sum(code == 200 and digest(body) == blobs[it] for it, (code, body) in zip(blobs, ThreadPoolExecutor(32).map(lambda it: c.http("GET", "/v1/blobs/" + it, timeout=timeout), blobs)))
