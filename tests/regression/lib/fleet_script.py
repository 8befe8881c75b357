"""A fleet that `scripts/fleet` starts, as docs/fleet.md says, with 127.x.y.z for its machines."""

import atexit
import ctypes
import os
import signal
import subprocess
from pathlib import Path

from base import PROGRAM, give_up
from by_hand import Fleet, until

SCRIPT = os.path.abspath(os.environ.get("SHARDTIDE_FLEET") or Path(__file__).resolve().parents[3] / "scripts/fleet")


def family(pid):
    found = [pid]
    try:
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in Path(f"/proc/{pid}/task/{task}/children").read_text().split():
                found += family(int(child))
    except OSError:
        pass
    return found


def working_directory(pid):
    try:
        return os.readlink(f"/proc/{pid}/cwd")
    except OSError:
        return None


class Hosts(Fleet):
    def __init__(self, lines, coordinator="shards = 100\ntolerate = 10\n", node="", gateway=""):
        """`lines` maps each host to its roles. With no `ledger` among them, the ledger is SQLite."""
        ctypes.CDLL(None).prctl(36, 1)  # So that killed processes are reaped here, and at once.
        super().__init__(nodes=0, coordinators=0, gateways=0)
        os.chmod(self.dir, 0o755)
        os.chdir(self.dir)
        os.mkdir("fleet")
        self.lines, self.machines = lines, {}
        self.cli("secret", "fleet/secret")
        self.cli("secret", "fleet/ledger-password")
        if not any("ledger" in it for it in lines.values()):
            home = next(host for host, roles in lines.items() if "coordinator" in roles)
            coordinator += f'ledger = "sqlite://{self.data(home)}/ledger.db"\n'
        for role, text in (("coordinator", coordinator + 'threads = 2\ncode = "redstuff"\n'), ("node", node + 'threads = 1\ndisk-kind = "flash"\n'),
                           ("gateway", gateway + 'threads = 2\nmemory = "400MB"\n')):
            Path(f"fleet/{role}.toml").write_text(text)
        self.pack()
        self.gateways = {f"g{n}": f"{host}:7400" for n, host in enumerate(it for it in lines if "gateway" in lines[it])}
        atexit.register(lambda: self.cut(*self.machines))

    def data(self, host):
        return f"{self.dir}/data-{host}"

    def script(self, *words):
        return subprocess.run([SCRIPT, *words], capture_output=True, text=True, timeout=90, env=os.environ | {"SHARDTIDE": PROGRAM}, check=False)

    def pack(self):
        Path("fleet/hosts").write_text("".join(f"{host} {roles}\n" for host, roles in self.lines.items()))
        if (done := self.script("pack", "fleet", "machines")).returncode:
            give_up(done.stderr)

    def up(self, *hosts, before=(), data=None):
        """Each machine has its own host name."""
        for host in hosts:
            named = ["unshare", "-u", "sh", "-c", 'hostname "$0" && exec "$@"', host, *before]
            with open(f"{host}.log", "a") as log:
                self.machines[host] = subprocess.Popen([*named, SCRIPT, "up", f"machines/{host}", data or self.data(host), host], start_new_session=True,
                                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | {"SHARDTIDE": PROGRAM})

    def cut(self, *hosts):
        """As a power cut. PostgreSQL gets its own signal for a crash, so that it frees its shared memory."""
        machines = [self.machines.pop(it) for it in list(hosts)]
        pids = [pid for it in machines for pid in family(it.pid)]
        # Patroni's PostgreSQL is nobody's child, so it has become this script's.
        folders = [f"{self.data(it)}/patroni/postgres" for it in hosts]
        pids += [pid for pid in family(os.getpid()) if working_directory(pid) in folders]
        for pid in pids:
            try:
                os.kill(pid, signal.SIGQUIT if Path(f"/proc/{pid}/comm").read_text() == "postgres\n" else signal.SIGKILL)
            except OSError:
                pass
        for it in machines:
            it.wait()
        for pid in pids:
            try:
                os.waitpid(pid, 0)
            except OSError:
                pass

    def down(self, *hosts):
        machines = [self.machines.pop(it) for it in list(hosts)]
        [it.terminate() for it in machines]
        [it.wait(60) for it in machines]

    def found(self):
        self.up(*(it for it in self.lines if it not in self.machines))
        gateway = next(iter(self.gateways.values())).split(":")[0]
        self.token = until("a token", lambda: self.script("env", f"machines/{gateway}").stdout).split("=")[-1].strip()
        count = sum(it.split().count("node") for it in self.lines.values())
        until("the nodes", lambda: len((self.status() or {}).get("nodes", [])) == count)
        self.cli("epoch", "advance", "--wait")
        until("the gateways", lambda: all(map(self.is_ready, self.gateways)))
        return self
