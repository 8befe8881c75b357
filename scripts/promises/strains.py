"""The acts that bring clients of their own: small ranges, late calls, silent uploads, a ledger that is away."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from .clients import MIB, STRIPE, Client
from .cluster import REPAIR_RATE, wait_for
from .record import id_of, new_blob, now, size_of


def side_by_side(jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        for future in [pool.submit(job) for job in jobs]:
            future.result()


def spans_of(blob, rng, count):
    """Mostly short, and as often as not near the end of a stripe."""
    size = size_of(blob)
    for _ in range(count):
        end = min(size, STRIPE * rng.randint(1, size // STRIPE + 1))
        first = rng.choice([rng.randrange(size), max(0, end - 1 - int(rng.expovariate(20 / min(size, STRIPE))))])
        yield first, min(size, first + int(2 ** rng.uniform(0, 20)))


class Strains:
    def read_ranges(self, blobs, count):
        """Each has to come back, if not at the first try."""
        wanted = [(blob, span) for blob in blobs for span in spans_of(blob, self.rng, count)]

        def read(blob, span):
            deadline = now() + 15
            while not self.me.read(blob, span=span).ok and now() < deadline:
                time.sleep(0.5)

        t0 = now()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(read, *zip(*self.rng.sample(wanted, len(wanted)))))
        self.record.add("ranges-back", t0=t0, wanted=wanted)

    def masters(self):
        sizes = [self.rng.randrange(2000, 400_000), self.rng.randrange(MIB, 8 * MIB), STRIPE + self.rng.randrange(3 * MIB)]
        return [blob for blob in (new_blob(self.rng, size) for size in sizes) if self.me.put(blob).ok]

    def harm(self, names):
        """Each is frozen, killed or rotten. Gives those that `mend` has to bring back."""
        ways = self.rng.sample(2 * ["freeze", "kill", "rot"], len(names))
        for name, way in zip(names, ways):
            if way == "rot":
                self.cluster.rot(name, self.rng, 5000, at_least=1 << 16)
            else:
                getattr(self.cluster, way)(name)
        return [name for name, way in zip(names, ways) if way != "rot"]

    def mend(self, names):
        if names:
            self.cluster.kill(*names)
            self.cluster.start(*names)

    def ranges_meet_failures(self):
        """Two nodes fail in the middle of many small reads, and then a change moves what is being read."""
        blobs, (*failing, leaver) = self.masters(), self.victims(3)
        self.replace([leaver])
        self.read_ranges(blobs, 15)
        away = self.harm(failing)
        self.read_ranges(blobs, 50)
        with self.change():
            self.read_ranges(blobs, 30)
        self.mend(away)
        self.cluster.run("fsck")

    def ranges_meet_2f(self):
        blobs = self.masters()
        self.come_clean()
        away = self.harm(self.victims(4))
        self.read_ranges(blobs, 80)
        self.mend(away)
        self.come_clean()
        self.recover()

    def calls_arrive_late(self):
        """One coordinator gets its calls, or gives its answers, only after other calls have undone them."""
        for slow in self.cluster.names("coordinator"):
            blobs = [new_blob(self.rng, 5000) for _ in range(12)]
            keys = [f"late-{blob}" for blob in blobs]
            for blob, key in list(zip(blobs, keys))[::2]:
                self.me.put(blob, holder="local", race=True)
                self.me.write_name(key, new_blob(self.me.rng, 5000))

            def flip_hold(blob, held):
                steps = [lambda: self.me.put(blob, holder="local", race=True), lambda: self.me.drop(blob)]
                return lambda: [step() for step in (steps[::-1] if held else steps)]

            def flip_name(key, named):
                steps = [lambda: self.me.write_name(key, new_blob(self.me.rng, 5000)), lambda: self.me.delete_name(key)]
                return lambda: [step() for step in (steps[::-1] if named else steps)]

            tokens = [f"late-{self.rng.getrandbits(32)}" for _ in range(3)]
            jobs = [flip_hold(blob, i % 2 == 0) for i, blob in enumerate(blobs)]
            jobs += [flip_name(key, i % 2 == 0) for i, key in enumerate(keys)]
            jobs += [lambda name=name: self.flip_token(name) for name in tokens] + [self.flip_rate, self.flip_expiry]
            with self.rng.choice([self.cluster.asleep, self.cluster.deaf, self.cluster.mute])(slow):
                side_by_side(jobs)
            # What TCP had been sending again in vain arrives within about as long as it was held up.
            for _ in range(3):
                time.sleep(2.5)
                self.read_settings(tokens)
                for blob, key in zip(blobs, keys):
                    self.me.standing(blob)
                    self.me.read_name(key)

    def order(self, key, value, method, path, body=None):
        answer = self.me.web.native(method, path, headers={"content-type": "application/json"}, body=json.dumps(body).encode() if body else b"")
        return self.me.web.note("order", answer, key=key, value=value)

    def flip_token(self, name):
        if self.order(name, True, "POST", "/v1/tokens", {"name": name, "role": "read"}).ok:
            self.order(name, False, "DELETE", f"/v1/tokens/{name}")

    def flip_rate(self):
        for rate in (20_000_000 + self.me.rng.randrange(1, 1000), 20_000_000):
            self.order("rate", rate, "PUT", "/v1/repair-rate", {"bytes_per_second": rate})

    def flip_expiry(self):
        for seconds in (600_000 + self.me.rng.randrange(1, 1000), 600_000):
            self.order("expiry", seconds, "PATCH", "/v1/retention", {"abandon_seconds": seconds})

    def read_settings(self, tokens):
        readers = [("rate", "/v1/status", lambda got: got["repair_rate"]), ("expiry", "/v1/retention", lambda got: got["abandon_seconds"])]
        readers += [(name, "/v1/tokens", lambda got, name=name: any(token["name"] == name for token in got)) for name in tokens]
        for key, path, pick in readers:
            answer = self.me.web.native("GET", path)
            self.me.web.note("setting", answer, key=key, value=pick(answer.json()) if answer.ok else None)

    def uploads_fall_silent(self):
        """Together they have sent more than a small gateway's memory. They keep nobody out, and end well after a change."""
        with self.cluster.small_gateway("200MB") as file:
            client = Client(self.crowd, f"silent/{self.rng.random()}", file)
            blobs = [new_blob(self.rng, self.rng.randrange(MIB, 20 * MIB)) for _ in range(28)]
            with ThreadPoolExecutor(len(blobs)) as pool:
                for blob in blobs:
                    id_of(blob)
                uploads = []
                for blob in blobs:
                    silence = (self.rng.randrange(size_of(blob) // 2, size_of(blob)), self.rng.uniform(24, 30))
                    uploads.append(pool.submit(client.put, blob, silence=silence, race=True, holder="local", beside_silence=True))
                    time.sleep(0.1)
                for _ in range(8):
                    client.put(client.fresh_blob(), beside_silence=True)
                    client.read(self.crowd.archive[1], ranged=True, beside_silence=True)
                    time.sleep(0.5)
                self.replace(self.victims(1))
                with self.change():
                    pass
                saved = [blob for blob, upload in zip(blobs, uploads) if upload.result().ok]
        self.read_back(True, saved)
        self.read_ranges(saved or self.crowd.archive[1:2], 4)
        for blob in saved:
            self.me.drop(blob)

    def the_ledger_is_away(self):
        """It crashes during a change. What a gateway has looked up stays readable through it."""
        gateway = self.rng.choice(self.cluster.file()["gateways"])
        client = Client(self.crowd, f"away/{self.rng.random()}", self.cluster.file() | {"gateways": [gateway]})
        self.replace(self.victims(1))
        with self.change(bounded=False):
            known = [blob for blob in self.some_blobs(10) if client.read(blob).ok]
            with self.ledger.away():
                self.pause(6)
                t0 = now()
                for blob in known:
                    client.read(blob)
                self.record.add("read-back", t0=t0, blobs=known)

    def healing_is_congested(self):
        """Two empty disks are filled, at a repair rate far above what a narrow, lossy network carries."""
        empty = self.victims()
        for _ in range(4):
            self.masters()
        # Other blobs are being deleted, but the archive stays, and each shard holds its part of that.
        status, archived = self.status(), sum(map(size_of, set(self.crowd.archive)))
        due = {node["name"]: 2 * archived * node["shards"] // status["shards"] for node in status["nodes"] if node["name"] in empty}

        def healed():
            status = self.status()
            full = all(node["stored_bytes"] >= due.get(node["name"], 0) for node in status["nodes"])
            return full and status["margin_shards"] == status["tolerate"]

        self.cluster.ask("repair-rate", "1GB")
        with self.cluster.congested("200mbit", loss_percent=1):
            self.cluster.kill(*empty)
            for name in empty:
                self.cluster.wipe(name)
            self.cluster.start(*empty)
            self.pause(5)
            wait_for("healing through congestion", healed, 180)
        self.cluster.ask("repair-rate", REPAIR_RATE)
