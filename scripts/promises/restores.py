"""The acts in which the ledger is put back to a backup, and then rebuilt."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from .clients import STRIPE
from .cluster import Stuck, wait_for
from .ledgers import Postgres, Standby
from .record import id_of, new_blob, now
from .web import BUCKET, exchange

# Who stops at the instant at which the ledger is lost.
NOBODY, COORDINATORS, FRONT, EVERYONE = "nobody", "coordinators", "front", "everyone"


class Restores:
    def the_ledger_goes_back(self):
        """The backup lacks several seconds of blobs, and perhaps a change."""
        before = len(self.crowd.archive)
        with self.ledger_restored(self.rng.choice([COORDINATORS, FRONT]), lambda: self.read_back(False, self.crowd.archive[before:][-8:])):
            for _ in range(20):
                self.me.upload()
                time.sleep(0.3)
            if self.rng.random() < 0.5:
                self.replace(self.victims(1))
                self.recover()
        self.read_back(True)

    def the_ledger_loses_a_moment(self, stopping=COORDINATORS):
        """The backup lacks one blob, saved just before the coordinators died."""
        blob = new_blob(self.rng, 100_000)
        self.pause(3)
        with self.ledger_restored(stopping, lambda: self.me.read(blob)):
            self.me.put(blob)
        if blob in self.crowd.archive:
            self.crowd.archive.remove(blob)
            self.read_back(True, [blob])

    def the_gateways_forget_it_too(self):
        self.the_ledger_loses_a_moment(FRONT)

    def everyone_forgets_it(self):
        self.the_ledger_loses_a_moment(EVERYONE)

    def nothing_stops_for_a_restore(self):
        """Clients read all the while."""
        before = len(self.crowd.archive)

        def ask():
            self.me.read(self.me.rng.choice(self.crowd.archive[before - 1 :]))

        with self.meanwhile(2 * [ask]), self.ledger_restored(NOBODY, ask, running=self.cluster.names("coordinator")):
            for _ in range(10):
                self.me.upload()
        self.read_back(True, self.crowd.archive[before:])

    def a_coordinator_sleeps_through_a_restore(self, ledger=None):
        """It has seen nothing that the backup lacks, and wakes when all who have are down."""
        blob, sleeper = new_blob(self.rng, 100_000), self.rng.choice(self.cluster.names("coordinator"))
        self.pause(3)
        with self.ledger.locked():
            self.cluster.freeze(sleeper)
        with self.ledger_restored(EVERYONE, lambda: self.me.read(blob), running=[sleeper], ledger=ledger):
            wait_for("an upload", lambda: self.me.put(blob).ok)
        self.read_back(True, [blob])

    def a_standby_lacks_a_blob(self):
        """Patroni would promote no such standby, and SQLite has none."""
        if type(self.ledger) is Postgres:
            self.a_coordinator_sleeps_through_a_restore(Standby(self.ledger))

    def the_ledger_is_lost_under_load(self):
        """The backup is made, and everything is killed, while eight clients upload flat out."""
        before, lost = len(self.crowd.archive), threading.Event()

        def upload():
            while not lost.is_set():
                self.me.put(new_blob(self.me.rng, 3000))

        with ThreadPoolExecutor(8) as pool:
            for _ in range(8):
                pool.submit(upload)
            self.pause(3)
            with self.ledger_restored(self.rng.choice([FRONT, EVERYONE]), lambda: self.read_back(False, self.crowd.archive[-12:])):
                self.me.put(new_blob(self.rng, 3000))
                lost.set()
        self.read_back(True, self.crowd.archive[before:])

    def few_nodes_hear_of_a_name(self):
        """Only the nodes that never return are awake. The name may be refused, but not given and then denied."""
        self.the_ledger_loses_a_name(few_awake=True)

    def the_ledger_loses_a_name(self, few_awake=False):
        """A copy makes a name and no certificate."""
        blob, source = new_blob(self.rng, 9000), f"source-{self.rng.getrandbits(32)}"
        etag = wait_for("a name to copy", lambda: (answer := self.me.write_name(source, blob)).ok and answer.headers["etag"])
        key = f"copy-of-{source}"
        self.pause(3)
        stopping = EVERYONE if few_awake else self.rng.choice([FRONT, EVERYONE])
        with self.ledger_restored(stopping, lambda: self.me.read_name(key), few_awake=few_awake):
            answer = self.me.web.s3("PUT", key, headers={"x-amz-copy-source": f"{BUCKET}/{source}"})
            self.me.wrote(answer, key, blob, etag, {})

    def the_ledger_loses_a_hold(self):
        """By the backup, a blob's grace is about to end."""
        blob, grace = new_blob(self.rng, 100_000), 8
        self.cluster.ask("retention", "--grace", f"{grace}s")
        self.pause(3)
        self.me.put(blob, holder="local", race=True)
        self.me.drop(blob)

        def ask():
            self.me.standing(blob)
            self.me.read(blob, race=True)

        with self.ledger_restored(self.rng.choice([FRONT, EVERYONE]), ask, seconds=grace + 4):
            answer = self.me.web.native("PUT", f"/v1/blobs/{id_of(blob)}/hold")
            held = self.me.web.note("restore", answer, blob=blob, holder="local", race=True).ok
            if not held:
                self.me.upload()  # The backup has to lack something.
        if held:
            self.read_back(True, [blob])

    def the_ledger_loses_a_switch(self):
        """Every node is replaced while it sleeps, a blob is saved as soon as it can be, and only the old nodes return."""
        blob, old = new_blob(self.rng, 100_000), self.nodes("active")
        newcomers = self.replace(old)
        with ThreadPoolExecutor(1) as pool, self.ledger_restored(EVERYONE, lambda: self.me.read(blob), newcomers=newcomers):
            sleepers = set(old) - self.cluster.frozen
            self.cluster.freeze(*sleepers)
            # Within dead-after: once they count as dead, the documents promise nothing.
            wake = now() + 2.5
            self.cluster.ask("epoch", "advance")
            time.sleep(1.2)  # For the gateways and the newcomers to hear of it.
            upload = pool.submit(self.me.put, blob)
            if not wait([upload], timeout=max(0, wake - now())).done or now() > wake:
                self.cluster.thaw(*sleepers)
            saved = upload.result().ok
        self.read_back(True, self.some_blobs(40) + [blob] * saved)
        self.recover()

    def successors_return_first(self):
        """They take a blob's first stripes without hearing of the switch, and die too soon to witness its certificate.
        By the backup they should hold nothing."""
        blob = new_blob(self.rng, 3 * STRIPE)
        successors = self.replace(self.victims())
        self.pause(3)

        def stored():
            return list(map(self.cluster.stored_on, successors))

        def return_first():
            self.cluster.start(*successors)
            time.sleep(10)
            self.record.add("returned-first", before=before, after=stored())

        with ThreadPoolExecutor(1) as pool, self.ledger_restored(EVERYONE, lambda: self.me.read(blob), first=return_first):
            with self.cluster.uninformed(*successors):
                self.cluster.ask("epoch", "advance")
                time.sleep(1.2)  # For the gateways to hear of it.
                upload = pool.submit(self.me.put, blob, silence=(3 * STRIPE - 1, 5))
                wait_for("the successors to be written to", lambda: all(stored()), 4)
                time.sleep(0.5)  # For that to be synced.
                before = stored()
                self.cluster.kill(*successors)
            if not upload.result().ok:
                raise Stuck("an upload within f was refused")
        self.read_back(True, [blob])
        self.recover()

    def the_ledger_has_to_be_trusted(self):
        """With over 2f shards away and the coordinators restarted, only `--trust-ledger` lets uploads work again."""
        away, coordinators, epoch = self.victims(5), self.cluster.names("coordinator"), self.status()["epoch"]
        self.replace(away)
        self.cluster.kill(*away, *coordinators)
        self.cluster.start(*coordinators)
        wait_for("the deaths to be seen", lambda: set(away) <= set(self.nodes("dead")))
        self.advance_in_vain()
        self.cluster.ask("epoch", "advance", "--from", epoch, "--supersede", "--trust-ledger")
        wait_for("an upload", lambda: self.me.put(new_blob(self.rng, 100_000)).ok, 20)
        self.cluster.start(*away)
        self.wait_for_repair("the change to finish", lambda: not self.status()["changing"])

    def advance_in_vain(self):
        answer = self.me.web.native("POST", "/v1/epoch/advance", headers={"content-type": "application/json"}, body=b'{"supersede":true}')
        self.me.web.note("advance", answer)

    @contextlib.contextmanager
    def ledger_restored(self, stopping, ask, seconds=4, few_awake=False, newcomers=(), first=None, running=(), ledger=None):
        """The ledger forgets what the body does. Clients `ask` for that, and upload, until it is rebuilt. Only then do `newcomers` return.
        `first` runs before any node returns. The coordinators in `running` aren't stopped."""
        backup, ledger = self.scratch / "backup", ledger or self.ledger
        coordinators = [name for name in self.cluster.names("coordinator") if name not in running]
        # A gateway that has never looked a blob up has only the ledger to go by.
        front = coordinators + (self.cluster.names("gateway") if stopping in (FRONT, EVERYONE) else [])
        names = self.nodes("retiring" if newcomers else "active") + (self.nodes("retiring") if first else [])
        nodes = self.rng.sample(names, len(names)) if stopping == EVERYONE else []
        retired = self.nodes("retired")
        ledger.back_up(backup)
        if few_awake:
            self.cluster.freeze(*nodes[:-2])
        elif nodes and not first and self.rng.random() < 0.5:
            self.cluster.freeze(*nodes[:2])  # The first to return will have seen nothing.
        yield
        self.cluster.kill(*front, *nodes, *newcomers)
        if running:
            ledger.restore_in_use(backup)
            self.cluster.thaw(*running)
        else:
            ledger.restore(backup)
        if front:
            self.cluster.start(*front)
        if first:
            first()
        done = threading.Event()

        def keep(asking):
            while not done.wait(0.1):
                asking()

        def upload():
            self.me.put(new_blob(self.me.rng, 1000), doomed=not few_awake)

        def edit():
            """These need no node, and might bring the backup level with what the nodes remember."""
            path = f"/v1/blobs/{id_of(self.crowd.archive[1])}/hold"
            self.me.web.note("edit", self.me.web.native("PUT", path, self.crowd.tokens["ann"]), doomed=not few_awake)
            self.me.web.note("edit", self.me.web.s3("DELETE", "cut"), s3=True, doomed=not few_awake)

        askings = [ask, ask, ask, upload, edit] + ([] if few_awake else [self.advance_in_vain])
        with ThreadPoolExecutor(len(askings)) as pool:
            askers = [pool.submit(keep, asking) for asking in askings]
            try:
                # They return slowly, the first of them after more than dead-after, and f shards not at all.
                for place, name in enumerate(nodes[:-2]):
                    self.pause(8 if place in (0, 2) else 1.5)
                    self.cluster.start(name)
                time.sleep(seconds)
            finally:
                done.set()
        for asker in askers:
            asker.result()
        # A gateway that can't be reached denies nothing, and the rebuild would hide that it had died.
        for gateway in self.crowd.cluster_file["gateways"]:
            if not exchange(gateway, "GET", "/healthz", {}).ok:
                raise Stuck(f"{gateway} was away; the gateways are {self.cluster.file()['gateways']}; ended: {self.cluster.ended_by_themselves()}")
        rebuilt = self.cluster.run("ledger", "rebuild", "--dir", self.cluster.folder, "--abandon-fragments")
        if rebuilt.returncode:
            raise Stuck(f"ledger rebuild: {rebuilt.stderr}")
        self.record.add("ports", before=self.crowd.cluster_file["gateways"], after=self.cluster.file()["gateways"])
        self.cluster.killed.difference_update(nodes, newcomers)
        self.wait_for_repair("the rebuild's change to finish", lambda: not self.status()["changing"])
        time.sleep(3)  # A local rebuild starts the retired nodes too, and they need a moment to join.
        states = {node["name"]: node["state"] for node in self.status()["nodes"]}
        self.record.add("rebuilt", retired={name: states.get(name) for name in retired})
