#!/usr/bin/env python3
"""Two copies of a ledger, each with a coordinator and a gateway, under reads and writes and a read lease. In each round the
standby is promoted while the old primary runs on, with or without its last commits, and faults are aimed at the lease.
No answer may lack a write that was confirmed, or shown, before its request began. It takes $SEED, $NODES and $ROUNDS.
With $SQLITE the new side starts on a whole copy of the file instead."""

import collections
import http.client
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import SetUp, say
from rebuild_rig import Fleet, main, nft, until

SEED, NODES = int(os.environ.get("SEED", "1")), int(os.environ.get("NODES", "20"))
SQLITE = bool(os.environ.get("SQLITE"))
rng, now = random.Random(SEED), time.monotonic


class TwoSides(Fleet):
    COORDINATOR = "127.0.0.1:7410,127.0.0.1:7411"

    def url(self, side):
        if SQLITE:
            os.makedirs(self.data_of(side), exist_ok=True)
            return f"sqlite://{self.data_of(side)}/ledger.db"
        return f"postgres://shardtide@127.0.0.1:{5432 + side}/shardtide?sslmode=disable"

    def data_of(self, side):
        return f"{self.dir}/pg" + "-1" * side

    def start_control(self):
        self.start_coordinator(0)
        self.start_gateway(0)

    def start_coordinator(self, side):
        self.spawn(f"coordinator-{side}", "coordinator", "--ledger", self.url(side), "--listen", f"0.0.0.0:{7410 + side}", "--secret-file", self.secret, *self.flags)

    def promote(self, side):
        if not SQLITE:
            return self.as_postgres("pg_ctl", "-D", self.data_of(side), "-w", "promote")
        old, new = (self.url(it).removeprefix("sqlite://") for it in (1 - side, side))
        subprocess.run(["sqlite3", "-readonly", old, f"VACUUM INTO '{new}'"], check=True)
        return self.start_coordinator(side)

    def start_gateway(self, side):
        group = ["setpriv", "--regid", str(4240 + side), "--clear-groups"]
        self.spawn(f"gateway-{side}", "gateway", "--coordinators", f"127.0.0.2:{7410 + side}", "--secret-file", self.secret, "--listen",
                   f"127.0.0.1:{7400 + 2 * side}", "--memory", "2GB", "--name", f"gateway-{side}", "--metrics", f"127.0.0.1:{7500 + side}", wrap=group)

    def stop_side(self, side):
        self.stop(f"coordinator-{side}", f"gateway-{side}")
        if os.path.exists(self.data_of(side)):
            SQLITE or self.as_postgres("pg_ctl", "-D", self.data_of(side), "-m", "immediate", "stop", check=False)
            shutil.rmtree(self.data_of(side))

    def start_standby(self, side):
        self.start_gateway(side)
        if SQLITE:
            return
        data = self.data_of(side)
        os.makedirs(data, 0o700)
        shutil.chown(data, "postgres")
        self.as_postgres("pg_basebackup", "-h", "127.0.0.1", "-p", str(5433 - side), "-D", data, "-R", "--checkpoint=fast", "--no-sync")
        with open(f"{data}/postgresql.conf", "a") as file:
            file.write(f"port={5432 + side}\nunix_socket_directories=''\n")
        self.as_postgres("pg_ctl", "-D", data, "-l", f"{data}/log", "-w", "start")
        self.start_coordinator(side)

    def command(self, side, *args):
        return self.cli(*args, "--endpoint", f"http://127.0.0.1:{7400 + 2 * side}", check=False, timeout=40)

    def meter(self, side, name):
        text = self.request(7500 + side, "GET", "/metrics", None, {})[1].decode()
        return int(float(re.search(rf"^shardtide_read_lease_{name}\S* (\S+)", text, re.MULTILINE)[1]))

    def send(self, number, *names):
        for name in names:
            if name in self.procs:
                self.procs[name].send_signal(number)


