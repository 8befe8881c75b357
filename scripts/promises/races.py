"""The acts in which one request might harm another: twins, copies onto themselves, names that no database would take."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

from .clients import STRIPE
from .cluster import wait_for
from .record import id_of, new_blob
from .strains import side_by_side
from .web import BUCKET


class Races:
    @contextlib.contextmanager
    def meanwhile(self, jobs, every=0.05):
        """Each job is done again and again while the body runs."""
        done = threading.Event()

        def keep(job):
            while not done.wait(every):
                job()

        with ThreadPoolExecutor(len(jobs)) as pool:
            futures = [pool.submit(keep, job) for job in jobs]
            try:
                yield
            finally:
                done.set()
        for future in futures:
            future.result()

    def verify(self, certificate, forged=False):
        path = self.scratch / f"certificate-{threading.get_ident()}.json"
        path.write_text(json.dumps(certificate))
        verdict = self.cluster.run("verify", path, "--key", self.public_key, SHARDTIDE_ENDPOINT="http://127.0.0.1:1")
        self.record.add("verify", forged=forged, code=verdict.returncode)

    def verify_the_certificate_of(self, blob):
        answer = self.me.web.native("GET", f"/v1/blobs/{id_of(blob)}/certificate")
        if self.me.web.note("certificate", answer, blob=blob, id=id_of(blob), answer=answer.json() if answer.ok else None).ok:
            self.verify(answer.json())

    def twins_meet_a_change(self):
        """Downloads lie half read while their blobs are uploaded again. A leaver crashes, and a stayer returns empty."""
        long, short = new_blob(self.rng, 3 * STRIPE + 1), new_blob(self.rng, 200_000)
        leaver, stayer = self.victims()

        def twin(blob):
            if (answer := self.me.put(blob)).ok:
                self.verify(answer.json()["certificate"])
                self.verify_the_certificate_of(blob)

        side_by_side([lambda blob=blob: twin(blob) for blob in (long, long, short, short)])
        self.replace([leaver])
        # Slowly enough for the change to have something to do when the twins arrive.
        with self.repair_taking(6):
            jobs = [lambda: twin(long), lambda: twin(short), lambda: self.me.write_name(f"twin-{long}", long), lambda: self.me.read(short)]
            with self.meanwhile(jobs + 3 * [lambda: self.me.read(long, slow=self.me.rng.uniform(2, 10))], every=0.3):
                self.pause(2)
                with self.change():
                    self.pause(1)
                    self.cluster.kill(leaver, stayer)
                    self.return_empty([stayer])
                self.pause(4)
        self.read_back(True, [long, short])

    def objects_are_copied_onto_themselves(self):
        """Such a copy changes no name's value, so the history has to make sense without it."""
        copied = []

        def copy(key):
            headers = {"x-amz-copy-source": f"{BUCKET}/{key}", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-take": "2"}
            copied.append(self.me.web.note("self-copy", self.me.web.s3("PUT", key, headers=headers), key=key, s3=True).ok)

        for _ in range(6):
            key = f"itself-{self.rng.getrandbits(32)}"
            with self.meanwhile(4 * [lambda: copy(key)], every=0.002):
                for _ in range(20):
                    if self.rng.random() < 0.2:
                        self.me.delete_name(key)
                    else:
                        self.me.write_name(key, new_blob(self.me.rng, 2000))
                    self.pause(0.05)
                    self.me.read_name(key)
        wait_for("a copy that worked", lambda: any(copied), 0)

    def names_hold_nuls(self):
        """PostgreSQL refuses a NUL in text. Each such request has to be turned away, while everybody else is served."""
        blob, web = self.crowd.archive[1], self.me.web
        path, as_json = f"/v1/blobs/{id_of(blob)}", {"content-type": "application/json"}
        asked = [("GET", "/v1/blobs?holder=%00", None), ("GET", "/v1/blobs?after=%00", None), ("DELETE", "/v1/tokens/%00", None)]
        asked += [("DELETE", f"{path}?holder={holder}", None) for holder in ("%00", "local%00", "%00local")]
        asked += [("POST", "/v1/tokens", {"name": "a\0", "role": "read"}), ("POST", "/v1/nodes/retire", {"names": ["node-0\0"]})]
        asked += [("POST", "/v1/nodes/maintenance", {"names": ["\0"], "seconds": 1})]

        def ask():
            for method, target, body in asked:
                answer = web.native(method, target, headers=as_json, body=json.dumps(body).encode() if body else b"")
                web.note("nonsense", answer, asked=f"{method} {target}")
            for query in ({"prefix": "\0"}, {"start-after": "\0"}, {"delimiter": "\0"}):
                web.note("nonsense", web.s3("GET", query={"list-type": 2} | query), asked=query, s3=True)
            web.note("nonsense", web.s3("PUT", "a\0", body=b"a"), asked="a key", s3=True)

        with self.meanwhile(3 * [ask]):
            self.pause(8)
        self.read_back(True, [blob])
