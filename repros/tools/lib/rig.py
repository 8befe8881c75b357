"""A throwaway local cluster in a network namespace of its own, and a plain S3 client (standard library only)."""
import atexit, hashlib, hmac, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from urllib.parse import quote, urlsplit

SHARDTIDE = os.environ.get("SHARDTIDE")
CONTROL = os.environ.get("CONTROL") == "1"


def give_up(why):
    print("could not set up:", why)
    sys.exit(2)


def isolate():
    """Runs the script again in a new network namespace. An exception then means exit 2, not 1."""
    if not SHARDTIDE or not os.access(SHARDTIDE, os.X_OK):
        give_up("set SHARDTIDE to the program")
    if not os.environ.get("RIG_INSIDE"):
        os.environ["RIG_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in list(os.environ):
        if name.lower().endswith("_proxy") or name.startswith("AWS_"):
            del os.environ[name]

    def failed(*error):
        traceback.print_exception(*error)
        atexit._run_exitfuncs()
        os._exit(2)

    sys.excepthook = failed
    signal.signal(signal.SIGALRM, lambda *_: give_up("it took too long"))
    signal.signal(signal.SIGTERM, lambda *_: give_up("told to stop"))
    signal.alarm(int(os.environ.get("RIG_LIMIT", 190)))


def verdict(wrong):
    for line in wrong:
        print("WRONG:", line)
    print("the bug shows" if wrong else "the system behaved rightly")
    sys.exit(1 if wrong else 0)


class Cluster:
    def __init__(self, *flags):
        self.work = tempfile.mkdtemp(prefix="s3-")
        self.dir = self.work + "/cluster"
        atexit.register(self.clean)
        up = subprocess.run([SHARDTIDE, "local", "up", "--dir", self.dir, "--detach", *flags, *([] if "--code" in flags else ["--code", "redstuff"])], capture_output=True, text=True)
        if up.returncode:
            give_up(up.stderr)
        info = self.info()
        self.token, self.gateways = info["token"], info["gateways"]
        self.s3 = [f"http://127.0.0.1:{urlsplit(it).port + 1}" for it in self.gateways]
        self.key = self.key_of(self.token)

    def info(self):
        return json.load(open(self.dir + "/cluster.json"))

    def process(self, name):
        return next(it for it in self.info()["processes"] if it["name"] == name)

    def signal(self, name, number):
        os.kill(self.process(name)["pid"], number)

    def start(self, *names):
        return self.run("local", "start", "--dir", self.dir, *names)

    def restart_with(self, names, *flags):
        """Starts these processes again by hand, with more flags."""
        roles = {name: self.process(name)["role"] for name in names}
        for name in names:
            self.signal(name, signal.SIGKILL)
        time.sleep(1)
        for name, role in roles.items():
            child = subprocess.Popen([SHARDTIDE, role, "--config", f"{self.dir}/config/{name}.toml", *flags],
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            atexit.register(lambda child=child: (child.kill(), child.wait()))
        time.sleep(4)

    def run(self, *args, token=None):
        env = dict(os.environ, SHARDTIDE_ENDPOINT=",".join(self.gateways), SHARDTIDE_TOKEN=token or self.token)
        return subprocess.run([SHARDTIDE, *args], env=env, capture_output=True, text=True)

    def key_of(self, token):
        words = self.run("token", "s3", token=token).stdout.split()
        found = dict(word.split("=", 1) for word in words if "=" in word)
        return found["AWS_ACCESS_KEY_ID"].strip("'\""), found["AWS_SECRET_ACCESS_KEY"].strip("'\"")

    def client(self, gateway=0, key=None):
        return S3(self.s3[gateway], key or self.key)

    def env(self, gateway=0, key=None):
        key = key or self.key
        return dict(os.environ, AWS_ENDPOINT_URL=self.s3[gateway], AWS_ACCESS_KEY_ID=key[0], AWS_SECRET_ACCESS_KEY=key[1],
                    AWS_DEFAULT_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true", HOME=self.work)

    def clean(self):
        try:
            for it in self.info()["processes"]:
                try:
                    if self.dir in open(f"/proc/{it['pid']}/cmdline").read():
                        os.kill(it["pid"], signal.SIGCONT)
                except (OSError, TypeError, KeyError):
                    pass
        except OSError:
            pass
        subprocess.run([SHARDTIDE, "local", "down", "--dir", self.dir], capture_output=True)
        shutil.rmtree(self.work, ignore_errors=True)


class Answer:
    def __init__(self, status, headers, body):
        self.status, self.headers, self.body = status, headers, body

    def tag(self, name):
        text = self.body.decode(errors="replace")
        return text.split(f"<{name}>")[1].split(f"</{name}>")[0] if f"<{name}>" in text else None

    def __repr__(self):
        return f"{self.status} {self.tag('Code') or ''} {self.tag('Message') or ''}".strip()


class S3:
    def __init__(self, url, key):
        self.host, self.key = urlsplit(url).netloc, key

    def sign(self, method, path, query=None, headers=None, payload="UNSIGNED-PAYLOAD"):
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": self.host, "x-amz-date": now, "x-amz-content-sha256": payload,
                   **{k.lower(): v for k, v in (headers or {}).items()}}
        path = quote(path, safe="/")
        query = "&".join(f"{quote(k, safe='')}={quote(str(v), safe='')}" for k, v in sorted((query or {}).items()))
        names = sorted(k for k in headers if k == "host" or k.startswith("x-amz-"))
        lines = "".join(f"{k}:{' '.join(headers[k].split())}\n" for k in names)
        canonical = "\n".join([method, path, query, lines, ";".join(names), headers["x-amz-content-sha256"]])
        scope = f"{now[:8]}/us-east-1/s3/aws4_request"
        secret = ("AWS4" + self.key[1]).encode()
        for word in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            secret = hmac.digest(secret, word.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.key[0]}/{scope}, SignedHeaders={';'.join(names)}, Signature={secret.hex()}"
        return path + ("?" + query if query else ""), {k: v.encode() for k, v in headers.items()}

    def __call__(self, method, path, body=None, query=None, headers=None, timeout=60):
        target, headers = self.sign(method, path, query, headers)
        connection = http.client.HTTPConnection(self.host, timeout=timeout)
        try:
            connection.request(method, target, body, headers)
            answer = connection.getresponse()
            return Answer(answer.status, {k.lower(): v for k, v in answer.getheaders()}, answer.read())
        finally:
            connection.close()

    def must(self, *args, **more):
        answer = self(*args, **more)
        if answer.status >= 300:
            give_up(f"{args[0]} {args[1]}: {answer}")
        return answer


def balancer(cluster, at=9001, checks=True):
    """HAProxy before the gateways' S3 ports, in turn, with the timeouts and the check of docs/deploying.md."""
    ports = [urlsplit(it).port for it in cluster.gateways]
    open(cluster.work + "/haproxy.cfg", "w").write(f"""global
    maxconn 500
    nbthread 2
defaults
    mode http
    timeout connect 5s
    timeout client 10m
    timeout server 10m
    {"option abortonclose" if os.environ.get("ABORT_ON_CLOSE") else ""}
listen s3
    bind 127.0.0.1:{at}
    option httpchk GET /readyz/reads
    balance roundrobin
""" + "".join(f"    server g{port} 127.0.0.1:{port + 1}" + f" check port {port}" * checks + "\n" for port in ports))
    proxy = subprocess.Popen([shutil.which("haproxy") or give_up("no HAProxy"), "-db", "-f", cluster.work + "/haproxy.cfg"], stderr=subprocess.DEVNULL)
    atexit.register(lambda: (proxy.kill(), proxy.wait()))
    time.sleep(2)
    return f"http://127.0.0.1:{at}"


def boto(cluster, url, **config):
    import boto3, botocore.config
    return boto3.client("s3", endpoint_url=url, region_name="us-east-1", aws_access_key_id=cluster.key[0],
                        aws_secret_access_key=cluster.key[1], config=botocore.config.Config(**config))


def cut(cluster, gateway=0):
    """Every packet to this gateway's two ports is dropped. It still reaches the coordinators and the nodes."""
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet cut {{ chain in {{ type filter hook input priority 0;
        tcp dport {urlsplit(cluster.s3[gateway]).port} drop; tcp dport {urlsplit(cluster.gateways[gateway]).port} drop; }}; }}""")


def mend():
    subprocess.run(["nft", "delete", "table", "inet", "cut"], capture_output=True)


def value(s3, path):
    got = s3("GET", path)
    return got.body if got.status == 200 else got
