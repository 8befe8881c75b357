"""A fleet as the package runs it: `shardtide fleet up` on each machine, which has its own network, name and pids."""

import json
import os
import signal
import time
from pathlib import Path

from base import PROGRAM, SetUp, say
from fleet_script import family
from machines import PG, sh, until

LEDGERS = ["db1", "db2", "db3"]
USUAL = dict.fromkeys(LEDGERS, "ledger coordinator") | {"g1": "gateway", "s1": "nodes=10"}


class Fleet:
    def __init__(self, site, lines=USUAL, **files):
        """`files` adds to a role's file of settings."""
        self.site, self.lines, self.dir = site, dict(lines), Path(site.dir)
        (self.dir / "fleet").mkdir()
        usual = {"coordinator": "threads = 2\n", "gateway": 'threads = 2\nmemory = "1GB"\nallow-plain-http = true\n', "ledger": "",
                 "node": 'threads = 1\ndisk-kind = "flash"\ncapacity = "10GB"\nrequire-mount = false\n'}
        for role, text in usual.items():
            (self.dir / f"fleet/{role}.toml").write_text(text + files.get(role, ""))
        self.pack()

    def pack(self):
        for host in self.lines:
            self.site.machine(host)
        self.site.gateways, self.ledgers = ([it for it in self.lines if role in self.lines[it]] for role in ("gateway", "ledger"))
        (self.dir / "fleet/hosts").write_text("".join(f"{self.ip(host)} {roles}\n" for host, roles in self.lines.items()))
        self.site.cli("fleet", "pack", f"{self.dir}/fleet", f"{self.dir}/machines")

    def ip(self, host):
        """It is listed by its address."""
        return self.site.machines[host].ip

    def data(self, host):
        return self.dir / "data" / host

    def up(self, *hosts):
        for host in hosts:
            self.site.env[host] = {"XDG_STATE_HOME": f"{self.dir}/state"}
            self.site.spawn(host, host, "unshare", "-p", "-i", "--kill-child", "--mount-proc", "bash", "-c", 'mount -t tmpfs shm /dev/shm; "$@"; exit', "init",
                            PROGRAM, "fleet", "up", self.dir / "machines" / self.ip(host), self.data(host))

    def found(self):
        site = self.site
        self.up(*(it for it in self.lines if it not in site.procs))
        site.token = until("a token", lambda: site.cli("fleet", "env", f"{self.dir}/fleet").stdout, 90).split("=")[-1].strip()
        count = len(list(self.dir.glob("machines/*/*-*.secret")))
        until("the nodes", lambda: [(it["state"], it.get("fault")) for it in site.status()["nodes"]] == [("joining", None)] * count)
        until("the first committee", lambda: site.cli("epoch", "advance", "--from", "0"), 30)
        site.whole()
        until("the gateways", lambda: all(site.http("GET", "/readyz", gateway=it)[0] == 200 for it in site.gateways))
        if len(self.ledgers) > 1:
            self.settled()
        return self

    def pids(self, host, name=None):
        """The first is that of `fleet up`."""
        def is_named(pid):
            try:
                return name in (None, Path(f"/proc/{pid}/comm").read_text().strip())
            except OSError:
                return False
        return [it for it in family(self.site.procs[host].pid)[2:] if is_named(it)]

    def pid(self, host, *words):
        """Of the process that has these among its arguments."""
        for pid in self.pids(host):
            try:
                if set(words) <= set(Path(f"/proc/{pid}/cmdline").read_text().split("\0")):
                    return pid
            except OSError:
                pass

    def signal(self, host, how, name=None):
        for pid in self.pids(host, name):
            try:
                os.kill(pid, how)
            except ProcessLookupError:
                pass

    def cut(self, *hosts):
        """As a power cut, but for what is in the page cache."""
        for host in hosts:
            os.kill(family(self.site.procs[host].pid)[1], signal.SIGKILL)
        for host in hosts:
            self.site.procs.pop(host).wait()

    def down(self, *hosts):
        """As `systemctl stop`."""
        for host in hosts:
            os.kill(self.pid(host, "fleet", "up"), signal.SIGTERM)
        for host in hosts:
            self.site.procs[host].wait(120)
            del self.site.procs[host]

    def sql(self, host, statement):
        password = (self.dir / "fleet/ledger-password").read_text().strip()
        return sh(f"{PG}/psql", f"postgres://shardtide:{password}@{host}:7411/postgres?sslmode=require&connect_timeout=2", "-XAtc", statement, timeout=10).strip()

    def patronictl(self, host, *words):
        return self.site.machines[host].sh("env", "-i", "LANG=C.UTF-8", "/usr/bin/patronictl", "-c", self.data(host) / "patroni/patroni.yml", *words, timeout=60)

    def members(self, through=None):
        listed = json.loads(self.patronictl(through or next(it for it in self.ledgers if it in self.site.procs), "list", "-f", "json"))
        hosts = {self.ip(it): it for it in self.site.machines}
        return {hosts[it["Member"]]: (it["Role"], it["State"], it.get("TL")) for it in listed}

    def settled(self, seconds=60):
        """Gives the primary, the synchronous standby and the other, once all stream."""
        def roles():
            by_role = {role: host for host, (role, state, _) in self.members().items() if state in ("running", "streaming")}
            found = [by_role.get(it) for it in ("Leader", "Sync Standby", "Replica")]
            return all(found) and self.sql(found[0], "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND application_name LIKE '10.%'") == "2" and found
        return until("a primary with two standbys", roles, seconds)

    def write(self, path, body=b"", **more):
        """An S3 PUT's status."""
        try:
            return self.site.s3("PUT", path, body, **more)[0]
        except OSError as error:
            return type(error).__name__


def within(seconds, test):
    try:
        return until("", test, seconds)
    except SetUp:
        return None


def outlives_the_return_of_the_primary(fleet, take_away, bring_back):
    """Whether what its successor has confirmed can still be read after that."""
    site, (old, successor, _) = fleet.site, fleet.settled()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    take_away(old)
    say(f"the primary, {old}, is away")
    until("a failover", lambda: fleet.write("/reels/first") == 200, 90)
    saved = {f"/reels/take-{it}": os.urandom(1000) for it in range(10)}
    for path, body in saved.items():
        until("an upload", lambda path=path, body=body: fleet.write(path, body) == 200)
    say("ten uploads are confirmed:", fleet.members(successor))
    time.sleep(3)
    bring_back(old)
    time.sleep(25)
    say("25 s after its return:", fleet.members(successor))
    is_well = within(20, lambda: all(site.s3("GET", path)[:2] == (200, body) for path, body in saved.items()) and fleet.write("/reels/last") == 200)
    if not is_well:
        say("a read of one gets", *site.s3("GET", "/reels/take-0")[:2])
        for host in fleet.ledgers:
            say(f"of the 11 objects, {host} has", within(3, lambda host=host: fleet.sql(host, "SELECT count(*) FROM objects")))
    return is_well