class Load:
    """Each side has a writer of its own keys. All readers read all keys."""

    def __init__(self, fleet):
        self.fleet, self.is_over, self.writing, self.numbers = fleet, False, {0}, itertools.count(1)
        self.floor, self.last, self.fresh = collections.defaultdict(int), "w0", collections.deque(maxlen=2)
        self.wrong, self.counts, self.good, self.confirmed = [], collections.Counter(), [0, 0], [[], []]
        self.threads = [threading.Thread(target=self.loop, args=it, daemon=True) for it in itertools.product([self.write, self.read, self.read], (0, 1))]
        [it.start() for it in self.threads]

    def loop(self, step, side):
        while not self.is_over:
            try:
                time.sleep(0.01 if step(side) else 0.05)
            except (OSError, http.client.HTTPException):
                time.sleep(0.05)

    def confirm(self, side, is_done):
        self.counts["confirmed" if is_done else "refused writes"] += 1
        self.confirmed[side] += [now()] * is_done
        return is_done

    def write(self, side):
        if side not in self.writing:
            return False
        s3, number = self.fleet.s3, next(self.numbers)
        if not self.confirm(side, s3("PUT", f"/reels/w{side}", b"%d" % number, gateway=side)[0] == 200):
            return False
        self.floor[f"w{side}"], self.last = max(number, self.floor[f"w{side}"]), f"w{side}"
        if number % 3 == 0:
            entry = {"key": f"f{number}/x", "is_there": True}
            status, _, headers = s3("PUT", "/reels/" + entry["key"], b"fresh %d" % number, gateway=side)
            if self.confirm(side, status == 200):
                entry["id"] = next((value for name, value in headers.items() if "content-id" in name.lower()), None)
                self.fresh.append(entry)
                if number % 2:
                    time.sleep(0.05)
                    entry["is_there"] = None
                    if self.confirm(side, s3("DELETE", "/reels/" + entry["key"], gateway=side)[0] == 204):
                        entry["is_there"] = False
        return True

    def read(self, side):
        s3, began, kind = self.fleet.s3, now(), random.choice(["get", "get", "get", "head", "list", "id"])
        if kind == "get" or not self.fresh:
            key = self.last if random.random() < 0.8 else random.choice(["w0", "w1"])
            least = self.floor[key]
            status, body, _ = s3("GET", f"/reels/{key}", gateway=side)
            shown = int(body) if status == 200 else 0
            fault = status in (200, 404) and shown < least and f"{key} is {shown}, after {least}"
            self.floor[key] = max(shown, self.floor[key])
        else:
            entry = self.fresh[-1]
            was = entry["is_there"]
            if kind == "id" and entry["id"]:
                status = self.fleet.http("HEAD", f"/v1/blobs/{entry['id']}", gateway=side)[0]
                fault = status in (404, 410) and f"a certified blob gets {status}"
            else:
                query = {"list-type": 2, "prefix": entry["key"]}
                status, body, _ = s3("GET", "/reels", query=query, gateway=side) if kind == "list" else s3("HEAD", "/reels/" + entry["key"], gateway=side)
                is_there = b"<Key>" in body if kind == "list" else status == 200
                fault = status in (200, 404) and was is not None and was == entry["is_there"] != is_there and f"{kind} {entry}"
        fault = fault or status not in (200, 404, 503) and f"{kind} gets {status}"
        self.counts["refused reads" if status == 503 else "reads"] += 1
        if status != 503 and kind != "id":  # A blob that a gateway knows needs no ledger.
            self.good[side] = began
        if fault:
            self.wrong.append(f"gateway {side}: {fault}")
        return status != 503


def cut(table, *rules):
    nft(f"table inet {table} {{ chain out {{ type filter hook output priority 0; {'; '.join(rules)}; }}; }}")


def heal(table):
    nft(f"add table inet {table}; delete table inet {table}")


def faults(fleet, old, new):
    """Each gives what ends it."""
    hashes = {it: subprocess.run(["b3sum"], input=it.encode(), capture_output=True, check=True).stdout for it in fleet.nodes}
    ranked = sorted(fleet.nodes, key=hashes.get)
    members, others = ranked[:9], ranked[9:]

    def part(side, nodes):
        ports = ", ".join(fleet.nodes[it].split(":")[1] for it in nodes)
        table = f"part{rng.randrange(10**9)}"
        cut(table, f"meta skgid {4240 + side} tcp dport {{ {ports} }} drop")
        return lambda: heal(table)

    def both(*ends):
        return lambda: [it() for it in ends]

    def pause(*names):
        fleet.send(signal.SIGSTOP, *names)
        return lambda: fleet.send(signal.SIGCONT, *names)

    def restart(names):
        fleet.stop(*names)
        [fleet.start_node(it) for it in names]
        return lambda: None

    def command(*args):
        threading.Thread(target=fleet.command, args=(new, *args), daemon=True).start()
        return lambda: None

    return {
        "none": lambda: lambda: None,
        "the old gateway hears only members": lambda: part(old, others),
        "the new gateway loses four members": lambda: part(new, rng.sample(members, 4)),
        "the gateways share two members": lambda: both(part(old, others + members[:3]), part(new, members[5:])),
        "four members pause": lambda: pause(*rng.sample(members, 4)),
        "three members restart": lambda: restart(rng.sample(members, 3)),
        "all other nodes restart": lambda: restart(others),
        "the old gateway pauses": lambda: pause(f"gateway-{old}"),
        "the old coordinator pauses": lambda: pause(f"coordinator-{old}"),
        "the new gateway pauses": lambda: pause(f"gateway-{new}"),
        "a change begins": lambda: command("epoch", "advance"),
    }


