"""A small fleet that can begin on a release without encryption (8a78b3d5), roll to this program, and change its keys."""

import json
import os
import signal
import time
from pathlib import Path

from base import OLD, PROGRAM, SetUp, say
from rebuild_rig import SMALL, Fleet, until


def title(name, size):
    """Content that `grep` can find on a disk."""
    word = f"<{name}-{os.urandom(6).hex()}>".encode()
    return word, (word * (size // len(word) + 1))[:size]


class Keyed(Fleet):
    def restart(self, name, how=signal.SIGTERM):
        if name in self.nodes:
            joins = self.joins(name)
            self.stop(name, how=how)
            self.start_node(name)
            until(f"{name} to join", lambda: self.joins(name) > joins)
            return
        self.stop(name, how=how)
        if name == "coordinator":
            self.start_coordinator()
            until("the coordinator", self.status)
        else:
            self.start_gateway(int(name.split("-")[1]))
        self.ready()

    def joins(self, name):
        return sum(map(self.log(name).count, ["joined cluster", "this node has retired"]))

    def roll(self, program=None):
        self.program = program or self.program
        for name in list(self.procs):
            self.restart(name)
        self.whole()

    def finish(self):
        return until("the finish", lambda: self.cli("upgrade", "--finish")).stdout.strip()

    def key(self, *words, **more):
        return self.cli("key", *words, "--secret-file", self.secret, "--coordinators", self.COORDINATOR, **more)

    def key_list(self):
        return json.loads(self.key("list", "--json").stdout)

    def new_secret(self):
        file = f"{self.dir}/secret-{os.urandom(4).hex()}"
        self.cli("secret", file)
        return Path(file).read_text().strip()

    def write_secret(self, *lines):
        """And renews the own secret of every node that hasn't left."""
        Path(self.secret).write_text("".join(it.strip() + "\n" for it in lines))
        self.keys = {}
        for name in self.nodes if self.own_secrets else []:
            self.cli("secret", "node", name, f"{self.dir}/data/{name}.secret", "--secret-file", self.secret, "--renew")

    def unplug(self, names):
        self.stop(*names)
        for name in names:
            del self.nodes[name]

    def add(self, count, coordinator=None):
        names = []
        for _ in range(count):
            self.made = getattr(self, "made", 0) + 1
            names.append(name := f"node-{self.made - 1}")
            self.nodes[name] = f"127.0.0.1:{8000 + self.made - 1}"
            if self.own_secrets:
                self.cli("secret", "node", name, f"{self.dir}/data/{name}.secret", "--secret-file", self.secret)
            os.makedirs(self.data(name), exist_ok=True)
            self.start_node(name)
        if self.token:
            until("the new nodes", lambda: set(names) <= set(self.states()))
        return names

    def replace_all(self):
        leavers = list(self.nodes)
        self.replace(leavers)
        self.unplug(leavers)
        return leavers

    def showing(self, word, names=None):
        """The nodes whose files have these bytes."""
        def shows(name):
            for file in Path(self.data(name)).rglob("*"):
                try:
                    if file.is_file() and word in file.read_bytes():
                        return True
                except OSError:
                    pass
        return [it for it in names or self.nodes if shows(it)]

    def encryption_of(self, path, **more):
        return {k.lower(): v for k, v in self.s3("HEAD", path, **more)[2].items()}.get("x-amz-server-side-encryption")


def upgraded(folder, before=lambda fleet: None, finish=True, kind=Keyed, **more):
    """A fleet that 8a78b3d5 has founded, and that has rolled to this program."""
    if not OLD:
        raise SetUp("set OLD_SHARDTIDE")
    fleet = kind(folder, **{"nodes": 10, "flags": SMALL, **more}, program=OLD)
    before(fleet)
    fleet.roll(PROGRAM)
    if finish:
        say(fleet.finish())
        time.sleep(1)
    return fleet


def is_lost_by_a_rebuild(fleet, backup, id, data):
    """For `TwoCopies`, once the old machine is stopped. The spare's ledger is lost, and the backup is restored as docs/ledger.md says."""
    if fleet.get(id) != (200, data) or fleet.cli("fsck", check=False).returncode:
        raise SetUp("the blob is not sound before the rebuild")
    say("the blob is sound, and `fsck` passes. Now the ledger is restored")
    fleet.stop("spare", "gateway-0")
    fleet.restore(backup)
    if fleet.rebuild(list(fleet.nodes)).returncode:
        fleet.stop_all()
        fleet.start_nodes(list(fleet.nodes))
        if fleet.rebuild_as_advised(list(fleet.nodes), "--scan").returncode:
            raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    try:
        return not until("the blob", lambda: fleet.get(id) == (200, data), 25)
    except SetUp:
        say("a read gets", fleet.get(id), "\n" + fleet.cli("status").stdout.split("Epoch")[0])
        return True
