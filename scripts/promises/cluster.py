"""A local cluster, driven by the command line and signals, and what can be done to its disks."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .processes import mentions, signalled
from .record import now
from .web import exchange

REPAIR_RATE = "20MB"


class Stuck(Exception):
    """Something that is promised to happen didn't, so the run can't go on."""


def wait_for(what, condition, seconds=90):
    deadline = now() + seconds
    while not (result := condition()):
        if now() > deadline:
            raise Stuck(f"waited {seconds} s for {what}")
        time.sleep(0.2)
    return result


class Cluster:
    def __init__(self, program, folder, record):
        self.program, self.folder, self.record = program, folder, record
        self.env = dict(os.environ)
        self.killed, self.frozen = set(), set()

    def up(self, *flags):
        self.local("up", "--detach", *flags)
        self.killed.clear()
        self.env.update(SHARDTIDE_ENDPOINT=",".join(self.file()["gateways"]), SHARDTIDE_TOKEN=self.file()["token"])

    def down(self):
        self.thaw(*self.frozen)
        self.run("local", "down", "--dir", self.folder)

    def file(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def process(self, name):
        return next(process for process in self.file()["processes"] if process["name"] == name)

    def names(self, role=None):
        return [p["name"] for p in self.file()["processes"] if role in (None, p["role"]) and p["name"] not in self.killed]

    def spawn(self, *args, **env):
        command = [self.program, *map(str, args)]
        return subprocess.Popen(command, env=self.env | env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run(self, *args, **env):
        child = self.spawn(*args, **env)
        try:
            out, err = child.communicate(timeout=120)
        except subprocess.TimeoutExpired:
            child.kill()
            raise Stuck(f"waited 120 s for {args}") from None
        return subprocess.CompletedProcess(args, child.returncode, out, err)

    def local(self, verb, *args):
        done = self.run("local", verb, "--dir", self.folder, *args)
        if done.returncode:
            raise Stuck(f"local {verb} {args}: {done.stderr}")
        return done.stdout.split()

    def ask(self, *args):
        """Runs a command, again for as long as it says to try later."""
        done = wait_for(args, lambda: (d := self.run(*args, "--json")).returncode != 75 and d)
        if not done.stdout:
            raise Stuck(f"{args}: {done.stderr}")
        return json.loads(done.stdout.splitlines()[0])

    def identity(self, name):
        return self.process(name)["pid"], self.folder / "config" / f"{name}.toml"

    def signal(self, number, names):
        self.record.add("signal", signal=number.name, names=list(names))
        with signalled(number, map(self.identity, names)) as ended:
            if number in (signal.SIGTERM, signal.SIGKILL):
                wait_for("the killed to end", ended)

    def kill(self, *names, gently=False):
        self.signal(signal.SIGTERM if gently else signal.SIGKILL, names)
        self.killed.update(names)
        self.frozen.difference_update(names)

    def freeze(self, *names):
        self.signal(signal.SIGSTOP, names)
        self.frozen.update(names)

    def thaw(self, *names):
        self.signal(signal.SIGCONT, names)
        self.frozen.difference_update(names)

    @contextlib.contextmanager
    def asleep(self, *names):
        self.freeze(*names)
        yield
        self.thaw(*names)

    def deaf(self, *names):
        """Drops every packet to the addresses that these listen on. The connections that they open still work."""
        return self.dropping(f"ip daddr . tcp dport {self.addresses(names)}")

    def mute(self, *names):
        """These hear calls on the connections that they have, and their answers are dropped."""
        return self.dropping(f"ip saddr . tcp sport {self.addresses(names)}")

    def uninformed(self, *names):
        """These hear nothing more from the coordinators, which take no new connections."""
        links = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
        owners, coordinators = [f"pid={self.process(name)['pid']}," for name in names], self.addresses(self.names("coordinator"))
        ports = {line.split()[3].rpartition(":")[2] for line in links if any(owner in line for owner in owners)}
        old = f"ip saddr . tcp sport {coordinators} tcp dport {{ {', '.join(ports)} }}"
        return self.dropping(f"{old} drop; ip daddr . tcp dport {coordinators} tcp flags syn")

    def addresses(self, names):
        listeners = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
        owners = [f"pid={self.process(name)['pid']}," for name in names]
        addresses = [line.split()[3] for line in listeners if any(owner in line for owner in owners)]
        return "{ %s }" % ", ".join(addresses).replace(":", " . ")

    @contextlib.contextmanager
    def dropping(self, packets):
        self.record.add("dropping", packets=packets)
        rule = f"type filter hook input priority 0; {packets} drop;"
        subprocess.run(["nft", f"table inet promises {{ chain faults {{ {rule} }}; }}"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table inet promises"], check=True)

    @contextlib.contextmanager
    def congested(self, rate, loss_percent):
        """Everything, the clients too, shares one queue."""
        subprocess.run(f"tc qdisc add dev lo root tbf rate {rate} burst 256k latency 200ms".split(), check=True)
        try:
            with self.dropping(f"numgen random mod 100 < {loss_percent}"):
                yield
        finally:
            subprocess.run("tc qdisc del dev lo root".split(), check=True)

    @contextlib.contextmanager
    def small_gateway(self, memory):
        """One more gateway. Gives the cluster's file as if it were the only one."""
        address = "127.0.0.2:7300"
        flags = ["--config", self.folder / "config" / "gateway-0.toml", "--listen", address, "--metrics", "127.0.0.2:7302", "--memory", memory]
        with open(self.folder / "logs" / "small-gateway.log", "a") as log:
            child = subprocess.Popen([self.program, "gateway", *flags], stdout=log, stderr=log)
        try:
            wait_for("the small gateway", lambda: exchange(f"http://{address}", "GET", "/readyz", {}).ok)
            yield self.file() | {"gateways": [f"http://{address}"]}
            if child.poll() is not None:
                raise Stuck("the small gateway died")
        finally:
            child.kill()
            child.wait()

    def start(self, *names):
        self.record.add("start", names=names)
        self.local("start", *names)
        self.killed.difference_update(names)

    def ended_by_themselves(self):
        return [name for name in self.names() if not mentions(*self.identity(name))]

    def stored_on(self, name):
        page = exchange(self.process(name)["metrics"], "GET", "/metrics", {}).body.decode()
        if not (gauge := re.search(r"^shardtide_stored_bytes (\S+)$", page, re.M)):
            raise Stuck(f"{name} has no metrics")
        return float(gauge[1])

    def disk(self, name):
        return Path(self.process(name)["data_dir"])

    def wipe(self, name):
        self.record.add("wipe", name=name)
        shutil.rmtree(self.disk(name))
        self.disk(name).mkdir()

    def copy_disk(self, name, to):
        self.freeze(name)
        subprocess.run(["cp", "-a", self.disk(name), to])
        self.thaw(name)

    def roll_back(self, name, copy):
        self.record.add("rollback", name=name)
        shutil.rmtree(self.disk(name))
        copy.rename(self.disk(name))

    def rot(self, name, rng, bits, at_least=0):
        """Flips bits under a running node. A file's chance grows with its size."""
        self.record.add("rot", name=name, bits=bits)
        sizes = {}
        for path in self.disk(name).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size if path.is_file() else 0
        sizes = {path: size for path, size in sizes.items() if size >= at_least} or sizes
        for path in rng.choices(list(sizes), list(sizes.values()), k=bits):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                at = rng.randrange(sizes[path])
                if byte := os.pread(file.fileno(), 1, at):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << rng.randrange(8)]), at)