def case(folder):
    flags = ["--auto-epoch", "never", "--shards", str(NODES), "--tolerate", str(NODES // 5), "--stripe-size", "1MB", "--dead-after", "60s"]
    fleet = TwoSides(folder, NODES, 1, flags, postgres=not SQLITE)
    if NODES < 64:
        fleet.cli("settings", "read-leases", "always")
    fleet.s3("PUT", "/reels")
    load, old, totals, wrong_before = Load(fleet), 0, collections.Counter(), 0
    for _ in range(int(os.environ.get("ROUNDS", "8"))):
        new = 1 - old
        fleet.start_standby(new)
        hits = fleet.meter(old, "hits")
        until("the lease to be in use", lambda hits=hits, old=old: fleet.meter(old, "hits") > hits + 30)
        time.sleep(rng.uniform(0.5, 2))
        table = faults(fleet, old, new)
        chosen, is_lossy = rng.sample(sorted(table), rng.choice([1, 2])), rng.random() < 0.3 and not SQLITE
        alter = ["psql", "-h", "127.0.0.1", "-p", str(5432 + new), "-c", "ALTER SYSTEM SET primary_conninfo=''", "-c", "SELECT pg_reload_conf()"]
        if is_lossy:
            fleet.as_postgres(*alter)
            time.sleep(0.7)
        # A gateway that renews the lease shows the old side at once that it is stale. This one can't.
        early = [table["the new gateway loses four members"]()] if rng.random() < 0.6 else []
        load.writing = {new} | ({old} if is_lossy and rng.random() < 0.3 else set())
        cut("old", f"ip daddr 127.0.0.1 tcp dport {7410 + old} reject with tcp reset")
        time.sleep(0.4)
        began = now()
        fleet.promote(new)
        time.sleep(rng.choice([0, 0, 0.3, 0.8]))
        ends = [table[it]() for it in chosen]
        time.sleep(rng.choice([0.3, 1, 2.5, 5]))
        [it() for it in ends]
        def first_after(time, new=new):
            return next((it for it in load.confirmed[new] if it > time), None)

        def confirms_after(time, new=new):
            try:
                return until("the new ledger to confirm", lambda: first_after(time), 15)
            except SetUp:
                say("it waits for an operator:", fleet.log(f"coordinator-{new}").splitlines()[-1][:400])
                fleet.ledger, load.writing, totals["rebuilds"] = fleet.url(new), {new}, totals["rebuilds"] + 1
                say("the rebuild exits with", (done := fleet.rebuild(list(fleet.nodes), show=False)).returncode, done.stderr[:300])
                return until("the rebuilt ledger to confirm", lambda: first_after(time), 40)

        first = confirms_after(began)
        [it() for it in early]
        time.sleep(4)
        for name in "hits", "misses", "renewals", "waits":
            totals[name] += fleet.meter(old, name)
        margin = first - load.good[old]
        totals["rounds"], totals["within a lease"] = totals["rounds"] + 1, totals["within a lease"] + (margin < 3)
        say("lossy" if is_lossy else "whole", chosen + ["no renewal"] * len(early), f"the first write came {margin:.2f} s after the old side's last answer by name", load.wrong[wrong_before:][:3])
        load.writing = {new}
        fleet.stop_side(old)
        heal("old")
        if not SQLITE:  # For two minutes a promoted server would otherwise fence its own successor.
            fleet.as_postgres("pg_ctl", "-D", fleet.data_of(new), "-l", f"{fleet.data_of(new)}/log", "-w", "restart")
        confirms_after(now())
        old = new
        totals["rounds with a wrong answer"] += len(load.wrong) > wrong_before
        wrong_before = len(load.wrong)
    load.is_over = True
    say("TOTALS", dict(totals), dict(load.counts), len(load.wrong), "wrong")
    fleet.stop_side(1)
    return load.wrong


main(case)
